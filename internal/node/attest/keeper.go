package attest

import (
	"sort"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

// A keeper outlasts its peers' copies. So it cannot leave a peer's word to be verified when it is read, since no true copy may be left by then.

// checksPerTick bounds what the sweep verifies, at about a quarter of a core.
const checksPerTick = 32

// windowStart returns the first height that every node keeps. It only orders the work, so a header that cannot be read counts as inside.
func (a *Attester) windowStart() uint64 {
	tip := a.Blocks.Bounds().Tip
	return 1 + uint64(sort.Search(int(max(tip.Height, 1)-1), func(i int) bool {
		next, err := a.Blocks.Brief(uint64(i) + 2)
		return err != nil || !a.Genesis.Expired(next.Anchor(), tip)
	}))
}

// check verifies a copy. One whose header cannot be read stays a peer's word.
func (a *Attester) check(copied chain.Attestation) (_ attestdir.Entry, isFalse bool) {
	header, err := a.header(copied.Height)
	if err != nil {
		return attestdir.Entry{Attestation: copied}, false
	}
	_, err = a.Genesis.VerifyAttestation(header, copied)
	return attestdir.Entry{Attestation: copied, Checked: err == nil}, err != nil
}

// countHeld returns how many slots of some heights are filled. A keeper first empties the false ones, and is not done if that takes more than its budget.
func (a *Attester) countHeld(from, end uint64, budget *int) (held uint64, isDone bool) {
	for _, e := range a.read(from, end-from) {
		if held++; e.Checked || !a.IsKeeper {
			continue
		} else if *budget == 0 {
			return 0, false
		}
		if e, isFalse := a.check(e.Attestation); isFalse {
			held, *budget = held-1, *budget-1
			a.warn("cannot delete a false attestation", a.Slots.Clear(e.Height))
		} else if e.Checked {
			*budget--
			a.warn("cannot store an attestation", a.Slots.Put(e))
		}
	}
	return held, true
}

package archive

import (
	"context"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Absence says that the chain of an era has no copy of some blob in the namespace, up to a height.
type Absence struct {
	Era     chain.Era
	Through uint64
}

// maxAbsence is more than its object takes.
const maxAbsence = 256

func (a *Archive) absenceKey(commitment chain.Hash) string {
	return a.root + "/absent/" + commitment.String()
}

// encode adds a checksum, which also covers the object's key.
func (known Absence) encode(key string) string {
	claim := fmt.Sprintf("%d %d ", known.Era, known.Through)
	return claim + chain.Sum([]byte(claim+key)).String() + "\n"
}

// SaveAbsence replaces the one that is stored for a commitment.
func (a *Archive) SaveAbsence(ctx context.Context, commitment chain.Hash, known Absence) error {
	key := a.absenceKey(commitment)
	return a.put(ctx, key, []byte(known.encode(key)))
}

// LoadAbsence returns zero for one that is missing or damaged. Nothing proves the result: it is the store's word.
func (a *Archive) LoadAbsence(ctx context.Context, commitment chain.Hash) (known Absence, _ error) {
	key := a.absenceKey(commitment)
	data, err := a.get(ctx, key, maxAbsence)
	if _, damage := fmt.Sscan(string(data), &known.Era, &known.Through); damage != nil || known.encode(key) != string(data) {
		return Absence{}, err
	}
	return known, nil
}

// Search extends an absence up to a height, for which [Archive.HoldsSince] must hold. It ends early at a block that
// names the blob or cannot be read. It goes by the blocks, since the store may have lost the blob's own object.
func (a *Archive) Search(ctx context.Context, ref chain.BlobRef, known Absence, era chain.Era, through uint64) (_ Absence, isFound bool) {
	if known.Era != era {
		known = Absence{Era: era}
	}
	namesIt := func(b Block) bool { return b.names(ref) }
	if known.Through >= through {
		return known, false
	}
	for blocks, err := range a.walk(ctx, Range{known.Through + 1, through}) {
		if err != nil || slices.ContainsFunc(blocks, namesIt) {
			return known, err == nil
		} else if known.Through++; ctx.Err() != nil {
			break
		}
	}
	return known, false
}

// HoldsSince reports whether the archive has every height of an era's chain, up to one, that an absence leaves open.
// One of another era leaves all open, since an order has heights filled anew.
func (a *Archive) HoldsSince(known Absence, era chain.Era, through uint64) bool {
	if known.Era != era {
		known = Absence{}
	}
	return a.snapshot().Era == era && a.Holds(Range{known.Through + 1, through})
}

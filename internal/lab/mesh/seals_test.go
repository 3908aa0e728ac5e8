package mesh

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// A frame pays for one signature, and a seal that is not kept can be sent again and again. The
// certificate here is forged, so the sender is banned exactly if it is checked.
func TestASealsCertificateIsCheckedOnlyIfTheSealIsKept(t *testing.T) {
	for name, c := range map[string]struct {
		round          int
		rival, checked bool
	}{
		"it is new":                  {1, false, true},
		"its round is far ahead":     {3, false, false},
		"another of its round is in": {1, true, false},
	} {
		w := newMesh(t, chaintest.New(4))
		parent, turns := w.Block(w.Anchor(), ""), proposers.New(w.Charter)
		turns.Add(parent.Header())
		liar := turns.Order(2).Proposer(c.round)
		victim := (liar + 1) % 4
		w.start(victim)
		w.connect(victim, liar)
		w.send(liar, &wire.Quorum{Proof: parent.Proof()}, victim)
		w.await("the first block", func() bool { return w.tip(victim) == 1 })

		hear := func(date chain.Time, attached *chain.Certificate) {
			h := w.Extend(parent.Header().Anchor(), chain.Header{Time: date, Round: c.round, Proposer: liar})
			seal := &wire.Seal{Statement: w.sign(liar, 2, c.round, chain.Seal, chain.SealDigest(h, attached)), Header: h}
			w.machines[victim].Receive(w.Validators[liar].Key, seal.Attach(attached))
		}
		if c.rival {
			hear(1, parent.Certificate())
		}
		forged := w.Certificate(parent.Header(), 0, chain.Precommit)
		forged.Signatures[0][0]++
		if hear(2, forged); (len(w.machines[victim].banned) > 0) != c.checked {
			t.Errorf("%s: the bans are %v", name, w.machines[victim].banned)
		}
	}
}

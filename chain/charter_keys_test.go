package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// keyHolder is the model of one validator's home.
type keyHolder struct {
	name     string
	keys     []chain.PrivateKey // the oldest first
	replaced []uint64           // from which height, for all but the last
}

func (h *keyHolder) last() chain.PrivateKey { return h.keys[len(h.keys)-1] }

// Validators rotate, leave, and are replaced by others under the same name.
func TestOnlyTheLastKeyOfALineStandsForItsNode(t *testing.T) {
	for seed := range uint64(20) {
		dice, n := rand.New(rand.NewPCG(seed, 0)), chaintest.New(4, chaintest.WithBLSKeys)
		var holders []*keyHolder
		for i, v := range n.Validators {
			holders = append(holders, &keyHolder{name: v.Name, keys: []chain.PrivateKey{n.Keys[i]}})
		}
		for step := range 12 {
			i, key, tip := dice.IntN(len(n.Validators)), chaintest.Key(fmt.Sprint("key", step)), n.AnchorAt(n.From+dice.Uint64N(2*chain.CharterDelay))
			h := holders[slices.IndexFunc(holders, func(h *keyHolder) bool { return n.IndexOf(h.last().Public()) == i })]
			change := &chain.Change{Announces: true, Rotations: []chain.Rotation{n.SignRotation(h.last(), n.SignReadiness(h.name, key, key, tip))}}
			if draft := n.Propose(0); dice.IntN(2) == 0 {
				if draft.Validators = slices.Delete(draft.Validators, i, i+1); len(draft.Validators) == 0 || dice.IntN(2) == 0 {
					draft.Validators = append(draft.Validators, chain.Member{Name: h.name, Key: key.Public(), VotingKey: key.Public(), BLSKey: key.BLS().Public(), Power: 1})
					holders = append(holders, &keyHolder{name: h.name, keys: []chain.PrivateKey{key}})
				}
				change = n.Approved(draft, tip)
			}
			if _, n = n.Announce(tip, change, key); change.Proposal == nil {
				h.keys, h.replaced = append(h.keys, key), append(h.replaced, n.From)
			}
			for _, height := range []uint64{n.From, n.From + chain.CharterDelay - 1, n.From + chain.CharterDelay} {
				n.Reach(height)
				for _, h := range holders {
					if err := h.check(n.Charter, height); err != nil {
						t.Fatalf("seed %d, step %d, height %d: %v", seed, step, height, err)
					}
				}
			}
		}
	}
}

func (h *keyHolder) check(ch *chain.Charter, height uint64) error {
	for i, private := range h.keys {
		key := private.Public()
		switch lines := ch.LinesWith(key); {
		case ch.LastKey(key) != h.last().Public():
			return fmt.Errorf("key %d of %s does not lead to its last", i, h.name)
		case ch.HasRetired(key) != (i < len(h.replaced) && height >= h.replaced[i]+chain.CharterDelay):
			return fmt.Errorf("key %d of %s, whose keys were replaced at %v, has retired: %t", i, h.name, h.replaced, ch.HasRetired(key))
		case len(lines) != 1 || !slices.EqualFunc(lines[0], h.keys, func(a chain.PublicKey, b chain.PrivateKey) bool { return a == b.Public() }):
			return fmt.Errorf("key %d of the %d of %s is in the lines %v", i, len(h.keys), h.name, lines)
		}
	}
	return nil
}

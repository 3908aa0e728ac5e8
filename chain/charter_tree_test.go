package chain_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// twig is a block of a model, with the charters that its branch has announced.
type twig struct {
	chain.Block
	links []chain.Link
}

// network returns one that knows only the twig's branch, and can commit its child.
func (w twig) network(t *testing.T, first *chaintest.Network, era chain.Era) *chaintest.Network {
	g := first.Copy()
	if err := g.Recall(chain.Checkpoint{Genesis: g.Hash(), Links: w.links}); err != nil {
		t.Fatal(err)
	}
	return &chaintest.Network{Charter: g.CharterAt(w.Header().Height + 1), Keys: first.Keys, OperatorKey: first.OperatorKey, Era: era}
}

func announcements(links []chain.Link) (names string) {
	for _, link := range links {
		names += fmt.Sprintf("%d:%.8s ", link.Header.Height, link.Header.Hash())
	}
	return names
}

func TestTheChartersThatCountAreThoseOfTheKeptBranch(t *testing.T) {
	for seed := range uint64(30) {
		random, first := rand.New(rand.NewPCG(seed, 0)), chaintest.New(1)
		tip := twig{Block: first.Block(first.Anchor(), "")}
		blocks, running := []twig{tip}, first.Copy()
		var links []chain.Link // of all branches
		var order chain.Order
		var kept *chain.Header
		for step := range 10 {
			if random.IntN(2) == 0 {
				tip = blocks[random.IntN(len(blocks))]
				kept = tip.Header()
				order = chain.Order{Era: order.Era + 1, Height: kept.Height, Hash: kept.Hash()}
				running.ObeyKeeping(order, kept)
			} else if n := tip.network(t, first, order.Era); n.Successor() == nil {
				motion := n.Propose(order.Era)
				motion.Validators[0].Power = uint64(step + 2)
				block, next := n.Announce(tip.Header().Anchor(), n.Approved(motion, tip.Header().Anchor()))
				tip, links = twig{block, next.Links()}, append(links, next.Link())
				blocks = append(blocks, tip)
			}
			n := tip.network(t, first, order.Era)
			for range random.IntN(3) * 35 {
				n.Charter = n.CharterAt(tip.Header().Height + 1)
				tip.Block = n.Block(tip.Header().Anchor(), "a", chaintest.Blob(fmt.Append(nil, step)))
			}
			blocks = append(blocks, tip)

			restarted := first.Copy()
			for _, link := range links {
				_, _ = restarted.Learn(link) // It takes whichever branch comes first, as from a stale folder.
				_, _ = running.Learn(link)   // Any peer may offer these.
			}
			if err := restarted.Remember(links...); err != nil {
				t.Fatal(err)
			}
			restarted.ObeyKeeping(order, kept)
			for name, g := range map[string]*chain.Genesis{"running": running, "restarted": restarted} {
				if got, want := announcements(g.Links()), announcements(tip.links); got != want {
					t.Fatalf("seed %d, step %d: a %s node goes by [%s], and not [%s]", seed, step, name, got, want)
				}
				if _, err := g.CertifyOnItsBranch(blocks[random.IntN(len(blocks))].Proof()); err != nil {
					t.Fatalf("seed %d, step %d: a %s node cannot read an old block: %v", seed, step, name, err)
				}
			}
		}
	}
}

func TestARivalLinkMovesNothingAndNoOrderKeepsOneOfExpiredKeys(t *testing.T) {
	short := func(p *chain.Params) { p.Retention = p.BlockInterval }
	first, thief := chaintest.New(1, short), chaintest.New(1, short)
	blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
	for tip := blocks[len(blocks)-1]; n.LastExpiry().IsZero(); {
		tip = n.Block(tip.Header().Anchor(), "")
	}
	forged, rival := thief.Amend(thief.Anchor(), chaintest.ReplaceAll("thief"))
	if err := n.Remember(rival.Link()); err != nil || n.NewestCharter() != n.Charter {
		t.Fatalf("the rival counts, or is not remembered: %v", err)
	}
	kept := rival.Block(forged[len(forged)-1].Header().Anchor(), "").Header()
	if err := n.ValidateBranch(chain.Order{Era: 1, Height: kept.Height, Hash: kept.Hash()}, kept.Charter); !errors.Is(err, chain.ErrOrderTooDeep) {
		t.Errorf("an order may keep the thief's branch: %v", err)
	}
}

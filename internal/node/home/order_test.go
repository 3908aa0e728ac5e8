package home_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// giveOrder installs a signed order that keeps a block, and loads the home.
func giveOrder(t *testing.T, dir home.Dir, n *chaintest.Network, era chain.Era, kept chain.Block) *home.Home {
	t.Helper()
	order := forks.NewOrder(n.Charter, era, kept.Certified, 0, nil)
	order.Order = n.SignOrder(n.OperatorKey, order.Order)
	data, err := home.EncodeOrder(n.Genesis, order)
	succeed(t, err)
	succeed(t, os.WriteFile(dir.Path(home.OrderFile), data, 0o600))
	h, err := home.Load(dir)
	succeed(t, err)
	return h
}

func keepCharters(t *testing.T, h *home.Home) {
	t.Helper()
	folders, err := h.OpenCharters(vfs.Default)
	succeed(t, err)
	succeed(t, folders.Keep(h.Genesis))
}

// The folders still have the void link when the second order comes, as earlier releases left them.
func TestASecondOrderRevivesNoVoidCharterAndItsLinkIsNotLost(t *testing.T) {
	h, abandoned, n := newHome(t, "v000"), chaintest.New(2), chaintest.New(2)
	givenUp, void := abandoned.Amend(abandoned.Anchor(), chaintest.ReplaceAll("gone"))
	h.Genesis = void.Genesis
	keepCharters(t, h)

	n.Era = 1
	tip := n.Block(n.Block(n.Anchor(), "").Header().Anchor(), "")
	if h = giveOrder(t, h.Dir, n, 2, tip); h.Charter().Number != 0 {
		t.Fatal("the home goes by the void charter")
	}

	n.Era = 2
	_, heir := n.Amend(tip.Header().Anchor(), chaintest.ReplaceAll("heir"))
	_, err := h.Genesis.Learn(heir.Link())
	succeed(t, err)
	keepCharters(t, h)
	h, err = home.Load(h.Dir)
	succeed(t, err)
	if _, err := h.Genesis.CertifyOnItsBranch(givenUp[9].Proof()); err != nil || h.Charter().ID != heir.ID {
		t.Fatalf("it has lost the void charter or its replacement: %v", err)
	}

	for name, dir := range map[string]home.Dir{"that had it": h.Dir, "that never had it": newHome(t, "v000").Dir} {
		if giveOrder(t, dir, abandoned, 3, givenUp[9]).Charter().ID != void.ID {
			t.Errorf("an order that returns to the first branch does not bring its charter to a home %s", name)
		}
	}
}

func TestANewcomerGoesBackToItsOwnKeyWhenAnOrderReachesIt(t *testing.T) {
	h, n, own := newHome(t, "f000"), chaintest.New(2), chaintest.Key("f000")
	succeed(t, os.Remove(h.Dir.Path(home.KeyFile)))
	succeed(t, home.WriteKey(h.Dir.Path(home.KeyFile), own))
	kept := n.Block(n.Anchor(), "")
	blocks, joined := n.Amend(kept.Header().Anchor(), chaintest.ReplaceAll("f000"))
	network, err := h.Dir.AddKey(home.Network)
	succeed(t, err)
	voting, tip := chaintest.Key("voting"), blocks[len(blocks)-1].Header().Anchor()
	rotation := joined.SignRotation(own, joined.SignReadiness("f000", network, voting, tip))
	joined.Announce(tip, &chain.Change{Announces: true, Rotations: []chain.Rotation{rotation}}, voting)
	h.Genesis = n.Genesis
	keepCharters(t, h)
	running, err := home.Load(h.Dir)
	if succeed(t, err); running.Key.Public() != network.Public() {
		t.Fatal("it has not rotated")
	}

	giveOrder(t, h.Dir, n, 2, kept)
	_, err = running.ObeyLastOrder()
	if succeed(t, err); running.NetworkKeyUnder(running.Charter()).Public() != own.Public() {
		t.Error("it keeps the void key")
	}
}

func TestAHomeRecallsTheUnsignedOrdersThatItsLastUndoes(t *testing.T) {
	h, n := newHome(t, "v000"), chaintest.New(2)
	early := n.Block(n.Anchor(), "")
	unsigned := forks.NewOrder(n.Charter, 1, early.Certified, 0, nil)
	data, err := home.EncodeOrder(n.Genesis, unsigned)
	succeed(t, err)
	succeed(t, os.MkdirAll(h.StateDir(), 0o700))
	succeed(t, os.WriteFile(filepath.Join(h.StateDir(), fmt.Sprintf(home.UnsignedOrderFile, 1)), data, 0o600))
	order, err := giveOrder(t, h.Dir, n, 2, n.Block(early.Header().Anchor(), "")).ObeyLastOrder()
	if succeed(t, err); len(order.Undone) != 1 || order.Undone[0] != unsigned.Order {
		t.Errorf("it recalls %v", order.Undone)
	}
}

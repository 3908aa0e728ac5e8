package handover_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/charterdir"
)

func TestAnOrderThatBringsACharterBackReachesANodeThatRefusesThatCharter(t *testing.T) {
	n := chaintest.New(4)
	first := n.Block(n.Anchor(), "")
	blocks, next := n.Amend(first.Header().Anchor(), chaintest.ReplaceAll("a"))
	last := next.Block(blocks[len(blocks)-1].Header().Anchor(), "")
	short, corrected := forks.NewOrder(n.Charter, 1, first.Certified, 0, nil), forks.NewOrder(n.Charter, 2, last.Certified, 0, nil)
	short.Order, corrected.Order = n.SignOrder(n.OperatorKey, short.Order), n.SignOrder(n.OperatorKey, corrected.Order)
	holder := vfs.NewMem()
	if dir, err := charterdir.Open(holder, n.Genesis, "charters"); err != nil || dir.Keep(n.Genesis) != nil {
		t.Fatal("the charters are not kept", err)
	}
	if obeyed := startUnder(t, n, short, vfs.NewMem()).talkTo(startUnder(t, n, corrected, holder)); obeyed.Era != corrected.Era {
		t.Error("it stays under the order that kept too few blocks")
	}
}

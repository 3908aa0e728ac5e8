package chain_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAShortPathLeadsToEveryAncestor(t *testing.T) {
	const unversioned, last = 300, chain.FarStride + 2*chain.NearStride + 5
	n := chaintest.New(1)
	headers, parent := []*chain.Header{nil}, n.Anchor()
	for range last {
		h := n.Header(parent, "")
		if h.Height <= unversioned {
			h = chaintest.InVersion(0, h)
		}
		headers, parent = append(headers, h), h.Anchor()
	}
	for height, want := range map[uint64]int{
		last - 1: 1, chain.FarStride: 1, chain.FarStride - 1: 2, chain.FarStride + 1: 2 + 127,
		3 * chain.NearStride: 1 + 509, unversioned: 1 + 509 + 84, 1: 1 + 509 + 383,
	} {
		steps := 0
		for at := uint64(last); at > height; steps++ {
			next := headers[at].Brief().Toward(height)
			if at = next.Height; at < height || next.Hash != headers[at].Hash() {
				t.Fatalf("the path to %d goes astray at %d", height, at)
			}
		}
		if steps != want {
			t.Errorf("the path to %d has %d headers, not %d", height, steps, want)
		}
	}
	astray := *headers[last]
	astray.Landmarks[1] = headers[1].Hash()
	if n.ValidateHeader(headers[last-1].Anchor(), &astray) == nil {
		t.Error("a header with a false landmark is valid")
	}
}

func TestOnlyAnOrderBelowItsFirstBlockTakesACharterBack(t *testing.T) {
	for kept, retired := range map[uint64]bool{0: false, chain.CharterDelay: false, chain.CharterDelay + 1: true} {
		first := chaintest.New(4)
		blocks, n := first.Amend(first.Anchor(), chaintest.ReplaceAll("a"))
		if n.IsRetired(1) {
			t.Fatal("a charter is retired before its successor has a block")
		}
		later := n.Block(n.Header(blocks[len(blocks)-1].Header().Anchor(), "").Anchor(), "")
		if !n.IsRetired(chain.CharterDelay) || n.IsRetired(chain.CharterDelay+1) {
			t.Fatal("a commit does not retire just the charter before its own")
		}
		n.Obey(chain.Order{Era: 1, Height: kept})
		_, _ = n.CertifyCommit(later.Proof()) // Anybody can show it again.
		if n.IsRetired(1) != retired {
			t.Errorf("after an order that keeps %d blocks, that the first charter is retired is %t", kept, !retired)
		}
	}
}

package stream_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/pending/stream"
)

var net = chaintest.New(4)

func part(round, index int) *wire.Part {
	ref := chaintest.Blob([]byte{byte(index)}).Ref("a")
	at := chain.Position{Height: 1, Round: round, Step: chain.Part, Index: index}
	return &wire.Part{Statement: chain.Statement{Position: at, Digest: ref.Hash()}, Ref: ref}
}

func TestPartsKeepTheirOrderAndRoundsTheirWindow(t *testing.T) {
	var b stream.Buffer
	for round := range 1000 {
		for _, index := range []int{2, 0, 2, 1} {
			b.Add(part(round, index).Statement.Position, part(round, index))
		}
	}
	for index, ref := range b.Current().Refs() {
		if ref != part(0, index).Ref {
			t.Errorf("part %d is out of place", index)
		}
	}
	if b.Len() != 3 || len(b.Current().Refs()) != 3 {
		t.Errorf("%d streams, and %d parts in the current one", b.Len(), len(b.Current().Refs()))
	}
	if b.MoveTo(10); b.Len() != 0 {
		t.Errorf("%d streams outlived their rounds", b.Len())
	}
}

func TestAStatementMustCoverItsMessage(t *testing.T) {
	h := net.Header(net.Anchor(), "a")
	seal := func(round int, polka *chain.Certificate) *wire.Seal {
		at := chain.Position{Height: 1, Round: round, Step: chain.Seal}
		return &wire.Seal{Statement: chain.Statement{Position: at, Digest: h.Hash()}, Header: h, Polka: polka}
	}
	swapped := part(0, 0)
	swapped.Ref = part(0, 1).Ref
	for name, c := range map[string]struct {
		m  wire.Message
		ok bool
	}{
		"part":                     {part(0, 5), true},
		"part beyond a block":      {part(0, 6), false},
		"part with another's blob": {swapped, false},
		"part as an open":          {&wire.Open{Statement: swapped.Statement}, false},
		"fresh seal":               {seal(0, nil), true},
		"old header with a polka":  {seal(1, net.Certificate(h, 0, chain.Prevote)), true},
		"old header without":       {seal(1, nil), false},
		"polka of the same round":  {seal(1, net.Certificate(h, 1, chain.Prevote)), false},
	} {
		if _, err := stream.Statement(net.Genesis, c.m); (err == nil) != c.ok {
			t.Errorf("%s: %v", name, err)
		}
	}
}

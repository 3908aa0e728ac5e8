package chain_test

import (
	"bytes"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// The release 5fd37a32 knows version 3, and can decode none of these.
func TestOrderedNamespacesBeginWithVersion4(t *testing.T) {
	for version := chain.Version(1); version <= chain.CurrentVersion; version++ {
		n := beginningAt(version)
		expect := func(what string, err error) {
			if (err == nil) != (version >= chain.Version4) {
				t.Errorf("under version %d, %s gets: %v", version, what, err)
			}
		}
		registry := chain.Registry{}.With(chain.Registration{Name: "log", Writers: []chain.PublicKey{n.Keys[0].Public()}}).Ordering("log")
		expect("an ordered namespace", n.ValidateRegistry(&registry))

		plain := chaintest.Blob([]byte("x"))
		for _, blob := range []chain.Blob{plain.AsRecord(1, 1), plain.AsPiece(), chain.NewOpening(0, 0, chain.Hash{1})} {
			expect("a marked blob", n.ValidateHeader(n.Anchor(), n.Header(n.Anchor(), "log", blob)))
			expect("a row with a marked blob", n.CheckMarks([]*chain.Row{chaintest.Row("log", blob)}))
			post := n.SignPost(n.Keys[0], nil, []chain.BlobRef{blob.Ref("log")}, 0)
			row := chain.NewRow([]chain.BlobRef{plain.Ref("log")}, []chain.Blob{plain}, []chain.SignedPost{post})
			expect("a row with a marked post", n.CheckMarks([]*chain.Row{row}))
		}
		if err := n.CheckMarks([]*chain.Row{chaintest.Row("log", plain)}); err != nil {
			t.Errorf("under version %d, a plain row gets: %v", version, err)
		}
	}
}

func TestVersion4KeepsTheLayoutOfAHeader(t *testing.T) {
	n := beginningAt(4)
	h := n.Header(n.Anchor(), "a", chaintest.Blob([]byte("x")))
	if now, before := h.Append(nil), chaintest.InVersion(3, h).Append(nil); !bytes.Equal(now[2:], before[2:]) {
		t.Errorf("version 4 has %x, and version 3 %x", now, before)
	}
}

package chain_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAManifestHasOnePieceForEachBlobOfItsSize(t *testing.T) {
	const blob, most = chain.MaxBlobSize, chain.MaxPayloadSize
	for _, c := range []struct {
		size, pieces int
		valid        bool
	}{{0, 0, false}, {1, 1, true}, {blob, 1, true}, {blob, 2, false}, {blob + 1, 2, true}, {most, most / blob, true}, {most + 1, most/blob + 1, false}} {
		m := chain.Manifest{Namespace: "demo", Size: c.size, Pieces: make([]chain.Piece, c.pieces)}
		if _, err := chain.DecodeManifest(m.Blob().Bytes()); (err == nil) != c.valid {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestTheHeadersDecideWhetherAManifestIsTrue(t *testing.T) {
	n := chaintest.New(1)
	full, rest := chaintest.Blob(make([]byte, chain.MaxBlobSize)), chaintest.Blob([]byte("rest"))
	first := n.Header(n.Anchor(), "demo", full)
	second := n.Header(first.Anchor(), "demo", chaintest.Blob([]byte("another")), rest)
	receipts := []chain.Receipt{n.Receipt(first, 0), n.Receipt(second, 1)}
	locate := func(m chain.Manifest, ns chain.Namespace, height uint64) ([]chain.Receipt, error) {
		return n.LocatePieces(m, ns, height, func(asked uint64) (*chain.Header, error) {
			if asked == 0 || asked > height {
				t.Fatalf("it asked for header %d, about a manifest in block %d", asked, height)
			}
			return []*chain.Header{first, second}[asked-1], nil
		})
	}
	if last := chain.NewManifest([]chain.Receipt{receipts[1], receipts[0]}).LastBlock; last != second.Hash() {
		t.Errorf("the manifest names %s, which is not the highest block of its pieces", last)
	}
	if got, err := locate(chain.NewManifest(receipts), "demo", 2); err != nil || !slices.Equal(got, receipts) {
		t.Errorf("a true manifest in the block of its last piece gave %v, %v", got, err)
	}
	for name, falsify := range map[string]func(*chain.Manifest){
		"another namespace":      func(m *chain.Manifest) { m.Namespace = "other" },
		"a piece in no block":    func(m *chain.Manifest) { m.Pieces[0].Height = 0 },
		"a piece in a later one": func(m *chain.Manifest) { m.Pieces[1].Height = 3 },
		"a piece in a wrong one": func(m *chain.Manifest) { m.Pieces[0].Height = 2 },
		"another size":           func(m *chain.Manifest) { m.Size++ },
		"another last block":     func(m *chain.Manifest) { m.LastBlock = first.Hash() },
	} {
		m := chain.NewManifest(receipts)
		falsify(&m)
		if _, err := locate(m, "demo", 2); !errors.Is(err, chain.ErrFalseManifest) {
			t.Errorf("with %s: %v", name, err)
		}
	}
	unreadable := errors.New("unreadable")
	_, err := n.LocatePieces(chain.NewManifest(receipts), "demo", 2, func(uint64) (*chain.Header, error) { return nil, unreadable })
	if err != unreadable {
		t.Errorf("a header that cannot be read gave %v", err)
	}
}

func TestCuttingStopsWhenItsReaderDoes(t *testing.T) {
	payload := bytes.NewReader(make([]byte, 3*chain.MaxBlobSize))
	for range chain.CutPayload(payload) {
		break
	}
	if payload.Len() != 2*chain.MaxBlobSize {
		t.Errorf("%d bytes are left unread", payload.Len())
	}
}

func TestAPayloadExpiresWithItsOldestPiece(t *testing.T) {
	pieces := []chain.Receipt{{BlobRef: chain.BlobRef{Size: 5}, ExpiresAt: 10}, {BlobRef: chain.BlobRef{Size: 2}, ExpiresAt: 20}}
	if got := chain.NewManifest(pieces).Receipt(chain.Receipt{Height: 3, ExpiresAt: 30}, pieces); got != (chain.PayloadReceipt{Height: 3, Size: 7, ExpiresAt: 10}) {
		t.Errorf("got %+v", got)
	}
}

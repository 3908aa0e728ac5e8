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
	const blob, older, most = chain.MaxBlobSize, 8 << 20, chain.MaxPayloadSize
	for _, c := range []struct {
		size, pieces int
		valid        bool
	}{{0, 0, false}, {1, 1, true}, {blob, 1, true}, {blob, 2, false}, {blob + 1, 2, true}, {older, older / blob, true}, {older + 1, older/blob + 1, true}, {most, most / blob, true}, {most + 1, most/blob + 1, false}} {
		for _, marked := range []bool{false, true} {
			m := chain.Manifest{Namespace: "demo", Size: c.size, Mask: chain.Hash{1}, Pieces: make([]chain.Piece, c.pieces), Marked: marked}
			if _, err := chain.DecodeManifest(m.Blob().Bytes()); (err == nil) != (c.valid && (marked || c.size <= older)) {
				t.Errorf("%+v, marked %t: %v", c, marked, err)
			}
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

func TestAMarkedManifestCountsOnlyWithEveryPieceInItsNamespace(t *testing.T) {
	p := chain.MaskPayload([]chain.Blob{chaintest.Blob(make([]byte, chain.MaxBlobSize)), chaintest.Blob([]byte("rest"))})
	manifest, pieces := p.ManifestIn("demo").Blob(), []chain.BlobRef{p.Pieces[0].Ref("demo"), p.Pieces[1].Ref("demo")}
	check := func(ref chain.BlobRef, blob chain.Blob, committed ...chain.BlobRef) error {
		return chain.CheckManifest(ref, blob.Bytes(), func(r chain.BlobRef) bool { return slices.Contains(committed, r) })
	}
	ref := manifest.Ref("demo")
	if decoded, _ := chain.DecodeBlobRef(ref.Append(nil)); !ref.Manifest || decoded != ref || check(ref, manifest, pieces...) != nil {
		t.Fatalf("%+v is decoded as %+v, or does not count", ref, decoded)
	}
	plain, longer := chaintest.Blob(manifest.Bytes()).Ref("demo"), p.ManifestIn("demo")
	longer.Size += 100
	older := chain.Manifest{Namespace: "demo", Size: 32, Pieces: []chain.Piece{{Commitment: pieces[1].Commitment}}}.Blob()
	for name, err := range map[string]error{
		"no first piece":      check(ref, manifest, pieces[1]),
		"no last piece":       check(ref, manifest, pieces[0]),
		"a piece elsewhere":   check(ref, manifest, pieces[0], p.Pieces[1].Ref("other")),
		"another namespace":   check(manifest.Ref("other"), manifest, append(pieces, p.Pieces[0].Ref("other"), p.Pieces[1].Ref("other"))...),
		"another size":        check(ref, longer.Blob(), pieces...),
		"no mark":             check(plain, manifest, pieces...),
		"an older format":     check(ref, older, pieces...),
		"bytes of no meaning": check(ref, p.Pieces[1], pieces...),
	} {
		if !errors.Is(err, chain.ErrFalseManifest) {
			t.Errorf("with %s: %v", name, err)
		}
	}
	if plain.Repeats(ref) || chaintest.New(1).CheckPost([]chain.BlobRef{pieces[1], ref}) == nil {
		t.Error("a plain copy repeats the manifest, or the manifest shares a post")
	}
}

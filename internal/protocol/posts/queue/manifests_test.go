package queue_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// offerManifest offers the manifest of a new payload of one piece, and returns both.
func (f *fixture) offerManifest(ingress int) (manifest, piece []chain.BlobRef) {
	payload := chain.MaskPayload([]chain.Blob{chaintest.Blob(f.NewBlobs(1)[0].Bytes())})
	blobs := []chain.Blob{payload.ManifestIn("a").Blob()}
	piece = pool.Refs("a", payload.Pieces)
	f.bytes[piece[0]] = payload.Pieces[0]
	return f.add(ingress, wire.Offered{Signed: f.sign(ingress, pool.Refs("a", blobs)), Blobs: blobs}), piece
}

func (f *fixture) pickedRefs(taken ...chain.BlobRef) (refs []chain.BlobRef) {
	for _, pick := range f.fetch(taken...).Picks {
		refs = append(refs, pick.Refs...)
	}
	return refs
}

func TestAManifestIsNamedWithItsLastPieceOrAfterIt(t *testing.T) {
	f := newFixture(t)
	manifest, piece := f.offerManifest(0)
	if got := f.pickedRefs(); got != nil {
		t.Fatalf("without its piece it picks %v", got)
	}
	if got := f.pickedRefs(piece...); !slices.Equal(got, manifest) {
		t.Errorf("once the piece is named it picks %v", got)
	}
	f.add(1, wire.Offered{Signed: f.sign(1, piece)})
	if got := f.pickedRefs(); !slices.Equal(got, slices.Concat(piece, manifest)) {
		t.Errorf("beside the piece it picks %v", got)
	}
	if f.Commit(f.Append(f.Header(piece...))); !slices.Equal(f.pickedRefs(), manifest) {
		t.Errorf("after the piece's block it picks %v", f.pickedRefs())
	}
}

func TestAManifestWithAWrongSizeIsNeverNamed(t *testing.T) {
	f := newFixture(t)
	payload := chain.MaskPayload([]chain.Blob{chaintest.Blob(make([]byte, 100))})
	m, piece := payload.ManifestIn("a"), pool.Refs("a", payload.Pieces)
	m.Size++
	blobs := []chain.Blob{m.Blob()}
	f.bytes[piece[0]] = payload.Pieces[0]
	f.add(0, wire.Offered{Signed: f.sign(0, pool.Refs("a", blobs)), Blobs: blobs})
	if got := f.pickedRefs(piece...); got != nil {
		t.Errorf("once the piece is named it picks %v", got)
	}
	f.add(1, wire.Offered{Signed: f.sign(1, piece)})
	if got := f.pickedRefs(); !slices.Equal(got, piece) {
		t.Errorf("beside the piece it picks %v", got)
	}
	if f.Commit(f.Append(f.Header(piece...))); f.pickedRefs() != nil {
		t.Errorf("after the piece's block it picks %v", f.pickedRefs())
	}
}

func TestManifestsThatWaitHoldNoPostBack(t *testing.T) {
	f := newFixture(t)
	for range 10 * net.MaxBlobs {
		f.offerManifest(0)
	}
	if batch := f.offer(0, "a", net.MaxBlobs); !slices.Equal(f.pickedRefs(), batch) || f.Len() > 2*net.MaxBlobs+1 {
		t.Errorf("it keeps %d offers, and picks %v", f.Len(), f.pickedRefs())
	}
}

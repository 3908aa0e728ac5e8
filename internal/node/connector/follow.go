package connector

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// Put commits a frame, and returns its pointer.
func (h *Host) Put(w http.ResponseWriter, r *http.Request, u Upload) ([]byte, error) {
	posted, err := h.Commit(w, r, u)
	if err != nil {
		return nil, err
	}
	ns := chain.Namespace(r.PathValue("namespace"))
	header, err := h.Header(r.Context(), posted.Height)
	if err != nil || indexIn(header, ns, posted.Commitment) < 0 { // Or the block has just been given up.
		return nil, reply.Refuse(client.ErrUnavailable, "The frame was committed, but its block cannot be read now. Post the same bytes again, which is safe.")
	}
	block := header.Hash()
	return pointer{
		payload: posted.FirstPiece != chain.Hash{}, scope: scopeOf(h.Genesis, ns), block: [8]byte(block[:]),
		firstPiece: posted.FirstPiece, height: posted.Height, commitment: posted.Commitment,
	}.bytes(), nil
}

func indexIn(h *chain.Header, ns chain.Namespace, commitment chain.Hash) int {
	return slices.IndexFunc(h.Blobs, chain.BlobRef{Namespace: ns, Commitment: commitment}.Repeats)
}

// Follow finds the frame that a pointer means in a namespace.
//
// A rollup's node exits on [client.ErrNotFound], so that takes a proof that nobody issued the pointer: the very block that it
// names by hash lacks the frame. This needs no fresh view of the chain. Any other miss may be a stale node or a block that was
// given up, and a short pointer may also be of another chain or namespace. Those are never final.
func (h *Host) Follow(ctx context.Context, ns chain.Namespace, encoded []byte) (Frame, error) {
	p, err := parsePointer(encoded)
	switch {
	case err != nil:
		return Frame{}, err
	case !p.short && p.scope != scopeOf(h.Genesis, ns):
		return Frame{}, reply.Refuse(client.ErrInvalid, "This commitment was issued for another chain or namespace than %s and %s. Check the URL.", h.Genesis.ChainID, ns)
	case p.height == 0:
		return Frame{}, reply.Refuse(client.ErrNotFound, "There is no block 0, and there never will be.")
	}
	for _, header := range h.known(ctx, p.height) {
		if frame, err := h.frameIn(ctx, header, ns, p); err == nil || errors.Is(err, client.ErrNotFound) && p.names(header) {
			return frame, err
		}
	}
	header, err := h.Header(ctx, p.height)
	if err != nil {
		return Frame{}, h.Failure(err)
	}
	frame, err := h.frameIn(ctx, header, ns, p)
	if p.names(header) {
		return frame, err
	}
	if errors.Is(err, client.ErrNotFound) && !p.short { // Nothing tells a short pointer whose block was given up from a false one.
		frame, err = h.repostOf(ctx, ns, p)
	}
	if errors.Is(err, client.ErrNotFound) {
		err = reply.Refuse(client.ErrUnavailable, "Block %d here does not have this frame. Check that the URL names the chain and the namespace that it was posted to. "+
			"If the operator has given blocks up, ask another node, or post the frame again.", p.height)
	}
	return frame, err
}

func (h *Host) known(ctx context.Context, height uint64) []*chain.Header {
	if h.Known == nil {
		return nil
	}
	return h.Known(ctx, height)
}

var errNoSuchFrame = reply.Refuse(client.ErrNotFound, "The block that this commitment names has no such frame, so Barge did not issue it.")

func (h *Host) frameIn(ctx context.Context, header *chain.Header, ns chain.Namespace, p pointer) (Frame, error) {
	index := indexIn(header, ns, p.commitment)
	if index < 0 {
		return Frame{}, errNoSuchFrame
	}
	return h.frameAt(ctx, h.Genesis.Receipt(header, index), p)
}

// frameAt returns the frame of a blob, if that is of the kind that p says.
func (h *Host) frameAt(ctx context.Context, blob chain.Receipt, p pointer) (Frame, error) {
	if !p.payload {
		return BlobFrame(blob), nil
	}
	m, err := h.manifest(ctx, blob)
	if err != nil {
		return Frame{}, err
	}
	if !p.short && m.Pieces[0].Commitment != p.firstPiece {
		return Frame{}, errNoSuchFrame
	}
	return h.Locate(ctx, m, blob)
}

// repostOf finds a frame that was posted again after its block had been given up.
//
// A manifest names blocks, so the new one differs. But the first piece is the same, and commits to the whole
// payload, whose hash is mixed into it. So any manifest will do that has this piece, and the hash of its payload as its mask.
func (h *Host) repostOf(ctx context.Context, ns chain.Namespace, p pointer) (Frame, error) {
	sought := p.commitment
	if p.payload {
		sought = p.firstPiece
	}
	later, err := h.Reposted(ctx, ns, sought)
	if err != nil {
		return Frame{}, h.Failure(err)
	}
	for _, blob := range later {
		if blob.Commitment != p.commitment && !(p.payload && blob.MayBeManifest()) {
			continue
		}
		frame, err := h.frameAt(ctx, blob, p)
		if err == nil && p.payload {
			err = h.checkMask(ctx, frame)
		}
		if !errors.Is(err, client.ErrNotFound) {
			return frame, err
		}
	}
	return Frame{}, errNoSuchFrame
}

func (h *Host) checkMask(ctx context.Context, f Frame) error {
	sum := sha256.New()
	if err := h.Copy(ctx, sum, f); err != nil || chain.Hash(sum.Sum(nil)) == f.Layout.Mask {
		return err
	}
	return errNoSuchFrame
}

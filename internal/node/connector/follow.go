package connector

import (
	"context"
	"errors"
	"net/http"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// Put commits a frame, and returns its pointer and its block.
func (h *Host) Put(w http.ResponseWriter, r *http.Request, u Upload) ([]byte, Block, error) {
	posted, err := h.Commit(w, r, u)
	if err != nil {
		return nil, nil, err
	}
	ns := chain.Namespace(r.PathValue("namespace"))
	block, _, err := h.Committed(r.Context(), ns, posted)
	if err != nil {
		return nil, nil, err
	}
	hash := block.Header().Hash()
	return pointer{
		payload: posted.FirstPiece != chain.Hash{}, scope: scopeOf(h.Genesis, ns), block: [8]byte(hash[:]),
		firstPiece: posted.FirstPiece, height: posted.Height, commitment: posted.Commitment,
	}.bytes(), block, nil
}

// Committed returns the block of a frame that has just been posted, and the receipt of its blob or its manifest.
func (h *Host) Committed(ctx context.Context, ns chain.Namespace, posted Posted) (Block, chain.Receipt, error) {
	if block, err := h.Block(ctx, ns, posted.Height); err == nil {
		if receipt, found, _ := findIn(block, ns, posted.Commitment, !posted.FirstPiece.IsZero()); found {
			return block, receipt, nil
		}
	}
	// Or the block has just been given up.
	return nil, chain.Receipt{}, reply.Refuse(client.ErrUnavailable, "The frame was committed, but its block cannot be read now. Post the same bytes again, which is safe.")
}

// Follow finds the frame that a pointer means in a namespace.
//
// A rollup's node exits on [client.ErrNotFound], so that takes a proof that nobody issued the pointer: the very block that it
// names by hash lacks the frame. This needs no fresh view of the chain. Any other miss may be a stale node or a block that was
// given up, and a short pointer may also be of another chain or namespace. Those are never final.
func (h *Host) Follow(ctx context.Context, ns chain.Namespace, encoded []byte) (Frame, error) {
	p, err := h.ownPointer(ns, encoded)
	switch {
	case err != nil:
		return Frame{}, err
	case p.height == 0:
		return Frame{}, reply.Refuse(client.ErrNotFound, "There is no block 0, and there never will be.")
	}
	for _, block := range h.known(ctx, p.height) {
		if frame, err := h.frameIn(ctx, block, ns, p); err == nil || errors.Is(err, client.ErrNotFound) && p.names(block.Header()) {
			return frame, err
		}
	}
	block, err := h.blockFor(ctx, ns, p)
	if err != nil {
		return Frame{}, h.Failure(err)
	}
	frame, err := h.frameIn(ctx, block, ns, p)
	if p.names(block.Header()) {
		return frame, err
	}
	if errors.Is(err, client.ErrNotFound) {
		frame, err = h.repostOf(ctx, ns, p)
	}
	if errors.Is(err, client.ErrNotFound) {
		err = reply.Refuse(client.ErrUnavailable, "Block %d here does not have this frame. Check that the URL names the chain and the namespace that it was posted to. "+
			"If the operator has given blocks up, ask another node, or post the frame again and restore its pointer.", p.height)
	}
	return frame, err
}

// blockFor returns a block at a pointer's height: if the host can choose, one that the pointer names or that has its blob.
func (h *Host) blockFor(ctx context.Context, ns chain.Namespace, p pointer) (Block, error) {
	if h.Once == nil {
		return h.Block(ctx, ns, p.height)
	}
	return h.Once(ctx, ns, p.height, func(block Block) bool {
		has := func(marked bool) bool {
			_, found, _ := block.Find(chain.BlobRef{Namespace: ns, Commitment: p.commitment, Manifest: marked})
			return found
		}
		return p.names(block.Header()) || has(false) || has(true)
	})
}

func (h *Host) ownPointer(ns chain.Namespace, encoded []byte) (pointer, error) {
	p, err := parsePointer(encoded)
	if err == nil && !p.short && p.scope != scopeOf(h.Genesis, ns) {
		err = reply.Refuse(client.ErrInvalid, "This commitment was issued for another chain or namespace than %s and %s. Check the URL.", h.Genesis.ChainID, ns)
	}
	return p, err
}

func (h *Host) known(ctx context.Context, height uint64) []Block {
	if h.Known == nil {
		return nil
	}
	return h.Known(ctx, height)
}

var errNoSuchFrame = reply.Refuse(client.ErrNotFound, "The block that this commitment names has no such frame, so Barge did not issue it.")

// findIn tries the mark that a frame's kind has today, and then the other: an older manifest is a plain blob.
func findIn(block Block, ns chain.Namespace, commitment chain.Hash, isPayload bool) (chain.Receipt, bool, error) {
	if receipt, found, err := block.Find(chain.BlobRef{Namespace: ns, Commitment: commitment, Manifest: isPayload}); found || err != nil {
		return receipt, found, err
	}
	return block.Find(chain.BlobRef{Namespace: ns, Commitment: commitment, Manifest: !isPayload})
}

func (h *Host) frameIn(ctx context.Context, block Block, ns chain.Namespace, p pointer) (Frame, error) {
	receipt, found, err := findIn(block, ns, p.commitment, p.payload)
	if err != nil {
		return Frame{}, h.Failure(err)
	} else if !found {
		return Frame{}, errNoSuchFrame
	}
	return h.frameAt(ctx, receipt, p)
}

// frameAt returns the frame of a blob, if that is of the kind that p says.
func (h *Host) frameAt(ctx context.Context, blob chain.Receipt, p pointer) (Frame, error) {
	if !p.payload {
		return BlobFrame(blob), nil
	}
	m, err := h.Manifest(ctx, blob)
	if err != nil {
		return Frame{}, err
	}
	if !p.short && m.Pieces[0].Commitment != p.firstPiece {
		return Frame{}, errNoSuchFrame
	}
	return h.Locate(ctx, m, blob)
}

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

// This file gives a pointer whose block was given up its frame back. No node need have kept any trace of that block, so none can
// tell such a pointer from a made-up one. A writer of the namespace must therefore name the pointer, in a blob on the chain.

// restoration returns that blob's bytes.
func (p pointer) restoration() []byte { return append([]byte("barge/1/restored\x00"), p.bytes()...) }

// Restore commits a writer's word that a pointer was issued, and now means the newest copy of its frame.
func (h *Host) Restore(w http.ResponseWriter, r *http.Request, ns chain.Namespace, encoded []byte) error {
	p, err := h.ownPointer(ns, encoded)
	if err != nil {
		return err
	} else if p.short {
		return reply.Refuse(client.ErrInvalid, "A pointer of %d bytes names no block, and cannot be restored.", len(encoded))
	}
	_, err = h.Commit(w, r, UploadOf(p.restoration()))
	return err
}

// repostOf finds a frame that was posted again, if its pointer has been restored.
//
// The new manifest is the same, unless the old one named blocks. But the first piece is the same even then, and commits to the whole
// payload, whose hash is mixed into it. So any manifest will do that has this piece, and the hash of its payload as its mask.
func (h *Host) repostOf(ctx context.Context, ns chain.Namespace, p pointer) (Frame, error) {
	word := chain.Sum(p.restoration())
	if listed, err := h.Reposted(ctx, ns, word); err != nil {
		return Frame{}, h.Failure(err)
	} else if !slices.ContainsFunc(listed, func(r chain.Receipt) bool { return r.Commitment == word }) {
		return Frame{}, errNoSuchFrame
	}
	frame, err := h.copyFrom(ctx, ns, p.commitment, p)
	if err == nil || !p.payload {
		return frame, err
	}
	if frame, err := h.copyFrom(ctx, ns, p.firstPiece, p); !errors.Is(err, client.ErrNotFound) {
		return frame, err
	}
	return Frame{}, err
}

// copyFrom looks for a pointer's frame at the newest copy of a blob, and in the page after it.
func (h *Host) copyFrom(ctx context.Context, ns chain.Namespace, sought chain.Hash, p pointer) (Frame, error) {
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

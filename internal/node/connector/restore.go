package connector

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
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
	}
	_, err = h.Commit(w, r, UploadOf(p.restoration()))
	return err
}

// repostOf finds a frame that was posted again, if its pointer has been restored.
//
// The new manifest is the same, unless the old one named blocks. But the first piece is the same even then, and commits to the whole
// payload, whose hash is mixed into it. So any manifest will do that has this piece, and the hash of its payload as its mask.
func (h *Host) repostOf(ctx context.Context, ns chain.Namespace, p pointer) (Frame, error) {
	if _, err := h.newestCopy(ctx, ns, chain.Sum(p.restoration())); err != nil {
		return Frame{}, err
	} else if p.short && p.payload {
		return h.reassemble(ctx, ns, p.commitment)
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

func (h *Host) newestCopy(ctx context.Context, ns chain.Namespace, commitment chain.Hash) (chain.Receipt, error) {
	listed, err := h.Reposted(ctx, ns, commitment)
	if err != nil {
		return chain.Receipt{}, h.Failure(err)
	} else if i := slices.IndexFunc(listed, func(r chain.Receipt) bool { return r.Commitment == commitment }); i >= 0 {
		return listed[i], nil
	}
	return chain.Receipt{}, errNoSuchFrame
}

// reassemble finds a payload by copies of its old manifest and of each piece. A short pointer commits to it only through that manifest.
func (h *Host) reassemble(ctx context.Context, ns chain.Namespace, manifest chain.Hash) (f Frame, _ error) {
	own, err := h.newestCopy(ctx, ns, manifest)
	if err != nil {
		return f, err
	}
	var malformed error
	err = h.Read(ctx, []chain.Receipt{own}, func(_ int, data []byte) error {
		f.Layout, malformed = DecodeManifest(data)
		return nil
	})
	if err := cmp.Or(h.Failure(err), malformed); err != nil {
		return Frame{}, err
	}
	pieces := f.Layout.Pieces
	for blob, err := range Ahead(h, len(pieces), func(i int) (chain.Receipt, error) { return h.newestCopy(ctx, ns, pieces[i].Commitment) }) {
		if err != nil || blob.BlobRef != f.Layout.PieceRef(len(f.Blobs)) {
			return Frame{}, cmp.Or(err, error(errNoSuchFrame))
		}
		f.Blobs = append(f.Blobs, blob)
	}
	f.Commitment = manifest
	return f, nil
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
		if err == nil && blob.Commitment != p.commitment {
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

package connector

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// Frame is committed bytes that lie in one blob, or in the pieces of a payload.
type Frame struct {
	Commitment chain.Hash     // of the blob, or of the manifest
	Layout     chain.Manifest // gives the size and the mask
	Blobs      []chain.Receipt
	// LastsWith, if not zero, is the height of the block in whose window the frame is read. Otherwise it expires with its oldest blob.
	LastsWith uint64
}

// BlobFrame returns the frame that is one blob.
func BlobFrame(blob chain.Receipt) Frame {
	return Frame{Commitment: blob.Commitment, Layout: chain.Manifest{Size: blob.Size}, Blobs: []chain.Receipt{blob}}
}

// Cut is [chain.CutInto] with refusals for a frame that is empty or too large. It passes on the reader's errors.
func Cut(full int, frame io.Reader, atMost int) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for piece, err := range chain.CutInto(full, frame, atMost) {
			switch {
			case errors.Is(err, chain.ErrEmptyPayload):
				err = reply.Refuse(client.ErrInvalid, "Send some data: %v.", err)
			case errors.Is(err, chain.ErrPayloadTooLarge):
				err = reply.Refuse(client.ErrTooLarge, "Split the data: %v.", err)
			}
			if !yield(piece, err) {
				return
			}
		}
	}
}

// DecodeManifest fails with [client.ErrNotFound] if a blob is not a manifest.
func DecodeManifest(data []byte) (chain.Manifest, error) {
	m, err := chain.DecodeManifest(data)
	if err != nil {
		return m, errNoManifest
	}
	return m, nil
}

var errNoManifest = reply.Refuse(client.ErrNotFound, "There is no such payload, and never will be: the blob with that commitment is not a manifest.")

// Payload returns the frame whose manifest has a receipt. It fails with [client.ErrNotFound] if that blob is not a true manifest.
func (h *Host) Payload(ctx context.Context, at chain.Receipt) (Frame, error) {
	if !at.MayBeManifest() {
		return Frame{}, errNoManifest
	}
	m, err := h.Manifest(ctx, at)
	if err != nil {
		return Frame{}, err
	}
	return h.Locate(ctx, m, at)
}

// Manifest reads the one that has a receipt.
func (h *Host) Manifest(ctx context.Context, at chain.Receipt) (m chain.Manifest, malformed error) {
	err := h.Read(ctx, []chain.Receipt{at}, func(_ int, data []byte) error {
		if m, malformed = DecodeManifest(data); malformed == nil {
			if _, err := chain.ManifestAt(at.BlobRef, data); err != nil {
				malformed = noPayload(err)
			}
		}
		return nil
	})
	return m, cmp.Or(h.Failure(err), malformed)
}

func noPayload(why error) error {
	return reply.Refuse(client.ErrNotFound, "There is no such payload, and never will be, because %v.", why)
}

// Locate is [Host.Payload] for a manifest that has been read, and has passed [chain.ManifestAt].
func (h *Host) Locate(ctx context.Context, m chain.Manifest, at chain.Receipt) (Frame, error) {
	if m.Marked { // The validators have checked it.
		pieces, err := h.Pieces(ctx, m, at)
		return Frame{Commitment: at.Commitment, Layout: m, Blobs: pieces}, h.Failure(err)
	}
	if pieces, err := locateIn(m, at, h.knownAncestors(ctx, at)); err == nil {
		return Frame{Commitment: at.Commitment, Layout: m, Blobs: pieces}, nil
	}
	pieces, err := locateIn(m, at, func(height uint64) (Outline, error) { return h.Outline(ctx, at.Namespace, height) })
	if !errors.Is(err, chain.ErrFalseManifest) {
		return Frame{Commitment: at.Commitment, Layout: m, Blobs: pieces}, h.Failure(err)
	}
	if own, err := h.Block(ctx, at.Namespace, at.Height); err != nil {
		return Frame{}, h.Failure(err)
	} else if own.Header().Hash() != at.BlockHash { // The pieces may have been sought on another branch.
		return Frame{}, reply.Refuse(client.ErrUnavailable, "Block %d has just been given up. Ask again.", at.Height)
	}
	return Frame{}, noPayload(err)
}

// locateIn looks for the pieces of an older manifest in the blocks that it names.
func locateIn(m chain.Manifest, at chain.Receipt, blockAt func(height uint64) (Outline, error)) ([]chain.Receipt, error) {
	blocks := map[uint64]Outline{}
	return m.Locate(at.Height, func(i int) (_ chain.Receipt, found bool, err error) {
		height := m.Pieces[i].Height
		if blocks[height] == nil {
			if blocks[height], err = blockAt(height); err != nil {
				return chain.Receipt{}, false, err
			}
		}
		return blocks[height].Find(m.PieceRef(i))
	})
}

// knownAncestors picks among the [Host.Known] blocks at a height the one to which hashes lead from a receipt's block.
// A piece on any other branch does not count, since a host that never had that branch would find the manifest false.
func (h *Host) knownAncestors(ctx context.Context, of chain.Receipt) func(uint64) (Outline, error) {
	return func(height uint64) (Outline, error) {
		for next := (chain.Ancestor{Height: of.Height, Hash: of.BlockHash}); ctx.Err() == nil; {
			blocks := h.known(ctx, next.Height)
			i := slices.IndexFunc(blocks, func(block Block) bool { return block.Header().Hash() == next.Hash })
			if i < 0 {
				break
			} else if next.Height == height {
				return blocks[i], nil
			}
			next = (*chain.Brief)(blocks[i].Header()).Toward(height)
		}
		return nil, errNoSuchFrame
	}
}

// Outline returns that of the committed block at a height.
func (h *Host) Outline(ctx context.Context, ns chain.Namespace, height uint64) (Outline, error) {
	block, err := h.Block(ctx, ns, height)
	if err != nil && h.Expired != nil {
		return h.Expired(ctx, height)
	}
	return block, err
}

// Copy writes a frame's bytes one blob at a time.
func (h *Host) Copy(ctx context.Context, out io.Writer, f Frame) error {
	return h.Failure(h.readFor(ctx, f, f.Blobs, func(i int, data []byte) error { return f.write(out, i, data) }))
}

// readFor reads blobs that last as long as a frame.
func (h *Host) readFor(ctx context.Context, f Frame, blobs []chain.Receipt, use func(int, []byte) error) error {
	if f.LastsWith != 0 && h.ReadWith != nil {
		return h.ReadWith(ctx, f.LastsWith, blobs, use)
	}
	return h.Read(ctx, blobs, use)
}

// write takes the bytes of one of the frame's blobs.
func (f Frame) write(out io.Writer, i int, data []byte) (err error) {
	if f.Layout.Mask != (chain.Hash{}) {
		var head []byte
		head, data = f.Layout.Unmask(i, data)
		_, err = out.Write(head)
	}
	if err == nil {
		_, err = out.Write(data)
	}
	return err
}

// Send answers with a frame's bytes, in a way that caches understand.
func (h *Host) Send(w http.ResponseWriter, r *http.Request, f Frame) error {
	tag := `"` + f.Commitment.String() + `"`
	describe := func() {
		w.Header().Set("ETag", tag)
		if h.AllowCaching != nil { // The oldest piece need not have the earliest date, since block time can be set back.
			h.AllowCaching(w, r, slices.MinFunc(f.Blobs, func(a, b chain.Receipt) int { return cmp.Compare(a.ExpiresAt, b.ExpiresAt) }).ExpiresAt)
		}
	}
	if r.Header.Get("If-None-Match") == tag {
		if err := h.Read(r.Context(), f.Blobs, func(int, []byte) error { return errKept }); !errors.Is(err, errKept) {
			return h.Failure(err)
		}
		describe()
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	out := &reply.Long{To: w, Begin: func() {
		describe()
		w.Header().Set("Content-Type", reply.TypeBytes)
		w.Header().Set("Content-Length", strconv.Itoa(f.Layout.Size))
	}}
	return out.End(h.Copy(r.Context(), out, f))
}

// errKept ends a read that was only to show that a frame has not expired.
var errKept = errors.New("the frame is kept")

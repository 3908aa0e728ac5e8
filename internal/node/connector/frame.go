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
}

// BlobFrame returns the frame that is one blob.
func BlobFrame(blob chain.Receipt) Frame {
	return Frame{blob.Commitment, chain.Manifest{Size: blob.Size}, []chain.Receipt{blob}}
}

// Cut is [chain.CutPayload] with refusals for a frame that is empty or too large. It passes on the reader's errors.
func Cut(frame io.Reader) iter.Seq2[chain.Blob, error] {
	return func(yield func(chain.Blob, error) bool) {
		for piece, err := range chain.CutPayload(frame) {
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
	m, err := h.manifest(ctx, at)
	if err != nil {
		return Frame{}, err
	}
	return h.Locate(ctx, m, at)
}

func (h *Host) manifest(ctx context.Context, at chain.Receipt) (m chain.Manifest, malformed error) {
	err := h.Read(ctx, []chain.Receipt{at}, func(_ int, data []byte) error {
		m, malformed = DecodeManifest(data)
		return nil
	})
	return m, cmp.Or(h.Failure(err), malformed)
}

// Locate is [Host.Payload] for a manifest that has been read.
func (h *Host) Locate(ctx context.Context, m chain.Manifest, at chain.Receipt) (Frame, error) {
	if pieces, err := h.Genesis.LocatePieces(m, at.Namespace, at.Height, h.knownWithPieces(ctx, m)); err == nil {
		return Frame{at.Commitment, m, pieces}, nil
	}
	pieces, err := h.Genesis.LocatePieces(m, at.Namespace, at.Height, func(height uint64) (*chain.Header, error) { return h.Header(ctx, height) })
	if !errors.Is(err, chain.ErrFalseManifest) {
		return Frame{at.Commitment, m, pieces}, h.Failure(err)
	}
	if own, err := h.Header(ctx, at.Height); err != nil {
		return Frame{}, h.Failure(err)
	} else if own.Hash() != at.BlockHash { // The pieces may have been sought on another branch.
		return Frame{}, reply.Refuse(client.ErrUnavailable, "Block %d has just been given up. Ask again.", at.Height)
	}
	return Frame{}, reply.Refuse(client.ErrNotFound, "There is no such payload, and never will be, because %v.", err)
}

// knownWithPieces picks among the [Host.Known] headers at a height the one that has a manifest's pieces of that height.
func (h *Host) knownWithPieces(ctx context.Context, m chain.Manifest) func(uint64) (*chain.Header, error) {
	return func(height uint64) (*chain.Header, error) {
		headers := slices.DeleteFunc(h.known(ctx, height), func(header *chain.Header) bool {
			return slices.ContainsFunc(m.Pieces, func(p chain.Piece) bool { return p.Height == height && indexIn(header, m.Namespace, p.Commitment) < 0 })
		})
		if len(headers) == 0 {
			return nil, errNoSuchFrame
		}
		return headers[max(0, slices.IndexFunc(headers, func(header *chain.Header) bool { return header.Hash() == m.LastBlock }))], nil
	}
}

// Copy writes a frame's bytes one blob at a time.
func (h *Host) Copy(ctx context.Context, out io.Writer, f Frame) error {
	return h.Failure(h.Read(ctx, f.Blobs, func(i int, data []byte) (err error) {
		if f.Layout.Mask != (chain.Hash{}) {
			var head []byte
			head, data = f.Layout.Unmask(i, data)
			_, err = out.Write(head)
		}
		if err == nil {
			_, err = out.Write(data)
		}
		return err
	}))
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

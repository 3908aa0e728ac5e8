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
		return m, reply.Refuse(client.ErrNotFound, "There is no such payload, and never will be: the blob with that commitment is not a manifest.")
	}
	return m, nil
}

// Payload returns the frame whose manifest has a receipt. It fails with [client.ErrNotFound] if that blob is not a true manifest.
func (h *Host) Payload(ctx context.Context, at chain.Receipt) (Frame, error) {
	var m chain.Manifest
	var malformed error
	err := h.Read(ctx, []chain.Receipt{at}, func(_ int, data []byte) error {
		m, malformed = DecodeManifest(data)
		return nil
	})
	if err := cmp.Or(h.failure(err), malformed); err != nil {
		return Frame{}, err
	}
	return h.Locate(ctx, m, at)
}

// Locate is [Host.Payload] for a manifest that has been read.
func (h *Host) Locate(ctx context.Context, m chain.Manifest, at chain.Receipt) (Frame, error) {
	pieces, err := h.Genesis.LocatePieces(m, at.Namespace, at.Height, func(height uint64) (*chain.Header, error) { return h.Header(ctx, height) })
	if errors.Is(err, chain.ErrFalseManifest) {
		return Frame{}, reply.Refuse(client.ErrNotFound, "There is no such payload, and never will be, because %v.", err)
	}
	return Frame{at.Commitment, m, pieces}, h.failure(err)
}

// Copy writes a frame's bytes one blob at a time.
func (h *Host) Copy(ctx context.Context, out io.Writer, f Frame) error {
	return h.failure(h.Read(ctx, f.Blobs, func(i int, data []byte) (err error) {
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
			return h.failure(err)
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

package connector

import (
	"context"
	"errors"
	"io"
	"iter"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/flow"
)

// A distant host reads ahead up to so many blocks or manifests, and so many bytes of frames.
const aheadReads, aheadBytes = 64, 4 << 20

// Ahead yields the results of read for the numbers below count, in order. At a [Host.Distant] one the calls overlap.
func Ahead[T any](h *Host, count int, read func(i int) (T, error)) iter.Seq2[T, error] {
	if !h.Distant {
		return flow.Ahead(count, 1, read)
	}
	return flow.Ahead(count, aheadReads, read)
}

// ErrEnough is what a writer of [Host.CopyEach] returns once it wants no more of its frame.
var ErrEnough = errors.New("the rest of the frame is not needed")

// CopyEach is [Host.Copy] for several frames, each to the writer that open returns when its turn has come. A nil writer ends it.
func (h *Host) CopyEach(ctx context.Context, frames []Frame, open func(i int) io.Writer) error {
	for first := 0; first < len(frames); {
		together := h.readTogether(frames[first:])
		var blobs []chain.Receipt
		for _, f := range together {
			blobs = append(blobs, f.Blobs...)
		}
		at, piece, out := 0, 0, open(first)
		if out == nil {
			return nil
		}
		err := h.readFor(ctx, together[0], blobs, func(_ int, data []byte) error {
			if piece == len(together[at].Blobs) {
				if at, piece, out = at+1, 0, open(first+at+1); out == nil {
					return ErrEnough
				}
			}
			piece++
			err := together[at].write(out, piece-1, data)
			if errors.Is(err, ErrEnough) && at < len(together)-1 {
				out, err = io.Discard, nil
			}
			return err
		})
		if out == nil {
			return nil
		} else if err != nil && !errors.Is(err, ErrEnough) {
			return h.Failure(err)
		}
		first += len(together)
	}
	return nil
}

// readTogether returns the first frame, and at a distant host those after it that are read in the same call.
func (h *Host) readTogether(frames []Frame) []Frame {
	count := 1
	for size := frames[0].Layout.Size; h.Distant && h.ReadWith == nil && count < len(frames); count++ {
		if size += frames[count].Layout.Size; size > aheadBytes {
			break
		}
	}
	return frames[:count]
}

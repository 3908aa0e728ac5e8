package celestia

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"math/big"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/storage/store"
)

// decodeParams reports whether a call has just these parameters.
func decodeParams(call connector.RPCCall, params ...any) bool {
	return slices.EqualFunc(call.Params, params, func(text json.RawMessage, into any) bool { return json.Unmarshal(text, into) == nil })
}

func (e *exchange) getHeader(call connector.RPCCall) error {
	var height uint64
	if !decodeParams(call, &height) {
		return reply.Refuse(client.ErrInvalid, "This method takes a height, as a number.")
	}
	date, err := e.heights.date(height)
	if err != nil {
		return err
	}
	return e.sendHeader(height, date)
}

func (e *exchange) getHead() error {
	height, date, err := e.heights.head()
	if err != nil {
		return err
	}
	return e.sendHeader(height, date)
}

// sendHeader gives the height only at the top. ev-node's releases disagree on the type of the inner one, and none uses it.
func (e *exchange) sendHeader(height uint64, date chain.Time) error {
	type inner struct {
		ChainID string     `json:"chain_id"`
		Time    chain.Time `json:"time"`
	}
	return e.Send(struct {
		Height uint64 `json:"height,string"`
		Header inner  `json:"header"`
	}{height, inner{e.Host.Genesis.ChainID, date}})
}

// manyFrames bounds the memory of a period's frames: after so many, those of the next block begin a new list.
const manyFrames = 1024

// framesAt yields a height's frames, in one list or more.
func (e *exchange) framesAt(height uint64) iter.Seq2[[]connector.Frame, error] {
	return func(yield func([]connector.Frame, error) bool) {
		var frames []connector.Frame
		for block, err := range e.heights.blocks(height) {
			if err == nil && len(frames) >= manyFrames {
				if !yield(frames, nil) {
					return
				}
				frames = nil
			}
			if err == nil {
				frames, err = e.appendFrames(frames, block)
			}
			if err != nil {
				yield(nil, err)
				return
			}
		}
		yield(frames, nil)
	}
}

// appendFrames adds what may be packs in a block. A payload counts in the block of its manifest, and lasts as long as that.
func (e *exchange) appendFrames(frames []connector.Frame, block connector.Block) ([]connector.Frame, error) {
	receipts, err := block.Receipts()
	if err != nil {
		return nil, e.Host.Failure(err)
	}
	receipts = slices.DeleteFunc(receipts, func(r chain.Receipt) bool { return r.Size == chain.MaxBlobSize })
	read := func(i int) (*connector.Frame, error) {
		frame, counts, err := e.frameOf(block, receipts[i])
		if frame.LastsWith = block.Header().Height; !counts {
			return nil, err
		}
		return &frame, err
	}
	for frame, err := range connector.Ahead(e.Host, len(receipts), read) {
		if err != nil {
			return nil, err
		} else if frame != nil {
			frames = append(frames, *frame)
		}
	}
	return frames, nil
}

// frameOf returns a blob's frame, or its payload's if it is a true manifest.
//
// A payload with a piece that is far older does not count. Any writer can post such a manifest, and once that piece had expired no reader could pass the block.
func (e *exchange) frameOf(block connector.Block, receipt chain.Receipt) (frame connector.Frame, counts bool, _ error) {
	if !receipt.MayBeManifest() {
		return connector.BlobFrame(receipt), true, nil
	}
	maxAge, lowest := limitsOfPieces(e.Host.Genesis, block.Header())
	m, err := e.Host.Manifest(e.R.Context(), receipt)
	if err == nil && !m.Marked { // Its age comes first, because it can name any block, also one that this host lacks.
		oldest := slices.MinFunc(m.Pieces, func(a, b chain.Piece) int { return cmp.Compare(a.Height, b.Height) })
		if oldest.Height < lowest {
			return frame, false, nil
		} else if counts, err = e.isWithin(oldest.Height, block.Header(), maxAge); !counts {
			return frame, false, e.Host.Failure(err)
		}
	}
	if err == nil {
		frame, err = e.Host.Locate(e.R.Context(), m, receipt)
	}
	if errors.Is(err, client.ErrNotFound) {
		return connector.BlobFrame(receipt), true, nil
	} else if err != nil || !m.Marked || lowest == 0 && maxAge >= e.Host.Genesis.CharterAt(receipt.Height).LongestRetryWindow() { // The validators allow no more.
		return frame, err == nil, err
	}
	counts, err = e.areWithin(frame.Blobs, block, maxAge, lowest)
	return frame, counts, e.Host.Failure(err)
}

// limitsOfPieces returns how old the pieces of a payload in a block may be, and from which height on.
// From version 4 on, nodes hold all pieces that count for as long as the block's window, unless that is so short that no large payload would count.
func limitsOfPieces(g *chain.Genesis, h *chain.Header) (maxAge time.Duration, lowest uint64) {
	ch := g.CharterAt(h.Height)
	maxAge = min(2*ch.RetryWindow(), ch.Retention.Duration/2) // A retry may reuse pieces for one retry window.
	switch {
	case ch.Version < chain.MovingWindowVersion:
		return min(maxAge, g.Retention.Duration/2), 0
	case ch.Version < chain.Version4:
		return maxAge, 0
	}
	forLargest := time.Duration(2*chain.MaxPayloadSize/ch.MaxBlockBytes()) * ch.BlockInterval.Duration
	return min(maxAge, max(store.Grace(g, ch.Retention.Duration), forLargest)), g.RaisedAt(h)
}

// isWithin reports whether a height is that of a block, or of one up to some time before it.
// It looks back in doubling steps, and so needs no header from long before that time.
func (e *exchange) isWithin(height uint64, block *chain.Header, age time.Duration) (bool, error) {
	if height == 0 || height > block.Height {
		return false, nil
	}
	for step := uint64(1); ; step *= 2 {
		at := block.Height - min(step, block.Height-height)
		earlier, err := e.Host.Outline(e.R.Context(), e.namespace, at)
		if err == nil && block.Elapsed-earlier.Header().Elapsed > age {
			return false, nil
		} else if at == height {
			return err == nil, err
		}
	}
}

// areWithin reports whether some blobs are all in a block, or in those from a height on and up to some time before it.
func (e *exchange) areWithin(blobs []chain.Receipt, block connector.Outline, age time.Duration, lowest uint64) (bool, error) {
	blobs = slices.Clone(blobs)
	back := func(i int) (connector.Outline, error) {
		if i == 0 {
			return block, nil
		}
		return e.Host.Outline(e.R.Context(), e.namespace, block.Header().Height-uint64(i))
	}
	for earlier, err := range connector.Ahead(e.Host, int(block.Header().Height+1-max(lowest, 1)), back) {
		if err != nil || earlier.Header().Elapsed < block.Header().Elapsed-age {
			return false, err
		}
		blobs = slices.DeleteFunc(blobs, func(blob chain.Receipt) bool {
			_, found, failure := earlier.Find(blob.BlobRef)
			err = cmp.Or(err, failure)
			return found
		})
		if len(blobs) == 0 || err != nil {
			return len(blobs) == 0, err
		}
	}
	return false, nil
}

func (e *exchange) getAll(call connector.RPCCall) error {
	var height uint64
	var namespaces [][]byte
	if !decodeParams(call, &height, &namespaces) || slices.ContainsFunc(namespaces, func(ns []byte) bool { return len(ns) != namespaceSize }) {
		return reply.Refuse(client.ErrInvalid, "This method takes a height, and a list of namespaces of 29 bytes each, in base64.")
	}
	out := &blobWriter{Stream: e.Stream(), before: "["}
	for frames, err := range e.framesAt(height) {
		if err == nil {
			err = e.sendBlobs(out, frames, namespaces)
		}
		if err != nil {
			return out.End(err)
		}
	}
	if out.count == 0 {
		out.Printf("null")
	} else {
		out.Printf("]")
	}
	return out.End(nil)
}

// sendBlobs sends those of one namespace after those of another.
func (e *exchange) sendBlobs(out *blobWriter, frames []connector.Frame, namespaces [][]byte) error {
	numbers := map[string]int{}
	for i, ns := range namespaces {
		numbers[string(ns)] = i
	}
	// The first pass notes which of the namespaces each frame has, so the others read no frame in vain.
	has := make([]big.Int, len(frames))
	for pass, ns := range namespaces {
		some := frames
		if pass > 0 {
			some = nil
			for i, f := range frames {
				if has[i].Bit(numbers[string(ns)]) == 1 {
					some = append(some, f)
				}
			}
		}
		err := e.unpack(some, func(i int) sink {
			out.wants = func(l label) bool {
				if number, isAsked := numbers[string(l.Namespace)]; isAsked && pass == 0 {
					has[i].SetBit(&has[i], number, 1)
				}
				return bytes.Equal(l.Namespace, ns)
			}
			return out
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *exchange) get(call connector.RPCCall) error {
	var height uint64
	var ns, commitment []byte
	if !decodeParams(call, &height, &ns, &commitment) || len(ns) != namespaceSize {
		return reply.Refuse(client.ErrInvalid, "This method takes a height, and then a namespace of 29 bytes and a commitment, in base64.")
	}
	// It holds no data, so it reads the chosen blob's frame once more.
	c := &claimants{namespace: ns, commitment: commitment}
	var chosen []connector.Frame
	var passed int // how many claimants precede that frame
	for frames, err := range e.framesAt(height) {
		var before []int // the same for each frame
		if err == nil {
			err = e.unpack(frames, func(int) sink {
				if before = append(before, c.seen); c.best == byCelestia {
					return nil
				}
				return c
			})
		}
		if err != nil {
			return err
		}
		if next, _ := slices.BinarySearch(before, c.chosen); next > 0 {
			chosen, passed = frames[next-1:next], before[next-1]
		}
	}
	if c.best == absent {
		return errNoSuchBlob
	} else if c.best == disputed {
		return reply.Refuse(client.ErrInvalid, "Blobs with different data claim that commitment, and none bears it out. Read them with blob.GetAll.")
	}
	out := &blobWriter{Stream: e.Stream(), wants: func(l label) bool {
		if !c.claims(l) {
			return false
		}
		passed++
		return passed == c.chosen
	}}
	return out.End(e.unpack(chosen, func(int) sink { return out }))
}

// unpack gives each frame's blobs to the sink that to returns for it. A nil sink ends that.
func (e *exchange) unpack(frames []connector.Frame, to func(i int) sink) error {
	return e.Host.CopyEach(e.R.Context(), frames, func(i int) io.Writer {
		if s := to(i); s != nil {
			return &unpacker{to: s, left: frames[i].Layout.Size}
		}
		return nil
	})
}

// blobWriter sends the blobs that it wants as JSON.
type blobWriter struct {
	*connector.Stream
	wants  func(label) bool
	before string // the next blob
	count  int
}

func (w *blobWriter) open(l label, _ int) bool {
	if !w.wants(l) {
		return false
	}
	text, _ := json.Marshal(l) // Bytes and a number cannot fail.
	w.Printf(`%s%s,"index":-1,"data":`, w.before, bytes.TrimSuffix(text, []byte("}")))
	w.Open()
	w.before, w.count = ",", w.count+1
	return true
}

func (w *blobWriter) close() {
	w.Close()
	w.Printf("}")
}

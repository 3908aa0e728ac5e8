package celestia

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// decodeParams reports whether a call has just these parameters.
func decodeParams(call connector.RPCCall, params ...any) bool {
	return slices.EqualFunc(call.Params, params, func(text json.RawMessage, into any) bool { return json.Unmarshal(text, into) == nil })
}

// header returns the one at a height of the chain that is in force. Height 0 is the genesis, which has no blobs.
func (e *exchange) header(height uint64) (*chain.Header, error) {
	if height == 0 {
		return &chain.Header{ChainID: e.Host.Genesis.ChainID, Time: e.Host.Genesis.Time}, nil
	}
	h, err := e.Host.Latest(e.R.Context())
	if err == nil && height > h.Height {
		return nil, errFromFuture
	} else if err == nil && height < h.Height {
		h, err = e.Host.Header(e.R.Context(), height)
	}
	return h, e.Host.Failure(err)
}

func (e *exchange) getHeader(call connector.RPCCall) error {
	var height uint64
	if !decodeParams(call, &height) {
		return reply.Refuse(client.ErrInvalid, "This method takes a height, as a number.")
	}
	h, err := e.header(height)
	if err != nil {
		return err
	}
	return e.sendHeader(h)
}

func (e *exchange) getHead() error {
	h, err := e.Host.Latest(e.R.Context())
	if err != nil {
		return e.Host.Failure(err)
	}
	return e.sendHeader(h)
}

// sendHeader gives the height only at the top. ev-node's releases disagree on the type of the inner one, and none uses it.
func (e *exchange) sendHeader(h *chain.Header) error {
	type inner struct {
		ChainID string     `json:"chain_id"`
		Time    chain.Time `json:"time"`
	}
	return e.Send(struct {
		Height uint64 `json:"height,string"`
		Header inner  `json:"header"`
	}{h.Height, inner{h.ChainID, h.Time}})
}

// framesAt returns what may be packs in a block. A payload counts at the height of its manifest.
func (e *exchange) framesAt(height uint64) (frames []connector.Frame, _ error) {
	h, err := e.header(height)
	if err != nil {
		return nil, err
	}
	for i, ref := range h.Blobs {
		if ref.Namespace != e.namespace || ref.Size == chain.MaxBlobSize {
			continue
		}
		frame, counts, err := e.frameOf(h, i)
		if err != nil {
			return nil, err
		} else if counts {
			frames = append(frames, frame)
		}
	}
	return frames, nil
}

// frameOf returns a blob's frame, or its payload's if it is a true manifest.
//
// A payload with a piece that is far older does not count. Any writer can post such a manifest, and once that piece had expired no reader could pass the block.
func (e *exchange) frameOf(h *chain.Header, index int) (_ connector.Frame, counts bool, _ error) {
	g, receipt := e.Host.Genesis, e.Host.Genesis.Receipt(h, index)
	frame, err := e.Host.Payload(e.R.Context(), receipt)
	if errors.Is(err, client.ErrNotFound) {
		return connector.BlobFrame(receipt), true, nil
	} else if err != nil {
		return frame, false, err
	}
	oldest, err := e.Host.Header(e.R.Context(), slices.MinFunc(frame.Blobs, func(a, b chain.Receipt) int { return cmp.Compare(a.Height, b.Height) }).Height)
	if err != nil {
		return frame, false, e.Host.Failure(err)
	}
	// A retry may reuse pieces for one retry window.
	return frame, h.Elapsed-oldest.Elapsed <= min(2*g.RetryWindow(), g.Retention.Duration/2), nil
}

func (e *exchange) getAll(call connector.RPCCall) error {
	var height uint64
	var namespaces [][]byte
	if !decodeParams(call, &height, &namespaces) || slices.ContainsFunc(namespaces, func(ns []byte) bool { return len(ns) != namespaceSize }) {
		return reply.Refuse(client.ErrInvalid, "This method takes a height, and a list of namespaces of 29 bytes each, in base64.")
	}
	frames, err := e.framesAt(height)
	if err != nil {
		return err
	}
	out := &blobWriter{Stream: e.Stream(), before: "["}
	for _, ns := range namespaces {
		out.wants = func(l label) bool { return bytes.Equal(l.Namespace, ns) }
		if err := e.unpack(frames, out); err != nil {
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

func (e *exchange) get(call connector.RPCCall) error {
	var height uint64
	var ns, commitment []byte
	if !decodeParams(call, &height, &ns, &commitment) || len(ns) != namespaceSize {
		return reply.Refuse(client.ErrInvalid, "This method takes a height, and then a namespace of 29 bytes and a commitment, in base64.")
	}
	frames, err := e.framesAt(height)
	if err != nil {
		return err
	}
	out := &blobWriter{Stream: e.Stream()}
	out.wants = func(l label) bool {
		return out.count == 0 && bytes.Equal(l.Namespace, ns) && bytes.Equal(l.Commitment, commitment)
	}
	if err = e.unpack(frames, out); err == nil && out.count == 0 {
		err = errNoSuchBlob
	}
	return out.End(err)
}

func (e *exchange) unpack(frames []connector.Frame, to sink) error {
	for _, f := range frames {
		if err := e.Host.Copy(e.R.Context(), &unpacker{to: to, left: f.Layout.Size}, f); err != nil && !errors.Is(err, errEndOfPack) {
			return err
		}
	}
	return nil
}

// blobWriter sends the blobs that it wants as JSON.
type blobWriter struct {
	*connector.Stream
	wants  func(label) bool
	before string // the next blob
	count  int
}

func (w *blobWriter) open(l label) bool {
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

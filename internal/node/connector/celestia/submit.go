package celestia

import (
	"bytes"
	"cmp"
	"errors"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

// maxSubmitCall leaves room for base64, and for the JSON around blobs of a few hundred bytes.
const maxSubmitCall = chain.MaxPayloadSize * 3 / 2

var errSubmitCall = reply.Refuse(client.ErrInvalid, "Only blob.Submit may be longer than %d bytes. Its first parameter is a list of one or more blobs, each with "+
	"a namespace of 29 bytes and some data, in base64. A commitment has 32 bytes, and share version 1 has a signer of 20.", connector.MaxReadCall)

// submit commits all blobs of a call as one frame, so they get one height and share one slot or one payload.
func (e *exchange) submit() error {
	var name chain.Hash
	posted, err := e.Host.Commit(e.W, e.R, connector.Upload{Limit: maxSubmitCall, Buffers: true, Decode: func(body io.Reader, atMost int) (io.Reader, int) {
		var pack bytes.Buffer
		decode := func() error {
			data, err := e.decodeSubmit(body)
			data, name = e.spoilt.avoid(e.namespace, data)
			pack = *bytes.NewBuffer(data)
			return err
		}
		return io.MultiReader(connector.Step(decode), &pack), atMost + labelSize
	}})
	if err != nil {
		return err
	}
	if counts, err := e.willBeRead(posted); err != nil {
		return reply.Refuse(client.ErrUnavailable, "The blobs were committed, but their block cannot be read now. Submit them again.")
	} else if !counts {
		e.spoilt.add(name)
		return reply.Refuse(client.ErrUnavailable, "The blobs were committed, but too far apart for readers to count them. Submit them again.")
	}
	height, err := e.heights.of(posted)
	if err != nil {
		return err
	}
	return e.Send(height)
}

// willBeRead reports whether GetAll counts a frame.
func (e *exchange) willBeRead(posted connector.Posted) (bool, error) {
	if posted.FirstPiece.IsZero() {
		return true, nil
	}
	block, receipt, err := e.Host.Committed(e.R.Context(), e.namespace, posted)
	if err != nil {
		return false, err
	}
	frame, counts, err := e.frameOf(block, receipt)
	return counts && len(frame.Blobs) > 1, err
}

// decodeSubmit returns a pack. It ignores the call's options, which are about Celestia's fees and accounts.
func (e *exchange) decodeSubmit(body io.Reader) ([]byte, error) {
	var call struct {
		ID     jsontext.Value `json:"id"`
		Method string         `json:"method"`
		Params packer         `json:"params"`
	}
	source := &watchedReader{from: body}
	err := json.UnmarshalRead(source, &call, jsontext.AllowDuplicateNames(true)) // To find duplicates, it would keep every name of the options.
	if call.ID.IsValid() {
		if err := e.NoteID(call.ID); err != nil {
			return nil, err
		}
	}
	switch {
	case source.failure != nil:
		return nil, source.failure
	case errors.Is(err, chain.ErrPayloadTooLarge):
		return nil, chain.ErrPayloadTooLarge
	case err != nil || call.Method != "blob.Submit" || len(call.Params) <= len(packTag):
		return nil, errSubmitCall
	}
	return finish(call.Params), nil
}

// watchedReader tells a body that could not be read from one that is malformed.
type watchedReader struct {
	from    io.Reader
	failure error
}

func (w *watchedReader) Read(p []byte) (int, error) {
	n, err := w.from.Read(p)
	if err != io.EOF {
		w.failure = cmp.Or(w.failure, err)
	}
	return n, err
}

// packer decodes the parameters of a Submit into a pack, one blob at a time.
type packer []byte

func (p *packer) UnmarshalJSONFrom(from *jsontext.Decoder) error {
	for range 2 { // The parameters, and the first of them.
		if token, err := from.ReadToken(); err != nil || token.Kind() != '[' {
			return errSubmitCall
		}
	}
	for *p = packer(packTag); from.PeekKind() != ']'; {
		var b blob
		if err := json.UnmarshalDecode(from, &b); err != nil {
			return err
		}
		if len(b.Commitment) == 0 {
			sum := chain.Sum(b.Data)
			b.Commitment = sum[:]
		}
		if !b.isWellFormed() {
			return errSubmitCall
		}
		if *p = b.append(*p); len(*p) > chain.MaxPayloadSize {
			return chain.ErrPayloadTooLarge
		}
	}
	for open := 2; open > 0; {
		var err error
		if from.PeekKind() == ']' {
			_, err = from.ReadToken()
			open--
		} else {
			err = from.SkipValue()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

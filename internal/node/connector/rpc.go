package connector

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// MaxReadCall is the size of the longest JSON-RPC call that posts nothing. A longer one is
// treated as a post from the start, so strangers cannot spend the posters' memory.
const MaxReadCall = 4 << 10

// RPCCall is a call of JSON-RPC 2.0.
type RPCCall struct {
	Version string            `json:"jsonrpc"`
	ID      json.RawMessage   `json:"id"`
	Method  string            `json:"method"`
	Params  []json.RawMessage `json:"params,omitempty"`
}

// RPCReply is the answer to one.
type RPCReply struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Result  any             `json:"result,omitempty"`
	Error   *RPCError       `json:"error,omitempty"`
}

// RPCError is a refusal in JSON-RPC.
type RPCError struct {
	Code    int             `json:"code"`
	Message string          `json:"message"`
	Data    *client.Problem `json:"data"`
}

// The error codes of JSON-RPC 2.0.
const (
	rpcUnknownMethod = -32601
	rpcInvalidParams = -32602
	rpcServerError   = -32000
)

// Dialect is what sets one protocol's JSON-RPC errors apart.
type Dialect struct {
	// UnknownMethod is the refusal of a method that Barge does not have.
	UnknownMethod *client.Problem
	// Signals are the phrases that the rollup looks for in an error and acts on.
	Signals []string
}

// Exchange is one JSON-RPC request and its answer.
type Exchange struct {
	Dialect
	Host *Host
	W    http.ResponseWriter
	R    *http.Request
	ID   json.RawMessage // of the call, once that is known
}

// Peek returns the whole body if it has at most [MaxReadCall] bytes, and otherwise one more than that. It leaves them in R for a post.
func (e *Exchange) Peek() ([]byte, error) {
	start, err := io.ReadAll(io.LimitReader(e.R.Body, MaxReadCall+1))
	if err != nil && e.Host.Unreadable != nil {
		return nil, e.Host.Unreadable(e.R, err)
	} else if err != nil {
		return nil, reply.Refuse(client.ErrOverloaded, "The body did not arrive whole and in time, and nothing of it was taken. Send it again.")
	}
	rest := e.R.Body
	e.R = e.R.WithContext(e.R.Context())
	e.R.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), rest))
	return start, nil
}

// Decode also notes the call's id.
func (e *Exchange) Decode(body []byte) (RPCCall, error) {
	var call RPCCall
	if json.Unmarshal(body, &call) != nil {
		return call, reply.Refuse(client.ErrInvalid, "Send one JSON-RPC 2.0 call, with its parameters in a list.")
	}
	return call, e.NoteID(call.ID)
}

// maxID bounds the id of a call, which its answer repeats at up to six times the size.
const maxID = 1 << 10

// NoteID keeps the call's id for the answer, unless it is too long.
func (e *Exchange) NoteID(id []byte) error {
	if len(id) > maxID {
		return reply.Refuse(client.ErrInvalid, "The id of a call may have at most %d bytes.", maxID)
	}
	e.ID = id
	return nil
}

// BeginRead must be called before a call that posts nothing is served.
func (e *Exchange) BeginRead() error {
	if e.Host.BeginRead == nil {
		return nil
	}
	return e.Host.BeginRead(e.R)
}

// Send answers with a result.
func (e *Exchange) Send(result any) error {
	return reply.JSON(e.W, RPCReply{Version: "2.0", ID: e.ID, Result: result})
}

// Refuse answers with an error whose message begins with signal, if that is not empty. No other of
// the dialect's signals gets through, since a refusal may repeat the words of a caller or of a lying node.
func (e *Exchange) Refuse(p *client.Problem, signal string) error {
	code := rpcServerError
	if p == e.UnknownMethod {
		code = rpcUnknownMethod
	} else if p.Code == client.ErrInvalid {
		code = rpcInvalidParams
	}
	text := strings.ToLower(p.Detail)
	if slices.ContainsFunc(e.Signals, func(s string) bool { return strings.Contains(text, strings.ToLower(s)) }) {
		p = reply.Refuse(p.Code, "The reason is left out, because the rollup would act on its words.")
	}
	if p.Code == client.ErrUnauthorized || p.Code == client.ErrForbidden {
		return p // Access is a matter of HTTP, on every route.
	}
	message := p.Error()
	if signal != "" {
		message = signal + ": " + p.Detail
	}
	return reply.JSON(e.W, RPCReply{Version: "2.0", ID: e.ID, Error: &RPCError{code, message, p}})
}

// Stream is a result that is too large to hold: JSON text, with strings in base64 that are sent as they are written.
// Text waits for the next of those, so an error before the first is still a refusal.
type Stream struct {
	to      reply.Long
	text    bytes.Buffer
	encoder io.WriteCloser // writes to text
}

// Stream begins a result.
func (e *Exchange) Stream() *Stream {
	s := &Stream{to: reply.Long{To: e.W, Begin: func() { e.W.Header().Set("Content-Type", reply.TypeJSON) }}}
	id, _ := json.Marshal(e.ID) // It was decoded from JSON, or is absent and so null.
	s.Printf(`{"jsonrpc":"2.0","id":%s,"result":`, id)
	return s
}

// Printf adds JSON text.
func (s *Stream) Printf(format string, args ...any) { fmt.Fprintf(&s.text, format, args...) }

// Open begins a string, whose bytes are then given to Write.
func (s *Stream) Open() {
	s.Printf(`"`)
	s.encoder = base64.NewEncoder(base64.StdEncoding, &s.text)
}

// Close ends the string.
func (s *Stream) Close() {
	_ = s.encoder.Close() // A buffer takes everything.
	s.Printf(`"`)
}

var streamBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Write has a large buffer only while it writes, which is when a node counts the request among those that hold an answer.
func (s *Stream) Write(data []byte) (int, error) {
	large := streamBuffers.Get().(*bytes.Buffer)
	large.Reset()
	large.Write(s.text.Bytes())
	s.text = *large
	_, _ = s.encoder.Write(data)
	_, err := s.text.WriteTo(&s.to)
	*large, s.text = s.text, bytes.Buffer{}
	streamBuffers.Put(large)
	return len(data), err
}

// End finishes the answer unless there is an error, which it treats as [reply.Long.End] does.
func (s *Stream) End(err error) error {
	if err == nil {
		s.Printf("}\n")
		_, err = s.text.WriteTo(&s.to)
	}
	return s.to.End(err)
}

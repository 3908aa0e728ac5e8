// Package reply writes the answers and refusals that nodes and proxies give over HTTP.
package reply

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/storage/store"
)

// The media types of answers.
const (
	TypeJSON    = "application/json"
	TypeProblem = "application/problem+json"
	TypeBytes   = "application/octet-stream"
	TypeText    = "text/plain; charset=utf-8"
	TypeEvents  = "text/event-stream"
)

// SendTimeout is how long a client may take to read one write of an answer.
const SendTimeout = 15 * time.Second

// Refuse makes a refusal.
func Refuse(code client.Code, format string, args ...any) *client.Problem {
	return &client.Problem{
		Status: code.Status(), Code: code, Title: http.StatusText(code.Status()),
		Detail: fmt.Sprintf(format, args...),
	}
}

// ProblemOf makes any error into a refusal. One that nobody foresaw is logged, and says nothing about the chain.
func ProblemOf(err error, log *slog.Logger) *client.Problem {
	if p, ok := errors.AsType[*client.Problem](err); ok {
		return p
	} else if errors.Is(err, store.ErrUnlinked) {
		return Refuse(client.ErrUnavailable, "This node has joined at the tip or rebuilt its index, and cannot yet search the older blocks that this depends on. Ask again later, or ask another node.")
	}
	log.Error("cannot answer a request", "error", err)
	return Refuse(client.ErrUnavailable, "This node has a fault, which is in its log. Ask another node.")
}

// Problem sends a refusal.
func Problem(w http.ResponseWriter, p *client.Problem) {
	switch p.Code {
	case client.ErrOverloaded, client.ErrUnavailable:
		w.Header().Set("Retry-After", cmp.Or(w.Header().Get("Retry-After"), "1"))
	case client.ErrUnauthorized:
		w.Header().Set("WWW-Authenticate", `Bearer realm="barge", Basic realm="barge"`)
	}
	data, _ := json.Marshal(p) // Numbers and strings cannot fail.
	send(w, p.Status, TypeProblem, append(data, '\n'))
}

// JSON answers with a value.
func JSON(w http.ResponseWriter, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return Bytes(w, TypeJSON, append(data, '\n'))
}

// Bytes ends a handler. A failure now cannot be reported, so it returns nil.
func Bytes(w http.ResponseWriter, contentType string, data []byte) error {
	send(w, http.StatusOK, contentType, data)
	return nil
}

func send(w http.ResponseWriter, status int, contentType string, data []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	extendDeadline(w)
	w.WriteHeader(status)
	_, _ = w.Write(data)
}

func extendDeadline(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(monotonic.Now().Add(SendTimeout))
}

// Long is an answer with status 200 that is sent while it is being made.
type Long struct {
	To    http.ResponseWriter
	Begin func() // sets the headers
	begun bool
}

func (a *Long) Write(p []byte) (int, error) {
	if !a.begun {
		a.begun = true
		a.Begin()
	}
	extendDeadline(a.To)
	return a.To.Write(p)
}

// End returns an error that can still be sent as a refusal. Once the answer has begun it
// hangs up instead, so that no client can take a part of the bytes for all of them.
func (a *Long) End(err error) error {
	if err != nil && a.begun {
		panic(http.ErrAbortHandler)
	}
	return err
}

// ParseNamespace refuses a name that no namespace can have.
func ParseNamespace(text string) (chain.Namespace, error) {
	ns := chain.Namespace(text)
	if err := ns.Validate(); err != nil {
		return "", Refuse(client.ErrInvalid, "Correct the namespace: %v.", err)
	}
	return ns, nil
}

package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/monotonic"
)

const (
	typeJSON    = "application/json"
	typeProblem = "application/problem+json"
	typeBytes   = "application/octet-stream"
	typeEvents  = "text/event-stream"
	typeText    = "text/plain"
	typeForm    = "multipart/form-data"
)

func refuse(code client.Code, format string, args ...any) *client.Problem {
	return &client.Problem{
		Status: code.Status(), Code: code, Title: http.StatusText(code.Status()),
		Detail: fmt.Sprintf(format, args...),
	}
}

// problemOf makes any error into a refusal. One that nobody foresaw says nothing about the chain.
func (s *server) problemOf(err error) *client.Problem {
	if p, ok := errors.AsType[*client.Problem](err); ok {
		return p
	}
	s.Logger.Error("cannot answer a request", "error", err)
	return refuse(client.ErrUnavailable, "This node has a fault, which is in its log. Ask another node.")
}

func writeProblem(w http.ResponseWriter, p *client.Problem) {
	switch p.Code {
	case client.ErrOverloaded, client.ErrUnavailable:
		w.Header().Set("Retry-After", "1")
	case client.ErrUnauthorized:
		w.Header().Set("WWW-Authenticate", `Bearer realm="barge", Basic realm="barge"`)
	}
	data, _ := json.Marshal(p) // Numbers and strings cannot fail.
	writeStatus(w, p.Status, typeProblem, append(data, '\n'))
}

func writeJSON(w http.ResponseWriter, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return write(w, typeJSON, append(data, '\n'))
}

// write ends a handler. A failure now cannot be reported, so it returns nil.
func write(w http.ResponseWriter, contentType string, data []byte) error {
	writeStatus(w, http.StatusOK, contentType, data)
	return nil
}

func writeStatus(w http.ResponseWriter, status int, contentType string, data []byte) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", strconv.Itoa(len(data)))
	_ = http.NewResponseController(w).SetWriteDeadline(monotonic.Now().Add(sendTimeout))
	w.WriteHeader(status)
	_, _ = w.Write(data)
}

// cacheByHeight is how long a cache may keep what was asked for by its height, alone or in a pointer. The operator can give a
// block up, and that height then names another. So the runbook has every node stay stopped for this long.
const cacheByHeight = 15 * time.Second

// cacheUntilExpiry lets a cache keep an answer about a block, and not a moment past its window.
// Only a commitment alone names the same bytes on every branch, so every other route gets [cacheByHeight].
func (s *server) cacheUntilExpiry(w http.ResponseWriter, r *http.Request, receiptDate chain.Time) {
	// A block from the future has a whole window at most.
	left := max(0, s.Genesis.Retention.Duration-max(0, s.Backend.Clock().Latest().Sub(receiptDate)))
	rules := "must-revalidate, immutable"
	if r.PathValue("commitment") == "" {
		left, rules = min(left, cacheByHeight), "must-revalidate"
	}
	w.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d, %s", left/time.Second, rules))
}

func parseNamespace(text string) (chain.Namespace, error) {
	ns := chain.Namespace(text)
	if err := ns.Validate(); err != nil {
		return "", refuse(client.ErrInvalid, "Correct the namespace: %v.", err)
	}
	return ns, nil
}

func parseCommitment(text string) (chain.Hash, error) {
	commitment, err := chain.ParseHash(text)
	if err != nil {
		return chain.Hash{}, refuse(client.ErrInvalid, "A commitment is the blob's SHA-256, as 64 hex digits.")
	}
	return commitment, nil
}

// parseNumber takes a missing value as zero. It refuses one so large that adding to it could wrap.
func parseNumber(name, text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, refuse(client.ErrInvalid, "Give %s as a whole number, not negative.", name)
	}
	return n, nil
}

func parseHeight(text string) (uint64, error) {
	height, err := parseNumber("the height", text)
	if err == nil && height == 0 {
		return 0, refuse(client.ErrInvalid, "Heights start at 1.")
	}
	return height, err
}

package api

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/reply"
)

const (
	typeJSON    = reply.TypeJSON
	typeProblem = reply.TypeProblem
	typeBytes   = reply.TypeBytes
	typeEvents  = reply.TypeEvents
	typeText    = "text/plain"
	typeForm    = "multipart/form-data"
)

// The handlers' short names for package reply.
var writeProblem, writeJSON, write, parseNamespace = reply.Problem, reply.JSON, reply.Bytes, reply.ParseNamespace

func refuse(code client.Code, format string, args ...any) *client.Problem {
	return reply.Refuse(code, format, args...)
}

func (s *server) problemOf(err error) *client.Problem { return reply.ProblemOf(err, s.Logger) }

// cacheByHeight is how long a cache may keep what was asked for by its height, alone or in a pointer. The operator can give a
// block up, and that height then names another. So validators sign nothing for this long after an order.
const cacheByHeight = 15 * time.Second

// cacheUntilExpiry lets a cache keep an answer about a block, and not a moment past its window.
// Only a commitment alone names the same bytes on every branch, so every other route gets [cacheByHeight].
// An answer that needed the quorum's word ends with that word.
func (s *server) cacheUntilExpiry(w http.ResponseWriter, r *http.Request, receiptDate chain.Time) {
	// A block from the future has a whole window at most.
	left := max(0, s.Genesis.ShortestRetention()-max(0, s.Backend.Clock().Latest().Sub(receiptDate)))
	rules := "must-revalidate, immutable"
	if r.PathValue("commitment") == "" {
		left, rules = min(left, cacheByHeight), "must-revalidate"
	}
	if r.PathValue("height") != "" && !connector.TakesStale(r.Context()) {
		left = min(left, s.word.left())
	}
	w.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d, %s", left/time.Second, rules))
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

package client

import (
	"fmt"
	"net/http"
	"time"

	"github.com/barge-chain/barge/chain"
)

// Code is the stable name of a kind of refusal. It is an error, so that callers
// can write errors.Is(err, client.ErrExpired).
type Code string

// Every refusal that a node gives. A post that got one of the first five has not
// left that node, and is never committed through that request.
const (
	ErrInvalid      Code = "invalid"      // the request is malformed
	ErrTooLarge     Code = "too_large"    // a blob, a batch or the body is too large
	ErrUnauthorized Code = "unauthorized" // no valid token or signature
	ErrForbidden    Code = "forbidden"    // not this token's or this author's namespace
	ErrOverloaded   Code = "overloaded"   // a queue or a share is full; wait and retry
	ErrPending      Code = "pending"      // not committed in time, but it may still be
	ErrNotFound     Code = "not_found"    // the node is current, and the chain has no such thing
	ErrExpired      Code = "expired"      // it was committed, and its window has passed
	ErrUnavailable  Code = "unavailable"  // ask again or elsewhere; a post may still be committed
	ErrStale        Code = "stale"        // the chain has used this registry's sequence number, or has given up a listener's last block
	ErrFenced       Code = "fenced"       // a later appender or a rollback has ended the epoch, and the record is not saved
	ErrConflict     Code = "conflict"     // the record's number has other bytes
)

var statuses = map[Code]int{
	ErrInvalid:      http.StatusBadRequest,
	ErrTooLarge:     http.StatusRequestEntityTooLarge,
	ErrUnauthorized: http.StatusUnauthorized,
	ErrForbidden:    http.StatusForbidden,
	ErrOverloaded:   http.StatusTooManyRequests,
	ErrPending:      http.StatusGatewayTimeout,
	ErrNotFound:     http.StatusNotFound,
	ErrExpired:      http.StatusGone,
	ErrStale:        http.StatusConflict,
	ErrFenced:       http.StatusConflict,
	ErrConflict:     http.StatusConflict,
	ErrUnavailable:  http.StatusServiceUnavailable,
}

func (c Code) Error() string { return string(c) }

// Status returns the HTTP status that goes with c.
func (c Code) Status() int { return statuses[c] }

// Problem is a node's refusal, sent as application/problem+json (RFC 9457).
type Problem struct {
	Status         int        `json:"status"`
	Code           Code       `json:"code" enum:"invalid,too_large,unauthorized,forbidden,overloaded,pending,not_found,expired,unavailable,stale,fenced,conflict"`
	Title          string     `json:"title"`
	Detail         string     `json:"detail" doc:"What happened and what to do about it"`
	EarliestHeight uint64     `json:"earliest_height,omitempty" doc:"With expired: the first block inside this node's window"`
	Height         uint64     `json:"height,omitempty" doc:"With expired: the block that has expired. For a read of a receipt, no later block has that commitment. For a payload's that holds only if the request names its namespace. With unavailable: a block that has the commitment, which may not be the last"`
	NextHeight     uint64     `json:"next_height,omitempty" doc:"With expired: the next block that this node has. It is below earliest_height if the node has only some of the blocks before that"`
	ChainTime      *int64     `json:"elapsed_ms,omitempty" doc:"With invalid, for a signed post that is dated too far ahead or behind: the chain's time"`
	Genesis        chain.Hash `json:"genesis,omitzero" doc:"With invalid, for a request whose Barge-Genesis names another chain: the hash of this node's genesis"`
	CommitsBy      chain.Time `json:"commits_by,omitzero" doc:"With pending or unavailable, for a post: no block that is dated later has it through this request"`
	WasWriter      bool       `json:"was_writer,omitempty" doc:"With unavailable, for the check of a writer: the last registry that this node knows allows the key"`
	Missing        uint64     `json:"missing,omitempty" doc:"With pending, for a record that waits behind a gap: the first number that is not saved"`

	// RetryAfter is the value of the Retry-After header, or zero.
	RetryAfter time.Duration `json:"-"`

	isProved bool
}

// IsProved reports whether a [Client] has made the refusal from what it has verified, so that it is no node's word.
func (p *Problem) IsProved() bool { return p.isProved }

func (p *Problem) Error() string { return fmt.Sprintf("%s: %s", p.Code, p.Detail) }

// Unwrap returns the [Code].
func (p *Problem) Unwrap() error { return p.Code }

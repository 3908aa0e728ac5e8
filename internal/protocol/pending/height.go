package pending

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/pending/stream"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// Height is what any node knows of a height that it has not yet committed.
type Height struct {
	number   uint64
	schedule *proposers.Schedule
	order    proposers.Order
	overdue  bool
	streams  stream.Buffer
	decision *Decision
}

// Decision is a verified commit, which may still be waiting for its blobs.
type Decision struct {
	chain.Certified
	// Message carries it to other nodes. There is only one, so that it can be recognised as already sent.
	Message *wire.Quorum
}

// Number returns the height's number.
func (h *Height) Number() uint64 { return h.number }

// Streams returns what the height's proposers have sent.
func (h *Height) Streams() *stream.Buffer { return &h.streams }

// Stream returns the stream of the current round.
func (h *Height) Stream() *stream.Stream { return h.streams.Current() }

// Round returns the current round.
func (h *Height) Round() int { return h.streams.Round() }

// Order returns the proposers. It works them out on first use, which a syncing node never makes.
func (h *Height) Order() proposers.Order {
	if h.order == nil {
		h.order = h.schedule.Order(h.number)
	}
	return h.order
}

// Proposer returns who proposes in the current round.
func (h *Height) Proposer() int { return h.Order().Proposer(h.Round()) }

// NoteOverdue records that a validator's wait in round 0 has run out.
func (h *Height) NoteOverdue() { h.overdue = true }

// IsFailing reports whether the next round is likely to be needed: this one is overdue, or an earlier one has failed.
func (h *Height) IsFailing() bool { return h.overdue || h.Round() > 0 }

// Decision returns the commit that ends the height, or nil.
func (h *Height) Decision() *Decision { return h.decision }

// Decide records the commit that ends the height.
func (h *Height) Decide(c chain.Certified) { h.decision = &Decision{c, &wire.Quorum{Proof: c.Proof()}} }

// Header returns the header that the height is known, or else expected, to have. It is nil before the round's seal.
func (h *Height) Header() *chain.Header {
	if h.decision != nil {
		return h.decision.Header()
	}
	return h.Stream().Proposal.Header()
}

// Refs returns the blobs that the height is known, or else expected, to have.
func (h *Height) Refs() []chain.BlobRef {
	if h.decision != nil {
		return h.decision.Header().Blobs
	}
	return h.Stream().Refs()
}

// Rows returns the rows that the height is known, or else expected, to have.
func (h *Height) Rows() []chain.RowRef {
	if h.decision != nil {
		return h.decision.Header().Rows
	}
	return h.Stream().Rows()
}

package checker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// onTrust reports whether a round's prevotes need no rows. The checker decides that for itself, and does not ask the code that it checks.
func (c Config) onTrust(round int8) bool { return c.Trust && round == 0 }

func (c Config) isJunk(b block) bool {
	round := int8(b-1) / 2
	return c.Junk && b == freshBlock(round) && c.proposer(int(round)) == c.Liar
}

func (t *turn) blockOf(h *chain.Header) block {
	if i := slices.Index(t.runner.forge.headers, h); i > 0 { // That saves hashing it.
		return block(i)
	}
	return t.runner.forge.block(h.Hash())
}

func (t *turn) bit(h *chain.Header) uint32 { return 1 << t.blockOf(h) }

func (t *turn) Holds(h *chain.Header) bool { return t.held&t.bit(h) != 0 || t.isServed(h) }

// isServed reports whether the rows of a lock can be pulled from its polka's signers. It matters where a lock may lack its rows, and no operator helps.
func (t *turn) isServed(h *chain.Header) bool {
	if t.runner.Rebooted == nil && !t.runner.LosesData {
		return false
	}
	lock := t.voter.LockProof()
	return lock != nil && !t.runner.onTrust(int8(lock.Certificate.Round)) && t.blockOf(lock.Header) == t.blockOf(h)
}

func (t *turn) BearsOut(h *chain.Header) bool {
	return !t.runner.isJunk(t.blockOf(h))
}

var errNoRows = errors.New("without its blobs")

func (t *turn) MakeDurable(h *chain.Header) error {
	if !t.Holds(h) {
		return fmt.Errorf("signs for %s %w", t.blockOf(h), errNoRows)
	}
	t.durable |= t.bit(h)
	return nil
}

func (t *turn) KeepWithRecord(h *chain.Header) error {
	t.beside |= t.bit(h)
	return nil
}

// outlastsMove reports whether a validator still has a block's rows at its next move. With trust, only those on its disk are sure to stay.
func (t *turn) outlastsMove(h *chain.Header) bool {
	return t.Holds(h) && (!t.runner.Trust || t.durable&t.bit(h) != 0 || t.isServed(h))
}

func (t *turn) loseRows() { t.held, t.durable, t.beside = 0, 0, 0 }

// loseData restarts with the signing record, and with the rows that are kept beside it.
func (t *turn) loseData() {
	t.held, t.durable = t.beside, t.beside
	t.restart()
}

// checkRows checks validity. A quorum of precommits has honest ones, so a decided block's rows are then valid and durable.
// So are those of a polka that is not on trust, which [turn.isServed] relies on.
func (t *turn) checkRows(vote message) {
	switch {
	case !vote.step.IsVote() || vote.block == 0 || vote.step == chain.Prevote && t.runner.onTrust(vote.round):
	case t.runner.isJunk(vote.block):
		t.fault = fmt.Sprintf("validity is broken: %s is signed, although its rows are invalid", vote)
	case t.durable&(1<<vote.block) == 0:
		t.fault = fmt.Sprintf("validity is broken: %s is signed before its rows are durable", vote)
	}
}

// spreads reports whether a polka's rows reach in time those to whom the validator reports it, or proposes it again.
// If it is on trust they do only if they are dealt, since liars and signers without the rows can use up the time for a pull.
func (t *turn) spreads(c *chain.Certificate) bool {
	if !t.runner.onTrust(int8(c.Round)) {
		return true
	}
	dealt := (*voter.Dealer)(t.voter).ToDeal()
	return dealt != nil && dealt.Hash() == c.Digest
}

// shows names the lock in an answer. The asker can ask all who have shown it at once, so its rows need not be dealt.
func (t *turn) shows(lock chain.Proof, to int8) message {
	m := t.name(&wire.Quorum{Proof: lock}, int(to))
	m.blobs = t.Holds(lock.Header)
	return m
}

// withoutBlobs returns some answers as they are if no rows follow them.
func withoutBlobs(answers []message) []message {
	answers = slices.Clone(answers)
	for i := range answers {
		answers[i].blobs = false
	}
	return answers
}

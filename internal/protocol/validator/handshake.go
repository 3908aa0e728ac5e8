package validator

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// handshake lets the voter start only once a quorum has confirmed that the signing
// record has forgotten nothing. It does the same for the other validators, by
// remembering the latest statement of each.
type handshake struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	signer     *signer.Signer
	voter      *voter

	recall     *signer.Recall
	retryAt    time.Time
	recovering bool      // the operator asked
	quorumAt   time.Time // when a recovery first had enough answers
	saveAt     time.Time // of the others' statements; zero if they are saved
}

func (h *handshake) complete() bool { return h.recall.Complete() }

// heldBack reports whether the record is lost, or was and its floor is still ahead.
func (h *handshake) heldBack() bool {
	return h.recall.Lost() || h.signer.Floor() >= h.heights.Current().Number()
}

// beginRecovery asks all validators again, in order to trust their memory in place of
// the floor. It does nothing, and returns false, if the record is known to be sound.
func (h *handshake) beginRecovery() bool {
	if h.complete() && !h.heldBack() {
		return false
	}
	own := h.recall.Own
	h.recall, h.recovering = h.signer.Recall(h.env.Rand.Uint64()), true
	h.retryAt, h.quorumAt, h.saveAt = time.Time{}, time.Time{}, time.Time{}
	if own != nil {
		h.recall.Note(*own)
	}
	return true
}

// remember keeps a verified statement on its signer's behalf. One of our own is checked against our record.
func (h *handshake) remember(s chain.Statement) {
	if s.Signer == h.env.Index {
		h.recall.Note(s)
	} else if first := h.signer.Witness(s); first != nil {
		h.heights.Accuse(*first, s)
	}
}

// saveRemembered makes the others' statements durable, if no signature of ours has done so in time.
func (h *handshake) saveRemembered() {
	switch {
	case !h.signer.Unsaved():
		h.saveAt = time.Time{}
	case h.saveAt.IsZero():
		h.saveAt = h.env.Now().Add(timing.SaveStatementsAfter)
	case h.env.DueOrWake(h.saveAt):
		h.env.Check(h.signer.SaveWitnessed())
		h.saveAt = time.Time{}
	}
}

// ask sends our question to a validator, unless it has answered.
func (h *handshake) ask(p *peers.Peer) {
	if !h.recall.Answered(p.Index()) {
		h.env.Send(h.recall.Question(), p.Key)
	}
}

// onRecall answers whatever our own state: syncing and silent validators remember too.
func (h *handshake) onRecall(p *peers.Peer, m *wire.Recall) {
	if !p.TakeAnswer(h.env.Now()) {
		return
	}
	answer := &wire.Recollection{Nonce: m.Nonce, Tip: h.heights.TipProof(), Polka: h.voter.polka()}
	if last := h.signer.Witnessed(p.Index()); last.Step != 0 {
		answer.Last = &last
	}
	if lock := h.signer.Lock(h.heights.Current().Number()); answer.Polka == nil && lock != nil {
		answer.Polka = lock.Polka
	}
	h.env.Send(answer, p.Key)
}

func (h *handshake) onRecollection(p *peers.Peer, m *wire.Recollection) error {
	return h.recall.Add(p.Index(), m)
}

// advance decides whether we may vote at the current height. It keeps
// watch after the handshake, since a forgotten statement can turn up at any time.
func (h *handshake) advance() {
	if h.recall.Height() > h.heights.Target() {
		h.heights.Learn(h.recall.Tip)
	}
	switch {
	case !h.complete() || h.recovering && !h.finishRecovery():
		if h.env.DueOrWake(h.retryAt) {
			h.retryAt = h.env.Now().Add(timing.RecallRetry)
			for _, p := range h.validators.All() {
				h.ask(p)
			}
		}
		return
	case h.recall.Lost():
		floor := h.recall.Floor(h.heights.Tip().Height)
		h.voter.ballot.Stop()
		if !h.env.Check(h.signer.RaiseFloor(floor)) {
			return
		}
		h.env.Logger.Warn("this validator's signing record is old, empty or damaged; it will catch up and sign nothing through the floor", "floor", floor)
		h.env.Notify(host.Event{Kind: host.FloorRaised, Height: floor})
	}
	current := h.heights.Current().Number()
	if !h.voter.ballot.Voting() && !h.heights.Behind() && current > h.signer.Floor() && current >= h.signer.Last().Height {
		h.voter.start()
	}
}

// finishRecovery adopts what the peers remember, once we have caught up and heard
// from all who can answer. It reports whether the recovery is over.
func (h *handshake) finishRecovery() bool {
	if h.quorumAt.IsZero() {
		h.quorumAt = h.env.Now()
	}
	silent := false
	for i := range h.env.Genesis.Validators { // Those without a session count too: after a start, the far ones are still connecting.
		silent = silent || !h.recall.Answered(i)
	}
	if h.heights.Tip().Height < h.recall.Height() || silent && !h.env.DueOrWake(h.quorumAt.Add(timing.RecoverWait)) {
		return false
	}
	h.recovering = false
	if !h.heldBack() {
		return true
	}
	if h.env.Check(h.signer.Adopt(h.recall.Own, h.recall.Polka)) {
		h.env.Logger.Warn("recovered: adopted what the peers remember and lifted the floor", "last", h.signer.Last().String())
		h.heights.Notify(host.Recovered, chain.Hash{})
	}
	return h.env.Err() == nil
}

package voter

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// purpose says why a validator is asking the others what they remember of it.
type purpose int

const (
	// settled is the usual state, in which nothing is being asked.
	settled purpose = iota
	// starting follows every start. A validator cannot tell from its own files
	// that they are old, so it signs nothing until a quorum has answered.
	starting
	// recovering follows the operator's order. It ends when the answers replace the floor.
	recovering
	// relocking follows a recovery that adopted a bare lock. It ends when the
	// answers have supplied that lock's polka and blobs, or have failed to.
	relocking
	// releasing lasts from the announcement that a bare lock is released until the write that releases it.
	releasing
)

// handshake is what the other validators have told us of ourselves.
type handshake struct {
	genesis *chain.Genesis
	signer  *signer.Signer

	purpose  purpose
	nonce    uint64
	answered chain.Set
	// A recovery waits a while for the validators beyond a quorum.
	awaiting, awaited bool

	tip  uint64        // the highest certified height that anybody has shown
	own  signer.Memory // statements by our key, however they were come by
	lost bool          // the record does not explain one of them
	// recovered is the height through which the operator has chosen the peers' memory over a floor.
	recovered uint64
}

// begin starts a new round of questions, to which no earlier answer counts.
func (h *handshake) begin(why purpose) Ask {
	h.purpose, h.answered, h.awaiting, h.awaited = why, nil, false, false
	h.nonce++
	h.answered.Add(h.signer.Self())
	return Ask{}
}

// Question returns what to ask a validator, or nil if it has answered.
//
// While a bare lock is in question, an answer counts only if its sender had left the lock's round before
// we asked, since it could otherwise show no lock and then take one. So a validator that we have not seen
// in our round gets a nonce that does not count. It can still show us a polka, and is asked again.
func (v *Voter) Question(validator int) *wire.Recall {
	switch {
	case v.answered.Has(validator):
		return nil
	case v.purpose == relocking && !v.current.Present().Has(validator):
		return &wire.Recall{Nonce: ^v.nonce}
	}
	return &wire.Recall{Nonce: v.nonce}
}

// Asking reports whether answers are still needed.
func (h *handshake) Asking() bool { return h.purpose != settled }

// Confirmed reports whether a quorum has answered since the start, or since the order to recover.
func (h *handshake) Confirmed() bool {
	return h.purpose == settled || h.purpose == relocking || h.hasQuorum()
}

// Floor returns the height through which nothing is signed.
func (h *handshake) Floor() uint64 { return h.signer.Floor() }

// StopAwaiting ends the time that [AwaitAnswers] began.
func (h *handshake) StopAwaiting() { h.awaited = h.awaiting }

func (h *handshake) hasQuorum() bool { return h.genesis.IsQuorum(h.genesis.Power(h.answered)) }

// noteOwn takes a statement by our key. One that was forgotten can turn up at any time, not only in an answer.
func (h *handshake) noteOwn(own chain.Verified) {
	h.own.Add(own)
	h.lost = h.lost || !h.signer.Explains(own.Statement())
}

// NoteCommits takes the highest height for which any peer, a follower too, has shown a commit, and our own
// vote in such a commit, or nil. If a quorum was restored from backups, only these show that our record is old.
func (h *handshake) NoteCommits(highest uint64, own *chain.Verified) {
	if h.tip = max(h.tip, highest); own != nil {
		h.noteOwn(*own)
	}
}

func (h *handshake) isLost() bool { return h.lost || h.signer.Damaged() }

// Answer answers a validator's question, whatever our own state: syncing and
// silent validators remember too. The tip is the highest commit that we know, or nil.
func (v *Voter) Answer(validator int, question *wire.Recall, tip *chain.Proof) *wire.Recollection {
	return &wire.Recollection{Nonce: question.Nonce, Own: v.signer.Witnessed(validator).Statements(), Tip: tip, Polka: v.LockProof()}
}

// Recollect takes a validator's answer. It returns the answer's commit if that
// is higher than any so far, and otherwise zero. An error means that the answer is forged.
func (v *Voter) Recollect(from int, answer *wire.Recollection) (tip chain.Certified, err error) {
	h := &v.handshake
	if answer.Polka != nil {
		if err := v.Report(from, *answer.Polka); err != nil {
			return tip, err
		}
	}
	if answer.Nonce != h.nonce || h.answered.Has(from) {
		return tip, nil
	}
	for _, s := range answer.Own {
		own, err := v.genesis.Authenticate(s)
		if err != nil || s.Signer != v.signer.Self() {
			return tip, errors.New("it recalls a statement that we did not sign")
		}
		v.noteOwn(own)
	}
	if answer.Tip != nil && answer.Tip.Header.Height > h.tip {
		if tip, err = v.genesis.CertifyCommit(*answer.Tip); err != nil {
			return tip, err
		}
		h.tip = answer.Tip.Header.Height
	}
	h.answered.Add(from)
	return tip, nil
}

// Recover is the operator's way out when the quorum needs a validator that has
// lost its record, or the blobs of its lock. It trusts the peers' memory in their
// place, and reports whether there is anything to recover from.
func (v *Voter) Recover(w World) bool {
	if v.Confirmed() && !v.isHeldBack(w) {
		return false
	}
	if v.purpose != recovering { // Repeating the order must not put its end off.
		v.current.Stop()
		v.emit(v.begin(recovering))
	}
	return true
}

func (v *Voter) isHeldBack(w World) bool {
	return v.isLost() || !v.signer.Covers(v.current.Height()) || v.LacksLockedBlobs(w)
}

// LacksLockedBlobs reports whether the disk has lost blobs of our lock, and no peer has supplied them yet.
func (v *Voter) LacksLockedBlobs(w World) bool {
	lock := v.LockProof()
	return lock != nil && !w.Holds(lock.Header)
}

// settleRecord decides whether we may vote at the current height, and with what lock.
func (v *Voter) settleRecord(w World) error {
	h, height := &v.handshake, v.current.Height()
	switch {
	case h.purpose == starting && !v.hasQuorum():
		return nil
	case h.purpose == starting:
		h.purpose = settled
	case h.purpose == recovering:
		if err := v.recover(w); err != nil || h.purpose == recovering {
			return err
		}
	}
	if v.isLost() {
		if err := v.handleLoss(); err != nil {
			return err
		}
	}
	if !v.current.Voting() && w.IsCurrent() && v.signer.Covers(height) {
		return v.startVoting()
	}
	if v.current.Voting() && v.current.Lock().IsBare() {
		return v.relock(w)
	}
	h.purpose = settled
	return nil
}

// handleLoss sets the floor at the last height that a lost record could have
// signed in. If the answers reach T, we may have been alone in committing T+1,
// and so have signed in T+2. To commit T+2 we would have needed a quorum that
// had committed T+1, and one of those has answered.
//
// A statement that turns up after a recovery, in a height that it covers, is
// adopted instead. Otherwise a liar that kept one back could undo the recovery.
func (v *Voter) handleLoss() error {
	h, tip := &v.handshake, v.current.Height()-1
	signed := h.own.Latest().Height
	h.lost = false
	if signed <= h.recovered && tip < h.recovered && !v.signer.Damaged() {
		changed, err := v.signer.Adopt(&h.own, tip)
		if changed {
			v.current.Stop()
		}
		return err
	}
	v.current.Stop()
	floor := max(max(h.tip, tip)+2, signed)
	h.recovered = 0
	v.emit(FloorRaised{floor})
	return v.signer.RaiseFloor(floor)
}

// hasHeardEnough reports whether a recovery has a quorum of answers, has caught
// up with them, and has given the rest their time. The wait is cut short only if
// every validator has answered and nothing that they named is still to be fetched.
func (v *Voter) hasHeardEnough(fetching bool) bool {
	h := &v.handshake
	if !v.hasQuorum() {
		return false
	}
	everything := h.answered.Len() == len(v.genesis.Validators) && !fetching
	if !everything && !h.awaiting {
		h.awaiting = true
		v.emit(AwaitAnswers{})
	}
	return h.tip < v.current.Height() && (everything || h.awaited)
}

// recover rebuilds the record from our own statements in the answers.
func (v *Voter) recover(w World) error {
	h, height := &v.handshake, v.current.Height()
	if !v.hasHeardEnough(false) {
		return nil
	}
	h.purpose = settled
	if !v.isHeldBack(w) {
		return nil
	}
	if max(h.own.Latest().Height, v.signer.Height()) > height+1 {
		// We have signed further on than a quorum can show, so it has lost commits too. That is beyond a recovery.
		return v.handleLoss()
	}
	h.lost, h.recovered = false, height+1
	if _, err := v.signer.Adopt(&h.own, height-1); err != nil {
		return err
	}
	v.emit(Recovered{})
	if v.LacksLockedBlobs(w) {
		return v.signer.Strip(height)
	}
	return nil
}

// relock ends a bare lock, which could halt the chain: no proposer can offer
// its block again without the polka and the blobs, and we refuse any other.
//
// If the block was decided, honest validators are locked on it too, and have
// both. So we ask everybody once a quorum has left the lock's round. If nobody who
// answers can supply them, we release the lock. That is wrong only if every other holder
// lies, is silent, or is still in that round when the wait ends, and we then count among the faulty.
func (v *Voter) relock(w World) error {
	m := v.current
	if v.purpose == releasing {
		v.purpose = settled
		m.Relock(consensus.Unlocked)
		return v.signer.Relock(m.Height(), chain.Polka{})
	}
	var best chain.Polka
	fetching := false
	for _, p := range m.Reports().Distinct() {
		if p.Hash() == m.Lock().Digest && best.IsZero() {
			if w.Holds(p.Header()) {
				best = p
			} else {
				fetching = true
			}
		}
	}
	switch {
	case best.Round() >= m.Lock().Round:
	case v.purpose != relocking:
		if m.Lock().Round < m.Round() && m.HasAllReports() {
			v.emit(v.begin(relocking))
		}
		return nil
	case !v.hasHeardEnough(fetching):
		return nil
	}
	v.emit(Relocked{Released: best.IsZero()})
	if best.IsZero() {
		v.purpose = releasing // The announcement goes first, so that no crash can hide a release from the operator.
		return nil
	}
	v.purpose = settled
	m.Relock(consensus.LockOn(best))
	if report := v.report(w); report != nil {
		v.emit(Tell{w.Proposer(m.Round()), report})
	}
	if err := w.MakeDurable(best.Header()); err != nil {
		return err
	}
	return v.signer.Relock(m.Height(), best)
}

func (v *Voter) startVoting() error {
	height, lock := v.current.Height(), consensus.Unlocked
	if held := v.signer.Lock(height); held != nil {
		lock = consensus.Lock{Round: held.At.Round, Digest: held.Digest}
		if held.Polka != nil {
			var err error
			if lock.Polka, err = v.genesis.CertifyPolka(*held.Polka); err != nil {
				return fmt.Errorf("the lock in the signing record: %w", err)
			}
		}
	}
	v.current.Start(v.signer.Last(height), lock)
	return nil
}

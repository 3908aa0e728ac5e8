package validator

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// handshake carries the questions with which the voter finds out whether its signing record has
// forgotten something, and the answers to other validators' questions. It keeps their times.
type handshake struct {
	env        *host.Env
	guard      *forks.Guard
	heights    *pending.Heights
	validators *peers.Validators
	signer     *signer.Signer
	vault      signer.Vault
	voter      *voter.Voter
	puller     *blobs.Puller
	echoes     echoes
	operator   *Operator
	followers  *followers

	asked      firstQuestions
	ofOtherEra map[int]bool // who has sent a loss notice of its own in another era, in its session

	retry  retry
	saveAt time.Time // of the others' statements; zero if they are saved
}

// firstQuestions tells whether an earlier run of a validator may have had an answer from us.
type firstQuestions struct {
	isFirstRun bool           // of ours, on the disk that has the record
	nonces     map[int]uint64 // of each validator's first question in this run
}

// retry says when the questions are repeated.
type retry struct {
	at       time.Time
	silences map[int]int // for how many retries each validator has sent no answer in its session
	hurried  limit.Bucket
	blobsDue time.Time // when a recovery stops waiting for the blobs of its lock; zero if none waits

	newcomers *newcomers // are asked only then
}

func (h *handshake) begin() {
	h.retry.at, h.retry.blobsDue = time.Time{}, time.Time{}
	clear(h.retry.silences)
}

// hurry repeats the questions at once, unless that is asked for too often: a Byzantine node can call for it with each answer.
func (h *handshake) hurry() {
	const every = 4 * timing.LastRetry
	if h.retry.hurried.Take(h.env.Now(), every, 4*every) {
		h.retry.at = time.Time{}
		clear(h.retry.silences)
	}
}

func (h *handshake) connected(p *peers.Peer) {
	delete(h.retry.silences, p.Index())
	delete(h.ofOtherEra, p.Index())
	h.voter.Handshake().NoteSession(p.Index())
	h.ask(p)
}

// onHeartbeat takes one for a sign that its sender has shown its highest commit, with which each session begins.
func (h *handshake) onHeartbeat(p *peers.Peer, m *wire.Heartbeat) {
	if h.voter.Handshake().NoteContact(p.Key); p.IsValidator() {
		return
	}
	// A validator's lineage is itself alone. One that has yet to learn of its removal is behind, and its heartbeats do not show its note.
	if h.followers.onHeartbeat(p, h.voter.Handshake().IsProved()); !m.Restored && m.Height > 0 && len(m.Lineage) != 1 {
		h.followers.noteWitness(p)
		h.voter.Handshake().NoteWitness()
	}
}

func (h *handshake) awaitBlobs() { h.retry.blobsDue = h.env.Now().Add(timing.RecoverWait) }

// advance asks those again who have not answered, for as long as the voter needs answers.
func (h *handshake) advance() {
	if !h.voter.Handshake().Asking() {
		return
	}
	if !h.retry.blobsDue.IsZero() {
		if h.canvass() {
			h.awaitBlobs()
		}
		if h.env.DueOrWake(h.retry.blobsDue) {
			h.voter.Handshake().StopAwaiting()
		}
	}
	if h.env.DueOrWake(h.retry.at) {
		h.retry.at = h.env.Now().Add(timing.LastRetry)
		for _, p := range h.validators.All() {
			if h.retry.silences[p.Index()]++; isWorthAsking(h.retry.silences[p.Index()]) {
				h.ask(p)
			}
		}
		h.retry.newcomers.ask()
	}
}

// maxRetries is the longest pause between two questions to one validator, in [timing.LastRetry].
const maxRetries = 8

// isWorthAsking doubles the pause for a validator that stays silent, up to [maxRetries].
// Its answer may only be waiting on a slow link, where each repeat adds one more with a whole certificate.
func isWorthAsking(silence int) bool { return silence&(silence-1) == 0 || silence%maxRetries == 0 }

// canvass asks those who have shown the polka of a bare lock for a missing blob, and reports whether any of
// them had not been asked yet. The wait then begins again, so that the lock is not released before each has had its time.
func (h *handshake) canvass() bool {
	m := h.voter.Current()
	for _, p := range m.Reports().Distinct() {
		if m.Voting() && m.Lock().IsBare() && p.Hash() == m.Lock().Digest {
			return h.puller.Canvass(p.Header().Rows, m.Reports().Holders(p))
		}
	}
	return false
}

// ask sends our question to a validator, unless it has answered.
func (h *handshake) ask(p *peers.Peer) {
	if question := h.voter.Handshake().Question(p.Index()); question != nil {
		h.env.Send(question, p.Key)
	}
}

func (h *handshake) onRecoveryRequest(p *peers.Peer, m *wire.RecoveryRequest) {
	if m.Echo {
		h.echoes.ask(p.Index(), m.Nonce)
	}
	if _, asked := h.asked.nonces[p.Index()]; !asked {
		h.asked.nonces[p.Index()] = m.Nonce
	}
	if p.TakeAnswer(h.env.Now()) {
		answer := h.voter.Handshake().Answer(p.Index(), m, h.guard.Highest())
		answer.Again = !h.asked.isFirstRun || h.asked.nonces[p.Index()] != m.Nonce
		if m.Start != 0 {
			if answer.Followers = h.followers.remembered(); h.isInEra() { // Otherwise a follower may have shown a commit that the answer lacks.
				answer.Heard, answer.Witnessed = h.followers.heard(), len(h.followers.witnesses) > 0
			}
		}
		h.env.Send(answer, p.Key)
	}
}

func (h *handshake) onRecoveryResponse(p *peers.Peer, m *wire.RecoveryResponse) error {
	if h.voter.Handshake().IsProved() || !h.voter.Handshake().Confirmed() { // A wait asks everybody again, and may last for hours.
		delete(h.retry.silences, p.Index())
	}
	answer := *m
	if m.Polka != nil && !h.guard.Counts(m.Polka.Certificate.Era) {
		answer.Polka = nil
	}
	answer.Own = slices.DeleteFunc(slices.Clone(m.Own), func(s chain.Statement) bool { return !h.guard.Counts(s.Era) })
	if err := h.stopIfOrderIsLost(m.Own); err != nil || h.env.Err() != nil {
		return err
	}
	// An answer from another era or branch says nothing of our rounds, and would stand for good in the place of the one that its sender gives once it is repaired.
	if h.ofOtherEra[p.Index()] || m.Tip != nil && h.guard.Doubts(*m.Tip) {
		return nil
	}
	tip, err := h.voter.Handshake().TakeResponse(p.Index(), &answer)
	if !tip.IsZero() && tip.Header().Height > h.heights.Target() {
		h.heights.Learn(tip)
	}
	return err
}

// stopIfOrderIsLost stops a validator that is recalled to have signed, above its chain, under an order that it lacks.
// Its settings were put back with its disk, and it would go on with the abandoned branch. An error means that the statement is forged.
func (h *handshake) stopIfOrderIsLost(recalled []chain.Statement) error {
	for _, s := range recalled {
		if s.Signer == h.env.Index && s.Era > h.guard.Era() && s.Height > h.heights.Target() {
			if err := h.env.Charter.VerifyStatement(s); err != nil {
				return err
			}
			h.env.Check(signer.LacksOrder(s.Era))
		}
	}
	return nil
}

// saveRemembered makes the others' statements durable, if no signature of ours has done so in time.
func (h *handshake) saveRemembered() {
	switch {
	case !h.signer.Observations.Unsaved() || h.signer.Mute() != nil:
		h.saveAt = time.Time{}
	case h.saveAt.IsZero():
		h.saveAt = h.env.Now().Add(timing.SaveStatementsAfter)
	case h.env.DueOrWake(h.saveAt):
		h.env.Check(h.signer.SaveObserved())
		h.saveAt = time.Time{}
	}
}

// introduce sends the loss notice of our start if the voter has yet to, as while the index is being rebuilt, and reports
// whether we may answer questions. Outside the era no loss notice of ours would tell the asker not to count our answer.
func (h *handshake) introduce(w world) bool {
	record := h.signer
	if record.Mute() != nil || !h.voter.Handshake().OwesLossNotice(h.guard.Height()) {
		return record.Mute() == nil
	}
	if !h.isInEra() {
		return false
	}
	if lossNotice := h.voter.Handshake().Introduce(w); record.Mute() == nil {
		h.validators.Broadcast(lossNotice)
	}
	return record.Mute() == nil
}

func (h *handshake) onLossNotices(p *peers.Peer, m *wire.LossNotices) error {
	if slices.ContainsFunc(m.LossNotices, func(l wire.LossNotice) bool { return l.Signer == p.Index() && !h.guard.Counts(l.Era) }) {
		h.ofOtherEra[p.Index()] = true
	}
	ofOurEra := slices.DeleteFunc(slices.Clone(m.LossNotices), func(l wire.LossNotice) bool { return !h.guard.Counts(l.Era) })
	return h.voter.Handshake().NoteLossNotices(p.Index(), &wire.LossNotices{LossNotices: ofOurEra})
}

// isInEra is false on blocks that were given up, where a signature or a floor would keep the validator from the chosen
// branch's lower heights. It is also false on blocks of an order that it lacks, which a quorum would go on with in an era that has ended.
func (h *handshake) isInEra() bool {
	_, holds := h.guard.HoldsGivenUp()
	_, lacks := h.guard.LacksOrder()
	return !holds && !lacks
}

func (h *handshake) isVoting() bool {
	return h.voter.Current().Voting() && h.voter.Handshake().IsProved() && h.isInEra() && h.signer.Mute() == nil
}

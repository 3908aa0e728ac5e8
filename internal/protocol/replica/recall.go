package replica

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

const (
	recallRetry = 500 * time.Millisecond
	// recoverPatience is how long a recovery waits for answers beyond a quorum.
	recoverPatience = 2 * time.Second
	// witnessDelay is how long another's statement may go unsaved while we sign nothing.
	witnessDelay = time.Second
)

// recall is the state of the handshake that comes before signing.
type recall struct {
	*signer.Recall
	retryAt    time.Time
	recovering bool      // the operator asked
	quorumAt   time.Time // when a recovery first had enough answers
	saveAt     time.Time // of what we witnessed; zero if it is saved
}

// Recover is the operator's way out when the quorum needs a validator that has
// lost its record. It trusts the peers' memory in place of the floor.
func (r *Replica) Recover() {
	v, ok := r.role.(*validator)
	if !ok || v.recall.Complete() && !v.recall.Lost() && v.signer.Floor() < r.now.number {
		r.logger.Info("nothing to recover: no lost signing record holds this node back")
		return
	}
	own := v.recall.Own
	v.recall = recall{Recall: v.signer.Recall(r.rand.Uint64()), recovering: true}
	if own != nil {
		v.recall.Note(*own)
	}
}

// witness remembers a verified statement on its signer's behalf.
func (v *validator) witness(s chain.Statement) {
	if s.Signer == v.index {
		v.recall.Note(s)
	} else if first := v.signer.Witness(s); first != nil {
		v.accuse(*first, s)
	}
}

func (v *validator) saveWitnessed() {
	switch at := &v.recall.saveAt; {
	case !v.signer.Unsaved():
		*at = time.Time{}
	case at.IsZero():
		*at = v.host.Now().Add(witnessDelay)
	case v.reached(*at):
		v.ok(v.signer.SaveWitnessed())
		*at = time.Time{}
	}
}

func (v *validator) askToRecall(p *peer) {
	if !v.recall.Answered(p.validator) {
		v.host.Send(v.recall.Question(), p.Key)
	}
}

// onRecall answers whatever our own state: syncing and silent validators remember too.
func (v *validator) onRecall(p *peer, m *wire.Recall) {
	if !v.mayAnswer(p) {
		return
	}
	answer := &wire.Recollection{Nonce: m.Nonce, Tip: v.tipProof, Polka: v.polka()}
	if last := v.signer.Witnessed(p.validator); last.Step != 0 {
		answer.Last = &last
	}
	if lock := v.signer.Lock(v.now.number); answer.Polka == nil && lock != nil {
		answer.Polka = lock.Polka
	}
	v.host.Send(answer, p.Key)
}

// settleRecall decides whether we may vote at the current height. It keeps
// watch after the handshake, since a forgotten statement can turn up at any time.
func (v *validator) settleRecall() {
	r := &v.recall
	if r.Height() > max(v.tip.Height, v.syncer.Progress().Target) {
		v.learn(r.Tip)
	}
	switch {
	case !r.Complete() || r.recovering && !v.adopt():
		if v.reached(r.retryAt) {
			r.retryAt = v.host.Now().Add(recallRetry)
			for _, p := range v.fellows {
				v.askToRecall(p)
			}
		}
		return
	case r.Lost():
		floor := r.Floor(v.tip.Height)
		v.ballot.Stop()
		if !v.ok(v.signer.RaiseFloor(floor)) {
			return
		}
		v.logger.Warn("this validator's signing record is old, empty or damaged; it will catch up and sign nothing through the floor", "floor", floor)
		v.host.Notify(Event{Kind: FloorRaised, Height: floor})
	}
	if !v.ballot.Voting() && !v.behind() && v.now.number > v.signer.Floor() && v.now.number >= v.signer.Last().Height {
		v.startVoting()
	}
}

// adopt carries out a recovery once we have caught up and heard from all who can answer.
func (v *validator) adopt() bool {
	r := &v.recall
	if r.quorumAt.IsZero() {
		r.quorumAt = v.host.Now()
	}
	silent := false
	for i := range v.genesis.Validators { // Not only fellows: after a start, the far ones are still connecting.
		silent = silent || !r.Answered(i)
	}
	if v.tip.Height < r.Height() || silent && !v.reached(r.quorumAt.Add(recoverPatience)) {
		return false
	}
	r.recovering = false
	if !r.Lost() && v.signer.Floor() < v.now.number {
		return true
	}
	if v.ok(v.signer.Adopt(r.Own, r.Polka)) {
		v.logger.Warn("recovered: adopted what the peers remember and lifted the floor", "last", v.signer.Last().String())
		v.notify(Recovered, chain.Hash{})
	}
	return v.err == nil
}

func (v *validator) startVoting() {
	lock := consensus.Unlocked
	if held := v.signer.Lock(v.now.number); held != nil {
		lock = consensus.Lock{Round: held.At.Round, Digest: held.Digest}
		if held.Polka != nil {
			v.addPolka(*held.Polka)
		}
	}
	v.ballot.Start(v.signer.Last(), lock)
}

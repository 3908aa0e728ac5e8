package validator

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/host"
)

// Decide runs the consensus machine of the current height until it has nothing more to do.
func (v *Validator) Decide() {
	v.handshake.advance()
	for v.env.Err() == nil && v.heights.Current().Decision() == nil {
		if v.voter.takeDecision() {
			return
		}
		// Our observations are about the round that we have entered, so the
		// machine's news comes first.
		action := v.voter.ballot.Next()
		if action == nil {
			v.observe()
			action = v.voter.ballot.Next()
		}
		if action == nil || v.env.Err() != nil {
			return
		}
		switch action := action.(type) {
		case consensus.Enter:
			v.enter(action.Round)
		case consensus.Wait:
			v.deadline.awaitVotes(action.Step)
		case consensus.Cast:
			v.voter.cast(action)
		}
	}
}

// observe tells the machine what has become true of the blobs, the stream and the time.
func (v *Validator) observe() {
	if v.voter.ballot.Decision() != nil {
		return
	}
	v.voter.updateValid()
	if v.voter.ballot.Voting() {
		v.proposer.propose()
		v.judge.judgeSeal()
		v.deadline.expire()
	}
}

func (v *Validator) beginHeight() {
	v.voter.beginHeight()
	v.deadline.beginHeight()
	v.beginRound()
}

// beginRound has each part forget what it knew of the last round.
func (v *Validator) beginRound() {
	v.proposer.beginRound()
	v.judge.beginRound()
	v.deadline.beginRound()
	v.repair.beginRound()
	v.puller.BeginRound()
}

// enter follows the machine into a round.
func (v *Validator) enter(round int) {
	h := v.heights.Current()
	if round > h.Round()+1 {
		v.heights.Notify(host.RoundSkipped, chain.Hash{})
	}
	v.beginRound()
	if round > h.Round() {
		keep := append(v.voter.votedFor(), v.proposer.signedRefs()...)
		h.Streams().MoveTo(round)
		v.inventory.Unstage(keep)
		v.voter.dropOldHeaders()
	}
	v.heights.Notify(host.RoundEntered, chain.Hash{})
	// After a restart this is the very stream and votes that were sent before.
	if signed := v.signer.Signed(h.Number(), round); len(signed) > 0 && v.voter.ballot.Voting() {
		v.voter.publish(signed...)
		v.heights.Notify(host.Resumed, chain.Hash{})
	}
}

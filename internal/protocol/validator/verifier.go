package validator

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// batchVotes is how many votes are checked together. More would be no cheaper for each, and
// the vote that completes a quorum would wait for longer.
const batchVotes = 16

// verifier checks the signatures of votes in batches, which halves their cost. No vote counts before it is checked.
// Votes wait until they fill a batch or could bring about a step, and for [timing.Jitter] at most.
type verifier struct {
	env     *host.Env
	voter   *voter.Voter
	receive func(*peers.Peer, chain.Verified)

	spares  spares
	dropped [chain.MaxValidators]spare // each signer's last one that was superseded, which may yet become evidence
	votes   []chain.Statement
	senders []*peers.Peer
	due     time.Time
	forger  *peers.Peer // the last that was found since a message was taken
}

// take takes the statements of a message that are news. Nearly all are a peer's own vote for a block. The others are signs of trouble.
// Its nil vote or open waits only for what has arrived with it, and the rest is checked at once.
func (v *verifier) take(from *peers.Peer, m *wire.Votes, wanted []chain.Statement) {
	isOwn := len(m.Votes) == 1 && len(wanted) == 1 && wanted[0].Signer == from.Index()
	if isOwn && isSpare(v.voter.Current(), wanted[0]) && !slices.ContainsFunc(v.votes, wanted[0].Conflicts) && v.spares.add(spare{from, wanted[0], v.env.Now()}) {
		return
	}
	v.forger = nil
	for _, s := range wanted {
		if v.forger == from { // A batch that fails costs more than its votes one by one.
			return
		}
		if spare, ok := v.spares.remove(s.Signer); ok && isOwn && supersedes(s, spare.vote) {
			v.dropped[s.Signer] = spare
		} else if ok {
			v.add(spare.from, spare.vote)
		}
		if dropped := v.dropped[s.Signer]; dropped.vote.Conflicts(s) {
			v.dropped[s.Signer] = spare{}
			v.add(dropped.from, dropped.vote)
		}
		v.add(from, s)
	}
	switch {
	case len(wanted) == 0:
	case !isOwn || !wanted[0].Step.IsVote() && wanted[0].Step != chain.Open:
		v.verify()
	case wanted[0].Digest.IsZero():
		v.due = v.env.Now()
	}
}

func (v *verifier) add(from *peers.Peer, vote chain.Statement) {
	if slices.Contains(v.votes, vote) {
		return
	}
	if len(v.votes) == 0 {
		v.due = v.env.Now().Add(timing.Jitter)
	}
	v.votes, v.senders = append(v.votes, vote), append(v.senders, from)
	// Among few validators, a batch that is worth waiting for would never fill.
	if len(v.votes) >= min(batchVotes, len(v.env.Charter.Validators)/4) {
		v.verify()
	}
}

// hasJoined reports whether a vote is spare, or the latest of several and has not brought their check forward.
func (v *verifier) hasJoined(vote chain.Statement) bool {
	return v.spares.endWith(vote) || len(v.votes) > 1 && v.votes[len(v.votes)-1] == vote && !vote.Digest.IsZero() && !v.voter.Current().Votes().WouldHeed(v.votes)
}

// verifyIfDue checks the waiting votes if they have waited for long enough, or if the machine could act on them.
func (v *verifier) verifyIfDue() {
	if len(v.spares) > 0 && v.env.Now().Sub(v.spares[0].came) >= v.env.Stretch(timing.VotesGrace) {
		v.verifyAll()
	}
	if len(v.votes) > 0 && (v.voter.Current().Votes().WouldHeed(v.votes) || v.env.DueOrWake(v.due)) {
		v.verify()
	}
}

// verifyAll is [verifier.verify] with the spare prevotes.
func (v *verifier) verifyAll() {
	for _, spare := range v.spares {
		v.add(spare.from, spare.vote)
	}
	v.spares = nil
	v.verify()
}

// verify passes on the waiting votes, in the order of their arrival, and bans the senders of forged ones.
func (v *verifier) verify() {
	for i, vote := range v.env.Charter.AuthenticateAll(v.votes) {
		if vote.IsZero() {
			v.forger = v.senders[i]
			v.env.Ban(v.senders[i].Key, fmt.Errorf("%w on %s", chain.ErrSignature, v.votes[i].Position))
		} else {
			v.receive(v.senders[i], vote)
		}
	}
	v.votes, v.senders = v.votes[:0], v.senders[:0]
}

package validator

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// deadline decides when the waits of a round are over: the one for the proposal, and those for the last votes.
type deadline struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	signer     *signer.Signer
	voter      *voter

	blockDue time.Time // when an honest proposer of this height seals at the latest
	round    roundTimes
}

// roundTimes is when things happened in the current round. A time is zero if they have not.
type roundTimes struct {
	began    time.Time
	partSeen time.Time // the latest
	sealSeen time.Time
	// proposerLost is when our session with the proposer ended, unless there is a new one.
	proposerLost time.Time
	secondHand   bool                           // the stream has reached us through others
	votesDue     [chain.Precommit + 1]time.Time // when the wait for stragglers ends, by step
}

func (d *deadline) beginHeight() {
	// No honest parent puts the due time further off than this, so a wrong clock cannot make us wait for long.
	g := d.env.Genesis
	longest := g.BlockInterval.Duration*5/4 + 2*g.ClockBound.Duration
	d.blockDue = d.env.Now().Add(min(max(0, g.Due(d.heights.Tip(), 0).Sub(d.env.Clock())), longest))
}

func (d *deadline) beginRound() { d.round = roundTimes{began: d.env.Now()} }

func (d *deadline) connected(p *peers.Peer) {
	if p.Index() == d.heights.Current().Proposer() {
		d.round.proposerLost = time.Time{}
	}
}

func (d *deadline) disconnected(p *peers.Peer) {
	if p.Index() == d.heights.Current().Proposer() {
		d.round.proposerLost = d.env.Now()
	}
}

// streamed notes a new statement of the current round's stream.
func (d *deadline) streamed(from *peers.Peer, s chain.Statement) {
	d.round.secondHand = d.round.secondHand || from.Index() != s.Signer
	if s.Step == chain.Part {
		d.round.partSeen = d.env.Now()
	}
}

func (d *deadline) noteSeal() { d.round.sealSeen = d.env.Now() }

func (d *deadline) sealSeen() time.Time { return d.round.sealSeen }

// awaitVotes starts the wait for the rest of a step's votes, once a quorum has voted.
func (d *deadline) awaitVotes(step chain.Step) {
	d.round.votesDue[step] = d.env.Now().Add(timing.VoteTimeout(d.voter.ballot.Round()))
}

func (d *deadline) awaitsVotes(step chain.Step) bool { return !d.round.votesDue[step].IsZero() }

// expire tells the machine of each wait that is over.
func (d *deadline) expire() {
	if d.voter.ballot.Awaits() == chain.Seal && d.giveUpOrWake() {
		d.voter.ballot.Expire(chain.Seal)
	}
	for step, due := range d.round.votesDue {
		if !due.IsZero() && d.env.DueOrWake(due) {
			d.voter.ballot.Expire(chain.Step(step))
		}
	}
}

// giveUpOrWake reports whether the wait for the proposal is over. It is longer if the quorum cannot do without
// the proposer: no later round could then end before it wakes, and our nil prevote alone would fail this one.
func (d *deadline) giveUpOrWake() bool {
	due := d.forProposal()
	return d.env.DueOrWake(due) && (!d.needsProposer() || d.env.DueOrWake(due.Add(2*timing.SealTimeout(d.voter.ballot.Round()))))
}

// needsProposer reports whether the proposer is live, and the others that are do not make a quorum.
func (d *deadline) needsProposer() bool {
	var others chain.Set
	others.Add(d.env.Index)
	proposerLives := false
	for _, p := range d.validators.All() {
		if p.Index() == d.heights.Current().Proposer() {
			proposerLives = d.validators.IsLive(p)
		} else if d.validators.IsLive(p) {
			others.Add(p.Index())
		}
	}
	return proposerLives && !d.env.Genesis.IsQuorum(d.env.Genesis.Power(others))
}

// forProposal returns when to give up on the proposal. That moves back each time that the proposer
// shows progress, and forward if its session ends: a process that dies closes its sockets at once.
func (d *deadline) forProposal() time.Time {
	number, s, began := d.voter.ballot.Round(), d.heights.Current().Stream(), d.round.began
	sealWait := timing.SealTimeout(number)
	if d.round.secondHand {
		sealWait *= 2 // The rest of it will have to be asked for too.
	}
	switch {
	case s.Seal != nil:
		return latest(d.sealDue(), d.round.sealSeen).Add(sealWait)
	case !d.round.proposerLost.IsZero():
		return d.round.proposerLost.Add(timing.OpenTimeout(number) / 2)
	case s.Opened():
		// The proposer's clock may be behind ours by the whole bound.
		return d.sealDue().Add(max(sealWait, d.env.Genesis.ClockBound.Duration+sealWait/2))
	case d.proposerIsGone():
		return began.Add(timing.OpenTimeout(number) / 8)
	}
	return began.Add(max(timing.OpenTimeout(number), d.blockDue.Sub(began)/3))
}

// proposerIsGone reports whether we have no session with the proposer, and got
// this far without it. Were it only our link that is broken, and the quorum
// needed us both, its votes would have reached us through the others.
func (d *deadline) proposerIsGone() bool {
	index, lastVoted := d.heights.Current().Proposer(), d.heights.Tip().Height
	if d.voter.ballot.Round() > 0 {
		lastVoted = d.heights.Current().Number()
	}
	return index != d.env.Index && d.validators.Get(index) == nil && d.signer.Witnessed(index).Height < lastVoted
}

// sealDue returns by when an honest proposer seals the current stream. A full
// one is due sooner, but not before its last part: until then it had room.
func (d *deadline) sealDue() time.Time {
	g, tip, due := d.env.Genesis, d.heights.Tip(), d.blockDue
	if parts := len(d.heights.Current().Stream().Parts); parts == g.MaxBlobs && d.round.partSeen.Before(due) {
		due = latest(d.round.partSeen, due.Add(g.Due(tip, parts).Sub(g.Due(tip, 0))))
	}
	return latest(d.round.began, due)
}

func latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

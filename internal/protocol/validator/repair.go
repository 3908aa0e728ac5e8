package validator

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// repair makes up for lost messages. Tendermint assumes that what one honest validator
// receives, all do, and direct sends do not give that. So a validator that has waited
// longer than a healthy network takes tells a few others what it has, and they send it the rest.
type repair struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	voter      *voter.Voter
	deadline   *deadline
	heartbeat  func() *wire.Heartbeat

	asking      asking
	isSealShown bool       // A validator has said that it has this round's seal. It may not be able to vote for it without our shard.
	shared      *wire.Seal // the last that we have passed on to neighbours
	answers     answers    // at this height
	// The validators that have come to the next height, and so can show this one's commit.
	ahead   chain.Set
	unasked []aheadPeer
	// helper has last brought us a new vote of another validator, at the height helped.
	helper *peers.Peer
	helped uint64
}

type aheadPeer struct {
	*peers.Peer
	askAt time.Time
}

// lack is what a validator is waiting for.
type lack int

const (
	lacksOpen lack = iota + 1
	lacksSeal
	lacksPrevotes
	lacksPrecommits
	lacksHeader
)

// asking is the wait for one lack.
type asking struct {
	lack    lack
	next    time.Time
	pauses  limit.Backoff
	hurried bool
	poll    poll
}

func (r *repair) beginHeight() { r.ahead, r.unasked, r.answers = nil, nil, answers{} }

func (r *repair) beginRound() { r.asking, r.isSealShown = asking{}, false }

// lacks returns what we are waiting for, and from when it is overdue.
func (r *repair) lacks() (lack, time.Time) {
	now, s, b := r.env.Now(), r.heights.Current().Stream(), r.voter.Current()
	switch {
	case b.Decision() != nil || b.LacksHeader():
		return lacksHeader, r.deadline.after(now, timing.Jitter)
	case b.Awaits() == chain.Precommit:
		return lacksPrecommits, r.deadline.after(now, timing.VotesGrace)
	case b.Awaits() == chain.Prevote || s.Seal != nil:
		return lacksPrevotes, r.deadline.after(now, timing.VotesGrace)
	case r.env.Charter.IncludesHonest(r.env.Charter.Power(b.Votes().Voters(chain.Prevote))):
		return lacksHeader, r.deadline.after(now, timing.Jitter) // Others are voting on a seal that we lack.
	case s.Opened():
		return lacksSeal, r.deadline.after(latest(now, r.deadline.sealDue()), timing.Crossing)
	}
	if end, ok := r.deadline.forProposal(); ok {
		return lacksOpen, r.deadline.after(end, -timing.Crossing)
	}
	return lacksOpen, r.deadline.after(r.deadline.overdue(), -timing.FirstRetry)
}

// isCutOff reports whether what we lack seems to be with a validator that
// we do not hear. Waiting for it would leave us behind, and cost our own turn.
func (r *repair) isCutOff(lack lack) bool {
	b := r.voter.Current()
	if lack == lacksOpen || lack == lacksSeal {
		p := r.validators.Get(r.heights.Current().Proposer())
		return !r.heights.IsProposer() && (p == nil || !r.validators.IsLive(p)) && (r.isSealShown || b.Votes().Voters(chain.Prevote).Len() > 0)
	}
	voters, all := b.Votes().Voters(max(chain.Prevote, b.Awaits())), r.validators.All()
	awaited := func(p *peers.Peer) bool { return !voters.Has(p.Index()) && r.validators.IsLive(p) }
	// We are cut off if at most one live validator has yet to vote, since its link may have only just gone silent.
	first := slices.IndexFunc(all, awaited)
	return !slices.ContainsFunc(all[first+1:], awaited)
}

// askIfOverdue tells a few validators what we have of the current round, if what we lack is overdue.
func (r *repair) askIfOverdue() {
	h := r.heights.Current()
	if h.Decision() != nil || r.heights.Behind() {
		return
	}
	r.shareSeal()
	a := &r.asking
	if lack, overdue := r.lacks(); lack != a.lack {
		*a = asking{lack: lack, next: overdue}
	}
	if !a.hurried && r.isCutOff(a.lack) {
		a.next, a.pauses, a.hurried = time.Time{}, limit.Backoff{}, true
	}
	if !r.env.DueOrWake(a.next) {
		r.pollIfQuiet(a.lack, &a.poll)
		return
	}
	pause := a.pauses.Next(timing.FirstRetry, timing.LastRetry)
	if r.heights.Next().Proposer() == r.env.Index {
		pause = timing.FirstRetry // Once the others have committed, they will not wait long for our open.
	}
	a.next = r.deadline.after(r.env.Now(), pause)
	r.env.WakeAt(a.next)

	progress := r.progress()
	// A neighbour answers soonest. The other is any validator at all, so that in
	// the end we ask the only one that knows. While links stay broken, one that has just helped will again.
	asked := []*peers.Peer{r.validators.PickNeighbour()}
	if others := slices.DeleteFunc(slices.Clone(r.validators.All()), func(p *peers.Peer) bool { return p == asked[0] }); len(others) > 0 {
		asked = append(asked, others[r.env.Rand.IntN(len(others))])
	}
	if r.helped+1 >= h.Number() && !slices.Contains(asked, r.helper) {
		asked = append(asked, r.helper)
	}
	for _, p := range asked {
		if p != nil {
			r.env.Send(progress, p.Key)
		}
	}
}

func (r *repair) noteHelp(p *peers.Peer) { r.helper, r.helped = p, r.heights.Current().Number() }

func (r *repair) progress() *wire.Progress {
	s, m := r.heights.Current().Stream(), r.voter.Current()
	return &wire.Progress{
		Height: m.Height(), Round: m.Round(), Opened: s.Open != nil, Sealed: s.Seal != nil, LockRound: m.Lock().Polka.Round(),
		Present: m.Votes().Present(), Prevotes: m.Votes().Voters(chain.Prevote), Precommits: m.Votes().Voters(chain.Precommit),
	}
}

// noteOpen sees every statement that comes from its own signer. Byzantine nodes can show a commit to a few
// validators alone, whom asking at random would not find in time. So we ask each that opens the
// next height. Its proposer does that at once in any case, so we first give our own votes a moment.
func (r *repair) noteOpen(p *peers.Peer, s chain.Statement) {
	if s.Step == chain.Open && s.Height == r.heights.Next().Number() {
		r.noteAhead(p, p.Index() == r.heights.Next().Proposer())
	}
}

// noteLiveCommit tells the others of a commit that has come before our precommit, which we will now never send.
// Byzantine nodes who show a commit to a few could otherwise leave the rest short of a quorum at every height, until they ask.
func (r *repair) noteLiveCommit() {
	if m := r.voter.Current(); m.Voting() && !m.Votes().Voters(chain.Precommit).Has(r.env.Index) && !r.heights.Behind() {
		r.validators.Broadcast(r.heartbeat())
	}
}

func (r *repair) noteHeartbeat(p *peers.Peer, m *wire.Heartbeat) {
	if p.IsValidator() && m.Height == r.heights.Current().Number() {
		later := r.heights.Later() // Both coming proposers send heartbeats in any case.
		r.noteAhead(p, p.Index() == r.heights.Next().Proposer() || later != nil && p.Index() == later.Proposer())
	}
}

// noteHurry has the next proposer ask those who already wait for its seal. That happens on a healthy network too, so its own votes get a moment.
func (r *repair) noteHurry(p *peers.Peer, m *wire.Hurry) {
	if next := r.heights.Next(); m.Height == next.Number() && next.Proposer() == r.env.Index {
		r.noteAhead(p, true)
	}
}

func (r *repair) noteAhead(p *peers.Peer, isUsual bool) {
	if r.ahead.Has(p.Index()) {
		return
	}
	askAt := r.env.Now()
	if isUsual {
		askAt = r.deadline.after(askAt, timing.FirstRetry)
	}
	r.ahead.Add(p.Index())
	r.unasked = append(r.unasked, aheadPeer{p, askAt})
}

// askThoseAhead asks for the commit. The next proposer asks even if it only lacks blobs, since its question is its sign of life.
func (r *repair) askThoseAhead() {
	r.unasked = slices.DeleteFunc(r.unasked, func(p aheadPeer) bool {
		due := r.env.DueOrWake(p.askAt)
		if due && (r.heights.Current().Decision() == nil || r.heights.Next().Proposer() == r.env.Index) {
			r.env.Send(r.progress(), p.Key)
		}
		return due
	})
}

func (r *repair) onProgress(p *peers.Peer, theirs *wire.Progress) {
	r.heights.Hint(p, max(theirs.Height, 1)-1)
	if h := r.heights.Current(); theirs.Height == h.Number() && theirs.Round == h.Round() && theirs.Sealed {
		r.isSealShown = true
	}
	if theirs.Height == r.heights.Tip().Height && p.Index() == r.heights.Current().Proposer() {
		r.deadline.noteProposerBehind()
	}
	if !p.TakeAnswer(r.env.Now()) {
		return
	}
	help := slices.DeleteFunc(r.help(theirs), func(m wire.Message) bool { return r.answers.isOnItsWay(r.env, p, m) })
	for _, m := range help {
		r.env.Send(m, p.Key)
	}
	if len(help) > 0 {
		r.heights.Notify(host.Helped, chain.Hash{})
	}
}

// help returns what we have that another validator lacks.
func (r *repair) help(theirs *wire.Progress) (help []wire.Message) {
	h := r.heights.Current()
	switch {
	case theirs.Height > h.Number():
		return nil
	case theirs.Height == r.heights.Tip().Height && r.heights.TipProof() != nil:
		return []wire.Message{&wire.Quorum{Proof: *r.heights.TipProof()}, r.heartbeat()}
	case theirs.Height < h.Number():
		return []wire.Message{r.heartbeat()}
	case h.Decision() != nil:
		return []wire.Message{h.Decision().Message}
	}
	switch s := h.Streams().Stream(theirs.Round); {
	case theirs.Sealed:
	case s.Seal != nil:
		help = []wire.Message{s.Seal} // It names all the blobs, so the parts would add nothing.
	case !theirs.Opened:
		help = s.Messages()
	}
	if lock := r.voter.LockProof(); lock != nil && lock.Certificate.Round > theirs.LockRound {
		help = append(help, &wire.Quorum{Proof: *lock})
	}
	if votes := r.voter.Missing(theirs); len(votes) > 0 {
		help = append(help, &wire.Votes{Votes: votes})
	}
	return help
}

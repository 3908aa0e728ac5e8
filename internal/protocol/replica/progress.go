package replica

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Tendermint assumes that what one honest validator receives, all do. Direct
// sends do not give that. So a validator that has waited longer than a healthy
// network takes tells two others what it holds, and they send it the rest.
const (
	// streamGrace is before the deadline for an open, and after a seal is due.
	streamGrace = 200 * time.Millisecond
	votesGrace  = 350 * time.Millisecond
	// headerGrace is for a header that others have voted on.
	headerGrace = 30 * time.Millisecond

	firstRetry = 100 * time.Millisecond
	lastRetry  = 500 * time.Millisecond
)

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
	tries   int
	hurried bool
}

// lacks returns what we are waiting for, and from when it is overdue.
func (v *validator) lacks() (lack, time.Time) {
	now, s := v.host.Now(), v.now.streams.Current()
	polka, decision := v.ballot.Polka(), v.ballot.Decision()
	switch {
	case decision != nil || polka != nil && v.headerOf(polka) == nil:
		return lacksHeader, now.Add(headerGrace)
	case v.ballot.Awaits() == chain.Precommit:
		return lacksPrecommits, now.Add(votesGrace)
	case v.ballot.Awaits() == chain.Prevote || s.Seal != nil:
		return lacksPrevotes, now.Add(votesGrace)
	case v.genesis.IncludesHonest(v.genesis.Power(v.ballot.Voters(chain.Prevote))):
		return lacksHeader, now.Add(headerGrace) // Others are voting on a seal that we lack.
	case s.Opened():
		return lacksSeal, latest(now, v.sealDue()).Add(streamGrace)
	}
	return lacksOpen, v.proposalDeadline().Add(-streamGrace)
}

// isCutOff reports whether what we lack seems to be with a validator that
// we do not hear. Waiting for it would leave us behind, and cost our own turn.
func (v *validator) isCutOff(lack lack) bool {
	if lack == lacksOpen || lack == lacksSeal {
		proposer := v.fellow(v.proposerAt(v.now))
		return !v.isProposer() && (proposer == nil || !v.isLive(proposer)) && v.ballot.Voters(chain.Prevote).Len() > 0
	}
	voters := v.ballot.Voters(max(chain.Prevote, v.ballot.Awaits()))
	awaited := func(p *peer) bool { return !voters.Has(p.validator) && v.isLive(p) }
	// One of them may be behind a link that has only just gone silent.
	first := slices.IndexFunc(v.fellows, awaited)
	return !slices.ContainsFunc(v.fellows[first+1:], awaited)
}

func (v *validator) askIfOverdue() {
	if v.now.decision != nil || v.behind() {
		return
	}
	a := &v.round.asking
	if lack, overdue := v.lacks(); lack != a.lack {
		*a = asking{lack: lack, next: overdue}
	}
	if !a.hurried && v.isCutOff(a.lack) {
		*a = asking{lack: a.lack, hurried: true}
	}
	if !v.reached(a.next) {
		return
	}
	a.tries++
	pause := min(time.Duration(a.tries)*firstRetry, lastRetry)
	if v.proposerAt(v.next) == v.index {
		pause = firstRetry // Once the others have committed, they will not wait long for our open.
	}
	a.next = v.host.Now().Add(pause)
	v.reached(a.next)

	s := v.now.streams.Current()
	progress := &wire.Progress{
		Height: v.now.number, Round: v.ballot.Round(), Opened: s.Open != nil, Sealed: s.Seal != nil,
		PolkaRound: v.polkaRound(), Prevotes: v.ballot.Voters(chain.Prevote), Precommits: v.ballot.Voters(chain.Precommit),
	}
	// A neighbour answers soonest. The other is any fellow at all, so that in
	// the end we ask the only one that knows.
	near := v.neighbour()
	if near != nil {
		v.host.Send(progress, near.Key)
	}
	if others := slices.DeleteFunc(slices.Clone(v.fellows), func(p *peer) bool { return p == near }); len(others) > 0 {
		v.host.Send(progress, others[v.rand.IntN(len(others))].Key)
	}
}

// showPolka tells the next proposer of the polka of a round that seems to be failing.
// Liars may have shown it to us alone, and among many, asking would not find us in time.
func (v *validator) showPolka() {
	round := v.ballot.Round()
	if v.round.waits[chain.Precommit].IsZero() || v.round.polkaShown || v.now.decision != nil || v.polkaRound() != round {
		return
	}
	if next := v.fellow(v.orderAt(v.now).Proposer(round + 1)); next != nil {
		v.round.polkaShown = true
		v.host.Send(&wire.Quorum{Proof: *v.polka()}, next.Key)
	}
}

func (v *validator) onProgress(p *peer, theirs *wire.Progress) {
	v.hint(p, max(theirs.Height, 1)-1)
	if !v.mayAnswer(p) {
		return
	}
	help := v.help(theirs)
	for _, m := range help {
		v.host.Send(m, p.Key)
	}
	if len(help) > 0 {
		v.notify(Helped, chain.Hash{})
	}
}

// help returns what we have that a fellow lacks.
func (v *validator) help(theirs *wire.Progress) (help []wire.Message) {
	switch {
	case theirs.Height > v.now.number:
		return nil
	case theirs.Height == v.tip.Height && v.tipProof != nil:
		return []wire.Message{&wire.Quorum{Proof: *v.tipProof}, v.heartbeat()}
	case theirs.Height < v.now.number:
		return []wire.Message{v.heartbeat()}
	case v.now.decision != nil:
		return []wire.Message{v.now.decision.message}
	}
	if s := v.now.streams.Stream(theirs.Round); !theirs.Sealed && (s.Seal != nil || !theirs.Opened) {
		help = s.Messages()
	}
	if polka := v.polka(); polka != nil && polka.Certificate.Round > theirs.PolkaRound {
		help = append(help, &wire.Quorum{Proof: *polka})
	}
	if votes := v.ballot.Missing(theirs.Round, theirs.Prevotes, theirs.Precommits); len(votes) > 0 {
		help = append(help, &wire.Votes{Votes: votes})
	}
	return help
}

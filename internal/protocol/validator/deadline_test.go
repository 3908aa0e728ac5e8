package validator

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const never = -1

// endOf returns how long after the genesis a timer runs out.
func (r *rig) endOf(timer consensus.Timer, fetching bool) time.Duration {
	if end, ok := r.deadline.end(timer, fetching); ok {
		return end.Sub(network.Time.Std())
	}
	return never
}

// openQuorum has a quorum enter a round, without its proposer.
func (r *rig) openQuorum(round int) {
	r.vote(round, chain.Open, chain.Hash{}, r.except(proposerOf(r.heights.Current().Number(), round))[:5]...)
}

// part has the proposer of a round name a row.
func (r *rig) part(height uint64, round, index int) {
	ref, proposer := chaintest.Row("demo", chaintest.Blob([]byte{byte(index)})).Ref(), proposerOf(height, round)
	at := chain.Position{Height: height, Round: round, Step: chain.Part, Index: index}
	r.hear(proposer, &wire.Part{Statement: network.SignStatement(network.Keys[proposer], at, ref.Hash()), Row: ref})
}

// A block with room is due 1,250 ms after the genesis, and a full one after 1,000 ms. The clock bound is 500 ms.
func TestWhenTheWaitForAProposalEnds(t *testing.T) {
	proposer := proposerOf(1, 0)
	parts := func(r *rig, count int) {
		for index := range count {
			r.part(1, 0, index)
		}
	}
	for name, c := range map[string]struct {
		play func(*rig)
		want time.Duration
	}{
		"no quorum has opened":  {func(r *rig) { r.open() }, never},
		"a quorum has":          {func(r *rig) { r.wait(100 * ms); r.openQuorum(0) }, 350 * ms},
		"and the proposer":      {func(r *rig) { r.open(); r.openQuorum(0) }, 2000 * ms},
		"a quorum opens late":   {func(r *rig) { r.open(); r.wait(1900 * ms); r.openQuorum(0) }, 2150 * ms},
		"the stream has room":   {func(r *rig) { parts(r, 5); r.openQuorum(0) }, 2000 * ms},
		"it is full":            {func(r *rig) { parts(r, 6); r.openQuorum(0) }, 1750 * ms},
		"it fills after a tick": {func(r *rig) { r.wait(1100 * ms); parts(r, 6); r.openQuorum(0) }, 1850 * ms},
		"it fills too late":     {func(r *rig) { r.wait(1400 * ms); parts(r, 6); r.openQuorum(0) }, 2000 * ms},
		"other streams go on": {func(r *rig) {
			parts(r, 6)
			r.wait(1100 * ms)
			r.open()
			r.part(1, 1, 0)
			r.part(2, 0, 0)
			r.openQuorum(0)
		}, 1750 * ms},
		"an early seal":               {func(r *rig) { r.seal(r.header(), nil) }, 1750 * ms},
		"a late seal":                 {func(r *rig) { r.wait(1400 * ms); r.seal(r.header(), nil) }, 1900 * ms},
		"the proposer is behind":      {func(r *rig) { r.hear(proposer, &wire.Progress{}); r.openQuorum(0) }, 750 * ms},
		"another is behind":           {func(r *rig) { r.hear(r.except(proposer)[0], &wire.Progress{}); r.openQuorum(0) }, 250 * ms},
		"the proposer hangs up":       {func(r *rig) { r.open(); r.wait(10 * ms); r.disconnect(proposer) }, 210 * ms},
		"after a quorum":              {func(r *rig) { r.open(); r.openQuorum(0); r.disconnect(proposer) }, 200 * ms},
		"just before its end":         {func(r *rig) { r.openQuorum(0); r.wait(100 * ms); r.disconnect(proposer) }, 250 * ms},
		"and comes back":              {func(r *rig) { r.disconnect(proposer); r.connect(proposer) }, never},
		"and another comes back":      {func(r *rig) { r.disconnect(proposer); r.disconnect(proposerOf(1, 1)); r.connect(proposerOf(1, 1)) }, 200 * ms},
		"another hangs up":            {func(r *rig) { r.disconnect(proposerOf(1, 1)) }, never},
		"a later round":               {func(r *rig) { r.openQuorum(1) }, 250 * ms},
		"the first that waits longer": {func(r *rig) { r.openQuorum(4) }, 300 * ms},
		"with its stream":             {func(r *rig) { r.openQuorum(1); r.open() }, 2000 * ms},
		"when the block is due":       {func(r *rig) { r.wait(3000 * ms); r.openQuorum(1); r.open() }, 4000 * ms},
		"its proposer is long gone":   {func(r *rig) { r.disconnect(proposerOf(1, 1)); r.openQuorum(1) }, 200 * ms / 4},
		"it voted at this height": {func(r *rig) {
			r.vote(0, chain.Prevote, chain.Hash{}, proposerOf(1, 1))
			r.disconnect(proposerOf(1, 1))
			r.openQuorum(1)
		}, 250 * ms},
	} {
		r := newRig(t, bystander())
		if c.play(r); r.endOf(consensus.Proposal, false) != c.want {
			t.Errorf("%s: it ends after %s, not %s", name, r.endOf(consensus.Proposal, false), c.want)
		}
	}
}

func TestAProposerIsGoneOnlyIfTheLastBlockWasCommittedWithoutIt(t *testing.T) {
	for voted, gone := range map[bool]bool{true: false, false: true} {
		r, proposer := newRig(t, bystander()), proposerOf(2, 0)
		r.disconnect(proposer)
		if r.others = r.except(proposer); voted {
			r.hear(r.others[0], &wire.Votes{Votes: []chain.Statement{sign(proposer, 1, 0, chain.Prevote, chain.Hash{})}})
		}
		if r.commit(r.header()); r.deadline.presence().proposerIsGone() != gone {
			t.Errorf("with a vote (%t) it is gone: %t", voted, !gone)
		}
	}
	r := newRig(t, proposerOf(1, 1))
	if r.openQuorum(1); r.deadline.presence().proposerIsGone() {
		t.Error("it has given up on itself")
	}
}

func TestAThrottledProposerIsGivenUpAtOnce(t *testing.T) {
	r := newRig(t, bystander())
	r.host.Throttled = map[chain.PublicKey]bool{r.env.Charter.Validators[proposerOf(1, 0)].Key: true}
	if end, known := r.deadline.forProposal(); !known || !end.Equal(r.deadline.round.began) {
		t.Errorf("the wait ends %v into the round (known: %t)", end.Sub(r.deadline.round.began), known)
	}
}

// Its shards would wait behind its junk, as its seal has.
func TestAThrottledProposerIsGivenUpAfterItsSealToo(t *testing.T) {
	r := newRig(t, bystander())
	r.open()
	r.seal(r.header(), nil)
	r.host.Throttled = map[chain.PublicKey]bool{r.env.Charter.Validators[proposerOf(1, 0)].Key: true}
	if end, known := r.deadline.forProposal(); !known || !end.Equal(r.deadline.round.began) {
		t.Errorf("the wait ends %v into the round (known: %t)", end.Sub(r.deadline.round.began), known)
	}
}

func TestWhenTheProposerOfTheFirstRoundIsOverdue(t *testing.T) {
	r := newRig(t, bystander())
	for _, c := range []struct {
		play func()
		want time.Duration
	}{{func() {}, 1250 * ms / 4}, {r.open, 1625 * ms}, {func() { r.seal(r.header(), nil) }, never}} {
		if c.play(); r.endOf(consensus.Overdue, false) != c.want {
			t.Errorf("it is overdue after %s, not %s", r.endOf(consensus.Overdue, false), c.want)
		}
	}
	if r := startRig(t, bystander()); r.endOf(consensus.Overdue, false) != never {
		t.Error("the timer runs although the validator does not vote")
	}
}

func TestOnlyTheWaitForReportsIsLongerWhileBlobsAreFetched(t *testing.T) {
	r := newRig(t, bystander())
	for timer, want := range map[consensus.Timer][2]time.Duration{
		consensus.Reports: {250 * ms, 625 * ms}, consensus.Prevotes: {625 * ms, 625 * ms}, consensus.Precommits: {750 * ms, 750 * ms},
	} {
		if r.endOf(timer, false) != never || r.endOf(timer, true) != never {
			t.Errorf("the %s timer ends before it has started", timer)
		}
		r.deadline.start(timer)
		if got := [2]time.Duration{r.endOf(timer, false), r.endOf(timer, true)}; got != want {
			t.Errorf("the %s timer ends after %v", timer, got)
		}
	}
}

func TestAWrongClockCannotPutOffTheDueTimeForLong(t *testing.T) {
	for skew, want := range map[time.Duration]time.Duration{-time.Hour: 2250 * ms, time.Hour: 0} {
		r := newRig(t, bystander())
		r.host.Time = r.host.Time.Add(skew)
		if r.deadline.beginHeight(); r.deadline.blockDue.Sub(r.env.Now()) != want {
			t.Errorf("with a clock that is off by %s, the block is due in %s", skew, r.deadline.blockDue.Sub(r.env.Now()))
		}
	}
}

// slowDown has a validator measure a network that is four times as slow as usual.
func (r *rig) slowDown() {
	for range 8 {
		r.env.Slowness.Observe(2 * time.Second)
	}
}

func TestASlowNetworkStretchesTheWaitsForOthersButNotAProposersOwn(t *testing.T) {
	r := newRig(t, bystander())
	r.slowDown()
	if r.openQuorum(0); r.endOf(consensus.Proposal, false) != 4*timing.OpenTimeout(0) {
		t.Errorf("the wait for a sign of life ends after %s", r.endOf(consensus.Proposal, false))
	}
	r = newRig(t, proposerOf(1, 1))
	r.slowDown()
	r.openQuorum(1)
	reports := timing.ReportsTimeout(1) + timing.FetchTimeout(1)
	if end := r.endOf(consensus.Reports, true); end != reports {
		t.Errorf("the wait for reports ends after %s", end)
	}
	if linger := r.proposer.lingerEnds().Sub(r.proposer.lingeringSince); linger != reports {
		t.Errorf("a later round's proposer lingers for %s", linger)
	}
}

func TestAHeightIsTimedFromWhenItsFirstLiveProposerShouldHaveSealed(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*rig)
		want time.Duration
	}{
		"nobody proposes":        {func(r *rig) { r.wait(3000 * ms) }, never},
		"the block is not due":   {func(r *rig) { r.open() }, never},
		"the seal is early":      {func(r *rig) { r.seal(r.header(), nil) }, 1000 * ms},
		"the proposer is silent": {func(r *rig) { r.wait(3000 * ms); r.openQuorum(1); r.open() }, 3000 * ms},
		"its round is lost": {func(r *rig) {
			r.wait(3000 * ms)
			r.openQuorum(1)
			r.open()
			r.wait(3000 * ms)
			r.openQuorum(2)
			r.open()
		}, 3000 * ms},
	} {
		r, got := newRig(t, bystander()), time.Duration(never)
		if c.play(r); !r.deadline.firstDue.IsZero() {
			got = r.deadline.firstDue.Sub(network.Time.Std())
		}
		if got != c.want {
			t.Errorf("%s: it is timed from %s, not %s", name, got, c.want)
		}
	}
}

func TestTheSealIsAwaitedLongerWhileItsShardsComeButOnlyAsLongAsTheyMayTake(t *testing.T) {
	blob := chaintest.Blob(make([]byte, chain.MaxBlobSize))
	for at, want := range map[time.Duration]time.Duration{
		1000 * ms: 2000 * ms,
		1760 * ms: 2010 * ms,
		1990 * ms: 2000*ms + 2*timing.Spreading(network.Charter, chaintest.Row("a", blob).Ref().Size),
	} {
		proposer, r := newRig(t, proposerOf(1, 0)), newRig(t, bystander())
		proposer.supply.spreader.Deal(proposer.heights.Current(), chaintest.Row("a", blob))
		r.open()
		r.openQuorum(0)
		r.wait(at)
		if r.hear(proposer.env.Index, sentTo[*wire.Shard](proposer, bystander())[0]); r.endOf(consensus.Proposal, false) != want {
			t.Errorf("with a shard after %s the wait ends after %s, not %s", at, r.endOf(consensus.Proposal, false), want)
		}
	}
}

func TestOnlyHeightsThatAreCommittedLongAfterTheirSealsMakeTheNetworkCountAsSlow(t *testing.T) {
	for took, slow := range map[time.Duration]bool{0: false, 700 * ms: true} {
		r := newRig(t, bystander())
		for range 5 {
			h := r.header()
			r.seal(h, nil)
			r.wait(took)
			r.commit(h)
		}
		if factor := r.env.Slowness.Factor(); factor > 1 != slow {
			t.Errorf("heights that took %v make it %.1f times as slow", took, factor)
		}
	}
}

func TestWithTheEagerPaceAStreamWithRoomIsDueNoSoonerThanAnEmptyOne(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.Pace = chain.Eager })
	r := newRig(t, bystander())
	r.open()
	empty := r.deadline.sealDue()
	if r.part(1, 0, 0); !r.deadline.sealDue().Equal(empty) {
		t.Errorf("it is due %v sooner", empty.Sub(r.deadline.sealDue()))
	}
}

// In a later round that wait outlasts another validator's wait for reports, as the model checker assumes.
func TestFetchingALocksBlobsDoesNotChangeTheWaitForVotes(t *testing.T) {
	r := newRig(t, bystander())
	r.openQuorum(1)
	if r.deadline.start(consensus.Prevotes); r.endOf(consensus.Prevotes, true) != timing.ReproposalTimeout(1) {
		t.Errorf("it ends after %v", r.endOf(consensus.Prevotes, true))
	}
}

// Of seven validators four prevote for a block. The three others decide how long the wait for a polka lasts.
func TestTheWaitForPrevotesIsShortIfOnlyTheGoneCouldCompleteAPolka(t *testing.T) {
	pass := func(r *rig, validator int) { r.vote(0, chain.Pass, chain.Hash{}, validator) }
	for name, c := range map[string]struct {
		play func(r *rig, last int)
		want time.Duration
	}{
		"two pass, and one is gone": {(*rig).disconnect, timing.LostTimeout(0)},
		"that one is connected":     {func(*rig, int) {}, timing.VoteTimeout(0)},
		"only our link to it is cut": {func(r *rig, last int) {
			r.vote(0, chain.Open, chain.Hash{}, last)
			r.disconnect(last)
		}, timing.VoteTimeout(0)},
	} {
		r := newRig(t, bystander())
		r.commit(r.header())
		r.commit(r.header())
		h, others := r.header(), r.except(proposerOf(3, 0))
		r.wait(time.Second)
		r.seal(h, nil)
		c.play(r, others[4])
		pass(r, others[2])
		pass(r, others[3])
		r.vote(0, chain.Prevote, h.Hash(), proposerOf(3, 0), others[0], others[1])
		r.wait(timing.Jitter)
		started := r.deadline.round.started[consensus.Prevotes]
		if got := r.endOf(consensus.Prevotes, false) - started.Sub(network.Time.Std()); started.IsZero() || got != c.want {
			t.Errorf("%s: it waits %v, want %v", name, got, c.want)
		}
	}
}

func TestTheWaitForPrevotesIsTheUsualOneOnceAQuorumHasPrevoted(t *testing.T) {
	r := newRig(t, bystander())
	r.commit(r.header())
	r.commit(r.header())
	h, others := r.header(), r.except(proposerOf(3, 0))
	r.wait(time.Second)
	r.seal(h, nil)
	r.disconnect(others[4])
	r.vote(0, chain.Pass, chain.Hash{}, others[3])
	r.vote(0, chain.Prevote, chain.Hash{}, others[2])
	r.vote(0, chain.Prevote, h.Hash(), proposerOf(3, 0), others[0], others[1])
	r.wait(timing.Jitter)
	started := r.deadline.round.started[consensus.Prevotes]
	if got := r.endOf(consensus.Prevotes, false) - started.Sub(network.Time.Std()); started.IsZero() || got != timing.VoteTimeout(0) {
		t.Errorf("it waits %v", got)
	}
}

// Of seven validators two pass, and one is gone or not.
func TestARoundThatNeedsTheGoneWaitsLittleForItsProposalAndPrecommits(t *testing.T) {
	for _, gone := range []bool{true, false} {
		r := newRig(t, bystander())
		r.commit(r.header())
		r.commit(r.header())
		others := r.except(proposerOf(3, 0))
		if gone {
			r.disconnect(others[4])
		}
		r.wait(time.Second)
		r.vote(0, chain.Pass, chain.Hash{}, others[2], others[3])
		r.vote(0, chain.Open, chain.Hash{}, others[0], others[1])
		if prevoted := r.voter.Current().Votes().Voters(chain.Prevote).Has(r.env.Index); prevoted != gone {
			t.Errorf("gone: %t; it has given up on the proposal: %t", gone, prevoted)
		}
		r.vote(0, chain.Precommit, r.header().Hash(), proposerOf(3, 0), others[0], others[1])
		r.wait(timing.Jitter)
		started := r.deadline.round.started[consensus.Precommits]
		if got := r.endOf(consensus.Precommits, false) - started.Sub(network.Time.Std()); started.IsZero() || (got == timing.LostTimeout(0)) != gone {
			t.Errorf("gone: %t; it waits %v for precommits", gone, got)
		}
	}
}

// The seal comes after 1,000 ms, and its blobs may take 500.
func TestARoundAllowsTheTimeForBlobsOnce(t *testing.T) {
	for name, c := range map[string]struct {
		seals                bool
		quorum               time.Duration // when both waits begin
		prevotes, precommits time.Duration
	}{
		"liars complete a quorum at once": {true, 1000 * ms, 1625 * ms, 1750 * ms},
		"the quorum comes late":           {true, 1900 * ms, 2025 * ms, 2025 * ms},
		"the seal is still awaited":       {false, 1000 * ms, 1625 * ms, 1750 * ms},
		"it has been given up":            {false, 2000 * ms, 2125 * ms, 2125 * ms},
	} {
		r := newRig(t, bystander())
		r.open()
		r.openQuorum(0)
		if r.wait(1000 * ms); c.seals {
			r.seal(r.header(), nil)
		}
		r.wait(c.quorum - 1000*ms)
		r.deadline.start(consensus.Prevotes)
		r.deadline.start(consensus.Precommits)
		if first, second := r.endOf(consensus.Prevotes, false), r.endOf(consensus.Precommits, false); first != c.prevotes || second != c.precommits {
			t.Errorf("%s: the waits end after %s and %s", name, first, second)
		}
	}
}

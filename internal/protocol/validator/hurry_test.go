package validator

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// restedRig returns a validator of an eager chain at the start of height 4. The schedule has credit, and the tip is 300 ms old.
func restedRig(t *testing.T, self int, changes ...func(*chain.Params)) *rig {
	useNetwork(t, func(p *chain.Params) {
		p.Pace = chain.Eager
		for _, change := range changes {
			change(p)
		}
	})
	if self == proposes {
		self = proposerOf(4, 0)
	} else {
		self = proposerOf(4, 6)
	}
	r := newRig(t, self)
	for range 3 {
		h := r.header()
		r.host.Time = h.Time.Add(300 * ms)
		r.commitNow(h)
	}
	clear(r.host.Sent)
	return r
}

const proposes, watches = 0, 1

// timeToGiveUp plays a proposer that opens its stream and never seals, beside a quorum that has opened too.
func (r *rig) timeToGiveUp(each func(since time.Duration)) (took time.Duration) {
	r.open()
	for r.openQuorum(0); !r.voter.Current().Votes().Voters(chain.Prevote).Has(r.env.Index) && took < 5*time.Second; took += 5 * ms {
		each(took)
		r.wait(5 * ms)
	}
	return took
}

func TestHowLongAnEagerProposerCanHoldItsRound(t *testing.T) {
	const always = time.Hour
	hurry := func(r *rig) { r.hear(proposerOf(4, 1), &wire.Hurry{Height: 4}) }
	for name, c := range map[string]struct {
		beatsFor, at time.Duration
		then         func(*rig)
		want         time.Duration
		told         int // how many validators are sent a call
	}{
		"no post waits":        {always, 0, func(*rig) {}, 1450 * ms, 0},
		"it freezes":           {0, 0, func(*rig) {}, 315 * ms, 0},
		"it freezes later":     {300 * ms, 0, func(*rig) {}, 565 * ms, 0},
		"a post waits afar":    {always, 100 * ms, hurry, 725 * ms, 1},
		"when it is due":       {always, 1000 * ms, hurry, 1450 * ms, 1},
		"for another height":   {always, 100 * ms, func(r *rig) { r.hear(proposerOf(4, 1), &wire.Hurry{Height: 5}) }, 1450 * ms, 0},
		"another has the seal": {always, 100 * ms, func(r *rig) { r.vote(0, chain.Prevote, chain.Hash{1}, proposerOf(4, 1)) }, 725 * ms, 1},
		"a post waits here": {always, 100 * ms, func(r *rig) {
			r.judge.intake.Submit(pool.Request{Namespace: "demo", Blobs: []chain.Blob{chaintest.Blob([]byte("waits"))}}, func([]chain.Receipt, error) {})
			r.wait(0)
		}, 850 * ms, 6},
	} {
		r := restedRig(t, watches)
		took := r.timeToGiveUp(func(since time.Duration) {
			if since <= c.beatsFor && since%timing.Pulse(network.Charter) == 0 {
				r.hear(proposerOf(4, 0), &wire.Heartbeat{})
			}
			if since == c.at {
				c.then(r)
			}
		})
		toProposer := len(sentTo[*wire.Hurry](r, proposerOf(4, 0)))
		if told := toProposer + len(sentTo[*wire.Hurry](r, r.others...)); took != c.want || told != c.told || toProposer != min(told, 1) {
			t.Errorf("%s: it is given up after %s, not %s; %d calls were sent, %d of them to it", name, took, c.want, told, toProposer)
		}
	}
}

// A liar's call therefore costs an honest proposer nothing.
func TestAHurriedProposerSealsAtOnceWithNoPostAndShowsThatItIsAliveUntilThen(t *testing.T) {
	r := restedRig(t, proposes)
	for range 60 {
		r.wait(5 * ms)
	}
	if beats, seals := len(sentTo[*wire.Heartbeat](r, r.others[0])), len(sentTo[*wire.Seal](r, r.others[0])); beats != 4 || seals != 0 {
		t.Fatalf("in 300 ms it has sent %d heartbeats and %d seals", beats, seals)
	}
	if r.hear(r.others[0], &wire.Hurry{Height: 4}); len(sentTo[*wire.Seal](r, r.others[0])) != 1 {
		t.Error("it has not sealed")
	}
}

func TestACallIsKeptForTheNextHeightAndPassedToEachProposerAndSession(t *testing.T) {
	r := restedRig(t, watches)
	r.hear(r.others[0], &wire.Hurry{Height: 5})
	r.commit(r.header())
	first, second := proposerOf(5, 0), proposerOf(5, 1)
	r.disconnect(first)
	r.connect(first)
	r.openQuorum(1)
	if toFirst, toSecond := len(sentTo[*wire.Hurry](r, first)), len(sentTo[*wire.Hurry](r, second)); toFirst != 2 || toSecond != 1 {
		t.Errorf("the proposers were called %d and %d times", toFirst, toSecond)
	}
}

// Without credit a full block is due an interval after the genesis, by a clock that may be 500 ms behind.
func TestACallDoesNotCutShortTheWaitForTheSchedule(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.Pace = chain.Eager })
	r := newRig(t, bystander())
	r.hear(r.others[0], &wire.Hurry{Height: 1})
	if took := r.timeToGiveUp(func(time.Duration) { r.hear(proposerOf(1, 0), &wire.Heartbeat{}) }); took != 1750*ms {
		t.Errorf("it is given up after %s", took)
	}
}

func TestWithheldBlobsCostAnEagerRoundOnlyTheirOwnTime(t *testing.T) {
	r := restedRig(t, watches)
	h := r.header(chaintest.Blob([]byte("withheld")).Ref("demo"))
	h.Time = r.host.Time
	r.seal(network.Extend(r.heights.Tip(), *h), nil)
	if end, _ := r.deadline.end(consensus.Proposal, false); end.Sub(r.env.Now()).Truncate(ms) != timing.SealTimeout(0) {
		t.Errorf("they are awaited for %s", end.Sub(r.env.Now()))
	}
}

func TestAHurriedProposerThatIsBehindGetsMoreTimeOnlyForTheParentsRows(t *testing.T) {
	r := restedRig(t, watches)
	r.wait(100 * ms)
	r.hear(proposerOf(4, 1), &wire.Hurry{Height: 4})
	r.hear(proposerOf(4, 0), &wire.Progress{Height: 3})
	r.wait(300 * ms)
	r.openQuorum(0)
	for rows, want := range []time.Duration{325 * ms, 575 * ms} {
		r.heights.TipProof().Header.Rows = make([]chain.RowRef, rows)
		if end, _ := r.deadline.forProposal(); end.Sub(r.env.Now()) != want {
			t.Errorf("with %d rows it has %s more", rows, end.Sub(r.env.Now()))
		}
	}
}

func TestOnlyTheNextProposerAsksACallerForTheCommit(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.Pace = chain.Eager })
	for round, want := range []bool{true, false} {
		r, caller := newRig(t, proposerOf(2, round)), proposerOf(2, 2)
		if r.hear(caller, &wire.Hurry{Height: 2}); r.repair.ahead.Has(caller) != want {
			t.Errorf("the proposer of round %d will ask: %t", round, !want)
		}
	}
}

func TestAPostThatABlockHasLeftOutHurriesTheNextAtOnce(t *testing.T) {
	r := restedRig(t, watches)
	r.judge.intake.Submit(pool.Request{Namespace: "demo", Blobs: []chain.Blob{chaintest.Blob([]byte("waits"))}}, func([]chain.Receipt, error) {})
	r.wait(0)
	r.wait(timing.Delay(0))
	clear(r.host.Sent)
	r.commitNow(r.header())
	if calls := sentTo[*wire.Hurry](r, proposerOf(5, 0)); len(calls) != 1 || calls[0].Height != 5 {
		t.Errorf("it has sent %v", calls)
	}
}

// The others must ignore a call whenever the proposer does, or a liar's would cost that one its round.
func TestAfterTwoHastyEmptyBlocksEverybodyIgnoresACall(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.Pace = chain.Eager })
	for _, self := range []int{proposerOf(5, 0), proposerOf(5, 6)} {
		for gaps, isHeeded := range map[[4]time.Duration]bool{
			{time.Second, time.Second, 10 * ms, 10 * ms}:     false,
			{time.Second, time.Second, time.Second, 10 * ms}: true,
			{time.Second, 10 * ms, 10 * ms, 500 * ms}:        true,
		} {
			r := newRig(t, self)
			for _, gap := range gaps {
				h := r.header()
				h.Time = r.heights.Tip().Time.Add(gap)
				r.host.Time = h.Time.Add(5 * ms)
				r.commitNow(network.Extend(r.heights.Tip(), *h))
			}
			clear(r.host.Sent)
			r.hear(proposerOf(5, 1), &wire.Hurry{Height: 5})
			if sent := len(sentTo[*wire.Seal](r, proposerOf(5, 1))) + len(sentTo[*wire.Hurry](r, proposerOf(5, 0))); (sent > 0) != isHeeded {
				t.Errorf("after gaps of %v validator %d has sent %d seals and calls", gaps, self, sent)
			}
		}
	}
}

func TestTheNextHeightsProposerShowsThatItIsAlive(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.Pace = chain.Eager })
	for _, c := range []struct {
		round, want int
		last        time.Duration // that the last height took
	}{{0, 3, timing.UsualCommit}, {6, 0, timing.UsualCommit}, {0, 0, time.Second}} {
		r := newRig(t, proposerOf(2, c.round))
		r.env.Observe(c.last)
		r.wait(0)
		clear(r.host.Sent)
		for range 40 {
			r.wait(5 * ms)
		}
		if beats := len(sentTo[*wire.Heartbeat](r, r.others[0])); beats != c.want {
			t.Errorf("%+v: it has sent %d heartbeats in 200 ms", c, beats)
		}
	}
}

// A quorum opens the proposer's round as soon as height 4 has begun.
func TestHowLongAProposerThatHasNotOpenedIsAwaited(t *testing.T) {
	useNetwork(t, func(p *chain.Params) { p.Pace = chain.Eager })
	for name, c := range map[string]struct {
		round      int
		heardLast  uint64        // at the end of that height
		took, want time.Duration // each height since it was due, and the wait
	}{
		"heights are slow":                    {0, 2, time.Second, timing.OpenTimeout(0)},
		"it was alive a moment ago":           {0, 3, 300 * ms, timing.OpenTimeout(0)},
		"it has missed its heartbeats":        {0, 2, 300 * ms, 0},
		"a later round's has sent none":       {1, 1, 300 * ms, timing.OpenTimeout(1)},
		"but has been silent for two heights": {1, 0, 300 * ms, timing.GoneTimeout(1)},
	} {
		r, proposer := newRig(t, proposerOf(4, 6)), proposerOf(4, c.round)
		for height := uint64(1); height <= 3; height++ {
			h := r.header()
			r.host.Time = max(r.host.Time.Add(500*ms), h.Time)
			r.commitNow(h)
			if height <= c.heardLast {
				r.peer(proposer).Heard(r.env.Now())
			}
		}
		r.env.Observe(c.took)
		r.env.Observe(c.took)
		r.openQuorum(c.round)
		took := time.Duration(0)
		for ; !r.voter.Current().Votes().Voters(chain.Prevote).Has(r.env.Index) && took < time.Second; took += 5 * ms {
			r.wait(5 * ms)
		}
		if took != c.want {
			t.Errorf("%s: it is given up after %s, not %s", name, took, c.want)
		}
	}
}

// The seal of 2,000 blobs took up to 0.57 s to reach 120 validators, and their proposer was given up as silent.
func TestAProposerThatHasNamedManyBlobsHasTheTimeToListThem(t *testing.T) {
	for blobs, want := range map[int]time.Duration{512: 315 * ms, 513: 565 * ms, 2000: 815 * ms, 4096: 1065 * ms} {
		r := restedRig(t, watches, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 4096, 64<<20 })
		took := r.timeToGiveUp(func(since time.Duration) {
			if since > 0 {
				return
			}
			ref, proposer := chain.RowRef{Blobs: blobs, Size: 100 * blobs}, proposerOf(4, 0)
			r.hear(proposer, &wire.Part{Statement: network.SignStatement(network.Keys[proposer], chain.Position{Height: 4, Step: chain.Part}, ref.Hash()), Row: ref})
			r.hear(proposerOf(4, 1), &wire.Hurry{Height: 4})
		})
		if took != want {
			t.Errorf("with %d blobs it is given up after %v, not %v", blobs, took, want)
		}
	}
}

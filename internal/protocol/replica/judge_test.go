package replica_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// prevoteOn has the proposer seal a header, and returns the validator's prevote if it casts one at once.
func (v *target) prevoteOn(h *chain.Header, parentCommit *chain.Certificate) (chain.Statement, bool) {
	seal := signAt(v.proposer, 2, 0, chain.Seal, chain.SealDigest(h, parentCommit))
	v.hear(v.proposer, &wire.Seal{Statement: seal, Header: h, ParentCommit: parentCommit})
	for _, blob := range []chain.Blob{v.blob, v.tipBlob, junk} {
		v.hear(v.proposer, rowOf(blob))
	}
	v.hear(v.proposer, &wire.Row{Row: chaintest.Row(chain.RegistryNamespace, junk)})
	return v.signed(v.self, chain.Position{Height: 2, Step: chain.Prevote})
}

func TestAHeaderThatBreaksARuleGetsANilPrevoteAtOnce(t *testing.T) {
	g := wideNetwork
	oldest := g.ClockBound.Duration + timing.MaxLateness(0)
	for name, c := range map[string]struct {
		change      func(*target, *chain.Header)
		age         time.Duration // of the header when it arrives
		parentRound int           // of the parent's commit that comes with it, unless that is NoRound
		valid       bool
	}{
		"nothing is wrong":                     {nil, 0, chain.NoRound, true},
		"it is as old as it may be":            {nil, oldest, chain.NoRound, true},
		"it is older":                          {nil, oldest + time.Millisecond, chain.NoRound, false},
		"it is as early as it may be":          {nil, -g.ClockBound.Duration, chain.NoRound, true},
		"it is far ahead of the clock":         {func(_ *target, h *chain.Header) { h.Time = h.Time.Add(time.Hour) }, 0, chain.NoRound, false},
		"it has not heard a quorum":            {func(_ *target, h *chain.Header) { h.Heard = chain.Set{1} }, 0, chain.NoRound, false},
		"it repeats a committed blob":          {func(v *target, h *chain.Header) { h.Blobs = v.tip.Blobs }, 0, chain.NoRound, false},
		"its registry is none":                 {func(_ *target, h *chain.Header) { h.Blobs = []chain.BlobRef{junk.Ref(chain.RegistryNamespace)} }, 0, chain.NoRound, false},
		"it blames a validator without a turn": {func(v *target, h *chain.Header) { h.Missed.Add(v.honest) }, 0, chain.NoRound, false},
		"it blames a late parent":              {blameParent, 0, 1, true},
		"it blames its parent without proof":   {blameParent, 0, chain.NoRound, false},
		"it blames a parent that was on time":  {blameParent, 0, 0, false},
		"it spares a late parent":              {nil, 0, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			v := newTarget(t, false, false)
			draft := *v.block
			if c.change != nil {
				c.change(v, &draft)
			}
			var commit *chain.Certificate
			if c.parentRound != chain.NoRound {
				commit = proofWithout(v.self, v.tip, c.parentRound, chain.Precommit).Certificate
			}
			h := g.Extend(v.tip.Anchor(), draft)
			v.at = v.block.Time.Add(c.age)
			if prevote, ok := v.prevoteOn(h, commit); !ok || (prevote.Digest == h.Hash()) != c.valid {
				t.Errorf("prevoted: %t, for %s", ok, prevote.Digest)
			}
		})
	}
}

func blameParent(v *target, h *chain.Header) { h.Missed.Add(v.tip.Proposer) }

func TestAnEarlyHeaderGetsItsPrevoteOnlyWithinTheClockBound(t *testing.T) {
	v := newTarget(t, false, false)
	v.at = v.block.Time.Add(-v.g.ClockBound.Duration - time.Millisecond)
	if _, ok := v.prevoteOn(v.block, nil); ok {
		t.Fatal("it prevoted too early")
	}
	v.wait(time.Millisecond)
	if prevote, _ := v.signed(v.self, chain.Position{Height: 2, Step: chain.Prevote}); prevote.Digest != v.block.Hash() {
		t.Fatal("it did not prevote when the time had come")
	}
}

// A late round allows an old date, so only this rule keeps a liar from setting back a time that is right.
func TestBlockTimeGoesBackOnlyFromTheFuture(t *testing.T) {
	g := wideNetwork
	const round = 1 << 20 // Its headers may be old enough to set the time back.
	for tipAhead, valid := range map[time.Duration]bool{g.ClockBound.Duration: false, g.ClockBound.Duration + time.Millisecond: true} {
		self := proposerIn(2, round+1)
		s := newScene(t, self)
		s.confirm(s.others...)
		draft := *g.Header(g.Anchor(), "demo")
		draft.Time = g.Time.Add(time.Hour)
		tip := g.Extend(g.Anchor(), draft)
		s.at = tip.Time.Add(-tipAhead)
		s.hear(s.others[0], &wire.Quorum{Proof: proofWithout(self, tip, 0, chain.Precommit)})
		for _, other := range s.others {
			s.hear(other, votesOf(signAt(other, 2, round, chain.Open, chain.Hash{})))
		}
		draft.Time, draft.Round, draft.Proposer, draft.Missed = tip.Time.Add(-12*time.Second), round, proposerIn(2, round), draft.Heard
		h := g.Extend(tip.Anchor(), draft)
		s.hear(h.Proposer, &wire.Seal{Statement: signAt(h.Proposer, 2, round, chain.Seal, h.Hash()), Header: h})
		if prevote, ok := s.signed(self, chain.Position{Height: 2, Round: round, Step: chain.Prevote}); !ok || (prevote.Digest == h.Hash()) != valid {
			t.Errorf("with a tip that is %s ahead, it prevoted: %t, for %s", tipAhead, ok, prevote.Digest)
		}
	}
}

func TestAChangeOfTheRegistryIsJudgedWhenItsBytesArrive(t *testing.T) {
	v := newTarget(t, false, false)
	change, draft := chaintest.Blob([]byte("no registry")), *v.block
	draft.Blobs = []chain.BlobRef{change.Ref(chain.RegistryNamespace)}
	v.at = draft.Time
	_, early := v.prevoteOn(v.g.Extend(v.tip.Anchor(), draft), nil)
	v.hear(v.proposer, &wire.Row{Row: chaintest.Row(chain.RegistryNamespace, change)})
	if prevote, ok := v.signed(v.self, chain.Position{Height: 2, Step: chain.Prevote}); early || !ok || !prevote.Digest.IsZero() {
		t.Errorf("it prevoted before the bytes: %t, and after them: %t, for %s", early, ok, prevote.Digest)
	}
	if seen := v.reported(host.SealSeen); len(seen) != 1 {
		t.Errorf("it reported %v", seen)
	}
}

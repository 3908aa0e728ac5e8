package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// When the first block is due if it is full, and if it has room.
const tick, due = time.Second, 1250 * time.Millisecond

// streams has the first proposer send some of a stream, by the indexes of its messages. It sends no blob.
func (s *seated) streams(blobs, from, to int) *seated {
	_, _, stream := propose(s.g.Anchor(), blobs)
	for _, m := range stream[from:to] {
		s.Receive(s.key(0), m)
	}
	return s.after(0)
}

// after moves the clock without waking the validator on the way, and has every peer show that it is live.
func (s *seated) after(d time.Duration) *seated {
	s.at = s.at.Add(d)
	for _, other := range s.others {
		s.Receive(s.g.Validators[other].Key, &wire.Heartbeat{})
	}
	s.wait(0)
	return s
}

// opens has two validators open a round that they do not propose in, which makes a quorum with ours.
func (s *seated) opens(round int) *seated {
	s.nilFrom(round, chain.Open, slices.DeleteFunc([]int{0, 1, 2, 3}, func(seat int) bool { return seat == round || s.seat[seat] == s.self })[:2]...)
	return s
}

func mustTake(t *testing.T, what string, got, want time.Duration) {
	t.Helper()
	if (got - want).Abs() > 5*time.Millisecond {
		t.Errorf("%s after %s, not %s", what, got, want)
	}
}

// Package consensus derives the bound on honest rounds from these waits, so none may be shorter, and none need be longer.
func TestHowLongAValidatorWaitsForAProposal(t *testing.T) {
	full, forSeal := wideNetwork.MaxBlobs, wideNetwork.ClockBound.Duration+timing.SealTimeout(0)/2
	for name, c := range map[string]struct {
		scene func(*seated)
		round int
		step  chain.Step // that it signs in the end
		want  time.Duration
	}{
		"no open":                 {func(*seated) {}, 0, chain.Open, due / 4},
		"no seal":                 {func(s *seated) { s.streams(0, 0, 1) }, 0, chain.Open, due + forSeal - timing.Delay(0) - timing.OpenTimeout(0)},
		"no quorum of opens":      {func(s *seated) { s.streams(0, 0, 1) }, 0, chain.Prevote, never},
		"no open, with a quorum":  {func(s *seated) { s.after(due).opens(0) }, 0, chain.Prevote, timing.OpenTimeout(0)},
		"no seal, with a quorum":  {func(s *seated) { s.streams(0, 0, 1).opens(0) }, 0, chain.Prevote, due + forSeal},
		"no seal, and a late one": {func(s *seated) { s.streams(0, 0, 1).after(2 * due).opens(0) }, 0, chain.Prevote, timing.OpenTimeout(0)},
		"no blob":                 {func(s *seated) { s.streams(1, 0, 3) }, 0, chain.Prevote, due + timing.SealTimeout(0)},
		"no blob needs no open":   {func(s *seated) { s.streams(1, 0, 3) }, 0, chain.Open, never},
		"no blob of a late seal":  {func(s *seated) { s.streams(1, 0, 2).after(due+time.Second/4).streams(1, 2, 3) }, 0, chain.Prevote, timing.SealTimeout(0)},
		"a stream that is full":   {func(s *seated) { s.streams(full, 0, wideNetwork.MaxRows()+1).opens(0) }, 0, chain.Prevote, tick + forSeal},
		"full after its tick":     {func(s *seated) { s.after(due-time.Second/10).streams(full, 0, wideNetwork.MaxRows()+1).opens(0) }, 0, chain.Prevote, forSeal},
		"full after it was due":   {func(s *seated) { s.after(due+time.Second/10).streams(full, 0, wideNetwork.MaxRows()+1).opens(0) }, 0, chain.Prevote, forSeal - time.Second/10},
		"a later round, no open":  {func(s *seated) { s.after(due).opens(1) }, 1, chain.Prevote, timing.OpenTimeout(1)},
		"a later round, no seal": {func(s *seated) {
			s.after(due).opens(1).hear(s.seat[1], &wire.Open{Statement: signAt(s.seat[1], 1, 1, chain.Open, chain.Hash{})})
		}, 1, chain.Prevote, timing.ReproposalTimeout(1) + timing.LargeLock(wideNetwork.Charter)},
	} {
		s := newSeated(t, 3)
		c.scene(s)
		mustTake(t, name+": it signed", s.timeToSign(c.round, c.step), c.want)
	}
}

func TestAProposerWaitsLongerForTheBlobsOfAReportedLock(t *testing.T) {
	s := newSeated(t, 1).after(due).opens(1)
	h, _, _ := propose(s.g.Anchor(), 1)
	s.hear(s.seat[2], &wire.Quorum{Proof: proofWithout(s.self, h, 0, chain.Prevote)})
	mustTake(t, "it sealed", s.timeToSign(1, chain.Seal), timing.ReportsTimeout(1)+timing.FetchTimeout(1)+timing.LargeLock(s.g.Charter))
}

func TestWhenAValidatorAsksForWhatItLacks(t *testing.T) {
	h, _, _ := propose(wideNetwork.Anchor(), 0)
	for name, c := range map[string]struct {
		scene func(*seated)
		want  time.Duration
	}{
		"the open":             {func(*seated) {}, due/4 - timing.FirstRetry},
		"a later round's open": {func(s *seated) { s.opens(2) }, timing.OpenTimeout(2) - timing.Crossing},
		"the seal":             {func(s *seated) { s.streams(0, 0, 1) }, due + timing.Crossing},
		"prevotes":             {func(s *seated) { s.streams(1, 0, 3) }, timing.VotesGrace},
		"precommits": {func(s *seated) {
			s.streams(0, 0, 1).after(tick).streams(0, 1, 2).after(timing.VotesGrace / 2)
			s.hear(s.seat[0], &wire.Quorum{Proof: proofWithout(s.self, h, 0, chain.Prevote)})
		}, timing.VotesGrace},
		"nothing but the blobs of a commit": {func(s *seated) {
			withBlob, _, _ := propose(s.g.Anchor(), 1)
			s.hear(s.seat[0], &wire.Quorum{Proof: proofWithout(s.self, withBlob, 0, chain.Precommit)})
		}, never},
	} {
		s := newSeated(t, 3)
		c.scene(s)
		mustTake(t, name+": it asked", s.timeToAsk(s.others...), c.want)
	}
}

// Once the others have committed, they will not wait long for its open.
func TestOnlyTheNextProposerAsksAgainWithoutBackingOff(t *testing.T) {
	for _, self := range []int{proposerOf(2), bystander(1)} {
		s := newScene(t, self)
		for try, want := range []time.Duration{0, timing.FirstRetry, 2 * timing.FirstRetry, 4 * timing.FirstRetry, timing.LastRetry} {
			if self == proposerOf(2) {
				want = timing.FirstRetry
			}
			if got := s.timeToAsk(s.others...); try > 0 {
				mustTake(t, "it asked again", got, want)
			}
			if asked := len(slices.DeleteFunc(slices.Clone(s.others), func(v int) bool { return len(take[*wire.Progress](s, s.g.Validators[v].Key)) == 0 })); asked != 1 {
				t.Errorf("it asked %d validators besides the first", asked)
			}
		}
	}
}

func TestAValidatorThatAsksIsSentOnlyWhatItLacks(t *testing.T) {
	all := chain.Set{0b1111}
	answer := func(v *target, theirs wire.Progress) string {
		clear(v.sent)
		v.hear(v.liar, &theirs)
		var kinds []string
		for _, m := range v.sent[v.sender] {
			kinds = append(kinds, strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire."))
		}
		return strings.Join(kinds, " ")
	}
	opened := func(v *target) { v.hear(v.proposer, v.open) }
	locked := func(v *target) {
		v.stream()
		v.hear(v.honest, &wire.Quorum{Proof: proofWithout(v.self, v.block, 0, chain.Prevote)})
	}
	decided := func(v *target) {
		v.hear(v.honest, &wire.Quorum{Proof: proofWithout(v.self, v.block, 0, chain.Precommit)})
	}
	for _, c := range []struct {
		scene  func(*target)
		theirs wire.Progress
		want   string
	}{
		{opened, wire.Progress{Height: 0}, "Heartbeat"},
		{opened, wire.Progress{Height: 1}, "Quorum Heartbeat"},
		{opened, wire.Progress{Height: 2, Present: all}, "Open"},
		{opened, wire.Progress{Height: 2, Opened: true, Present: all}, ""},
		{locked, wire.Progress{Height: 2, Opened: true, Present: all, Prevotes: all, Precommits: all}, "Seal"},
		{locked, wire.Progress{Height: 2, Sealed: true, LockRound: chain.NoRound, Present: all}, "Quorum Votes"},
		{decided, wire.Progress{Height: 2}, "Quorum"},
	} {
		v := newTarget(t, false, false)
		if c.scene(v); answer(v, c.theirs) != c.want {
			t.Errorf("%+v got %q, not %q", c.theirs, answer(v, c.theirs), c.want)
		}
	}
}

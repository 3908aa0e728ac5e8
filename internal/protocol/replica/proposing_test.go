package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func TestABlockWithRoomIsSealedAtItsTickIfAPostHasWaitedAWholeInterval(t *testing.T) {
	play := func(postedAfter time.Duration) time.Duration {
		s := newSeated(t, 0).after(postedAfter)
		s.PostSigned(s.g.Post(0, junkRefs...), []chain.Blob{junk}, func([]chain.Receipt, error) {})
		if s.timeToSign(0, chain.Part) > 0 {
			t.Error("the blob was not named at once")
		}
		return postedAfter + s.timeToSign(0, chain.Seal)
	}
	mustGain(t, play(0), play(tick/2), due-tick)
}

// secondSeal has the second block's proposer commit the first in some round, with
// two validators' votes and its own. It returns its seal, and the validator that had no part.
func secondSeal(t *testing.T, round int, before func(s *scene, absent int)) (*wire.Seal, int) {
	self := proposerOf(2)
	s := newScene(t, self)
	s.confirm(s.others...)
	h, _, _ := propose(s.g.Anchor(), 0)
	absent := s.others[slices.IndexFunc(s.others, func(v int) bool { return v != h.Proposer })]
	voters := slices.DeleteFunc(slices.Clone(s.others), func(v int) bool { return v == absent })
	before(s, absent)
	s.at = h.Time
	s.hear(h.Proposer, &wire.Seal{Statement: signAt(h.Proposer, 1, 0, chain.Seal, h.Hash()), Header: h})
	for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
		for _, v := range voters {
			s.hear(v, votesOf(signAt(v, 1, round, step, h.Hash())))
		}
		if step == chain.Prevote && round > 0 { // The first block is proposed again, which we see only from a lock.
			s.hear(absent, &wire.Quorum{Proof: proofWithout(self, h, round, chain.Prevote)})
		}
	}
	s.wait(2 * due)
	seals := take[*wire.Seal](s, s.g.Validators[absent].Key)
	if len(seals) == 0 {
		t.Fatalf("it sealed nothing: %+v", s.Status())
	}
	return seals[len(seals)-1], absent
}

func TestAHeaderListsAsHeardWhoeverHasSignedLatelyAndNotFarAhead(t *testing.T) {
	for height, heard := range map[uint64]bool{0: false, 1: true, 1 + timing.MaxLag: true, 2 + timing.MaxLag: false} {
		seal, absent := secondSeal(t, 0, func(s *scene, absent int) {
			s.hear(absent, votesOf(signAt(absent, height, 0, chain.Open, chain.Hash{})))
		})
		if set := seal.Header.Heard; set.Has(absent) != heard || set.Len() < 3 || seal.Header.Missed.Len() > 0 || seal.ParentCommit != nil {
			t.Errorf("after a statement of height %d the header is %+v", height, seal.Header)
		}
	}
}

func TestAHeaderBlamesAParentThatWasCommittedLateAndProvesIt(t *testing.T) {
	seal, _ := secondSeal(t, 2, func(*scene, int) {})
	if !seal.Header.Missed.Has(proposerOf(1)) || seal.ParentCommit == nil || seal.ParentCommit.Round != 2 {
		t.Errorf("the seal is %+v, with the header %+v", seal, seal.Header)
	}
}

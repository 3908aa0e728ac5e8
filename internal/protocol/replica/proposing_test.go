package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// newFirstProposer returns the first proposer of a chain with six blobs a block.
func newFirstProposer(t *testing.T, pace chain.Pace) *seated {
	return newSeatedOn(t, vfs.NewMem(), chaintest.New(4, func(p *chain.Params) { p.Pace = pace }), 0)
}

// spread returns the blobs of each batch that the validator has spread since the last call,
// as they are rebuilt without the shards of as many validators as may be liars.
func (s *seated) spread(round int) (batches [][]chain.Blob) {
	layout, assemblies := shard.ForProposer(s.g.Charter, s.self), map[chain.Hash]*shard.Assembly{}
	for _, other := range s.others[(len(s.g.Validators)-1)/3:] {
		for _, m := range take[*wire.Shard](s.scene, s.g.Validators[other].Key) {
			if assemblies[m.Label.Root] == nil {
				assemblies[m.Label.Root] = layout.ForRow(s.g.Charter, round, m.Label.Row).Assemble(m.Label.Root, m.Label.Row.Size)
			}
			batch, err := assemblies[m.Label.Root].Add(m.Fragment)
			if err != nil || layout.Owner(m.Index) != other || m.Label.Round != round {
				s.t.Fatalf("validator %d was sent shard %d of round %d: %v", other, m.Index, m.Label.Round, err)
			}
			if batch != nil {
				row, err := chain.DecodeRow(batch())
				if err != nil {
					s.t.Fatal(err)
				}
				batches = append(batches, row.Blobs())
			}
		}
	}
	return batches
}

func (s *seated) mustHaveSpread(round int, when string, want ...[]chain.Blob) {
	s.t.Helper()
	same := func(a, b []chain.Blob) bool {
		return len(a) == len(b) && !slices.ContainsFunc(a, func(blob chain.Blob) bool { return !slices.ContainsFunc(b, blob.Ref("demo").Matches) })
	}
	if got := s.spread(round); !slices.EqualFunc(got, want, same) {
		s.t.Errorf("%s it spread %d blobs in %d batches, not %d in %d", when, len(slices.Concat(got...)), len(got), len(slices.Concat(want...)), len(want))
	}
}

// sealed returns the header that the validator has sealed last.
func (s *seated) sealed() *chain.Header {
	seals := take[*wire.Seal](s.scene, s.g.Validators[s.others[0]].Key)
	return seals[len(seals)-1].Header
}

// tenNetwork has ten validators, and blocks of as many blobs as they code together.
var tenNetwork = chaintest.New(10, func(p *chain.Params) { p.MaxBlobs = 5 })

func TestAProposerNamesPostsInAFewBatches(t *testing.T) {
	const ms = time.Millisecond
	s, blobs := newSeatedOn(t, vfs.NewMem(), tenNetwork, 0), fullBlobs(4, "post")
	s.after(tick / 2).post(blobs[0])
	s.mustHaveSpread(0, "long before its tick", blobs[:1])
	s.post(blobs[1], blobs[2])
	s.wait(timing.Linger - ms) // The pause is that long while the block is not nearly due.
	s.mustHaveSpread(0, "soon after a batch")
	s.wait(ms)
	s.mustHaveSpread(0, "a while after a batch", blobs[1:3])
	s.wait(due - tick/2 - timing.Linger - ms)
	s.post(blobs[3])
	s.mustHaveSpread(0, "a while after another", blobs[3:])
	if mustTake(t, "it sealed", s.timeToSign(0, chain.Seal), ms); len(s.sealed().Blobs) != len(blobs) {
		t.Error("its block lacks a post")
	}
}

func TestAPostThatWaitsForTheNextBatchIsNamedWithTheSeal(t *testing.T) {
	s, blobs := newSeatedOn(t, vfs.NewMem(), tenNetwork, 0), fullBlobs(2, "post")
	s.after(due - 3*timing.Jitter/2).post(blobs[0])
	s.post(blobs[1])
	s.mustHaveSpread(0, "before the seal", blobs[:1])
	mustTake(t, "it sealed", s.timeToSign(0, chain.Seal), 3*timing.Jitter/2)
	if s.mustHaveSpread(0, "with the seal", blobs[1:]); len(s.sealed().Blobs) != len(blobs) {
		t.Error("its block lacks a post")
	}
}

func TestAFullBlockIsSpreadAtOnceAndSealedAtItsTick(t *testing.T) {
	s, blobs := newSeatedOn(t, vfs.NewMem(), tenNetwork, 0), fullBlobs(6, "post")
	s.post(blobs[:4]...)
	s.mustHaveSpread(0, "with room left, long before its tick")
	s.post(blobs[4])
	s.mustHaveSpread(0, "with no room left", blobs[:5])
	s.post(blobs[5])
	mustTake(t, "it sealed", s.timeToSign(0, chain.Seal), tick)
	if s.mustHaveSpread(0, "after that"); len(s.sealed().Blobs) != 5 {
		t.Error("its block is not full")
	}
}

func TestAnOfferWithoutBytesDoesNotDelayASteadyBlock(t *testing.T) {
	s := newFirstProposer(t, chain.Steady).after(due - timing.Linger/2)
	if s.hear(s.seat[1], s.offerOf(junk)); !s.wanted[junk.Commitment()] {
		t.Error("it did not ask for the bytes")
	}
	mustTake(t, "it sealed", s.timeToSign(0, chain.Seal), timing.Linger/2)
}

func TestAnEagerBlockLingersForBytesThatAreOnTheirWayButOnlyOnce(t *testing.T) {
	for answered, want := range map[bool]time.Duration{true: timing.Linger / 2, false: timing.Linger} {
		s, blobs := newFirstProposer(t, chain.Eager).after(tick*3/4), fullBlobs(3, "post")
		s.hear(s.seat[1], s.offerOf(blobs[0]))
		s.post(blobs[1])
		if s.wait(timing.Linger / 2); answered {
			s.hear(s.seat[1], &wire.Blob{Blob: blobs[0]})
		} else {
			s.hear(s.seat[2], s.offerOf(blobs[2]))
		}
		mustTake(t, "it sealed", timing.Linger/2+s.timeToSign(0, chain.Seal), want)
		if named := s.sealed().Blobs; len(named) != map[bool]int{true: 2, false: 1}[answered] {
			t.Errorf("with an answer: %t, its block has %v", answered, named)
		}
	}
}

func TestAProposerAsksAnIngressForOneBlocksWorthHoweverLongItTakes(t *testing.T) {
	s, blobs := newFirstProposer(t, chain.Steady), fullBlobs(21, "offered")
	s.hear(s.seat[1], s.offerOf(blobs[:20]...))
	if s.wait(tick); takeAll[*wire.Want](s.scene, s.others...) != s.g.MaxBlobs {
		t.Errorf("it has asked for %d blobs, or for one twice", len(s.wanted))
	}
	s.hear(s.seat[2], s.offerOf(blobs[20]))
	s.hear(s.seat[2], &wire.Blob{Blob: blobs[20]})
	if s.timeToSign(0, chain.Seal); !slices.Equal(s.sealed().Blobs, []chain.BlobRef{blobs[20].Ref("demo")}) {
		t.Error("the silent origin has kept another's post out")
	}
}

// The second proposer is offered one bad post and one good one, and is then sent the bytes of both.
func TestAProposerTakesNoBadOffer(t *testing.T) {
	tip, committed, _ := propose(wideNetwork.Anchor(), 1)
	member, good := wideNetwork.Keys[0], chaintest.Blob([]byte("good"))
	forged := wideNetwork.SignPost(member, nil, junkRefs, tip.Elapsed)
	forged.Signature[0]++
	for name, c := range map[string]struct {
		post   chain.SignedPost
		banned bool
	}{
		"a false signature": {forged, true},
		"a stranger's post": {wideNetwork.SignPost(chaintest.Key("stranger"), nil, junkRefs, tip.Elapsed), false},
		"a future post":     {wideNetwork.SignPost(member, nil, junkRefs, time.Hour), false},
		"a committed blob":  {wideNetwork.SignPost(member, nil, tip.Blobs, tip.Elapsed), false},
	} {
		s := &seated{scene: newScene(t, proposerOf(2)), self: proposerOf(2)}
		honest, liar := s.others[0], s.others[1]
		s.confirm(s.others...)
		s.at = tip.Time
		s.hear(honest, &wire.Quorum{Proof: proofWithout(s.self, tip, 0, chain.Precommit)})
		s.hear(honest, rowOf(committed[0]))
		clear(s.sent)
		if offer := (&wire.Offer{Posts: []wire.Offered{{Signed: c.post}}}); c.banned {
			s.mustBan(liar, offer)
		} else {
			s.hear(liar, offer)
		}
		s.hear(honest, s.offerOf(good))
		for _, blob := range []chain.Blob{junk, committed[0], good} {
			s.hear(honest, &wire.Blob{Blob: blob})
		}
		s.wait(due)
		if named := s.sealed().Blobs; takeAll[*wire.Want](s.scene, liar) > 0 || !slices.Equal(named, []chain.BlobRef{good.Ref("demo")}) {
			t.Errorf("%s: it asked the liar, or its block has %v", name, named)
		}
	}
}

// The others may never have got the shards that it sent before it crashed.
func TestARestartedProposerSpreadsWhatItHadNamed(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		disk, blobs := vfs.NewMem(), fullBlobs(2, "post")
		before := newSeatedOn(t, disk, tenNetwork, 0)
		before.post(blobs...)
		if before.timeToSign(0, chain.Part); sealed {
			before.timeToSign(0, chain.Seal)
		}
		if err := before.store.Close(); err != nil {
			t.Fatal(err)
		}
		s := newSeatedOn(t, disk, tenNetwork, 0)
		s.after(before.at.Sub(s.at))
		s.mustHaveSpread(0, "after the restart", blobs)
		for _, other := range s.others {
			s.Connected(wire.Contact{Key: s.g.Validators[other].Key})
		}
		s.mustHaveSpread(0, "in new sessions", blobs)
		s.wait(tick)
		s.mustHaveSpread(0, "as time passed")
	}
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

func TestAHeaderDoesNotListAsHeardAValidatorThatOnlyPasses(t *testing.T) {
	seal, waiting := secondSeal(t, 0, func(s *scene, waiting int) {
		s.hear(waiting, votesOf(signAt(waiting, 1, 0, chain.Pass, chain.Hash{})))
	})
	if set := seal.Header.Heard; set.Has(waiting) || set.Len() < 3 {
		t.Errorf("the header is %+v", seal.Header)
	}
}

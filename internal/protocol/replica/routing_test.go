package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// These tests show that each part is told what it must know. The chain would mostly go on without, only later or less safely.

func (s *scene) reported(kind host.EventKind) []replica.Event {
	return slices.DeleteFunc(slices.Clone(s.events), func(e replica.Event) bool { return e.Kind != kind })
}

func TestASessionBeginsWithTheTipAndReplacesTheLast(t *testing.T) {
	for _, isFollower := range []bool{false, true} {
		v := newTarget(t, isFollower, false)
		clear(v.sent)
		v.Connected(wire.Contact{Key: v.sender})
		heartbeats, commits := take[*wire.Heartbeat](v.scene, v.sender), take[*wire.Quorum](v.scene, v.sender)
		if len(heartbeats) != 1 || len(commits) != 1 || commits[0].Proof.Header.Height != 1 || v.Status().Peers != len(v.others) {
			t.Errorf("it sent %v and %v, and has %d peers", heartbeats, commits, v.Status().Peers)
		}
	}
}

func TestTwoVotesForOnePositionAreReported(t *testing.T) {
	v := newTarget(t, false, false)
	for _, digest := range []chain.Hash{{1}, {2}} {
		v.hear(v.honest, votesOf(signAt(v.liar, 2, 0, chain.Prevote, digest)))
	}
	if events := v.reported(host.Equivocation); len(events) != 1 || !events[0].Evidence[0].Conflicts(events[0].Evidence[1]) {
		t.Errorf("it reported %v", events)
	}
}

// A proposer that loses its disk must learn from the others what it has sealed.
func TestASealIsRememberedForItsProposer(t *testing.T) {
	v := newTarget(t, false, false)
	v.stream()
	v.hear(v.proposer, &wire.RecoveryRequest{})
	if answer := take[*wire.RecoveryResponse](v.scene, v.g.Validators[v.proposer].Key); !slices.Contains(answer[0].Own, v.seal.Statement) {
		t.Errorf("it remembers %v", answer[0].Own)
	}
}

func TestAForkInASyncReplyStopsTheNodeEvenIfTheReplyIsOfNoUse(t *testing.T) {
	v := newTarget(t, true, false)
	reply := v.syncReply()
	reply.Tip = &commitOf(v.g.Header(v.g.Anchor(), "demo")).Proof
	v.Receive(v.sender, reply)
	v.work[0]()()
	if _, err := v.Advance(); !errors.As(err, new(*forks.Evidence)) {
		t.Errorf("it says %v", err)
	}
}

func TestTheBlobsOfALockStayOnDiskWhileThoseOfFailedRoundsGo(t *testing.T) {
	v := newTarget(t, false, false)
	v.stream()
	v.hear(v.honest, &wire.Quorum{Proof: proofWithout(v.self, v.block, 0, chain.Prevote)})
	for i := range 5 * v.g.MaxBlobs {
		if err := v.store.StageRows(2, chaintest.Row("demo", chaintest.Blob([]byte{byte(i), byte(i >> 8)}), junk)); err != nil {
			t.Fatal(err)
		}
	}
	for _, other := range v.others {
		v.hear(other, votesOf(signAt(other, 2, 1, chain.Open, chain.Hash{})))
	}
	_, locked := v.store.Staged(v.blob.Commitment())
	if _, unwanted := v.store.Staged(junk.Commitment()); !locked || unwanted {
		t.Errorf("the lock's blob is staged: %t, and an unwanted one: %t", locked, unwanted)
	}
}

func TestWhoIsAskedForTheCommitAfterOpeningTheNextHeight(t *testing.T) {
	// The next proposer opens at once in any case, so our own votes get a moment first.
	for ahead, want := range map[int]time.Duration{proposerOf(2): timing.FirstRetry, bystander(1): 0} {
		self := slices.IndexFunc([]int{0, 1, 2, 3}, func(i int) bool { return i != proposerOf(2) && i != bystander(1) })
		s := newScene(t, self)
		_, _, stream := propose(s.g.Anchor(), 0)
		s.hear(ahead, stream[0]) // With the open here, nothing else is asked for until the seal is due.
		s.hear(ahead, votesOf(signAt(ahead, 2, 0, chain.Prevote, chain.Hash{})))
		s.wait(2 * timing.FirstRetry)
		s.hear(ahead, votesOf(signAt(ahead, 2, 1, chain.Open, chain.Hash{})))
		if len(take[*wire.Progress](s, s.g.Validators[ahead].Key)) > 0 != (want == 0) {
			t.Errorf("validator %d should be asked after %s", ahead, want)
		}
		s.hear(ahead, votesOf(signAt(ahead, 2, 2, chain.Open, chain.Hash{})))
		s.wait(timing.FirstRetry)
		if asked := len(take[*wire.Progress](s, s.g.Validators[ahead].Key)); asked != int(want/timing.FirstRetry) {
			t.Errorf("validator %d was asked %d times more", ahead, asked)
		}
	}
}

func TestVotesThatOvertakeTwoCommitsAreKept(t *testing.T) {
	self := bystander(3)
	s := newScene(t, self)
	var headers []*chain.Header
	for parent := s.g.Anchor(); len(headers) < 3; parent = headers[len(headers)-1].Anchor() {
		h, _, _ := propose(parent, 0)
		headers = append(headers, h)
	}
	last := headers[2]
	s.hear(last.Proposer, &wire.Seal{Statement: signAt(last.Proposer, 3, 0, chain.Seal, last.Hash()), Header: last})
	for _, other := range s.others {
		s.hear(other, votesOf(signAt(other, 3, 0, chain.Precommit, last.Hash())))
	}
	for _, h := range headers[:2] {
		s.hear(s.others[0], &wire.Quorum{Proof: proofWithout(self, h, 0, chain.Precommit)})
	}
	if height := s.Status().Height; height != 3 {
		t.Errorf("it reached height %d", height)
	}
}

func TestAFollowersPostIsOfferedToTheComingProposersAndServedToThem(t *testing.T) {
	v := newTarget(t, false, true)
	post := v.postBy(v.g.Keys[v.liar])
	v.send(&wire.Post{Signed: post, Blobs: []chain.Blob{junk}})
	if len(take[*wire.Refusal](v.scene, v.sender)) > 0 || v.Status().PendingBlobs != 1 {
		t.Errorf("it has not taken the post on: %+v", v.Status())
	}
	for _, other := range v.others {
		key, coming := v.g.Validators[other].Key, other == v.proposer || other == proposerIn(2, 1) || other == proposerOf(3)
		if offers := take[*wire.Offer](v.scene, key); coming != (len(offers) > 0) || coming && offers[0].Posts[0].Signed.Signature != post.Signature {
			t.Errorf("validator %d, whose turn is coming: %t, was offered %v", other, coming, offers)
		}
	}
	if v.hear(v.proposer, &wire.Want{Commitment: junk.Commitment()}); takeAll[*wire.Blob](v.scene, v.proposer) != 1 {
		t.Error("the proposer did not get the bytes")
	}
}

func TestAFollowerIsToldWhenThereIsNoRoomForItsPost(t *testing.T) {
	s, follower := newSceneOf(t, chaintest.New(4), 0, 1), chaintest.Key("f000")
	s.Connected(wire.Contact{Key: follower.Public()})
	const posts = 500
	for i := range posts {
		blob := chaintest.Blob(fmt.Append(nil, i))
		s.Receive(follower.Public(), &wire.Post{Signed: s.g.SignPost(follower, s.g.Ticket("f000"), []chain.BlobRef{blob.Ref("demo")}, 0), Blobs: []chain.Blob{blob}})
	}
	if taken, refused := s.Status().PendingBlobs, len(take[*wire.Refusal](s, follower.Public())); taken == 0 || refused == 0 || taken+refused != posts {
		t.Errorf("of %d posts it took %d and refused %d", posts, taken, refused)
	}
}

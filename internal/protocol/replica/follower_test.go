package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// fedFollower returns a follower whose one gateway, validator 0, feeds it.
func fedFollower(t *testing.T, g *chaintest.Network) *scene {
	s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) { c.Contacts = []wire.Contact{{Key: g.Validators[0].Key}} })
	s.wait(0)
	s.hear(0, &wire.Heartbeat{Lineage: []chain.PublicKey{g.Validators[0].Key}})
	s.hear(0, &wire.FollowReply{Accepted: true})
	return s
}

// supply has the gateway show the follower a row of one blob, and send it when asked.
func (s *scene) supply(row *chain.Row) {
	s.t.Helper()
	s.hear(0, &wire.Has{Rows: []wire.Held{{Row: row.Ref(), Slices: 1}}})
	if asked := take[*wire.WantSlice](s, s.g.Validators[0].Key); len(asked) != 1 || asked[0].Row != row.Ref() {
		s.t.Fatalf("it has asked for %+v", asked)
	}
	s.hear(0, &wire.Slice{Row: row.Ref(), Table: row.Table(), Blobs: row.Blobs()})
}

// What is staged stays on disk for the whole window, and an upstream can show streams that nobody votes on.
func TestAFollowerWritesNoBlobBeforeItsBlockIsCommitted(t *testing.T) {
	s, blobs := fedFollower(t, chaintest.New(4)), fullBlobs(3, "early")
	h, stream := s.firstBlock(blobs...)
	for _, m := range stream {
		s.hear(0, m)
	}
	for _, blob := range blobs {
		s.supply(rowOf(blob).Row)
		if _, staged := s.store.Staged(blob.Commitment()); staged {
			t.Fatal("it has staged a blob on a proposer's word")
		}
	}
	if s.hear(0, s.proofBy([]int{0, 1, 2}, h, chain.Precommit)); s.Status().Height != 1 {
		t.Error("it has not kept the blobs for the commit")
	}
}

func TestWithLargeBlocksAFollowerWritesOnlyTheFirstRoundEarly(t *testing.T) {
	s := fedFollower(t, wideNetwork)
	for round := range 3 {
		blobs := fullBlobs(2, fmt.Sprint("round ", round))
		for _, m := range s.partsOf(round, blobs) {
			s.hear(0, m)
		}
		for _, blob := range blobs {
			s.supply(rowOf(blob).Row)
			if _, staged := s.store.Staged(blob.Commitment()); staged != (round == 0) {
				t.Errorf("a blob of round %d is staged: %t", round, staged)
			}
		}
	}
}

func TestAFollowerWritesRowsAsTheyComeAndFetchesTheBlockIfTheyStop(t *testing.T) {
	s := fedFollower(t, wideNetwork)
	var rows []*chain.Row
	for _, blob := range fullBlobs(3, "late") {
		rows = append(rows, chaintest.Row("a", blob))
	}
	draft := *wideNetwork.Header(wideNetwork.Anchor(), "a")
	draft.SetRows(rows, nil)
	s.hear(0, commitOf(wideNetwork.Extend(wideNetwork.Anchor(), draft)))
	s.hear(0, &wire.Heartbeat{Height: 1, Lineage: []chain.PublicKey{s.g.Validators[0].Key}})
	fetches := func() bool {
		return slices.ContainsFunc(s.g.Validators, func(v chain.Member) bool { return len(take[*wire.SyncRequest](s, v.Key)) > 0 })
	}
	for _, row := range rows[:2] {
		s.wait(timing.SyncGrace)
		s.supply(row)
		if _, staged := s.store.StagedRow(row.Ref()); !staged || fetches() {
			t.Fatal("a row of the decided block waits for the commit to be written, or it has asked for the whole block")
		}
	}
	if s.wait(time.Second); !fetches() {
		t.Error("it has not turned to sync")
	}
}

// The two list each other. This one has no more use for the other as a gateway, but it is the other's upstream.
func TestAFollowerDoesNotHangUpOnAFollowerThatItFeeds(t *testing.T) {
	g, other := chaintest.New(4), wire.Contact{Key: chaintest.Key("f001").Public(), Name: "f001", Region: "far"}
	s := newSceneOn(t, vfs.NewMem(), g, asFollower, 2, func(c *replica.Config) {
		c.Contacts = []wire.Contact{other, {Key: g.Validators[0].Key}, {Key: g.Validators[1].Key}, {Key: g.Validators[2].Key}}
	})
	beat := func(validator int) {
		s.hear(validator, &wire.Heartbeat{Lineage: []chain.PublicKey{g.Validators[validator].Key}})
	}
	s.Disconnected(g.Validators[1].Key)
	s.Disconnected(g.Validators[2].Key)
	s.wait(0)
	beat(0)
	s.hear(0, &wire.FollowReply{Accepted: true})
	for range 3 {
		s.wait(time.Second)
		beat(0)
	}
	s.Connected(other)
	s.Receive(other.Key, &wire.Follow{Feed: true})
	if !slices.Contains(s.dialed, other) || !take[*wire.FollowReply](s, other.Key)[0].Accepted {
		t.Fatal("the other is not both a gateway and a child")
	}
	for _, validator := range []int{1, 2} {
		s.Connected(wire.Contact{Key: g.Validators[validator].Key})
		beat(validator)
	}
	if s.wait(timing.IdleTick); slices.Contains(s.hungUp, other.Key) {
		t.Fatal("it has hung up on its child")
	}
	s.Receive(other.Key, &wire.Follow{})
	if s.wait(0); !slices.Contains(s.hungUp, other.Key) {
		t.Error("it keeps a session that it has no use for")
	}
}

package follow

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var network = chaintest.New(2)

// feeding is the Feeder of a node at the genesis: the first validator, or the follower z just below it.
type feeding struct {
	*Feeder
	t    *testing.T
	host *hosttest.Host
}

func newFeeding(t *testing.T, isValidator bool) feeding {
	lineage := []chain.PublicKey{network.Validators[0].Key}
	if !isValidator {
		lineage = append(lineage, keyOf('z'))
	}
	env, host := hosttest.New(t, network, lineage[len(lineage)-1])
	table := peers.NewTable(env)
	heights := pending.New(env, catchup.New(network.Charter, false, 0, 0), forks.NewGuard(env, table, forks.Order{}))
	heights.Restore()
	intake := posts.NewIntake(env, heights, network.Keys[0], nil)
	inventory := blobs.NewInventory(env, heights, intake, func(time.Time) {})
	return feeding{NewFeeder(env, heights, table, inventory, func() []chain.PublicKey { return lineage }), t, host}
}

func (f feeding) follower(name rune) *peers.Peer {
	if p := f.peers.Get(keyOf(name)); p != nil {
		return p
	}
	return f.peers.Add(contactOf(name))
}

// follow has a follower send a request, and returns the answer or nil.
func (f feeding) follow(name rune, m wire.Follow) *wire.FollowReply {
	if err := f.OnFollow(f.follower(name), &m); err != nil {
		f.t.Fatal(err)
	}
	if sent := f.host.Take(keyOf(name)); len(sent) > 0 {
		if _, ok := sent[len(sent)-1].(*wire.Heartbeat); !ok {
			f.t.Error("no heartbeat came with the answer, to show the lineage")
		}
		return sent[0].(*wire.FollowReply)
	}
	return nil
}

// wantSent checks the kinds of the messages that a peer has been sent since the last call.
func (f feeding) wantSent(to chain.PublicKey, want string) {
	f.t.Helper()
	var kinds []string
	for _, m := range f.host.Take(to) {
		kinds = append(kinds, strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire."))
	}
	if got := strings.Join(kinds, " "); got != want {
		f.t.Errorf("it sent %q, not %q", got, want)
	}
}

func TestHeartbeatsFollowEachCommitOrAPauseButNotBetweenValidators(t *testing.T) {
	for isValidator, toValidator := range map[bool]string{true: "", false: "Heartbeat"} {
		f := newFeeding(t, isValidator)
		follower, validator := f.follower('a'), f.peers.Add(wire.Contact{Key: network.Validators[1].Key})
		f.SendHeartbeats()
		f.wantSent(validator.Key, toValidator)
		f.wantSent(follower.Key, "Heartbeat")
		for _, c := range []struct {
			after time.Duration
			want  string
		}{{timing.HeartbeatEvery - time.Millisecond, ""}, {time.Millisecond, "Heartbeat"}} {
			f.host.Time = f.host.Time.Add(c.after)
			f.SendHeartbeats()
			f.wantSent(follower.Key, c.want)
		}
		f.TipMoved()
		f.SendHeartbeats()
		f.wantSent(follower.Key, "Heartbeat")
	}
}

func TestAChildIsSentTheStreamAndThenTheDecisionWheneverItJoins(t *testing.T) {
	f := newFeeding(t, false)
	h := f.heights.Current()
	open := &wire.Open{Statement: network.SignStatement(network.Keys[h.Proposer()], chain.Position{Height: 1, Step: chain.Open}, chain.Hash{})}
	_, verified, _ := f.heights.CheckStream(f.follower('x'), open, false)
	h.Streams().Add(verified)
	f.Feed()
	f.follow('a', wire.Follow{Feed: true})
	f.follow('b', wire.Follow{Feed: true, Height: 1})
	f.Feed()
	f.wantSent(keyOf('a'), "Open")
	f.wantSent(keyOf('b'), "")
	f.OnHeartbeat(f.follower('b'), &wire.Heartbeat{})
	f.Feed()
	f.wantSent(keyOf('b'), "Open")

	blob := chaintest.Blob([]byte("a"))
	f.heights.Learn(network.Block(network.Anchor(), "demo", blob).Certified)
	f.follow('b', wire.Follow{})
	f.Feed()
	f.wantSent(keyOf('a'), "Quorum")
	f.OnHeartbeat(f.follower('a'), &wire.Heartbeat{})
	f.Feed()
	f.wantSent(keyOf('a'), "")
	f.wantSent(keyOf('b'), "")
}

func TestOnlyTheNewestFetchedBlocksArePassedOn(t *testing.T) {
	blob := chaintest.Blob([]byte("in every block"))
	var blocks []chain.Block
	for parent := network.Anchor(); parent.Height <= timing.MaxLag; parent = blocks[len(blocks)-1].Header().Anchor() {
		blocks = append(blocks, network.Block(parent, "demo", blob))
	}
	f := newFeeding(t, false)
	f.follow('a', wire.Follow{Feed: true})
	f.heights.Learn(blocks[timing.MaxLag].Certified)
	for i, want := range []string{"", "Quorum", "Quorum"} {
		f.Committing(pending.BySync, blocks[i])
		f.wantSent(keyOf('a'), want)
	}
	f.Committing(pending.ByStream, blocks[2])
	f.wantSent(keyOf('a'), "")
}

func TestOneKeyMayAskToBeFedOnlySoOftenAndLeavingCostsNothing(t *testing.T) {
	f := newFeeding(t, false)
	for i, answered := range []bool{true, true, false} {
		if reply := f.follow('a', wire.Follow{Feed: true}); (reply != nil) != answered || answered && !reply.Accepted {
			t.Errorf("request %d got %+v", i, reply)
		}
	}
	if f.follow('a', wire.Follow{}) != nil || f.Feeds(keyOf('a')) {
		t.Error("it was answered for leaving, or is still fed")
	}
}

func TestANodeFeedsNoAncestorAndNobodyWhileItIsUnfed(t *testing.T) {
	for lineage, accepted := range map[string]bool{"": false, "vaz": false, "vz": true, strings.Repeat("v", maxLineage): true} {
		f := newFeeding(t, false)
		f.lineage = func() []chain.PublicKey { return lineageOf(lineage) }
		if f.follow('a', wire.Follow{Feed: true}).Accepted != accepted {
			t.Errorf("with the lineage %q, it accepts: %t", lineage, !accepted)
		}
	}
}

func TestWhatIsRememberedOfAChildIsBounded(t *testing.T) {
	f := newFeeding(t, true)
	f.follow('a', wire.Follow{Feed: true})
	for height, want := range map[uint64]string{timing.MaxLag: "Open", timing.MaxLag + 1: ""} {
		f.send(f.heights.Registry(), height, &wire.Open{})
		f.wantSent(keyOf('a'), want)
	}
	for range 3 * maxSent {
		if f.send(f.heights.Registry(), 1, &wire.Open{}); len(f.children[0].sent) > maxSent+1 {
			t.Fatalf("%d items are remembered", len(f.children[0].sent))
		}
	}
}

func TestEachAnswerNamesSomeOtherFollowersOfTheAskersRegionByLot(t *testing.T) {
	f, named := newFeeding(t, true), map[rune]int{}
	for _, name := range "abcdefghijklmnopAB" {
		f.follower(name)
	}
	f.peers.Remove(f.follower('p'))
	for range 100 {
		f.host.Time = f.host.Time.Add(timing.SearchEvery)
		f.OnWantNeighbours(f.follower('a'))
		for _, c := range f.host.Take(keyOf('a'))[0].(*wire.Neighbours).Contacts {
			named[rune(c.Key[0])]++
		}
	}
	for _, name := range "bcdefghijklmno" {
		if named[name] < 40 || named[name] > 80 || len(named) != 14 {
			t.Fatalf("it has named %v", named)
		}
	}
}

func TestANodeOffersNoPlaceToAFollowerThatIsFarAheadOfIt(t *testing.T) {
	for height, accepted := range map[uint64]bool{timing.MaxLag: true, timing.MaxLag + 1: false} {
		if newFeeding(t, true).follow('a', wire.Follow{Feed: true, Height: height}).Accepted != accepted {
			t.Errorf("one that is %d ahead is accepted: %t", height, !accepted)
		}
	}
}

package followtree

import (
	"fmt"
	"math/rand/v2"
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
	return feeding{NewFeeder(env, heights, table, inventory, nil, func() []chain.PublicKey { return lineage }), t, host}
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
	f.inventory.ReceiveRow(chaintest.Row("demo", blob))
	f.follow('b', wire.Follow{})
	f.Feed()
	f.wantSent(keyOf('a'), "Quorum Row")
	f.wantSent(keyOf('b'), "")
}

func TestOnlyTheNewestFetchedBlocksArePassedOn(t *testing.T) {
	blob := chaintest.Blob([]byte("in every block"))
	var blocks []chain.Block
	for parent := network.Anchor(); parent.Height < 3; parent = blocks[len(blocks)-1].Header().Anchor() {
		blocks = append(blocks, network.Block(parent, "demo", blob))
	}
	f := newFeeding(t, false)
	f.follow('a', wire.Follow{Feed: true})
	f.heights.Learn(blocks[2].Certified)
	for i, want := range []string{"", "Quorum Row", "Quorum Row"} {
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

func TestAPlaceChangesHandsOnlySoOften(t *testing.T) {
	f := newFeeding(t, true)
	for name, accepted := range []bool{true, true, false} {
		if reply := f.follow(rune(name), wire.Follow{Feed: true}); reply.Accepted != accepted {
			t.Errorf("follower %d got %+v", name, reply)
		}
		if reply := f.follow(rune(name), wire.Follow{}); reply != nil {
			t.Errorf("follower %d was answered for leaving", name)
		}
	}
}

func TestOnlyAValidatorGivesItsChildsPlaceToAnother(t *testing.T) {
	for isValidator, ousted := range map[bool]bool{true: true, false: false} {
		f := newFeeding(t, isValidator)
		f.follow('a', wire.Follow{Feed: true})
		f.OnHeartbeat(f.follower('b'), &wire.Heartbeat{})
		f.TipMoved()
		f.host.Time = f.host.Time.Add(timing.RepairWithin)
		f.TipMoved()
		if !f.Feeds(keyOf('a')) {
			t.Error("the child is ousted before its successor has asked")
		}
		if f.follow('c', wire.Follow{Feed: true}).Accepted == ousted {
			t.Errorf("a follower that was not drawn is accepted: %t", ousted)
		}
		if !f.follow('b', wire.Follow{Feed: true}).Accepted || f.Feeds(keyOf('a')) == ousted {
			t.Errorf("at a validator (%t), the child is still fed: %t", isValidator, ousted)
		}
	}
}

func TestOnlyTheLatestWordOfConnectedFollowersCountsAgainstAChild(t *testing.T) {
	fed := &wire.Heartbeat{Lineage: lineageOf("v")}
	for name, repair := range map[string]func(*Children){
		"it is fed now": func(cs *Children) { cs.Heard(contactOf('c'), fed) },
		"it has left":   func(cs *Children) { cs.Remove(keyOf('c')) },
	} {
		var cs Children
		review := func(second int64) { cs.Review(time.Unix(second, 0), rand.New(rand.NewPCG(1, 2))) }
		cs.Heard(contactOf('a'), fed)
		for _, unfed := range "bccc" {
			cs.Heard(contactOf(unfed), &wire.Heartbeat{})
		}
		review(1)
		review(100)
		repair(&cs)
		if review(101); cs.successor != nil || !cs.since.IsZero() {
			t.Errorf("%s, and there is still a successor", name)
		}
	}
}

func TestAFedFollowerTakesAChildAtAnyDepth(t *testing.T) {
	for length, accepted := range map[int]bool{0: false, maxLineage - 1: true, maxLineage: true} {
		var cs Children
		if cs.Request(contactOf('a'), &wire.Follow{}, make([]chain.PublicKey, length)).Accepted != accepted {
			t.Errorf("with a lineage of %d, it accepts: %t", length, !accepted)
		}
	}
}

func TestWhatIsRememberedOfAChildIsBounded(t *testing.T) {
	var cs Children
	cs.Request(contactOf('a'), &wire.Follow{}, lineageOf("v"))
	if len(cs.Lacking(timing.MaxLag, "near", nil)) != 1 || len(cs.Lacking(timing.MaxLag+1, "far", nil)) != 0 {
		t.Error("it is not fed for exactly as far as it may lag")
	}
	for item := range 3 * maxSent {
		if cs.Lacking(1, item, nil); len(cs.all[0].sent) > maxSent+1 {
			t.Fatalf("%d items are remembered", len(cs.all[0].sent))
		}
	}
}

func TestEachAnswerNamesSomeOtherFollowersOfTheAskersRegionByLot(t *testing.T) {
	f, named := newFeeding(t, true), map[rune]int{}
	for _, name := range "abcdefgAB" {
		f.OnHeartbeat(f.follower(name), &wire.Heartbeat{})
	}
	f.Disconnected(f.follower('g'))
	for range 100 {
		f.host.Time = f.host.Time.Add(timing.SearchEvery)
		for _, c := range f.follow('a', wire.Follow{Feed: true}).Sample {
			named[rune(c.Key[0])]++
		}
	}
	for _, name := range "bcdef" {
		if named[name] < 40 || named[name] > 80 || len(named) != 5 {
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

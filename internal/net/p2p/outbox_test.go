package p2p

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// At 6 blobs the bounds are 16 and 32 MiB. With larger blocks they are 7 and 14 blocks.
func TestOutboxesGrowWithTheBlock(t *testing.T) {
	for _, c := range []struct{ blobs, forOne, forAll int }{{6, 21, 42}, {30, 7, 14}, {60, 7, 14}} {
		t.Run(fmt.Sprint(c.blobs, " blobs"), func(t *testing.T) {
			network := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = c.blobs })
			blobs := slices.Repeat([]chain.Blob{fullBlob}, c.blobs)
			h := network.Header(network.Anchor(), "a", blobs...)
			proof := chain.Proof{Header: h, Certificate: network.Certificate(h, 0, chain.Precommit)}
			block := &wire.SyncReply{Blocks: []wire.Block{{Proof: proof, Blobs: blobs}}}
			for peers, want := range map[int]int{1: c.forOne, 3: c.forAll} {
				if got := countWaiting(t, network, peers, block, want+1); got != want {
					t.Errorf("%d full blocks can wait for %d peers, not %d", got, peers, want)
				}
			}
		})
	}
}

// countWaiting sends m to some peers in turn, and counts how often it can before anything is left out.
func countWaiting(t *testing.T, network *chaintest.Network, peers int, m wire.Message, most int) (sent int) {
	n := start(t, Config{Charter: network.Charter, Key: network.Keys[0]})
	defer n.Close()
	others := network.Validators[1 : 1+peers]
	for _, v := range others {
		silentSessions(n, v.Key)
	}
	for ; sent < most; sent++ {
		n.Send(m, others[sent%peers].Key)
		if int(n.outboxes.queued.Load()) != (sent+1)*QueuedCost(len(wire.Encode(m))) {
			break
		}
	}
	if slices.ContainsFunc(others, func(v chain.Member) bool { return n.session(v.Key) == nil }) {
		t.Error("a session has ended")
	}
	return sent
}

// silentSessions begins sessions that have no writer, so that all which is sent to them stays in their outboxes.
func silentSessions(n *node, keys ...chain.PublicKey) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, key := range keys {
		n.begin(n.newSession(link{}, wire.Greeting{Contact: wire.Contact{Key: key}}, true))
	}
}

// waitsFor returns how many copies of fullPost wait for a peer, whose session must not have ended.
func waitsFor(n *node, key chain.PublicKey) int {
	n.t.Helper()
	s := n.session(key)
	if s == nil {
		n.t.Fatal("a session has ended")
	}
	return s.outbox.Queued() / QueuedCost(len(wire.Encode(fullPost)))
}

func followerKeys(count int) (keys []chain.PublicKey) {
	for i := range count {
		keys = append(keys, follower(i).Key.Public())
	}
	return keys
}

func TestSlowReadersGiveWayToAPeerThatHoldsMoreForAMoment(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const fit = outboxTotalBytes / (6*chain.MaxBlobSize + 1024)
	followers := followerKeys(fit + 1)
	for name, honest := range map[string]chain.PublicKey{"validator": testChain.Validators[1].Key, "follower": followers[fit]} {
		t.Run(name, func(t *testing.T) {
			n := start(t, validator(0))
			silentSessions(n, append(followers[:fit:fit], honest)...)
			for _, slow := range followers[:fit] {
				n.Send(fullPost, slow)
			}
			time.Sleep(time.Second)
			n.Send(fullPost, honest)
			n.Send(fullPost, honest)
			if waitsFor(n, honest) != 2 || n.outboxes.queued.Load() > outboxTotalBytes {
				t.Errorf("%d posts wait for the honest peer, and %d bytes are queued", waitsFor(n, honest), n.outboxes.queued.Load())
			}
		})
	}
}

func TestANewSessionDoesNotClearAKeysUsage(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	n, keys := start(t, validator(0)), followerKeys(3)
	slow := keys[2]
	silentSessions(n, keys...)
	for range 20 {
		n.Send(fullPost, slow)
	}
	time.Sleep(2 * time.Second)
	silentSessions(n, slow)
	for i := 0; waitsFor(n, keys[0])+waitsFor(n, keys[1])+waitsFor(n, keys[2]) == i; i++ {
		n.Send(fullPost, keys[i%3])
	}
	if waitsFor(n, slow) != 0 {
		t.Error("another key gave way")
	}
}

func TestNoValidatorGivesWayForBytesThatFollowersHold(t *testing.T) {
	n, slow, followers := start(t, validator(0)), testChain.Validators[1].Key, followerKeys(60)
	silentSessions(n, append(followers, slow)...)
	for range 10 {
		n.Send(fullPost, slow)
	}
	for _, key := range followers {
		n.Send(fullPost, key)
	}
	if waitsFor(n, slow) != 10 {
		t.Error("the validator has given way")
	}
}

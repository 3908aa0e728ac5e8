package replica_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// take removes and returns the messages of one type that the validator has sent a peer.
func take[M wire.Message](s *scene, peer chain.PublicKey) (taken []M) {
	var rest []wire.Message
	for _, m := range s.sent[peer] {
		if wanted, ok := m.(M); ok {
			taken = append(taken, wanted)
		} else {
			rest = append(rest, m)
		}
	}
	s.sent[peer] = rest
	return taken
}

func TestAValidatorThatIsFarBehindLeavesOldBlocksToItsFirstFollower(t *testing.T) {
	const goal = 20
	var blocks []wire.Block
	for parent := wideNetwork.Anchor(); len(blocks) < goal; {
		h, blobs, _ := propose(parent, 1)
		blocks, parent = append(blocks, wire.Block{Proof: commitOf(h).Proof, Blobs: blobs}), h.Anchor()
	}
	s := newScene(t, 0)
	child, stranger, fellow := chaintest.Key("f000").Public(), chaintest.Key("f001").Public(), wideNetwork.Validators[1].Key
	s.Connected(wire.Contact{Key: child})
	s.Connected(wire.Contact{Key: stranger})
	s.Receive(child, &wire.Follow{Feed: true})
	s.Receive(stranger, &wire.Follow{Feed: true})
	clear(s.sent)
	s.Receive(fellow, &wire.Heartbeat{Height: goal})
	s.hear(1, &wire.Quorum{Proof: blocks[goal-1].Proof})

	syncTo := func(height uint64) {
		for tries := 0; s.Status().Height < height; tries++ {
			if tries == 100 {
				t.Fatalf("it does not get past height %d", s.Status().Height)
			}
			s.Receive(child, &wire.Heartbeat{Height: s.Status().Height})
			for _, peer := range []chain.PublicKey{child, stranger, fellow, wideNetwork.Validators[2].Key, wideNetwork.Validators[3].Key} {
				for _, r := range take[*wire.SyncRequest](s, peer) {
					has := blocks[min(height, r.From-1):min(height, r.From-1+uint64(r.Count))]
					s.Receive(peer, &wire.SyncReply{ID: r.ID, Height: height, Blocks: has})
				}
			}
			s.wait(100 * time.Millisecond)
		}
	}
	ask := func(peer chain.PublicKey, height uint64) *wire.SyncReply {
		s.Receive(peer, &wire.SyncRequest{From: height, Count: 1})
		s.wait(0)
		return take[*wire.SyncReply](s, peer)[0]
	}

	syncTo(4)
	for peer, want := range map[chain.PublicKey]int{child: 1, fellow: 1, stranger: 0} {
		if reply := ask(peer, 1); len(reply.Blocks) != want || reply.Tip == nil || reply.Tip.Header.Height != goal {
			t.Errorf("want %d blocks and the proof of height %d, got %+v", want, goal, reply)
		}
	}
	if pushed := take[*wire.Quorum](s, child); len(pushed) > 0 {
		t.Errorf("the child was fed %d old commits, which it fetches too", len(pushed))
	}
	syncTo(goal - 4) // Near enough for the child, which keeps up, to be fed.
	if syncTo(goal); len(take[*wire.Quorum](s, child)) == 0 {
		t.Error("the child was not fed the newest block")
	}
	if len(ask(stranger, 1).Blocks) != 0 || len(ask(stranger, goal).Blocks) != 1 {
		t.Error("having just caught up, it should serve new blocks and no old ones")
	}
	if s.wait(3 * time.Second); len(ask(stranger, 1).Blocks) != 1 {
		t.Error("it goes on refusing")
	}
}

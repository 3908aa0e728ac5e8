package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

// These are messages that are valid, and cost their receiver far more than their sender.

// worstBacklog runs for a while, and returns the longest queue on an honest validator's uplink.
func (w *world) worstBacklog(d time.Duration) (worst time.Duration) {
	for end := w.now + d; w.now < end && len(w.failures) == 0; w.run(10 * time.Millisecond) {
		for _, n := range w.running() {
			worst = max(worst, n.process.backlog())
		}
	}
	return worst
}

func TestLiarsTogetherCannotFillTheRelaysUplinks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := plain(1, 16, 0)
	s.codec = false
	for id := range 5 {
		s.liars[id] = []string{}
	}
	stage(t, s, func(w *world) {
		w.run(2 * time.Second)
		for i, l := range w.plot.liars {
			blob := smallBallast()[i]
			root, stripes := shard.ForStripes(blob.Size()).Split(blob)
			stripe := &wire.Stripe{Piece: wire.Piece{Commitment: blob.Commitment(), Form: wire.Relayed, Root: root, Fragment: stripes[0]}, For: i}
			forNext := &wire.Stripe{Piece: stripe.Piece, For: (i + 1) % len(w.plot.liars)}
			previous := (i + len(w.plot.liars) - 1) % len(w.plot.liars)
			layout := shard.ForProposer(w.chain.Charter, l.node.id)
			row := chaintest.Row("a", blob)
			shardRoot, shards := layout.SplitRow(row)
			l.broadcast(l.offer(blob.Ref("junk")))
			w.every(w.fate, 40*time.Millisecond, func() bool {
				// It does no relaying itself, so its link has room for this.
				for _, s := range l.node.process.sockets() {
					s.far.deliver(stripe)
					s.far.deliver(forNext)
					s.far.deliver(&wire.Want{Commitment: blob.Commitment(), Form: wire.Relayed, Ingress: i})
					s.far.deliver(&wire.Want{Commitment: smallBallast()[previous].Commitment(), Form: wire.Relayed, Ingress: previous})
					// It spreads for the first round that is its own, whether or not that will ever be open.
					height := w.witness.height + 1
					m := wire.Label{Height: height, Round: slices.Index(w.witness.order(height), i), Row: row.Ref(), Root: shardRoot}
					m.Signature = w.chain.Sign(l.node.key, "label", blobs.Claim(m))
					if first, end := layout.Owned(s.far.owner.node.id); first < end {
						s.far.deliver(&wire.Shard{Label: m, Fragment: shards[first]})
					}
				}
				return true
			})
		}
		if backlog := w.worstBacklog(8 * time.Second); backlog > 3*time.Second {
			t.Errorf("an honest validator had %s of sending to do", backlog)
		}
		w.calm()
	})
}

func TestAFollowerThatKeepsAskingIsNotFedAgainAndAgain(t *testing.T) {
	s := plain(1, 4, 1)
	s.load, s.blobSize, s.liars[4] = 0.8, chain.MaxBlobSize, []string{}
	stage(t, s, func(w *world) {
		w.run(2 * time.Second)
		l := w.plot.liars[0]
		w.every(w.fate, 2*time.Millisecond, func() bool {
			l.broadcast(&wire.Follow{Feed: true, Height: l.tip().Height})
			return true
		})
		if backlog := w.worstBacklog(3 * time.Second); backlog > time.Second {
			t.Errorf("a validator had %s of sending to do", backlog)
		}
	})
}

// The liars ask every node for old blocks, far faster than a link can carry them.
func TestFollowersThatSyncWithoutEndLeaveTheUplinkToTheChain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := plain(1, 4, 3)
	s.load, s.blobSize, s.codec = 0.8, chain.MaxBlobSize, false
	for id := 4; id < 7; id++ {
		s.liars[id] = []string{}
	}
	stage(t, s, func(w *world) {
		w.run(4 * time.Second)
		w.every(w.fate, 100*time.Millisecond, func() bool {
			for _, l := range w.plot.liars {
				l.broadcast(&wire.SyncRequest{From: 1, Count: wire.MaxSyncBlocks})
			}
			return true
		})
		// The simulator sends a reply in one piece, and four may be read at once.
		if backlog := w.worstBacklog(4 * time.Second); backlog > time.Second {
			t.Errorf("a validator had %s of sending to do", backlog)
		}
	})
}

// Each vote that is later than the last costs a signature check on the replica's one goroutine.
func TestAMessageStuffedWithOneValidatorsVotesGetsItsSenderBanned(t *testing.T) {
	s := plain(1, 4, 0)
	s.liars[0] = []string{}
	stage(t, s, func(w *world) {
		w.run(2 * time.Second)
		l, stuffed := w.plot.liars[0], &wire.Votes{}
		for round := range wire.MaxVotes {
			stuffed.Votes = append(stuffed.Votes, l.sign(chain.Position{Height: 1000, Round: round, Step: chain.Prevote}, chain.Hash{}))
		}
		l.broadcast(stuffed)
		w.calm()
	}, "ban")
}

func TestAFollowerThatWithholdsLosesTheValidatorsOnePlace(t *testing.T) {
	s := plain(1, 1, 5)
	s.liars[1] = []string{"withheld feed"}
	stage(t, s, func(w *world) {
		validator, liar, honest := w.nodes[0], w.nodes[1], w.nodes[2:]
		w.run(time.Second)
		for _, n := range honest {
			n.contacts = []wire.Contact{validator.contact}
			n.process.kill(3 * time.Second)
		}
		w.run(8 * time.Second)
		if upstream := liar.process.replica.Status().Upstream; upstream != validator.contact.Name {
			t.Fatalf("the liar follows %q", upstream)
		}
		w.run(30 * time.Second)
		validatorsChild := func(n *node) bool { return n.process.replica.Status().Upstream == validator.contact.Name }
		if !slices.ContainsFunc(honest, validatorsChild) {
			t.Error("the liar has kept its place")
		}
	})
}

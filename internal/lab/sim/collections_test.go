package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

// The next height's proposer fetches ahead for as long as a stall lasts. A liar offers it a post, sends all but
// one of the stripes, withdraws the offer, and delivers the whole blob, so that it is never late.
func TestUnfinishedStripesTakeBoundedMemoryInAStall(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	s := onLimitedMachines(16, 0)
	s.retention, s.liars[15] = time.Hour, []string{}
	play(s, nil, func(w *world) {
		w.clients.quiet = true
		l := w.nodes[15].liar
		for _, n := range w.nodes {
			n.contact.Region = "east"
		}
		l.node.contact.Region = "west"
		w.run(3 * time.Second)

		// Six validators stop just after a commit. The proposers of the next two heights are not among them.
		var proposer, victim *node
		for proposer == nil || proposer == l.node || victim == l.node {
			height := w.witness.height
			w.until("a commit", func() bool { return w.witness.height > height })
			w.run(300 * time.Millisecond)
			proposer, victim = w.nodes[w.witness.order(height+2).Proposer(0)], w.nodes[w.witness.order(height+3).Proposer(0)]
		}
		relays := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == proposer || n == victim || n == l.node })
		for _, n := range relays[:6] {
			n.process.kill(time.Hour)
		}
		relays = append(relays[6:], victim, proposer)

		offered, turn := map[chain.Hash]chain.Blob{}, 0
		offer := func() {
			var refs []chain.BlobRef
			for range w.maxBlobs {
				blob := chaintest.Blob(w.fate.bytes(chain.MaxBlobSize))
				offered[blob.Commitment()], refs = blob, append(refs, blob.Ref("junk"))
			}
			tip, _ := w.witness.anchor(w.witness.height)
			signed := w.chain.SignPost(l.node.key, nil, refs, w.chain.ElapsedAt(tip, l.node.process.Clock())-time.Second)
			l.send(victim, &wire.Offer{First: true, Posts: []wire.Offered{{Signed: signed, Pushes: true}}})
		}
		w.meter.onFrame = func(from, to *node, f *frame) {
			want, ok := f.message.(*wire.Want)
			if !ok || from != victim || to != l.node || offered[want.Commitment].Size() == 0 {
				return
			}
			blob := offered[want.Commitment]
			delete(offered, want.Commitment)
			code := shard.ForStripes(blob.Size())
			root, fragments := code.Split(blob)
			for _, f := range fragments[:code.Needed-1] {
				turn++
				l.send(relays[turn%len(relays)], &wire.Stripe{For: victim.id, Piece: wire.Piece{Commitment: blob.Commitment(), Form: wire.Relayed, Root: root, Fragment: f}})
			}
			if len(offered) == 0 {
				offer()
			}
			w.after(10*time.Millisecond, func() { l.send(victim, &wire.Blob{Blob: blob}) })
		}
		w.run(2 * time.Second)
		offer()
		for seconds := 1; seconds <= 120; seconds++ {
			for deadline := w.now + time.Second; w.step(deadline); { // Unlike run, this goes on after the simulator's own limit has failed.
			}
			if seconds%20 == 0 {
				t.Logf("after %3d s of the stall %s holds %d MiB", seconds, victim, victim.process.replica.Status().StreamBytes>>20)
			}
		}
		if held := victim.process.replica.Status().StreamBytes; held > streamBudget(w.maxBlobs) {
			t.Errorf("%d MiB is over the simulator's limit of %d MiB", held>>20, streamBudget(w.maxBlobs)>>20)
		}
	})
}

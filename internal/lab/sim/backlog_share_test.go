package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// rollupGap is three quarters of the modest namespace's share.
const rollupGap = 667 * time.Millisecond

// backlogStage is a rollup among seven validators and three followers, the second of which floods the commons.
type backlogStage struct {
	*rollup
	t      *testing.T
	floods []*rollup
}

func atNode(n *node) func(int) *node { return func(int) *node { return n } }

// outage takes the quorum away for a time, and judges every post half a minute after it.
func (b *backlogStage) outage(length time.Duration) {
	w := b.world
	w.run(3 * time.Second)
	for _, n := range w.nodes[:3] {
		n.process.pause(length)
	}
	w.run(length)
	b.judge(w.now + 2*time.Second)
}

func (b *backlogStage) judge(timely time.Duration) {
	b.world.run(30 * time.Second)
	b.promised(timely, b.floods...).check(b.t)
}

// flood has the greedy writer post to a node.
func (b *backlogStage) flood(n *node, gap time.Duration) {
	f := newRollup(b.crowd, greedyWriter, greedyNamespace)
	f.postSteadily(gap, atNode(n))
	b.floods = append(b.floods, f)
}

func TestNoPostOfABacklogIsPassedOver(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const outage = 41 * time.Second
	for name, c := range map[string]struct {
		edit   func(*scenario)
		script func(b *backlogStage, w *world)
	}{
		"it waits in a frozen node's sockets": {script: func(b *backlogStage, w *world) {
			b.postSteadily(rollupGap, func(post int) *node { return w.nodes[[]int{0, 7, 7}[post%3]] })
			b.outage(outage)
		}},
		"its node restarts": {script: func(b *backlogStage, w *world) {
			b.postSteadily(rollupGap, atNode(w.nodes[7]))
			w.after(33*time.Second, func() { w.nodes[7].process.kill(time.Second) })
			b.outage(outage)
		}},
		"it moves to another node": {script: func(b *backlogStage, w *world) {
			entry := w.nodes[7]
			b.postSteadily(rollupGap, func(int) *node { return entry })
			w.after(33*time.Second, func() { entry = w.nodes[9] })
			b.outage(outage)
		}},
		"a liar calls it a flood, and shows all that it has ever signed": {func(s *scenario) { s.liars[6] = []string{} }, func(b *backlogStage, w *world) {
			b.postSteadily(rollupGap, atNode(w.nodes[7]))
			w.every(w.fate, time.Second, func() bool {
				proof := &wire.FloodProof{}
				for _, p := range b.posts {
					proof.Posts = append(proof.Posts, p.SignedPost, p.SignedPost)
				}
				proof.Posts = proof.Posts[max(0, len(proof.Posts)-wire.MaxProofBlobs):]
				w.nodes[6].liar.broadcast(proof)
				w.nodes[6].liar.broadcast(&wire.Floods{Floods: []wire.Flood{{Namespace: modestNamespace, Blobs: 1000}}})
				return true
			})
			b.outage(outage)
		}},
		"the retention is short": {func(s *scenario) { s.retention = 30 * time.Second }, func(b *backlogStage, w *world) {
			b.postSteadily(rollupGap, atNode(w.nodes[7]))
			b.outage(outage)
		}},
		"a flood also trickles in at its node": {script: func(b *backlogStage, w *world) {
			b.postSteadily(rollupGap, atNode(w.nodes[7]))
			b.flood(w.nodes[9], 280*time.Millisecond)
			b.flood(w.nodes[7], 1850*time.Millisecond)
			b.outage(120 * time.Second)
		}},
		"a flood is spread, and has the tokens of an earlier outage": {script: func(b *backlogStage, w *world) {
			b.outage(200 * time.Second)
			w.run(90 * time.Second)
			b.postSteadily(rollupGap, atNode(w.nodes[7]))
			for _, n := range w.nodes[3:] {
				b.flood(n, 1400*time.Millisecond)
			}
			b.outage(60 * time.Second)
		}},
		"a flood is larger than outages that add up to over five minutes": {func(s *scenario) { s.retention = time.Hour }, func(b *backlogStage, w *world) {
			for _, n := range w.nodes[:3] {
				n.process.pause(280 * time.Second)
			}
			w.run(283 * time.Second)
			b.postSteadily(rollupGap, atNode(w.nodes[7]))
			b.flood(w.nodes[9], 120*time.Millisecond)
			b.outage(60 * time.Second)
		}},
		"other rollups burst, with no outage": {script: func(b *backlogStage, w *world) {
			registry := w.chain.FirstRegistry.Without(greedyNamespace)
			for i := range 20 {
				b.floods = append(b.floods, newRollup(b.crowd, greedyWriter, chain.Namespace(fmt.Sprint("other-", i))))
				registry = registry.With(chain.Registration{Name: b.floods[i].name, Writers: []chain.PublicKey{greedyWriter.Public()}, Share: 150_000})
			}
			w.enact(w.chain.SignRegistry(w.chain.OperatorKey, registry))
			w.run(5 * time.Second)
			b.postSteadily(rollupGap, atNode(w.nodes[7]))
			began := w.now
			for i, f := range b.floods {
				for range 2*w.maxBlobs - 1 {
					f.post(atNode(w.nodes[i%7]))
				}
				f.postSteadily(2*time.Second, atNode(w.nodes[i%7]))
			}
			w.run(70 * time.Second)
			b.judge(began)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := plain(1, 7, 3)
			if s.shares, s.latency = true, 100*time.Millisecond; c.edit != nil {
				c.edit(&s)
			}
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				w.run(3 * time.Second)
				crowd := newCrowd(w, time.Hour)
				crowd.repeat(1, func() { crowd.postInNewName(w.nodes[8]) })
				c.script(&backlogStage{rollup: newRollup(crowd, modestWriter, modestNamespace), t: t}, w)
			})
		})
	}
}

// A signature is valid for 30 s. Those of the second outage are dated by the block before it, so they end while its backlog drains.
func TestNoPostIsPassedOverBecauseItsSignatureEndsWhileItWaits(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := plain(1, 7, 3)
	s.shares, s.latency, s.retention = true, 100*time.Millisecond, time.Minute
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		w.run(3 * time.Second)
		crowd := newCrowd(w, time.Hour)
		crowd.repeat(1, func() { crowd.postInNewName(w.nodes[8]) })
		r := newRollup(crowd, modestWriter, modestNamespace)
		r.postSteadily(520*time.Millisecond, atNode(w.nodes[7]))
		for _, outage := range []struct{ after, length time.Duration }{{3 * time.Second, 16 * time.Second}, {4 * time.Second, 24 * time.Second}} {
			w.run(outage.after)
			for _, n := range w.nodes[:3] {
				n.process.pause(outage.length)
			}
			w.run(outage.length)
		}
		timely := w.now + 2*time.Second
		w.run(30 * time.Second)
		if v := r.promised(timely); v.breached > 0 {
			t.Errorf("a post was left out: %v", v)
		}
	})
}

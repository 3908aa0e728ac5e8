package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// These tests are of other clients' posts that use up a follower's budget at its gateways, beside a rollup that keeps within its share.

// withManySlots has the blocks that docs/streams.md suggests.
func withManySlots(followers int) scenario {
	s := onLimitedMachines(4, followers)
	s.version, s.maxBlobs, s.blockBytes, s.retention, s.latency = chain.CurrentVersion, 256, 768<<10, time.Hour, 2*time.Millisecond
	s.registered = []chain.Registration{{Name: modestNamespace, Writers: []chain.PublicKey{modestWriter.Public()}, Share: 2 * chain.BlobPerSecond}}
	return s
}

// postUntil posts a blob at a node, and again a second after each refusal, until it is saved or the time is up.
func (w *world) postUntil(until time.Duration, n *node, ns chain.Namespace, blob chain.Blob, saved func()) {
	n.process.do(func() {
		n.process.replica.Submit(pool.Request{Namespace: ns, Blobs: []chain.Blob{blob}}, func(_ []chain.Receipt, err error) {
			if w.now >= until {
				return
			} else if err == nil {
				w.after(0, saved)
			} else {
				w.after(time.Second, func() { w.postUntil(until, n, ns, blob, saved) })
			}
		})
	})
}

// judgeRollup has the rollup post once a second at the followers in turn.
func (w *world) judgeRollup(t *testing.T, length time.Duration) {
	began, followers := w.now, w.nodes[len(w.powers):]
	r := newRollup(newCrowd(w, length), modestWriter, modestNamespace)
	r.postSteadily(time.Second, func(post int) *node { return followers[post%len(followers)] })
	w.run(length)
	v := r.promised(began)
	if t.Log(v); v.breached+v.refusals > 0 {
		t.Fail()
	}
	w.witness.audit = audit.New(w.chain.Genesis) // It has not been shown these posts.
}

func TestAFloodAtFollowersHoldsUpNoPostWithinItsShare(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const length, clientsEach = 15 * time.Second, 500
	stage(t, withManySlots(12), func(w *world) {
		w.clients.quiet = true
		w.run(5 * time.Second)
		until := w.now + length
		for _, n := range w.nodes[len(w.powers):] {
			var post func()
			post = func() { w.postUntil(until, n, "alpha", chaintest.Blob(w.fate.bytes(100)), post) }
			for range clientsEach {
				w.after(w.fate.between(0, time.Second), post)
			}
		}
		w.judgeRollup(t, length)
	})
}

func TestRecordsBehindAGapHoldUpNoOtherRollup(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const length, records = 60 * time.Second, 1024
	s := withManySlots(1)
	s.registered = append(s.registered, chain.Registration{Name: logNamespace, Writers: []chain.PublicKey{chaintest.Key("f000").Public()}, Share: chain.BlobPerSecond})
	s.records.isOrdered, s.pace = true, chain.Eager
	stage(t, s, func(w *world) {
		q := &sequencer{clients: w.clients, entries: w.nodes[len(w.powers):], isOrdered: true}
		q.quiet = true
		w.run(5 * time.Second)
		q.open()
		for i := range uint64(records) { // Record 1 never comes.
			w.postUntil(w.now+length, q.entries[0], logNamespace, chaintest.Blob(w.fate.bytes(100)).AsRecord(q.epoch, 2+i), func() { t.Error("a record has passed the gap") })
		}
		w.judgeRollup(t, length)
	})
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// postAndWait returns the receipt of a post at a node, and how long it took.
func postAndWait(t *testing.T, w *world, n *node, blob chain.Blob) (receipt chain.Receipt, wait time.Duration) {
	t.Helper()
	began, isAnswered := w.now, false
	n.process.do(func() {
		n.process.replica.Post("alpha", []chain.Blob{blob}, func(receipts []chain.Receipt, err error) {
			if isAnswered, wait = true, w.now-began; err != nil {
				t.Errorf("%s refuses a post: %v", n, err)
			} else {
				receipt = receipts[0]
			}
		})
	})
	w.until("the post is answered", func() bool { return isAnswered })
	return receipt, wait
}

// Blocks reach two followers 12 s late, which is beyond [timing.MaxLag]. One of the validators that could be their gateway withholds or lies.
func TestASlowFollowerAnswersPostsRepeatsAndReadsAtOnce(t *testing.T) {
	t.Parallel()
	for _, lies := range [][]string{nil, {"withheld feed"}, {"false commits"}} {
		s := plain(1, 4, 2)
		if s.version = chain.CurrentVersion; lies != nil {
			s.liars[0] = lies
		}
		stage(t, s, func(w *world) {
			entry, reader := w.nodes[4], w.nodes[5]
			w.renewContacts() // By chance the reader could know only the other follower.
			w.run(5 * time.Second)
			entry.blocksLate, reader.blocksLate = 12*time.Second, 12*time.Second
			var waits, reads []time.Duration
			furthest := uint64(0)
			for range 16 {
				blob := chaintest.Blob(w.fate.bytes(200))
				receipt, wait := postAndWait(t, w, entry, blob)
				furthest = max(furthest, receipt.Height-min(receipt.Height, entry.tip()))
				if again, took := postAndWait(t, w, entry, blob); again != receipt || took > 10*time.Millisecond {
					t.Errorf("the repeat of %+v got %+v after %v", receipt, again, took)
				}
				if status := entry.process.replica.Status(); receipt.Height > entry.tip()+1 && status.State == replica.Live {
					t.Errorf("at height %d, the follower is live although it has answered from %d", entry.tip(), receipt.Height)
				}
				began, p := w.now, reader.process
				p.do(func() { p.replica.Early().Seek(receipt.Height, time.Minute) })
				w.until("the reader has the header", func() bool { return p.blocks().Head().Height >= receipt.Height })
				var got chain.Blob
				p.do(func() {
					w.clients.readEarly(p, receipt.Commitment)
					p.replica.Early().Fetch(receipt.Height, receipt.Index, func(b chain.Blob) { got = b })
				})
				w.until("the reader has the blob", func() bool { return receipt.Matches(got) || p.tip() >= receipt.Height })
				waits, reads = append(waits, wait), append(reads, w.now-began)
			}
			t.Logf("with the lies %v: posts %v, reads %v, up to %d blocks behind", lies, figuresOf(waits), figuresOf(reads), furthest)
			within(t, "the longest wait", slices.Max(waits), 0, 2200*time.Millisecond)
			within(t, "the longest read", slices.Max(reads), 0, 800*time.Millisecond)
			if furthest <= timing.MaxLag {
				t.Errorf("the follower was only %d blocks behind", furthest)
			}
		}, "early receipt", "blob fetched for a reader")
	}
}

// Its only peer passes certificates on, but has none of their blocks, and so cannot say that a store has them.
func TestAFollowerBehindASlowOneGetsEachHeaderABlockLater(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 2)
	s.version = chain.CurrentVersion
	stage(t, s, func(w *world) {
		entry, reader := w.nodes[4], w.nodes[5]
		w.renewContacts()
		reader.contacts, w.clients.quiet = []wire.Contact{entry.contact}, true
		w.run(5 * time.Second)
		entry.blocksLate, reader.blocksLate = 12*time.Second, 12*time.Second
		w.postSteadily(2, 30, []*node{entry}) // These keep its head moving.
		w.postSteadily(2, 30, w.validators())
		w.run(3 * time.Second)
		for range 8 {
			w.run(w.interval)
			began, height, p := w.now, w.witness.height, reader.process
			p.do(func() { p.replica.Early().Seek(height, time.Minute) })
			w.until("the reader has the header", func() bool { return p.blocks().Head().Height >= height })
			within(t, "the wait for a header", w.now-began, 0, 2*w.interval)
			if entry.tip() >= height {
				t.Errorf("its peer has block %d", height)
			}
		}
	})
}

// The power could be cut at any moment, so a receipt must not come while every node is still writing its block.
func TestSomeStoreHasTheBlockOfEveryReceipt(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{time.Millisecond, 8 * time.Millisecond, 30 * time.Millisecond} {
		s := onLimitedMachines(4, 2)
		s.version, s.pace, s.blobSize = chain.CurrentVersion, chain.Eager, 200
		stage(t, s, func(w *world) {
			w.clients.quiet = true
			w.run(3 * time.Second)
			for _, n := range w.nodes {
				n.syncTime = syncTime
			}
			w.nodes[5].blocksLate = 3 * time.Second
			committedAt := map[uint64]time.Duration{}
			w.watcher = func(n *node, e replica.Event) {
				at, isStored := committedAt[e.Height]
				switch now := n.process.ownTime(); {
				case e.Kind == replica.Committed && (!isStored || now < at):
					committedAt[e.Height] = now
				case e.Kind == replica.Certified && (!isStored || now < at):
					t.Errorf("%s gives the receipts of block %d, and no disk has it yet", n, e.Height)
				}
			}
			var waits [2][]time.Duration
			for i := range 40 {
				_, wait := postAndWait(t, w, w.nodes[4+i%2], chaintest.Blob(w.fate.bytes(200)))
				waits[i%2] = append(waits[i%2], wait)
				w.run(300 * time.Millisecond)
			}
			t.Logf("with fsyncs of %v: posts %v at a prompt follower, and %v at a slow one", syncTime, figuresOf(waits[0]), figuresOf(waits[1]))
		}, replica.Certified.String())
	}
}

// A follower cannot judge posts by a registry that it lacks, so no header that changes one is its head.
func TestAHeaderThatChangesTheRulesWaitsForItsBlock(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.version, s.registryChanges, s.blocksLate, s.stormLength, s.faults = chain.CurrentVersion, true, 3*time.Second, 40*time.Second, []string{"reconnect"}
	s.faultGap = time.Hour
	stage(t, s, func(w *world) {
		w.observer = func(e replica.Event) {
			if e.Kind != replica.Certified {
				return
			}
			if h := e.Ahead.At(e.Height).Header(); h.Registry.IsPending() || h.Registry.InForce != w.nodes[4].process.replica.Status().Registry.Hash() {
				t.Errorf("header %d is the head, under another registry than the follower's", h.Height)
			}
		}
		w.storm()
	}, "fault: slow followers", "early receipt", replica.RegistryChanged.String())
}

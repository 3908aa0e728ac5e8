package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

func setLowDisk(low bool, nodes ...*node) {
	for _, n := range nodes {
		n.lowDisk = low
	}
}

// blobsIn runs for a while, and returns how many blocks and blobs were committed.
func (w *world) blobsIn(d time.Duration) (blocks uint64, blobs int) {
	from := w.witness.height
	w.run(d)
	for height := from + 1; height <= w.witness.height; height++ {
		blobs += len(w.witness.headers[height].Blobs)
	}
	return w.witness.height - from, blobs
}

// wantNoRoom demands that a node refuses a post at once, and says why.
func (w *world) wantNoRoom(n *node) {
	var refusal error
	n.process.do(func() {
		n.process.replica.Post("a", []chain.Blob{chaintest.Blob([]byte("refused"))}, func(_ []chain.Receipt, err error) { refusal = err })
	})
	if w.run(20 * time.Millisecond); !errors.Is(refusal, replica.ErrNoRoom) || n.process.replica.Status().NoRoom == "" {
		w.fail("%s answers a post with %v, and its status says %q", n, refusal, n.process.replica.Status().NoRoom)
	}
}

func TestPostsStopOnceAThirdOfTheDisksAreNearlyFullAndResumeWithRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		s := plain(1, 7, 12)
		s.pace = pace
		stage(t, s, func(w *world) {
			w.clients.shunned = w.nodes[18] // Or the refused posts could fill its queue when they are tried again.
			w.run(5 * time.Second)
			setLowDisk(true, w.nodes[0], w.nodes[1], w.nodes[7])
			for _, n := range []*node{w.nodes[0], w.nodes[7], w.nodes[8]} {
				w.save(n, chaintest.Blob([]byte(n.String())))
			}

			setLowDisk(true, w.nodes[2])
			w.run(3 * time.Second)
			if waiting := len(w.clients.waiting); waiting > 0 {
				t.Errorf("%s: %d clients are left waiting", pace, waiting)
			}
			if blocks, blobs := w.blobsIn(20 * time.Second); blocks < 19 || blobs > 0 {
				t.Errorf("%s: %d blocks with %d blobs in 20 s", pace, blocks, blobs)
			}
			for _, n := range w.nodes {
				w.wantNoRoom(n)
			}

			setLowDisk(false, w.nodes[0])
			w.run(time.Second)
			w.save(w.nodes[18], chaintest.Blob([]byte("afterwards")))
			w.calm()
		})
	}
}

func TestOneNearlyFullDiskStopsPostsOnlyWhileTheQuorumNeedsIt(t *testing.T) {
	stage(t, plain(1, 4, 1), func(w *world) {
		w.run(3 * time.Second)
		setLowDisk(true, w.nodes[0])
		w.save(w.nodes[0], chaintest.Blob([]byte("before")))
		w.nodes[1].process.kill(30 * time.Second)
		w.run(15 * time.Second)
		w.wantNoRoom(w.nodes[2])
		w.wantNoRoom(w.nodes[4])
		w.run(25 * time.Second)
		w.save(w.nodes[4], chaintest.Blob([]byte("afterwards")))
		w.calm()
	})
}

func TestALyingProposerCannotFillDisksThatAreNearlyFull(t *testing.T) {
	s := plain(1, 4, 0)
	s.liars[0] = []string{}
	ownCargo := func(l *liar, m wire.Message) wire.Message {
		return l.reseal(m, func(h *chain.Header) {
			blob := chaintest.Blob(l.bytes(100))
			h.Blobs = []chain.BlobRef{blob.Ref("a")}
			l.meddle(h.Blobs...)
			l.hand(blob)
		})
	}
	stage(t, s, func(w *world) {
		w.nodes[0].liar.script = ownCargo
		w.clients.quiet = true
		if _, blobs := w.blobsIn(20 * time.Second); blobs == 0 {
			t.Error("the liar's blobs are not committed even while there is room")
		}
		setLowDisk(true, w.nodes[1], w.nodes[2])
		w.run(3 * time.Second)
		if blocks, blobs := w.blobsIn(time.Minute); blocks < 50 || blobs > 0 {
			t.Errorf("%d blocks with %d blobs in a minute", blocks, blobs)
		}
	})
}

// changeRegistry has the operator sign an edit of the registry, and runs until it is in force.
func (w *world) changeRegistry(entry *node, edit func(*chain.Registry)) {
	edited := *entry.process.replica.Status().Registry
	edit(&edited)
	next := w.chain.SignRegistry(w.chain.OperatorKey, edited)
	w.witness.audit.Observe(audit.Registry{Registry: *next})
	entry.process.do(func() {
		entry.process.replica.Post(chain.RegistryNamespace, []chain.Blob{chaintest.Blob(next.Append(nil))}, func(_ []chain.Receipt, err error) {
			if err != nil {
				w.fail("%s refused a change: %v", entry, err)
			}
		})
	})
	w.until("the change is in force", func() bool { return entry.process.replica.Status().Registry.Sequence == next.Sequence })
}

// The chain is launched with a wrong year. Its disks fill during the pause, and the operator ends that.
func TestOnlyTheOperatorEndsAPauseAlsoWhenTheDisksAreNearlyFull(t *testing.T) {
	s := plain(1, 4, 1)
	s.retention = 20 * time.Second
	s.liars[0] = []string{}
	endPause := func(l *liar, m wire.Message) wire.Message {
		seal, ok := m.(*wire.Seal)
		if !ok || !l.isOwn(seal.Statement) || seal.Header.Pause == 0 {
			return m
		}
		if _, changes := seal.Header.RegistryChange(); !changes {
			return m
		}
		l.world.coverage["lie: no pause"]++
		h := *seal.Header
		h.Pause = 0
		return &wire.Seal{Statement: l.sign(seal.Statement.Position, chain.SealDigest(&h, nil)), Header: &h}
	}
	stage(t, s, func(w *world) {
		follower := w.nodes[4]
		w.nodes[0].liar.script = endPause
		for _, n := range w.nodes {
			n.stepClock(365 * day)
		}
		w.run(3 * time.Second)
		saved := w.save(follower, chaintest.Blob([]byte("misdated")))[0]
		for _, n := range w.nodes {
			n.misdate(0)
		}
		w.clients.quiet = true
		w.run(20 * time.Second)
		setLowDisk(true, w.nodes...)
		w.run(3 * time.Second)
		for range 8 { // The liar gets turns with a change to carry.
			w.changeRegistry(follower, func(*chain.Registry) {})
		}
		if b := follower.process.store.Bounds(); b.Earliest > 1 || b.Tip.Pause < 364*day || saved.ExpiresAt.Std().Sub(w.clock()) < 364*day {
			t.Errorf("a receipt runs until %s, and the store holds %+v", saved.ExpiresAt, b)
		}

		w.changeRegistry(follower, func(r *chain.Registry) { r.EndsPause = true })
		w.run(2 * s.retention)
		if b := follower.process.store.Bounds(); b.Earliest <= saved.Height {
			t.Errorf("the operator has ended the pause, and the store holds %+v", b)
		}
	}, "block time set back", "lie: no pause")
}

// The follower's upstream and all its gateways are liars.
func TestLiarsThatClaimFullDisksStopNoPost(t *testing.T) {
	s := plain(1, 10, 1)
	s.liars = map[int][]string{0: {}, 1: {}, 2: {}}
	stage(t, s, func(w *world) {
		follower := w.nodes[10]
		follower.preferFirst(3)
		w.clients.quiet = true
		for _, n := range w.nodes[:3] {
			n.liar.script = func(_ *liar, m wire.Message) wire.Message {
				if beat, ok := m.(*wire.Heartbeat); ok {
					lie := *beat
					lie.LowDisk, lie.NoRoom = true, true
					return &lie
				}
				return m
			}
		}
		w.run(time.Second)
		w.until("the follower believes them", func() bool { return follower.up() && follower.process.replica.Status().NoRoom != "" })
		refusing := 0
		for range 60 {
			if w.run(time.Second); follower.process.replica.Status().NoRoom != "" {
				refusing++
			}
		}
		if t.Logf("the follower refused posts for %d s of a minute", refusing); refusing > 10 {
			t.Error("that is too long")
		}
		for _, n := range []*node{follower, w.nodes[5]} {
			w.save(n, chaintest.Blob([]byte(n.String())))
		}
	})
}

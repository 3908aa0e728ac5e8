package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// TestSeedsThatChangeTheCharter plays the seeds from [charterSeeds] on. TestReplay takes them too.
func TestSeedsThatChangeTheCharter(t *testing.T) {
	count := max(uint64(len(reforms)), *seedCount/10)
	if testing.Short() {
		count = 2
	}
	s := runSeeds(t, count, func(i uint64) uint64 { return charterSeeds + nthSeed(i) })
	if t.Log(s); plainVersion == chain.CurrentVersion {
		mustReach(t, s, "the version was raised")
	}
}

func TestSeedsWithHardFaultsAtABoundary(t *testing.T) {
	count := max(10, *seedCount/20)
	if testing.Short() {
		count = 1
	}
	t.Log(runSeeds(t, count, func(i uint64) uint64 { return hardCharterSeeds + nthSeed(i) }))
}

// reforming returns a healthy network whose charter a script changes. Blocks come fast, since a change takes many.
func reforming(seed uint64, reform string, followers int) scenario {
	s := plain(seed, 4, followers)
	s.reforms, s.interval, s.latency, s.load, s.codec = []string{reform}, 200*time.Millisecond, 2*time.Millisecond, 0.1, false
	return s
}

// announce has the scenario's reform approved, and returns its charter once that is pending.
func (w *world) announce() *chain.Charter {
	before := w.chain.NewestCharter()
	w.assembly.convene(w.reforms[0])
	w.until("a charter is announced", func() bool { return w.chain.NewestCharter() != before })
	w.assembly.planned = nil
	return w.chain.NewestCharter()
}

func TestAQuorumThatLosesItsPowerAtEachHeightNearABoundary(t *testing.T) {
	nearABoundary(t, func(w *world, _ *node) { w.blackout() })
}

func TestAValidatorThatLosesItsDiskAtEachHeightNearABoundary(t *testing.T) {
	for _, kind := range []audit.Disk{audit.EmptyDisk, audit.OldDisk} {
		t.Run(string(kind), func(t *testing.T) {
			nearABoundary(t, func(w *world, member *node) { w.loseDisk(member.process, kind) })
		})
	}
}

// nearABoundary strikes at each height from two below a new set's first to one above. The member is one of that set, with a backup from before its announcement.
func nearABoundary(t *testing.T, strike func(w *world, member *node)) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for offset := range uint64(4) {
		for _, reform := range []string{"all replaced", "reordered"} {
			stage(t, reforming(offset, reform, 4), func(w *world) {
				w.awaitHeight(2)
				for _, n := range w.nodes {
					n.backup = synced(n.disk)
				}
				next := w.announce()
				w.until("the boundary is near", func() bool { return w.witness.height+2 >= next.From+offset })
				strike(w, w.member(next.From, 0))
				w.awaitHeight(next.From + 4)
				w.calm()
			})
		}
	}
}

func TestANewSetBeginsWithOnlyAQuorumUp(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "all replaced", 4), func(w *world) {
		next := w.announce()
		absent := w.member(next.From, 1)
		absent.left = true
		absent.process.kill(0)
		w.awaitHeight(next.From + 2)
		if gap := w.witness.headers[next.From].Time.Sub(w.witness.headers[next.From-1].Time); gap > 2*time.Second {
			t.Errorf("the boundary has taken %s", gap)
		}
	})
}

func TestBlocksAreNoSlowerAfterABoundary(t *testing.T) {
	t.Parallel()
	s := reforming(1, "all replaced", 4)
	s.interval, s.latency = time.Second, 100*time.Millisecond
	stage(t, s, func(w *world) {
		took := map[uint64]time.Duration{} // from its date to its first commit
		w.observer = func(e replica.Event) {
			if e.Kind == replica.Committed && took[e.Height] == 0 {
				took[e.Height] = w.clock().Sub(e.Header.Time.Std())
			}
		}
		for _, n := range w.nodes {
			n.skew, n.contact.Region = 0, n.String() // The new validators are as far apart as the old.
		}
		first := w.announce().From
		w.awaitHeight(first + 5)
		if before, after := max(took[first-3], took[first-2]), min(took[first+3], took[first+4]); after > before+s.latency/2 {
			t.Errorf("a block took %s before it, and %s after", before, after)
		}
	})
}

func TestNoCharterIsAnnouncedForANewcomerThatIsDown(t *testing.T) {
	t.Parallel()
	stage(t, reforming(1, "one added", 1), func(w *world) {
		w.awaitHeight(2)
		w.assembly.convene("one added")
		newcomer := w.nodes[4]
		newcomer.left = true
		newcomer.process.kill(0)
		if w.awaitHeight(40); w.chain.NewestCharter().Number > 0 {
			t.Fatal("it is announced")
		}
		newcomer.left = false
		newcomer.start(nil)
		w.until("it is announced", func() bool { return w.chain.NewestCharter().Number > 0 })
	})
}

func TestALiarAnnouncesNoCharterOfItsOwn(t *testing.T) {
	t.Parallel()
	s := reforming(1, "unchanged", 0)
	s.liars[0] = []string{}
	stage(t, s, func(w *world) {
		draft := w.chain.Propose(0)
		draft.Validators = draft.Validators[:1]
		coup := w.chain.Approved(draft, w.chain.Anchor())
		coup.Approvals = coup.Approvals[:2]
		blob := must(coup.Blob())
		w.nodes[0].liar.script = func(l *liar, m wire.Message) wire.Message {
			forged, isSeal := l.reseal(m, func(h *chain.Header) {
				l.hand(blob)
				h.Blobs = []chain.BlobRef{blob.Ref(chain.CharterNamespace)}
			}).(*wire.Seal)
			if !isSeal || forged == m {
				return m
			}
			w.coverage["coup"]++
			h := forged.Header.Announcing(blob.Commitment())
			return &wire.Seal{Statement: l.sign(forged.Statement.Position, chain.SealDigest(h, nil)), Header: h}
		}
		if w.awaitHeight(20); w.chain.NewestCharter().Number > 0 {
			t.Error("it is announced")
		}
	}, "coup")
}

func TestANodeTenChartersBehindCatchesUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := reforming(1, "all replaced", 5)
	s.retention = 2 * time.Second
	stage(t, s, func(w *world) {
		w.awaitHeight(2)
		sleeper := w.nodes[0]
		sleeper.left = true
		sleeper.process.kill(0)
		for range 10 {
			w.awaitHeight(w.announce().From + 3)
		}
		sleeper.left = false
		w.calm()
	}, replica.FastForwarded.String())
}

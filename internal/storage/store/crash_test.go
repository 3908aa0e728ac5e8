package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

var smallSegments = Options{SegmentBytes: 12_000}

// promises is what a store has said so far, and so what must hold after a crash.
type promises struct {
	bounds   Bounds
	pending  uint64       // the tip that the call in progress leads to
	staged   []chain.Blob // synced, and not given up since
	backfill Span         // returned from Backfill
	damaged  bool         // the workload has broken a segment and not yet repaired it
}

// workload takes a store through every kind of write, and stops at the first error.
type workload struct {
	*history
	disk  *vfs.MemFS // beneath any injected faults
	fs    vfs.FS
	store *Store
	dice  *rand.Rand
	err   error

	mu       sync.Mutex
	promised promises
}

const workloadHeights = 130

func newWorkload(c *history, seed uint64, inject func(*workload, errorfs.Op) error) *workload {
	w := &workload{history: c, disk: vfs.NewCrashableMem(), dice: rand.New(rand.NewPCG(seed, 1))}
	w.fs = errorfs.Wrap(w.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if !isWrite(op) {
			return nil
		}
		return inject(w, op)
	}))
	return w
}

// do makes a call unless one has failed, and if it succeeds notes what it promised.
func (w *workload) do(call func() error, promise func(*promises)) {
	if w.err == nil {
		w.err = call()
	}
	if promise != nil {
		w.promise(promise)
	}
}

func (w *workload) promise(change func(*promises)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		change(&w.promised)
	}
}

func (w *workload) run() {
	w.reopen()
	steps := []func(){w.rounds, w.rounds, w.batch, w.batch, w.batch, w.reopen, w.fastForward, w.repair, w.flush}
	for w.err == nil && w.tip() < workloadHeights-50 {
		for _, i := range w.dice.Perm(len(steps)) {
			if w.err == nil && w.tip() < workloadHeights-20 {
				steps[i]()
				w.do(func() error { return w.store.Prune() }, nil)
			}
		}
	}
}

func (w *workload) tip() uint64 { return w.store.Bounds().Tip.Height }

func (w *workload) reopen() {
	w.do(func() (err error) {
		if w.store != nil {
			err = w.store.Close()
		}
		if err == nil {
			w.store, err = Open(w.fs, testDir, w.Genesis, smallSegments)
		}
		return err
	}, nil)
}

// flush has Pebble do now what it would do in the background on a longer chain.
func (w *workload) flush() {
	w.do(func() error { return errors.Join(w.store.index.DB.Flush(), w.store.Err()) }, nil)
}

func (w *workload) advance(to uint64, call func() error) {
	w.promise(func(p *promises) { p.pending = to })
	w.do(call, func(p *promises) { *p = promises{bounds: w.store.Bounds()} })
}

// rounds locks the next block, fails enough rounds to move its blobs, and commits it.
func (w *workload) rounds() {
	block := w.blocks[w.tip()+1]
	w.do(func() error { return w.store.stageRow(block.Blobs()...) }, nil)
	w.do(w.store.Sync, func(p *promises) { p.staged = block.Blobs() })
	for range w.dice.IntN(2 * garbageBlocks) {
		var losers []chain.Blob
		for range 2 * w.MaxBlobs {
			losers = append(losers, randomBlob(400))
		}
		w.do(func() error { return w.store.stageRow(losers...) }, nil)
		w.do(func() error { return w.store.keepRow(block.Blobs()...) }, nil)
	}
	if w.dice.IntN(3) == 0 {
		w.reopen()
	}
	w.advance(block.Header().Height, func() error { return w.store.Commit(block) })
}

func (w *workload) batch() {
	from := w.tip() + 1
	to := from + w.dice.Uint64N(18)
	w.advance(to, func() error { return w.store.Commit(w.span(from, to)...) })
}

func (w *workload) fastForward() {
	tip := w.tip()
	for _, low := range []uint64{tip + 5, tip + 1} {
		w.do(func() error { return w.store.Backfill(w.expired(low, low+3)) }, func(p *promises) { p.backfill = Span{Low: low, High: tip + 8} })
	}
	w.advance(tip+9, func() error { return w.store.FastForward(w.blocks[tip+9]) })
}

// repair loses the newest segment, and repairs every block.
func (w *workload) repair() {
	numbers, _ := w.store.segments.List()
	if len(numbers) == 0 {
		return
	}
	w.promise(func(p *promises) { p.damaged = true })
	w.do(func() error { return w.disk.Remove(w.store.segments.Path(slices.Max(numbers))) }, nil)
	for _, b := range w.span(w.store.Bounds().Kept, w.tip()) {
		w.do(func() error { return w.store.Repair(b) }, nil)
	}
	w.promise(func(p *promises) { p.damaged = false })
}

// keeps checks that a store opened on fs keeps the promises, and can go on.
func (c *history) keeps(t *testing.T, fs vfs.FS, p promises) {
	t.Helper()
	s := c.open(t, fs, smallSegments)
	defer s.Close()
	got := s.Bounds()
	tip, advanced := got.Tip.Height, got.Tip.Height != p.bounds.Tip.Height
	if advanced && tip != p.pending || got.Earliest < p.bounds.Earliest || got.Kept < p.bounds.Kept {
		t.Fatalf("bounds are %+v after %+v", got, p)
	}
	if len(p.staged) > 0 && !advanced {
		if _, staged := s.StagedRow(chaintest.Row("a", p.staged...).Ref()); !staged {
			t.Fatalf("a synced row is no longer staged at height %d", tip+1)
		}
	}
	if p.backfill.High > 0 && !advanced {
		if link, _, err := s.Missing(c.blocks[p.backfill.High+1].Header().Brief()); err != nil || link.Height >= p.backfill.Low {
			t.Fatalf("header %d is missing after %+v: %v", link.Height, p, err)
		}
	}
	if p.damaged {
		c.agrees(t, s, ErrDamaged)
		for _, b := range c.span(got.Kept, tip) {
			ok(t, s.Repair(b))
		}
	}
	c.agrees(t, s)
	c.commitTo(t, s, tip+1)
	ok(t, s.Prune())
	for height := s.Bounds().Kept; height <= tip+1; height++ {
		_, err := s.Blobs(height)
		ok(t, err)
	}
}

// unlinksOnly is a power cut that loses all unsynced data, but after which the
// unlinked segments stay away. A real disk may do that; CrashClone never does.
func unlinksOnly(disk *vfs.MemFS) (after vfs.FS, differs bool) {
	after = disk.CrashClone(vfs.CrashCloneCfg{})
	dir := disk.PathJoin(testDir, "blobs")
	names, _ := after.List(dir) // There is none at first.
	for _, name := range names {
		if _, err := disk.Stat(disk.PathJoin(dir, name)); err != nil {
			differs = after.Remove(disk.PathJoin(dir, name)) == nil
		}
	}
	return after, differs
}

func TestAPowerCutAtEveryWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for seed := range uint64(crashSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			type cut struct {
				fs       vfs.FS
				promised promises
			}
			c, model, random, cuts := newHistory(seed), newHistory(seed), rand.New(rand.NewPCG(seed, 2)), 0
			c.grow(workloadHeights)
			model.grow(workloadHeights)
			var failure error
			for cut := range oldhomes.Paced(func(emit func(cut)) {
				w := newWorkload(c, seed, func(w *workload, _ errorfs.Op) error {
					w.mu.Lock()
					defer w.mu.Unlock()
					var disks []vfs.FS
					for _, percent := range []int{0, 1 + random.IntN(100)} {
						disks = append(disks, w.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
					}
					if fs, differs := unlinksOnly(w.disk); differs {
						disks = append(disks, fs)
					}
					for _, fs := range disks {
						if cuts++; (cuts-1)%faultStride == 0 {
							emit(cut{fs, w.promised})
						}
					}
					return nil
				})
				w.run()
				failure = errors.Join(w.err, w.store.Close())
			}) {
				model.keeps(t, cut.fs, cut.promised)
			}
			ok(t, failure)
			t.Log(cuts, "power cuts")
		})
	}
}

func TestAFailureOfEveryWrite(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := newHistory(1)
	c.grow(workloadHeights)
	for failing := int32(1); ; failing += faultStride {
		var writes atomic.Int32
		w := newWorkload(c, 1, func(*workload, errorfs.Op) error {
			if writes.Add(1) == failing {
				return syscall.ENOSPC
			}
			return nil
		})
		w.run()
		if w.store != nil {
			if w.err != nil && w.store.Stage(c.blob(1)) == nil {
				t.Fatalf("the store went on after %v", w.err)
			}
			w.err = errors.Join(w.err, w.store.Close(), w.store.Err())
		}
		if writes.Load() < failing {
			ok(t, w.err)
			t.Log(failing-1, "failures")
			return
		}
		if !errors.Is(w.err, syscall.ENOSPC) || errors.Is(w.err, ErrCorrupt) || !strings.Contains(w.err.Error(), "disk") {
			t.Fatalf("write %d failed, and the store said %v", failing, w.err)
		}
		// The operator frees some space, with a reboot or without.
		var fs vfs.FS = w.disk
		if failing%2 == 0 {
			fs = w.disk.CrashClone(vfs.CrashCloneCfg{})
		}
		c.keeps(t, fs, w.promised)
	}
}

func TestAWriterThatWaitsForCompactionsHearsOfTheirFailure(t *testing.T) {
	var compacting atomic.Bool
	failNow := make(chan bool)
	c, fs := newHistory(1), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".sst") && compacting.Load() {
			<-failNow
			return syscall.EIO
		}
		return nil
	}))
	s := c.open(t, fs, Options{Archive: true}) // Its commits read no table.
	compacting.Store(true)
	for s.index.DB.Metrics().Levels[0].Sublevels < indexdb.MaxSublevels {
		ok(t, errors.Join(s.Commit(c.add(0, c.blob(8))), s.index.DB.Flush()))
	}
	time.AfterFunc(50*time.Millisecond, func() { close(failNow) })
	fails(t, s.Commit(c.add(0)), syscall.EIO)
}

func TestStagedBlobsAreDurableOnceFoundAgain(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s, blob := c.open(t, fs, Options{}), c.blob(100)
	ok(t, errors.Join(s.Stage(blob), s.Close())) // As if killed before the fsync.
	ok(t, c.open(t, fs, Options{}).Commit(c.add(0, blob)))
	if got := slices.Collect(maps.Values(files(t, fs, testDir, segfile.SegmentSuffix))); !slices.Equal(got, []int64{segfile.RecordHeadSize + 100}) {
		t.Errorf("the segments have sizes %v", got)
	}
	c.agrees(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}))
}

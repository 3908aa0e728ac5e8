package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

func contents(t testing.TB, fs vfs.FS, path string) []byte {
	t.Helper()
	data, err := durable.ReadFile(fs, path)
	ok(t, err)
	return data
}

func rewrite(t testing.TB, fs vfs.FS, path string, data []byte) {
	t.Helper()
	f, err := durable.Replace(fs, path, data)
	ok(t, err)
	ok(t, f.Close())
}

func copyOf(fs *vfs.MemFS, c *history) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: c.rand})
}

// verify returns what is wrong with a closed store, by height.
func (c *history) verify(fs vfs.FS) (map[uint64]error, error) {
	damaged := map[uint64]error{}
	return damaged, Verify(fs, testDir, c.Genesis, func(height uint64, _ Bounds, damage error) {
		if damage != nil {
			damaged[height] = damage
		}
	})
}

func TestDamagedSegmentsAreRefusedAndRepaired(t *testing.T) {
	t.Parallel()
	harms := map[string]func(vfs.FS, string) error{
		"removed": vfs.FS.Remove,
		"truncated": func(fs vfs.FS, path string) error {
			rewrite(t, fs, path, contents(t, fs, path)[:150])
			return nil
		},
		"flipped": func(fs vfs.FS, path string) error {
			data, err := fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
			data[200] ^= 1
			return err
		},
	}
	for name, harm := range harms {
		for _, segment := range []uint64{1, 2} { // A finished one, and the active one.
			for _, restart := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/segment %d/restart %t", name, segment, restart), func(t *testing.T) {
					c, fs := newHistory(1), vfs.NewCrashableMem()
					s := c.open(t, fs, Options{SegmentBytes: 600})
					for range 5 {
						ok(t, s.Commit(c.add(0, c.blob(100), c.blob(100))))
					}
					next := c.add(0, c.blob(100))
					ok(t, errors.Join(s.Stage(next.Blobs()...), s.Sync(), harm(fs, s.segments.Path(segment))))
					if restart {
						ok(t, s.Close())
						s = c.open(t, fs, Options{})
					}
					c.agrees(t, s, ErrDamaged)
					fails(t, s.Check(3*segment-2), ErrDamaged)
					fails(t, s.Repair(newHistory(2).span(1, 1)[0]), nil)
					for _, b := range c.span(1, 5) {
						ok(t, s.Repair(b))
					}
					ok(t, s.Commit(next))
					c.agrees(t, c.open(t, fs.CrashClone(vfs.CrashCloneCfg{}), Options{}))
				})
			}
		}
	}
}

func TestADamagedStagedBlobIsStagedAnew(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, x, y := c.open(t, fs, Options{}), c.blob(100), c.blob(100)
	ok(t, s.Stage(x, y))
	data, err := fs.UnsafeGetFileDataBuffer(s.segments.Path(1))
	ok(t, err)
	data[50] ^= 1
	for range 2 {
		_, hasX := s.Staged(x.Commitment())
		if _, hasY := s.Staged(y.Commitment()); hasX || !hasY {
			t.Fatalf("staged: the damaged blob %t, the one after it %t", hasX, hasY)
		}
		ok(t, s.Close())
		s = c.open(t, fs, Options{})
	}
	ok(t, s.Commit(c.add(0, x, y)))
	c.agrees(t, s)
}

// Whatever byte of whatever file is flipped, and whatever file is cut or lost,
// the store gives exact answers or a clear error, and Verify knows which.
func TestDamageToEveryKindOfFile(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, smallSegments)
	for _, tip := range []uint64{4, 8} { // Two tables, and then the log.
		c.commitTo(t, s, tip)
		ok(t, s.index.DB.Flush())
	}
	c.commitTo(t, s, 12)
	ok(t, s.Close())
	sizes, outcomes := files(t, fs, testDir, ""), map[string]int{}
	var mu sync.Mutex
	var trials errgroup.Group
	trials.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range slices.Sorted(maps.Keys(sizes)) {
		original := contents(t, fs, path)
		try := func(data []byte) {
			damaged := copyOf(fs, c)
			if ok(t, damaged.Remove(path)); data != nil {
				rewrite(t, damaged, path, data)
			}
			trials.Go(func() error {
				t.Run(fmt.Sprintf("%s with %d of %d bytes", path, len(data), len(original)), func(t *testing.T) {
					outcome := c.survives(t, damaged, 12)
					mu.Lock()
					defer mu.Unlock()
					outcomes[outcome]++
				})
				return nil
			})
		}
		try(nil)
		var places []int
		for at := range original { // Of each slot that no height has yet, it takes one byte.
			if slot := at / catfile.SlotSize; !strings.HasSuffix(path, catfile.CatalogSuffix) || slot <= 13 || slot >= catfile.EntriesPerFile || at%catfile.SlotSize == slot%catfile.SlotSize {
				places = append(places, at)
			}
		}
		for i := len(places) - 1; i >= 0 && !t.Failed(); i -= 1 + c.rand.IntN(1+len(places)/flipsPerFile) {
			at, flipped := places[i], bytes.Clone(original)
			flipped[at] ^= 1 << c.rand.IntN(8)
			try(flipped)
			if at%8 == 0 {
				try(original[:at])
			}
		}
	}
	ok(t, trials.Wait())
	if t.Log(outcomes); len(outcomes) != 3 {
		t.Error("some outcome was never reached")
	}
}

func (c *history) survives(t *testing.T, fs vfs.FS, tip uint64) (outcome string) {
	damaged, verdict := c.verify(fs)
	s, err := Open(fs, testDir, c.Genesis, Options{})
	if err != nil {
		fails(t, err, ErrCorrupt)
		if verdict == nil && len(damaged) == 0 {
			t.Fatalf("Verify found nothing, but Open says %v", err)
		}
		return "refused"
	}
	defer s.Close()
	if s.Bounds().Tip.Height != tip {
		t.Fatalf("the tip went back to %d", s.Bounds().Tip.Height)
	}
	if verdict == nil && len(damaged) == 0 {
		c.agrees(t, s)
		return "harmless"
	}
	c.agrees(t, s, ErrDamaged, ErrCorrupt)
	return "some reads refused"
}

func TestVerifyReportsEveryDamagedHeightAndChangesNothing(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{SegmentBytes: 1})
	for range 12 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	// Records that are wrong under good checksums, as bad memory would leave them.
	changes, forged, other := s.index.NewBatch(), *c.blocks[4].Certificate(), *c.blocks[8].Header()
	forged.Signatures, other.Round = []chain.Signature{{}}, 1
	changes.Set(indexdb.Key(indexdb.TagCertificate, 4), forged.Append(nil))
	changes.Set(indexdb.Key(indexdb.TagHeader, 8), other.Brief().Append(nil))
	ok(t, changes.Changes.Delete(indexdb.CommitmentTopic(c.blocks[6].Header().BlobTraces()[0]).Hint(6), nil))
	ok(t, errors.Join(s.ledger.Apply(changes, *s.ledger.State()), s.Close(), fs.Remove(s.segments.Path(2)), fs.Remove(s.segments.Path(11))))

	before := fs.String()
	damaged, err := c.verify(fs)
	ok(t, err)
	if got := slices.Sorted(maps.Keys(damaged)); !slices.Equal(got, []uint64{2, 4, 6, 8, 9, 11}) {
		t.Errorf("damage was found at %v", got)
	}
	if len(damaged) > 0 && damaged[4].Error() == damaged[6].Error() {
		t.Errorf("two heights share one diagnosis: %v", damaged[4])
	}
	if fs.String() != before {
		t.Error("the files have changed")
	}
	_, err = c.verify(vfs.NewMem())
	fails(t, err, nil)
}

// The remedy for damage to anything but a blob is to give the store up.
func TestVerifyTakesNoUnreadableFileForDamage(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Commit(c.add(0, c.blob(100))), s.Close()))
	damaged, err := c.verify(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == s.segments.Path(1) {
			return os.ErrPermission
		}
		return nil
	})))
	if len(damaged) > 0 || !errors.Is(err, os.ErrPermission) {
		t.Errorf("damage: %v; error: %v", damaged, err)
	}
}

func TestPeekFindsDamageToWhatItHasAlreadyChecked(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, blobs := c.open(t, fs, Options{}), []chain.Blob{c.blob(300), c.blob(300)}
	ok(t, s.Commit(c.add(0, blobs...)))
	data, err := fs.UnsafeGetFileDataBuffer(s.segments.Path(1))
	ok(t, err)
	buf, sound, size := new(Buffer), bytes.Clone(data), segfile.RecordHeadSize+300
	peekAfter := func(harm func()) {
		t.Helper()
		for _, index := range []int{1, 0} {
			if got, _, err := s.Peek(1, index, buf); err != nil || !bytes.Equal(got, blobs[index].Bytes()) {
				t.Fatalf("the sound blob %d: %v", index, err)
			}
		}
		harm()
		_, _, err := s.Peek(1, 0, buf)
		fails(t, err, ErrDamaged)
		copy(data, sound)
	}
	for bit := range 8 * size {
		peekAfter(func() { data[bit/8] ^= 1 << (bit % 8) })
	}
	peekAfter(func() { copy(data, data[size:]) }) // A record that has been checked too, but is another's.
}

func TestASearchForSparesReadsEachPlaceOfARepeatedBlobOnlyAFewTimes(t *testing.T) {
	const repeats = 50
	var opens atomic.Int64
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, segfile.SegmentSuffix) {
			opens.Add(1)
		}
		return nil
	})), Options{Archive: true, SegmentBytes: 1})
	blob := c.blob(100)
	for range repeats {
		ok(t, s.Commit(c.add(0, blob)))
	}
	for path := range files(t, fs, testDir, segfile.SegmentSuffix) {
		ok(t, fs.Remove(path))
	}
	for want := range 2 {
		opens.Store(0)
		nowhere := map[chain.Hash]bool{}
		for height := uint64(1); height <= repeats; height++ {
			if spares, err := s.Spares(height, nowhere); err != nil || len(spares) != want {
				t.Fatalf("block %d has %d spares, not %d: %v", height, len(spares), want, err)
			}
		}
		if opens.Load() > 3*repeats {
			t.Errorf("it has opened segments %d times", opens.Load())
		}
		ok(t, s.Commit(c.add(0, blob)))
	}
}

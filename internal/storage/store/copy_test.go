package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/filetree"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
)

// plainMirror has the copy at [testDir] of a disk of its own.
type plainMirror struct{ vfs.FS }

func (m plainMirror) Folder() (vfs.FS, string) { return m.FS, testDir }

func (m plainMirror) Copy(name string, from vfs.File) error {
	return m.Write(name, io.NewSectionReader(from, 0, 1<<40))
}

func (m plainMirror) Write(name string, from io.Reader) error {
	path := m.PathJoin(testDir, name)
	if err := m.MkdirAll(m.PathDir(path), 0o700); err != nil {
		return err
	}
	file, err := m.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	return errors.Join(err, file.Close())
}

func (m plainMirror) Drop(isGone func(string) bool) error {
	names, err := filetree.List(m.FS, testDir, func(name string, isFolder bool) bool { return !isFolder && !isGone(name) })
	for _, name := range names {
		err = errors.Join(err, m.Remove(m.PathJoin(testDir, name)))
	}
	return err
}

// meanwhile calls act before each operation on a disk.
func meanwhile(disk vfs.FS, act func(errorfs.Op)) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		act(op)
		return nil
	}))
}

// expectSoundCopy also has the copy go on with the chain, and rebuild its index from its own catalog.
func (c *history) expectSoundCopy(t *testing.T, disk vfs.FS, held Holdings, options Options) {
	t.Helper()
	if held.Damaged > 0 || len(held.Held) != 1 || held.Held[0] != (Span{Low: held.Kept, High: held.Tip}) {
		t.Fatalf("the copy holds %+v", held)
	}
	ok(t, Verify(disk, testDir, c.Genesis, func(height uint64, _ Bounds, damage error) {
		if damage != nil {
			t.Errorf("block %d: %v", height, damage)
		}
	}))
	s := c.open(t, disk, options)
	if tip := s.Bounds().Tip.Height; tip != held.Tip {
		t.Fatalf("the copy ends at block %d, and not at %d", tip, held.Tip)
	}
	c.commitTo(t, s, held.Tip+3)
	ok(t, errors.Join(s.Close(), DiscardIndex(disk, testDir)))
	s = c.open(t, disk, options)
	for step := 0; s.Bounds().Tip.Height != held.Tip+3; step++ {
		if ok(t, s.StepRebuild()); step > 100 {
			t.Fatalf("the rebuild ends at block %d, and not at %d", s.Bounds().Tip.Height, held.Tip+3)
		}
	}
	c.agrees(t, s)
}

// The node acts between any two of the copy's reads. Every fourth seed passes the end of a file of the catalog.
func TestACopyOfAStoreInUseIsSound(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, disk, dice := newHistory(seed), vfs.NewMem(), rand.New(rand.NewPCG(seed, 1))
			options := Options{SegmentBytes: 8 << 10, Archive: seed%3 == 0}
			s, first := c.open(t, disk, options), uint64(40)
			if seed%4 == 1 {
				first = catfile.EntriesPerFile - 5 - dice.Uint64N(20)
			}
			c.commitTo(t, s, first)
			restarts := int(seed % 2)
			busy := meanwhile(disk, func(op errorfs.Op) {
				switch roll := dice.IntN(200); {
				case roll < 12:
					c.commitTo(t, s, s.Bounds().Tip.Height+1)
					ok(t, s.Prune())
				case roll < 15 && strings.Contains(op.Path, indexFolder):
					ok(t, s.index.DB.Flush())
				case roll == 16 && strings.Contains(op.Path, indexFolder):
					ok(t, s.index.DB.Compact(t.Context(), []byte{0}, []byte{255}, false))
				case roll == 17 && restarts > 0:
					ok(t, s.Close())
					s, restarts = c.open(t, disk, options), restarts-1
				}
			})
			to := plainMirror{vfs.NewMem()}
			held, err := Copy(busy, testDir, c.Genesis, to)
			if ok(t, err); held.Tip <= first {
				t.Fatalf("the node did not go on meanwhile: the copy ends at block %d, and the store at %d", held.Tip, s.Bounds().Tip.Height)
			}
			c.expectSoundCopy(t, to.FS, held, options)
		})
	}
}

func TestACopyBeginsAgainIfTheNodeHasPrunedWhatItsIndexNames(t *testing.T) {
	c, disk, options := newHistory(1), vfs.NewMem(), Options{SegmentBytes: 4 << 10}
	s, to := c.open(t, disk, options), plainMirror{vfs.NewMem()}
	c.commitTo(t, s, 40)
	var bursts []string
	busy := meanwhile(disk, func(op errorfs.Op) { // One comes before the snapshot, and one after.
		if len(bursts) == 0 && strings.Contains(op.Path, "MANIFEST") && op.Kind == errorfs.OpOpen || len(bursts) == 1 && op.Kind == errorfs.OpList && strings.HasSuffix(op.Path, "blobs") {
			bursts = append(bursts, op.Path)
			c.commitTo(t, s, s.Bounds().Tip.Height+50)
			ok(t, s.Prune())
		}
	})
	held, err := Copy(busy, testDir, c.Genesis, to)
	if ok(t, err); held.Tip != 140 {
		t.Fatalf("the copy ends at block %d after %v", held.Tip, bursts)
	}
	c.expectSoundCopy(t, to.FS, held, options)
}

// The tables that the snapshot has listed are replaced before it opens them, and after it has opened them.
func TestACopyHasTheIndexOfOneMoment(t *testing.T) {
	for _, before := range []string{".sst", ".log", "MANIFEST"} {
		for skipped := range 3 {
			c, disk, to := newHistory(1), vfs.NewMem(), plainMirror{vfs.NewMem()}
			s, opens := c.open(t, disk, Options{}), 0
			grow := func() {
				c.commitTo(t, s, s.Bounds().Tip.Height+5)
				ok(t, errors.Join(s.index.DB.Flush(), s.index.DB.Compact(t.Context(), []byte{0}, []byte{255}, false)))
			}
			grow()
			held, err := Copy(meanwhile(disk, func(op errorfs.Op) {
				if op.Kind == errorfs.OpOpen && strings.Contains(op.Path, before) {
					if opens++; opens > skipped && opens <= skipped+2*copyTries {
						grow()
					}
				}
			}), testDir, c.Genesis, to)
			ok(t, err)
			c.expectSoundCopy(t, to.FS, held, Options{})
		}
	}
}

func TestACopyBeginsAgainAfterARewind(t *testing.T) {
	c, disk, to, options := newHistory(1), vfs.NewMem(), plainMirror{vfs.NewMem()}, Options{Archive: true}
	s, isTaken := c.open(t, disk, options), false
	c.commitTo(t, s, 20)
	held, err := Copy(meanwhile(disk, func(op errorfs.Op) {
		if isTaken = isTaken || op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "MANIFEST"); isTaken && strings.HasSuffix(op.Path, "blobs") && s.Bounds().Tip.Height == 20 {
			ok(t, s.Close())
			s = c.open(t, disk, options)
			ok(t, s.Rewind(10))
		}
	}), testDir, c.Genesis, to)
	if ok(t, err); held.Tip != 10 {
		t.Fatalf("the copy ends at block %d", held.Tip)
	}
	c.expectSoundCopy(t, to.FS, held, options)
}

func TestACopyHidesNoDamage(t *testing.T) {
	c, disk, options := newHistory(1), vfs.NewMem(), Options{SegmentBytes: 4 << 10}
	s := c.open(t, disk, options)
	c.commitTo(t, s, 10)
	ok(t, s.Close())
	older := vfs.NewMem()
	_, err := vfs.Clone(disk, older, testDir, testDir)
	ok(t, err)
	s = c.open(t, disk, options)
	c.commitTo(t, s, 15)
	ok(t, errors.Join(s.Close(), disk.Remove(s.segments.Path(2))))
	if held, err := Copy(disk, testDir, c.Genesis, plainMirror{vfs.NewMem()}); err != nil || held.Damaged == 0 || len(held.Held) < 2 {
		t.Errorf("without a segment the copy holds %+v: %v", held, err)
	}

	// An index that ends too soon must not cost the copy the later blocks' entries.
	for _, name := range []string{"/index", "/witness"} {
		ok(t, disk.RemoveAll(testDir+name))
		_, err = vfs.Clone(older, disk, testDir+name, testDir+name)
		ok(t, err)
	}
	_, err = Copy(disk, testDir, c.Genesis, plainMirror{vfs.NewMem()})
	fails(t, err, ErrCorrupt)
}

func TestHoldingsCountWhatAnotherStoreHas(t *testing.T) {
	backup := Holdings{Tip: 100, Kept: 1, Held: []Span{{Low: 1, High: 40}, {Low: 51, High: 100}}}
	for want, own := range map[uint64]Holdings{
		0:  {Tip: 200, Kept: 90, Held: []Span{{Low: 90, High: 200}}},
		90: {Kept: 1},
		20: {Tip: 80, Kept: 1, Held: []Span{{Low: 1, High: 80}}},
		1:  {Era: 1, Tip: 80, Kept: 1, Held: []Span{{Low: 2, High: 80}}},
		71: {Tip: 200, Kept: 1, Held: []Span{{Low: 38, High: 55}, {Low: 90, High: 200}}},
	} {
		if got := own.Lacks(backup); got != want {
			t.Errorf("%+v lacks %d blocks, want %d", own, got, want)
		}
	}
}

// Segments move to cold folders, and are pruned there, between any two of the copy's reads.
func TestACopyHasTheColdFoldersOfAStoreInUse(t *testing.T) {
	for seed := range uint64(8) {
		c, disk, dice := newHistory(seed), coldDisk(t), rand.New(rand.NewPCG(seed, 1))
		options := Options{Archive: seed%2 == 0}
		s, to := c.cooled(t, disk, options, 60), plainMirror{vfs.NewMem()}
		before := s.ColdMoved()
		held, err := Copy(meanwhile(disk, func(errorfs.Op) {
			if dice.IntN(20) == 0 {
				c.commitTo(t, s, s.Bounds().Tip.Height+1)
				ok(t, errors.Join(s.Prune(), tend(s)))
			}
		}), testDir, c.Genesis, to)
		if ok(t, err); s.ColdMoved() == before {
			t.Fatal("nothing has moved meanwhile")
		}
		c.expectSoundCopy(t, to.FS, held, options)
	}
}

func TestACopyTakesNoUnmountedColdFolderForExpired(t *testing.T) {
	c, disk := newHistory(1), coldDisk(t)
	s := c.cooled(t, disk, Options{Archive: true}, 60)
	lost := heightsIn(t, s, hdds[0])
	ok(t, s.Close())
	unmount(t, disk, hdds[0])
	if _, err := Copy(disk, testDir, c.Genesis, plainMirror{vfs.NewMem()}); err == nil || !strings.Contains(err.Error(), "mount its disk") {
		t.Errorf("the copy ends with %v", err)
	}
	declareLost(t, disk, hdds[0], false)
	if held, err := Copy(disk, testDir, c.Genesis, plainMirror{vfs.NewMem()}); err != nil || held.Damaged != uint64(len(lost)) {
		t.Errorf("%d blocks are lost, and the copy holds %+v: %v", len(lost), held, err)
	}
}

// The node pays all of its debt after the snapshot, so the copy has shelves, entries and files of headers that its index lacks.
func TestACopyOfAStoreThatIsFillingGoesOnFilling(t *testing.T) {
	t.Parallel()
	c, disk, to := joinedChain(), vfs.NewMem(), plainMirror{vfs.NewMem()}
	s, isTaken := c.open(t, disk, Options{}), false
	ok(t, c.takeBase(s, longReach, longBase))
	held, err := Copy(meanwhile(disk, func(op errorfs.Op) {
		if isTaken = isTaken || op.Kind == errorfs.OpOpen && strings.Contains(op.Path, "MANIFEST"); isTaken && strings.HasSuffix(op.Path, "blobs") {
			ok(t, c.payDebt(s))
		}
	}), testDir, c.Genesis, to)
	if ok(t, err); s.Bounds().IsFilling() || held.Damaged > 0 || len(held.Held) != 1 || held.Held[0] != (Span{Low: longBase, High: longBase}) {
		t.Fatalf("the copy holds %+v, and the store %+v", held, s.Bounds())
	}
	if damage, err := c.verify(to.FS); len(damage) > 0 || err != nil {
		t.Fatalf("Verify finds %v, %v", damage, err)
	}
	s = c.open(t, to.FS, Options{})
	c.deniesNothing(t, s)
	ok(t, c.payDebt(s))
	c.isFull(t, s)
	ok(t, s.Close())
	if damage, err := c.verify(to.FS); len(damage) > 0 || err != nil {
		t.Fatalf("once it is full, Verify finds %v, %v", damage, err)
	}
}

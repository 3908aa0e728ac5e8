package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
)

func fingerprint(t *testing.T, fs vfs.FS) map[string]chain.Hash {
	sums := map[string]chain.Hash{}
	for path := range files(t, fs, testDir, "") {
		sums[path] = chain.Sum(contents(t, fs, path))
	}
	return sums
}

// refuses checks that a start fails, with no advice to rebuild the index, and changes no byte.
func refuses(t *testing.T, fs vfs.FS, g *chain.Genesis, options Options, want error) {
	t.Helper()
	before := fingerprint(t, fs)
	_, err := Open(fs, testDir, g, options)
	if fails(t, err, want); errors.Is(err, ErrCorrupt) || !maps.Equal(before, fingerprint(t, fs)) {
		t.Fatalf("it says %v, and the files may have changed", err)
	}
}

// losses are the files that may be gone when a store is started in the wrong way.
var losses = map[string][]string{
	"nothing": nil, "the index": {"index", "witness"}, "the label": {labelfile.Name}, "both": {"index", "witness", labelfile.Name},
}

func lose(t *testing.T, fs vfs.FS, names []string) {
	for _, name := range names {
		ok(t, fs.RemoveAll(testDir+"/"+name))
	}
}

func TestAShorterWindowDeletesNothingUntilItIsConfirmed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for name, lost := range losses {
		t.Run(name, func(t *testing.T) {
			for _, long := range []Options{smallArchive, {Keep: time.Hour, SegmentBytes: 1}} {
				c := newHistory(1)
				fs, _ := c.filled(t, long, 100)
				lose(t, fs, lost)
				refuses(t, fs, c.Genesis, Options{}, ErrShorter)
				refuses(t, fs, c.Genesis, Options{Keep: time.Minute}, ErrShorter)
				refuses(t, fullDisk(fs), c.Genesis, Options{}, ErrShorter)

				ok(t, Shorten(fullDisk(fs), testDir, c.Genesis, Options{}))
				s, _ := c.rebuilt(t, fs, Options{})
				if c.agrees(t, s); s.Bounds().Kept < 60 {
					t.Errorf("the bounds are %+v", s.Bounds())
				}
			}
		})
	}
}

func TestAnArchiveIsGuardedBeforeAnyOfItsBlocksHasExpired(t *testing.T) {
	c := newHistory(1)
	fs, _ := c.filled(t, Options{}, 5)
	ok(t, c.open(t, fs, smallArchive).Close())
	refuses(t, fs.CrashClone(vfs.CrashCloneCfg{}), c.Genesis, Options{}, ErrShorter)
}

func TestALostLabelIsWrittenAgain(t *testing.T) {
	c := newHistory(1)
	fs, _ := c.filled(t, Options{}, 100)
	want := contents(t, fs, testDir+"/"+labelfile.Name)
	rewrite(t, fs, testDir+"/"+labelfile.Name, []byte("rot rot rot"))
	if c.agrees(t, c.open(t, fs, Options{})); string(contents(t, fs, testDir+"/"+labelfile.Name)) != string(want) {
		t.Error("the label is still damaged")
	}
}

func otherGenesis() *chain.Genesis { return chaintest.New(2).Genesis }

func TestAnotherChainsStoreIsLeftAsItIs(t *testing.T) {
	for name, lost := range losses {
		t.Run(name, func(t *testing.T) {
			c := newHistory(1)
			fs, _ := c.filled(t, smallArchive, 10)
			lose(t, fs, lost)
			refuses(t, fs, otherGenesis(), smallArchive, nil)
			s, _ := c.rebuilt(t, fs, smallArchive)
			c.agrees(t, s)
		})
	}
}

func TestAnotherReleasesStoreIsLeftAsItIs(t *testing.T) {
	c := newHistory(1)
	fs, _ := c.filled(t, smallArchive, 10)
	lose(t, fs, losses["the index"])
	later := []byte("barge.store.99, and fields that are not known yet")
	rewrite(t, fs, testDir+"/"+labelfile.Name, binary.BigEndian.AppendUint32(later, crc32.Checksum(later, folder.Castagnoli)))
	refuses(t, fs, c.Genesis, smallArchive, diskerr.ErrFormat)
}

func TestAStoreWithoutABlockBelongsToNoChain(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s, err := Open(fs, testDir, otherGenesis(), smallArchive)
	ok(t, err)
	ok(t, s.Close())
	s = c.open(t, fs, Options{})
	c.commitTo(t, s, 5)
	ok(t, s.Close())
	s = c.open(t, fs, Options{})
	c.agrees(t, s)
	ok(t, s.Close()) // An open index deletes files in the background.
	refuses(t, fs, otherGenesis(), smallArchive, ErrOtherChain)
}

// The releases before the label wrote entries that still decode, of headers that are no longer valid.
func TestACatalogOfAnEarlierFormatIsNotRebuiltFrom(t *testing.T) {
	c := newHistory(1)
	fs, _ := c.filled(t, smallArchive, 10)
	lose(t, fs, losses["both"])
	own, earlier := newStore(fs, testDir, c.Genesis, Options{}).catalog, newStore(fs, testDir, c.Genesis, Options{}).catalog
	genesis := c.Genesis.Hash()
	earlier.Seed = crc32.Checksum(genesis[:], folder.Castagnoli)
	for height := uint64(1); height <= 10; height++ {
		e, err := own.Read(height)
		ok(t, errors.Join(err, earlier.Write(e)))
	}
	ok(t, earlier.Close())
	refuses(t, fs, c.Genesis, smallArchive, nil)
}

func TestAShorterWindowIsRefusedWhileTheBlobsAreNotMounted(t *testing.T) {
	c := newHistory(1)
	fs, _ := c.filled(t, smallArchive, 100)
	lose(t, fs, []string{"blobs"})
	refuses(t, fs, c.Genesis, Options{}, ErrShorter)
}

func TestDamageToTheLabelAndToAFileOfHeadersIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	c := newHistory(1)
	fs, _ := c.filled(t, Options{}, catfile.EntriesPerFile+200)
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Prune(), s.Close()))
	damaged := func() (heights []uint64) {
		ok(t, Verify(fs, testDir, c.Genesis, func(height uint64, _ Bounds, damage error) {
			if damage != nil {
				fails(t, damage, ErrDamaged)
				heights = append(heights, height)
			}
		}))
		return heights
	}
	for _, path := range []string{folder.NumberedPath(fs, s.headerFiles.Dir(), 0, hdrfile.HeadersSuffix), testDir + "/" + labelfile.Name} {
		data := contents(t, fs, path)
		data[len(data)/2]++
		file, err := durable.Replace(fs, path, data)
		ok(t, err)
		ok(t, file.Close())
	}
	if got := damaged(); !slices.Equal(got, []uint64{catfile.EntriesPerFile - 1, catfile.EntriesPerFile + 200}) {
		t.Fatalf("Verify finds damage at %v", got)
	}
	s = c.open(t, fs, Options{})
	for _, want := range []bool{true, false} {
		if repaired, err := s.RepairHeaders(0); repaired != want || err != nil {
			t.Errorf("repaired is %v, with error %v", repaired, err)
		}
	}
	ok(t, s.Close())
	if got := damaged(); got != nil {
		t.Errorf("damage is left at %v", got)
	}
}

// Once its part of the catalog has been pruned, that file is the only copy outside the index.
func TestAFileOfHeadersThatIsLostIsFoundAndRepaired(t *testing.T) {
	t.Parallel()
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	damaged := func() (heights []uint64) {
		ok(t, s.Close())
		ok(t, Verify(fs, testDir, c.Genesis, func(height uint64, _ Bounds, damage error) {
			if damage != nil {
				heights = append(heights, height)
			}
		}))
		s = c.open(t, fs, Options{})
		return heights
	}
	lose := func() { ok(t, fs.Remove(folder.NumberedPath(fs, s.headerFiles.Dir(), 0, hdrfile.HeadersSuffix))) }
	ok(t, errors.Join(s.Backfill(c.expired(1, 1100)), s.FastForward(c.span(1101, 1101)[0])))
	if got := damaged(); got != nil {
		t.Fatalf("a file that was not yet written is taken for damage at %v", got)
	}
	c.commitTo(t, s, 1102)
	lose()
	if got := damaged(); !slices.Equal(got, []uint64{catfile.EntriesPerFile - 1}) {
		t.Fatalf("Verify finds damage at %v", got)
	}
	lose()
	if repaired, err := s.RepairHeaders(0); !repaired || err != nil || damaged() != nil {
		t.Errorf("repaired is %v, with error %v", repaired, err)
	}
}

// The window begins in a gap, and the shorter one would end before the jump.
func TestALostLabelLetsNoShorterWindowDeleteOlderBlocks(t *testing.T) {
	t.Parallel()
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, smallKeeper)
	c.jump(t, s, 500)
	ok(t, errors.Join(s.Fill(c.span(100, 110)...), s.Close()))
	lose(t, fs, losses["the label"])
	refuses(t, fs, c.Genesis, Options{Keep: time.Minute}, ErrShorter)
	c.lacks(t, c.open(t, fs, smallKeeper), Span{Low: 1, High: 99}, Span{Low: 111, High: 499})
}

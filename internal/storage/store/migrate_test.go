package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/migration"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// oldStore is one that an earlier release wrote.
type oldStore struct {
	oldhomes.Record
	genesis *chain.Genesis
	options Options
	disk    *vfs.MemFS
}

func loadOld(t *testing.T, release, node string) *oldStore {
	t.Helper()
	dir := t.TempDir()
	record, err := oldhomes.Unpack(release, oldhomes.Locked, dir, 7000)
	ok(t, err)
	file, err := os.ReadFile(filepath.Join(dir, "genesis.json"))
	ok(t, err)
	g, err := chain.ParseGenesis(file)
	ok(t, err)
	disk, err := oldhomes.Load(filepath.Join(dir, node, testDir), testDir)
	ok(t, err)
	return &oldStore{record, g, Options{Archive: node == "f000"}, disk}
}

func (o *oldStore) copy() *vfs.MemFS { return o.disk.CrashClone(vfs.CrashCloneCfg{}) }

// stride passes over most of an archive's writes, which are a validator's and then the hundreds of files of its tally.
func (o *oldStore) stride() int {
	if o.options.Archive {
		return 29 * faultStride
	}
	return faultStride
}

// use opens the store, which migrates it, and closes it again.
func (o *oldStore) use(fs vfs.FS) error {
	s, err := Open(fs, testDir, o.genesis, o.options)
	if err != nil {
		return err
	}
	return s.Close()
}

// holdings returns a digest of all that a store answers, once it has rebuilt any index that is lost. It asks no peer.
func (o *oldStore) holdings(t *testing.T, fs vfs.FS) chain.Hash {
	t.Helper()
	s, err := Open(fs, testDir, o.genesis, o.options)
	ok(t, err)
	defer s.Close()
	for r, busy := s.Rebuilding(); busy; r, busy = s.Rebuilding() {
		if r.Missing != (Link{}) {
			t.Fatalf("header %d has no copy", r.Missing.Height)
		}
		ok(t, s.StepRebuild())
	}
	bounds := s.Bounds()
	if bounds.Tip.Height != o.LastHeight-1 {
		t.Fatalf("the tip is %d, and block %d was under way", bounds.Tip.Height, o.LastHeight)
	}
	all := fmt.Append(nil, bounds)
	for height := uint64(1); height <= bounds.Tip.Height; height++ {
		brief, err := s.Brief(height)
		ok(t, err)
		isHeld := s.FirstHeld(max(height, bounds.Kept)) == height
		if all = brief.Append(all); !isHeld && brief.Version > 0 { // Only a header of version 0 keeps its list for good.
			continue
		}
		h, err := s.Header(height)
		ok(t, err)
		if all = h.Append(all); !isHeld {
			continue
		}
		e, err := s.catalog.Read(height)
		if e == nil {
			t.Fatalf("block %d has no entry: %v", height, err)
		}
		proof, err := s.Proof(height)
		ok(t, err)
		all = proof.Certificate.Append(e.Certificate.Append(all))
		for i, ref := range h.Blobs {
			blob, err := s.Blob(height, i)
			place, found, errLookup := s.NewestIn(ref.Namespace, ref.Commitment)
			ok(t, errors.Join(err, errLookup))
			all = fmt.Append(append(all, blob.Bytes()...), place, found)
		}
	}
	return chain.Sum(all)
}

func eachOldStore(t *testing.T, test func(*testing.T, *oldStore)) {
	t.Parallel()
	for _, release := range oldhomes.Releases {
		for _, node := range []string{"v001", "f000"} {
			t.Run(release+"/"+node, func(t *testing.T) {
				t.Parallel()
				test(t, loadOld(t, release, node))
			})
		}
	}
}

func TestAnOldStoreIsWholeAfterItsMigration(t *testing.T) {
	eachOldStore(t, func(t *testing.T, o *oldStore) {
		fs := o.copy()
		before, size := fingerprint(t, fs), bytesIn(t, fs, testDir, segfile.SegmentSuffix)
		want := o.holdings(t, fs)
		for path, sum := range fingerprint(t, fs) {
			if was, existed := before[path]; existed && strings.HasSuffix(path, segfile.SegmentSuffix) && was != sum {
				t.Errorf("%s has changed", path)
			}
		}
		// Every start copies what was staged.
		if grown := bytesIn(t, fs, testDir, segfile.SegmentSuffix) - size; grown < 0 || grown > int64(segfile.RecordHeadSize+len(o.LastBlob)) {
			t.Errorf("the segments have grown by %d bytes", grown)
		}
		ok(t, Verify(fs, testDir, o.genesis, func(_ uint64, _ Bounds, damage error) { ok(t, damage) }))
		if label := contents(t, fs, testDir+"/"+labelfile.Name); !bytes.HasPrefix(label, []byte(folder.Format)) {
			t.Errorf("the label is %q, which an earlier release may take", label)
		}
		if lose(t, fs, losses["the index"]); o.holdings(t, fs) != want {
			t.Error("the index was rebuilt differently")
		}
	})
}

func TestAPowerCutAtEveryWriteOfAMigration(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	eachOldStore(t, func(t *testing.T, o *oldStore) {
		want := o.holdings(t, o.copy())
		cuts, err := oldhomes.PowerCuts(o.copy(), o.stride(), o.use, func(cut *vfs.MemFS) {
			if o.holdings(t, cut) != want {
				t.Fatal("a cut has changed the store")
			}
		})
		ok(t, err)
		t.Log(cuts, "power cuts")
	})
}

func TestAFullDiskAtEveryWriteOfAMigration(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	eachOldStore(t, func(t *testing.T, o *oldStore) {
		want := o.holdings(t, o.copy())
		for room := int32(0); ; room += int32(o.stride()) {
			var writes atomic.Int32
			fs := o.copy()
			err := o.use(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isWrite(op) && op.Kind != errorfs.OpFileWriteAt && writes.Add(1) > room {
					return syscall.ENOSPC
				}
				return nil
			})))
			if err != nil && !errors.Is(err, diskerr.ErrFull) || o.holdings(t, fs) != want {
				t.Fatalf("with room for %d writes: %v", room, err)
			}
			if writes.Load() <= room {
				return
			}
		}
	})
}

func TestAnOldStoreThatIsRefusedIsNotMigrated(t *testing.T) {
	eachOldStore(t, func(t *testing.T, o *oldStore) {
		refuses(t, o.disk, otherGenesis(), o.options, ErrOtherChain)
		if o.options.Archive {
			refuses(t, o.disk, o.genesis, Options{}, ErrShorter)
		}
	})
}

func TestAStoreOfFormat9ThatHasLostItsLabelOrItsIndexGoesOn(t *testing.T) {
	t.Parallel()
	o := loadOld(t, "b930fe78", "v001")
	want := o.holdings(t, o.copy())
	for name, lost := range losses {
		fs := o.copy()
		if lose(t, fs, lost); o.holdings(t, fs) != want {
			t.Errorf("without %s it has changed", name)
		}
	}
}

// Formats before 5 had no label. The others may have lost theirs.
func TestNoOtherFormatIsTouched(t *testing.T) {
	g := newHistory(1).Genesis
	for _, number := range []int{1, 2, 3, 5, 6, 7, 8, 12, 100} {
		for _, labelled := range []bool{false, true} {
			fs, name, other := vfs.NewMem(), fmt.Sprint("barge.store.", number), *indexdb.Comparer
			if number < 9 {
				other.Name = name
			}
			db, err := pebble.Open(testDir+"/index", &pebble.Options{FS: fs, Comparer: &other, Logger: indexdb.PebbleLogger{Fuse: newStore(fs, "", g, Options{}).fuse}})
			ok(t, err)
			ok(t, errors.Join(db.Set(indexdb.Key(indexdb.TagState, 0), []byte(name), nil), db.Close(), fs.MkdirAll(testDir+"/blobs", 0o700)))
			if labelled {
				data, _ := binary.Append([]byte(name), binary.BigEndian, labelfile.Label{Genesis: g.Hash(), Window: testRetention})
				rewrite(t, fs, testDir+"/"+labelfile.Name, binary.BigEndian.AppendUint32(data, crc32.Checksum(data, folder.Castagnoli)))
			}
			refuses(t, fs, g, Options{}, diskerr.ErrFormat)
			rewrite(t, fs, testDir+"/blobs/0000000001.seg", []byte("a blob"))
			refuses(t, fs, g, Options{}, diskerr.ErrFormat)
			fails(t, Verify(fs, testDir, g, nil), diskerr.ErrFormat)
		}
	}
}

// Its index has the only copy of the expired headers, so this release must not set it aside.
func TestAStoreOfFormat4WhoseIndexIsNotWholeIsLeftToItsRelease(t *testing.T) {
	o := loadOld(t, "6dca25a", "v001")
	for name, harm := range map[string]func(vfs.FS){
		"lost": func(fs vfs.FS) { lose(t, fs, losses["the index"]) },
		"damaged": func(fs vfs.FS) {
			for path := range files(t, fs, testDir, ".sst") {
				data := contents(t, fs, path)
				data[len(data)/3] ^= 1
				rewrite(t, fs, path, data)
			}
		},
		"older than the catalog": func(fs vfs.FS) {
			const path = testDir + "/blobs/0000000001.cat"
			rewrite(t, fs, path, append(contents(t, fs, path), make([]byte, catfile.SlotSize9(o.genesis)-migration.SlotGrowth4)...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := o.copy()
			harm(fs)
			refuses(t, fs, o.genesis, o.options, nil)
		})
	}
}

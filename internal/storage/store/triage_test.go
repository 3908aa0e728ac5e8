package store

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// soundStore returns a closed store with two tables, a log and a staged blob.
func soundStore(t *testing.T) (*history, *vfs.MemFS, chain.Blob) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s, staged := c.open(t, fs, smallSegments), c.blob(100)
	for _, tip := range []uint64{2, 4} {
		c.commitTo(t, s, tip)
		ok(t, s.index.DB.Flush())
	}
	c.commitTo(t, s, 6)
	ok(t, errors.Join(s.Stage(staged), s.Sync(), s.Close()))
	return c, fs, staged
}

// Whichever call the system refuses, once or from then on, the error names that
// cause and is never damage, and afterwards the store has everything.
func TestARefusedCallIsNeverDamage(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for errno, kind := range map[syscall.Errno]error{
		syscall.EIO: diskerr.ErrDevice, syscall.EMFILE: diskerr.ErrNoFiles, syscall.EACCES: diskerr.ErrAccess,
	} {
		for _, lasting := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v/lasting %t", errno, lasting), func(t *testing.T) {
				t.Parallel()
				c, sound, staged := soundStore(t)
				for at, reached := int64(1), true; reached; at++ {
					var calls atomic.Int64
					fs := copyOf(sound, c)
					for _, err := range c.useAll(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if n := calls.Add(1); n == at || (lasting && n > at) {
							return &os.PathError{Op: "use", Path: op.Path, Err: errno}
						}
						return nil
					}))) {
						if err != nil && (!errors.Is(err, kind) || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrDamaged)) {
							t.Fatalf("call %d was refused: %v", at, err)
						}
					}
					reached = calls.Load() >= at
					s := c.open(t, fs, Options{})
					if _, found := s.Staged(staged.Commitment()); !found || s.Bounds().Tip.Height != 6 {
						t.Fatalf("after call %d was refused, the tip is %d; the staged blob is there: %t", at, s.Bounds().Tip.Height, found)
					}
					c.agrees(t, s)
					ok(t, s.Close())
				}
			})
		}
	}
}

// useAll verifies, opens and reads a store, and returns every error.
func (c *history) useAll(fs vfs.FS) (errs []error) {
	damaged, err := c.verify(fs)
	for _, damage := range damaged {
		errs = append(errs, damage)
	}
	s, errOpen := Open(fs, testDir, c.Genesis, Options{})
	if errOpen != nil {
		return append(errs, err, errOpen)
	}
	for height := range s.Bounds().Tip.Height {
		errs = append(errs, s.Check(height+1))
	}
	return append(errs, err, s.Err(), s.Close())
}

func TestADiskThatIsUnmountedHasLostNothing(t *testing.T) {
	c, fs := expiredStore(t, 20)
	s := newStore(fs, testDir, c.Genesis, Options{})
	ok(t, s.load(true)) // Nothing in the background opens its tables.
	defer s.Close()
	ok(t, fs.Rename(testDir, "elsewhere"))
	err := s.Check(c.placements(20, func(chain.BlobRef) bool { return true })[0].Height)
	if fails(t, err, diskerr.ErrDevice); errors.Is(s.Err(), ErrCorrupt) {
		t.Error(s.Err())
	}
}

func TestOptionalFilesMayBeBrokenOrMissing(t *testing.T) {
	c, sound, _ := soundStore(t)
	tried := 0
	for path := range files(t, sound, testDir, "") {
		if name := sound.PathBase(path); !strings.HasPrefix(name, "OPTIONS-") && name != "witness" && name != "LOCK" {
			continue
		}
		tried++
		whole := contents(t, sound, path)
		for _, data := range [][]byte{nil, {}, whole[:len(whole)/3], []byte("[Options]\n  comparer=other\n\xff\n")} {
			fs := copyOf(sound, c)
			if ok(t, fs.Remove(path)); data != nil {
				rewrite(t, fs, path, data)
			}
			if outcome := c.survives(t, fs, 6); outcome != "harmless" {
				t.Errorf("%s with %d of its %d bytes: %s", path, len(data), len(whole), outcome)
			}
		}
	}
	if tried != 3 {
		t.Errorf("%d files were tried", tried)
	}
}

func TestAnUnknownFormatIsNotDamage(t *testing.T) {
	for name, write := range map[string]func(vfs.FS, string){
		"the store's": func(fs vfs.FS, index string) {
			newer := *indexdb.Comparer
			newer.Name = "barge.store.99"
			db, err := pebble.Open(index, &pebble.Options{FS: fs, Comparer: &newer, Logger: indexdb.PebbleLogger{Fuse: newStore(fs, "", newHistory(1).Genesis, Options{}).fuse}})
			ok(t, err)
			ok(t, db.Close())
		},
		"Pebble's": func(fs vfs.FS, index string) {
			ok(t, newHistory(1).open(t, fs, Options{}).Close())
			rewrite(t, fs, index+"/marker.format-version.000099.099", nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			write(fs, testDir+"/index")
			before := files(t, fs, testDir, "")
			for _, err := range newHistory(1).useAll(fs) {
				if fails(t, err, diskerr.ErrFormat); errors.Is(err, ErrCorrupt) {
					t.Error(err)
				}
			}
			if !maps.Equal(before, files(t, fs, testDir, "")) {
				t.Error("the files have changed")
			}
		})
	}
}

package backup

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/filetree"
)

func expectRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Fatalf("got %v, want the refusal %q", err, words)
	}
}

func TestABackupHasTheHomeButNoSigningRecord(t *testing.T) {
	n := newNode(t)
	n.runTo(4)
	before := n.contents(n.disk, nodeDir, stateDir)
	r := n.backUp()
	n.expectUnchanged(n.disk, before)
	has := map[string]bool{}
	for _, text := range n.contents(n.disk, r.Dir) {
		has[text] = true
	}
	for _, path := range slices.Concat(restoredFiles, keptFiles, omittedFiles) {
		if has[path] == slices.Contains(omittedFiles, path) {
			t.Errorf("the backup has %s: %v", path, has[path])
		}
	}
	if height := n.heightOfRestore(n.disk, backups); height != 4 {
		t.Errorf("it restores %d blocks", height)
	}
}

func TestABackupCopiesOnlyWhatIsNewAndLeavesEarlierOnesAlone(t *testing.T) {
	n := newNode(t)
	n.runTo(40)
	first := n.backUp()
	before := n.contents(n.disk, first.Dir)
	_, err := n.tryBackup(n.disk, true)
	n.must(err)
	n.runTo(42)
	second := n.backUp()
	if first.Copied < 2_000_000 || second.Shared < 2_000_000 || second.Copied > first.Copied/3 {
		t.Errorf("the first copied %d bytes, and the second copied %d and shares %d", first.Copied, second.Copied, second.Shared)
	}
	n.expectUnchanged(n.disk, before)
	if height := n.heightOfRestore(n.disk, first.Dir); height != 40 {
		t.Errorf("the first restores %d blocks", height)
	}
	n.remove(first.Dir)
	if height := n.heightOfRestore(n.disk, backups); height != 42 {
		t.Errorf("without the first, the second restores %d blocks", height)
	}
}

// Its next change could leave it the same time and size.
func TestAFileThatHasJustChangedIsNotShared(t *testing.T) {
	n := newNode(t)
	info, err := n.disk.Stat(restoredFiles[0])
	n.must(err)
	for range 2 {
		r, err := Make(t.Context(), n.disk, n.home, backups, Options{Now: func() time.Time { return info.ModTime().Add(settling / 2) }})
		if n.must(err); r.Shared > 0 {
			t.Errorf("%d bytes are shared", r.Shared)
		}
	}
}

func TestABackupCopiesWhatItCannotShare(t *testing.T) {
	n := newNode(t)
	n.runTo(4)
	n.remove(n.backUp().Dir + "/store/blobs/0000000001.seg")
	n.heightOfRestore(n.disk, n.backUp().Dir)
	r, err := n.tryBackup(errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return syscall.EPERM
		}
		return nil
	})), false)
	n.must(err)
	n.heightOfRestore(n.disk, r.Dir)
}

func TestABackupSurvivesAPowerCutAtEveryWrite(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.runTo(2)
	earlier := n.contents(n.disk, n.backUp().Dir)
	n.runTo(5)
	var whole Result
	var finished int
	var repeats []int64 // what each has copied
	cuts, err := oldhomes.PowerCuts(n.disk, 1, func(disk vfs.FS) (err error) {
		whole, err = n.tryBackup(disk, false)
		return err
	}, func(cut *vfs.MemFS) {
		n.expectUnchanged(cut, earlier)
		if height := n.heightOfRestore(cut, backups); height == 5 {
			finished++
		} else if height != 2 {
			t.Fatalf("after the cut it restores %d blocks", height)
		}
		// The node's files keep their times, which a clone of the disk would not.
		again, err := n.tryBackup(splitFS{cut, n.disk}, false)
		if n.must(err); n.heightOfRestore(cut, backups) != 5 {
			t.Fatal("the repeat lacks blocks")
		} else if strings.Contains(again.Dir, "000002-") {
			repeats = append(repeats, again.Copied)
		}
	})
	if n.must(err); finished == 0 || finished == cuts || slices.Min(repeats) > whole.Copied-150_000 || n.heightOfRestore(n.disk, whole.Dir) != 5 {
		t.Errorf("of %d cuts, %d came after the end, and the best repeat copied %d of %d bytes", cuts, finished, slices.Min(repeats), whole.Copied)
	}
	t.Log(cuts, "cuts")
}

// splitFS reads a node's files from a disk of their own.
type splitFS struct {
	vfs.FS
	node vfs.FS
}

func (s splitFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if isIn(backups, name) {
		return s.FS.Open(name, options...)
	}
	if file, err := s.node.Open(name, options...); err == nil {
		return file, nil
	}
	return s.FS.Open(name, options...)
}

// failingAt fails one operation, by its number from 1, and reports whether that has come.
func failingAt(disk vfs.FS, number int64) (_ vfs.FS, hasFailed func() bool) {
	var count atomic.Int64
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileClose && count.Add(1) == number {
			return syscall.EIO
		}
		return nil
	})), func() bool { return count.Load() >= number }
}

func TestABackupThatMeetsAnErrorFailsOrIsWhole(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	n.runTo(3)
	failures := 0
	for number := int64(1); ; number++ {
		disk := afterPowerCut(n.disk)
		failing, hasFailed := failingAt(disk, number)
		_, err := n.tryBackup(failing, false)
		if !hasFailed() {
			break
		} else if err != nil {
			failures++
			_, err = n.tryBackup(disk, false)
		}
		if n.must(err); n.heightOfRestore(disk, backups) != 3 {
			t.Fatalf("after an error at operation %d the backup lacks blocks", number)
		}
	}
	if failures < 100 {
		t.Errorf("only %d errors were reported", failures)
	}
}

func TestABackupOfANewDiskDoesNotHideTheLastGoodOne(t *testing.T) {
	n := newNode(t)
	n.runTo(6)
	good := n.backUp()
	n.remove(n.home.Dir.Store())
	_, err := n.tryBackup(n.disk, false)
	expectRefusal(t, err, "mount its disk")
	n.runTo(2)
	if r := n.backUp(); r.Fuller == nil || r.Fuller.Dir != good.Dir || n.heightOfRestore(n.disk, backups) != 6 {
		t.Errorf("the blocks would come from %v", r.Fuller)
	}
	n.runTo(7)
	if r := n.backUp(); r.Fuller != nil || n.heightOfRestore(n.disk, backups) != 7 {
		t.Errorf("once the node has caught up, the blocks would come from %v", r.Fuller)
	}
}

func TestNoStoreFromBeforeAnOrderGoesBeforeOneFromAfterIt(t *testing.T) {
	n := newNode(t)
	n.runTo(6)
	before := n.backUp()
	n.remove(n.home.Dir.Store())
	n.runTo(2)
	after := n.backUp()
	after.Era = 1
	if fullestOf([]*Backup{before.Backup, after.Backup}, wishes{}) != after.Backup {
		t.Error("a restore would bring back the blocks that were given up")
	}
}

func TestABackupRefusesWhatWouldSpoilTheFolder(t *testing.T) {
	n := newNode(t)
	n.runTo(2)
	n.backUp()
	before := n.contents(n.disk, backups)

	lock, err := n.disk.Lock(backups + "/lock")
	n.must(err)
	_, err = n.tryBackup(n.disk, false)
	expectRefusal(t, errors.Join(err, lock.Close()), "another backup")

	n.write(n.mark(), "")
	_, err = n.tryBackup(n.disk, false)
	expectRefusal(t, err, "finish the restore first")

	for _, to := range []string{nodeDir, nodeDir + "/data/backups", stateDir + "/a/b"} {
		_, err = Make(t.Context(), n.disk, n.home, to, Options{Now: later})
		expectRefusal(t, err, "is to be copied")
	}
	n.home.Config.Name = "v001"
	_, err = n.tryBackup(n.disk, true)
	expectRefusal(t, err, "give each its own folder")
	if after := n.contents(n.disk, backups); len(after) != len(before) {
		t.Errorf("the folder had %d files, and has %d", len(before), len(after))
	}
}

func TestOnlyTheOwnerCanReadABackupOrARestoredKey(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	n, dir := newNode(t), t.TempDir()
	n.home.Config.Storage.StateDir = ""
	n.runTo(2)
	_, err := vfs.Clone(n.disk, vfs.Default, nodeDir, dir+"/node")
	n.must(err, os.Rename(dir+"/node/node.key", dir+"/vault"), os.Symlink(dir+"/vault", dir+"/node/node.key"))
	n.home.Dir = home.Dir(dir + "/node")
	_, err = Make(t.Context(), ForCaller(), n.home, dir+"/new/backups", Options{Now: later})
	n.must(err)
	n.home.Dir = home.Dir(dir + "/new/node")
	_, err = n.tryRestore(ForCaller(), dir+"/new/backups")
	n.must(err, filepath.Walk(dir+"/new", func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has the mode %v", path, info.Mode())
		}
		return err
	}))
	if key, err := os.ReadFile(dir + "/new/node/node.key"); string(key) != nodeDir+"/node.key" {
		t.Errorf("the key behind a link came back as %q: %v", key, err)
	}
	n.must(os.Symlink(dir+"/new", dir+"/new/circle"))
	_, err = filetree.List(vfs.Default, dir+"/new", nil)
	expectRefusal(t, err, "circle")
}

func FuzzManifest(f *testing.F) {
	f.Add([]byte(`{"format":1,"files":1,"store":{"held":[{"Low":2,"High":1}]}}` + "\n" + `{"name":"home/node.key","size":1}`))
	f.Add([]byte(`{"format":1,"files":1}{"name":"home/../../x"}`))
	f.Add([]byte(`{"format":1,"files":1}{"name":"/etc/x"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		n := &node{t: t, disk: vfs.NewMem()}
		var summed []byte // The checksums would keep nearly all input from the parser.
		for _, line := range bytes.SplitAfter(bytes.ReplaceAll(data, []byte("}{"), []byte("}\n{")), []byte("\n")) {
			line = bytes.TrimSuffix(bytes.TrimSpace(line), []byte("}"))
			summed = fmt.Appendf(append(summed, line...), sumField, crc32.Checksum(line, castagnoli))
		}
		n.write(backups+"/"+manifestFile, string(data))
		n.write(backups+"/"+spareFolder+"/"+manifestFile, string(summed))
		r := &restorer{copier: copier{fs: n.disk}, Target: Target{Dir: nodeDir}}
		b, err := read(n.disk, backups, func(f file) {
			if place := r.place(f.Name); !isIn(nodeDir, place) {
				t.Fatalf("%q would be restored to %s", f.Name, place)
			}
		})
		if err == nil {
			fullestOf([]*Backup{b, b}, wishes{})
		}
	})
}

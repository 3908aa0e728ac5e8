package backup

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/storage/durable"
)

const firstSegment, secondSegment = "store/blobs/0000000001.seg", "store/blobs/0000000002.seg"

// flip changes a bit of a file in place, and so of all its hard links.
func (n *node) flip(path string) {
	data, err := durable.ReadFile(n.disk, path)
	n.must(err)
	file, err := n.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	n.must(err)
	_, err = file.WriteAt([]byte{data[len(data)/4] ^ 1}, int64(len(data)/4))
	n.must(err, file.Sync(), file.Close())
}

// badSector is a disk on which the start of one file cannot be read.
type badSector struct {
	vfs.FS
	path  string
	bytes int64
}

func (d badSector) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil || name != d.path {
		return file, err
	}
	return badFile{file, d.bytes}, nil
}

type badFile struct {
	vfs.File
	bytes int64
}

func (f badFile) Read([]byte) (int, error) { return 0, syscall.EIO }

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < f.bytes {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func TestABackupCountsRotThatItsNodeHasYetToFind(t *testing.T) {
	n := newNode(t)
	n.runTo(8)
	n.flip(nodeDir + "/data/" + firstSegment)
	for range 2 { // The second shares the file.
		if held := n.backUp().Store; held.Damaged != 1 || held.FirstDamaged != 1 || held.Count() != 7 {
			t.Fatalf("the backup holds %+v", held)
		}
	}
}

func TestABadSectorAtTheNodeCostsABackupOnlyItsBlockOrFile(t *testing.T) {
	n := newNode(t)
	n.runTo(8)
	r, err := n.tryBackup(badSector{n.disk, nodeDir + "/data/" + firstSegment, 4096}, false)
	if n.must(err); r.Store.Damaged != 1 || r.Store.Count() != 7 || len(r.Missing) > 0 {
		t.Errorf("the backup holds %+v, and lacks %v", r.Store, r.Missing)
	}
	n.write(nodeDir+"/node.key", nodeDir+"/node.key")
	r, err = n.tryBackup(badSector{n.disk, nodeDir + "/node.key", 4096}, false)
	if n.must(err); r.Store.Damaged > 0 || !slices.Equal(r.Missing, []string{"home/node.key"}) {
		t.Errorf("the next holds %+v, and lacks %v", r.Store, r.Missing)
	}
	if height := n.heightOfRestore(n.disk, backups); height != 8 {
		t.Errorf("together they restore %d blocks", height)
	}
}

func TestABadSectorInABackupCostsARestoreOnlyItsFile(t *testing.T) {
	n, r := lostNode(t, 8)
	done, err := n.tryRestore(badSector{n.disk, r.Dir + "/" + firstSegment, 4096}, backups)
	if isMarked, _ := exists(n.disk, n.mark()); err != nil || isMarked || !slices.Equal(done.Damaged, []string{firstSegment}) {
		t.Fatalf("it did %+v, and left the mark: %v, %v", done, isMarked, err)
	}
	if held := n.backUp().Store; held.Count() != 7 {
		t.Errorf("the restored store holds %+v", held)
	}
}

func TestALongRunOfBadSectorsCostsOnlyItsBlocks(t *testing.T) {
	n := newNode(t)
	n.segmentBytes = 1 << 20
	n.runTo(20)
	const run, whole = 100 << 10, 1 << 30 // A read of 256 KiB has a part of six blocks.
	_, err := n.tryBackup(badSector{n.disk, nodeDir + "/data/" + firstSegment, whole}, false)
	expectRefusal(t, err, "input/output error")
	r, err := n.tryBackup(badSector{n.disk, nodeDir + "/data/" + firstSegment, run}, false)
	if n.must(err); r.Store.Damaged != 6 || r.Store.Count() != 14 {
		t.Errorf("the backup holds %+v", r.Store)
	}

	r = n.backUp()
	n.remove(nodeDir, stateDir)
	_, err = n.tryRestore(badSector{n.disk, r.Dir + "/" + firstSegment, whole}, backups)
	if isMarked, _ := exists(n.disk, n.mark()); err == nil || !isMarked {
		t.Errorf("a drive that fails has ended the restore with %v", err)
	}
	done, err := n.tryRestore(badSector{n.disk, r.Dir + "/" + firstSegment, run}, backups)
	if n.must(err); !slices.Equal(done.Damaged, []string{firstSegment}) || n.backUp().Store.Count() != 14 {
		t.Errorf("it did %+v", done)
	}
}

func TestAFileThatItMayNotReadCostsABackupOnlyThatFile(t *testing.T) {
	n := newNode(t)
	n.runTo(1)
	r, err := n.tryBackup(errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && op.Path == nodeDir+"/data/followers.json" {
			return syscall.EACCES
		}
		return nil
	})), false)
	if n.must(err); !slices.Equal(r.Missing, []string{"home/data/followers.json"}) || r.Store.Count() != 1 {
		t.Errorf("the backup holds %+v, and lacks %v", r.Store, r.Missing)
	}
}

func TestSharedFilesAreCheckedInTurn(t *testing.T) {
	n := newNode(t)
	n.runTo(12)
	first := n.backUp()
	n.flip(first.Dir + "/" + secondSegment)
	n.flip(first.Dir + "/home/node.key")
	var rotten []string
	for turn := 1; len(rotten) < 2; turn++ {
		now := later().Add(time.Duration(turn) * time.Hour)
		r, err := Make(t.Context(), n.disk, n.home, backups, Options{Now: func() time.Time { return now }, CheckBytes: 1})
		n.must(err)
		rotten = append(rotten, r.Rotten...)
		if turn == 1 && (len(rotten) != 1 || !strings.HasSuffix(rotten[0], "node.key")) || turn > checkTurns {
			t.Fatalf("%d backups have found %v", turn, rotten)
		}
	}
	if height := n.heightOfRestore(n.disk, backups); height != 12 {
		t.Errorf("the last restores %d blocks", height)
	}
}

func TestARestoreTakesADamagedFileOfTheHomeFromAnEarlierBackup(t *testing.T) {
	n := newNode(t)
	n.runTo(1)
	n.backUp()
	n.write(n.backUp().Dir+"/home/node.key", "rot")
	n.heightOfRestore(n.disk, backups)
}

func TestARunOfBadSectorsInAShortFileStopsNoBackupOrRestore(t *testing.T) {
	n := newNode(t)
	n.runTo(8)
	const run = 17 * 4096
	r, err := n.tryBackup(badSector{n.disk, nodeDir + "/data/" + firstSegment, run}, false)
	if n.must(err); r.Store.Damaged == 0 || r.Store.Count() < 5 {
		t.Errorf("the backup holds %+v", r.Store)
	}
	r = n.backUp()
	n.remove(nodeDir, stateDir)
	_, err = n.tryRestore(errorfs.Wrap(n.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && isIn(r.Dir+"/store", op.Path) {
			return syscall.EIO
		}
		return nil
	})), backups)
	if isMarked, _ := exists(n.disk, n.mark()); err == nil || !isMarked {
		t.Errorf("a drive that gives none of the short files has ended the restore with %v", err)
	}
	done, err := n.tryRestore(badSector{n.disk, r.Dir + "/" + firstSegment, run}, backups)
	if isMarked, _ := exists(n.disk, n.mark()); err != nil || isMarked || !slices.Equal(done.Damaged, []string{firstSegment}) {
		t.Errorf("it did %+v, and left the mark: %v, %v", done, isMarked, err)
	}
}

func TestAStateFolderThatHasGoneIsMissingAndComesFromAnEarlierBackup(t *testing.T) {
	n := newNode(t)
	n.runTo(1)
	n.backUp()
	n.remove(stateDir)
	for range 3 {
		if r := n.backUp(); !slices.Equal(r.Missing, []string{statePart}) {
			t.Fatalf("%s lacks %v", r.Dir, r.Missing)
		}
	}
	n.heightOfRestore(n.disk, backups)
}

func TestAnArchivesBackupNamesAttestationsThatHaveGone(t *testing.T) {
	bug := known.Open(t, 12760, "names nothing as missing")
	n := newNode(t)
	n.home.Config.Storage.Archive = true
	n.runTo(1)
	n.backUp()
	n.remove(nodeDir + "/data/attestations/1")
	if r := n.backUp(); len(r.Missing) == 0 {
		bug.Errorf("%s names nothing as missing", r.Dir)
	}
}

func TestADamagedLineOfTheListCostsARestoreOnlyItsFile(t *testing.T) {
	bug := known.Open(t, 12761, "backup.json is damaged")
	n, r := lostNode(t, 1)
	list, err := durable.ReadFile(n.disk, r.Dir+"/"+manifestFile)
	n.must(err)
	n.write(r.Dir+"/"+manifestFile, strings.Replace(string(list), `"name":"store/label`, `"name";"store/label`, 1))
	_, err = n.tryRestore(n.disk, backups)
	if hasKey, _ := exists(n.disk, nodeDir+"/node.key"); !hasKey {
		bug.Errorf("not even the key is restored: %v", err)
	}
}

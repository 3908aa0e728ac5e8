package backup

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store"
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
	n := newNode(t)
	n.home.Config.Storage.Archive = true
	n.runTo(1)
	n.backUp()
	n.remove(nodeDir + "/data/attestations/1")
	for range 3 {
		if r := n.backUp(); !slices.Equal(r.Missing, []string{attestations + "/1"}) {
			t.Fatalf("%s lacks %v", r.Dir, r.Missing)
		}
	}
	n.heightOfRestore(n.disk, backups)
}

func TestABackupNamesLostSlotsOfTheBlocksThatItHolds(t *testing.T) {
	n := newNode(t, chaintest.WithBLSKeys)
	blocks, next := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = []chain.Member{chaintest.Attester("new")} })
	n.blocks = append(blocks, next.Block(blocks[len(blocks)-1].Header().Anchor(), "a"))
	n.runTo(uint64(len(n.blocks)))
	beyond := uint64(len(n.blocks)) + 1
	n.expectSlotsMissing([]slotsAndMissing{{[]uint64{1, 2, beyond}, 0}, {[]uint64{1, 2}, 0}, {[]uint64{2}, 1}, {[]uint64{2}, 1}, {nil, 1}, {[]uint64{1, 2}, 0}})
}

// A node that was restored from another's backup may never get the slots that only it had.
func TestABackupNamesNoSlotThatCanBeSignedAgain(t *testing.T) {
	n := newNode(t, chaintest.WithBLSKeys)
	n.runTo(2)
	n.expectSlotsMissing([]slotsAndMissing{{[]uint64{1, 2}, 0}, {[]uint64{2}, 0}, {nil, 1}, {[]uint64{2}, 0}})
}

// slotsAndMissing is the slots that a node has, and how many files its next backup names.
type slotsAndMissing struct {
	heights []uint64
	missing int
}

func (n *node) expectSlotsMissing(steps []slotsAndMissing) {
	n.t.Helper()
	for i, step := range steps {
		n.remove(n.home.Dir.Attestations()+"/000000000000.att", n.home.Dir.Attestations()+"/uncopied")
		slots := attestdir.NewSlots(n.disk, n.home.Dir.Attestations())
		for _, height := range step.heights {
			e := attestdir.Entry{Checked: true}
			e.Height = height
			n.must(slots.Put(e))
		}
		n.must(slots.Flush())
		if r := n.backUp(); len(r.Missing) != step.missing {
			n.t.Fatalf("backup %d lacks %v", i, r.Missing)
		}
	}
}

// Each backup has a slot that the others lack.
func TestARestoreJoinsTheSoundSlotsOfADamagedFileFromEveryBackup(t *testing.T) {
	n := newNode(t)
	n.runTo(4)
	folder := n.home.Dir.Attestations()
	slots := attestdir.NewSlots(n.disk, folder)
	for height := uint64(1); height <= 3; height++ {
		e := attestdir.Entry{Checked: true}
		e.Height = height
		if n.must(slots.Put(e), slots.Flush()); height > 1 {
			data, err := durable.ReadFile(n.disk, folder+"/000000000000.att")
			n.must(err)
			data[len(data)/int(height+1)*int(height)-1] ^= 1 // in the slot before
			n.write(folder+"/000000000000.att", string(data))
		}
		if r := n.backUp(); len(slots.Read(0, 4)) != 1 || (len(r.Missing) > 0) != (height > 1) {
			t.Fatalf("the node has %v, and its backup lacks %v", slots.Read(0, 4), r.Missing)
		}
	}
	n.remove(nodeDir, stateDir)
	_, err := n.tryRestore(n.disk, backups)
	if n.must(err); len(attestdir.NewSlots(n.disk, folder).Read(0, 4)) != 3 {
		t.Errorf("the restored node has %v", attestdir.NewSlots(n.disk, folder).Read(0, 4))
	}
}

func TestABackupNamesTheDamagedFilesOfTheStoreThatHaveNoBlobs(t *testing.T) {
	n := newNode(t)
	s := n.openStore(n.disk)
	for range 1030 {
		n.must(s.Commit(n.Commit(n.Header(s.Bounds().Tip, "a"))))
	}
	n.must(s.Prune(), s.Commit(n.Commit(n.Header(s.Bounds().Tip, "a"))), s.Close())
	n.runTo(0)
	sound := n.disk
	tables := slices.DeleteFunc(slices.Sorted(maps.Keys(n.contents(sound, nodeDir+"/data/store/index"))), func(name string) bool { return path.Ext(name) != ".sst" })
	const headers, catalog = "store/headers/0000000000.hdr", "store/blobs/0000000000-256.cat"
	for name, canGo := range map[string]bool{headers: true, catalog: true, "store/label": true, "store/headers/0000000000.refs": false, strings.TrimPrefix(tables[0], nodeDir+"/data/"): false} {
		n.disk = afterPowerCut(sound)
		n.flip(nodeDir + "/data/" + name)
		for range 2 { // The second shares the file. A damaged index may stop the backup.
			if r, err := n.tryBackup(n.disk, false); !slices.Equal(missingOf(r), []string{name}) && (path.Ext(name) != ".sst" || !errors.Is(err, store.ErrCorrupt)) {
				t.Errorf("with a bit flipped in %s, the backup lacks %v: %v", name, missingOf(r), err)
			}
		}
		if n.disk = afterPowerCut(sound); !canGo {
			continue
		} else if r := n.backUp(); len(r.Missing) > 0 {
			t.Fatalf("the backup of a sound store lacks %v", r.Missing)
		}
		n.remove(nodeDir + "/data/" + name)
		if r := n.backUp(); !slices.Equal(r.Missing, []string{name}) {
			t.Errorf("without %s, the backup lacks %v", name, r.Missing)
		}
	}
}

func missingOf(r Result) []string {
	if r.Backup == nil {
		return nil
	}
	return r.Missing
}

func TestADamagedLineOfTheListCostsARestoreOnlyItsFile(t *testing.T) {
	n, r := lostNode(t, 1)
	list, err := durable.ReadFile(n.disk, r.Dir+"/"+manifestFile)
	n.must(err)
	for _, change := range [][2]string{{`"name":"store/label`, `"name";"store/label`}, {"store/label", "store/lacel"}, {"v000", "v001"}, {"\n", "\v"}, {string(list), ""}} {
		n.write(r.Dir+"/"+manifestFile, strings.Replace(string(list), change[0], change[1], 1))
		n.heightOfRestore(n.disk, backups)
	}
	n.remove(r.Dir + "/" + manifestFile)
	n.flip(r.Dir + "/home/genesis.json")
	n.flip(r.Dir + "/home/config.toml")
	n.heightOfRestore(n.disk, r.Dir)
}

package backup

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// lostNode has a backup with some blocks, and no file of its own.
func lostNode(t *testing.T, height uint64) (*node, Result) {
	n := newNode(t)
	n.runTo(height)
	r := n.backUp()
	n.remove(nodeDir, stateDir)
	return n, r
}

func TestARestoreSurvivesAPowerCutAtEveryWrite(t *testing.T) {
	t.Parallel()
	n, _ := lostNode(t, 5)
	cuts, err := oldhomes.PowerCuts(n.disk, 1, func(disk vfs.FS) error {
		_, err := n.tryRestore(disk, backups)
		return err
	}, func(cut *vfs.MemFS) {
		hasSettings, _ := exists(cut, nodeDir+"/config.toml")
		if isMarked, _ := exists(cut, n.mark()); hasSettings && !isMarked {
			if n.expectRestored(cut) != 5 {
				t.Fatal("a node can start on half a restore")
			}
		}
		_, err := n.tryRestore(cut, backups)
		if n.must(err); n.expectRestored(afterPowerCut(cut)) != 5 {
			t.Fatal("the repeat lacks blocks")
		}
	})
	if n.must(err); n.expectRestored(afterPowerCut(n.disk)) != 5 {
		t.Error("a cut after the end costs blocks")
	}
	t.Log(cuts, "cuts")
}

func TestNoNodeStartsOnHalfAHome(t *testing.T) {
	t.Parallel()
	n, _ := lostNode(t, 1)
	source, err := Find(n.disk, backups)
	n.must(err)
	_, err = oldhomes.PowerCuts(n.disk, 1, func(disk vfs.FS) error {
		_, err := Restore(t.Context(), disk, Source{Home: source.Home}, Target{Dir: nodeDir, Config: n.home.Config, Genesis: n.Genesis})
		return err
	}, func(cut *vfs.MemFS) {
		hasSettings, _ := exists(cut, nodeDir+"/config.toml")
		for _, path := range append(slices.Clone(restoredFiles), nodeDir+"/tokens") {
			if found, _ := exists(cut, path); hasSettings && !found && !isIn(n.home.Dir.Attestations(), path) {
				t.Fatalf("a node can start without %s", path)
			}
		}
	})
	n.must(err)
}

func TestARestoreOfOnlyTheStoreCanBeRepeatedAfterAPowerCut(t *testing.T) {
	t.Parallel()
	n, r := lostNode(t, 1)
	restore := func(disk vfs.FS) error {
		_, err := Restore(t.Context(), disk, Source{Store: r.Backup}, Target{Dir: nodeDir, Genesis: n.Genesis})
		return err
	}
	_, err := oldhomes.PowerCuts(n.disk, 1, restore, func(cut *vfs.MemFS) { n.must(restore(cut)) })
	n.must(err)
}

var coldDisks = []string{"/barge-test/hdd1", "/barge-test/hdd2"}

// lostColdNode has two backups of a store without cold folders, of 6 and of 12 blocks. Its new machine has such.
func lostColdNode(t *testing.T) (n *node, first Result) {
	n = newNode(t)
	n.runTo(6)
	first = n.backUp()
	n.runTo(12)
	n.backUp()
	n.remove(nodeDir, stateDir)
	n.home.Config.Storage.Cold = coldDisks
	_, err := n.tryRestore(afterPowerCut(n.disk), backups)
	expectRefusal(t, err, "mount that disk")
	n.must(durable.MkdirAll(n.disk, coldDisks[0]), durable.MkdirAll(n.disk, coldDisks[1]))
	return n, first
}

// segmentsOn counts those on the fast disk, and on each cold one.
func (n *node) segmentsOn(disk vfs.FS) (counts [3]int) {
	for i, folder := range append([]string{nodeDir}, coldDisks...) {
		for path, data := range n.contents(disk, folder) {
			if strings.HasSuffix(path, ".seg") && data != "" {
				counts[i]++
			}
		}
	}
	return counts
}

func TestARestoreToColdDisksSurvivesAPowerCutAtEveryWrite(t *testing.T) {
	t.Parallel()
	n, _ := lostColdNode(t)
	_, err := oldhomes.PowerCuts(n.disk, 1, func(disk vfs.FS) error {
		_, err := n.tryRestore(disk, backups)
		return err
	}, func(cut *vfs.MemFS) {
		_, err := n.tryRestore(cut, backups)
		cut = afterPowerCut(cut)
		if n.must(err); n.expectRestored(cut) != 12 || n.segmentsOn(cut) != [3]int{2, 1, 1} {
			t.Fatalf("after the repeat the disks have %v segments", n.segmentsOn(cut))
		}
	})
	n.must(err)
	n.remove(backups)
	n.runTo(13)
	n.backUp()
	n.home.Config.Storage.Cold = nil
	if height := n.heightOfRestore(n.disk, backups); height != 13 {
		t.Errorf("a backup of that node restores %d blocks to one disk", height)
	}
}

func TestARestoreLeavesNothingOfAnotherBackupInAColdFolder(t *testing.T) {
	n, first := lostColdNode(t)
	_, err := n.tryRestore(n.disk, backups)
	n.must(err)
	n.write(n.mark(), "")
	_, err = n.tryRestore(n.disk, first.Dir)
	if n.must(err); n.expectRestored(n.disk) != 6 || n.segmentsOn(n.disk) != [3]int{2, 0, 0} {
		t.Errorf("the disks have %v segments", n.segmentsOn(n.disk))
	}
}

func TestARestoreThatMeetsAnErrorFailsOrIsWhole(t *testing.T) {
	t.Parallel()
	n, _ := lostNode(t, 3)
	failures := 0
	for number := int64(1); ; number++ {
		disk := afterPowerCut(n.disk)
		failing, hasFailed := failingAt(disk, number)
		_, err := n.tryRestore(failing, backups)
		if !hasFailed() {
			break
		} else if err != nil {
			failures++
			_, err = n.tryRestore(disk, backups)
		}
		if n.must(err); n.expectRestored(disk) != 3 {
			t.Fatalf("after an error at operation %d the store lacks blocks", number)
		}
	}
	if failures < 100 {
		t.Errorf("only %d errors were reported", failures)
	}
}

func TestARestoreReplacesNothing(t *testing.T) {
	n := newNode(t)
	n.runTo(3)
	n.backUp()
	n.runTo(5)
	n.write(nodeDir+"/node.key", "a rotated key")
	n.write(nodeDir+"/data/attestations/1", "more")
	n.remove(nodeDir+"/genesis.json", nodeDir+"/tokens/acme.json")
	before := n.contents(n.disk, nodeDir, stateDir)
	done, err := n.tryRestore(n.disk, backups)
	n.must(err)
	n.expectUnchanged(n.disk, before)
	if after := n.contents(n.disk, nodeDir, stateDir); done.Restored != 1 || done.Survivor.Tip != 5 || len(after) != len(before)+1 {
		t.Errorf("it did %+v, and added %d files", done, len(after)-len(before))
	}

	_, err = n.tryRestore(n.disk, backups, "acme", "nobody")
	expectRefusal(t, err, `no token named "nobody"`)
	_, err = n.tryRestore(n.disk, backups, "acme")
	n.must(err)
	n.expectUnchanged(n.disk, map[string]string{keptFiles[0]: keptFiles[0]})
}

func TestARestoreFailsIfTheStoreThatIsThereLacksItsBlocks(t *testing.T) {
	for words, lose := range map[string]func(*node){
		"lacks 3 blocks": func(n *node) { n.remove(n.home.Dir.Store()); n.runTo(0) },
		"lacks 1 blocks": func(n *node) { n.remove(n.home.Dir.Store()); n.runTo(2) },
		"it lacks 3":     func(n *node) { n.remove(n.home.Dir.Store() + "/blobs"); n.write(n.home.Dir.Store()+"/blobs/run", "") },
		"cannot be read": func(n *node) { n.remove(n.home.Dir.Store() + "/index") },
	} {
		n := newNode(t)
		n.runTo(3)
		n.backUp()
		lose(n)
		before := n.contents(n.disk, nodeDir)
		_, err := n.tryRestore(n.disk, backups)
		expectRefusal(t, err, words)
		if n.expectUnchanged(n.disk, before); len(n.contents(n.disk, nodeDir)) != len(before) {
			t.Errorf("%s: it has added to the store", words)
		}
	}
}

func TestARestoreThatWasCutShortCanGoOnFromAnotherBackup(t *testing.T) {
	n := newNode(t)
	n.runTo(3)
	first := n.backUp()
	n.runTo(9)
	n.backUp()
	n.remove(nodeDir, stateDir)
	_, err := n.tryRestore(n.disk, backups)
	n.must(err)
	n.write(n.mark(), "")
	_, err = n.tryRestore(n.disk, first.Dir)
	if n.must(err); n.expectRestored(n.disk) != 3 {
		t.Error("the store is not the first backup's")
	}
}

func TestARestoreNoticesARottenBackup(t *testing.T) {
	n, r := lostNode(t, 5)
	rot := func(name string) {
		data, err := durable.ReadFile(n.disk, r.Dir+"/"+name)
		n.must(err)
		data[len(data)/2] ^= 1
		n.write(r.Dir+"/"+name, string(data))
	}
	rot("home/node.key")
	_, err := n.tryRestore(n.disk, backups)
	expectRefusal(t, err, "checksum")
	if found, _ := exists(n.disk, nodeDir+"/node.key"); found {
		t.Error("a false key is in place, and a repeat would keep it")
	}
	if isMarked, _ := exists(n.disk, n.mark()); isMarked || len(n.contents(n.disk, n.home.Dir.Store())) != len(n.contents(n.disk, r.Dir+"/store")) {
		t.Error("the false key has cost the store too")
	}

	n.remove(nodeDir, stateDir)
	rot("home/node.key")
	rot("store/blobs/0000000001.seg")
	n.remove(r.Dir + "/store/blobs/0000000002.seg")
	done, err := n.tryRestore(n.disk, backups)
	if isMarked, _ := exists(n.disk, n.mark()); err != nil || len(done.Damaged) != 2 || isMarked {
		t.Errorf("with two damaged segments it did %+v, and left the mark: %v, %v", done, isMarked, err)
	}

	n.write(r.Dir+"/"+manifestFile, "{")
	n.write(r.spare().Dir+"/"+manifestFile, "{")
	_, err = n.tryRestore(n.disk, backups)
	expectRefusal(t, err, "name the folder of an earlier one")
}

func TestARestoreMixesNoTwoNodes(t *testing.T) {
	for words, change := range map[string]func(*node){
		"another node":  func(n *node) { n.home.Config.Name = "v001" },
		"--store-only":  func(n *node) { n.write(nodeDir+"/node.key", "a new key") },
		"another chain": func(n *node) { n.Network = chaintest.New(2) },
	} {
		n, _ := lostNode(t, 1)
		change(n)
		before := n.contents(n.disk, nodeDir)
		_, err := n.tryRestore(n.disk, backups)
		if expectRefusal(t, err, words); len(n.contents(n.disk, nodeDir)) != len(before) {
			t.Errorf("%s: it has written files", words)
		}
	}
}

func TestARestoreGivesANodeWithASignerNoVotingKey(t *testing.T) {
	n, _ := lostNode(t, 1)
	n.home.Config.Signer.Address = "127.0.0.1:1"
	_, err := n.tryRestore(n.disk, backups)
	if found, _ := exists(n.disk, nodeDir+"/keys/voting-1.key"); err != nil || found {
		t.Errorf("the key is back on the node: %v, %v", found, err)
	}
}

func TestARestoreBesideALostRecordMakesTheNoteItsOwn(t *testing.T) {
	t.Parallel()
	n, _ := lostNode(t, 1)
	copies := n.home.RestoreNote()
	copies.FS = n.disk
	n.must(copies.Write(restorenote.Note{Since: 7, Found: true}))
	file, err := durable.Replace(n.disk, n.home.SigningLogs()[1], nil)
	n.must(err)
	n.must(file.Close())
	_, err = n.tryRestore(n.disk, backups)
	n.must(err)
	if note, err := copies.Read(0); err != nil || note != (restorenote.Note{Since: 7}) {
		t.Errorf("the note is %+v: %v", note, err)
	}
}

func TestARestoreLeavesANoteUnlessTheStoreOrTheSigningRecordHasSurvived(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"", "store", "record"} {
		n, _ := lostNode(t, 1)
		copies := n.home.RestoreNote()
		copies.FS = n.disk
		if survivor == "store" {
			_, err := n.tryRestore(n.disk, backups)
			n.must(errors.Join(err, copies.Write(restorenote.Note{}), n.disk.Remove(nodeDir+"/config.toml")))
		} else if survivor == "record" {
			n.must(durable.MkdirAll(n.disk, stateDir))
			file, err := durable.Replace(n.disk, n.home.SigningLogs()[1], nil)
			n.must(err)
			n.must(file.Close())
		}
		earlier := home.PresentEra() - 1
		_, err := n.tryRestore(n.disk, backups)
		n.must(err)
		if note, err := copies.Read(0); err != nil || note.HoldsIn(earlier) != (survivor != "store") || note.StoreOnly != (survivor == "record") || note.HoldsIn(home.PresentEra()) {
			t.Errorf("beside the survivor %q the note is %+v: %v", survivor, note, err)
		}
	}
}

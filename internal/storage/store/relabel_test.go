package store

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/lab/oldhomes"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

func hasOwnLabel(t *testing.T, fs vfs.FS) bool {
	return bytes.HasPrefix(contents(t, fs, testDir+"/"+labelfile.Name), []byte(folder.Format))
}

// The last release refuses a store by its label. Until then, it must find the store as it has left it.
func TestTheNewLabelIsTheFirstWriteToAStoreOfTheLastRelease(t *testing.T) {
	t.Parallel()
	o := loadOld(t, oldhomes.LastRelease, "v001")
	before, early := fingerprint(t, o.disk), 0
	_, err := oldhomes.PowerCuts(o.copy(), faultStride, o.use, func(cut *vfs.MemFS) {
		if hasOwnLabel(t, cut) {
			return
		}
		early++
		after := fingerprint(t, cut)
		for path, sum := range after {
			if sum != before[path] && !strings.HasPrefix(path, testDir+"/"+labelfile.Name) {
				t.Fatalf("%s was written before the label", path)
			}
		}
		for path := range before {
			if _, found := after[path]; !found {
				t.Fatalf("%s was removed before the label", path)
			}
		}
	})
	fs := o.copy()
	if ok(t, errors.Join(err, o.use(fs))); early == 0 || !hasOwnLabel(t, fs) {
		t.Fatalf("%d cuts came before the label, which is new: %v", early, hasOwnLabel(t, fs))
	}
}

// That release knows no cold folders. It would take their files for lost, and write others in their place.
func TestAFullDiskMovesNothingToAColdFolderUnderAnOldLabel(t *testing.T) {
	t.Parallel()
	for _, overwrites := range []bool{true, false} {
		c, disk := newHistory(17), coldDisk(t)
		s := c.open(t, disk, tiered(archive))
		ok(t, tend(s))
		c.commitTo(t, s, 40)
		ok(t, errors.Join(s.labels.Replace(folder.Format10, s.ownLabel()), s.Close(), durable.SyncDir(disk, testDir)))
		before, isOldAtAMove := bytesIn(t, disk, testDir, segfile.SegmentSuffix), false
		s, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, segfile.SegmentSuffix) && !hasOwnLabel(t, disk) {
				isOldAtAMove = true
			}
			needsRoom := op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt && !overwrites
			if needsRoom && strings.HasPrefix(op.Path, testDir) && bytesIn(t, disk, testDir, segfile.SegmentSuffix) >= before {
				return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
			}
			return nil
		})), testDir, c.Genesis, tiered(archive))
		if err == nil {
			c.agrees(t, s)
			ok(t, s.Close())
		}
		if isOldAtAMove || (err == nil) != overwrites {
			t.Errorf("on a disk that overwrites (%v), a segment has moved under the old label (%v), and the start says: %v", overwrites, isOldAtAMove, err)
		}
	}
}

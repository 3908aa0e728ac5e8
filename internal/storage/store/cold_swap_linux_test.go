package store

import (
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACopyThatTakesAFoldersPlaceBetweenTwoTurnsIsMeasured(t *testing.T) {
	c, hdd, copied := newHistory(39), t.TempDir()+"/hdd", t.TempDir()+"/copy"
	ok(t, os.Mkdir(hdd, 0o700))
	s, err := Open(vfs.Default, t.TempDir(), c.Genesis, realArchive(hdd))
	ok(t, err)
	defer s.Close()
	c.commitTo(t, s, 8)
	ok(t, errors.Join(tend(s), os.CopyFS(copied, os.DirFS(hdd))))
	cut := slices.Min(slices.Collect(maps.Keys(files(t, vfs.Default, copied, ".seg"))))
	ok(t, errors.Join(os.Truncate(cut, 0), os.Rename(hdd, hdd+".old"), os.Rename(copied, hdd), tend(s)))
	if s.Wholeness().Damaged == 0 {
		t.Errorf("a file was cut short, and the store has %+v", s.Wholeness())
	}
}

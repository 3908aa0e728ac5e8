package objects_test

import (
	"cmp"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/proxy/objects"
)

// closedTop refuses new files in the folder "archive" itself, and perhaps a list of it.
type closedTop struct {
	vfs.FS
	onCreate, onList error
}

func (d closedTop) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.PathDir(name) == "archive" {
		return nil, d.onCreate
	}
	return d.FS.Create(name, category)
}

func (d closedTop) List(dir string) ([]string, error) {
	if dir == "archive" && d.onList != nil {
		return nil, d.onList
	}
	return d.FS.List(dir)
}

func TestAFolderWhoseTopCannotBeWrittenTakesPutsAndIsKnownAgain(t *testing.T) {
	for name, disk := range map[string]closedTop{
		"another's":    {vfs.NewMem(), fs.ErrPermission, nil},
		"not listable": {vfs.NewMem(), fs.ErrPermission, fs.ErrPermission},
		"read-only":    {vfs.NewMem(), syscall.EROFS, nil},
	} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			must(cmp.Or(disk.MkdirAll("archive/a", 0o700), disk.MkdirAll("archive/c", 0o700)))
			for range 2 {
				s, err := objects.OpenFolder(disk, "archive")
				must(err)
				must(s.Put(t.Context(), "a/b", []byte("x")))
				must(cmp.Or(disk.Rename("archive", "away"), disk.MkdirAll("archive", 0o700)))
				wantUnusable(t, s)
				must(cmp.Or(disk.Remove("archive"), disk.Rename("away", "archive")))
				must(s.Put(t.Context(), "c/d", []byte("x")))
			}
			if names, err := disk.List("archive/a"); len(names) != 2 {
				t.Errorf("want an object and one mark, got %q, %v", names, err)
			}
		})
	}
}

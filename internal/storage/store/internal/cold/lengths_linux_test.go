package cold

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

func TestALargeFolderIsMeasuredAgainOnlyIfItIsACopy(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	home, hdd := t.TempDir(), t.TempDir()
	blobs := filepath.Join(home, "blobs")
	var names []string
	for n := range uint64(manyFiles + 1) {
		names = append(names, folder.SegmentName(n+1))
	}
	dir, err := Place(vfs.Default, blobs, hdd, names)
	must(err)
	for _, name := range names {
		must(os.WriteFile(filepath.Join(dir, name), nil, 0o600))
	}
	start := func(measures bool) {
		t.Helper()
		stats := 0
		fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpStat && strings.HasPrefix(op.Path, dir) && strings.HasSuffix(op.Path, ".seg") {
				stats++
			}
			return nil
		}))
		f := New(&folder.Fuse{FS: fs, Dir: home, Logger: slog.New(slog.DiscardHandler)}, blobs)
		f.Configure(Options{Paths: []string{hdd}, Patience: -1}, 1, Windows{})
		must(f.Load(false))
		_, err := f.Tend(hdd, Keeper{
			Edges:        func() (Edges, error) { return Edges{}, nil },
			Exclude:      func(do func()) error { do(); return nil },
			RecordLosses: func() error { return nil },
		})
		if must(err); !f.Status()[0].State.Answers() || (stats > manyFiles) != measures || !measures && stats > 10 {
			t.Fatalf("after %d calls of stat the disk is %+v", stats, f.Status())
		}
		must(f.Write(1, []Piece{{Data: []byte("a repair, which gives the folder a new stamp")}}))
		f.Stop()
	}
	start(true)
	start(false)
	start(false)
	must(exec.CommandContext(t.Context(), "cp", "-a", dir, dir+".copy").Run(), os.RemoveAll(dir), os.Rename(dir+".copy", dir))
	start(true)
	start(false)
}

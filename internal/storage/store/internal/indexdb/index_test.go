package indexdb

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

func TestOnlyTheFirstFailureIsLogged(t *testing.T) {
	var log strings.Builder
	f := &folder.Fuse{Logger: slog.New(slog.NewTextHandler(&log, nil))}
	PebbleLogger{f}.Errorf("a warning")
	_, _ = f.Blow(errors.New("the cause")), f.Blow(errors.New("an effect"))
	PebbleLogger{f}.Errorf("an effect")
	if got := log.String(); !strings.Contains(got, "a warning") || !strings.Contains(got, "the cause") || strings.Contains(got, "an effect") {
		t.Error(got)
	}
}

func TestTheNameOfAManifestIsSyncedBeforeItsMarkerIsMade(t *testing.T) {
	for name, want := range map[string]int{"marker.manifest.000001.MANIFEST-000001": 1, "000002.log": 0} {
		syncs := 0
		counting := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				syncs++
			}
			return nil
		}))
		if succeeds(t, second(fusedFS{counting, &folder.Fuse{}}.Create("/"+name, vfs.WriteCategoryUnspecified))); syncs != want {
			t.Errorf("creating %s took %d syncs", name, syncs)
		}
	}
}

func TestALockThatIsHeldIsNotTakenForAFailingDisk(t *testing.T) {
	for cause, held := range map[error]bool{syscall.EAGAIN: true, errors.New("locked"): true, os.ErrPermission: false} {
		refusing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return cause }))
		_, err := fusedFS{refusing, &folder.Fuse{Logger: slog.New(slog.DiscardHandler)}}.Lock("LOCK")
		if errors.Is(err, folder.ErrWrite) == held || strings.Contains(err.Error(), "stop the node that uses it") != held {
			t.Errorf("%v gave %v", cause, err)
		}
	}
}

func TestTheMarkerObjectsOnlyWithAWholeNoteOfALaterBatch(t *testing.T) {
	fs := vfs.NewMem()
	w := &marker{fs: fs, path: "witness"}
	succeeds(t, w.check(0))
	succeeds(t, w.note(5))
	succeeds(t, w.close())
	succeeds(t, w.check(5))
	if w.check(4) == nil {
		t.Fatal("batch 4 passed for the last")
	}
	note, err := durable.ReadFile(fs, w.path)
	succeeds(t, err)
	rewrite := func(data []byte) {
		file, err := durable.Replace(fs, w.path, data)
		succeeds(t, err)
		succeeds(t, file.Close())
	}
	rewrite(note[:15])
	succeeds(t, w.check(4))
	note[0]++
	rewrite(note)
	succeeds(t, w.check(4))
}

func succeeds(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func second[T any](_ T, err error) error { return err }

package files

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/storage/store"
)

func TestStrangersGetOnlyWhatNobodyElseCanNeed(t *testing.T) {
	for _, members := range []int{p2p.MemberSockets(3), p2p.MemberSockets(119)} {
		for limit := range 20_000 {
			b := Divide(limit, members)
			used := own + AdminConnections + store.MaxOpenFiles + members + b.Handshakes + perAPIConnection*b.APIConnections
			if used > max(limit, b.Needed) || b.Handshakes < minHandshakes || b.APIConnections < minAPIConnections {
				t.Fatalf("a limit of %d gives %+v, which uses %d", limit, b, used)
			}
		}
		if b := Divide(65536, members); b.Handshakes != maxHandshakes || b.APIConnections != maxAPIConnections {
			t.Errorf("the limit of barge.service gives only %+v", b)
		}
	}
}

func TestEveryOpenWaitsForADescriptor(t *testing.T) {
	const none = vfs.WriteCategoryUnspecified
	for name, open := range map[string]func(vfs.FS) (any, error){
		"Open":          func(fs vfs.FS) (any, error) { return fs.Open("file") },
		"Create":        func(fs vfs.FS) (any, error) { return fs.Create("new", none) },
		"OpenReadWrite": func(fs vfs.FS) (any, error) { return fs.OpenReadWrite("file", none) },
		"ReuseForWrite": func(fs vfs.FS) (any, error) { return fs.ReuseForWrite("file", "new", none) },
		"OpenDir":       func(fs vfs.FS) (any, error) { return fs.OpenDir("") },
		"List":          func(fs vfs.FS) (any, error) { return fs.List("") },
	} {
		synctest.Test(t, func(t *testing.T) {
			if _, err := open(exhaustedFor(t.Context(), time.Minute)); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			stopping, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := open(exhaustedFor(stopping, time.Minute)); !errors.Is(err, syscall.ENFILE) {
				t.Errorf("%s in a node that stops: %v", name, err)
			}
		})
	}
}

func TestAReaderWhoCanTryAgainDoesNotWait(t *testing.T) {
	if _, err := exhaustedFor(t.Context(), time.Second).Open("file", store.NoWait); !errors.Is(err, syscall.ENFILE) {
		t.Error(err)
	}
}

// exhaustedFor returns a waiting disk with one file, on a machine that has no descriptors for a while.
func exhaustedFor(ctx context.Context, d time.Duration) vfs.FS {
	disk, end := vfs.NewMem(), time.Now().Add(d)
	_, _ = disk.Create("file", vfs.WriteCategoryUnspecified) // It cannot fail in memory.
	return Waiting(ctx, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpRename && time.Now().Before(end) {
			return syscall.ENFILE
		}
		return nil
	})), slog.New(slog.DiscardHandler))
}

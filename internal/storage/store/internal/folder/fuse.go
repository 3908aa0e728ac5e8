// Package folder is what all the parts of a store share: its errors, the fuse that stops
// every write after the first failure, the name of its format, and its numbered files.
package folder

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
)

// Fuse holds the first failure of a store, for good.
type Fuse struct {
	FS      vfs.FS
	Dir     string
	Logger  *slog.Logger
	failure atomic.Pointer[error]
}

func (f *Fuse) Err() error {
	if failure := f.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// Blow returns the first failure, of which later ones are usually just effects.
func (f *Fuse) Blow(err error) error {
	if f.failure.CompareAndSwap(nil, &err) {
		f.Logger.Error("the store has failed", "error", err)
	}
	return f.Err()
}

// WriteFailed blows the fuse unless cause is nil, or lies with a cold disk.
func (f *Fuse) WriteFailed(cause error) error {
	if cause == nil || errors.Is(cause, ErrOffline) {
		return cause
	}
	return f.Blow(fmt.Errorf("%w in %s: %w", ErrWrite, f.Dir, diskerr.Explain(cause)))
}

// ReadFailed explains a read that the system refused. It leaves the fuse
// whole, because the same read may succeed later.
func (f *Fuse) ReadFailed(cause error) error {
	if errors.Is(cause, ErrOffline) {
		return cause
	}
	return fmt.Errorf("cannot read the store in %s: %w", f.Dir, diskerr.Explain(cause))
}

// Corrupt blows the fuse, for an index whose bytes were read and are wrong, or
// that has lost a file. It is the only source of [ErrCorrupt], and never gives
// it for a call that the system refused. After a failed write, what looks
// corrupt is only unwritten.
func (f *Fuse) Corrupt(cause error) error {
	if diskerr.Is(cause) {
		return f.ReadFailed(cause)
	}
	if _, err := f.FS.Stat(f.Dir); err != nil {
		return f.ReadFailed(err) // Every file looks lost once its disk has been unmounted.
	}
	err := fmt.Errorf("%w: %w; keep the blobs: the node rebuilds the index from them once it meets this damage, or is started without %s/index",
		ErrCorrupt, cause, f.Dir)
	if first := f.Blow(err); !errors.Is(first, ErrCorrupt) {
		return first
	}
	return err
}

// Guard makes a change unless the fuse has blown, and reports success either way.
func (f *Fuse) Guard(change func() error) error {
	if f.Err() == nil {
		_ = f.WriteFailed(change()) // The store asks the fuse.
	}
	return nil
}

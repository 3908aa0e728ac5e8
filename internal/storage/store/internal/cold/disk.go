package cold

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// State is how a cold disk is doing.
type State string

// A disk takes new files only while it is OK.
const (
	Unknown   State = "unknown" // It has not been looked at since the start.
	OK        State = "ok"
	Full      State = "full"
	Unmounted State = "unmounted" // Its path lacks the store's folder.
	Hung      State = "hung"      // A call has not returned in time.
	Failing   State = "failing"
	Lost      State = "lost" // by the operator's word
)

// States lists them all.
var States = []State{Unknown, OK, Full, Unmounted, Hung, Failing, Lost}

const (
	// usualPatience is how long a read waits. Its caller can turn to another node.
	usualPatience = 2 * time.Second
	// writePatience is how many times longer any other call waits.
	writePatience = 30
	// maxReads bounds the threads and descriptors that a hung disk can keep.
	maxReads = 32
)

var (
	errHung      = errors.New("it does not answer")
	errDeclared  = errors.New("the operator has declared it lost")
	errStopped   = errors.New("the store is closing")
	errUnmounted = errors.New("it lacks this node's folder: mount its disk, or declare it lost with 'barge cold lost'")
)

// disk is one cold path.
type disk struct {
	all        *Folders
	path       string
	configured bool // Otherwise it gets no new files, and empties as they expire.

	reads                 chan struct{} // one for each that is under way
	lateReads, lateWrites atomic.Int32  // calls that were given up, and have yet to return
	doubted               atomic.Bool   // Its folders must be listed again.

	changing sync.Mutex // held while its files are listed, or one is written in place, begins to count or is removed

	tending  sync.Mutex // held by [Folders.Tend]; it guards the next four fields
	turns    int        // of Tend
	resting  int        // turns for which it gets no move
	failures int        // moves in a row
	pruned   Edge

	// These are guarded by all.mu.
	state   State
	trouble error
	usage   vfs.DiskUsage
	foreign []string // other stores' folders
}

// offline hides the cause's type, or a failing disk would pass for a bad block and a missing folder for a missing file.
func (d *disk) offline(cause error) error {
	return fmt.Errorf("%w: %s: %s", folder.ErrOffline, d.path, cause.Error())
}

// read is [disk.do] for a caller that must not wait long.
func (d *disk) read(f func(vfs.FS) error) error {
	if d.lateReads.Load() > 0 {
		return errHung
	}
	return d.call(d.all.options.Patience, &d.lateReads, d.reads, f)
}

// do runs f on the disk. If it gives up, f runs on, so f must change nothing that the caller then uses.
// No other call begins until that one has returned, so a late write overtakes none.
func (d *disk) do(f func(vfs.FS) error) error {
	return d.call(writePatience*d.all.options.Patience, &d.lateWrites, make(chan struct{}, 1), f)
}

func (d *disk) call(patience time.Duration, late *atomic.Int32, slots chan struct{}, f func(vfs.FS) error) error {
	switch {
	case d.all.isStopped():
		return errStopped
	case d.lateWrites.Load() > 0:
		return errHung
	case patience < 0:
		return f(d.all.fs)
	}
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case slots <- struct{}{}:
	case <-timer.C:
		return errHung
	}
	result := make(chan error, 1)
	go func() {
		defer func() { <-slots }()
		result <- f(d.all.fs)
	}()
	select {
	case err := <-result:
		return err
	case <-d.all.stopped:
		return errStopped
	case <-timer.C:
	}
	late.Add(1)
	go func() {
		<-result
		late.Add(-1)
	}()
	return errHung
}

// note records how the disk's last task has ended, and logs a change.
func (d *disk) note(state State, trouble error) {
	d.all.mu.Lock()
	was := d.state
	d.state, d.trouble = state, trouble
	d.all.mu.Unlock()
	switch log := d.all.fuse.Logger; {
	case state == was || state == OK && was == Unknown:
	case state == OK:
		log.Info("a cold folder can be used again", "path", d.path)
	default:
		log.Warn("a cold folder takes no blobs, so they stay on the fast disk or go to the others", "path", d.path, "state", state, "error", trouble)
	}
}

// fail notes a failure, and returns it as [folder.ErrOffline].
func (d *disk) fail(cause error) error {
	state := Failing
	switch {
	case errors.Is(cause, errStopped):
		return d.offline(cause)
	case errors.Is(cause, errHung):
		state = Hung
	case errors.Is(cause, errUnmounted), errors.Is(cause, os.ErrNotExist):
		state = Unmounted
	case errors.Is(diskerr.Explain(cause), diskerr.ErrFull):
		state = Full
	}
	d.doubted.Store(true)
	d.note(state, cause)
	return d.offline(cause)
}

// file reads a cold file by its name.
type file struct {
	disk    *disk
	path    string
	options []vfs.OpenOption
}

// buffers are read into in the caller's stead, since a read that is given up keeps its own.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	var n int
	buffer := buffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], len(p))
	own := (*buffer)[:len(p)]
	err := f.disk.read(func(fs vfs.FS) error {
		opened, err := fs.Open(f.path, f.options...)
		if err != nil {
			return err
		}
		defer opened.Close()
		if n, err = opened.ReadAt(own, offset); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	if err != nil {
		return 0, f.disk.unread(err)
	}
	defer buffers.Put(buffer)
	if copy(p, own[:n]) < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (file) Close() error { return nil }

func (d *disk) unread(cause error) error {
	if errors.Is(cause, os.ErrNotExist) {
		d.doubted.Store(true)
	}
	return d.offline(cause)
}

func (d *disk) list(dir string) ([]string, error) {
	var names []string
	if err := d.do(func(fs vfs.FS) (err error) { names, err = fs.List(dir); return err }); err != nil {
		return nil, err
	}
	return names, nil
}

// writeSparse leaves out long runs of zeros, so that holes stay holes. It always writes the last piece, which gives the file its length.
func writeSparse(f vfs.File, data []byte, offset int64) error {
	var zeros [64 << 10]byte
	from := 0
	for at := 0; at+len(zeros) < len(data); at += len(zeros) {
		if !bytes.Equal(data[at:at+len(zeros)], zeros[:]) {
			continue
		}
		if at > from {
			if _, err := f.WriteAt(data[from:at], offset+int64(from)); err != nil {
				return err
			}
		}
		from = at + len(zeros)
	}
	_, err := f.WriteAt(data[from:], offset+int64(from))
	return err
}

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
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// State is how a cold disk is doing.
type State string

// A disk takes new files only while it is OK.
const (
	Unknown   State = "unknown" // It has not been looked at since the start, or since a file was missed.
	OK        State = "ok"
	Full      State = "full"
	ReadOnly  State = "read-only"
	Unmounted State = "unmounted" // Its path lacks the store's folder.
	Refused   State = "refused"   // What is there is an old or partial copy, or another store's.
	Hung      State = "hung"      // A call has not returned in time.
	Failing   State = "failing"
	Lost      State = "lost" // by the operator's word
)

// States lists them all.
var States = []State{Unknown, OK, Full, ReadOnly, Unmounted, Refused, Hung, Failing, Lost}

// Answers reports whether a disk in this state is known to give its blobs.
func (s State) Answers() bool { return s == OK || s == Full || s == ReadOnly }

const (
	// usualPatience is how long a read waits. Its caller can turn to another node.
	usualPatience = 2 * time.Second
	// probePatience is how many times longer the read of a stamp waits.
	probePatience = 5
	// writePatience is how many times longer any other call waits.
	writePatience = 30
	// maxReads bounds the threads and descriptors that a hung disk can keep.
	maxReads = 32
)

var (
	errHung      = errors.New("it does not answer")
	errDeclared  = errors.New("the operator has declared it lost")
	errMissing   = errors.New("the store has yet to record what its files lack")
	errStopped   = errors.New("the store is closing")
	errUnmounted = errors.New("it lacks this node's folder: mount its disk, or declare it lost with 'barge cold lost'")
)

// disk is one cold path.
type disk struct {
	all        *Folders
	path       string
	configured bool // Otherwise it gets no new files, and empties as they expire.

	reads, probes         chan struct{} // one for each that is under way
	lateReads, lateWrites atomic.Int32  // calls that were given up, and have yet to return
	doubted               atomic.Bool   // Its folders must be listed again.
	missed                atomic.Bool   // A read has not found its file since the last listing.
	unwritable            atomic.Bool   // A write has failed, and no stamp has been written since.

	changing sync.Mutex      // held while its files are listed, or one is written in place, begins to count or is removed
	grown    map[string]bool // the paths of those that have got a note in this run; see grown.go

	tending  sync.Mutex // held by [Folders.Tend]; it guards the next fields
	turns    int        // of Tend
	resting  int        // turns for which it gets no move
	failures int        // moves in a row
	pruned   Edge
	leftOver map[string]bool // the paths of files without markers that have been found to equal those in use
	refusal  string          // the last that it has logged of a copy
	unused   []string        // the IDs of the folders there that the store does not use

	// These are guarded by all.mu.
	state   State
	trouble error
	usage   vfs.DiskUsage
	spare   []string // the paths of the files in its unused folders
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

// probe is [disk.read] for the chore, which must not wait behind clients.
func (d *disk) probe(f func(vfs.FS) error) error {
	return d.call(probePatience*d.all.options.Patience, &d.lateReads, d.probes, f)
}

// do runs f on the disk. If it gives up, f runs on, so f must change nothing that the caller then uses.
// No other call begins until that one has returned, so a late write overtakes none. f uses no file but those that it opens and closes.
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
		if apart := d.all.options.Apart; apart != nil {
			apart(func() { result <- f(d.all.real) })
		} else {
			result <- f(d.all.fs)
		}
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
	if state != was && (was == Unknown || state.Answers()) { // An adoption that has failed, or was partial, may do better now.
		d.all.finds.Add(1)
	}
	d.all.mu.Unlock()
	switch log := d.all.fuse.Logger; {
	case state == was || state == OK && was == Unknown:
	case state == OK:
		log.Info("a cold folder can be used again", "path", d.path)
	default:
		log.Warn("a cold folder takes no blobs, so they stay on the fast disk or go to the others", "path", d.path, "state", state, "error", trouble)
	}
}

// fail notes a failure, and returns it as [folder.ErrOffline]. It passes on nil, and a failure of the fast disk.
func (d *disk) fail(cause error) error {
	switch {
	case cause == nil, errors.Is(cause, folder.ErrWrite), errors.Is(cause, folder.ErrOffline):
		return cause
	case errors.Is(cause, errStopped), errors.Is(cause, errAhead):
		return d.offline(cause)
	}
	d.doubted.Store(true)
	d.note(stateOf(cause), cause)
	return d.offline(cause)
}

func stateOf(failure error) State {
	switch {
	case failure == nil:
		return OK
	case errors.Is(failure, errHung):
		return Hung
	case errors.Is(failure, ErrRefused):
		return Refused
	case errors.Is(failure, errUnmounted), errors.Is(failure, os.ErrNotExist):
		return Unmounted
	case errors.Is(failure, syscall.EROFS):
		return ReadOnly
	case errors.Is(diskerr.Explain(failure), diskerr.ErrFull):
		return Full
	}
	return Failing
}

func isDeviceError(err error) bool {
	return diskerr.Is(err) && errors.Is(diskerr.Explain(err), diskerr.ErrDevice)
}

// file reads a cold file by its name.
type file struct {
	disk    *disk
	path    string
	options []vfs.OpenOption
	inUse   bool // The store has blocks in it.
}

// buffers are read into in the caller's stead, since a read that is given up keeps its own.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func (f file) ReadAt(p []byte, offset int64) (int, error) {
	var n int
	buffer := buffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], len(p))
	own := (*buffer)[:len(p)]
	read := func(fs vfs.FS) error {
		opened, err := fs.Open(f.path, f.options...)
		if err != nil {
			return err
		}
		defer opened.Close()
		if n, err = opened.ReadAt(own, offset); errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	err := f.disk.read(func(fs vfs.FS) error {
		err := read(fs)
		if !f.inUse || !isDeviceError(err) {
			return err
		}
		answers := func() bool { s, _ := readStamp(fs, fs.PathDir(f.path)); return s != nil }
		if !answers() {
			return err
		} else if err = read(fs); isDeviceError(err) && answers() {
			return badFile{err}
		}
		return err
	})
	if bad, isBad := errors.AsType[badFile](err); isBad {
		return 0, bad.error
	} else if err != nil && f.inUse {
		return 0, f.disk.unread(err)
	} else if err != nil {
		if errors.Is(err, os.ErrNotExist) { // The operator may have removed it.
			f.disk.doubted.Store(true)
		}
		return 0, f.disk.offline(err)
	}
	defer buffers.Put(buffer)
	if copy(p, own[:n]) < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (file) Close() error { return nil }

// badFile is a read that has failed twice, while the device has answered another before and after the second try. A repair may cure it.
type badFile struct{ error }

// unread takes note of a failed read of a file that is in use.
func (d *disk) unread(cause error) error {
	if isDeviceError(cause) {
		return d.fail(cause)
	} else if errors.Is(cause, os.ErrNotExist) {
		d.missed.Store(true)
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

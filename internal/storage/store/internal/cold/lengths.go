package cold

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// checkLengths has the store compare the lengths of a folder's files with its blocks, once after the folder has turned up.
// It may be a copy whose last file was cut short, and the operator destroys the original when the node says that it is whole.
func (d *disk) checkLengths(a *area, k Keeper) error {
	f := d.all
	if k.RecordLosses == nil || f.standing(a).measured {
		return nil
	}
	numbers := f.filesOf(a, func(_ uint64, h home) bool { return !h.unmade && !h.missing })
	if len(numbers) > manyFiles && d.wasMeasured(a) {
		numbers = nil
	}
	defer func() {
		for _, n := range numbers {
			f.lengths.Delete(n)
		}
	}()
	for _, n := range numbers {
		if err := d.noteLength(a, n); errors.Is(err, os.ErrNotExist) {
			return d.unread(err)
		} else if err != nil {
			return d.fail(err)
		}
	}
	if len(numbers) > 0 {
		if err := k.RecordLosses(); err != nil {
			return err
		}
	}
	f.mu.Lock()
	a.measured = true
	f.mu.Unlock()
	d.changing.Lock()
	defer d.changing.Unlock()
	d.noteMeasured(a)
	return nil
}

const (
	// manyFiles can take a hard disk ten seconds to measure, and a full one has a hundred times as many.
	manyFiles = 1024
	// measuredFile is in the record of a folder with more than that. It has the [disk.stampIdentity] of the folder that was measured.
	measuredFile = "measured"
)

// stampIdentity returns what tells a folder's stamp from every copy of it, or nothing if the system does not say.
func (d *disk) stampIdentity(a *area) string {
	var info vfs.FileInfo
	if d.do(func(fs vfs.FS) (err error) { info, err = fs.Stat(fs.PathJoin(d.dir(a), stampFile)); return err }) != nil {
		return ""
	}
	return identityOf(info)
}

// heedSwap has a folder listed and measured again if a copy with the same stamp has taken its place between two turns. It needs d.changing.
func (d *disk) heedSwap(a *area) {
	identity := d.stampIdentity(a)
	d.all.mu.Lock()
	defer d.all.mu.Unlock()
	if identity != "" && identity != a.identity {
		a.identity, a.measured = identity, false
		d.doubted.Store(true)
	}
}

// wasMeasured reports whether a folder is the very one that an earlier run has measured. A restart then leaves its lengths to the scrub.
func (d *disk) wasMeasured(a *area) bool {
	f := d.all
	noted, _ := durable.ReadFile(f.fs, f.fs.PathJoin(f.record(a), measuredFile))
	return len(noted) > 0 && string(noted) == d.stampIdentity(a)
}

// noteMeasured follows the check, and each new stamp. It needs d.changing.
func (d *disk) noteMeasured(a *area) {
	f := d.all
	f.mu.RLock()
	isDue := a.measured && a.files > manyFiles
	f.mu.RUnlock()
	if isDue {
		_ = replaceFile(f.fs, f.fs.PathJoin(f.record(a), measuredFile), []byte(d.stampIdentity(a))) // Without it the next start measures again.
	}
}

func (d *disk) noteLength(a *area, n uint64) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	var info vfs.FileInfo
	if err := d.do(func(fs vfs.FS) (err error) { info, err = fs.Stat(d.pathOf(a, n)); return err }); err != nil {
		return err
	}
	d.all.lengths.Store(n, info.Size())
	return nil
}

// Length returns that of a cold file while it is being checked, unless it has been written to since. It touches no disk.
func (f *Folders) Length(n uint64) (length int64, isKnown bool) {
	value, _ := f.lengths.Load(n)
	length, isKnown = value.(int64)
	return length, isKnown
}

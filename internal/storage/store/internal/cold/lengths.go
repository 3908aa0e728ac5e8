package cold

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkLengths has the store compare the lengths of a folder's files with its blocks, once after the folder has turned up.
// It may be a copy whose last file was cut short, and the operator destroys the original when the node says that it is whole.
func (d *disk) checkLengths(a *area, k Keeper) error {
	f := d.all
	if k.RecordLosses == nil || f.standing(a).measured {
		return nil
	}
	numbers := f.filesOf(a, func(_ uint64, h home) bool { return !h.unmade && !h.missing })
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
	defer f.mu.Unlock()
	a.measured = true
	return nil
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

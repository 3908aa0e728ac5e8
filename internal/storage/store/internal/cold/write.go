package cold

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// Claim reports whether a write to a file must go to a cold folder. So it must if the file is there, or is nowhere and is aged.
// The caller excludes moves, as in [Keeper.Exclude], so a file that is on the fast disk stays there meanwhile.
//
// It fails if no folder can take the file, since the fast disk may have no room for all the old blocks that a node fetches.
// Once the operator has given up every folder, none will, and the fast disk takes what it can spare.
func (f *Folders) Claim(n uint64, edges func() (Edges, error)) (isCold bool, err error) {
	if h, d := f.homeOf(n); h.missing {
		return false, d.offline(errors.New("its loss is being recorded"))
	} else if d != nil || len(f.options.Paths) == 0 {
		return d != nil, nil
	}
	if _, err := f.fs.Stat(f.hotPath(n)); err == nil {
		return false, nil
	} else if !errors.Is(err, os.ErrNotExist) {
		return false, f.fuse.ReadFailed(err)
	}
	if e, err := edges(); err != nil || !e.Aged.Covers(n) {
		return false, err
	} else if f.areGivenUp() {
		return false, f.checkHotRoom()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	takers := f.takers(nil)
	if len(takers) == 0 {
		return false, fmt.Errorf("%w: none takes new blobs", folder.ErrOffline)
	}
	if f.moving[n] { // Its source has been lost.
		f.moving[n] = false
	}
	f.setHome(n, home{area: f.taker(takers, n).targetLocked(), unmade: true})
	return true, nil
}

// areGivenUp reports whether each configured path has a record, and no folder.
func (f *Folders) areGivenUp() bool {
	return !slices.ContainsFunc(f.disks, func(d *disk) bool { return d.configured && (len(d.areas()) == 0 || len(d.live()) > 0) })
}

// checkHotRoom leaves the last eighth of the fast disk to new blocks. A node counts as short of room at a tenth at most.
func (f *Folders) checkHotRoom() error {
	if usage, err := f.fs.GetDiskUsage(f.blobs); err == nil && usage.AvailBytes < usage.TotalBytes/8 {
		return fmt.Errorf("%w: all are lost, and the fast disk is too full for old blobs: add a disk to storage.cold", folder.ErrOffline)
	}
	return nil
}

// Piece is bytes for a place in a file.
type Piece struct {
	Offset int64
	Data   []byte
}

// Write durably puts pieces into a file that [Folders.Claim] has found to be cold. It keeps them.
func (f *Folders) Write(n uint64, pieces []Piece) error {
	h, d := f.homeOf(n)
	if d == nil {
		return fmt.Errorf("%w: a file has just been pruned or lost", folder.ErrOffline)
	}
	return f.work(d, func() error {
		d.changing.Lock()
		defer d.changing.Unlock()
		a := h.area
		if h, _ = f.homeOf(n); h.area != a || h.missing {
			return d.offline(errors.New("a file has just been pruned or lost"))
		}
		err := d.write(h, n, pieces)
		if err == nil && h.unmade {
			err = f.fuse.WriteFailed(mark(f.fs, f.record(a), folder.SegmentName(n)))
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.homes[n] == h && h.unmade && err == nil {
			f.setHome(n, home{area: a})
		} else if f.homes[n] == h && h.unmade { // Another folder can take it.
			f.setHome(n, home{})
		}
		return err
	})
}

// write needs d.changing.
func (d *disk) write(h home, n uint64, pieces []Piece) error {
	a, now := h.area, d.all.standing(h.area)
	if d.all.lengths.Delete(n); now.presence != present || now.disk != d {
		return d.offline(errors.New("its folder has not been seen there"))
	}
	grows, err := d.willGrow(h, n, pieces)
	if grows && !h.unmade && !now.measured { // It may have been cut short.
		return d.offline(errMissing)
	}
	if err == nil && (grows || !now.renewed) {
		err = d.renew(a)
	}
	if err == nil && grows {
		err = d.noteGrowth(a, n)
	}
	if err == nil {
		err = d.do(func(fs vfs.FS) error {
			// A file that is made again unnoticed would seem whole, and one that has no marker may have other blobs.
			if _, err := fs.Stat(d.pathOf(a, n)); err == nil && h.unmade {
				return errAhead
			} else if err != nil && (!h.unmade || !errors.Is(err, os.ErrNotExist)) {
				return err
			}
			return folder.ChangeFile(fs, d.pathOf(a, n), func(file vfs.File) error {
				for _, p := range pieces {
					if _, err := file.WriteAt(p.Data, p.Offset); err != nil {
						return err
					}
				}
				defer dropCache(file)
				return errors.Join(file.SyncData(), durable.SyncDir(fs, d.dir(a)))
			})
		})
	}
	if err != nil {
		d.unwritable.Store(true)
		d.doubted.Store(true)
	}
	return d.fail(err)
}

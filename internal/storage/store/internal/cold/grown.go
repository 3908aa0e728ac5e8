package cold

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// A file that was lost or cut short can get its full length back long before all its blobs. Only the fast disk records which are still
// missing, and one from an earlier day would take the file for whole. So the folder has a note of each file that has grown in place.

const grownInfix = ".grown-"

// willGrow reports whether a write makes a file, or is the first of this run to lengthen it. It needs d.changing.
func (d *disk) willGrow(h home, n uint64, pieces []Piece) (bool, error) {
	path := d.pathOf(h.area, n)
	if h.unmade || d.grown[path] {
		return h.unmade, nil
	}
	var info vfs.FileInfo
	if err := d.do(func(fs vfs.FS) (err error) { info, err = fs.Stat(path); return err }); err != nil {
		return false, err
	}
	return slices.ContainsFunc(pieces, func(p Piece) bool { return p.Offset+int64(len(p.Data)) > info.Size() }), nil
}

// noteGrowth must follow a new stamp, and come before the write. It needs d.changing.
func (d *disk) noteGrowth(a *area, n uint64) error {
	name := fmt.Sprint(folder.SegmentName(n), grownInfix, d.all.standing(a).serial)
	err := d.do(func(fs vfs.FS) error { return mark(fs, d.dir(a), name) })
	d.grown[d.pathOf(a, n)] = err == nil
	return err
}

// heedGrowth sets a file aside if a name is the note of a growth that this store has missed, and removes the note of one that is gone.
// The file's blocks then count as damaged, and are repaired from it as far as it has them. It needs d.changing.
func (d *disk) heedGrowth(a *area, name string) error {
	stem, number, _ := strings.Cut(name, grownInfix)
	n, isSegment := folder.SegmentNumber(stem)
	serial, err := strconv.ParseUint(number, 10, 64)
	if !isSegment || err != nil {
		return nil
	}
	own := d.all.standing(a).serial // Zero says only that its file is lost. A store of an earlier day has one for any folder with blobs.
	switch h, _ := d.all.homeOf(n); {
	case h.area != a:
		delete(d.grown, d.pathOf(a, n))
		_ = d.do(func(fs vfs.FS) error { return fs.Remove(fs.PathJoin(d.dir(a), name)) }) // The disk may be read-only.
	case serial > own && own > 0 && !h.missing && !h.unmade:
		if err := d.setAside(a, n); err != nil {
			return err
		}
		d.all.lose(a, []uint64{n})
	}
	return nil
}

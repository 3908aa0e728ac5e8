package backup

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A backup checks each blob and each large file of the store once, after it has copied it. From then on the file is shared, and its checksum is checked in turn.

// Each backup reads one in checkTurns of the shared bytes again, and usualCheckBytes at least.
const checkTurns, usualCheckBytes = 16, 4 << 30

// dueForCheck returns the names of the home's files, and of those of the store that were read longest ago.
func dueForCheck(earlier map[string]link, atLeast int64) map[string]bool {
	files := slices.SortedFunc(maps.Values(earlier), func(a, b link) int {
		return cmp.Or(cmp.Compare(a.Read, b.Read), strings.Compare(a.Name, b.Name))
	})
	files = slices.DeleteFunc(files, func(f link) bool { return f.Changed == 0 }) // It cannot be shared.
	due, total := map[string]bool{}, int64(0)
	for _, f := range files {
		total += f.Size
	}
	left := max(atLeast, total/checkTurns)
	for _, f := range files {
		if !goesWithStore(f.Name) {
			due[f.Name] = true
		} else if left > 0 {
			due[f.Name], left = true, left-f.Size
		}
	}
	return due
}

// check fails unless a path has a file's contents.
func (c *copier) check(path string, f file) error {
	in, err := c.fs.Open(path)
	if err != nil {
		return err
	}
	defer in.Close()
	found, err := c.pour(io.Discard, in)
	if err == nil && !found.matches(f) {
		return errDamaged
	}
	return err
}

// audited is what the copy of a store holds.
type audited struct {
	held      *store.Holdings
	wholeness store.Wholeness
	oldest    uint64 // as in [store.Bounds]
}

// audit checks what no earlier backup has checked of the copy of a home's store. It counts damaged files without blobs as missing.
func (d *draft) audit(h *home.Home) (a audited, err error) {
	s, err := store.OpenToRead(d.fs, d.path(storePart), h.Genesis, store.Options{})
	if err != nil {
		return a, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	isProved := func(name string) bool { return d.files[path.Join(storePart, name)].IsProved }
	held, proved, err := s.Audit(d.ctx, isProved)
	if err != nil {
		return a, err
	}
	damaged, others, err := s.AuditFiles(d.ctx, isProved)
	if err != nil {
		return a, err
	}
	for _, name := range damaged {
		d.missing[path.Join(storePart, name)] = true
	}
	for _, name := range append(proved, others...) {
		if f, found := d.files[path.Join(storePart, name)]; found {
			f.IsProved = true
			d.files[f.Name] = f
		}
	}
	if held.Kept, err = firstKept(s, h.Config); err != nil {
		return a, err
	}
	_, _ = s.Positions(held.Tip) // It notes whether they are known.
	w, err := s.WholenessOnDisk()
	w.Unsurveyed = false // The audit has done that.
	return audited{&held, w, s.Bounds().Oldest()}, err
}

// auditCharters counts the damaged copies of links, orders and hand-overs as missing.
func (d *draft) auditCharters(h *home.Home) error {
	for _, parent := range []string{storePart, dataFolder, homePart, statePart} {
		folder := path.Join(parent, home.ChartersDir)
		damaged, err := h.DamagedChartersIn(d.fs, d.path(folder))
		if err != nil {
			return err
		}
		for _, at := range damaged {
			d.missing[path.Join(folder, d.fs.PathBase(at))] = true
		}
	}
	return nil
}

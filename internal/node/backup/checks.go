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
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/store"
)

// A backup checks each blob once, after it has copied it. From then on the file is shared, and its checksum is checked in turn.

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

// audit checks the blobs that no earlier backup has checked, and says what the copy of a home's store holds.
func (d *draft) audit(h *home.Home) (_ *store.Holdings, w store.Wholeness, err error) {
	s, err := store.OpenToRead(d.fs, d.path(storePart), h.Genesis, store.Options{})
	if err != nil {
		return nil, w, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	held, proved, err := s.Audit(d.ctx, func(name string) bool { return d.files[path.Join(storePart, name)].IsProved })
	if err != nil {
		return nil, w, err
	}
	for _, name := range proved {
		if f, found := d.files[path.Join(storePart, name)]; found {
			f.IsProved = true
			d.files[f.Name] = f
		}
	}
	if held.Kept, err = firstKept(s, h.Config); err != nil {
		return nil, w, err
	}
	_, _ = s.Positions(held.Tip) // It notes whether they are known.
	w, err = s.WholenessOnDisk()
	w.Unsurveyed = false // The audit has done that.
	return &held, w, err
}

// auditAttestations counts the copies that are damaged as missing. Those by retired keys may have no other copy than an earlier backup's.
func (d *draft) auditAttestations() error {
	damaged, err := attestdir.Damaged(d.fs, d.path(attestations))
	for _, at := range damaged {
		d.missing[path.Join(attestations, d.fs.PathBase(at))] = true
	}
	return err
}

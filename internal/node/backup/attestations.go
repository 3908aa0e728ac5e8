package backup

import (
	"maps"
	"path"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Attestations by retired keys may have no other copy than an earlier backup's. So a backup names as missing each file of them that is
// damaged, or lacks what the node once had, for as long as that lasts. A restore then adds what the earlier backups have of it.

// lastToGive returns the newest of some backups that had no complaint of a file, unless an order has come since. The file may be absent there.
func lastToGive(backups []*Backup, era chain.Era, name string) *Backup {
	for _, b := range slices.Backward(backups) {
		if b.Store != nil && b.Store.Era == era && !slices.Contains(b.Missing, name) {
			return b
		}
	}
	return nil
}

// goneAttestations is what the earlier backups have of those, and the node does not.
type goneAttestations struct {
	era      chain.Era
	heights  map[string][]uint64 // by file; none for a file that has no slots
	isAbsent map[string]bool     // the whole file
}

// findGoneAttestations must come before the copy of the store. Whatever the node has pruned is then outside that copy's window.
func (d *draft) findGoneAttestations(folder string, earlier []*Backup) (gone goneAttestations) {
	last := lastWithStore(earlier)
	if last == nil {
		return gone
	}
	gone = goneAttestations{last.Store.Era, map[string][]uint64{}, map[string]bool{}}
	slots := attestdir.NewSlots(d.fs, folder)
	for _, name := range slices.Concat(slices.Collect(maps.Keys(d.earlier)), last.Missing) {
		if path.Dir(name) != attestations {
			continue
		}
		b := lastToGive(earlier, gone.era, name)
		info, err := d.fs.Stat(d.fs.PathJoin(folder, path.Base(name)))
		if b == nil || b == last && err == nil && d.earlier[name].isCopyOf(info) {
			continue
		}
		if heights, isLacking := slots.Lacks(attestdir.NewSlots(d.fs, d.fs.PathJoin(b.Dir, attestations)), path.Base(name)); isLacking {
			gone.heights[name], gone.isAbsent[name] = heights, err != nil
		}
	}
	return gone
}

// auditAttestations counts as missing the copies that are damaged, and the files that lack attestations from a height on.
// A single slot counts only if its signers have retired. Any other is signed again when a client asks, so a node need not have it.
func (d *draft) auditAttestations(g *chain.Genesis, gone goneAttestations, held *store.Holdings, from uint64) error {
	for name, heights := range gone.heights {
		isLost := func(h uint64) bool {
			return h >= from && held.Has(h) && (gone.isAbsent[name] || attestdir.HaveRetiredSigners(g, h, held.Tip))
		}
		if held.Era == gone.era && (heights == nil || slices.ContainsFunc(heights, isLost)) {
			d.missing[name] = true
		}
	}
	damaged, err := attestdir.Damaged(d.fs, d.path(attestations))
	for _, at := range damaged {
		d.missing[path.Join(attestations, d.fs.PathBase(at))] = true
	}
	return err
}

// addAttestations puts back those of a backup that the node lacks. A file that the backup names as missing
// also gets what each earlier one has, back to the last that had no complaint of it.
func (r *restorer) addAttestations(b *Backup, files []file) error {
	for _, f := range files {
		if isIn(attestations, f.Name) {
			_, err := r.add(b, f)
			if err := r.tolerate(f, err); err != nil {
				return err
			}
		}
	}
	slots := attestdir.NewSlots(r.fs, r.Dir.Attestations())
	wanted := slices.DeleteFunc(slices.Clone(b.Missing), func(name string) bool { return path.Dir(name) != attestations })
	for _, older := range slices.Backward(r.earlier) {
		if len(wanted) == 0 || older.Store == nil || older.Store.Era != b.Store.Era {
			continue
		}
		theirs, _ := older.files(r.fs) // The restore warns of what is missing anyway.
		for _, f := range theirs {
			if !slices.Contains(wanted, f.Name) {
				continue
			}
			_, err := r.add(older, f)
			if err = r.tolerate(f, err); err == nil {
				err = slots.Refill(attestdir.NewSlots(r.fs, r.fs.PathJoin(older.Dir, attestations)), path.Base(f.Name))
			}
			if err != nil {
				return err
			}
		}
		wanted = slices.DeleteFunc(wanted, func(name string) bool { return !slices.Contains(older.Missing, name) })
	}
	return nil
}

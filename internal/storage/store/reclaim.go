package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// leastVoid is the size from which unused records are worth the system calls that free them.
const leastVoid = 2 * segfile.PageSize

// reclaim frees the disk space of the staged blobs that a durable commit has not placed: those of failed rounds, and skipped ones.
// They lie between committed blobs, and would otherwise stay for the whole window.
//
// Each run of them becomes one record that fails its checksum, and then a hole. A scan steps over it.
func (s *Store) reclaim(places [][]segfile.Location) error {
	voids := s.staged.voids(slices.Concat(places...))
	for len(voids) > 0 {
		count := 1
		for count < len(voids) && voids[count].At.Segment == voids[0].At.Segment {
			count++
		}
		if err := folder.ChangeFile(s.segments.FS, s.segments.Path(voids[0].At.Segment), func(file vfs.File) error { return segfile.Hollow(file, voids[:count]) }); err != nil {
			return s.fuse.WriteFailed(err)
		}
		voids = voids[count:]
	}
	return nil
}

// voids joins the records that are in none of some places into as few as can be. It finds none if every blob is placed.
func (st *staged) voids(places []segfile.Location) (voids []segfile.Extent) {
	st.mu.Lock()
	defer st.mu.Unlock()
	placed := make(map[segfile.Location]bool, len(places))
	for _, at := range places {
		placed[at] = true
	}
	var unused []segfile.Extent
	for _, e := range st.blobs {
		if !placed[e.At] {
			unused = append(unused, e)
		}
	}
	if len(unused) == 0 {
		return nil
	}
	for _, e := range st.tables {
		unused = append(unused, e)
	}
	slices.SortFunc(unused, func(a, b segfile.Extent) int {
		return cmp.Or(cmp.Compare(a.At.Segment, b.At.Segment), cmp.Compare(a.At.Offset, b.At.Offset))
	})
	const sectorSize = 512
	for _, e := range unused {
		if last := len(voids) - 1; last >= 0 && voids[last].End() == e.At && voids[last].Size+segfile.RecordHeadSize+e.Size <= chain.MaxRowSize {
			voids[last].Size += segfile.RecordHeadSize + e.Size
		} else if e.At.Offset%sectorSize <= sectorSize-segfile.RecordHeadSize { // A head that lies in two sectors could tear.
			voids = append(voids, e)
		}
	}
	return slices.DeleteFunc(voids, func(v segfile.Extent) bool { return v.Size < leastVoid })
}

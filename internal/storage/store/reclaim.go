package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// leastVoid is the size from which unused records are worth the system calls that free them.
const leastVoid = 2 * pageSize

// reclaim frees the disk space of the staged blobs that a durable commit has not placed: those of failed rounds, and skipped ones.
// They lie between committed blobs, and would otherwise stay for the whole window.
//
// Each run of them becomes one record that fails its checksum, and then a hole. A scan steps over it.
func (s *Store) reclaim(places [][]location) error {
	voids := s.staged.voids(slices.Concat(places...))
	for len(voids) > 0 {
		count := 1
		for count < len(voids) && voids[count].at.Segment == voids[0].at.Segment {
			count++
		}
		if err := changeFile(s.segments.fs, s.segments.path(voids[0].at.Segment), func(file vfs.File) error { return hollow(file, voids[:count]) }); err != nil {
			return s.fuse.writeFailed(err)
		}
		voids = voids[count:]
	}
	return nil
}

// hollow makes the new heads durable first, since a scan would end at an old one that leads into a hole.
func hollow(file vfs.File, voids []extent) error {
	last := voids[len(voids)-1]
	if info, err := file.Stat(); err != nil || uint64(info.Size()) < last.end().Offset { // A segment that was lost must not seem whole.
		return err
	}
	for _, v := range voids {
		head := recordHead(tableMark|uint32(v.size), chain.Hash{})
		if _, err := file.WriteAt(head[:], int64(v.at.Offset)); err != nil {
			return err
		}
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	for _, v := range voids {
		first, end := (v.at.Offset+recordHeadSize+pageSize-1)&^(pageSize-1), v.end().Offset&^(pageSize-1)
		punchHole(file, int64(first), int64(end-first))
	}
	return nil
}

func (e extent) end() location {
	return location{e.at.Segment, e.at.Offset + uint64(recordHeadSize+e.size)}
}

// voids joins the records that are in none of some places into as few as can be. It finds none if every blob is placed.
func (st *staged) voids(places []location) (voids []extent) {
	st.mu.Lock()
	defer st.mu.Unlock()
	placed := make(map[location]bool, len(places))
	for _, at := range places {
		placed[at] = true
	}
	var unused []extent
	for _, e := range st.blobs {
		if !placed[e.at] {
			unused = append(unused, e)
		}
	}
	if len(unused) == 0 {
		return nil
	}
	for _, e := range st.tables {
		unused = append(unused, e)
	}
	slices.SortFunc(unused, func(a, b extent) int {
		return cmp.Or(cmp.Compare(a.at.Segment, b.at.Segment), cmp.Compare(a.at.Offset, b.at.Offset))
	})
	const sectorSize = 512
	for _, e := range unused {
		if last := len(voids) - 1; last >= 0 && voids[last].end() == e.at && voids[last].size+recordHeadSize+e.size <= chain.MaxRowSize {
			voids[last].size += recordHeadSize + e.size
		} else if e.at.Offset%sectorSize <= sectorSize-recordHeadSize { // A head that lies in two sectors could tear.
			voids = append(voids, e)
		}
	}
	return slices.DeleteFunc(voids, func(v extent) bool { return v.size < leastVoid })
}

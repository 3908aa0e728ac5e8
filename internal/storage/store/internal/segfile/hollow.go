package segfile

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// Hollow turns some extents of a segment into records that fail their checksums, and then into holes.
// It makes the new heads durable first, since a scan would end at an old one that leads into a hole.
func Hollow(file vfs.File, voids []Extent) error {
	last := voids[len(voids)-1]
	if info, err := file.Stat(); err != nil || uint64(info.Size()) < last.End().Offset { // A segment that was lost must not seem whole.
		return err
	}
	for _, v := range voids {
		head := RecordHead(tableMark|uint32(v.Size), chain.Hash{})
		if _, err := file.WriteAt(head[:], int64(v.At.Offset)); err != nil {
			return err
		}
	}
	if err := file.SyncData(); err != nil {
		return err
	}
	for _, v := range voids {
		first, end := (v.At.Offset+RecordHeadSize+PageSize-1)&^(PageSize-1), v.End().Offset&^(PageSize-1)
		punchHole(file, int64(first), int64(end-first))
	}
	return nil
}

package ledger

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Shelver works out where the blobs of older blocks belong. It is quickest for rising heights.
//
// A block's room on its shelf follows from its brief. It begins with a record of the block's references, since
// the files of headers were written without them, and a block without a certificate has no entry in the catalog.
type Shelver struct {
	height uint64
	at     segfile.Location // of that block's room
}

// RoomForRefs is zero for version 0, whose brief has them.
func RoomForRefs(b *chain.Brief) int {
	longestRef := 1 + chain.MaxNamespaceLength + len(chain.Hash{}) + 4
	if !b.Positions.IsZero() { // No block has a record or an opening before that.
		longestRef += chain.MaxMarkSize
	}
	if _, listed := chain.SizeOfRows(b.Rows); listed > 0 && b.Version > 0 {
		return segfile.RecordHeadSize + listed*longestRef
	}
	return 0
}

func RoomOnShelf(b *chain.Brief) int {
	if b.Version == 0 {
		return segfile.RecordHeadSize*len(b.Blobs) + chain.SizeOf(b.Blobs)
	}
	rows, _ := chain.SizeOfRows(b.Rows) // A table is longer than the heads of its blobs' records.
	return RoomForRefs(b) + rows
}

func (sh *Shelver) seek(x *indexdb.Index, height uint64) error {
	if number := height / segfile.HeightsPerShelf; sh.at.Segment != segfile.FirstShelf+number || sh.height > height {
		*sh = Shelver{max(1, number*segfile.HeightsPerShelf), segfile.Location{Segment: segfile.FirstShelf + number}}
	}
	for ; sh.height < height; sh.height++ {
		before, err := x.Brief(sh.height)
		if err != nil {
			return err
		}
		sh.at.Offset += uint64(RoomOnShelf(before))
	}
	return nil
}

// Places returns where a block's blobs belong on its shelf.
func (sh *Shelver) Places(x *indexdb.Index, h *chain.Header) (places []segfile.Location, err error) {
	if err := sh.seek(x, h.Height); err != nil {
		return nil, err
	}
	at := segfile.Location{Segment: sh.at.Segment, Offset: sh.at.Offset + uint64(RoomForRefs(h.Brief()))}
	for _, ref := range h.Blobs {
		places, at = append(places, at), at.After(ref)
	}
	return places, nil
}

// WithRefs adds to some records that of the references of the block whose places were last asked for.
func (sh *Shelver) WithRefs(h *chain.Header, places []segfile.Location, records []segfile.Record) ([]segfile.Location, []segfile.Record) {
	if RoomForRefs(h.Brief()) == 0 {
		return places, records
	}
	refs := chain.AppendBlobRefs(nil, h.Listed())
	return append(places, sh.at), append(records, segfile.Record{Head: segfile.RecordHead(uint32(len(refs)), chain.Sum(refs)), Body: refs})
}

// Header completes a brief from its shelf, or fails with ErrNoRefs.
func (sh *Shelver) Header(x *indexdb.Index, files *segfile.Segments, b *chain.Brief) (*chain.Header, error) {
	if err := sh.seek(x, b.Height); err != nil {
		return nil, err
	}
	data := make([]byte, RoomForRefs(b))
	if err := files.ReadAt(data, sh.at); err != nil { // The file may end with the references, if the block skips every blob.
		if err = files.Unread(sh.at, err); !folder.Repairable(err) {
			return nil, err
		}
	}
	_, count := chain.SizeOfRows(b.Rows)
	body := data[segfile.RecordHeadSize:]
	if listed, err := chain.DecodeBlobRefs(body[:min(int64(binary.BigEndian.Uint32(data)), int64(len(body)))], count); err == nil {
		if h, err := b.Complete(listed); err == nil {
			return h, nil
		}
	}
	return nil, indexdb.ErrNoRefs
}

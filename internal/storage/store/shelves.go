package store

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
)

// shelver works out where the blobs of older blocks belong. It is quickest for rising heights.
//
// A block's room on its shelf follows from its brief. It begins with a record of the block's references, since
// the files of headers were written without them, and a block without a certificate has no entry in the catalog.
type shelver struct {
	height uint64
	at     location // of that block's room
}

// roomForRefs is zero for version 0, whose brief has them.
func roomForRefs(b *chain.Brief) int {
	const longestRef = 1 + chain.MaxNamespaceLength + len(chain.Hash{}) + 4
	if _, listed := chain.SizeOfRows(b.Rows); listed > 0 && b.Version > 0 {
		return recordHeadSize + listed*longestRef
	}
	return 0
}

func roomOnShelf(b *chain.Brief) int {
	if b.Version == 0 {
		return recordHeadSize*len(b.Blobs) + chain.SizeOf(b.Blobs)
	}
	rows, _ := chain.SizeOfRows(b.Rows) // A table is longer than the heads of its blobs' records.
	return roomForRefs(b) + rows
}

func (sh *shelver) seek(x *index, height uint64) error {
	if number := height / heightsPerShelf; sh.at.Segment != firstShelf+number || sh.height > height {
		*sh = shelver{max(1, number*heightsPerShelf), location{Segment: firstShelf + number}}
	}
	for ; sh.height < height; sh.height++ {
		before, err := x.brief(sh.height)
		if err != nil {
			return err
		}
		sh.at.Offset += uint64(roomOnShelf(before))
	}
	return nil
}

func (sh *shelver) places(x *index, h *chain.Header) (places []location, err error) {
	if err := sh.seek(x, h.Height); err != nil {
		return nil, err
	}
	at := location{sh.at.Segment, sh.at.Offset + uint64(roomForRefs(h.Brief()))}
	for _, ref := range h.Blobs {
		places, at = append(places, at), at.after(ref)
	}
	return places, nil
}

// withRefs adds to some records that of the references of the block whose places were last asked for.
func (sh *shelver) withRefs(h *chain.Header, places []location, records []record) ([]location, []record) {
	if roomForRefs(h.Brief()) == 0 {
		return places, records
	}
	refs := chain.AppendBlobRefs(nil, h.Listed())
	return append(places, sh.at), append(records, record{head: recordHead(uint32(len(refs)), chain.Sum(refs)), body: refs})
}

// header completes a brief from its shelf, or fails with errNoRefs.
func (sh *shelver) header(s *Store, b *chain.Brief) (*chain.Header, error) {
	if err := sh.seek(s.index, b.Height); err != nil {
		return nil, err
	}
	data := make([]byte, roomForRefs(b))
	if err := s.segments.readAt(data, sh.at); err != nil { // The file may end with the references, if the block skips every blob.
		if err = s.segments.unread(sh.at, err); !Repairable(err) {
			return nil, err
		}
	}
	_, count := chain.SizeOfRows(b.Rows)
	body := data[recordHeadSize:]
	if listed, err := chain.DecodeBlobRefs(body[:min(int64(binary.BigEndian.Uint32(data)), int64(len(body)))], count); err == nil {
		if h, err := b.Complete(listed); err == nil {
			return h, nil
		}
	}
	return nil, errNoRefs
}

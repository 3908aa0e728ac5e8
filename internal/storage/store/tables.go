package store

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Peers forget a block's references with its blobs, and without them no blob can be served. So a store that may have
// the only copies keeps a table of each committed row beside that row's blobs. The segments and the briefs then suffice.

// keepTables appends a table for each row of some blocks that has none staged, without an fsync.
// It has no posts, and so has a name of its own, or after a crash it would pass for the staged row's.
func (s *Store) keepTables(blocks []chain.Block) error {
	if !s.mayHaveOnlyCopies() {
		return nil
	}
	var records []segfile.Record
	for _, b := range blocks {
		h := b.Header()
		if h.Version == 0 { // Its brief has the references.
			continue
		}
		listed := h.Listed()
		for _, row := range h.Rows {
			if _, staged := findStaged(&s.staged, &s.staged.tables, row); !staged {
				table := chain.AppendBlobRefs(binary.BigEndian.AppendUint16(nil, uint16(row.Blobs)), listed[:row.Blobs])
				records = append(records, segfile.NamedTable(segfile.KeptName(row, h.Height), binary.BigEndian.AppendUint16(table, 0)))
			}
			listed = listed[row.Blobs:]
		}
	}
	return s.segments.Append(records)
}

// spareTables keeps [Store.reclaim] from freeing the staged tables of blocks that have been committed.
func (s *Store) spareTables(blocks []chain.Block) {
	if !s.mayHaveOnlyCopies() {
		return
	}
	s.staged.mu.Lock()
	defer s.staged.mu.Unlock()
	for _, b := range blocks {
		for _, row := range b.Header().Rows {
			delete(s.staged.tables, row)
		}
	}
}

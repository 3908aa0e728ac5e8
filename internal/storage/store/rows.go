package store

import (
	"bytes"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// A row is staged as its blobs, and then its table in records of the same kind:
//
//	tableTag | row reference | index u8 | a run of the table's bytes
//
// A client's blob can look like one. That does no harm, since a row is believed only if it hashes to its reference.
const tableTag, tableRun = "barge/1/table\x00", chain.MaxBlobSize - 128

// MostVouched is how many bytes of rows a caller of [Store.UnstageRows] may keep beside those of a few blocks.
// With six blobs a block it outlasts the rounds of 39 liars and two honest proposers.
func MostVouched(ch *chain.Charter) int { return max(32<<20, 3*ch.MaxTurnSize()) }

func tableRecords(row *chain.Row) (records []chain.Blob) {
	for run := range slices.Chunk(row.Table(), tableRun) {
		record, _ := chain.NewBlob(append(append(row.Ref().Append([]byte(tableTag)), byte(len(records))), run...)) // Its size is lawful.
		records = append(records, record)
	}
	return records
}

// tableIn returns the row whose table a record has a part of, and which part.
func tableIn(record chain.Blob) (row chain.RowRef, index int, run []byte, ok bool) {
	size := len(row.Append(nil))
	rest, ok := bytes.CutPrefix(record.Bytes(), []byte(tableTag))
	if !ok || len(rest) <= size {
		return row, 0, nil, false
	}
	row, err := chain.DecodeRowRef(rest[:size])
	return row, int(rest[size]), rest[size+1:], err == nil
}

// StageRows is [Store.StageFor] for rows.
func (s *Store) StageRows(height uint64, rows ...*chain.Row) error {
	var records []chain.Blob
	for _, row := range rows {
		records = slices.Concat(records, row.Blobs(), tableRecords(row))
	}
	return s.StageFor(height, records...)
}

// stagedTable returns what is staged of a row's table, and the commitments of its records.
func (s *Store) stagedTable(row chain.RowRef) (table []byte, records []chain.Hash) {
	for _, b := range s.staged.tableOf(row) {
		if record, ok := s.Staged(b.ref.Commitment); ok {
			if _, index, run, _ := tableIn(record); index == len(records) {
				table, records = append(table, run...), append(records, b.ref.Commitment)
			}
		}
	}
	return table, records
}

// StagedRow returns a staged row, also after a restart.
func (s *Store) StagedRow(ref chain.RowRef) (*chain.Row, bool) {
	table, _ := s.stagedTable(ref)
	if table == nil {
		return nil, false
	}
	row, err := chain.JoinRow(table, func(ref chain.BlobRef) (chain.Blob, bool) { return s.Staged(ref.Commitment) })
	return row, err == nil && row.Ref() == ref
}

// StagedRows lists the staged rows, in the order in which they were written.
func (s *Store) StagedRows() (rows []chain.RowRef) {
	for _, b := range s.staged.all() {
		if b.row.Blobs > 0 && !slices.Contains(rows, b.row) {
			rows = append(rows, b.row)
		}
	}
	return rows
}

// UnstageRows is [Store.Unstage] for rows. It also keeps what an earlier release has staged, in no row.
func (s *Store) UnstageRows(keep []chain.RowRef) error {
	kept, named := map[chain.Hash]bool{}, map[chain.Hash]bool{}
	for _, row := range s.StagedRows() {
		table, records := s.stagedTable(row)
		_, _ = chain.JoinRow(table, func(ref chain.BlobRef) (chain.Blob, bool) {
			records = append(records, ref.Commitment)
			return s.Staged(ref.Commitment)
		})
		for _, c := range records {
			named[c], kept[c] = true, kept[c] || slices.Contains(keep, row)
		}
	}
	return s.Unstage(slices.DeleteFunc(s.AllStaged(), func(c chain.Hash) bool { return named[c] && !kept[c] }))
}

// Ref returns the reference of a committed blob.
func (s *Store) Ref(height uint64, index int) (chain.BlobRef, error) {
	h, err := s.Header(height)
	if err != nil {
		return chain.BlobRef{}, err
	}
	return h.Blobs[index], nil
}

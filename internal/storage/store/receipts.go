package store

import "github.com/barge-chain/barge/chain"

// Receipts is [Store.Receipt] for several blobs of one block. If the indexes ascend, it loads each row once.
func (s *Store) Receipts(height uint64, indexes []int) ([]chain.Receipt, error) {
	return withBrief(s, height, func(b *chain.Brief) ([]chain.Receipt, error) {
		var row []chain.BlobRef
		entries, first := make([]chain.Entry, len(indexes)), 0
		for i, index := range indexes {
			if index < first || index >= first+len(row) {
				span, listed, err := s.ledger.RowOf(b, index)
				if err != nil {
					return nil, err
				}
				row, first = b.Committed(span, listed), span.First
			}
			entries[i] = chain.Entry{Index: index, BlobRef: row[index-first]}
		}
		return s.genesis.ReceiptsOf((*chain.Header)(b), entries...), nil
	})
}

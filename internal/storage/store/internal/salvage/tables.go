package salvage

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// keyOfTable returns the root of a table's row if that fixes its references. It does not if they have marks, so such a table goes by its whole name.
func keyOfTable(r segfile.Record) chain.Hash {
	if refs, _ := chain.TableRefs(r.Table()); slices.ContainsFunc(refs, chain.BlobRef.IsMarked) {
		return r.Row.Hash()
	}
	return r.Row.Root
}

// completeByTables returns the whole header, given the table for each [keyOfTable] or nil. It fails with ErrNoRefs unless the brief vouches for them.
func completeByTables(b *chain.Brief, find func(key chain.Hash) ([]byte, error)) (*chain.Header, error) {
	var listed []chain.BlobRef
	for _, row := range b.Rows {
		var table []byte
		for _, key := range []chain.Hash{row.Hash(), segfile.KeptName(row, b.Height).Hash(), row.Root} {
			var err error
			if table, err = find(key); table != nil {
				break
			} else if err != nil && !errors.Is(err, indexdb.ErrNoRefs) {
				return nil, err
			}
		}
		refs, err := chain.TableRefs(table)
		if err != nil {
			return nil, indexdb.ErrNoRefs
		}
		listed = append(listed, refs...)
	}
	h, err := b.Complete(listed)
	if err != nil {
		return nil, indexdb.ErrNoRefs
	}
	return h, nil
}

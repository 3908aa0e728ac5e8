package store

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// Stage appends blobs without a row, as earlier formats did.
func (s *Store) Stage(blobs ...chain.Blob) error {
	return s.write(&s.writing, func() error { return errorOf(s.stage(recordsOf(blobs...))) })
}

// stageRow stages some blobs as one row of the next height.
func (s *Store) stageRow(blobs ...chain.Blob) error {
	if len(blobs) == 0 {
		return nil
	}
	return s.StageRows(s.Bounds().Tip.Height+1, chaintest.Row("a", blobs...))
}

// keepRow unstages all but the row of some blobs.
func (s *Store) keepRow(blobs ...chain.Blob) error {
	if len(blobs) == 0 {
		return s.UnstageRows(nil)
	}
	return s.UnstageRows([]chain.RowRef{chaintest.Row("a", blobs...).Ref()})
}

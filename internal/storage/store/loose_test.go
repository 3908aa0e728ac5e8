package store

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Stage appends blobs without a row, as earlier formats did.
func (s *Store) Stage(blobs ...chain.Blob) error {
	return s.write(&s.writing, func() error { return errorOf(s.stage(segfile.RecordsOf(blobs...))) })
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

// The tests name each use of the one write by height.

func (s *Store) Repair(blocks ...chain.Block) error { return s.Put(blocks...) }

func (s *Store) Fill(blocks ...chain.Block) error { return s.Put(blocks...) }

func (s *Store) RepairBlobs(height uint64, blobs []chain.Blob) (whole bool, _ error) {
	outcome, err := s.PutSome(height, nil, blobs)
	return outcome.Whole, err
}

func (s *Store) RepairHeader(h *chain.Header) error {
	_, err := s.PutSome(h.Height, h, nil)
	return err
}

func (s *Store) Shelve(h *chain.Header, blobs []chain.Blob) (taken bool, _ error) {
	outcome, err := s.PutSome(h.Height, h, blobs)
	return outcome.Taken, err
}

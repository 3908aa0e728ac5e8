package store

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// A block whose certificate is lost everywhere is proved by the hash chain from a later one. Its header
// comes first, by [Store.Backfill], and then says where on a shelf its blobs belong. So a run of any length
// takes no memory. Such a block is on record as damaged until [Store.Put] brings its certificate.

// shelvedRun is the blocks above the tip whose blobs are durable on their shelves. A restart forgets it.
type shelvedRun struct {
	first uint64
	last  chain.Hash
}

// shelve stores blobs that come without their certificate, of a block that was skipped or is above the tip. It reports whether it took them.
func (s *Store) shelve(h *chain.Header, blobs []chain.Blob) (taken bool, err error) {
	own, err := s.ledger.Lacking(h.Height)
	isOlder := h.Height <= s.Bounds().Tip.Height
	if own == nil || own.Hash() != h.Hash() || !isOlder && !slices.EqualFunc(h.Blobs, blobs, chain.BlobRef.Matches) {
		return false, err
	}
	var shelf ledger.Shelver
	places, err := shelf.Places(s.index, h)
	if err != nil {
		return false, err
	}
	filled, matching := matchBlobs(h, places, blobs)
	if len(matching) == 0 && len(h.Blobs)+len(blobs) > 0 {
		return false, nil
	}
	if err := s.putRecords(shelf.WithRefs(h, filled, segfile.RecordsOf(matching...))); err != nil {
		return false, err
	}
	changes := s.index.NewBatch()
	if changes.SetRefs(h); isOlder {
		return true, s.holdOlder(changes, h, places)
	}
	if h.Parent != s.shelved.last {
		s.shelved.first = h.Height
	}
	s.shelved.last = h.Hash()
	return true, cmp.Or(s.ledger.Apply(changes, *s.ledger.State()), s.keepDocumentsOf(h, blobs))
}

func (s *Store) holdOlder(changes *indexdb.Batch, h *chain.Header, places []segfile.Location) error {
	if err := s.salvage.NoteFetched(h.Height, h.Height); err != nil {
		return err
	}
	l, err := s.ledger.FirstLayout(h.Height) // As in [Store.fill].
	if err != nil {
		return err
	}
	l.Runs = segfile.RunsOf(h, places)
	changes.SetUncertified(h.Height, l)
	if s.Bounds().Owes(h.Height) {
		changes.SetOwed(h.Height)
	}
	return s.ledger.ApplyHeld(changes, h.Height)
}

// recordShelved adds the layouts of a run of blocks that have been shelved.
func (s *Store) recordShelved(changes *indexdb.Batch, run Span, l segfile.Layout) error {
	var shelf ledger.Shelver
	for height := max(1, run.Low); height <= run.High; height++ {
		h, err := s.index.Header(height)
		if err != nil {
			return err
		}
		places, err := shelf.Places(s.index, h)
		if err != nil {
			return err
		}
		l.Runs = segfile.RunsOf(h, places)
		changes.SetUncertified(height, l)
	}
	return nil
}

// shelveWhole durably puts whole blocks on their shelves, unless an earlier call has.
// Each is written even if it reads well, since an earlier try may have left it only in the page cache.
func (s *Store) shelveWhole(offers []*offer) error {
	var shelf ledger.Shelver
	var places []segfile.Location
	var records []segfile.Record
	losses, _ := s.segments.Cold.Losses()
	shelved := map[*offer][]segfile.Location{}
	for _, o := range slices.SortedFunc(slices.Values(offers), byHeight) {
		if o.shelved != nil && o.losses == losses {
			continue
		}
		own, err := shelf.Places(s.index, o.header)
		if err != nil {
			return err
		}
		shelved[o] = own
		places, records = shelf.WithRefs(o.header, append(places, own...), append(records, segfile.RecordsOf(o.blobs...)...))
	}
	if err := s.putRecords(places, records); err != nil {
		return err
	}
	for o, own := range shelved {
		o.shelved, o.losses = own, losses
	}
	return nil
}

func byHeight(a, b *offer) int { return cmp.Compare(a.height, b.height) }

// fill takes whole blocks of this store's own chain that are known to be skipped.
func (s *Store) fill(offers []*offer) error {
	if len(offers) == 0 {
		return nil
	}
	if err := s.salvage.NoteFetched(slices.MinFunc(offers, byHeight).height, slices.MaxFunc(offers, byHeight).height); err != nil {
		return err
	}
	if err := s.shelveWhole(offers); err != nil {
		return err
	}
	// The index comes last. Its state does not say which of these entries are durable, so no start would write one again.
	changes := s.index.NewBatch()
	var added []uint64
	for _, o := range offers {
		l, err := s.ledger.FirstLayout(o.height) // A shelf is pruned by its heights, so the floor is that of the later blocks.
		if err != nil {
			return err
		}
		l.Runs = segfile.RunsOf(o.header, o.shelved)
		proof := chain.Proof{Header: o.header, Certificate: o.certificate}
		if err := s.catalog.InsertEntry(catfile.NewEntry(proof, l, s.Bounds())); err != nil {
			return s.fuse.Blow(err)
		}
		changes.SetRefs(o.header)
		changes.SetCertified(proof, l)
		added = append(added, o.height)
	}
	if err := s.catalog.Sync(); err != nil {
		return err
	}
	return s.ledger.ApplyHeld(changes, added...)
}

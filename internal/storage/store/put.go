package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Apart from a commit, every blob enters the store by one write. It goes by the block's height, and believes nothing that the
// store's own header for that height does not bear out. What it does depends on what the store has there:
//
//	pruned         nothing
//	unplaced       nothing, until the headers below it have come (base.go)
//	held           it puts back what is damaged or lost, in its old place (repair.go)
//	skipped        it puts the block on its shelf, and holds it from then on (shelve.go)
//	above the tip  it puts a block without a certificate on its shelf, for [Store.Bridge]

// Outcome is what has become of the blobs that [Store.PutSome] was given.
type Outcome struct {
	// Taken says that the store lacked the block, and now has it on its shelf.
	Taken bool
	// Whole says that the block was held, and that nothing of it is damaged now.
	Whole bool
}

// offer is what has come of one block.
type offer struct {
	height      uint64
	header      *chain.Header      // nil if only blobs have come
	certificate *chain.Certificate // nil unless the block is whole and verified
	blobs       []chain.Blob
	shelved     []segfile.Location // of the blobs, once all of a skipped block is durable there
	losses      uint64             // of cold files, before that
	Outcome
}

// Put durably stores whatever the store lacks of some blocks at or below its tip: all of one that was skipped, and the damaged
// blobs and lost certificate of one that is held. It ignores those that have been pruned, and refuses any that is not of its chain.
//
// It may wait for a cold disk or for the index's compactions, although no other call does meanwhile. After [ErrOffline] it can be tried again.
func (s *Store) Put(blocks ...chain.Block) error {
	var offers []*offer
	for _, b := range blocks {
		if b.IsZero() {
			return errNoBlock
		}
		offers = append(offers, &offer{height: b.Header().Height, header: b.Header(), certificate: b.Certificate(), blobs: b.Blobs()})
	}
	s.finishSurvey()
	if err := s.withCold(func() error { return s.shelveSkipped(offers) }); err != nil {
		return err
	}
	for {
		some := offers[:min(len(offers), blocksPerTurn)]
		for !s.HasSlack() { // Otherwise the index could hold this write back while that has the lock.
			time.Sleep(10 * time.Millisecond)
		}
		if err := s.withCold(func() error { return s.put(some) }); err != nil || len(some) == len(offers) {
			return err
		}
		offers = offers[len(some):]
	}
}

// blocksPerTurn bounds how long [Store.Put] holds the lock for which votes and commits wait.
const blocksPerTurn = 256

// shelveSkipped writes the bytes of the blocks that the store lacks, without that lock.
func (s *Store) shelveSkipped(offers []*offer) error {
	older := s.Bounds().Older
	if older.High == 0 {
		return nil
	}
	return s.write(&s.filling, func() error {
		var skipped []*offer
		for _, o := range offers {
			if !older.Has(o.height) {
				continue
			} else if own, err := s.ledger.Lacking(o.height); err != nil {
				return err
			} else if own != nil && own.Hash() == o.header.Hash() {
				skipped = append(skipped, o)
			}
		}
		return s.shelveWhole(skipped)
	})
}

// PutSome is [Store.Put] for blobs that come without a certificate, as from a peer whose copy is damaged too. It ignores any that the
// block does not have, and a header that is not its own. The header may be nil, unless the store lacks the block or its references.
//
// A skipped block is held from then on, even if only some of its blobs have come: the others read as damaged.
// One above the tip must be whole and linked down to the tip, and is held only after [Store.Bridge].
func (s *Store) PutSome(height uint64, h *chain.Header, blobs []chain.Blob) (Outcome, error) {
	o := &offer{height: height, header: h, blobs: blobs}
	if h != nil && h.Height != height {
		o.header = nil
	}
	if height <= s.Bounds().Tip.Height {
		s.finishSurvey()
	}
	if err := s.withCold(func() error { return s.put([]*offer{o}) }); err != nil {
		return Outcome{}, err
	}
	return o.Outcome, nil
}

func (s *Store) put(offers []*offer) error {
	return s.write(&s.writing, func() error {
		var held, skipped []*offer
		for _, o := range offers {
			if s.Bounds().Unplaced().Has(o.height) {
				continue
			}
			err := s.checkOffer(o)
			isSkipped, isCertified := errors.Is(err, ErrSkipped), o.certificate != nil
			switch {
			case err == nil:
				held = append(held, o)
			case isSkipped && isCertified:
				skipped = append(skipped, o)
			case (isSkipped || errors.Is(err, ErrNotFound)) && !isCertified && o.header != nil:
				if o.Taken, err = s.shelve(o.header, o.blobs); err != nil {
					return err
				}
			case IsAbsent(err), errors.Is(err, ErrDamaged):
			default:
				return err
			}
		}
		if err := s.fill(skipped); err != nil {
			return err
		}
		return s.mend(held)
	})
}

// checkOffer fails unless the store holds the block. The offer and the store then both have its true header.
// It fails with [ErrDamaged] if neither had the references.
func (s *Store) checkOffer(o *offer) (err error) {
	own, err := s.ledger.Brief(o.height)
	switch {
	case err != nil:
		return err
	case o.header != nil && o.header.Hash() == own.Hash():
		return s.restoreRefs(o.header)
	case o.certificate != nil:
		return fmt.Errorf("cannot repair block %d with another block", o.height)
	}
	o.header = nil
	if _, err := s.ledger.Layout(o.height); err != nil {
		return err
	}
	o.header, err = s.ledger.Header(o.height)
	return err
}

package store

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// This file reads what format 9, that of b930fe78, has of its own. Its migration replaces
// the label, and the next batch replaces the state. The other records are read as they are.
const format9 = "barge.store.9"

// migrate9 comes before any other write, since the new label is what makes that release refuse the store.
func (s *Store) migrate9(l *label) error {
	s.options.Logger.Info("migrating the store", "from", format9, "to", format)
	return s.finishMigration(*l)
}

func (s *Store) finishMigration(l label) error {
	if err := s.replaceLabel(format, l); err != nil {
		return err
	}
	s.options.Logger.Info("migrated the store; earlier releases now refuse it", "format", format)
	return nil
}

type bounds9 struct {
	Tip            Link
	_              [7*8 + 65]byte // the rest of the anchor
	Earliest, Kept uint64
	Older          Span
}

type state9 struct {
	Sequence        uint64
	Genesis         chain.Hash
	Bounds          bounds9
	Swept           uint64
	Staging         location
	Backfilled      [8]Span
	Cataloged       uint64
	Goal            bounds9
	Copied, Located uint64
	Filed           uint64
}

func (b bounds9) bounds() Bounds {
	return Bounds{Tip: chain.Anchor{Height: b.Tip.Height, Hash: b.Tip.Hash}, Earliest: b.Earliest, Kept: b.Kept, Older: b.Older}
}

// decodeState9 gives each tip only its height and hash. See [Store.completeTips].
func decodeState9(data []byte) (*state, error) {
	var old state9
	if n, err := binary.Decode(data, binary.BigEndian, &old); err != nil || n != len(data) {
		return nil, fmt.Errorf("%w state", chain.ErrMalformed)
	}
	return &state{
		Sequence: old.Sequence, Genesis: old.Genesis, Bounds: old.Bounds.bounds(), Swept: old.Swept, Staging: old.Staging,
		Backfilled: old.Backfilled, Cataloged: old.Cataloged, Filed: old.Filed,
		Rebuild: rebuildState{Goal: old.Goal.bounds(), Copied: old.Copied, Located: old.Located},
	}, nil
}

// completeTips takes what an earlier format's state does not say of its tips from their headers.
func (s *Store) completeTips(st *state) error {
	for _, tip := range []*chain.Anchor{&st.Tip, &st.Rebuild.Goal.Tip} {
		switch {
		case tip.Time != 0 || tip.Hash.IsZero():
		case tip.Height == 0:
			*tip = s.genesis.Anchor()
		default:
			h, err := s.index.brief(tip.Height)
			if err != nil {
				return err
			} else if h.Hash() != tip.Hash {
				return s.fuse.corrupt(fmt.Errorf("header %d is not the tip that was committed", tip.Height))
			}
			*tip = h.Anchor()
		}
	}
	return nil
}

// slotSize9 is that of the catalog's files. They are read and written as they are, until they are pruned.
func slotSize9(g *chain.Genesis) int {
	first := g.CharterAt(1)
	return 739 + len(g.ChainID) + 64*len(first.Validators) + 89*first.MaxBlobs
}

// postTopic9 is that of a blob in a header of version 0.
func postTopic9(ref chain.BlobRef) topic {
	sum := chain.Sum(append(ref.Commitment[:], ref.Namespace...))
	return topic{tagPost, binary.BigEndian.Uint64(sum[:])}
}

// beginsUnversioned reports whether the chain, which has a block, has any header of version 0.
func (s *Store) beginsUnversioned() (bool, error) {
	first := s.first.Load()
	if first == nil {
		var err error
		if first, err = s.index.brief(1); err != nil {
			return false, err
		}
		s.first.Store(first)
	}
	return first.Version == 0, nil
}

// layout9 reads the floor, then segment | offset for the end and for each blob, then 0 | Skipped unless that is zero.
func layout9(numbers []uint64) (layout, error) {
	if len(numbers) < 3 || len(numbers)%2 == 0 || len(numbers) > 5+2*255 {
		return layout{}, errLayout
	}
	l := layout{Floor: numbers[0], End: location{numbers[1], numbers[2]}}
	for n := range slices.Chunk(numbers[3:], 2) {
		if n[0] == 0 {
			l.Skipped = n[1]
		} else {
			l.Runs = append(l.Runs, run{At: location{n[0], n[1]}, Blobs: 1})
		}
	}
	return l, nil
}

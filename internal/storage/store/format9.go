package store

import (
	"encoding/binary"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// This file reads what format 9, that of b930fe78, has of its own: the name in its label, and its state record.
// All else is as today, so its migration replaces the label, and the next batch replaces the state.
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
			h, err := s.index.header(tip.Height)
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

// Package ledger reads the index as of its last durable state. It tells a block that is
// not yet committed from one that is pruned, skipped or damaged, and links headers above the tip down to it.
package ledger

import (
	"fmt"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// Ledger is the index as of its last durable state: which blocks are committed and held, and their headers and places.
// Reads are safe for concurrent use. One caller at a time may change it.
type Ledger struct {
	Genesis *chain.Genesis
	Fuse    *folder.Fuse
	Index   *indexdb.Index
	current atomic.Pointer[indexdb.State]
	// LastHeaders spares the index the reads of the newest blocks.
	LastHeaders lastHeaders
}

// New returns one that has no state until [Ledger.Show].
func New(g *chain.Genesis, f *folder.Fuse, x *indexdb.Index) *Ledger {
	return &Ledger{Genesis: g, Fuse: f, Index: x}
}

// State returns the one that readers see. It must not be changed.
func (l *Ledger) State() *indexdb.State { return l.current.Load() }

// Show lets readers see a state that is durable.
func (l *Ledger) Show(st *indexdb.State) { l.current.Store(st) }

// Bounds returns the heights held.
func (l *Ledger) Bounds() indexdb.Bounds { return l.State().Bounds }

// Apply makes a batch and the next state durable together, and only then visible.
func (l *Ledger) Apply(b *indexdb.Batch, next indexdb.State) error {
	next.Sequence++
	if err := l.Index.Commit(b, &next); err != nil {
		return err
	}
	l.current.Store(&next)
	return nil
}

// CompleteTips takes what an earlier format's state does not say of its tips from their headers.
func (l *Ledger) CompleteTips(st *indexdb.State) error {
	for _, tip := range []*chain.Anchor{&st.Tip, &st.Rebuild.Goal.Tip} {
		switch {
		case tip.Time != 0 || tip.Hash.IsZero():
		case tip.Height == 0:
			*tip = l.Genesis.Anchor()
		default:
			h, err := l.Index.Brief(tip.Height)
			if err != nil {
				return err
			} else if h.Hash() != tip.Hash {
				return l.Fuse.Corrupt(fmt.Errorf("header %d is not the tip that was committed", tip.Height))
			}
			*tip = h.Anchor()
		}
	}
	return nil
}

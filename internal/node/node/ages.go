package node

import (
	"context"
	"os"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/ages"
	"github.com/barge-chain/barge/internal/storage/store"
)

func (n *node) newAges() *ages.Watch {
	h := n.home
	kept, _ := os.ReadFile(h.AgesPath()) // Without it, the node goes by the chain's rule for one window.
	committed := func(height uint64) (*chain.Header, error) {
		if height > n.store.Bounds().Tip.Height { // A node that catches up has later headers too.
			return nil, store.ErrNotFound
		}
		b, err := n.store.Brief(height)
		return b.Header(), err
	}
	return ages.New(h.Genesis, committed, n.store.Bounds().Tip, kept, h.KeepAges, ages.Now())
}

// watchAges moves the start of the window as blocks outlive it.
func (n *node) watchAges(ctx context.Context) error {
	return n.repeat(ctx, "record the age of its blocks", n.reviewAges)
}

// At a node that keeps blobs for longer, the window starts where an earlier run has put it. Such a node notes ages only for its headers.
func (n *node) reviewAges() error {
	s := n.home.Config.Storage
	keepsLonger := s.Archive || s.Keep.Duration > n.home.Genesis.ShortestRetention()
	if keepsLonger && n.charter().Version < chain.Version3 {
		return nil
	}
	n.reviewing.Lock()
	defer n.reviewing.Unlock()
	n.ages.KeepsLonger = keepsLonger
	bounds := n.store.Bounds()
	return n.ages.Tend(bounds.Tip, bounds.Earliest, ages.Now())
}

// ReviewWindow leaves it to watchAges to report a disk that fails.
func (n *node) ReviewWindow(context.Context) { _ = n.reviewAges() }

func (n *node) FirstInWindow() uint64 { return n.ages.Earliest() }

package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/monotonic"
)

const (
	// askers is how many nodes of the whole network are asked for each post, on average.
	askers = 64
	// askWithin covers the usual wait, so that some are asked just before the blob is saved and some just after.
	askWithin = 5 * time.Second
)

// Share makes a recorder one of many that play one load, each at its own nodes.
// They never talk: the seed and Start give them the same posts, byte for byte,
// so each can ask for blobs that another posts, even from across a partition.
type Share struct {
	Start time.Time
	All   []devnet.Node
}

// entry draws the node that gets a post, or nil if that is another recorder's.
// All recorders draw the same.
func (r *Recorder) entry(common *rand.Rand) *node {
	if r.Share == nil {
		return r.anyNode(common)
	}
	return r.node(r.Share.All[common.IntN(len(r.Share.All))].Name)
}

// askAround has some of this recorder's nodes asked for a blob that is being posted anywhere.
func (r *Recorder) askAround(commitment chain.Hash) {
	for _, n := range r.nodes {
		if rand.IntN(len(r.Share.All)) >= askers {
			continue
		}
		r.load.run(func(ctx context.Context) {
			switch {
			case !monotonic.Sleep(ctx, rand.N(askWithin)):
			case rand.IntN(4) == 0:
				r.lookUp(ctx, n, commitment)
			default:
				r.read(ctx, n, audit.Read{Commitment: commitment})
			}
		})
	}
}

// learn takes a block's blobs as saved, since most were posted by other recorders.
func (r *Recorder) learn(h *chain.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range h.Blobs {
		r.saved = append(r.saved, r.Genesis.Receipt(h, i))
	}
}

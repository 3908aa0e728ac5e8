package posts

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// overlookedAt is the number of strikes at which a post counts as overlooked. Validators order their queues
// a little differently, so a full block that leaves out a post at the head of ours is only one strike.
const overlookedAt = 2

// watch compares each block with this validator's queue, to find the posts that proposers do not
// seem to have. An origin may have given its offer or its bytes to only a few validators.
type watch struct {
	strikes   map[chain.Hash]int // by [queue.Entry.ID]
	committed [][]chain.Hash     // the entries that each of the last [timing.MaxLag] blocks took
	elapsed   time.Duration      // of the last block, or zero
}

// note takes a block, and the queue as it stood before that block.
func (w *watch) note(env *host.Env, h *chain.Header, order []*queue.Entry) {
	var committed []chain.Hash
	sealed := env.Now().Add(-max(0, env.Clock().Sub(h.Time)))
	strikes, ahead, size := map[chain.Hash]int{}, 0, env.Genesis.MaxBlobs
	for _, e := range order {
		id := e.ID()
		if !w.overlooked(e) {
			ahead += len(e.Refs)
		}
		switch strikes[id] = w.strikes[id]; {
		case slices.ContainsFunc(h.Blobs, e.Refs[0].Repeats):
			committed = append(committed, id)
		case sealed.Sub(e.Since()) < timing.OverlookedAfter:
		case ahead > size: // No block could have had it too. Under overload, sending it again would only add to that.
		case len(h.Blobs)+len(e.Refs) <= size:
			strikes[id] += overlookedAt
		default:
			strikes[id]++
		}
	}
	w.strikes, w.elapsed = strikes, h.Elapsed
	w.committed = append(w.committed[max(0, len(w.committed)+1-timing.MaxLag):], committed)
}

func (w *watch) overlooked(e *queue.Entry) bool { return w.strikes[e.ID()] >= overlookedAt }

// forgive clears the strikes of a post that this validator has just offered itself.
func (w *watch) forgive(id chain.Hash) { delete(w.strikes, id) }

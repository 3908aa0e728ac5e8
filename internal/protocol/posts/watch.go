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
	strikes map[chain.BlobRef]int // by the first blob of an entry
	blocks  []*chain.Header       // the last [timing.MaxLag]
}

// note takes a block, and the queue as it stood before that block.
func (w *watch) note(env *host.Env, h *chain.Header, order []*queue.Entry) {
	w.blocks = append(w.blocks[max(0, len(w.blocks)+1-timing.MaxLag):], h)
	sealed := env.Now().Add(-max(0, env.Clock().Sub(h.Time)))
	strikes, ahead, size := map[chain.BlobRef]int{}, 0, env.Genesis.MaxBlobs
	for _, e := range order {
		if !w.overlooked(e) {
			ahead += len(e.Refs)
		}
		first := e.Refs[0]
		if slices.ContainsFunc(h.Blobs, first.Repeats) || sealed.Sub(e.Since()) < timing.OverlookedAfter {
			continue
		}
		switch strikes[first] = w.strikes[first]; {
		case ahead > size: // No block could have had it too. Under overload, sending it again would only add to that.
		case len(h.Blobs)+len(e.Refs) <= size:
			strikes[first] += overlookedAt
		default:
			strikes[first]++
		}
	}
	w.strikes = strikes
}

func (w *watch) overlooked(e *queue.Entry) bool { return w.strikes[e.Refs[0]] >= overlookedAt }

// forgive clears the strikes of a post that this validator has just offered itself.
func (w *watch) forgive(first chain.BlobRef) { delete(w.strikes, first) }

// elapsed returns [chain.Header.Elapsed] of the last block that was noted, or zero.
func (w *watch) elapsed() time.Duration {
	if len(w.blocks) == 0 {
		return 0
	}
	return w.blocks[len(w.blocks)-1].Elapsed
}

package bench

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

const (
	// patience is how long a request may go unanswered before its node counts as down.
	patience = 15 * time.Second
	// saturatingBlocks is how many blocks' worth of posts a saturated run keeps waiting.
	saturatingBlocks = 6
)

func (r *run) startPosts(ctx context.Context) {
	r.load.Go(func() { r.play(ctx, slices.Values(r.plan.Schedule())) })
	r.load.Go(func() { r.play(ctx, r.plan.floodSchedule()) })
	if !r.plan.Saturate {
		return
	}
	// Lanes begin during the lead-in, so that the first block that counts is full.
	for lane := range saturatingBlocks * r.Genesis.MaxBlobs {
		r.load.Go(func() {
			for post := range traffic.Backlog(r.plan.Seed, lane) {
				if r.entryOf[post.Sequencer] < 0 || r.now() >= r.length || ctx.Err() != nil {
					return
				}
				post.At = r.now().Duration()
				r.post(ctx, post, post.Blob(uint64(r.plan.Start)))
			}
		})
	}
}

// play sends each of this host's posts when it is due, whatever became of the earlier ones.
func (r *run) play(ctx context.Context, schedule iter.Seq[traffic.Post]) {
	for post := range schedule {
		if r.entryOf[post.Sequencer] < 0 {
			continue
		}
		blob := post.Blob(uint64(r.plan.Start))
		if !r.sleepUntil(ctx, secondsOf(post.At)) {
			return
		}
		r.load.Go(func() { r.post(ctx, post, blob) })
	}
}

// post does what a sequencer would: it insists until the blob is saved, and
// moves to the next node when one is down. Only the flood takes no for an answer.
func (r *run) post(ctx context.Context, post traffic.Post, blob chain.Blob) {
	fate := Post{Blob: idOf(blob.Commitment()), Namespace: post.Namespace, Due: secondsOf(post.At), Sent: r.now()}
	defer r.notePost(&fate)
	flooding, timeout := post.Namespace == traffic.FloodNamespace, patience
	if r.plan.Clients && !flooding {
		r.postThroughClient(ctx, post, blob, &fate)
		return
	}
	if flooding { // To hang up would free its place in the node's queue, and so hide how deep that is.
		timeout = time.Until(r.end)
	}
	for place := r.entryOf[post.Sequencer]; ; {
		node := r.entries[place%len(r.entries)]
		attempt, cancel := context.WithTimeout(ctx, timeout)
		receipt, err := r.send(attempt, node, post.Namespace, blob)
		cancel()
		fate.Answered, fate.Attempts, fate.Node = r.now(), fate.Attempts+1, node.log.Name
		if err == nil {
			fate.Height = receipt.Height
			r.saved(ctx, blob.Ref(post.Namespace), receipt, place)
			return
		}
		fate.Error = reason(err)
		pause := retryPause
		switch refusal, _ := errors.AsType[*client.Problem](err); {
		case refusal == nil || refusal.Code == client.ErrUnavailable:
			// After a few nodes it is the chain that is down, and to send the blob ten times a second would only load them.
			if place++; refusal != nil && fate.Attempts >= clientNodes {
				pause = max(pause, refusal.RetryAfter)
			}
		case refusal.Code == client.ErrOverloaded || refusal.Code == client.ErrPending:
			pause = max(pause, refusal.RetryAfter)
		default:
			r.failf("%s refused a valid post: %v", node.log.Name, err)
			return
		}
		if flooding || !sleep(ctx, pause) {
			return
		}
	}
}

func (r *run) notePost(fate *Post) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if fate.Namespace == traffic.FloodNamespace {
		r.record.Flood = append(r.record.Flood, *fate)
	} else {
		r.record.Posts = append(r.record.Posts, *fate)
	}
}

// saved checks a receipt from the entry at a place, and at once reads the blob back at another.
func (r *run) saved(ctx context.Context, posted chain.BlobRef, receipt chain.Receipt, place int) {
	if receipt.BlobRef != posted {
		r.failf("the receipt for %v is about %v", posted, receipt.BlobRef)
		return
	}
	r.mu.Lock()
	r.receipts = append(r.receipts, receipt)
	r.mu.Unlock()
	other := place + 1 + rand.IntN(max(len(r.entries)-1, 1))
	r.startRead(ctx, r.entries[other%len(r.entries)], stored{posted.Commitment, receipt.ExpiresAt})
}

// checkReceipts compares every receipt with the block that it names.
func (r *run) checkReceipts(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, receipt := range r.receipts {
		for r.ledger.last().Height < receipt.Height && sleep(ctx, retryPause) {
		}
		if !r.ledger.confirms(receipt) {
			r.failf("block %d does not bear out the receipt for %s", receipt.Height, receipt.Commitment)
		}
	}
}

// reason sorts errors into a few kinds that can be counted.
func reason(err error) string {
	if code, ok := errors.AsType[client.Code](err); ok {
		return string(code)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "timeout"
	}
	return "unreachable"
}

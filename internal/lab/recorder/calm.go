package recorder

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/monotonic"
)

const (
	// recovery is how long a healed network has to commit new blocks on every node.
	recovery = time.Minute
	// patience is how long a node in a healed network has to answer one request.
	patience = 30 * time.Second
	// swept is how many of the first and of the last saved blobs each node is asked for at the end.
	swept = 400
)

// Settle is called once every fault has healed. It waits until every node is
// live and has committed new blocks, or has had its time, and records the claim.
func (r *Recorder) Settle(ctx context.Context) {
	if healed := r.awaitRecovery(ctx); ctx.Err() == nil {
		r.Observe(healed)
	}
}

// Finish is Settle for the last time. It then ends the load, has every node
// save one more blob and serve the others, and stops. Once ctx has ended it only stops.
func (r *Recorder) Finish(ctx context.Context) {
	healed := r.awaitRecovery(ctx)
	r.load.stop()
	healed.Deadline = time.Now()
	r.mu.Lock()
	saved := slices.Clone(r.saved)
	r.mu.Unlock()
	if len(saved) > 2*swept {
		saved = slices.Delete(saved, swept, len(saved)-swept)
	}
	top := r.Height()
	r.each(func(n *node) { r.sweep(ctx, n, saved) })
	if healed.Until = time.Now(); ctx.Err() == nil {
		r.Observe(healed)
	}
	r.watchers.stop()
	r.completeChain(top)
}

func (r *Recorder) awaitRecovery(ctx context.Context) audit.Healed {
	healed := audit.Healed{At: time.Now()}
	for _, n := range r.nodes {
		healed.Nodes = append(healed.Nodes, n.name)
	}
	ctx, cancel := context.WithTimeout(ctx, recovery)
	defer cancel()
	var goal uint64 // Unknown until a node that is live says how far the chain goes.
	behind := func(n *node) bool {
		s := n.status.Load()
		// A live node may be a few blocks behind, and a recorder of one share sees no other that could tell.
		return s == nil || s.State != client.Live || s.Height < goal || r.Share != nil && s.Time.Std().Before(healed.At)
	}
	for monotonic.Sleep(ctx, pollInterval) {
		if slices.ContainsFunc(r.nodes, behind) {
			continue
		}
		if goal > 0 {
			break
		}
		goal = r.Height() + 3
	}
	healed.Deadline = time.Now()
	return healed
}

func (r *Recorder) each(work func(*node)) {
	var group sync.WaitGroup
	for _, n := range r.nodes {
		group.Go(func() { work(n) })
	}
	group.Wait()
}

// sweep gives up on a node at the first request that it does not answer in time.
func (r *Recorder) sweep(ctx context.Context, n *node, saved []chain.Receipt) {
	last := []chain.Blob{r.note(n.name)}
	if r.Share != nil {
		last[0] = r.note("last") // A blob for each of thousands of nodes would fill the chain for minutes.
	}
	if !insist(ctx, func() audit.Answer { return r.post(ctx, n, "audit", last).Answer }) {
		return
	}
	if last := r.lastPayload.Load(); last != nil && !insist(ctx, func() audit.Answer { return r.readPayload(ctx, n, audit.PayloadRead{Commitment: *last}) }) {
		return
	}
	for _, receipt := range saved {
		if !insist(ctx, func() audit.Answer { return r.read(ctx, n, audit.Read{Height: receipt.Height, Index: receipt.Index}) }) {
			return
		}
	}
}

func insist(ctx context.Context, ask func() audit.Answer) bool {
	for deadline := time.Now().Add(patience); unsettled(ask()); {
		if time.Now().After(deadline) || !monotonic.Sleep(ctx, retryPause) {
			return false
		}
	}
	return true
}

// completeChain fetches the headers that the walks had not reached when they
// stopped at about top, so that the last answers can be judged too.
func (r *Recorder) completeChain(top uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	r.each(func(n *node) { r.refresh(ctx, n) })
	end := r.Height()
	i := slices.IndexFunc(r.nodes, func(n *node) bool { s := n.status.Load(); return s != nil && s.Height == end })
	for height := max(1, top-min(top, rewalk)); i >= 0 && height <= end; height++ {
		r.block(ctx, r.nodes[i], height)
	}
}

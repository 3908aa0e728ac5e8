package proxy

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// lookTimeout bounds one look at the chain. It covers a move to another node.
const lookTimeout = 3 * time.Second

// lookLasts is how long a look stands for what the nodes know of orders. Validators wait longer before they sign in a new era.
const lookLasts = 10 * time.Second

// An archive is behind if it lacks a block that was seen dueAfter and dueLooks ago. That covers a stream that it gives up and opens again.
const dueAfter, dueLooks = 10 * time.Second, 10

// farBlocks, and a minute's more, is far more than a node that calls itself live is behind.
const farBlocks = 1000

// watch asks for the chain's latest block once in each block interval.
type watch struct {
	client   *client.Client
	interval time.Duration
	looks    singleflight.Group

	mu      sync.Mutex
	latest  chain.Certified
	asOf    time.Time // when the last look that succeeded began
	triedAt time.Time // when the last look began that succeeded or had all its time
	posted  uint64    // the greatest height of a post that was answered in postEra
	postEra chain.Era
	seen    []uint64      // the heights after the last looks, of which the first is due
	still   time.Duration // for how long looks have shown no new block
}

func newWatch(c *client.Client) *watch {
	interval := c.Genesis().BlockInterval.Duration
	return &watch{client: c, interval: interval, seen: make([]uint64, dueLooks+dueAfter/interval)}
}

func (w *watch) run(ctx context.Context, warn func(string, error)) {
	for tick := time.Tick(w.interval); ctx.Err() == nil; {
		began := time.Now()
		if err := (<-w.joinLook(ctx)).Err; err != nil && ctx.Err() == nil {
			warn("cannot get the chain's latest block", err)
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
		height, _ := w.last()
		w.mu.Lock()
		w.seen = append(w.seen[1:], height)
		w.still += min(time.Since(began), max(lookTimeout, w.interval)) // Time in which this process was frozen does not count.
		w.mu.Unlock()
	}
}

func (w *watch) look(ctx context.Context) (chain.Certified, error) {
	began := time.Now()
	bounded, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	block, err := w.client.LatestBrief(bounded)
	w.mu.Lock()
	defer w.mu.Unlock()
	if ctx.Err() == nil && began.After(w.triedAt) {
		w.triedAt = began
	}
	if err != nil {
		return block, err
	}
	if w.latest.IsZero() || eraOf(block) > eraOf(w.latest) || eraOf(block) == eraOf(w.latest) && block.Header().Height > w.latest.Header().Height {
		w.latest, w.still = block, 0
	}
	w.asOf = began
	return w.latest, nil
}

// awaitLook returns once the nodes have lately had their chance to answer. That is not so after a start or a pause.
func (w *watch) awaitLook(ctx context.Context) error {
	for !w.hasTriedLately() {
		select {
		case <-w.joinLook(context.WithoutCancel(ctx)): // It may fail, since the archive serves with every node down.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (w *watch) hasTriedLately() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.triedAt) < lookLasts
}

// joinLook begins a look unless one is under way.
func (w *watch) joinLook(ctx context.Context) <-chan singleflight.Result {
	return w.looks.DoChan("", func() (any, error) { return w.look(ctx) })
}

func eraOf(b chain.Certified) chain.Era { return b.Certificate().Era }

// noteCommitted takes a repeat's height too, which may be old.
func (w *watch) noteCommitted(height uint64) {
	era := w.client.Era()
	w.mu.Lock()
	defer w.mu.Unlock()
	if era > w.postEra || height > w.posted {
		w.posted, w.postEra = height, era
	}
}

func (w *watch) lastPosted() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.posted
}

// fresh returns a block that was the latest at most two intervals ago. It looks again if that is before the last post's, or before an order.
func (w *watch) fresh(ctx context.Context) (chain.Certified, error) {
	w.mu.Lock()
	latest, age, posted := w.latest, time.Since(w.asOf), w.posted
	w.mu.Unlock()
	if age < 2*w.interval && latest.Header().Height >= posted && eraOf(latest) >= w.client.Era() {
		return latest, nil
	}
	return w.look(ctx)
}

// last returns the height and the era of the newest block that it has seen, or zeros.
func (w *watch) last() (uint64, chain.Era) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.latest.IsZero() {
		return 0, 0
	}
	return w.latest.Header().Height, eraOf(w.latest)
}

// due returns a height that an archive should have by now.
func (w *watch) due() uint64 {
	height, _ := w.last() // An order may have lowered it.
	w.mu.Lock()
	defer w.mu.Unlock()
	return min(w.seen[0], height)
}

// stalledFor is zero until more time has passed than a lost round and a slow look explain.
func (w *watch) stalledFor() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.still <= lookTimeout+2*w.interval {
		return 0
	}
	return w.still
}

func (w *watch) isMoving() bool {
	height, _ := w.last()
	return height > 0 && w.stalledFor() == 0
}

// isFarBelow reports whether a recent look has shown the chain so far below a height that no node need be asked for it.
func (w *watch) isFarBelow(height uint64) bool {
	last, _ := w.last()
	w.mu.Lock()
	defer w.mu.Unlock()
	return last > 0 && time.Since(w.asOf) < lookTimeout+2*w.interval && height > last+farBlocks+uint64(time.Minute/w.interval)
}

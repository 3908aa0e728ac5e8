package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// lookAfter is how long a request waits before the client looks at the nodes' statuses. Many healthy posts take longer,
	// but a post that is hedged must still wait for a block, and both together may cost 3 s at most.
	lookAfter = 500 * time.Millisecond
	// A node is asked for its status four times in the time that a request has waited, within these limits.
	firstLookEvery, lastLookEvery = 250 * time.Millisecond, time.Second
	// silentAfter is how long a status may take, and lookTimeout when it is asked for again.
	silentAfter, lookTimeout = 750 * time.Millisecond, 2 * time.Second
	// laggingAfter is how long after another node one may commit a block. Healthy nodes on different continents differ by about 300 ms.
	laggingAfter = 450 * time.Millisecond
	// unservedAfter is how much longer than a healthy chain needs a node may go without saving any of a client's waiting posts.
	// A flood delays a post that is within its share by less, and so does a lost round.
	unservedAfter = 5 * time.Second
	// A transfer that still moves after crawlsAfter shows a slow link, or a node that drips. That counts for crawlMemory.
	crawlsAfter, crawlMemory = 500 * time.Millisecond, 1500 * time.Millisecond
	// ownLinkEvery is how often an attempt is repeated while transfers to several nodes crawl, which points to the client's own link.
	// It is the time that a node allows for a body, so that no body has to share the link with a second copy.
	ownLinkEvery = 20 * time.Second
	// rivals is how many answering nodes a slow one is compared with.
	rivals = 2
)

// watch is what the nodes have lately said of themselves. All of a client's
// calls share it, so a thousand waiting posts cause no more requests than one.
//
// Nothing in it is verified. It decides when one more node is asked, and when a frozen one is no longer waited for.
type watch struct {
	looking errand // One call times a look that another has begun.

	mu        sync.Mutex
	sightings []sighting // by node
	saved     [][]saving // by node, the last one and those of the few seconds before it
	crawlers  []int      // by node, how many attempts have crawled and are not over
	crawledAt time.Time  // when a transfer last moved that had been going on for crawlsAfter
	copies    [loads]copies
	racedAt   time.Time
	races     int
}

// saving is a post that a node has given receipts for.
type saving struct{ began, ended time.Time }

type sighting struct {
	status  Status
	failed  bool      // the last look got no status
	asked   time.Time // when that look began
	pending time.Time // when the look that is under way began, or zero
}

// answers reports whether the status is recent.
func (s sighting) answers() bool { return !s.failed && s.isRecent() && !s.isLate() }

// silent reports whether the node has just failed to give one.
func (s sighting) silent() bool { return s.failed && s.isRecent() || s.isLate() }

func (s sighting) isRecent() bool { return time.Since(s.asked) < lookTimeout+lastLookEvery }

func (s sighting) isLate() bool { return !s.pending.IsZero() && time.Since(s.pending) > silentAfter }

// look returns what is known of a node, and has that renewed in the background if it is older than every.
func (c *Client) look(ctx context.Context, node int, every time.Duration) sighting {
	w := &c.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	s := &w.sightings[node]
	if s.pending.IsZero() && time.Since(s.asked) >= every {
		s.pending = time.Now()
		go func() {
			bounded, cancel := context.WithTimeout(ctx, lookTimeout)
			defer cancel()
			status, err := c.nodes[node].Status(bounded)
			w.mu.Lock()
			defer w.mu.Unlock()
			switch {
			case ctx.Err() != nil: // The calls have ended, which says nothing of the node.
				s.pending = time.Time{}
			case errors.Is(err, ErrOverloaded): // Nor does a limit on our reads.
				*s = sighting{asked: s.pending}
			default:
				*s = sighting{status: status, failed: err != nil, asked: s.pending}
			}
		}()
	}
	return *s
}

// wait is the time that one attempt has taken so far, and what the chain has done meanwhile.
type wait struct {
	node      int
	began     time.Time
	preferred int  // the client's node at that time
	first     mark // the first height that another node showed
	ahead     mark // one that another node had when this one did not
	lagging   bool // its node has been seen to lack that height for too long
	transfer  transfer
}

func (c *Client) newWait(node int) *wait {
	return &wait{node: node, preferred: int(c.preferred.Load()), began: time.Now(), transfer: transfer{watch: &c.watch, node: node}}
}

type mark struct {
	height uint64
	at     time.Time
}

// betterNode returns another node, once there is evidence that it would serve a request sooner. blobs is zero for a read.
//
// A long wait alone is no evidence against a node that is saving other posts of ours. If the chain is slow or has a backlog
// then every post waits, and sending each to more nodes would multiply the load just when it can least be carried.
func (c *Client) betterNode(ctx context.Context, w *wait, blobs int) (better int, ok bool) {
	waited := time.Since(w.began)
	if waited < lookAfter || c.nodesFor(blobs) == 1 {
		return 0, false
	}
	if blobs == 0 && waited >= c.hedgeAfter {
		return (w.node + 1) % len(c.nodes), c.mayHedge(w, crawlMemory)
	}
	every := min(max(waited/4, firstLookEvery), lastLookEvery)
	own := c.look(ctx, w.node, every)
	better, rival := c.bestRival(ctx, w.node, c.nodesFor(blobs), every)
	if !rival.answers() {
		return 0, false
	}
	if w.lagging = own.answers() && w.lags(own, rival); own.silent() || w.lagging {
		return better, c.mayHedge(w, crawlMemory)
	}
	// The end of an upload waits unseen in the socket, and only then does the post begin to wait for a block.
	return better, (c.passesOver(w, rival.status, blobs) || c.savesNothing(w)) && c.mayHedge(w, c.hedgeAfter+unservedAfter)
}

// isFrozen reports whether a node has neither moved an attempt's bytes lately, nor given its status.
func (c *Client) isFrozen(ctx context.Context, w *wait) bool {
	return time.Since(w.began) >= lookAfter && c.look(ctx, w.node, firstLookEvery).silent() && !w.transfer.isCrawling()
}

// noteSaved records that an attempt has got its receipts.
func (c *Client) noteSaved(w *wait) {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	recent := slices.DeleteFunc(c.watch.saved[w.node], func(s saving) bool { return time.Since(s.ended) >= c.hedgeAfter+unservedAfter })
	c.watch.saved[w.node] = append(recent, saving{w.began, time.Now()})
}

// hasSaved reports whether a node has ever given this client receipts.
func (c *Client) hasSaved(node int) bool {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	return len(c.watch.saved[node]) > 0
}

// hasSavedWithin reports whether a node has given this client receipts in the last so much time.
func (c *Client) hasSavedWithin(node int, d time.Duration) bool {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	saved := c.watch.saved[node]
	return len(saved) > 0 && time.Since(saved[len(saved)-1].ended) <= d
}

// savesNothing reports whether the node has long saved neither this post nor any that was ahead of it. That
// rests on no status, so it also holds against a Byzantine node that keeps the blocks full, or whose friend says that they are.
// A post that came more than a block later does not count: it shows no backlog, but that this one was passed over.
func (c *Client) savesNothing(w *wait) bool {
	c.watch.mu.Lock()
	defer c.watch.mu.Unlock()
	patience := c.hedgeAfter + unservedAfter
	return time.Since(w.began) >= patience && !slices.ContainsFunc(c.watch.saved[w.node], func(s saving) bool {
		return time.Since(s.ended) < patience && s.began.Sub(w.began) <= c.genesis.BlockInterval.Duration
	})
}

// bestRival returns the one with the highest chain among the next few nodes that are not silent, of so many.
func (c *Client) bestRival(ctx context.Context, node, nodes int, every time.Duration) (best int, seen sighting) {
	for i, left := 1, rivals; i < nodes && left > 0; i++ {
		other := (node + i) % nodes
		s := c.look(ctx, other, every)
		if !s.silent() {
			left--
		}
		if s.answers() && (!seen.answers() || s.status.Height > seen.status.Height) {
			best, seen = other, s
		}
	}
	return best, seen
}

// lags reports whether the node still lacks a block that a rival had a while ago.
func (w *wait) lags(own, rival sighting) bool {
	if own.status.State == "" {
		return false // Its answer was a refusal.
	}
	if own.status.Height >= w.ahead.height {
		w.ahead = mark{rival.status.Height, time.Now()}
	}
	return own.asked.Sub(w.ahead.at) >= laggingAfter
}

// passesOver reports whether the chain has kept its pace and has room for a post, and yet has not taken it. Its node may be withholding it, or be mute.
// All of that wait is lost, and a failed node may cost less than 3 s. So a node that is saving no other post either gets one block less.
func (c *Client) passesOver(w *wait, rival Status, blobs int) bool {
	if w.first.at.IsZero() {
		w.first = mark{rival.Height, time.Now()}
	}
	interval := c.genesis.BlockInterval.Duration
	patience, blocks := c.hedgeAfter, uint64(2)
	if !c.hasSavedWithin(w.node, interval) {
		patience, blocks = patience-interval, 1
	}
	due := uint64(time.Since(w.first.at) / interval)
	return time.Since(w.began) >= patience && rival.Height >= w.first.height+max(blocks, due) && rival.Blobs+blobs <= c.genesis.CharterInForce().MaxBlobs
}

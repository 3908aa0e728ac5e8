package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// rollup posts at even gaps, slower than its share. So every post of it is within its share.
// After any error its client waits a second, signs the same blob again and posts it again, as docs/api.md tells it to.
type rollup struct {
	*crowd
	key     chain.PrivateKey
	name    chain.Namespace
	size    int // of its blobs, if they are not to be tiny
	posts   []*rollupPost
	waiting int
}

type rollupPost struct {
	signedPost
	first, saved time.Duration
	height       uint64
	refused      []time.Duration // when it got 429
	pending      *process        // that has its present try
	try          func()
}

func newRollup(c *crowd, key chain.PrivateKey, name chain.Namespace) *rollup {
	r := &rollup{crowd: c, key: key, name: name}
	c.world.every(c.dice, 100*time.Millisecond, func() bool { // A process that ends closes its connections.
		for _, p := range r.posts {
			if p.pending != nil && p.pending.dead {
				p.pending = nil
				c.world.after(time.Second, p.try)
			}
		}
		return true
	})
	return r
}

// postSteadily posts until the crowd's time is up. entry is asked for each try, with the number of the post.
func (r *rollup) postSteadily(gap time.Duration, entry func(post int) *node) {
	if w := r.world; w.now < r.until {
		r.post(entry)
		w.after(gap, func() { r.postSteadily(gap, entry) })
	}
}

func (r *rollup) post(entry func(post int) *node) {
	w, number := r.world, len(r.posts)
	signed, _ := r.sign(r.key, r.name)
	if r.size > 0 {
		signed.blobs = []chain.Blob{must(chain.NewBlob(w.fate.bytes(r.size)))}
		signed.Refs = pool.Refs(r.name, signed.blobs)
	}
	p := &rollupPost{signedPost: signed, first: w.now}
	r.posts, r.waiting = append(r.posts, p), r.waiting+1
	p.try = func() {
		n := entry(number)
		if !n.up() {
			w.after(time.Second, p.try)
			return
		}
		tip, _ := w.witness.anchor(w.witness.height)
		p.SignedPost, p.pending = w.chain.SignPost(r.key, nil, p.Refs, tip.Elapsed), n.process
		at, verified := n.process, must(w.chain.VerifyPost(p.SignedPost))
		at.do(func() {
			at.replica.Submit(pool.SignedRequest(verified, p.blobs), func(receipts []chain.Receipt, err error) {
				if at.dead {
					return
				}
				if p.pending = nil; err == nil {
					p.saved, p.height, r.waiting = w.now, receipts[0].Height, r.waiting-1
					return
				}
				if errors.Is(err, replica.ErrOverloaded) && at.replica.Status().CannotCommit == "" { // Otherwise the API says 503.
					p.refused = append(p.refused, w.now)
				}
				w.after(time.Second, p.try)
			})
		})
	}
	p.try()
}

type passes struct {
	posts, breached, worst, refusals int
	longest                          time.Duration
}

func (v passes) String() string {
	return fmt.Sprintf("%d of %d posts were passed over by more than three honest blocks (at most %d); %d answers were 429; the longest wait on a timely network was %v",
		v.breached, v.posts, v.worst, v.refusals, v.longest.Round(100*time.Millisecond))
}

// promised judges a rollup that keeps within its share, as docs/promises.md does. Each of the floods is what one
// registered writer has posted to one honest node. Every other registered namespace keeps within its share.
func (r *rollup) promised(timely time.Duration, floods ...*rollup) (v passes) {
	w := r.world
	registry, zero := w.running()[0].process.replica.Status().Registry, chain.TimeOf(w.clock().Add(-w.now))
	sealed := func(height uint64) time.Duration { return w.witness.headers[height].Time.Sub(zero) }
	share := func(ns chain.Namespace) (chain.Namespace, chain.Rate) {
		if registration, registered := registry.Lookup(ns); registered {
			return ns, registration.Share
		}
		return "", w.chain.CommonsShare(registry)
	}
	// owed is how long a share takes to earn the blobs that were posted by some time and are unsaved 2 s later, less two full blocks.
	owed := func(l *rollup, by time.Duration) time.Duration {
		_, rate := share(l.name)
		blobs := -2 * w.maxBlobs
		for _, p := range l.posts {
			if p.first <= by && (p.height == 0 || sealed(p.height) > by+2*time.Second) {
				blobs += len(p.blobs)
			}
		}
		return time.Duration(blobs) * rate.Period()
	}
	for _, p := range r.posts {
		if p.height != 0 && p.saved < timely {
			continue
		}
		from, end, saved := max(p.first, timely), p.height, p.saved
		if end == 0 {
			end, saved = w.witness.height+1, w.now
		}
		start, mayDrawAhead := from+2*time.Second, map[chain.Namespace]bool{}
		for _, f := range floods {
			may, seen := mayDrawAhead[f.name]
			mayDrawAhead[f.name] = (may || !seen) && owed(f, from) <= min(5*time.Minute, start)
		}
		// A bucket is kept as the time at which it is full again. The deep ones hold five minutes more, but not at first.
		fullAt, deep, paidAt, passedBy := map[chain.Namespace]time.Duration{}, map[chain.Namespace]time.Duration{}, time.Duration(0), []uint64{}
		for height := uint64(1); height < end; height++ {
			h, at := w.witness.headers[height], sealed(height)
			if at > start && paidAt == 0 { // when the rollup's bucket will have paid for all that is waiting
				paidAt = max(start, fullAt[r.name]) + owed(r, from)
			}
			slots := w.maxBlobs - len(h.Blobs)
			for _, ref := range slices.DeleteFunc(slices.Clone(h.Blobs), chain.BlobRef.IsDocument) {
				name, rate := share(ref.Namespace)
				if rate == 0 {
					slots++
					continue
				}
				// As in package audit, the others' buckets hold three blocks, since a batch may overdraw one.
				until, depth := at, rate.Period()*time.Duration(3*w.maxBlobs)
				if name == r.name {
					depth = rate.Period() * time.Duration(2*w.maxBlobs)
				}
				if next := max(deep[name], at-5*time.Minute) + rate.Period(); next-at <= depth {
					if deep[name] = next; mayDrawAhead[name] {
						until = max(at, paidAt)
					}
				}
				if next := max(fullAt[name], at) + rate.Period(); next-until <= depth {
					fullAt[name] = next
				} else if _, floods := mayDrawAhead[name]; floods || name == "" {
					slots++
				}
			}
			if at > start && slots >= len(p.blobs) && w.nodes[h.Proposer].liar == nil {
				passedBy = append(passedBy, height)
			}
		}
		if v.posts++; len(passedBy) > 3 {
			v.breached++
		}
		if v.longest = max(v.longest, saved-from); len(passedBy) > v.worst {
			v.worst = len(passedBy)
		}
		for _, at := range p.refused {
			if at >= timely {
				v.refusals++
			}
		}
	}
	return v
}

func (v passes) check(t *testing.T) {
	t.Helper()
	if t.Log(v); v.breached+v.refusals > 0 {
		t.Fail()
	}
}

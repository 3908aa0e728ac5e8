// Package queue answers which posts go into the next blocks.
//
// Every validator hears every offer, so they all keep nearly the same queue
// without agreeing on it. An origin spreads a post's bytes when it nears the
// front, and whoever proposes takes from the front. Under any load the network
// so carries just the blobs that are about to be committed.
package queue

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Lengths in blocks' worth of blobs.
const (
	frontBlocks = 3 // are spread ahead of their block
	// FIFOBlocks is the backlog up to which the oldest goes first, which gives the best p99.
	FIFOBlocks = 4
)

// Entry is the uncommitted blobs of one post, which must share a block.
type Entry struct {
	Post    chain.VerifiedPost // it covers Refs, and perhaps blobs that are committed
	Refs    []chain.BlobRef
	Origins []int // the validators that offered it

	since     time.Time
	frontFrom time.Time // when it came to the front without its bytes, or zero

	// What sorts a long queue.
	place, arrival int
	turn           time.Time
}

// Namespace returns the namespace of the entry's blobs.
func (e *Entry) Namespace() chain.Namespace { return e.Refs[0].Namespace }

// Since returns when the entry was first offered.
func (e *Entry) Since() time.Time { return e.since }

// Queue is one validator's view of the posts that wait.
type Queue struct {
	genesis    *chain.Genesis
	holds      func(chain.BlobRef) bool
	entries    []*Entry // oldest first
	byTurns    []*Entry // the order of a long queue; nil after a change
	load       Load
	served     map[chain.Namespace]time.Time // when last, as far back as memory
	offered    []int                         // blobs, by origin
	distrusted []time.Time                   // until when, by origin
}

// New returns an empty queue. holds reports whether a blob's bytes are at hand.
func New(g *chain.Genesis, holds func(chain.BlobRef) bool) *Queue {
	n := len(g.Validators)
	return &Queue{
		genesis: g, holds: holds, load: NewLoad(g),
		served: map[chain.Namespace]time.Time{}, offered: make([]int, n), distrusted: make([]time.Time, n),
	}
}

// Blobs returns the backlog.
func (q *Queue) Blobs() int { return q.load.Total() }

// Admits reports whether an origin should take on more blobs of a namespace.
func (q *Queue) Admits(ns chain.Namespace, blobs int, now time.Time) bool {
	return q.load.Fair(ns, blobs) || q.credible(now).Fair(ns, blobs)
}

// AdmitsForwarded is [Queue.Admits] for blobs that a follower has already taken on.
func (q *Queue) AdmitsForwarded(ns chain.Namespace, blobs int, now time.Time) bool {
	return q.load.FairForwarded(ns, blobs) || q.credible(now).FairForwarded(ns, blobs)
}

// Waiting returns the report for an [Outlook]: nothing while the queue is short,
// and otherwise the namespaces that have the most in it.
func (q *Queue) Waiting(now time.Time) (waiting []wire.Waiting) {
	if q.Blobs() <= FIFOBlocks*q.genesis.MaxBlobs {
		return nil
	}
	blobs := q.credible(now).blobs
	for _, ns := range slices.Sorted(maps.Keys(blobs)) {
		waiting = append(waiting, wire.Waiting{Namespace: ns, Blobs: blobs[ns]})
	}
	slices.SortStableFunc(waiting, func(a, b wire.Waiting) int { return b.Blobs - a.Blobs })
	return waiting[:min(len(waiting), wire.MaxWaiting)]
}

// credible returns the load without the offers whose bytes are not expected.
// If those counted, one liar could fill the queue for good.
func (q *Queue) credible(now time.Time) *Load {
	credible := NewLoad(q.genesis)
	for _, e := range q.entries {
		if q.trusts(e, now) || q.Held(e) {
			credible.Add(e.Namespace(), len(e.Refs))
		}
	}
	return &credible
}

// Add queues an origin's offer of the uncommitted blobs of a post, and returns their entry, or nil if there
// is no room. If the same blobs are queued already, their entry keeps its place and its signature.
func (q *Queue) Add(origin int, post chain.VerifiedPost, refs []chain.BlobRef, now time.Time) *Entry {
	// An honest origin's pool keeps it below this; the slack is for our own lag.
	if q.offered[origin]+len(refs) > 2*q.load.Limit() {
		return nil
	}
	i := slices.IndexFunc(q.entries, func(e *Entry) bool { return slices.Equal(e.Refs, refs) })
	if i < 0 {
		i, q.byTurns = len(q.entries), nil
		q.entries = append(q.entries, &Entry{Post: post, Refs: slices.Clone(refs), since: now})
		q.load.Add(refs[0].Namespace, len(refs))
	}
	if e := q.entries[i]; !slices.Contains(e.Origins, origin) {
		e.Origins = append(e.Origins, origin)
		q.offered[origin] += len(refs)
	}
	return q.entries[i]
}

// Commit removes the blobs of a committed block.
func (q *Queue) Commit(committed []chain.BlobRef, now time.Time) {
	maps.DeleteFunc(q.served, func(_ chain.Namespace, at time.Time) bool { return now.Sub(at) > q.memory() })
	for _, ref := range committed {
		q.served[ref.Namespace] = now
	}
	for _, e := range q.entries {
		q.drop(e, func(ref chain.BlobRef) bool { return slices.ContainsFunc(committed, ref.Repeats) })
	}
	q.compact()
}

// Forget withdraws the offers of an origin that is gone, except those whose
// bytes are here: they can still be proposed.
func (q *Queue) Forget(origin int) {
	for _, e := range q.entries {
		if i := slices.Index(e.Origins, origin); i >= 0 && !q.Held(e) {
			e.Origins = slices.Delete(e.Origins, i, i+1)
			q.offered[origin] -= len(e.Refs)
			q.drop(e, func(chain.BlobRef) bool { return len(e.Origins) == 0 })
		}
	}
	q.compact()
}

// Drop removes the entries that no block can carry as things are. An origin that still wants one committed offers it again.
func (q *Queue) Drop(void func(*Entry) bool) {
	if !slices.ContainsFunc(q.entries, void) {
		return
	}
	for _, e := range q.entries {
		if void(e) {
			q.drop(e, func(chain.BlobRef) bool { return true })
		}
	}
	q.compact()
}

func (q *Queue) drop(e *Entry, gone func(chain.BlobRef) bool) {
	ns, before := e.Namespace(), len(e.Refs)
	e.Refs = slices.DeleteFunc(slices.Clone(e.Refs), gone)
	q.load.Add(ns, len(e.Refs)-before)
	for _, origin := range e.Origins {
		q.offered[origin] += len(e.Refs) - before
	}
}

func (q *Queue) compact() {
	q.entries = slices.DeleteFunc(q.entries, func(e *Entry) bool { return len(e.Refs) == 0 })
	q.byTurns = nil
}

// Held reports whether all of an entry's bytes are at hand.
func (q *Queue) Held(e *Entry) bool {
	return !slices.ContainsFunc(e.Refs, func(ref chain.BlobRef) bool { return !q.holds(ref) })
}

// Order returns every entry, the next to be served first.
func (q *Queue) Order() []*Entry {
	if q.Blobs() <= FIFOBlocks*q.genesis.MaxBlobs {
		return q.entries
	}
	if q.byTurns != nil {
		return q.byTurns
	}
	// Namespaces take turns, the one that was served longest ago first. So one that
	// posts less than its share goes ahead of any number that flood.
	ahead := map[chain.Namespace]int{}
	for i, e := range q.entries {
		e.place, e.turn, e.arrival = ahead[e.Namespace()], q.turn(e), i
		ahead[e.Namespace()] += len(e.Refs)
	}
	q.byTurns = slices.Clone(q.entries)
	slices.SortFunc(q.byTurns, func(a, b *Entry) int {
		if a.place != b.place {
			return a.place - b.place
		}
		return cmp.Or(a.turn.Compare(b.turn), a.arrival-b.arrival)
	})
	return q.byTurns
}

// turn returns when an entry's namespace was last served. A new name gets only
// a bounded head start, so that a stream of them starves nobody.
func (q *Queue) turn(e *Entry) time.Time {
	if at, ok := q.served[e.Namespace()]; ok {
		return at
	}
	return e.since.Add(-q.memory())
}

// memory is as long as a full queue takes.
func (q *Queue) memory() time.Duration { return sharedBlocks * q.genesis.BlockInterval.Duration }

// Front returns the entries whose bytes should be at every validator by now.
// One that lacks its bytes has a place there only while an origin of it is trusted.
func (q *Queue) Front(now time.Time) (front []*Entry) {
	room := frontBlocks * q.genesis.MaxBlobs
	for _, e := range q.Order() {
		if room <= 0 {
			break
		}
		if q.trusts(e, now) || q.Held(e) {
			front = append(front, e)
			room -= len(e.Refs)
		}
	}
	return front
}

// ExpireOffers distrusts the origins of the entries that have stood at the front
// for too long without their bytes, so that such offers cannot block it. It must be called regularly.
func (q *Queue) ExpireOffers(now time.Time) {
	room := frontBlocks * q.genesis.MaxBlobs
	for _, e := range q.Order() {
		if room <= 0 {
			e.frontFrom = time.Time{}
		} else if q.Held(e) || q.awaits(e, now) {
			room -= len(e.Refs)
		}
	}
}

// awaits reports whether an entry that lacks bytes may keep a place at the front.
func (q *Queue) awaits(e *Entry, now time.Time) bool {
	if e.frontFrom.IsZero() {
		e.frontFrom = now
	}
	if now.Sub(e.frontFrom) > timing.OfferBytesWait {
		for _, origin := range e.Origins {
			q.distrusted[origin] = now.Add(timing.OriginDistrust)
		}
	}
	return q.trusts(e, now)
}

func (q *Queue) trusts(e *Entry, now time.Time) bool {
	return slices.ContainsFunc(e.Origins, func(origin int) bool { return !now.Before(q.distrusted[origin]) })
}

// Since returns when the foremost post was offered, if there is one.
func (q *Queue) Since() (time.Time, bool) {
	if order := q.Order(); len(order) > 0 {
		return order[0].since, true
	}
	return time.Time{}, false
}

// Pick returns the blobs to add to a stream that already names some: those of
// the foremost entries that are usable and held, and that fit whole.
func (q *Queue) Pick(taken []chain.BlobRef, usable func(*Entry) bool) []chain.BlobRef {
	if len(taken) == q.genesis.MaxBlobs {
		return nil
	}
	all := slices.Clone(taken)
	for _, e := range q.Order() {
		repeats := func(ref chain.BlobRef) bool { return slices.ContainsFunc(all, ref.Repeats) }
		if len(all)+len(e.Refs) <= q.genesis.MaxBlobs && !slices.ContainsFunc(e.Refs, repeats) && usable(e) && q.Held(e) {
			all = append(all, e.Refs...)
		}
	}
	return all[len(taken):]
}

// ID names a post by its blobs, in order.
func ID(refs []chain.BlobRef) chain.Hash {
	b := []byte("barge/1/post\x00")
	for _, ref := range refs {
		b = ref.Append(b)
	}
	return chain.Sum(b)
}

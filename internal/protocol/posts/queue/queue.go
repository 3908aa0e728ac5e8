// Package queue answers which posts go into the next blocks, and who has room for more.
//
// Every validator hears every offer, so they all keep nearly the same queue
// without agreeing on it. An origin spreads a post's bytes when it nears the
// front, and whoever proposes takes from the front. Under any load the network
// so carries just the blobs that are about to be committed.
//
//	account.go  whose post it is, and what is left of each share
//	order.go    the order of the queue
//	front.go    what is spread, and offers that bring no bytes
//	load.go     room, in the queue and in pools
//	outlook.go  what a follower knows of that
package queue

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// offeredBlocks is the most excess that one origin may have offered. An honest
// origin's pool keeps it well below this; the rest is for our own lag.
const offeredBlocks = 48

// Entry is the uncommitted blobs of one post, which must share a block.
type Entry struct {
	Post    chain.VerifiedPost // it covers Refs, and perhaps blobs that are committed
	Refs    []chain.BlobRef
	Origins []int // the validators that offered it

	account Account
	since   time.Time
	// counts means that it has a place in the order and takes room. It does if its bytes are expected and it fits.
	counts bool
	standing

	// What [Queue.arrange] has found.
	place int
	turn  float64
	spare bool
	// entitled is the number of the arrangement since which it has been within its share, or zero.
	entitled int
}

// standing is how an entry has fared near the front.
type standing struct {
	held    bool          // as of the last review
	awaited time.Duration // at the front, without its bytes
	blamed  int           // the origin that was last trusted to bring them
	idle    time.Duration // with its bytes, and with few others' ahead of it
	passes  int           // blocks that have passed over it
}

// Namespace returns the namespace of the entry's blobs.
func (e *Entry) Namespace() chain.Namespace { return e.Refs[0].Namespace }

// ID names the post that the entry's blobs make.
func (e *Entry) ID() chain.Hash { return ID(e.Post.Author(), e.Refs) }

// Since returns when the entry was first offered.
func (e *Entry) Since() time.Time { return e.since }

// Spare reports whether an entry of [Queue.Order] is beyond its share, and so waits for a slot that is left over.
func (e *Entry) Spare() bool { return e.spare }

// Queue is one validator's view of the posts that wait.
type Queue struct {
	genesis *chain.Genesis
	shares  *Shares
	holds   func(chain.BlobRef) bool
	served  served // in the commons

	entries  []*Entry // oldest first
	byBlob   map[chain.Hash][]*Entry
	order    []*Entry // nil after a change
	load     *Load    // of the entries that count
	full     map[Account]bool
	origins  []origin
	reviewed time.Time
	arranged int // counts the calls of arrange
}

// origin is what is known of one validator's offers. It belongs to the key, and outlasts any session.
type origin struct {
	load       *Load // nil while it has offered nothing
	distrusted time.Time
}

// New returns an empty queue. holds reports whether a blob's bytes are at hand.
func New(shares *Shares, holds func(chain.BlobRef) bool) *Queue {
	g := shares.genesis
	q := &Queue{genesis: g, shares: shares, holds: holds, served: served{}, origins: make([]origin, len(g.Validators))}
	q.recount()
	return q
}

// IsEmpty reports whether there is no entry at all.
func (q *Queue) IsEmpty() bool { return len(q.entries) == 0 }

// Blobs returns the backlog.
func (q *Queue) Blobs() (blobs int) {
	for _, count := range q.load.blobs {
		blobs += count
	}
	return blobs
}

// Fits reports whether an origin should take on more blobs of an account.
func (q *Queue) Fits(a Account, blobs int, leeway Leeway) bool { return q.load.Fits(a, blobs, leeway) }

// fits reports whether there is room for an entry to count. The load only grows until the next recount, so a refusal stands until then.
func (q *Queue) fits(e *Entry) bool {
	if !q.full[e.account] && !q.Fits(e.account, len(e.Refs), offered) {
		q.full[e.account] = true
	}
	return !q.full[e.account]
}

// Waiting returns the report for an [Outlook]: nothing while the queue is short,
// and otherwise the accounts that have the most excess in it.
func (q *Queue) Waiting() (waiting []wire.Waiting) {
	if q.load.Excess() <= FIFOBlocks*q.genesis.MaxBlobs {
		return nil
	}
	for a := range q.load.excess {
		waiting = append(waiting, a.report(q.load.blobs[a]))
	}
	slices.SortFunc(waiting, func(a, b wire.Waiting) int {
		return cmp.Or(b.Blobs-a.Blobs, cmp.Compare(a.Namespace, b.Namespace), bytes.Compare(a.Author[:], b.Author[:]))
	})
	return waiting[:min(len(waiting), wire.MaxWaiting)]
}

// Find returns the entries that begin with a blob.
func (q *Queue) Find(first chain.BlobRef) []*Entry {
	return slices.DeleteFunc(slices.Clone(q.Holding(first.Commitment)), func(e *Entry) bool { return e.Refs[0] != first })
}

// Holding returns the entries that have a blob.
func (q *Queue) Holding(commitment chain.Hash) []*Entry { return q.byBlob[commitment] }

func (q *Queue) index(e *Entry) {
	for _, ref := range e.Refs {
		q.byBlob[ref.Commitment] = append(q.byBlob[ref.Commitment], e)
	}
}

func (q *Queue) offeredBy(origin int) *Load {
	if q.origins[origin].load == nil {
		q.origins[origin].load = NewLoad(q.genesis, q.shares.registry())
	}
	return q.origins[origin].load
}

// Add queues an origin's offer of the uncommitted blobs of a post, and returns their entry, or nil if the origin has
// offered too much. If the account has the same blobs queued already, their entry keeps its place and its signature.
// added is false if this origin has offered them before.
func (q *Queue) Add(origin int, post chain.VerifiedPost, refs []chain.BlobRef, now time.Time) (e *Entry, added bool) {
	a := AccountOf(q.shares.registry(), refs[0].Namespace, post.Author())
	e = &Entry{Post: post, Refs: slices.Clone(refs), account: a, since: now}
	same := q.Find(refs[0])
	i := slices.IndexFunc(same, func(other *Entry) bool { return other.account == a && slices.Equal(other.Refs, refs) })
	if i >= 0 {
		e = same[i]
	}
	switch {
	case slices.Contains(e.Origins, origin):
		return e, false
	case !q.offeredBy(origin).Reserves(a, len(refs)) && q.offeredBy(origin).Excess()+len(refs) > offeredBlocks*q.genesis.MaxBlobs:
		return nil, false
	case i < 0:
		e.blamed = origin
		q.entries = append(q.entries, e)
		q.index(e)
	}
	e.Origins, e.held = append(e.Origins, origin), q.Held(e)
	q.offeredBy(origin).Add(a, len(refs))
	if !e.counts {
		q.count(e)
	}
	return e, true
}

func (q *Queue) count(e *Entry) {
	if e.counts = q.expects(e) && q.fits(e); e.counts {
		q.load.Add(e.account, len(e.Refs))
		q.order = nil
	}
}

// recount rebuilds all that follows from the entries and the registry.
func (q *Queue) recount() {
	q.entries = slices.DeleteFunc(q.entries, func(e *Entry) bool { return len(e.Refs) == 0 })
	q.byBlob, q.load, q.order = map[chain.Hash][]*Entry{}, NewLoad(q.genesis, q.shares.registry()), nil
	q.full = map[Account]bool{}
	for i := range q.origins {
		q.origins[i].load = nil
	}
	for _, e := range q.entries {
		e.account = AccountOf(q.shares.registry(), e.Namespace(), e.Post.Author())
		q.index(e)
		for _, origin := range e.Origins {
			q.offeredBy(origin).Add(e.account, len(e.Refs))
		}
		if e.counts = false; e.awaited > 0 && !q.expects(e) {
			q.writeOff(e)
		}
		q.count(e)
	}
}

// Commit removes the blobs of a committed block, which must have been charged to the shares.
func (q *Queue) Commit(committed []chain.BlobRef, now time.Time) {
	q.notePasses(committed, now)
	q.served.fade()
	for _, e := range q.entries {
		gone := func(ref chain.BlobRef) bool { return slices.ContainsFunc(committed, ref.Repeats) }
		if slices.ContainsFunc(e.Refs, gone) {
			left := slices.DeleteFunc(slices.Clone(e.Refs), gone)
			q.served.note(e, len(e.Refs)-len(left))
			e.Refs = left
		}
	}
	q.recount()
}

// Drop removes the entries that meet a condition. An origin that still wants one committed offers it again.
func (q *Queue) Drop(unwanted func(*Entry) bool) {
	dropped := false
	for _, e := range q.entries {
		if unwanted(e) {
			q.writeOff(e)
			e.Refs, dropped = nil, true
		}
	}
	if dropped {
		q.recount()
	}
}

// Held reports whether all of an entry's bytes are at hand.
func (q *Queue) Held(e *Entry) bool {
	return !slices.ContainsFunc(e.Refs, func(ref chain.BlobRef) bool { return !q.holds(ref) })
}

// Order returns the entries that count, the next to be committed first.
func (q *Queue) Order() []*Entry {
	if q.order == nil {
		q.order = q.arrange(slices.DeleteFunc(slices.Clone(q.entries), func(e *Entry) bool { return !e.counts }))
	}
	return q.order
}

// All returns every entry, the one whose bytes are most worth keeping first. Those of
// registered namespaces come before any that waits for a spare slot, even if they do not count yet.
func (q *Queue) All() []*Entry {
	var registered, commons []*Entry
	for _, e := range q.entries {
		switch {
		case e.counts:
		case e.account.InCommons():
			commons = append(commons, e)
		default:
			registered = append(registered, e)
		}
	}
	order := q.Order()
	within := slices.IndexFunc(order, (*Entry).Spare)
	if within < 0 {
		within = len(order)
	}
	return slices.Concat(order[:within], registered, order[within:], commons)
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

// ID names a post by its author and its blobs, in order. Any member can sign another's bytes in the commons, and
// that is a different post: it waits for its own author's turn, so it must never stand in for the first one.
// A change to the registry has no owner, so it has the same name whoever has signed it.
func ID(author chain.PublicKey, refs []chain.BlobRef) chain.Hash {
	if refs[0].IsRegistry() {
		author = chain.PublicKey{}
	}
	b := append([]byte("barge/1/post\x00"), author[:]...)
	for _, ref := range refs {
		b = ref.Append(b)
	}
	return chain.Sum(b)
}

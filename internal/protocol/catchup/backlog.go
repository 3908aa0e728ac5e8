package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

const (
	// backlogDepth is how many peers are asked together while none of them delivers.
	backlogDepth = 4
	// maxHops is how far word of a search is passed on. In a ring of twins it comes back with a hop more each time, and so dies out.
	maxHops = 8
)

// backlog is the blocks that a node has skipped in its jumps although it is to keep them. The
// store takes them at any time, so a jump waits for nobody, and a contact may bring them whenever it comes.
//
// Each peer is swept from the oldest gap upward, since the oldest blocks are pruned first. A peer's word that
// it lacks a run counts for that peer alone, and only until its next sweep. Like repairs, these requests bench nobody.
type backlog struct {
	syncer *Syncer
	older  span   // the store's; see [store.Bounds]
	gaps   []span // in order; until they are listed, all of older
	listed bool
	stale  bool // The node has jumped, and the store has not been asked since.

	sweeps   map[chain.PublicKey]*sweep // of the contacts, and of other peers while they are connected
	giver    *peer                      // the last to bring a block that was lacking
	gaveAt   time.Time
	probedAt time.Time // when any other was last asked
}

type sweep struct {
	next    uint64 // the peer has been asked for the gaps below this height
	misses  int    // replies in a row that brought nothing, and did not say that it lacks the block
	passed  bool   // This sweep has passed over blocks for that reason.
	emptied bool   // A sweep has shown that it has none of the gaps' blocks.
	search  uint32 // its last word that it is looking for some of them itself; see [backlog.search]
	seeks   bool   // It has said so in this sweep.

	offered *offer // the block whose blobs it has last sent without a certificate

	askedAt, retryAt, beginsAt time.Time
	retry, rest                limit.Backoff
}

// nextRest returns the pause after a sweep. It stays short while the peer is searching, since readers
// wait for that search to end, and word of its end moves by one hop a sweep.
func (w *sweep) nextRest() time.Duration {
	if w.seeks {
		return w.rest.Next(timing.Visit/5, 2*timing.Visit)
	}
	return w.rest.Next(2*timing.Visit, timing.LongestTourRest)
}

// offer has what a sweep needs to go on from a block as if it had come whole.
type offer struct {
	height uint64
	before sweep
}

// Older says how far a node is from holding all that it skipped and is to keep.
type Older struct {
	From, Through uint64 // the part of its window before its last jump
	Missing       uint64 // of those blocks
	Newest        uint64 // of the missing ones
	Search        string // why the missing ones may yet come; empty once every contact has said that it lacks them, and has ended its own search
}

// skipped takes the store's older blocks. It returns true if they include new ones, whose gaps must then be passed to [backlog.list].
func (b *backlog) skipped(older store.Span) bool {
	fresh := older.High != b.older.last
	if fresh {
		*b = backlog{syncer: b.syncer, gaps: []span{{older.Low, older.High}}, sweeps: map[chain.PublicKey]*sweep{}}
		b.syncer.rebase.scout.restart()
	}
	if fresh || older.Low != b.older.first {
		b.remove(span{0, older.Low - 1})
	}
	b.older, b.stale = span{older.Low, older.High}, false
	return fresh
}

// list takes the gaps among the older blocks that end at a height. It does nothing if the node has jumped again since.
func (b *backlog) list(through uint64, gaps []store.Span) {
	if through != b.older.last {
		return
	}
	b.gaps, b.listed, b.syncer.clock.changed = nil, true, true
	for _, gap := range gaps {
		b.gaps = append(b.gaps, span{gap.Low, gap.High})
	}
	b.remove(span{0, b.older.first - 1})
}

func (b *backlog) sweepOf(key chain.PublicKey) *sweep {
	if b.sweeps[key] == nil {
		if b.sweeps[key] = new(sweep); b.syncer.rebase.scout.find(key) == nil {
			b.sweeps[key].askedAt = b.syncer.clock.now // A new session must not earn the next turn.
		}
	}
	return b.sweeps[key]
}

// connected ends a contact's rest between sweeps, since it may be back with another disk.
func (b *backlog) connected(key chain.PublicKey) {
	if w := b.sweeps[key]; w != nil {
		w.beginsAt = time.Time{}
	}
}

// filled returns the height at which the older blocks end if none of them is lacking, and otherwise zero.
func (b *backlog) filled() uint64 {
	if len(b.gaps) > 0 {
		return 0
	}
	return b.older.last
}

// lowest returns the first height from one on that is lacking.
func (b *backlog) lowest(from uint64) (height uint64, found bool) {
	i := slices.IndexFunc(b.gaps, func(gap span) bool { return gap.last >= from })
	if i < 0 {
		return 0, false
	}
	return max(from, b.gaps[i].first), true
}

func (b *backlog) remove(gone span) {
	var rest []span
	for _, gap := range b.gaps {
		if gap.first < gone.first {
			rest = append(rest, span{gap.first, min(gap.last, gone.first-1)})
		}
		if gap.last > gone.last {
			rest = append(rest, span{max(gap.first, gone.last+1), gap.last})
		}
	}
	b.gaps = rest
}

// needsContacts reports whether a sweep of any contact is due or under way.
func (b *backlog) needsContacts() bool {
	s := b.syncer
	return b.listed && len(b.gaps) > 0 && slices.ContainsFunc(s.rebase.scout.contacts, func(c *contact) bool { return s.clock.due(b.sweepOf(c.Key).beginsAt) })
}

// request keeps to the peer that delivers. Now and then another is asked for the same blocks, so that a slow one is replaced.
func (b *backlog) request() {
	s := b.syncer
	if !b.listed || len(b.gaps) == 0 {
		return
	}
	inTurn := slices.Clone(s.peers)
	slices.SortStableFunc(inTurn, func(p, q *peer) int { return b.sweepOf(p.key).askedAt.Compare(b.sweepOf(q.key).askedAt) })
	for _, p := range inTurn {
		w := b.sweepOf(p.key)
		from, found := b.lowest(w.next)
		if !found { // It may come by more blocks later, as this node hopes to.
			if !w.seeks && !w.passed {
				w.search = 0
			}
			w.beginsAt = s.clock.now.Add(w.nextRest())
			w.next, w.misses, w.passed, w.seeks, w.emptied = 0, 0, false, false, w.emptied || !w.passed
		}
		if !s.clock.due(w.beginsAt) || !s.clock.due(w.retryAt) || p != b.giver && !b.mayProbe() {
			continue
		}
		r := s.send(p, forOlder, span{from, min(b.older.last, from+fitting(s.pipeline.blockBytes, maxBlocks)-1)}, timing.SyncTimeout)
		w.askedAt, w.retryAt = s.clock.now, r.deadline.Add(s.pipeline.linkPatience()+w.retry.Next(timing.SyncHedge, timing.LongestBench))
		if s.clock.wakeAt(w.retryAt); p != b.giver {
			b.probedAt = s.clock.now
		}
	}
}

func (b *backlog) mayProbe() bool {
	s := b.syncer
	return len(s.pipeline.underWay(forOlder, s.tip)) < backlogDepth &&
		(s.clock.due(b.gaveAt.Add(timing.SyncTimeout)) || s.clock.due(b.probedAt.Add(timing.Visit)))
}

func (b *backlog) receive(r *request, reply Checked) {
	s := b.syncer
	if !b.listed {
		return
	}
	w := b.sweepOf(r.peer.key)
	if reply.search > 0 && (reply.pruned || len(reply.blocks) == 0) {
		if reply.search != w.search {
			w.rest = limit.Backoff{} // Word that goes round a ring must die out soon.
		}
		w.search, w.seeks = reply.search, true
	}
	switch {
	case reply.withholds: // It shows no block, and may hold them all.
		w.emptied = false
		return
	case reply.edge > 0: // It cannot send the first block that it has after that one, but may have its blobs.
		w.next = max(w.next, reply.edge)
	case len(reply.blocks) == 0 && reply.height >= r.first:
		if w.offered = nil; !reply.pruned {
			s.out.Shelve, w.offered = append(s.out.Shelve, reply.salvage(r.first)), &offer{r.first, *w}
		}
		// Unless the store takes those blobs, its copy is damaged, and so may be those after it. A step by lot lets later sweeps find what this one passes over.
		w.next, w.misses, w.passed = r.first+1+s.Chooser.Rand.Uint64N(1<<min(w.misses, 32)), w.misses+1, true
		return
	case len(reply.blocks) == 0:
		w.next = math.MaxUint64
	default: // If it lacks the block, it has sent the first that it has after that.
		w.next = max(w.next, reply.first)
		s.pipeline.noteSizes(reply)
		for _, block := range reply.blocks {
			if slices.ContainsFunc(b.gaps, func(gap span) bool { return gap.has(block.Header().Height) }) {
				s.out.Older = append(s.out.Older, block)
				b.giver, b.gaveAt, w.rest, w.emptied = r.peer, s.clock.now, limit.Backoff{}, false
			}
		}
		b.remove(reply.chunk(nil).span)
	}
	w.misses, w.retry, w.retryAt = 0, limit.Backoff{}, time.Time{}
}

// shelved notes that the store holds an older block, and lacks only its certificate.
func (b *backlog) shelved(height uint64) {
	if height > b.older.last {
		return
	}
	b.remove(span{height, height})
	b.syncer.RepairRun(height, height)
	for _, p := range b.syncer.peers {
		if w := b.sweeps[p.key]; w != nil && w.offered != nil && w.offered.height == height {
			*w = w.offered.before
			w.misses, w.retry, w.retryAt, w.rest, w.emptied = 0, limit.Backoff{}, time.Time{}, limit.Backoff{}, false
			b.giver, b.gaveAt = p, b.syncer.clock.now
			b.syncer.rebase.scout.gave(p.key, b.gaveAt)
		}
	}
}

// search returns what an asker is told of this node's own search for the blocks from a height on: see SyncReply in package wire.
// What the node waits for from the asker, or through it, does not count, or two twins would keep each other waiting.
func (b *backlog) search(asker chain.PublicKey, from uint64) (hops uint32) {
	s := b.syncer
	if !s.rebase.keepsMore(s.charter) {
		return 0
	}
	others := slices.DeleteFunc(slices.Clone(s.rebase.scout.contacts), func(c *contact) bool { return c.Key == asker })
	if from > s.tip && slices.ContainsFunc(others, func(c *contact) bool { return s.rebase.mayJump(s.tip) || c.lacks <= s.tip }) {
		return 1 // It has yet to fetch those blocks, or to jump and begin its search.
	}
	if b.stale || s.clock.seen.Sub(b.gaveAt) < timing.Visit {
		return 1 // The gaps may not be those of the store.
	}
	if _, lacks := b.lowest(from); !lacks {
		return 0
	}
	for _, c := range others {
		switch w := b.sweeps[c.Key]; {
		case w == nil || !w.emptied:
			return 1
		case w.search > 0 && w.search < maxHops && (hops == 0 || w.search < hops):
			hops = w.search + 1
		}
	}
	return hops
}

func (b *backlog) progress() Older {
	contacts, now := b.syncer.rebase.scout.contacts, b.syncer.clock.now
	if len(b.gaps) == 0 {
		return Older{}
	}
	o := Older{From: b.older.first, Through: b.older.last, Newest: b.gaps[len(b.gaps)-1].last}
	for _, gap := range b.gaps {
		o.Missing += uint64(gap.len())
	}
	i := slices.IndexFunc(contacts, func(c *contact) bool { return b.sweeps[c.Key] == nil || !b.sweeps[c.Key].emptied })
	seeker := slices.IndexFunc(contacts, func(c *contact) bool { return b.sweeps[c.Key] != nil && b.sweeps[c.Key].search > 0 })
	switch {
	case !b.listed:
		o.Search = "it is still counting those that it holds"
	case now.Sub(b.gaveAt) < timing.Visit:
		o.Search = "a peer is sending them"
	case i >= 0:
		o.Search = "its contact " + contacts[i].Name + " may have them"
	case seeker >= 0:
		o.Search = "its contact " + contacts[seeker].Name + " is still looking for them"
	}
	return o
}

package queue

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// frontBlocks is how many blocks' worth of posts are spread ahead of their block.
	frontBlocks = 3
	// passesAllowed is how many blocks may pass over an entry at the front before it takes no more room there.
	// Its bytes may have been given to this validator alone.
	passesAllowed = 2
)

// Front returns the entries whose bytes should be at every validator by now: those with less than three blocks'
// worth ahead of them. The commons takes none of that room from a registered namespace, and changes take none at all.
func (q *Queue) Front() (front []*Entry) {
	var ahead tally
	for _, e := range q.Order() {
		if e.Post.End() < q.shares.elapsed+timing.SignatureMargin(q.genesis.BlockInterval.Duration) {
			continue // No proposer will pick it. It spends no token either, so such posts could hold the front for good.
		}
		if ahead.of(e) < frontBlocks*q.genesis.MaxBlobs || e.idle > timing.OfferBytesWait {
			front = append(front, e)
		}
		ahead.add(e)
	}
	return front
}

// tally counts the blobs that take room at the front.
type tally struct{ all, registered int }

func (t *tally) add(e *Entry) {
	if e.account.isRegistry() || e.passes >= passesAllowed {
		return
	}
	if t.all += len(e.Refs); !e.account.InCommons() {
		t.registered += len(e.Refs)
	}
}

func (t *tally) of(e *Entry) int {
	if e.account.InCommons() {
		return t.all
	}
	return t.registered
}

// notePasses finds the entries at the front that a block could have taken in place of an empty slot or a later entry.
// It looks only at reserved posts. Overload leaves slots empty too, and must not have a whole queue of junk spread.
func (q *Queue) notePasses(committed []chain.BlobRef, now time.Time) {
	left := q.genesis.MaxBlobs
	front := q.Front()
	for _, e := range q.Order() {
		if slices.ContainsFunc(committed, e.Refs[0].Repeats) {
			left -= len(e.Refs)
		} else if !e.spare && !e.account.InCommons() && len(e.Refs) <= left && e.held && now.Sub(e.since) > timing.OverlookedAfter && slices.Contains(front, e) {
			e.passes++
		}
	}
}

// Review must be called regularly. It looks which bytes have come, writes off the offers that
// have stood at the front for too long without theirs, and decides which entries count.
// It reports whether that has changed the order.
func (q *Queue) Review(now time.Time) (changed bool) {
	step := min(now.Sub(q.reviewed), timing.IdleTick) // A pause of our own is no origin's fault.
	q.reviewed = now
	for _, e := range q.entries {
		if e.held = q.Held(e); e.held {
			e.awaited = 0
		}
	}
	for _, e := range q.Front() {
		if !e.held {
			if e.awaited += step; e.awaited > timing.OfferBytesWait {
				q.writeOff(e)
			}
		}
	}
	// Many liars could take turns at blocking the front. So an entry also gets there
	// once it has waited that long with less than a block's worth of real bytes ahead of it.
	var held tally
	for _, e := range q.Order() {
		if e.idle += step; held.of(e) >= q.genesis.MaxBlobs || !e.held {
			e.idle = 0
		}
		if e.held {
			held.add(e)
		}
	}
	changed = slices.ContainsFunc(q.entries, func(e *Entry) bool { return e.counts != q.expects(e) && (e.counts || q.fits(e)) })
	if changed {
		q.recount()
	}
	return changed
}

// expects reports whether an entry's bytes are here, or can be expected.
// Any member can offer junk as a change, which would go before all else, so a change is never merely expected.
func (q *Queue) expects(e *Entry) bool {
	return e.held || !e.account.isRegistry() && slices.ContainsFunc(e.Origins, q.trusts)
}

func (q *Queue) trusts(origin int) bool { return !q.reviewed.Before(q.origins[origin].distrusted) }

// writeOff charges an origin for the time that its offer has stood at the front in vain. It does
// so however the offer ends, and the debt is the key's, so neither a reconnect nor a short signature avoids it.
func (q *Queue) writeOff(e *Entry) {
	if i := slices.IndexFunc(e.Origins, q.trusts); i >= 0 {
		e.blamed = e.Origins[i]
	}
	until := &q.origins[e.blamed].distrusted
	if until.Before(q.reviewed) {
		*until = q.reviewed
	}
	*until = until.Add(timing.DistrustFactor * e.awaited * time.Duration(len(e.Refs)) / time.Duration(q.genesis.MaxBlobs))
	e.awaited = 0
}

package posts

import (
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// giver decides how much an ingress validator gives to one turn. A post that is given is offered to no other proposer, so this one can
// fetch it before it knows what the earlier ones take. It stays in the pool, and is free again once that turn has been sealed
// without it, has ended or has declined it, or the proposer's session has ended.
//
// Bytes that come too late are wasted, and delay those for the next turn. So the allowance is a congestion window:
// it falls by half of what a turn has asked for and left out, and doubles when one has taken all that it was allowed.
//
// A batch cannot be cut to fit that window. So one that has come too late goes to a turn further ahead: first so far that it could
// cross a link of 100 Mbit/s meanwhile, and then twice as far each time. Who will propose there is only likely.
type giver struct {
	allowance int
	misses    map[chain.Hash]miss // by the post
	tip       chain.Anchor        // as last seen
	gap       time.Duration       // between the last blocks, on average; an interval at first
	pace      time.Duration       // likewise, but it follows them more quickly, and may be longer than an interval
}

type miss struct {
	first        chain.Hash // commitment
	times        int
	isCrowdedOut bool // It did not fit beside the rest of a block, and needs a height of [order.Shares.AdvanceBatch].
}

// note takes the tip, and forgets the batches that are gone.
func (g *giver) note(in *Intake) {
	if tip := in.world.Tip(); tip.Height > g.tip.Height {
		gap := (tip.Elapsed - g.tip.Elapsed) / time.Duration(tip.Height-g.tip.Height)
		g.tip, g.gap, g.pace = tip, (3*g.gap+min(gap, in.env.Charter.BlockInterval.Duration))/4, (g.pace+min(gap, 4*giftLead))/2
		maps.DeleteFunc(g.misses, func(_ chain.Hash, m miss) bool { _, waits := in.Blob(m.first); return !waits })
	}
}

// isQuick reports whether heights follow each other so quickly that the last known turn may have too little time to fetch a post.
func (g *giver) isQuick() bool { return g.pace <= 3*giftLead/2 }

// lead returns how long a batch is to have for its way, and how many heights above the tip that is. Both are zero if it has missed no turn.
func (g *giver) lead(charter *chain.Charter, r pool.Ranked) (travel time.Duration, heights uint64) {
	m, hasMissed := g.misses[r.Pooled.ID()]
	if !hasMissed {
		return 0, 0
	}
	travel = min(time.Duration(chain.SizeOf(r.Refs))*timing.PerByte<<min(m.times, 9)/2, charter.PostLifetime()/4)
	if heights = min(leastFar+uint64(travel/max(g.gap, time.Millisecond)), farHeights-order.BatchHeights); m.isCrowdedOut {
		heights += -(g.tip.Height + heights) % order.BatchHeights
	}
	return max(travel, time.Duration(heights)*g.gap), heights
}

// given is what one turn has been given.
type given struct {
	posts     map[chain.Hash]*givenPost
	holds     map[chain.Hash]*givenPost // by the commitments of their blobs
	bytes     int
	overtaken int       // of those: see [Offerer.giveOvertaken]
	taken     int       // of the proposer's room for offers
	farUntil  time.Time // If it is a far turn, it should have come near by then.
	isLimited bool      // by the allowance
	isFull    bool      // It has declined a post.
	isHurried bool      // It has been told that posts wait for a later turn.
}

type givenPost struct {
	refs    []chain.BlobRef
	since   time.Time
	isAsked bool
}

// add gives a post to a turn, and reports whether that could take it. The post that uses up the allowance is the last.
func (t *given) add(charter *chain.Charter, r pool.Ranked, allowance int) bool {
	if t.isLimited = t.isLimited || t.bytes >= allowance; t.isFull || t.bytes >= allowance || t.taken >= queue.OfferedBlocks*order.TurnBytes(charter) {
		return false
	}
	if t.posts == nil {
		t.posts, t.holds = map[chain.Hash]*givenPost{}, map[chain.Hash]*givenPost{}
	}
	post := &givenPost{refs: r.Refs, since: r.Pooled.Since()}
	t.posts[r.Pooled.ID()], t.bytes, t.taken = post, t.bytes+chain.SizeOf(r.Refs), t.taken+queue.RoomOf(charter, r.Pooled.Signed())
	for _, ref := range r.Refs {
		t.holds[ref.Commitment] = post
	}
	return true
}

// takeBack reports whether a post was given and has not been asked for. It is then free again, and the turn gets no more.
func (t *given) takeBack(id chain.Hash) bool {
	post := t.posts[id]
	if post == nil || post.isAsked {
		return false
	}
	delete(t.posts, id)
	t.isFull = true
	return true
}

// settle frees what a turn was given, once it can name no more. taken is the blobs of the current stream.
func (g *giver) settle(in *Intake, t *given, taken taken) {
	if len(t.posts) == 0 {
		return
	}
	leftOut := 0
	for id, post := range t.posts {
		if _, waits := in.Blob(post.refs[0].Commitment); !post.isAsked || !waits || taken.Overlaps(post.refs) {
			continue
		}
		if leftOut += chain.SizeOf(post.refs); order.IsBulk(in.env.Charter, post.refs, false) {
			times := g.misses[id].times
			if times == 0 || !t.farUntil.IsZero() { // Only a far turn shows that its lead was too short.
				times++
			}
			g.misses[id] = miss{post.refs[0].Commitment, times, taken.weight+order.Weigh(in.env.Charter, post.refs) > in.env.Charter.MaxBlockBytes()}
		}
	}
	if used := min(g.allowance, t.bytes); leftOut > 0 {
		if !g.isQuick() { // The post has had seconds, so the link is full. In a quick height one slow session is enough.
			leftOut = used
		}
		g.allowance = max(order.LeastGiven, used-min(used, leftOut)/2)
	} else if t.isLimited {
		g.allowance = min(2*g.allowance, order.TurnBytes(in.env.Charter))
	}
	*t = given{}
}

// extraTurns returns how many turns' worth of posts to look at beyond the usual, since so many turns hold some already.
func (g *giver) extraTurns(turns []*turn) int {
	return len(slices.DeleteFunc(slices.Clone(turns), func(t *turn) bool { return len(t.posts) == 0 }))
}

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
// it halves when a turn has left out what it had asked for, and doubles when one has taken all that it was allowed.
//
// A batch cannot be cut to fit that window. So one that has come too late goes to a turn further ahead: first so far that it could
// cross a link of 100 Mbit/s meanwhile, and then twice as far each time. Who will propose there is only likely.
type giver struct {
	allowance int
	misses    map[chain.Hash]miss // by the post
	tip       chain.Anchor        // as last seen
	gap       time.Duration       // between the last blocks, on average; an interval at first
}

type miss struct {
	first        chain.Hash // commitment
	times        int
	isCrowdedOut bool // It did not fit beside the rest of a block, and needs a height of [order.Shares.AdvanceBatch].
}

// note takes the tip, and forgets the batches that are gone.
func (g *giver) note(in *Intake) {
	if tip := in.world.Tip(); tip.Height > g.tip.Height {
		gap := min((tip.Elapsed-g.tip.Elapsed)/time.Duration(tip.Height-g.tip.Height), in.env.Charter.BlockInterval.Duration)
		g.tip, g.gap = tip, (3*g.gap+gap)/4
		maps.DeleteFunc(g.misses, func(_ chain.Hash, m miss) bool { _, waits := in.Blob(m.first); return !waits })
	}
}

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
	taken     int       // of the proposer's room for offers
	farUntil  time.Time // If it is a far turn, it should have come near by then.
	isLimited bool      // by the allowance
	isFull    bool      // It has declined a post.
	isHurried bool      // It has been told that posts wait for a later turn.
}

type givenPost struct {
	refs    []chain.BlobRef
	isAsked bool
}

// add gives a post to a turn, and reports whether that could take it. The post that uses up the allowance is the last.
func (g *giver) add(charter *chain.Charter, to *given, r pool.Ranked) bool {
	if to.isLimited = to.isLimited || to.bytes >= g.allowance; to.isFull || to.bytes >= g.allowance || to.taken >= queue.OfferedBlocks*order.TurnBytes(charter) {
		return false
	}
	if to.posts == nil {
		to.posts, to.holds = map[chain.Hash]*givenPost{}, map[chain.Hash]*givenPost{}
	}
	post := &givenPost{refs: r.Refs}
	to.posts[r.Pooled.ID()], to.bytes, to.taken = post, to.bytes+chain.SizeOf(r.Refs), to.taken+queue.RoomOf(charter, r.Pooled.Signed())
	for _, ref := range r.Refs {
		to.holds[ref.Commitment] = post
	}
	return true
}

// freshPart is how much of a turn an ingress validator fills with pieces that have come since the last block.
const freshPart = 10

// waitsForNextTurn reports whether some pieces are held back for one height, so that a large payload is divided between two blocks.
// Small posts wait for all the bytes of their block and of its parent. In a backlog every block is full anyway.
func waitsForNextTurn(in *Intake, to *given, r pool.Ranked) bool {
	charter := in.env.Charter
	return order.SealsAtOnce(charter) && r.Pooled.IsPieces() && to.bytes >= max(order.TurnBytes(charter)/freshPart, order.LeastGiven) &&
		!in.Shares().HasBacklog() && r.Waited < in.env.Now().Sub(in.heights.CommittedAt())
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
	isLeftOut := false
	for id, post := range t.posts {
		if _, waits := in.Blob(post.refs[0].Commitment); !post.isAsked || !waits || taken.Overlaps(post.refs) {
			continue
		}
		if isLeftOut = true; order.IsBulk(in.env.Charter, post.refs, false) {
			times := g.misses[id].times
			if times == 0 || !t.farUntil.IsZero() { // Only a far turn shows that its lead was too short.
				times++
			}
			g.misses[id] = miss{post.refs[0].Commitment, times, taken.weight+order.Weigh(in.env.Charter, post.refs) > in.env.Charter.MaxBlockBytes()}
		}
	}
	if isLeftOut {
		g.allowance = max(order.LeastGiven, min(g.allowance, t.bytes)/2)
	} else if t.isLimited {
		g.allowance = min(2*g.allowance, order.TurnBytes(in.env.Charter))
	}
	*t = given{}
}

// extraTurns returns how many turns' worth of posts to look at beyond the usual, since so many turns hold some already.
func (g *giver) extraTurns(turns []*turn) int {
	return len(slices.DeleteFunc(slices.Clone(turns), func(t *turn) bool { return len(t.posts) == 0 }))
}

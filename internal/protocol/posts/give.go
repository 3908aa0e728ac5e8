package posts

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// leastAllowance is two posts of pieces, so that a slow link still gets something into every turn.
const leastAllowance = 8 * chain.MaxBlobSize

// giver decides how much an origin gives to one turn. A post that is given is offered to no other proposer, so this one can
// fetch it before it knows what the earlier ones take. It stays in the pool, and is free again once that turn has been sealed
// without it, has ended or has declined it, or the proposer's session has ended.
//
// Bytes that come too late are wasted, and delay those for the next turn. So the allowance is a congestion window:
// it halves when a turn has left out what it had asked for, and doubles when one has taken all that it was allowed.
type giver struct{ allowance int }

// gifts is what one turn has been given.
type gifts struct {
	posts     map[chain.Hash]*gift
	holds     map[chain.Hash]*gift // by the commitments of their blobs
	bytes     int
	taken     int  // of the proposer's room for offers
	isLimited bool // by the allowance
	isFull    bool // It has declined a post.
	isHurried bool // It has been told that posts wait for a later turn.
}

type gift struct {
	refs    []chain.BlobRef
	isAsked bool
}

// add gives a post to a turn, and reports whether that could take it. The post that uses up the allowance is the last.
func (g *giver) add(charter *chain.Charter, to *gifts, r pool.Ranked) bool {
	if to.isLimited = to.isLimited || to.bytes >= g.allowance; to.isFull || to.bytes >= g.allowance || to.taken >= queue.OfferedBlocks*order.TurnBytes(charter) {
		return false
	}
	if to.posts == nil {
		to.posts, to.holds = map[chain.Hash]*gift{}, map[chain.Hash]*gift{}
	}
	given := &gift{refs: r.Refs}
	to.posts[r.Pooled.ID()], to.bytes, to.taken = given, to.bytes+chain.SizeOf(r.Refs), to.taken+queue.RoomOf(charter, r.Pooled.Signed())
	for _, ref := range r.Refs {
		to.holds[ref.Commitment] = given
	}
	return true
}

// takeBack reports whether a post was given and has not been asked for. It is then free again, and the turn gets no more.
func (t *gifts) takeBack(id chain.Hash) bool {
	given := t.posts[id]
	if given == nil || given.isAsked {
		return false
	}
	delete(t.posts, id)
	t.isFull = true
	return true
}

// settle frees what a turn was given, once it can name no more. taken is the blobs of the current stream.
func (g *giver) settle(in *Intake, t *gifts, taken order.Taken) {
	if len(t.posts) == 0 {
		return
	}
	isLeftOut := false
	for _, given := range t.posts {
		_, waits := in.Blob(given.refs[0].Commitment)
		isLeftOut = isLeftOut || given.isAsked && waits && !taken.Overlaps(given.refs)
	}
	if isLeftOut {
		g.allowance = max(leastAllowance, min(g.allowance, t.bytes)/2)
	} else if t.isLimited {
		g.allowance = min(2*g.allowance, order.TurnBytes(in.env.Charter))
	}
	*t = gifts{}
}

// extraTurns returns how many turns' worth of posts to look at beyond the usual, since so many turns hold some already.
func (g *giver) extraTurns(turns []*turn) int {
	return len(slices.DeleteFunc(slices.Clone(turns), func(t *turn) bool { return len(t.posts) == 0 }))
}

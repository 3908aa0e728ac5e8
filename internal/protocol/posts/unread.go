package posts

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// A gateway may have unread what it has lately read in unreadFor. One that says nothing is sent one more post every askAgainAfter, since a message can be lost.
const unreadFor, askAgainAfter = 200 * time.Millisecond, time.Second

// unread counts the posts that a follower has handed to one gateway, and that this has not said that it has read.
//
// A gateway reads a follower as fast as its budget allows, and in the order of the session. Where a block has hundreds of slots,
// a flood would wait there for many seconds, and a post within its share behind it. So the flood waits in the pool, where that post goes first.
type unread struct {
	sent, read uint32
	lately     limit.Usage // posts that were read
	askedAt    time.Time
}

// add reports whether a post may be sent now. If so it counts it, and has some posts ask to be told when they are read.
// A gateway's savings may end at any moment, and only committed posts earn this node more.
func (u *unread) add(charter *chain.Charter, now time.Time, h pool.Handover) bool {
	if !order.IsWide(charter) {
		return true
	}
	least := uint32(budget.PromptPosts(charter))
	most := least + min(uint32(u.lately.At(now, unreadFor)), least+uint32(h.Slots/2))
	if h.Reserved { // It need not wait for an answer.
		most += 4 * least
	}
	isFull := u.sent-u.read >= most
	if isFull && now.Sub(u.askedAt) < askAgainAfter {
		return false
	}
	if u.sent++; isFull || u.sent%(least/2) == 0 {
		h.Message.Count, u.askedAt = u.sent, now
	}
	return true
}

// note takes the gateway's word that it has read so many posts, and reports whether that is news.
func (u *unread) note(now time.Time, read uint32) bool {
	more := read - u.read
	if more == 0 || more > u.sent-u.read {
		return false
	}
	u.read = read
	u.lately.Charge(now, float64(more), unreadFor)
	return true
}

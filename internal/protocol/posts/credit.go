package posts

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// creditor answers the followers that have asked this gateway for credit: see [budget.Posts].
type creditor struct {
	env     *host.Env
	waiting []*question // one for each follower at most, the oldest first
	triedAt time.Time
}

type question struct {
	from   chain.PublicKey
	number uint32
	toldAt time.Time // when the follower was last told to wait
}

func (c *creditor) note(from chain.PublicKey, number uint32) {
	c.forget(from)
	if q := (&question{from: from, number: number}); !c.answer(q) {
		c.waiting = append(c.waiting, q)
	}
}

func (c *creditor) forget(key chain.PublicKey) {
	c.waiting = slices.DeleteFunc(c.waiting, func(q *question) bool { return q.from == key })
}

func (c *creditor) tend() {
	const every = 2 * timing.RoomLook
	if len(c.waiting) > 0 && c.env.DueOrWake(c.triedAt.Add(every)) {
		c.triedAt, c.waiting = c.env.Now(), slices.DeleteFunc(c.waiting, c.answer)
		c.env.WakeAt(c.triedAt.Add(every))
	}
}

// answer reports whether the follower has got its credit.
func (c *creditor) answer(q *question) bool {
	credit := c.env.Prepay(q.from)
	isPaid := credit != wire.Credit{}
	if isPaid || c.env.Now().Sub(q.toldAt) >= budget.RepeatAnswerEvery {
		q.toldAt = c.env.Now()
		c.env.Send(&wire.Refusal{Question: q.number, Credit: credit}, q.from)
	}
	return isPaid
}

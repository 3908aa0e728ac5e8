package posts

import (
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// adopter takes on the posts that followers hand over. With large blocks a worker checks their
// signatures, and those that come meanwhile make its next batch.
type adopter struct {
	intake  *Intake
	waiting []handed
	weight  int // of those
	isBusy  bool
}

type handed struct {
	from chain.PublicKey
	*wire.Post
}

func (a *adopter) receive(from chain.PublicKey, m *wire.Post) error {
	charter := a.intake.env.Charter
	if a.weight < order.ProfileOf(charter).Unchecked {
		a.waiting, a.weight = append(a.waiting, handed{from, m}), a.weight+charter.WeightOf(pool.Refs("", m.Blobs))
		a.check()
		return nil
	}
	signed, err := charter.VerifyPost(m.Signed)
	if err == nil {
		a.adopt(handed{from, m}, signed)
	}
	return err
}

func (a *adopter) check() {
	if a.isBusy || len(a.waiting) == 0 {
		return
	}
	env, batch := a.intake.env, a.waiting
	a.waiting, a.weight, a.isBusy = nil, 0, true
	env.Background(func() func() {
		signed := make([]chain.SignedPost, len(batch))
		for i, post := range batch {
			signed[i] = post.Signed
		}
		verified := pool.VerifyEach(env.Charter, signed)
		return func() {
			for i, post := range batch {
				if verified[i].IsZero() {
					env.Ban(post.from, fmt.Errorf("a post that it has handed over: %w", chain.ErrSignature))
				} else {
					a.adopt(post, verified[i])
				}
			}
			a.isBusy = false
			a.check()
		}
	})
}

func (a *adopter) adopt(post handed, signed chain.VerifiedPost) {
	in := a.intake
	in.world.unsaved.note(in.world, signed)
	in.take(post.Blobs, func() {
		if refusal := in.pool.Adopt(in.world, post.from, signed, post.Post); refusal != nil {
			in.env.Send(refusal, post.from)
		}
	})
	in.clients.answer() // It may have taken the room of a client's record.
}

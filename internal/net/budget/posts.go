package budget

import (
	"cmp"
	"math"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// A follower's posts are paid for before it sends them. All followers share one surplus, so none can tell what it may send.
// It asks its gateway, which moves some of the surplus to its credit and answers with that credit. While the surplus is short the answer waits,
// and so do the posts: in the follower's pool, where the order of shares applies, and not in the session, where they would hold up everything else.
const (
	// promptFollowers is how many followers may all begin at once, each with its [promptPosts].
	promptFollowers = 32
	// prepaidPrompts is how many times [promptPosts] a gateway pays in advance, if it can. It answers once it has paid that once.
	prepaidPrompts = 2
	// reservedPrompts is how many times as much a follower may send beyond its credit, of each namespace's posts within its share.
	reservedPrompts = 4
	// Advances leave advanceLevel of the surplus, and those who have had the most a further advanceBand.
	// What lies above half pays for those posts, and for one that is larger than the credit that was left.
	advanceLevel, advanceBand = 3.0 / 4, 1.0 / 8

	// RepeatAnswerEvery is how often a gateway says that it cannot pay yet.
	RepeatAnswerEvery = time.Second
	// A gateway that says nothing for askAgainAfter is sent one more post, since a message can be lost. After stuckAfter others are preferred to it.
	askAgainAfter, stuckAfter = RepeatAnswerEvery * 3 / 2, RepeatAnswerEvery / 2
)

// promptPosts returns what a follower may spend before it has heard from its gateway.
func promptPosts(followers terms) amount {
	return followers.surplus.times(surplusCapacity.Seconds() / 2 / promptFollowers)
}

// Prepay pays for a key's next posts in advance, and returns its credit for them. That is zero while it is too little to be worth an answer.
func (b *Budgets) Prepay(now time.Time, key chain.PublicKey) wire.Credit {
	a, prompt := b.account(now, key), promptPosts(b.followers.terms)
	var credit amount
	for r := range resources {
		if held := a.credit[wire.KindPost]; held != nil {
			credit[r] = held[r].At(now, halfLife)
		}
		var paid amount
		paid[r] = a.class.surpluses[r].advance(now, prepaidPrompts*prompt[r]-credit[r], a.class.surplus[r], a.drawn[r], &a.advanced[r])
		a.grant(now, wire.KindPost, paid)
		credit[r] += paid[r]
	}
	if !prompt.isBelow(credit) {
		return wire.Credit{}
	}
	return wire.Credit{Work: uint32(min(credit[cpu], math.MaxUint32)), Bytes: uint32(min(credit[link], math.MaxUint32))}
}

// Unlimited is the credit at a host that keeps no budgets.
var Unlimited = wire.Credit{Work: math.MaxUint32, Bytes: math.MaxUint32}

// Posts is a follower's count of what it may send one gateway.
type Posts struct {
	prompt amount
	left   amount    // of the credit, after all that was sent
	leftAt time.Time // when that was last worked out
	// overdrawn is what each registered namespace has sent beyond the credit, since the last answer.
	overdrawn map[chain.Namespace]amount

	question uint32    // the number of the last
	since    amount    // what was spent after that was first asked
	owedFrom time.Time // since when the gateway has said nothing to it; zero once it is answered
	askedAt  time.Time // when it was last asked

	heldFrom, heldAt time.Time // the first and the last time that a post had to wait, in the latest spell of that
}

// NewPosts returns the count of a follower that has sent nothing.
func NewPosts(charter *chain.Charter) *Posts {
	prompt := promptPosts(followerTerms(charter))
	return &Posts{prompt: prompt, left: prompt, overdrawn: map[chain.Namespace]amount{}}
}

// isSpent reports whether the credit is used up.
func (p *Posts) isSpent() bool { return p.left[cpu] <= 0 || p.left[link] <= 0 }

// IsStuck reports whether a post would have to wait, as others have for a while. The gateway may be short, slow or lying.
func (p *Posts) IsStuck(now time.Time) bool {
	return p.isSpent() && !p.owedFrom.IsZero() && !p.heldFrom.IsZero() && now.Sub(p.heldFrom) >= stuckAfter
}

// Send reports whether a post may be sent now. If so it counts the post, and may have it ask for credit.
func (p *Posts) Send(now time.Time, m *wire.Post, isWithinShare bool) bool {
	if p.fade(now); !p.isSpent() && now.Sub(p.heldAt) >= askAgainAfter {
		p.heldFrom = time.Time{}
	}
	isOwed, isSpent, name := !p.owedFrom.IsZero(), p.isSpent(), m.Signed.Refs[0].Namespace
	mayOverdraw := isWithinShare && p.overdrawn[name].isBelow(p.prompt.times(reservedPrompts))
	isOverdue := isOwed && min(now.Sub(p.owedFrom), now.Sub(p.askedAt)) >= askAgainAfter
	if isSpent && isOwed && !isOverdue && !mayOverdraw {
		p.heldFrom, p.heldAt = cmp.Or(p.heldFrom, now), now
		return false
	}
	price := priceOf(wire.KindPost, wire.NewDraft(m).Size)
	p.left, p.since = p.left.plus(price.times(-1)), p.since.plus(price)
	if isSpent && mayOverdraw {
		p.overdrawn[name] = p.overdrawn[name].plus(price)
	}
	if !isOwed && (p.isSpent() || !p.since.isBelow(p.prompt.times(0.5))) {
		p.question, p.since, p.owedFrom = max(1, p.question+1), amount{}, now
	} else if !isOverdue {
		return true
	}
	m.Question, p.askedAt = p.question, now
	return true
}

// fade lets the credit fade as the gateway's count of it does, down to what may be sent without any.
func (p *Posts) fade(now time.Time) {
	if p.left[cpu] > p.prompt[cpu] || p.left[link] > p.prompt[link] {
		rest := math.Exp2(-float64(now.Sub(p.leftAt)) / float64(halfLife))
		for r := range resources {
			p.left[r] = max(p.left[r]*rest, min(p.left[r], p.prompt[r]))
		}
	}
	p.leftAt = now
}

// Note takes the gateway's answer to a question, and reports whether it has brought credit.
func (p *Posts) Note(now time.Time, question uint32, credit wire.Credit) bool {
	if question != p.question || p.owedFrom.IsZero() {
		return false
	}
	if credit == (wire.Credit{}) {
		p.owedFrom = now
		return false
	}
	paid := amount{cpu: max(float64(credit.Work), p.prompt[cpu]), link: max(float64(credit.Bytes), p.prompt[link])} // No honest gateway answers with less.
	p.left, p.leftAt, p.owedFrom = paid.plus(p.since.times(-1)), now, time.Time{}
	clear(p.overdrawn)
	return true
}

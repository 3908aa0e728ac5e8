package queue

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// Byzantine nodes can claim the foremost places in the order, and a turn is too short to wait for one group of them after another.
// So once a proposer has been let down, it also asks ingress validators by lot, whatever they claim: so many that honestDrawn
// of them are honest on average if a third of the power lies, or else all. One wait then gets past any number of Byzantine nodes.
const honestDrawn = 6

// draw asks ingress validators by lot for some posts that the block lacks. Those within registered shares have a draw of their own.
// While blocks are full of such posts, honest ingress validators have a backlog and would all answer. The draw is then only for authors that are starved.
//
// A turn that is fetched ahead is over before any request is overdue. So without a backlog it does not wait to be let down.
func (p *requester) draw(lacking []*order.Post) {
	if !p.queue.letDown && (p.turn.Stage == Near || p.world.Shares().HasBacklog()) {
		return
	}
	spare := 0
	if p.turn.Stage != Near {
		spare = p.turn.Window / 2
	}
	for _, reserved := range []bool{true, false} {
		ingresses, choices := p.choicesAmong(lacking, reserved)
		var owing chain.Set
		for _, r := range p.queue.requests {
			if r.drawn && r.reserved == reserved && p.isTimely(r) {
				owing.Add(r.ingress)
			}
		}
		size := drawSize(p.charter, ingresses)
		places := size - owing.Len()
		slices.SortFunc(ingresses, func(a, b int) int { return cmp.Compare(placeBy(p.turn.Lot, a), placeBy(p.turn.Lot, b)) })
		for _, ingress := range ingresses {
			if places > 0 && p.window.owed[ingress] == 0 && !p.awaitsEnough() && p.askDrawn(choices[ingress], max(chain.MaxBlobSize, spare/size)) {
				places--
			}
		}
	}
}

// choice is a post that one ingress validator could be asked for.
type choice struct {
	post  *order.Post
	offer *offer
}

// choicesAmong returns the ingress validators that are not late and offer posts of one kind, and for each those posts in their order.
func (p *requester) choicesAmong(posts []*order.Post, reserved bool) (ingresses []int, choices map[int][]choice) {
	choices, shares := map[int][]choice{}, p.world.Shares()
	for _, post := range posts {
		if post.Reserved() != reserved || post.Account.IsDocument() || !shares.HadRoom(reserved) && !shares.IsStarved(post.Account) {
			continue
		}
		for _, o := range p.offers[post.Index] {
			if connected, _ := p.world.Link(o.ingress); connected && !o.withdrawn && !p.queue.ingresses[o.ingress].late {
				if choices[o.ingress] == nil {
					ingresses = append(ingresses, o.ingress)
				}
				choices[o.ingress] = append(choices[o.ingress], choice{post, o})
			}
		}
	}
	return ingresses, choices
}

// drawSize returns how many of some ingress validators to ask at once.
func drawSize(charter *chain.Charter, ingresses []int) int {
	if honest := len(ingresses) - mostLiars(charter, ingresses); honest > 0 {
		return (honestDrawn*len(ingresses) + honest - 1) / honest
	}
	return len(ingresses)
}

// mostLiars returns how many of some validators can lie, which are those with the least power.
func mostLiars(charter *chain.Charter, validators []int) int {
	var powers []uint64
	for _, validator := range validators {
		powers = append(powers, charter.Validators[validator].Power)
	}
	slices.Sort(powers)
	var power uint64
	for liars := range powers {
		if power += powers[liars]; charter.IncludesHonest(power) {
			return liars
		}
	}
	return len(validators)
}

// awaitsEnough reports whether honestDrawn of those that owe bytes must be honest. If nothing comes, it is then the network
// or this validator that is slow. To ask still more of them for the same posts would only make it slower.
func (p *requester) awaitsEnough() bool {
	if p.window.late+p.window.debtors != p.window.judged {
		var owing []int
		for i, o := range p.queue.ingresses {
			if o.late || p.window.owed[i] > 0 {
				owing = append(owing, i)
			}
		}
		p.window.judged, p.window.isEnough = len(owing), len(owing)-mostLiars(p.charter, owing) >= honestDrawn
	}
	return p.window.isEnough
}

// askDrawn asks one ingress validator for a post, and for more up to so many bytes. It reports whether there was any.
//
// It first takes the posts that nobody owes. It takes the others only if Byzantine nodes may have copied their offers.
// Only one blob comes in stripes, since the relays keep few requests.
func (p *requester) askDrawn(choices []choice, most int) bool {
	owed := func(c choice) int { return len(p.requestsFor(c.post)) }
	slices.SortStableFunc(choices, func(a, b choice) int { return owed(a) - owed(b) })
	bytes := 0
	for _, c := range choices {
		post, o := c.post, c.offer
		if bytes > 0 && (bytes+chain.SizeOf(post.Refs) > most || p.window.owed[o.ingress]+post.Weight > p.charter.MaxBlockBytes()) {
			break
		}
		wasAsked := slices.ContainsFunc(p.requestsFor(post), func(r *request) bool { return r.ingress == o.ingress })
		if wasAsked || p.isComing(post) && len(p.offers[post.Index]) <= usualIngresses || p.signature(post).IsZero() || o.void {
			continue
		}
		r := p.ask(post, o, !o.given && (bytes > 0 || len(post.Refs) > 1))
		r.drawn, bytes = true, bytes+chain.SizeOf(post.Refs)
		p.count(r)
	}
	return bytes > 0
}

// placeBy returns an ingress validator's place in an order that none can know.
func placeBy(lot uint64, ingress int) uint64 { return uint64(ingress+1) * (lot | 1) >> 1 }

package queue

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// keptTurns is how many turns' worth of fetched bytes are kept, for the foremost posts.
const keptTurns = 3

// missedBlock is the age of a post that has missed a block, on a chain that seals at once.
const missedBlock = 2 * timing.Linger

// Turn is the block that a proposer has to fill.
type Turn struct {
	Height uint64
	Room   int // is the weight that it may still take.
	// Spent is how many of a full block's bytes are not to be had: those that it holds, and those that
	// the network could not carry in time. The post that uses up the rest is the block's last.
	Spent int
	// Taken is the blobs that it cannot have: those that its parent is about to take, and then those that it has named.
	Taken []chain.BlobRef
	// Light is how many bytes it has in small blobs: see [order.IsLight].
	Light int
	// Repeats is how many committed blobs the posts have signed that it has spread ahead, and not yet named.
	Repeats int
	// ReservedOnly means that the turn may never come, so only posts within registered shares are worth fetching.
	ReservedOnly bool
	// ChangesOnly means that the disks are too full for anything but a change to the registry.
	ChangesOnly bool
	// Patient means that a post whose bytes are on their way keeps its slots.
	Patient bool
	// AtOnce means that few such posts are waited for, once the block has a small post.
	AtOnce bool
	Stage  Stage
	// Window, unless zero, is how much may be on its way when a given post is asked for.
	Window int
	Routes
	// Lot is a random number that no ingress validator knows.
	Lot uint64
	// Slowness stretches the time that an ingress validator has to answer, and decides the form that it is asked for.
	Slowness timing.Slowness
}

// Routes is what decides by which way a far post is fetched.
type Routes struct {
	// LinkIsFull means that the downlink has no room for the parity of stripes.
	LinkIsFull bool
	// HasDetours means that the proposer's neighbours can fetch for it.
	HasDetours bool
}

// Stage is how far off a turn is.
type Stage int

const (
	// Near means that its parent is sealed.
	Near Stage = iota
	// Ahead means that it is not.
	Ahead
	// Gathering also means that other ingress validators may be about to give older posts, so none is declined yet.
	Gathering
)

// roomFor returns how much weight the block may still take, if it is to take the foremost of some posts.
func (t Turn) roomFor(charter *chain.Charter, arranged []*order.Post) (room int) {
	left, lane := charter.MaxBlockBytes()-t.Spent, order.Lane(charter)-t.Light
	for _, post := range arranged {
		if size := chain.SizeOf(post.Refs); lane > 0 && order.IsLight(charter, post) {
			room, lane = room+post.Weight, lane-size
		} else if left > 0 {
			room, left = room+post.Weight, left-size
		}
	}
	return max(0, min(room, t.Room))
}

// Plan is what to do about a [Turn].
type Plan struct {
	Picks    []Pick // the posts to name, in their order
	Asks     []Ask
	Awaits   bool      // the bytes of a post that would be picked are on their way
	Overdue  time.Time // when the next request will be, or zero
	Forgers  []int     // the ingress validators that have offered a false signature
	Checks   *Checks   // nil unless a worker is to check signatures
	Declined []Declined
}

// Declined is a post that was given to the turn, which has no room for it.
type Declined struct {
	Ingress int
	ID      chain.Hash
}

// Pick is a post whose bytes are here.
type Pick struct {
	*order.Post
	Blobs []chain.Blob
	// IsSpread means that its shards were sent ahead of its height, so that its slots are spent.
	IsSpread bool
	// IsGiven means that its ingress validator has given it to this turn alone.
	IsGiven bool
	Signed  chain.VerifiedPost
}

// Repeats returns how many committed blobs its signature names.
func (p Pick) Repeats() int { return len(p.Signed.Refs()) - len(p.Refs) }

// End returns when its signature does.
func (p Pick) End() time.Duration { return p.Signed.End() }

// planner makes one plan.
type planner struct {
	*candidates
	Plan
	requester *requester
	// checksShare means that a worker has the signature of a post within a registered share, which has missed a block.
	checksShare bool
}

// Plan looks through all the offers. The requests that it returns count as sent.
func (q *Queue) Plan(w World, t Turn) Plan {
	p := &planner{candidates: q.candidatesFor(w, t)}
	posts, manifests := p.gather(t, q.Len()/2) // Most posts have three offers.
	p.requester = newRequester(p.candidates)
	if t.ReservedOnly {
		posts = slices.DeleteFunc(p.arrange(posts, t, p.requester.mayCome), func(post *order.Post) bool { return !post.Reserved() })
	}
	wanted := p.arrange(posts, t, p.requester.mayCome)
	room := t.Room
	t.Room = t.roomFor(q.charter, wanted)
	lacking := p.requester.request(wanted, t.Room)
	p.requester.hedge(lacking)
	p.requester.draw(lacking)
	p.Asks, p.Overdue = p.requester.asks, p.requester.overdue
	// A block that has a rollup's post waits only for more of those, or offers without bytes would delay it in every round.
	// It also waits for a batch whose turn it is, which could not fit once that post was named.
	serves := slices.ContainsFunc(wanted, (*order.Post).Reserved) || slices.ContainsFunc(t.Taken, p.hasShare)
	atOnce := t.AtOnce && (t.Light > 0 || slices.ContainsFunc(wanted, func(post *order.Post) bool { return !p.isGiven(post) && p.holds(post.Refs) }))
	awaits := func(post *order.Post) bool {
		return t.Patient && p.requester.isComing(post) && (post.Reserved() || post.Advanced || !serves) && (!atOnce || p.isWorthWaiting(post))
	}
	// Posts without bytes are left out of this order, or they would use up the tokens of their accounts.
	arranged := p.arrange(posts, t, func(post *order.Post) bool { return p.holds(post.Refs) || awaits(post) })
	used := p.pick(arranged, t)
	if t.Room, t.Taken = room-used, nil; !t.ReservedOnly {
		if manifests = slices.DeleteFunc(manifests, func(post *order.Post) bool { return !p.isComplete(post) }); len(manifests) > 0 {
			p.pick(w.Shares().InTurns(p.withoutGaps(append(manifests, p.heldRecords(posts)...))), t)
		}
		if t.Stage != Gathering {
			p.decline(posts)
		}
	}
	p.trim(arranged)
	p.Forgers, p.Checks = p.checker.forgers, p.checker.checks
	return p.Plan
}

// isWorthWaiting reports whether a block that is sealed at once waits for a post all the same. One that was given
// ahead has usually had a height or two to come. Where heights are quicker than across the world, the block has time to spare for it.
// On a busy chain it has none, and gifts come earlier.
func (p *planner) isWorthWaiting(post *order.Post) bool {
	if !p.isGiven(post) {
		return post.Advanced || !post.Spare && post.Waited > missedBlock
	}
	if p.world.Shares().Recent().IsBusy {
		return post.Advanced
	}
	asked := p.requester.requestsFor(post)[0].at
	ends := p.now.Add(timing.Linger - min(p.now.Sub(asked), p.world.Clock().Sub(p.world.Tip().Time)-timing.Crossing))
	if post.Waited-p.now.Sub(asked) > missedBlock { // It may have been too late for an earlier turn.
		ends = asked.Add(missedBlock + timing.Linger)
	}
	if p.now.Before(ends) && (p.Overdue.IsZero() || ends.Before(p.Overdue)) {
		p.Overdue = ends
	}
	return post.Advanced || p.now.Before(ends)
}

// decline hands back the posts that were given to the turn and have no place in it, so that their ingress validators can give them to the next.
func (p *planner) decline(posts []*order.Post) {
	for _, post := range posts {
		if !p.isGiven(post) || p.requester.placed[post] || len(p.requester.requestsFor(post)) > 0 || p.queue.fetched[post.Refs[0].Commitment].Size() > 0 {
			continue
		}
		if first := p.offers[post.Index][0]; first.checking || p.checker.isUnchecked(first) && p.checker.checks != nil && len(p.checker.checks.offers) == mostChecked {
			continue
		}
		for _, o := range p.offers[post.Index] {
			if o.given && !o.void {
				p.queue.release(o)
				p.Declined = append(p.Declined, Declined{o.ingress, o.id})
			}
		}
	}
}

func (p *planner) hasShare(ref chain.BlobRef) bool {
	registration, _ := p.world.Registry().Lookup(ref.Namespace)
	return registration.Share > 0
}

// arrange orders the posts that count. One that takes a token must have a good signature, or it could make the real posts of its account wait.
func (p *planner) arrange(posts []*order.Post, t Turn, counts func(*order.Post) bool) []*order.Post {
	posts = p.withoutGaps(slices.DeleteFunc(slices.Clone(posts), func(post *order.Post) bool { return !counts(post) }))
	isUnsigned := func(post *order.Post) bool { return p.signature(post).IsZero() }
	arranged := p.world.Shares().Arrange(posts, t.Taken...)
	if kept := p.withinRepeats(arranged, t); len(kept) < len(arranged) {
		posts, arranged = kept, p.world.Shares().Arrange(kept, t.Taken...)
	}
	if slices.ContainsFunc(arranged, func(post *order.Post) bool { return !post.Spare && isUnsigned(post) }) {
		p.checksShare = p.checksShare || slices.ContainsFunc(arranged, func(post *order.Post) bool {
			return post.Reserved() && post.Waited > missedBlock && isUnsigned(post) && slices.ContainsFunc(p.offers[post.Index], p.checker.isUnchecked)
		})
		// The next in line may be no better, so checking them all is cheaper than sorting again for each.
		arranged = p.world.Shares().Arrange(p.withoutGaps(slices.DeleteFunc(posts, isUnsigned)), t.Taken...)
	}
	shares := p.world.Shares()
	shares.AdvanceBatch(arranged, t.Height)
	return inLogOrder(p.byWay(p.askedFirst(arranged), order.Lane(p.charter)-t.Light))
}

// askedFirst lets the given posts that are here or on their way keep their places, except that one within a registered share displaces any other.
// To drop one for an older that another ingress validator has given later would waste its bytes, and make it miss two more heights.
func (p *planner) askedFirst(arranged []*order.Post) []*order.Post {
	for _, reserved := range []bool{true, false} {
		var places []int
		var asked, others []*order.Post
		for i, post := range arranged {
			if post.Reserved() != reserved || !p.isGiven(post) || post.Advanced {
				continue
			}
			places = append(places, i)
			if _, isFetched := p.queue.fetched[post.Refs[0].Commitment]; isFetched || p.requester.isComing(post) {
				asked = append(asked, post)
			} else {
				others = append(others, post)
			}
		}
		for i, post := range append(asked, others...) {
			arranged[places[i]] = post
		}
	}
	return arranged
}

// byWay puts so many bytes of light posts first. It puts last the posts of the commons, and those beyond their shares, that would displace
// what has been fetched ahead. They still get the reserve. Under a backlog their ingress validators give them to a turn ahead too, where the order decides.
func (p *planner) byWay(arranged []*order.Post, lane int) []*order.Post {
	if !order.IsWide(p.charter) {
		return arranged
	}
	var first, usual, last []*order.Post
	hasGiven := slices.ContainsFunc(arranged, p.isGiven)
	for _, post := range arranged {
		if post.Weight > order.TurnBytes(p.charter) {
			lane = 0 // It might not fit behind them.
		}
		switch {
		case lane > 0 && order.IsLight(p.charter, post):
			first, lane = append(first, post), lane-chain.SizeOf(post.Refs)
		case post.Advanced || post.Account.IsDocument():
			first = append(first, post)
		case hasGiven && !post.Reserved() && !p.isGiven(post) && !order.IsCarried(p.charter, post.Refs):
			last = append(last, post)
		default:
			usual = append(usual, post)
		}
	}
	return slices.Concat(first, usual, last)
}

// withinRepeats returns the foremost posts for whose repeats a seal has room. The others are not even checked, since that looks each repeat up.
func (p *planner) withinRepeats(arranged []*order.Post, t Turn) (kept []*order.Post) {
	left, taken := p.charter.MaxSignedBlobs()-p.charter.MaxBlobs-t.Repeats, p.taken
	if p.charter.MaxBlobs*(p.charter.MaxBlobs-1) <= left {
		return arranged
	}
	for _, named := range p.queue.named {
		if taken.Overlaps(named.Refs()) {
			left -= len(slices.DeleteFunc(slices.Clone(named.Refs()), func(ref chain.BlobRef) bool { return taken.Overlaps([]chain.BlobRef{ref}) }))
		}
	}
	for _, post := range arranged {
		offers := p.offers[post.Index]
		repeats := offers[0].repeats()
		if repeats <= max(0, left) && repeats < offers[len(offers)-1].repeats() {
			// Anybody can pad a copy or cut it short, so only the signature that will be used counts.
			repeats = max(0, len(p.signature(post).Refs())-len(post.Refs))
		}
		if repeats == 0 || repeats <= left {
			kept, left = append(kept, post), left-repeats
		}
	}
	return kept
}

// pick gives the slots to the foremost posts that fit whole, and returns the weight that it has given.
func (p *planner) pick(arranged []*order.Post, t Turn) (used int) {
	room, taken, hasChange := t.Room, p.taken, slices.ContainsFunc(t.Taken, chain.BlobRef.IsDocument)
	for _, post := range arranged {
		if room <= 0 {
			break
		}
		isChange := post.Account.IsDocument()
		if post.Weight > room || p.signature(post).IsZero() || taken.Overlaps(post.Refs) || isChange && hasChange || !isReady(p.cursor, post) {
			continue
		}
		// A slot cannot be taken back, so none goes to a flood while a worker may yet show that a rollup needs it.
		if !p.holds(post.Refs) || t.Patient && p.checksShare && !post.Reserved() {
			room, p.Awaits = room-post.Weight, true
			continue
		}
		pick := Pick{Post: post, Signed: p.signature(post), IsGiven: p.isGiven(post)}
		for _, ref := range post.Refs {
			blob, _ := p.blob(ref)
			pick.Blobs = append(pick.Blobs, blob)
		}
		if isChange && p.world.CheckChange(post.Refs[0].Namespace, pick.Blobs[0], chain.Receipt{}) != nil {
			for _, o := range p.offers[post.Index] {
				p.queue.ingresses[o.ingress].voidChange = true
			}
		} else {
			p.Picks, room, hasChange = append(p.Picks, pick), room-post.Weight, hasChange || isChange
			taken.Add(post.Refs)
			p.cursor.Take(post.Refs[0])
		}
	}
	return t.Room - room
}

// trim drops the fetched bytes of all but the foremost posts.
func (p *planner) trim(arranged []*order.Post) {
	kept, weight, most := map[chain.Hash]chain.Blob{}, 0, keptTurns*order.TurnBytes(p.charter)
	for _, blob := range p.queue.fetched {
		weight += p.charter.Weight(blob.Size())
	}
	if weight <= most {
		return
	}
	weight = 0
	keep := func(refs []chain.BlobRef) {
		for _, ref := range refs {
			if blob, ok := p.queue.fetched[ref.Commitment]; ok && kept[ref.Commitment].Size() == 0 {
				kept[ref.Commitment], weight = blob, weight+p.charter.Weight(blob.Size())
			}
		}
	}
	for _, r := range p.queue.requests {
		if !r.overdue {
			keep(r.refs) // A batch arrives blob by blob.
		}
	}
	for i := 0; i < len(arranged) && weight < most; i++ {
		keep(arranged[i].Refs)
	}
	p.queue.fetched = kept
}

// Name notes that our stream has named some posts, whose signatures its seal will need.
func (q *Queue) Name(picks []Pick) {
	for _, pick := range picks {
		q.named = append(q.named, pick.Signed)
	}
}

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
	// Taken is the blobs that it cannot have: those that it has named, or that its parent is about to take.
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
	// Window, unless zero, means that its parent is not sealed yet, and is how much may be on its way at a time.
	Window int
	// HasDetours means that the proposer's neighbours can fetch for it.
	HasDetours bool
	// Gathers means that other ingress validators may be about to give older posts, so none is declined yet.
	Gathers bool
	// Lot is a random number that no ingress validator knows.
	Lot uint64
	// Slowness stretches the time that an ingress validator has to answer, and decides the form that it is asked for.
	Slowness timing.Slowness
}

// roomFor returns how much weight the block may still take, if it is to take the foremost of some posts.
func (t Turn) roomFor(charter *chain.Charter, arranged []*order.Post) (room int) {
	left, lane := charter.MaxBlockBytes()-t.Spent, order.Reserve(charter)-t.Light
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
	*state
	Plan
	world   World
	checker *checker
	turn    Turn
	now     time.Time
	elapsed time.Duration // of a block that was sealed now
	offers  [][]*offer    // for each post, by its [order.Post.Index]; those with the fewest repeats first
	byPost  map[chain.Hash][]*request
	taken   order.Taken
	carried map[chain.Hash]chain.Blob
	placed  map[*order.Post]bool // the posts that are here or on their way, and that the block has room for
}

// Plan looks through all the offers. The requests that it returns count as sent.
func (q *Queue) Plan(w World, t Turn) Plan {
	p := &planner{state: &q.state, world: w, turn: t, now: w.Now(), elapsed: q.charter.ElapsedAt(w.Tip(), w.Clock())}
	p.checker = &checker{state: p.state, world: w, elapsed: p.elapsed}
	p.taken, p.placed = order.NewTaken(t.Taken), map[*order.Post]bool{}
	posts, manifests := p.gather(t, q.Len()/2) // Most posts have three offers.
	owed := p.review()
	if t.ReservedOnly {
		posts = slices.DeleteFunc(p.arrange(posts, t, p.mayCome), func(post *order.Post) bool { return !post.Reserved() })
	}
	wanted := p.arrange(posts, t, p.mayCome)
	room := t.Room
	t.Room = t.roomFor(q.charter, wanted)
	lacking := p.request(owed, wanted, t.Room)
	p.hedge(owed, lacking)
	draw(p, owed, lacking)
	// A block that has a rollup's post waits only for more of those, or offers without bytes would delay it in every round.
	// It also waits for a batch whose turn it is, which could not fit once that post was named.
	serves := slices.ContainsFunc(wanted, (*order.Post).Reserved) || slices.ContainsFunc(t.Taken, p.hasShare)
	atOnce := t.AtOnce && (t.Light > 0 || slices.ContainsFunc(wanted, func(post *order.Post) bool { return !p.isGiven(post) && p.holds(post.Refs) }))
	awaits := func(post *order.Post) bool {
		return t.Patient && p.isComing(post) && (post.Reserved() || post.Advanced || !serves) && (!atOnce || p.isWorthWaiting(post))
	}
	// Posts without bytes are left out of this order, or they would use up the tokens of their accounts.
	arranged := p.arrange(posts, t, func(post *order.Post) bool { return p.holds(post.Refs) || awaits(post) })
	used := p.pick(arranged, t)
	if t.Room, t.Taken = room-used, nil; !t.ReservedOnly {
		if manifests = slices.DeleteFunc(manifests, func(post *order.Post) bool { return !p.isComplete(post) }); len(manifests) > 0 {
			p.pick(w.Shares().InTurns(manifests, len(manifests)), t)
		}
		if !t.Gathers {
			p.decline(posts)
		}
	}
	p.trim(arranged)
	p.Forgers, p.Checks = p.checker.forgers, p.checker.checks
	return p.Plan
}

// isWorthWaiting reports whether a block that is sealed at once waits for a post all the same. One that was given
// ahead has usually had a height or two to come. Where heights are quicker than across the world, the block has time to spare for it.
func (p *planner) isWorthWaiting(post *order.Post) bool {
	if !p.isGiven(post) {
		return post.Advanced || !post.Spare && post.Waited > missedBlock
	}
	asked := p.requestsFor(post)[0].at
	ends := p.now.Add(timing.Linger - min(p.now.Sub(asked), p.world.Clock().Sub(p.world.Tip().Time)-timing.Crossing))
	if post.Waited-p.now.Sub(asked) > missedBlock { // It may have been too late for an earlier turn.
		ends = asked.Add(missedBlock + timing.Linger)
	}
	if p.now.Before(ends) && (p.Overdue.IsZero() || ends.Before(p.Overdue)) {
		p.Overdue = ends
	}
	return post.Advanced || p.now.Before(ends)
}

func (p *planner) isGiven(post *order.Post) bool {
	return slices.ContainsFunc(p.offers[post.Index], func(o *offer) bool { return o.given })
}

// decline hands back the posts that were given to the turn and have no place in it, so that their ingress validators can give them to the next.
func (p *planner) decline(posts []*order.Post) {
	for _, post := range posts {
		if !p.isGiven(post) || p.placed[post] || len(p.requestsFor(post)) > 0 || p.fetched[post.Refs[0].Commitment].Size() > 0 {
			continue
		}
		if first := p.offers[post.Index][0]; first.checking || p.checker.isUnchecked(first) && p.checker.checks != nil && len(p.checker.checks.offers) == mostChecked {
			continue
		}
		for _, o := range p.offers[post.Index] {
			if o.given && !o.void {
				p.release(o)
				p.Declined = append(p.Declined, Declined{o.ingress, o.id})
			}
		}
	}
}

// isComplete reports whether all the pieces of a manifest are committed, or will be before it.
func (p *planner) isComplete(post *order.Post) bool {
	manifest := p.carried[post.Refs[0].Commitment]
	return chain.CheckManifest(post.Refs[0], manifest.Bytes(), func(piece chain.BlobRef) bool {
		if p.taken.Has(piece) || p.committed[piece] {
			return true
		}
		// The block may be sealed a little later than it is planned.
		if _, isRecent := p.world.Earlier(piece, p.elapsed+p.charter.LongestGap()); isRecent {
			p.committed[piece] = true
		}
		return p.committed[piece]
	}) == nil
}

func (p *planner) hasShare(ref chain.BlobRef) bool {
	registration, _ := p.world.Registry().Lookup(ref.Namespace)
	return registration.Share > 0
}

// gather makes one post of all the offers of it, and leaves out those that the block could not hold.
// It returns apart the manifests that lack pieces, which take no token and no room.
func (p *planner) gather(t Turn, expected int) (posts, manifests []*order.Post) {
	byID := make(map[chain.Hash]*order.Post, expected)
	p.carried = make(map[chain.Hash]chain.Blob, expected)
	for _, ingress := range p.ingresses {
		for _, o := range ingress.offers {
			isChange := o.refs[0].IsDocument()
			if o.void || isChange && ingress.voidChange || !isChange && t.ChangesOnly || !timing.Lasts(p.charter, o.signed.Time, p.elapsed) || p.taken.Overlaps(o.refs) {
				continue
			}
			for _, blob := range o.blobs {
				p.carried[blob.Commitment()] = blob
			}
			post := byID[o.id]
			if post == nil {
				post = &order.Post{Author: o.signed.Author, Refs: o.refs, Index: len(posts)}
				byID[o.id], posts, p.offers = post, append(posts, post), append(p.offers, nil)
			}
			p.offers[post.Index] = append(p.offers[post.Index], o)
		}
	}
	for _, post := range posts {
		slices.SortStableFunc(p.offers[post.Index], func(a, b *offer) int { return a.repeats() - b.repeats() })
		post.Waited = ageOf(p, p.offers[post.Index])
	}
	posts = slices.DeleteFunc(posts, func(post *order.Post) bool {
		waits := post.Refs[0].Manifest && !p.isComplete(post)
		if waits {
			manifests = append(manifests, post)
		}
		return waits
	})
	return posts, manifests
}

// ageOf returns how long a post has waited. Anybody can copy an offer, so a claim that it is older than its signature bears out counts only
// if its author makes it. If the author has signed no first try, it also counts as far as every ingress validator makes it: an outage leaves such posts.
// A copy can be forged too, so a signature is checked if it makes the post older than the others do.
func ageOf(p *planner, offers []*offer) time.Duration {
	age, borneOut := p.now.Sub(offers[0].since), offers[0].signed.SignedAge(p.elapsed)
	for _, o := range offers {
		age, borneOut = min(age, p.now.Sub(o.since)), min(borneOut, o.signed.SignedAge(p.elapsed))
		if o.signed.FirstTry.Stated {
			age = min(age, max(0, o.signed.SignedAge(p.elapsed)))
		}
	}
	for _, o := range offers {
		claimed := p.now.Sub(o.since)
		if o.signed.Author == p.charter.Validators[o.ingress].Key {
			age = max(age, claimed)
			continue
		}
		age = max(age, min(claimed, borneOut))
		if claimed = min(claimed, o.signed.SignedAge(p.elapsed)); claimed > age && p.checker.verify(o) {
			age = claimed
		}
	}
	return age
}

// arrange orders the posts that count. One that takes a token must have a good signature, or it could make the real posts of its account wait.
func (p *planner) arrange(posts []*order.Post, t Turn, counts func(*order.Post) bool) []*order.Post {
	posts = slices.DeleteFunc(slices.Clone(posts), func(post *order.Post) bool { return !counts(post) })
	isUnsigned := func(post *order.Post) bool { return p.signature(post).IsZero() }
	arranged := p.world.Shares().Arrange(posts, t.Taken...)
	if kept := withinRepeats(p, arranged, t); len(kept) < len(arranged) {
		posts, arranged = kept, p.world.Shares().Arrange(kept, t.Taken...)
	}
	if slices.ContainsFunc(arranged, func(post *order.Post) bool { return !post.Spare && isUnsigned(post) }) {
		// The next in line may be no better, so checking them all is cheaper than sorting again for each.
		arranged = p.world.Shares().Arrange(slices.DeleteFunc(posts, isUnsigned), t.Taken...)
	}
	shares := p.world.Shares()
	shares.AdvanceBatch(arranged, t.Height)
	return p.byWay(p.askedFirst(arranged), order.Reserve(p.charter)-t.Light)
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
			if _, isFetched := p.fetched[post.Refs[0].Commitment]; isFetched || p.isComing(post) {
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
func withinRepeats(p *planner, arranged []*order.Post, t Turn) (kept []*order.Post) {
	left, taken := p.charter.MaxSignedBlobs()-p.charter.MaxBlobs-t.Repeats, p.taken
	if p.charter.MaxBlobs*(p.charter.MaxBlobs-1) <= left {
		return arranged
	}
	for _, named := range p.named {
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

func (p *planner) blob(ref chain.BlobRef) (chain.Blob, bool) {
	blob, ok := p.fetched[ref.Commitment]
	if !ok {
		blob, ok = p.carried[ref.Commitment]
	}
	if !ok {
		blob, ok = p.world.Blob(ref.Commitment)
	}
	return blob, ok && ref.Matches(blob)
}

func (p *planner) holds(refs []chain.BlobRef) bool {
	return !slices.ContainsFunc(refs, func(ref chain.BlobRef) bool { _, ok := p.blob(ref); return !ok })
}

// pick gives the slots to the foremost posts that fit whole, and returns the weight that it has given.
func (p *planner) pick(arranged []*order.Post, t Turn) (used int) {
	room, taken, hasChange := t.Room, p.taken, slices.ContainsFunc(t.Taken, chain.BlobRef.IsDocument)
	for _, post := range arranged {
		if room <= 0 {
			break
		}
		isChange := post.Account.IsDocument()
		if post.Weight > room || p.signature(post).IsZero() || taken.Overlaps(post.Refs) || isChange && hasChange {
			continue
		}
		if !p.holds(post.Refs) {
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
				p.ingresses[o.ingress].voidChange = true
			}
		} else {
			p.Picks, room, hasChange = append(p.Picks, pick), room-post.Weight, hasChange || isChange
			taken.Add(post.Refs)
		}
	}
	return t.Room - room
}

// trim drops the fetched bytes of all but the foremost posts.
func (p *planner) trim(arranged []*order.Post) {
	kept, weight, most := map[chain.Hash]chain.Blob{}, 0, keptTurns*order.TurnBytes(p.charter)
	for _, blob := range p.fetched {
		weight += p.charter.Weight(blob.Size())
	}
	if weight <= most {
		return
	}
	weight = 0
	keep := func(refs []chain.BlobRef) {
		for _, ref := range refs {
			if blob, ok := p.fetched[ref.Commitment]; ok && kept[ref.Commitment].Size() == 0 {
				kept[ref.Commitment], weight = blob, weight+p.charter.Weight(blob.Size())
			}
		}
	}
	for _, r := range p.requests {
		if !r.overdue {
			keep(r.refs) // A batch arrives blob by blob.
		}
	}
	for i := 0; i < len(arranged) && weight < most; i++ {
		keep(arranged[i].Refs)
	}
	p.fetched = kept
}

// Name notes that our stream has named some posts, whose signatures its seal will need.
func (q *Queue) Name(picks []Pick) {
	for _, pick := range picks {
		q.named = append(q.named, pick.Signed)
	}
}

package posts

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// givenHeights is for how many heights above its tip a validator keeps what it is given. An ingress validator may be a block ahead.
const givenHeights = blobs.DetourHeights

// A batch that needs longer to travel is given to a turn from leastFar to farHeights ahead. A validator fetches for farTurns of those.
const leastFar, farHeights, farTurns = 4, 256, 3

// prefetcher fetches the posts that ingress validators have given to this validator's coming turns. No earlier turn
// wants them, so it need not know what those take. The [Fetcher] takes a turn over once its parent is sealed.
type prefetcher struct {
	queueWorld
	asker *asker
	turns map[uint64]*comingTurn
	far   map[int]uint64 // by ingress validator, the last height beyond [givenHeights] to which it has given
}

type comingTurn struct {
	queue     *queue.Queue // nil while it has nothing that the Fetcher has not taken over
	review    review[outlook]
	picks     []queue.Pick // of the last plan for that queue
	spread    ahead
	began     time.Time // when it was first given a post
	isOurs    bool
	judgedAt  uint64 // the height at which that was worked out
	isAwaited bool   // posts wait for a later turn
}

// outlook is what a coming turn's plan is for.
type outlook struct {
	noRoom, gathers bool
	spread, taken   int
}

func (p *prefetcher) turn(height uint64) *comingTurn {
	if p.turns[height] == nil {
		p.turns[height] = &comingTurn{}
	}
	return p.turns[height]
}

// spreadFor returns what has been spread ahead of a height.
func (p *prefetcher) spreadFor(height uint64) *ahead { return &p.turn(height).spread }

func (p *prefetcher) onOffer(ingress int, m *wire.Offer) {
	tip := p.Tip().Height
	if m.Height <= tip || m.Height > tip+farHeights+1 || !order.HasBulk(p.env.Charter) || !p.env.Charter.Governs(m.Height) {
		return
	}
	if m.Height > tip+givenHeights {
		if len(m.Posts) == 0 || p.heights.Likely(m.Height) != p.env.Index {
			return
		}
		// An ingress validator has one such turn at a time, so Byzantine nodes cannot fill them all.
		if old := p.far[ingress]; old > tip+givenHeights && old != m.Height && p.turns[old] != nil && p.turns[old].queue != nil {
			if p.turns[old].queue.Forget(ingress); p.turns[old].queue.Len() == 0 {
				delete(p.turns, old)
			}
		}
		p.far[ingress] = m.Height
	}
	t := p.turn(m.Height)
	if len(m.Posts) == 0 {
		t.isAwaited = true
		return
	}
	if t.queue == nil {
		t.queue, t.review, t.picks = queue.New(p.env.Charter), review[outlook]{}, nil
	}
	if t.began.IsZero() {
		t.began = p.Now()
	}
	t.queue.Add(p.queueWorld, ingress, m)
}

// queues returns those of the turns, in their order.
func (p *prefetcher) queues() (queues []*queue.Queue) {
	for _, height := range slices.Sorted(maps.Keys(p.turns)) {
		if t := p.turns[height]; t.queue != nil {
			queues = append(queues, t.queue)
		}
	}
	return queues
}

// fetch asks for what has been given to our turns from some height on.
func (p *prefetcher) fetch(from uint64) {
	far := 0
	for _, height := range slices.Sorted(maps.Keys(p.turns)) {
		if height > p.Tip().Height+givenHeights {
			far++
		}
		if height >= from && far <= farTurns {
			p.fetchFor(height)
		}
	}
}

// fetchFor leaves a turn's reserve to the posts that are still to come. Under a backlog all ingress validators give at about the same
// time, and the nearest must not get the whole turn. So until the others have been heard, and it is known what the current height takes, it declines nothing.
func (p *prefetcher) fetchFor(height uint64) {
	t, charter := p.turns[height], p.env.Charter
	if t.queue == nil {
		return
	}
	h := p.heights.Current()
	gathers := p.shares.HasBacklog() && (!p.env.DueOrWake(t.began.Add(timing.Crossing)) || height == h.Number()+2 && !isClosed(charter, h))
	if !t.review.isDueOrWake(p.env, outlook{p.noRoom, gathers, t.spread.spent, len(h.Refs())}, t.queue.Version(), rest(charter, t.queue.Len(), restPerOffer)) {
		return
	}
	if tip := p.Tip().Height; t.judgedAt != tip+1 {
		t.judgedAt, t.isOurs = tip+1, p.heights.Likely(height) == p.env.Index
	}
	if !t.isOurs {
		return
	}
	spread := t.spread.refs()
	turn := queue.Turn{
		Height: height, Room: charter.MaxBlockBytes() - t.spread.spent, Spent: charter.MaxBlockBytes() - p.shares.AheadBytes() + chain.SizeOf(spread),
		Taken: slices.Concat(h.Refs(), spread), Repeats: t.spread.repeats(), Patient: true, Stage: queue.Ahead,
	}
	if gathers {
		turn.Stage = queue.Gathering
	}
	plan := p.asker.plan(t.queue, turn)
	t.picks = plan.Picks
	t.review.againAt(p.env, plan.Overdue)
	t.review.end(p.env)
}

// handOver moves a turn's offers and bytes to another queue.
func (p *prefetcher) handOver(height uint64, to *queue.Queue) {
	if t := p.turns[height]; t != nil && t.queue != nil {
		to.Absorb(t.queue)
		t.queue, t.picks = nil, nil
	}
}

func (p *prefetcher) committed(h *chain.Header) {
	maps.DeleteFunc(p.turns, func(height uint64, _ *comingTurn) bool { return height <= h.Height })
	for _, q := range p.queues() {
		q.Commit(h)
	}
	for _, t := range p.turns {
		if t.picks = nil; len(t.spread.picks) > 0 {
			taken := order.NewTaken(h.Blobs)
			t.spread.picks = slices.DeleteFunc(t.spread.picks, func(pick queue.Pick) bool { return taken.Overlaps(pick.Refs) })
		}
	}
}

// asker makes plans, and sends what they ask for.
type asker struct {
	queueWorld
	striper  *blobs.Striper
	detours  *blobs.Detours
	declines func(id chain.Hash) // one of this validator's own posts
	main     func() *queue.Queue
}

// window returns how many bytes of given posts may be on their way. A whole turn from all ingress
// validators at once would overflow this validator's link, above all while that brings the shards of full blocks.
func (a *asker) window() int {
	least := min(a.shares.Capacity()/4, order.ProfileOf(a.env.Charter).FarWindow)
	switch {
	case a.env.DownlinkLoad() > blobs.BusyLoad:
		return max(least, a.shares.Capacity()/64)
	case a.shares.HasBacklog():
		return max(least, a.shares.Capacity()/16)
	}
	return a.shares.Capacity() / 3
}

func (a *asker) plan(q *queue.Queue, t queue.Turn) queue.Plan {
	env, version := a.env, q.Version()
	t.Lot, t.Slowness, t.ChangesOnly = env.Rand.Uint64(), env.Slowness, a.noRoom
	t.Window, t.LinkIsFull = a.window(), !order.HasBulk(env.Charter) && env.DownlinkLoad() > blobs.BusyLoad
	neighbours := a.detours.Neighbours()
	t.HasDetours = len(neighbours) > 0 && t.Height <= a.Tip().Height+givenHeights
	plan := q.Plan(a.queueWorld, t)
	for _, forger := range plan.Forgers {
		env.Ban(env.Charter.Validators[forger].Key, errors.New("it has offered a post with a false signature"))
	}
	for _, ask := range plan.Asks {
		if ask.Form == wire.Detour {
			a.detours.Ask(neighbours, ask.Ingress, ask.Ref.Commitment)
			continue
		}
		env.Send(&wire.Want{Commitment: ask.Ref.Commitment, Form: ask.Form}, env.Charter.Validators[ask.Ingress].Key)
		if ask.Form != wire.Whole {
			a.striper.Collect(ask.Ingress, ask.Ref)
		}
	}
	for _, post := range plan.Declined {
		if post.Ingress == env.Index {
			a.declines(post.ID)
		} else {
			env.Send(&wire.Refusal{ID: post.ID}, env.Charter.Validators[post.Ingress].Key)
		}
	}
	if checks := plan.Checks; checks != nil {
		env.Background(func() func() {
			checks.Run()
			return func() {
				q.Checked(checks)
				a.main().Checked(checks) // It may have taken the turn over.
			}
		})
	}
	if version != q.Version() {
		env.WakeAt(env.Now())
	}
	return plan
}

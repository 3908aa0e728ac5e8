package pool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Why a record or an opening has no receipt. After the first three no block will have it.
var (
	ErrFenced   = chain.ErrFenced
	ErrConflict = errors.New("the number has a record with other bytes")
	ErrExpired  = errors.New("the number has a record that has expired, so its bytes cannot be compared")
	// ErrUnopened means that the epoch is later than any that this node has seen opened. The post has not left it.
	ErrUnopened = errors.New("the epoch has not been opened")
)

// GapError means that an earlier record has not come. The later one is given up, but a proposer that has kept it may still commit it.
type GapError struct{ Missing uint64 }

func (e *GapError) Error() string {
	return fmt.Sprintf("record %d is missing, and must come first", e.Missing)
}

// MaxLead is how far a record's number may be beyond the next one. So no appender can have more in flight.
const MaxLead = 1 << 14

// A record behind a gap is sent on, since the missing one may be at another node. That ends with the first block that comes
// over an interval after its namespace last had a blob. It is given up with the last of gapBlocks such blocks, when proposers have dropped it.
const gapBlocks = OfferBlocks + 1

// OfferBlocks is for how many commits a proposer keeps the offer of a record or an opening.
const OfferBlocks = 3

// placeInLog is where a record or an opening stands among the others in a pool.
type placeInLog struct {
	behind bool  // something must be committed first that is not here, or is a manifest that waits
	gap    error // says what is not here, or is nil
	// stuckSince is when it came, or a block last had a blob of its namespace, on the scale of [chain.Header.Elapsed].
	stuckSince  time.Duration
	stuckBlocks int
}

func (p *Post) isOrdered() bool { return p.refs[0].IsOrdered() }

// staysBehind reports whether a record or an opening is not worth sending on.
func (p *Post) staysBehind() bool { return p.gap == ErrUnopened || p.gap != nil && p.stuckBlocks > 0 }

// IsVoid reports whether a blob is a record or an opening that no block after a cursor can have. Without a cursor none is of any use.
func IsVoid(cursor *chain.Cursor, ref chain.BlobRef) bool {
	if !ref.IsOrdered() || cursor == nil {
		return ref.IsOrdered()
	}
	_, never := cursor.Judge(ref)
	return never != nil
}

// judgeOrdered returns the receipt of a record or an opening that is saved, or why it never will be, or neither.
func judgeOrdered(w World, ref chain.BlobRef) (chain.Receipt, error) {
	cursor := w.Cursor()
	if cursor == nil {
		return chain.Receipt{}, ErrUnavailable
	}
	at := cursor.At(ref.Namespace)
	_, never := cursor.Judge(ref)
	switch {
	case never == nil && ref.Number > at.Last+MaxLead:
		return chain.Receipt{}, &GapError{at.Next()}
	case never == nil || ref.Number > at.Last:
		return chain.Receipt{}, never
	}
	switch saved, err := w.Saved(ref); {
	case saved.BlobRef == ref || ref.IsRecord() && saved.IsSameRecord(ref):
		return saved, nil
	case errors.Is(err, ErrUnavailable):
		return chain.Receipt{}, err
	case never == ErrFenced:
		return chain.Receipt{}, never
	default:
		return chain.Receipt{}, cmp.Or(err, ErrConflict)
	}
}

// lineUp works out which of the records and openings wait for others.
func (c *contents) lineUp(w World) {
	if c.isLinedUp || c.ordered == 0 {
		return
	}
	start := w.Cursor()
	if start == nil {
		return
	}
	posts := slices.DeleteFunc(slices.Clone(c.posts), func(post *Post) bool { return post.isGone || !post.isOrdered() })
	slices.SortStableFunc(posts, func(a, b *Post) int { return order.InLog(a.refs[0], b.refs[0]) })
	here, ready := start.Clone(), start.Clone() // past the records that are here, and past those that a block could take
	for _, post := range posts {
		ref := post.refs[0]
		isNext, never := start.Judge(ref)
		switch post.behind, post.gap = false, nil; {
		case never != nil: // The next renewal ends it.
		case ref.IsOpening() && isNext:
		case ref.IsOpening() || ref.Epoch != start.At(ref.Namespace).Epoch:
			post.behind, post.gap = true, ErrUnopened
		case !here.Take(ref) && ref.Number > here.At(ref.Namespace).Last:
			post.behind, post.gap = true, &GapError{here.At(ref.Namespace).Next()}
		default:
			if post.behind = ref.Number > ready.At(ref.Namespace).Next(); !post.waits() {
				ready.Take(ref)
			}
		}
	}
	c.isLinedUp = true
}

// noteProgress takes a block for the posts that are behind a gap.
func (c *contents) noteProgress(charter *chain.Charter, h *chain.Header) {
	if c.isLinedUp = false; c.ordered == 0 {
		return
	}
	served := map[chain.Namespace]bool{}
	for _, ref := range h.Blobs {
		if ref.IsMarked() {
			served[ref.Namespace] = true
		}
	}
	for _, post := range c.posts {
		switch {
		case !post.isOrdered():
		case served[post.source.namespace] || post.gap == nil:
			post.stuckSince, post.stuckBlocks = max(post.stuckSince, h.Elapsed), 0
		case h.Elapsed-post.stuckSince > charter.BlockInterval.Duration+timing.LastRetry:
			post.stuckBlocks++
		}
	}
}

// endOrdered answers the records and openings that the last blocks have made void, and those that have waited too long behind a gap.
func (p *Pool) endOrdered(w World) {
	if p.in.ordered == 0 {
		return
	}
	defer p.in.sweep()
	cursor := w.Cursor()
	p.in.isLinedUp = false // A manifest may have become ready.
	p.in.lineUp(w)
	for _, post := range p.in.posts {
		if !post.isOrdered() || cursor == nil {
			continue
		}
		switch _, never := cursor.Judge(post.refs[0]); {
		case never != nil && len(post.waiters) == 0:
			p.remove(post)
		case never != nil:
			receipt, err := judgeOrdered(w, post.refs[0])
			p.remove(post)
			p.desk.answer(post, err, func(waiting waiter) bool { return err != nil || waiting.collect([]chain.Receipt{receipt}) })
		case post.gap != nil && post.stuckBlocks >= gapBlocks && !w.Behind():
			p.giveUp(post, post.gap)
		}
	}
}

// giveUp fails a post, and refuses the followers that have handed it over. They would wait for a post that nobody has.
func (p *Pool) giveUp(post *Post, err error) {
	for _, sender := range post.senders {
		p.refusals = append(p.refusals, Refusal{sender, &wire.Refusal{ID: post.ID()}})
	}
	p.fail(post, err)
}

// givingWay returns the records that wait for others and must go for a post to have room, or nil if all of them would not be enough. The highest
// numbers go first. They could otherwise keep out the very record or pieces that they wait for. Those within a share give way only to their own namespace.
func (r *room) givingWay(w World, added *Post, weight int) []*Post {
	r.in.lineUp(w)
	var waiting []*Post
	for i := 0; i < len(r.in.posts) && r.in.ordered > 0; i++ {
		post, ref := r.in.posts[i], added.refs[0]
		isOwn := post.source.namespace == ref.Namespace
		if post.behind && !post.isGone && (isOwn && order.InLog(ref, post.refs[0]) < 0 || !isOwn && !post.hasToken && !ref.IsRecord()) {
			waiting = append(waiting, post)
		}
	}
	suffice := func(count int) bool {
		for _, post := range waiting[:count] {
			r.in.tally(post, -1)
			defer r.in.tally(post, 1)
		}
		return r.hasRoom(w, added, weight)
	}
	if len(waiting) == 0 || !suffice(len(waiting)) {
		return nil
	}
	slices.SortStableFunc(waiting, func(a, b *Post) int { return order.InLog(b.refs[0], a.refs[0]) })
	count := 1
	for !suffice(count) {
		count = min(2*count, len(waiting))
	}
	return waiting[:count]
}

// foremostBehind returns a turn's worth of the blobs that wait for other records. They follow all the posts that are ready.
func (c *contents) foremostBehind(charter *chain.Charter, w World, behind []*order.Post) (foremost []Ranked) {
	room := order.TurnBytes(charter)
	for _, ranked := range w.Shares().InTurns(behind) {
		if room > 0 {
			foremost, room = append(foremost, Ranked{ranked, c.posts[ranked.Index]}), room-ranked.Weight
		}
	}
	return foremost
}

package chain

import (
	"fmt"
	"math"
	"time"
)

// This file has the two windows: how long a blob is kept, and how long a repeat
// of it gets the first receipt. Neither is measured between two dates, because
// a quorum whose clocks are wrong can give a block any date.

// MaxRetryWindow is that of a chain whose retention is no shorter.
const MaxRetryWindow = time.Hour

// RetryWindow is the span of elapsed time after one of ch's blocks in which a repeated post gets its
// first receipt back, and in which no block may repeat the blob. So a commit's window never changes.
func (ch *Charter) RetryWindow() time.Duration {
	if ch.Version < MovingWindowVersion {
		return ch.Genesis.RetryWindow()
	}
	return min(MaxRetryWindow, ch.Retention.Duration)
}

// RetryWindow is that of the first charter. No other has a shorter one.
func (g *Genesis) RetryWindow() time.Duration { return min(MaxRetryWindow, g.Retention.Duration) }

// LongestRetryWindow is that of ch and all charters before it.
func (ch *Charter) LongestRetryWindow() time.Duration { return max(ch.earlierWindow, ch.RetryWindow()) }

// IsRepeat reports whether a blob repeats a commit of it in one of ch's blocks, as of a time. Both are on the scale of [Header.Elapsed].
func (ch *Charter) IsRepeat(asOf, committed time.Duration) bool {
	return asOf-committed < ch.RetryWindow()
}

// IsRepeat is [Charter.IsRepeat] for the first charter.
func (g *Genesis) IsRepeat(asOf, committed time.Duration) bool {
	return g.CharterAt(0).IsRepeat(asOf, committed)
}

// CheckCarries fails unless a payload can be committed within one retry window, as its manifest needs. It assumes
// the best: the payload has the blocks to itself, and the schedule has all the credit that it can have.
func (ch *Charter) CheckCarries(p Payload) error {
	distinct := map[Hash]bool{}
	weight := 0
	for _, piece := range p.Pieces {
		if !distinct[piece.Commitment()] {
			distinct[piece.Commitment()], weight = true, weight+ch.Weight(piece.Size())
		}
	}
	if takes := ch.timeToCarry(weight); takes >= ch.RetryWindow() {
		return fmt.Errorf("this chain needs at least %s for a payload of %d bytes, but all its pieces must lie within the retry window of %s",
			takes.Round(time.Millisecond), p.Size, ch.RetryWindow())
	}
	return nil
}

// timeToCarry returns the least time from a payload's first block to its manifest, by the weight of its pieces.
func (ch *Charter) timeToCarry(weight int) time.Duration {
	weight += ch.Weight(1) - ch.BlockBytes // The manifest, and no time passes before the first block.
	interval := ch.BlockInterval.Duration
	return time.Duration(float64(interval)*float64(weight)/float64(ch.BlockBytes)) - min(ch.tenth(), creditIntervals*interval)
}

// AdvisedPieces returns how many pieces of some size a poster may be told to send as one payload. They take under half of the
// retry window, since one that only just passes [Charter.CheckCarries] fails at the first lost round or other post.
func (ch *Charter) AdvisedPieces(size int) int {
	count := MaxPieces
	for count > 1 && ch.timeToCarry(count*ch.Weight(size)) >= ch.RetryWindow()/2 {
		count--
	}
	return count
}

// ElapsedAt returns [Header.Elapsed] for a child of parent that is dated at.
//
// Elapsed time advances as block time does, except that one block adds nothing
// if it is dated before its parent, and otherwise at most enough to end every retry
// window and every signed post. So a long stall still ends those, and so does a jump of the
// validators' clocks. Neither shortens the retention, which must also pass in [Header.Uptime].
//
// From [Version4] on, the first block of the era that g obeys adds the whole step. The blocks that the order has given up
// have counted that time too, and the posts that were signed in it must not become valid again.
// So does the second if the first is dated before the order, which has then carried it over.
func (g *Genesis) ElapsedAt(parent Anchor, at Time) time.Duration {
	usual, first := g.elapsedChoices(parent, at)
	if usual != first {
		if order, _ := g.Obeyed(); order.Era > 0 && (parent.Height == order.Height || parent.Height == order.Height+1 && order.Era.isAfter(parent.Time)) {
			return first
		}
	}
	return usual
}

// longestLeap keeps wrong clocks from taking elapsed time beyond what a post can state.
const longestLeap = 365 * 24 * time.Hour

// elapsedChoices returns [Header.Elapsed] for a child of parent, and what it is instead if that begins an era.
// A header does not show its era, so either is valid, and validators check which is due before they prevote.
func (g *Genesis) elapsedChoices(parent Anchor, at Time) (usual, first time.Duration) {
	step, most := max(0, at.Sub(parent.Time)), max(g.CharterAt(parent.Height).LongestRetryWindow(), 2*g.PostLifetime())
	if usual = parent.Elapsed + min(step, most); step <= most || g.CharterAt(parent.Height+1).Version < Version4 {
		return usual, usual
	}
	return usual, parent.Elapsed + min(step, longestLeap)
}

// credited returns how much time a child of parent, dated at and built in a round, counts as having passed.
//
// That is the step of block time, but two intervals at most, since no header can tell a slow round
// from a jump of the clocks. One that comes more than ten intervals after its parent, as after an outage or
// a large jump, counts only one. With a short retention that limit is one interval and a tenth of the retention.
//
// From its third round on a block counts a second at most. Validators vouch only for the uptime that they have
// seen pass, so those that have just started would otherwise hold the chain up for two intervals, however long.
func (ch *Charter) credited(parent Anchor, at Time, round int) time.Duration {
	interval, step := ch.BlockInterval.Duration, at.Sub(parent.Time)
	if step > min(slackIntervals*interval, interval+ch.tenth()) {
		step = interval
	}
	if round >= 2 {
		step = min(step, time.Second)
	}
	return min(max(0, step), 2*interval)
}

// uptimeAt returns [Header.Uptime] and [Header.Pause] for a child of parent that has a receipt date and is credited with some time.
//
// Uptime grows only while the receipt date passes the latest one that the chain has had, and by no more than that does.
// So after block time was set back, it stands still until the dates on earlier receipts are no longer ahead, and no
// block expires before its receipt's date. All blocks wait, since they expire in order.
//
// The pause has no limit. Validators refuse posts before their disks fill, and the operator can end it: see [Registry.EndsPause].
func uptimeAt(parent Anchor, receiptDate Time, credited time.Duration) (uptime, pause time.Duration) {
	lead := parent.receiptDate().Add(parent.Pause).Sub(receiptDate).Truncate(time.Millisecond)
	return parent.Uptime + min(max(0, -lead), credited), max(0, lead)
}

// WithChange returns a header of [Charter.Extend] as it must be if the change to the registry that it carries is r.
// [Genesis.ValidateHeader] does not have those bytes, so validators check this before they prevote.
func (h *Header) WithChange(r *Registry) *Header {
	changed := *h
	if r.EndsPause {
		changed.Pause = 0
	}
	return &changed
}

// expected returns what h must be, as far as its parent can tell.
func (ch *Charter) expected(parent Anchor, h *Header) *Header {
	_, changes := h.RegistryChange()
	due := ch.Extend(parent, *h)
	if usual, first := ch.elapsedChoices(parent, h.Time); h.Elapsed == usual || h.Elapsed == first {
		due.Elapsed = h.Elapsed
	}
	return due.Announcing(h.Charter.Next).WithChange(&Registry{EndsPause: changes && h.Pause == 0})
}

// tenth is that of the retention, in whole milliseconds.
func (ch *Charter) tenth() time.Duration {
	return (ch.Retention.Duration / 10).Truncate(time.Millisecond)
}

// UptimeLead is the most time that a validator keeps in hand when it checks uptime against its monotonic
// clock. It allows one block that adds all that a block can, between two proposers whose clocks differ.
func (g *Genesis) UptimeLead() time.Duration {
	return 2*g.BlockInterval.Duration + 2*g.ClockBound.Duration
}

// margin is by how much the uptime must exceed a window. It is for all that validators let pass for uptime: the hundredth
// by which a node's time can run fast, and the lead. Besides, a block may have been made a clock bound before its date.
func (g *Genesis) margin(window time.Duration) time.Duration {
	return window/99 + g.UptimeLead() + g.ClockBound.Duration
}

// Expired reports whether a block has left the retention window: the window has
// elapsed, the chain has been up for all of it and a margin, and it has made
// more than nine tenths of the window's blocks. The count alone would not prove that
// time has passed, since the blocks that make up for an outage need not wait.
//
// All are measured from next, the block after it, because a locked header may
// commit long after it was built. tip is any committed block.
//
// The window is the retention of the block's own charter. Blocks expire in order, so
// after the retention has fallen, a block also waits for all those that have a longer one.
func (g *Genesis) Expired(next, tip Anchor) bool { return g.WindowLeft(0, next, tip) < 0 }

// WindowLeft is the rule of [Genesis.Expired] at a node that keeps blocks for some window at least. It
// returns how long, at least, a healthy chain must run on from tip before the block
// below next expires there, which is negative once it has.
func (g *Genesis) WindowLeft(window time.Duration, next, tip Anchor) time.Duration {
	return g.WindowLeftBy(func(retention time.Duration) time.Duration { return max(window, retention) }, next, tip)
}

// WindowLeftBy is [Genesis.WindowLeft] for a window that grows with a block's retention.
func (g *Genesis) WindowLeftBy(window func(retention time.Duration) time.Duration, next, tip Anchor) time.Duration {
	ch := g.CharterAt(max(next.Height, 1) - 1)
	return max(g.timeLeft(window(ch.Retention.Duration), next, tip), ch.heldFor(window, tip, noBlocks))
}

// heldFor returns for how long after tip the blocks of earlier charters, whose retention has since fallen, keep ch's from expiring.
// It goes by a charter's first block where find has that, and otherwise by a bound.
func (ch *Charter) heldFor(window func(retention time.Duration) time.Duration, tip Anchor, find func(height uint64) (Anchor, bool)) time.Duration {
	left := time.Duration(math.MinInt64)
	for shortest := ch.Retention.Duration; ch.previous != nil; ch = ch.previous {
		if earlier := ch.previous.Retention.Duration; earlier > shortest {
			held := ch.windowLeftBefore(window(earlier), tip.Height, tip.Uptime)
			if first, found := find(ch.From); found {
				held = min(held, ch.timeLeft(window(earlier), first, tip))
			}
			left = max(left, held)
		} else {
			shortest = earlier
		}
	}
	return left
}

func noBlocks(uint64) (Anchor, bool) { return Anchor{}, false }

// ShortestRetention returns that of all the charters that are known. A node that is set to keep more than this may have blocks that others lack.
func (g *Genesis) ShortestRetention() time.Duration { return g.NewestCharter().shortestRetention }

// timeLeft applies the rule of [Genesis.Expired] to one window.
func (g *Genesis) timeLeft(window time.Duration, next, tip Anchor) time.Duration {
	return max(
		window-(tip.Elapsed-next.Elapsed),
		window+g.margin(window)-(tip.Uptime-next.Uptime),
		g.BlocksLeft(window, next.Height, tip.Height),
	)
}

// BlocksLeft is the part of [Genesis.WindowLeft] that depends on no clock. It
// takes each block after the height next for one interval.
func (g *Genesis) BlocksLeft(window time.Duration, next, tip uint64) time.Duration {
	return window - window/10 - time.Duration(tip-next)*g.BlockInterval.Duration
}

// IsPastDate reports whether the headers allow a node to refuse a block that has not yet [Genesis.Expired]. That rule must hold
// with nine tenths of the window in uptime, and the chain's date must be past the receipts'. The node must also know that the block [Genesis.HasLasted].
func (g *Genesis) IsPastDate(next, tip Anchor) bool { return g.IsPastDateAmong(next, tip, noBlocks) }

// IsPastDateAmong is [Genesis.IsPastDate] for one who has earlier headers. After the retention has fallen, they show when the last block with the longer one expires.
func (g *Genesis) IsPastDateAmong(next, tip Anchor, find func(height uint64) (Anchor, bool)) bool {
	ch := g.CharterAt(next.Height - 1)
	window, isHeld := ch.Retention.Duration, ch.heldFor(func(retention time.Duration) time.Duration { return retention }, tip, find) >= 0
	return !isHeld && tip.Elapsed-next.Elapsed > window && tip.Uptime-next.Uptime > window-window/10 && g.BlocksLeft(window, next.Height, tip.Height) < 0 &&
		tip.receiptDate().Sub(next.receiptDate().Add(next.Pause)) > window
}

// HasLasted reports whether a whole window of real time has passed since next, given that a monotonic
// clock has run for some time since the commit of seen. The uptime between the two counts less its margin.
func (g *Genesis) HasLasted(next, seen Anchor, age time.Duration) bool {
	rest := g.CharterAt(next.Height-1).Retention.Duration - age
	return seen.Height >= next.Height && seen.Uptime-next.Uptime > rest+g.margin(rest)
}

package posts

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Given returns the posts that could be spread next for a turn of ours whose parent is not sealed yet. It must follow [Fetcher.Prepare].
//
// Each was given to that turn alone, and the grandparent is known not to have it. One that is in any row here is left out
// all the same, since it may have been given twice. So is one whose place depends on the blocks before.
func (in *Inbox) Given(height uint64) []queue.Pick {
	charter, h, t := in.world.env.Charter, in.world.heights.Current(), in.coming.turns[height]
	if t == nil || in.world.heights.Behind() || height > h.Number()+1 && !isClosed(charter, h) || in.waste.isTooMuch(charter) || in.pace.isOfSlowLinks() {
		return nil
	}
	return queue.Without(t.picks, func(pick queue.Pick) bool {
		first := pick.Refs[0]
		return first.IsDocument() || first.IsOrdered() || first.Manifest || slices.ContainsFunc(pick.Refs, in.world.inventory.IsInRow)
	})
}

// waste is how many bytes recent blocks have skipped, beyond a sixteenth of a turn each.
//
// A Byzantine gateway can give one post to two turns in a row, and both may deal it before either sees the other's rows.
// While there is too much of that, every proposer waits for its parent's seal, after which it deals no post twice.
type waste int

func (w *waste) note(charter *chain.Charter, h *chain.Header) {
	turn := order.TurnBytes(charter)
	*w = waste(min(max(0, int(*w)+chain.SizeOf(h.Skipped)-turn/16), turn))
}

func (w waste) isTooMuch(charter *chain.Charter) bool { return int(w) > order.TurnBytes(charter)/4 }

// recentPace is the mean size of the last few blocks, and the mean time between them.
type recentPace struct {
	bytes     int
	gap, last time.Duration
}

// quickGap is the four hops of a height, if each crosses the world.
const quickGap = 4 * timing.Crossing

func (p *recentPace) note(h *chain.Header) {
	if p.last > 0 {
		p.bytes, p.gap = (3*p.bytes+chain.SizeOf(h.Blobs))/4, (3*p.gap+min(h.Elapsed-p.last, 4*quickGap))/4
	}
	p.last = h.Elapsed
}

// isOfSlowLinks reports whether heights are long, and carry no more than links of 100 Mbit/s would. One height
// is then time enough for a dealer. A second dealer would only overflow the queues, and have signatures end on the way.
func (p *recentPace) isOfSlowLinks() bool {
	return p.gap > quickGap && time.Duration(p.bytes)*timing.PerByte < p.gap
}

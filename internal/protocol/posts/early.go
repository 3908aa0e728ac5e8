package posts

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// Given returns the posts that could be spread next for a turn of ours whose parent is not sealed yet. It must follow [Fetcher.Prepare].
//
// Each was given to that turn alone, and the grandparent is known not to have it. One that is in any row here is left out
// all the same, since it may have been given twice. So is one whose place depends on the blocks before.
func (in *Inbox) Given(height uint64) []queue.Pick {
	charter, h, t := in.world.env.Charter, in.world.heights.Current(), in.coming.turns[height]
	if t == nil || in.world.heights.Behind() || height > h.Number()+1 && !isClosed(charter, h) || in.waste.isTooMuch(charter) {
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

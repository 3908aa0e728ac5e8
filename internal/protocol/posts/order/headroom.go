package order

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// headroomBlocks is enough for one rollup's whole burst, and a block for the others.
const headroomBlocks = burstBlocks + 1

// Headroom returns how much of the eager pace's credit the posts beyond their shares leave to those within a rollup's.
// A flood would otherwise spend each slot as it is earned, and a rollup would wait as if the pace were steady. The flood
// loses no slot by that, since the credit stays below what a chain may save up. Large blocks are held back by their links first.
// See journal/flooded-gateways.md.
func Headroom(charter *chain.Charter, r *chain.Registry) time.Duration {
	if charter.Pace != chain.Eager || timing.HasLargeBlocks(charter) || r.Reserved() == 0 {
		return 0
	}
	interval := charter.BlockInterval.Duration
	return max(0, min(headroomBlocks*interval, charter.Retention.Duration/10-2*interval))
}

// HasRollups reports whether any of some blobs is in a namespace with a reserved share.
func HasRollups(r *chain.Registry, refs []chain.BlobRef) bool {
	return slices.ContainsFunc(refs, func(ref chain.BlobRef) bool {
		registration, _ := r.Lookup(ref.Namespace)
		return registration.Share > 0
	})
}

// keptHeadroom reports whether one more blob beyond its share would have taken a block into the [Headroom].
func keptHeadroom(charter *chain.Charter, r *chain.Registry, h *chain.Header) bool {
	headroom, slot := Headroom(charter, r), charter.Rate().Period()
	return headroom > 0 && h.Time.Sub(h.Slot) < headroom+slot && len(h.Blobs) > 0
}

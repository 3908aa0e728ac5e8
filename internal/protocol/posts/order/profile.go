package order

import (
	"math"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/budget"
)

// Profile is the sizes that choose a post's way to a proposer, and bound the work on that way. They follow from the charter alone.
type Profile struct {
	// Carried is the most bytes of a post that travel in its offer. Asking for them would cost more than sending them.
	Carried int
	// Batch is the most bytes of a post that are offered to every coming proposer, and Pieces the same for pieces of a payload.
	// A larger post cannot be fetched within a height. It is given to one proposer, which fetches it ahead.
	Batch, Pieces int
	// FirstCapacity is assumed until blocks have shown otherwise: see [Shares.Capacity].
	FirstCapacity int
	// FarWindow is how many bytes a proposer needs on their way to fill a turn from afar in two heights, or zero if its usual window is enough.
	FarWindow int
	// Unchecked is how much weight of followers' posts may wait for a worker to check their signatures.
	// Further posts are checked in place, which slows their senders down.
	Unchecked int
	// CheckedInPlace is how many signatures a proposer checks in a turn before it has a worker do so. That spares a quiet chain the wait for one.
	CheckedInPlace int
	// OfferedBlobs is how many blobs one ingress validator may offer a turn, however small they are.
	OfferedBlobs int
}

const (
	unlimited = math.MaxInt
	// smallPost is [Profile.Carried] on a wide chain, and the most for a manifest on any.
	smallPost = 32 << 10
	// Blocks of over fastBlock are chosen only for gigabit links.
	fastBlock = 32 << 20
)

// ProfileOf returns the profile of a charter.
func ProfileOf(charter *chain.Charter) Profile {
	p := Profile{Batch: unlimited, Pieces: unlimited, FirstCapacity: slowCapacity, CheckedInPlace: unlimited, OfferedBlobs: unlimited}
	if HasBulk(charter) {
		p.Batch, p.Pieces, p.Unchecked = 8*chain.MaxBlobSize, 0, 32<<20
	}
	if IsWide(charter) {
		p.Carried, p.CheckedInPlace, p.OfferedBlobs = smallPost, 8, budget.MostOffered(charter)
	}
	if block := charter.MaxBlockBytes(); block > fastBlock {
		// A burst could not wait for the capacity to grow. The window is what a third of such a link brings while far sessions deliver a request, in two or three round trips.
		p.FirstCapacity, p.FarWindow = min(block, fastCapacity), 16<<20
	}
	return p
}

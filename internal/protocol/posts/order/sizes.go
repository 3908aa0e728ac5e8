package order

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/budget"
)

// Room, turns and shares count weight, which is bytes with a floor for each blob: see [chain.Charter.Weight].

const (
	// smallBlock is the brief's. Nothing is divided that is no larger.
	smallBlock = 6 * chain.MaxBlobSize
	// wideStriped is how many blobs an ingress validator on a wide chain stripes for one turn. With more its links are not idle, and gain nothing by stripes.
	wideStriped = 16
)

// LeastGiven is how many bytes an ingress validator can give to every turn, however slow its link is. It is two posts of pieces.
const LeastGiven = 8 * chain.MaxBlobSize

// Weigh returns the weight of a post. One that a block may hold always fits in an empty one.
func Weigh(charter *chain.Charter, refs []chain.BlobRef) int {
	return min(charter.WeightOf(refs), charter.MaxBlockBytes())
}

// IsWide reports whether a chain's blocks may hold hundreds of blobs. Its budgets then allow for bytes that nobody has asked for,
// and a height has so many posts that it must not wait for a late one.
func IsWide(charter *chain.Charter) bool { return charter.MaxBlobs >= budget.WideBlobs }

// SealsAtOnce reports whether a chain's proposers seal what has arrived when their heights open.
func SealsAtOnce(charter *chain.Charter) bool { return charter.Pace == chain.Eager && IsWide(charter) }

// HasBulk reports whether a chain's blocks are so large that any post [IsBulk].
func HasBulk(charter *chain.Charter) bool { return charter.MaxBlockBytes() > smallBlock }

// IsBulk reports whether a post, which may be pieces of a payload, is given to one proposer at a time, who fetches it ahead.
func IsBulk(charter *chain.Charter, refs []chain.BlobRef, pieces bool) bool {
	p, size := ProfileOf(charter), chain.SizeOf(refs)
	return size > p.Batch || pieces && size > p.Pieces
}

// IsCarried reports whether a post's bytes travel in its offer. A manifest's always do, since only they tell when it can be named.
func IsCarried(charter *chain.Charter, refs []chain.BlobRef) bool {
	size := chain.SizeOf(refs)
	return size <= smallPost && (refs[0].Manifest || size <= ProfileOf(charter).Carried)
}

// IsLight reports whether a post is small and within a share, on a chain whose turns leave half of a block empty.
// Such posts have a [Lane] of their own beyond the turn, so they never wait behind a backlog of large ones.
func IsLight(charter *chain.Charter, p *Post) bool {
	return !p.Spare && SealsAtOnce(charter) && IsCarried(charter, p.Refs)
}

// MostStriped returns how many blobs an ingress validator sends one turn in stripes. Those of all ingress validators must fit through one region.
func (s *Shares) MostStriped() int {
	if IsWide(s.charter) {
		return min(wideStriped, s.Capacity()/chain.MaxBlobSize/wideStriped)
	}
	return s.charter.MaxBlobs
}

// TurnBytes returns how many bytes an honest proposer puts in a block, besides the post that reaches that size.
// With the eager pace a wide chain makes two blocks in place of one, since a small post waits for all the bytes of its block.
func TurnBytes(charter *chain.Charter) int {
	if block := charter.MaxBlockBytes(); SealsAtOnce(charter) {
		return max(block/2, min(block, smallBlock))
	}
	return charter.MaxBlockBytes()
}

// Reserve returns how much of a turn is kept free until its seal, for posts within their shares. It is zero if that would not hold a batch.
func Reserve(charter *chain.Charter) int {
	if reserve := TurnBytes(charter) / 8; reserve >= smallBlock {
		return reserve
	}
	return 0
}

// Lane returns how many bytes a block takes beyond its turn, in posts that are [IsLight]. A turn can be dealt ahead, and so be used up, before those have come or are checked.
func Lane(charter *chain.Charter) int {
	if turn := TurnBytes(charter); turn < charter.MaxBlockBytes() {
		return turn / 8
	}
	return 0
}

// costOf returns how long a share takes to earn some weight, if it earns a full blob in a period.
func costOf(weight int, period time.Duration) time.Duration {
	return time.Duration(weight/chain.MaxBlobSize)*period + time.Duration(float64(weight%chain.MaxBlobSize)/chain.MaxBlobSize*float64(period))
}

// Earned returns how much weight a share earns in some time, in whole tokens.
func Earned(charter *chain.Charter, share chain.Rate, d time.Duration) int {
	token := charter.Weight(1)
	return token * int(d/max(1, costOf(token, share.Period())))
}

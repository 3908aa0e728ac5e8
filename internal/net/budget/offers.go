package budget

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// What an ingress validator may offer one turn of a proposer.
const (
	// OfferedBlocks is how many blocks' worth of posts.
	OfferedBlocks = 4
	// MostCarried is how many bytes those offers may carry.
	MostCarried = 3 << 20
	// WideBlobs is the least max_blobs with which they carry the bytes of small posts, and not only manifests.
	WideBlobs = 256
)

// MostOffered returns how many blobs an ingress validator may offer one turn on a wide chain, however small they are.
// All together stay few enough for a plan to be quick, unless that leaves each with too few.
func MostOffered(charter *chain.Charter) int { return max(512, 16384/len(charter.Validators)) }

const (
	// slotsPerFullBlob is for how many slots' offers the guarantee has room, for each full blob that a block holds.
	slotsPerFullBlob = 4
	// offeredPostBytes is the size of a follower's post in an offer, with its ticket and without its bytes.
	offeredPostBytes = 400
	// savedTurns is how many turns' worth of its allowance a sender can save up.
	savedTurns = 2
)

// allowance is what one validator has spent on offers to another, and has yet to earn back.
//
// The two count it alike, so the sender knows when to stop, and its votes never wait behind its offers.
// The receiver allows somewhat more, because they may not see the same rounds at the same time.
type allowance struct {
	spent  amount
	rounds uint64 // that have been paid in
}

// offerTerms is how an allowance is earned, and how much of it can be saved up.
type offerTerms struct{ perRound, capacity amount }

// offerTermsFor lets a validator offer one turn's worth in each round, to all proposers together, if a block has so many slots.
func offerTermsFor(charter *chain.Charter, slots int) offerTerms {
	carried := 2 * wire.MaxCarried
	if charter.MaxBlobs >= WideBlobs {
		carried = min(MostCarried, OfferedBlocks*charter.BlockBytes)
	}
	turnOf := func(posts int) amount {
		return bytePrice.times(float64(posts*offeredPostBytes + carried)).plus(checkPrice.times(float64(posts)))
	}
	turn := turnOf(min(OfferedBlocks*slots, MostOffered(charter)))
	perRound := turnOf(OfferedBlocks * slots).times(1 / float64(len(charter.Validators)))
	return offerTerms{perRound: amount{min(perRound[cpu], turn[cpu]), min(perRound[link], turn[link])}, capacity: turn.times(savedTurns)}
}

// sendersTerms counts on the guarantee too, unless the chain is wide. That grows with a block's bytes, and far exceeds the offers of large blobs.
func sendersTerms(charter *chain.Charter) offerTerms {
	if charter.MaxBlobs >= WideBlobs {
		return offerTermsFor(charter, charter.MaxBlobs)
	}
	return offerTermsFor(charter, max(charter.MaxBlobs, slotsPerFullBlob*max(referenceBlobs, charter.BlockBytes/chain.MaxBlobSize)))
}

// receiversTerms leaves out the offers for the first referenceBlobs slots, which are few enough for the guarantee.
func receiversTerms(charter *chain.Charter) offerTerms {
	if charter.MaxBlobs <= referenceBlobs {
		return offerTerms{}
	}
	t := offerTermsFor(charter, charter.MaxBlobs-referenceBlobs)
	return offerTerms{perRound: t.perRound.times(margin), capacity: t.capacity.times(2)}
}

// overcharge returns how much of an offer's price, which goes by its size, is for signatures that it does not have.
func overcharge(m *wire.Offer, size int) amount {
	return checkPrice.times(float64(max(1, size/offeredBytes) - max(1, len(m.Posts))))
}

func (a *allowance) earn(t offerTerms, rounds uint64) {
	for r := range resources {
		a.spent[r] = max(0, a.spent[r]-t.perRound[r]*float64(rounds-a.rounds))
	}
	a.rounds = rounds
}

// offering is the receiver's side of an allowance.
type offering struct {
	allowance
	size      int  // of the latest offer's frame
	isCovered bool // by the allowance
}

// cover takes the whole price of a frame if anything is left, as its sender does, and reports whether it has.
func (o *offering) cover(t offerTerms, size int) bool {
	if o.size, o.isCovered = size, o.spent.isBelow(t.capacity); o.isCovered {
		o.spent = o.spent.plus(priceOf(wire.KindOffer, size))
	}
	return o.isCovered
}

// settleOffer gives back what was taken for signatures that the latest offer has turned out not to have.
func (a *account) settleOffer(now time.Time, m *wire.Offer) {
	if refund := overcharge(m, a.offers.size); a.offers.isCovered {
		a.offers.spent = a.offers.spent.plus(refund.times(-1))
	} else if refund[cpu] > 0 {
		a.grant(now, wire.KindOffer, refund)
	}
}

// Offers is a validator's count of its allowance with each proposer.
type Offers struct {
	progress
	terms      offerTerms
	allowances []allowance // by validator
}

// NewOffers returns the count of a validator that has offered nothing.
func NewOffers(charter *chain.Charter) *Offers {
	return &Offers{terms: sendersTerms(charter), allowances: make([]allowance, len(charter.Validators))}
}

// Sent must see each offer.
func (o *Offers) Sent(proposer int, m *wire.Offer) {
	a, size := o.of(proposer), wire.NewDraft(m).Size
	a.spent = a.spent.plus(priceOf(wire.KindOffer, size)).plus(overcharge(m, size).times(-1))
}

// Allows reports whether a proposer may be sent another offer.
func (o *Offers) Allows(proposer int) bool { return o.of(proposer).spent.isBelow(o.terms.capacity) }

// HasSpare reports whether a turn's worth is left. That is kept for the posts which a proposer is about to need.
func (o *Offers) HasSpare(proposer int) bool {
	return o.of(proposer).spent.isBelow(o.terms.capacity.times(1 - 1.0/savedTurns))
}

func (o *Offers) of(proposer int) *allowance {
	a := &o.allowances[proposer]
	a.earn(o.terms, o.rounds)
	return a
}

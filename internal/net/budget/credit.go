package budget

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
)

const (
	// margin lets the credit for an answer fade for ten seconds before it falls short.
	margin = 1.26
	// postRefund is what a committed post earns, times its price. It is more than one so that
	// a follower which begins to post during a flood soon has the credit to keep blocks full.
	postRefund = 1.5
	// rememberedBlocks is how many blocks' worth of one follower's blobs can await their refund.
	rememberedBlocks = 24
	// pieceShare is what a validator holds of a blob for a neighbour, times the number of validators, if there are five regions.
	pieceShare = 12
	// pieceOverhead covers the names, the path and the padding in a frame.
	pieceOverhead = 512
	// sliceNameBytes is the size of a frame that names one slice.
	sliceNameBytes = 84
	// furtherStripes is how many more a relay may pass on for one request, unless that allows more. It cannot tell that they are a Byzantine node's junk.
	furtherStripes = 2
)

// claims is what a key may send without paying, and what that follows from.
type claims struct {
	credit   map[wire.Kind]*[resources]limit.Usage
	feeds    bool      // This node has asked it for the stream of blocks, and it has not refused.
	signedAt uint64    // the highest height of any statement that it has sent as its own
	posted   []posting // the blobs for which it is in Budgets.posters, oldest first
}

// posting is what earns one refund. Records with equal bytes each take a slot, so their numbers tell them apart.
type posting struct {
	commitment chain.Hash
	number     uint64
}

// Sent must see each frame before it is sent to a key. A request earns the key credit for the answer.
// An answer that repairs one validator is charged to it, because it is much larger than the request.
func (b *Budgets) Sent(now time.Time, m wire.Message, size int, to ...chain.PublicKey) {
	switch m.(type) {
	case *wire.Votes, *wire.Quorum, *wire.Seal, *wire.RecoveryResponse:
		if len(to) == 1 && b.charter.IndexOf(to[0]) >= 0 {
			b.account(now, to[0]).charge(now, amount{link: float64(size)})
		}
	case *wire.Want, *wire.WantRow, *wire.WantSlice, *wire.WantNeighbours, *wire.SyncRequest, *wire.Follow, *wire.Progress, *wire.RecoveryRequest, *wire.Post, *wire.ReadIndexRequest, *wire.Floods, *wire.FloodQuery, *wire.AttestationQuery, *wire.WantCommits, *wire.WantBlob:
		for _, key := range to {
			if b.accounts[key] != nil || b.charter.IndexOf(key) >= 0 { // Any other key has had no session, and may be made up.
				b.expectAnswer(now, b.account(now, key), m)
			}
		}
	}
}

func (b *Budgets) expectAnswer(now time.Time, a *account, request wire.Message) {
	expect := func(kinds ...wire.Kind) {
		for _, kind := range kinds {
			a.grant(now, kind, priceOf(kind, b.limits.Size(kind)).times(margin))
		}
	}
	n := len(b.charter.Validators)
	switch m := request.(type) {
	case *wire.Want:
		switch m.Form {
		case wire.Whole, wire.Striped, wire.Detour, wire.Onward: // Stripes are part of the guarantee, but an ingress validator that has sent too many answers with the whole blob.
			expect(wire.KindBlob)
		case wire.Relayed:
			a.grant(now, wire.KindPiece, priceOf(wire.KindPiece, stripeBytes).times(float64(max(furtherStripes, m.Stripes))))
			fallthrough
		default:
			a.grant(now, wire.KindPiece, priceOf(wire.KindPiece, (wire.LargestFragment(b.charter)+2*pieceOverhead)*pieceShare/max(n, pieceShare/2)).times(a.fragments))
		}
	case *wire.WantRow:
		if m.Pieces == nil {
			a.grant(now, wire.KindRow, priceOf(wire.KindRow, m.Row.Size+4*m.Row.Blobs+pieceOverhead).times(margin))
		} else if m.Shards > 0 {
			a.grant(now, wire.KindShard, priceOf(wire.KindShard, m.Row.Size/max(1, n/2)+pieceOverhead).times(margin*float64(m.Shards)))
		} else { // A third of the validators' pieces make the row.
			a.grant(now, wire.KindPiece, priceOf(wire.KindPiece, m.Row.Size/(n/3+1)+pieceOverhead).times(margin*float64(m.Pieces.Len())))
		}
	case *wire.WantSlice:
		size := min(m.Row.Size, 2*wire.SliceBytes)
		if m.Table {
			size = m.Row.Size
		}
		a.grant(now, wire.KindSlice, priceOf(wire.KindSlice, size+4*m.Row.Blobs+pieceOverhead).times(margin))
	case *wire.WantNeighbours:
		expect(wire.KindNeighbours)
	case *wire.SyncRequest:
		expect(wire.KindSyncReply)
	case *wire.AttestationQuery:
		if m.Need == wire.NeedPage || m.Need == wire.NeedEndorsements || m.Need != wire.NeedSignature && b.charter.HandoverAt(m.Height) != nil {
			expect(wire.KindAttestations)
		} else {
			a.grant(now, wire.KindAttestations, attestationPrice.times(margin))
		}
	case *wire.WantCommits:
		expect(slices.Repeat([]wire.Kind{wire.KindQuorum}, m.Count)...)
	case *wire.WantBlob:
		expect(wire.KindBlob)
	case *wire.RecoveryRequest:
		expect(wire.KindRecoveryResponse)
	case *wire.ReadIndexRequest:
		expect(wire.KindTestimony, wire.KindTestimony)                                // before and after the heads are committed
		a.grant(now, wire.KindTestimony, priceOf(wire.KindTestimony, statementBytes)) // a validator's own head, beside those
		if m.TakesParts {
			a.grant(now, wire.KindTestimony, priceOf(wire.KindTestimony, b.limits.Size(wire.KindTestimony)/4).times(wire.MaxTestimonyParts))
		}
	case *wire.Post:
		expect(wire.KindRefusal)
	case *wire.Floods:
		expect(wire.KindFloodQuery)
	case *wire.FloodQuery:
		expect(wire.KindFloodProof)
	case *wire.Follow:
		expect(wire.KindFollowReply, wire.KindHeartbeat)
		a.feeds = m.Feed
	case *wire.Progress:
		expect(wire.KindQuorum, wire.KindHeartbeat)
		// A validator that is ahead answers with the commit alone. Any Byzantine node can get itself asked by claiming to be.
		if a.signedAt <= m.Height {
			expect(wire.KindOpen, wire.KindSeal)
			a.grant(now, wire.KindPart, priceOf(wire.KindPart, b.limits.Size(wire.KindPart)).times(float64(b.charter.MaxRows())))
			lacking := max(0, 2*n-m.Prevotes.Len()-m.Precommits.Len())
			a.grant(now, wire.KindVotes, priceOf(wire.KindVotes, lacking*statementBytes).times(margin))
		}
	}
}

// Decoded must see each message of a key before the node acts on it.
func (b *Budgets) Decoded(now time.Time, key chain.PublicKey, m wire.Message) {
	a := b.account(now, key)
	for _, s := range wire.Statements(m) {
		if s.Signer < len(b.charter.Validators) && b.charter.Validators[s.Signer].Key == key {
			a.signedAt = max(a.signedAt, s.Height)
		}
	}
	// A quorum's heads are far larger than the question, and may be sent twice. A validator pays for them before they are gathered.
	if q, ok := m.(*wire.ReadIndexRequest); ok && q.Waits > 0 && b.charter.IndexOf(key) >= 0 {
		a.charge(now, amount{link: 2 * float64(b.limits.Size(wire.KindTestimony))})
	}
	// A refused request is not taken back. Only another request, and no later reply, frees the key again.
	if reply, ok := m.(*wire.FollowReply); ok && !reply.Accepted {
		a.feeds = false
	}
	if offer, ok := m.(*wire.Offer); ok {
		a.settleOffer(now, offer)
	}
	if revocations, ok := m.(*wire.Revocations); ok {
		a.charge(now, checkPrice.times(float64(len(revocations.Vouchers))))
	}
	if post, ok := m.(*wire.Post); ok {
		var number uint64
		if refs := post.Signed.Refs; len(refs) == 1 { // A record is posted alone, and only its reference has its number.
			number = refs[0].Number
		}
		for _, blob := range post.Blobs {
			b.notePoster(a, posting{blob.Commitment(), number})
		}
	}
}

// expectSlices lets a key name each slice of so many blocks, and ask for it.
func (b *Budgets) expectSlices(now time.Time, a *account, blocks float64) {
	slices := blocks * float64(b.charter.MaxRows()+b.charter.BlockBytes/wire.SliceBytes)
	for _, kind := range []wire.Kind{wire.KindHas, wire.KindWantSlice} {
		a.grant(now, kind, priceOf(kind, sliceNameBytes).times(slices))
	}
}

func (b *Budgets) notePoster(a *account, blob posting) {
	if b.posters[blob] != nil {
		return
	}
	b.posters[blob], a.posted = a, append(a.posted, blob)
	if len(a.posted) > rememberedBlocks*b.charter.MaxBlobs {
		if b.posters[a.posted[0]] == a {
			delete(b.posters, a.posted[0])
		}
		a.posted = a.posted[1:]
	}
}

// Committed gives back the price of a block's blobs to the followers that first posted them here. Any one follower
// may be the way in for all that the chain carries, which is far more than could be guaranteed to each.
func (b *Budgets) Committed(now time.Time, blobs []chain.BlobRef) {
	const signedPostBytes = 512
	for _, ref := range blobs {
		blob := posting{ref.Commitment, ref.Number}
		if a := b.posters[blob]; a != nil {
			delete(b.posters, blob)
			a.grant(now, wire.KindPost, priceOf(wire.KindPost, ref.Size+signedPostBytes).times(postRefund))
		}
	}
}

// Disconnected says that a key's session has ended, and with it any request to be fed.
func (b *Budgets) Disconnected(now time.Time, key chain.PublicKey) { b.account(now, key).feeds = false }

func (c *claims) grant(now time.Time, kind wire.Kind, price amount) {
	if c.credit == nil {
		c.credit = map[wire.Kind]*[resources]limit.Usage{}
	}
	if c.credit[kind] == nil {
		c.credit[kind] = new([resources]limit.Usage)
	}
	for r := range resources {
		c.credit[kind][r].Charge(now, price[r], halfLife)
	}
}

// redeem pays one resource of a frame's price from the credit for its kind, and returns what is left to pay.
func (c *claims) redeem(now time.Time, kind wire.Kind, r int, price float64) float64 {
	if kind == wire.KindSpareSlice { // It answers the same request.
		kind = wire.KindSlice
	}
	if c.credit[kind] == nil {
		return price
	}
	credit := &c.credit[kind][r]
	paid := min(price, credit.At(now, halfLife))
	credit.Charge(now, -paid, halfLife)
	return price - paid
}

// isFed reports whether an upstream sends frames of a kind to the followers that it feeds.
func isFed(kind wire.Kind) bool {
	return kind.IsStream() || kind == wire.KindQuorum || kind == wire.KindBlob
}

package pending

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// askedPositions is how many of its last requests a node takes an answer to. Its tip moves while they are on their way.
const askedPositions = 8

// Positions answers how far the ordered namespaces have come. The store works that out from the blocks. After
// a jump it cannot, and the node asks its peers for what the tip's header names. Until then it takes
// and proposes no record, and votes for no block that has one, but does everything else.
type Positions struct {
	heights *Heights
	head    chain.Hash      // the block after which known holds; zero if none
	known   chain.Positions // spares each post a look at the store
	asked   []chain.Hash
	askAt   time.Time
}

// AtHead returns a cursor after the node's head, which for a validator is its tip. It is nil while the positions are
// not known, and while an order keeps blocks that the node lacks: a record that seems fenced may be saved in one.
func (ps *Positions) AtHead() *chain.Cursor {
	hs := ps.heights
	order, _ := hs.env.Charter.Obeyed()
	if p, isKnown := ps.afterHead(); isKnown && hs.Ahead.Head().Height >= order.Height {
		return p.Cursor(hs.guard.Heeded())
	}
	return nil
}

// After returns what a child of the head that commits some blobs must say of the positions. Unless [Positions.AtHead] is known, none may be a record or an opening.
func (ps *Positions) After(committed []chain.BlobRef) chain.Hash {
	if p, isKnown := ps.afterHead(); isKnown {
		return p.After(committed).Hash()
	}
	return ps.named()
}

// AreKnown reports whether the node has those of its head.
func (ps *Positions) AreKnown() bool {
	_, isKnown := ps.afterHead()
	return isKnown
}

func (ps *Positions) afterHead() (_ chain.Positions, isKnown bool) {
	if head := ps.heights.Ahead.Head(); head.Hash != ps.head {
		p, err := ps.heights.Ahead.Store.Positions(head.Height)
		if err != nil { // If the store has failed, the next step says so.
			return chain.Positions{}, false
		}
		ps.head, ps.known = head.Hash, p
	}
	return ps.known, true
}

// named returns the hash that the tip has.
func (ps *Positions) named() chain.Hash {
	if tip := ps.heights.TipProof(); tip != nil {
		return tip.Header.Positions
	}
	return chain.Hash{}
}

// Fetch asks a peer and a validator for the tip's positions, if the node lacks them.
func (ps *Positions) Fetch(all []*peers.Peer) {
	env := ps.heights.env
	if ps.named().IsZero() || len(all) == 0 || ps.AreKnown() || !env.DueOrWake(ps.askAt) {
		return
	}
	ps.askAt = env.Now().Add(timing.LastRetry)
	env.WakeAt(ps.askAt)
	ps.asked = append(ps.asked[max(0, len(ps.asked)+1-askedPositions):], ps.named())
	env.Send(&wire.Want{Commitment: ps.named()}, peers.DrawTwo(env.Rand, all)...)
}

// OnWant answers a peer that asks for the positions of one of the last blocks, and reports whether it has asked for such.
func (ps *Positions) OnWant(p *peers.Peer, m *wire.Want) bool {
	env := ps.heights.env
	if ps.named().IsZero() {
		return false
	}
	ps.afterHead() // The store reads them when they are first needed.
	wanted, isHere := env.Store.RecentPositions(m.Commitment)
	if !isHere || m.Form != wire.Whole || !ps.heights.registries.MayAnswer(p) {
		return false
	}
	env.Send(&wire.Blob{Blob: wanted.Blob()}, p.Key)
	return true
}

// OnBlob keeps a blob from any peer if it was asked for. Its hash is all the proof that it needs.
func (ps *Positions) OnBlob(blob chain.Blob) {
	if !slices.Contains(ps.asked, blob.Commitment()) {
		return
	}
	if p, err := chain.DecodePositions(blob.Bytes()); err == nil {
		ps.asked = nil
		ps.heights.env.Check(ps.heights.env.Store.KeepPositions(p))
	}
}

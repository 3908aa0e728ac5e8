package validator

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/cache"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// needs knows which rows this validator must keep, and which it must look for.
type needs struct {
	env       *host.Env
	heights   *pending.Heights
	inventory *blobs.Inventory
	voter     *voter.Voter
	spreader  *blobs.Spreader
	deadline  *deadline
	rows      *builder

	keep, fetch []chain.Polka  // whose blobs the voter last wanted kept, and fetched
	sought      chain.Position // the last round whose rows were overdue
}

func (n *needs) beginHeight() { n.keep, n.fetch = nil, nil }

// searches returns the rows that should have been here by now, and who has signed for them.
// A search goes on even if a late shard comes. To end it would drop its pieces, and they would all be asked for again.
func (n *needs) searches() (searches []blobs.Search) {
	h, m := n.heights.Current(), n.voter.Current()
	if n.heights.Behind() {
		return nil
	}
	s, d, at := h.Stream(), h.Decision(), chain.Position{Height: h.Number(), Round: h.Round()}
	switch {
	case d == nil && s.Seal == nil || n.inventory.Holds(h.Header()):
	case d != nil && (n.sought == at || n.spreader.HasStoppedOrWake() || n.env.DueOrWake(n.deadline.forShards(1))): // The next height will soon need us.
		n.sought = at
		return []blobs.Search{{Rows: h.Rows(), Holders: d.Certificate().Signers}}
	case d == nil && (n.sought == at || n.env.DueOrWake(n.deadline.forShards(slowLinks))):
		n.sought = at
		var holders chain.Set
		for _, vote := range m.Votes().Missing(m.Round(), nil, nil, nil) { // All the votes of the round.
			if vote.Digest == s.Proposal.Hash() {
				holders.Add(vote.Signer)
			}
		}
		holders.Add(h.Proposer())
		for _, polka := range n.kept() {
			if polka.Certificate.Digest == s.Proposal.Hash() {
				holders.Join(polka.Certificate.Signers)
			}
		}
		searches = append(searches, blobs.Search{Rows: h.Rows(), Holders: holders})
	}
	if d != nil {
		return nil
	}
	for _, polka := range n.kept() {
		if s.Seal == nil || polka.Certificate.Digest != s.Proposal.Hash() {
			searches = append(searches, blobs.Search{Rows: polka.Header.Rows, Holders: polka.Certificate.Signers})
		}
	}
	for _, polka := range n.fetch {
		holders := m.Reports().Holders(polka)
		holders.Join(polka.Proof().Certificate.Signers)
		// Our wait for these has room for two round trips.
		searches = append(searches, blobs.Search{Rows: polka.Header().Rows, Holders: holders, Patience: timing.Delay(n.deadline.grade()) * 9 / 4})
	}
	return searches
}

// pin lists the rows that a validator needs beyond those of the open heights. It keeps the tip's for those that a lying proposer has left out.
func (n *needs) pin(pins cache.Pins) {
	for _, turn := range n.rows.ahead {
		pins.Add(turn.refs)
	}
	pins.Add(n.rows.own.refs)
	if tip := n.heights.TipProof(); tip != nil {
		pins.Add(tip.Header.Rows)
	}
	for _, polka := range n.kept() {
		pins.Add(polka.Header.Rows)
	}
}

// kept returns the polkas whose blobs must stay: our lock's, the one that the order carries over, and those that the voter may act on.
func (n *needs) kept() (polkas []chain.Proof) {
	if lock := n.voter.LockProof(); lock != nil {
		polkas = append(polkas, *lock)
	}
	if carried := n.voter.Carried.At(n.voter.Current()); carried != nil {
		polkas = append(polkas, *carried)
	}
	for _, polka := range n.keep {
		polkas = append(polkas, polka.Proof())
	}
	return polkas
}

package pending

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending/stream"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// CheckStream authenticates an open, a part or a seal, whoever passed it on. It
// returns the height to whose streams the message is new, or nil if it is not
// to be kept. An error means that no honest peer would have sent it. If the peer leads, the caller follows it to any later round.
//
// A frame pays for one signature, so a seal's certificate is checked only if the seal is then kept. Otherwise every copy would be new.
func (hs *Heights) CheckStream(p *peers.Peer, m wire.Message, leads bool) (*Height, stream.Verified, error) {
	s, err := stream.Claim(hs.env.Charter, m)
	if err != nil {
		return nil, stream.Verified{}, err
	}
	if !hs.guard.Counts(s.Era) {
		return nil, stream.Verified{}, nil
	}
	hs.HintBy(p, s)
	h := hs.at(s.Height)
	if h == nil {
		if seal, ok := m.(*wire.Seal); !ok {
			p.Postpone(m, s.Height, hs.next.number)
		} else if seal.Attached() == nil { // A certificate is too large to keep unverified.
			p.PostponeIn(placesOf(seal), m, s.Height, hs.next.number)
		}
		return nil, stream.Verified{}, nil
	}
	if held := h.streams.Stream(s.Round).At(s.Position); held != nil {
		return nil, stream.Verified{}, hs.accuseIfSigned(*held, s)
	}
	if kept := h.streams.Covers(s.Round) || leads && s.Round > h.Round(); !kept && s.Step == chain.Seal {
		return nil, stream.Verified{}, nil
	}
	verified, err := stream.Verify(hs.env.Charter, h.Order(), m)
	if err != nil {
		return nil, verified, err
	}
	return h, verified, nil
}

// accuseIfSigned checks a statement only if it is new evidence beside the one that is held.
func (hs *Heights) accuseIfSigned(held, s chain.Statement) error {
	if !hs.IsNewEvidence(held, s) {
		return nil
	}
	err := hs.env.Charter.VerifyStatement(s)
	if err == nil {
		hs.Accuse(held, s)
	}
	return err
}

// placesOf returns how many small messages a seal counts for, so that a peer's early ones take about 1 MiB at most.
// The largest leaves a few places for the votes.
func placesOf(seal *wire.Seal) int {
	const blobsPerPlace = chain.MaxBlobsPerBlock / 56
	_, listed := chain.SizeOfRows(seal.Header.Rows)
	return 1 + listed/blobsPerPlace
}

// OnCommit takes a certificate that another node gathered. It overrides
// whatever stream is held for its round.
func (hs *Heights) OnCommit(p *peers.Peer, proof chain.Proof) error {
	number := proof.Header.Height
	if era := hs.guard.Era(); proof.Certificate.Era < era {
		order, _ := hs.env.Charter.Obeyed()
		p.HoldsGivenUp = p.HoldsGivenUp || order.Era == era && number > order.Height
	}
	h := hs.at(number)
	highest := number > hs.Target() && !hs.guard.Doubts(proof)
	if !highest && (h == nil || h.decision != nil) && !hs.lacksEarly(number) && !hs.Ahead.lacks(proof) && !hs.guard.IsNews(proof) {
		return nil
	}
	c, err := hs.guard.Certify(proof)
	if err != nil {
		return err
	}
	if h != nil { // Of a later height, the peer may only have been shown the certificate.
		hs.Hint(p, number-1)
	}
	hs.Learn(c)
	// A follower that is ahead of a validator which commits nothing is the sign of a restore.
	// The other validators may have been restored too, and have no follower to tell them.
	stalled := hs.env.Now().Sub(hs.committedAt) > timing.StaleAfter(hs.env.Charter.BlockInterval.Duration)
	if highest && stalled && hs.env.IsValidator() && !p.IsValidator() {
		hs.guard.ShowValidators()
	}
	return nil
}

// Learn takes a verified commit of any height.
func (hs *Heights) Learn(c chain.Certified) {
	if !hs.guard.Accept(c) {
		return
	}
	hs.sync.Certified(c)
	hs.Ahead.note(c)
	if h := hs.at(c.Header().Height); h != nil && h.decision == nil {
		h.Decide(c)
		hs.env.Notify(host.Event{Kind: host.Decided, Height: h.number, Round: c.Certificate().Round, Hash: c.Hash()})
	} else if hs.lacksEarly(c.Header().Height) {
		hs.early[c.Header().Height] = c
	}
}

func (hs *Heights) lacksEarly(number uint64) bool {
	_, isKept := hs.early[number]
	return !isKept && !hs.env.IsValidator() && !hs.FarBehind() && hs.next.number < number && number <= hs.tip.Height+timing.MaxLag
}

// Hint notes that a peer seems to have committed a height.
func (hs *Heights) Hint(p *peers.Peer, height uint64) { hs.sync.Hint(p.Key, height, hs.env.Now()) }

// HintBy takes a peer's own statement as a hint, because a validator signs only at the height above its tip.
func (hs *Heights) HintBy(p *peers.Peer, s chain.Statement) {
	if s.Signer == p.Index() && s.Height > 0 {
		hs.Hint(p, s.Height-1)
	}
}

// IsNewEvidence reports whether two statements conflict, and their signer has not yet
// been accused at their height just before.
func (hs *Heights) IsNewEvidence(first, second chain.Statement) bool {
	return first.Conflicts(second) && hs.accused[first.Signer] != first.Height
}

// Accuse reports two verified statements, if they are new evidence.
func (hs *Heights) Accuse(first, second chain.Statement) {
	if hs.IsNewEvidence(first, second) {
		hs.accused[first.Signer] = first.Height
		hs.env.Notify(host.Event{Kind: host.Equivocation, Height: first.Height, Round: first.Round, Evidence: []chain.Statement{first, second}})
	}
}

package validator

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// With a bare quorum everybody waits for every vote, and so for every lost packet, which TCP takes a round trip
// or more to repeat. A neighbour most likely has what was in it, and is a few milliseconds away.
// So neighbours then help each other before anything is overdue. See journal/lost-packets.md.

const (
	// sealCopies is to how many neighbours a seal is passed on.
	sealCopies = 2
	// mostPolls bounds the early questions in one wait.
	mostPolls = 12
)

// poll is the early questions about one lack.
type poll struct {
	voters, sent int
	quietSince   time.Time // since when neither has changed
}

// shareSeal passes a far proposer's seal on to the next neighbours in the order of the validators.
func (r *repair) shareSeal() {
	h := r.heights.Current()
	seal, proposer := h.Stream().Seal, r.validators.Get(h.Proposer())
	if seal == nil || seal == r.shared {
		return
	}
	if r.shared = seal; proposer == nil || proposer.Near() || !r.heights.IsQuorumBare() {
		return
	}
	count := len(r.env.Charter.Validators)
	after := func(p *peers.Peer) int { return (p.Index() - r.env.Index + count) % count }
	near := slices.Clone(r.validators.Region(r.env.Self.Region))
	slices.SortFunc(near, func(a, b *peers.Peer) int { return after(a) - after(b) })
	var to []chain.PublicKey
	for _, p := range near[:min(len(near), sealCopies)] {
		to = append(to, p.Key)
	}
	r.env.Send(seal, to...)
}

// pollIfQuiet asks a neighbour whenever the votes have stopped between half of the power and a quorum.
func (r *repair) pollIfQuiet(lack lack, p *poll) {
	if lack != lacksPrevotes && lack != lacksPrecommits || p.sent == mostPolls || !r.heights.IsQuorumBare() {
		return
	}
	m, charter := r.voter.Current(), r.env.Charter
	voters := m.Votes().Voters(max(chain.Prevote, m.Awaits()))
	if voters.Len() != p.voters {
		p.voters, p.quietSince = voters.Len(), r.env.Now()
	}
	if power := charter.Power(voters); charter.IsQuorum(power) || !charter.IsQuorum(power+power/3) || !r.env.DueOrWake(r.deadline.after(p.quietSince, timing.Jitter)) {
		return
	}
	p.sent, p.quietSince = p.sent+1, r.env.Now()
	r.env.WakeAt(r.deadline.after(p.quietSince, timing.Jitter))
	if near := r.validators.PickNeighbour(); near != nil && near.Near() {
		r.env.Send(r.progress(), near.Key)
	}
}

package validator

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// newcomers carries a wait's questions to those whom a pending charter adds. If the
// validators were restored, that charter may have begun long ago, and only they would know.
type newcomers struct {
	env      *host.Env
	guard    *forks.Guard
	peers    *peers.Table
	voter    *voter.Voter
	contacts []wire.Contact // that are being dialed
}

// ask sends each its question, or dials it. The host knows where members are.
func (n *newcomers) ask() {
	lineup := n.env.Charter.Lineup()
	for place := len(n.env.Charter.Validators); place < len(lineup); place++ {
		question, member := n.voter.Handshake().Question(place), lineup[place]
		switch {
		case question == nil:
		case n.peers.Get(member.Key) != nil:
			n.env.Send(question, member.Key)
		case !slices.ContainsFunc(n.contacts, func(c wire.Contact) bool { return c.Key == member.Key }):
			contact := wire.Contact{Key: member.Key, Name: member.Name}
			n.contacts = append(slices.Clip(n.contacts), contact)
			n.env.Dial(contact)
		}
	}
}

// placeOf returns a newcomer's place in [chain.Charter.Lineup], or -1 for any other peer.
func (n *newcomers) placeOf(p *peers.Peer) int {
	if p.IsValidator() {
		return -1
	}
	return slices.IndexFunc(n.env.Charter.Lineup(), func(m chain.Member) bool { return m.Key == p.Key })
}

// onAnswer takes one whose commit the replica has seen already.
func (n *newcomers) onAnswer(place int, m *wire.RecoveryResponse) error {
	if m.Tip != nil && n.guard.Doubts(*m.Tip) {
		return nil
	}
	_, err := n.voter.Handshake().TakeResponse(place, m)
	return err
}

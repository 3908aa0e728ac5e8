package p2p

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/budget"
	"github.com/barge-chain/barge/internal/net/wire"
)

// rules are what follows from the charters that are known.
type rules struct {
	charter *chain.Charter // in force
	newest  *chain.Charter
	limits  wire.Limits
}

func rulesOf(charter *chain.Charter) *rules {
	return &rules{charter, charter.NewestCharter(), wire.LimitsOf(charter)}
}

// isValidator also holds for the members of a pending charter, which connect before it begins.
func (r *rules) isValidator(key chain.PublicKey) bool {
	return r.charter.IndexOf(key) >= 0 || r.newest.IndexOf(key) >= 0
}

// admits reports whether the holder of a ticket's key belongs to the network. One that is or has been a validator needs only the key.
func (r *rules) admits(t chain.Ticket) bool {
	_, isMember := r.newest.NameOf(t.Key)
	return isMember || r.charter.VerifyTicket(t) == nil || r.newest != r.charter && r.newest.VerifyTicket(t) == nil
}

// isBehind reports whether a greeting claims a later charter, or an order that may void some of these.
func (r *rules) isBehind(hello wire.Greeting) bool {
	return hello.NewestCharter > r.newest.Number || hello.Era > r.newest.NewestEra()
}

// largeFrameMemory returns how many bytes the large frames of all peers may take together.
func (r *rules) largeFrameMemory() int { return max(largeFrameBytes, 3*r.limits.Largest()) }

// SetCharter has admission, budgets and the limits on frames follow a charter that is in force, and any later one that is known.
// It must be called whenever either changes. It closes the sessions of followers whose tickets have become void.
func (n *Network) SetCharter(charter *chain.Charter) {
	r := rulesOf(charter)
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.rules.Swap(r)
	n.largeFrames.grow(r.largeFrameMemory() - old.largeFrameMemory())
	n.budgets.use(func(all *budget.Budgets, _ time.Time) { all.SetCharter(charter) })
	for _, s := range n.sessions {
		s.outbox.setLimits(r.limits)
		if s.isGuest && r.admits(s.ticket) {
			n.end(s, errAdmitted)
		} else if !s.isGuest && !slices.Equal(charter.Issuers(), old.charter.Issuers()) && !r.admits(s.ticket) {
			n.end(s, stranger)
		}
	}
}

var errAdmitted = errors.New("the guest has turned out to belong to the network, and gets a new session")

// carries reports whether a message passes, either way. With a guest that is only what can show that it belongs to the network.
func (s *session) carries(m wire.Message) bool {
	switch m.(type) {
	case *wire.Standing, *wire.CharterQuery, *wire.Charters, *wire.Order:
		return true
	}
	return !s.isGuest
}

// vouches reports whether a peer may be a guest, on the word of this node's own configuration. A node that has
// been away may know neither the operator of its contact's ticket nor a charter with its key, and has nobody else to ask.
func (n *Network) vouches(key chain.PublicKey, inbound bool) bool {
	return !inbound && (slices.Contains(n.contacts, key) || n.succession.includes(key))
}

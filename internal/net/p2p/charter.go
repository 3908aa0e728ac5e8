package p2p

import (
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
	room    Room
}

func rulesOf(charter *chain.Charter) *rules {
	limits := wire.LimitsOf(charter)
	return &rules{charter, charter.NewestCharter(), limits, RoomOf(limits)}
}

// isValidator also holds for the members of a pending charter, which connect before it begins.
func (r *rules) isValidator(key chain.PublicKey) bool {
	return r.charter.IndexOf(key) >= 0 || r.newest.IndexOf(key) >= 0
}

// admits reports whether the holder of a ticket's key belongs to the network. One that is or has been a validator needs only its last key.
func (r *rules) admits(t chain.Ticket) bool { return r.knows(t) && !r.charter.HasRetired(t.Key) }

// knows is [rules.admits], but also holds for a retired key.
func (r *rules) knows(t chain.Ticket) bool {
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
		if s.isGuest && !s.isRevoked && s.link.spare == nil && r.admits(s.ticket) {
			n.end(s, errAdmitted)
		} else if !s.isGuest && !slices.Equal(charter.Issuers(), old.charter.Issuers()) && !r.admits(s.ticket) {
			n.end(s, stranger)
		}
	}
}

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
	for key, s := range n.sessions {
		s.outbox.setLimits(r.limits)
		if !slices.Equal(charter.Issuers(), old.charter.Issuers()) {
			if !r.admits(chain.Ticket{Name: s.peer.Name, Key: key, Signature: s.ticket}) && !n.vouches(key, s.inbound) {
				n.end(s, stranger)
			}
		}
	}
}

// vouches reports whether a peer is let in on the word of this node's own configuration. A node that has
// been away may know neither the operator of its contact's ticket nor a charter with its key, and has nobody else to ask.
func (n *Network) vouches(key chain.PublicKey, inbound bool) bool {
	return !inbound && (slices.Contains(n.contacts, key) || n.succession.includes(key))
}

package p2p

import (
	"context"
	"errors"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A validator may have missed its own rotation, and the operator may have revoked its old key since. Its peers then tell that key nothing,
// and it takes the new one only once they have shown it the charter. So it calls a peer that refuses it as revoked by each of its spare keys.
//
// Such a session is a guest's, and brief. The node goes by its old key at all other peers, so a false refusal costs only the session with the liar.

// spareSession is how long such a session lasts, and how long the node waits to be shown a charter that a caller has claimed.
const spareSession = 5 * time.Second

var (
	errRevoked   = errors.New(string(revoked))
	errSpareTime = errors.New("this node's key may be revoked, so it calls anew")
)

// spareAt returns the spare identity by which a peer is being called, or nil.
func (n *Network) spareAt(peer chain.PublicKey) *identity {
	value, _ := n.sparesInUse.Load(peer)
	spare, _ := value.(*identity)
	return spare
}

// spares returns the other network keys of a validator.
func (n *Network) spares() (others []*identity) {
	own := n.Self().Key
	if n.networkKeys == nil || !n.rules.Load().isValidator(own) {
		return nil
	}
	for _, key := range n.networkKeys() {
		if spare, err := newIdentity(key); err == nil && spare.public != own {
			others = append(others, spare)
		}
	}
	return others
}

// callBySpares tries them until one has led to a session.
func (d *dialer) callBySpares(ctx context.Context, key chain.PublicKey) {
	n := d.network
	refusal := n.refusal.Load()
	defer n.sparesInUse.Delete(key)
	for _, spare := range n.spares() {
		n.sparesInUse.Store(key, spare)
		d.tries-- // It is for the same address.
		if d.call(ctx, key) == nil {
			return
		}
		n.refusal.Store(refusal) // The status is about the node's own key.
	}
}

// cutShort soon ends a session that is by a spare key. It also ends one that keeps the node from trying those,
// since peers do call a revoked key. claimed is the number of the peer's newest charter.
func (n *Network) cutShort(s *session, claimed uint64) {
	mayBeRevoked := func() bool {
		r, own := n.rules.Load(), n.Self().Key
		return s.inbound && (claimed > r.newest.Number || claimed > r.charter.Number && r.newest.LastKey(own) != own)
	}
	isSpare := s.link.spare != nil
	if !isSpare && !mayBeRevoked() {
		return
	}
	n.wg.Go(func() {
		if sleep(s.ctx, spareSession); s.ctx.Err() == nil && (isSpare || mayBeRevoked() && len(n.spares()) > 0) {
			s.fail(errSpareTime)
		}
	})
}

package p2p

import (
	"errors"

	"github.com/barge-chain/barge/chain"
)

var errRekeyed = errors.New("this node has replaced its key")

// SetKey makes another key the node's, which must be a member's. Peers know a session by the key that it was opened with, so all end and are opened anew.
func (n *Network) SetKey(key chain.PrivateKey, forwards []chain.Forward) error {
	identity, err := newIdentity(key)
	if err != nil {
		return err
	}
	identity.forwards = forwards
	n.mu.Lock()
	defer n.mu.Unlock()
	n.identity.Store(identity)
	for _, s := range n.sessions {
		n.end(s, errRekeyed)
	}
	return nil
}

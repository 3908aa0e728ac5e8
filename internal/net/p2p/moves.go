package p2p

import (
	"errors"

	"github.com/barge-chain/barge/chain"
)

var errNoAddress = errors.New("no address is known for it")

// Relocate gives the address that a peer has signed. Whenever that peer is dialed, this takes turns with the address
// that [Network.Dial] was given, which may be out of date, but may also be the only one that works from here.
func (n *Network) Relocate(key chain.PublicKey, address string) { n.moves.Store(key, address) }

// nextAddress returns where to try next, or nothing if no address is known.
func (d *dialer) nextAddress() string {
	d.tries++
	if signed, known := d.network.moves.Load(d.peer.Key); known && (d.tries%2 == 0 || d.peer.Address == "") {
		return signed.(string)
	}
	return d.peer.Address
}

package p2p

import (
	"io"
	"net"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// accepted is the one-byte answer to a good knock. Any other is the number of a refusal.
const accepted = 0

// knock sends this node's knock, and returns the connection on which to start
// TLS. It does not wait for the answer, so knocking adds no round trip.
func (n *Network) knock(socket net.Conn, peer chain.PublicKey) (net.Conn, error) {
	identity := n.identity.Load()
	proof, _, err := identity.proofs(peer)
	if err != nil {
		return nil, err
	}
	hello := n.hello
	_, err = socket.Write(wire.EncodeKnock(wire.Knock{
		Protocol: hello.Protocol, Genesis: hello.Genesis, Proof: proof,
		Ticket: chain.Ticket{Name: hello.Contact.Name, Key: identity.public, Signature: hello.Ticket},
	}))
	return &knocked{Conn: socket, network: n, peer: peer}, err
}

// knocked is a dialer's socket. Its first read takes the answer to the knock off the stream.
type knocked struct {
	net.Conn
	network  *Network
	peer     chain.PublicKey
	answered bool
}

func (k *knocked) Read(p []byte) (int, error) {
	if !k.answered {
		var answer [1]byte
		if _, err := io.ReadFull(k.Conn, answer[:]); err != nil {
			return 0, err
		}
		if int(answer[0])-1 == slices.Index(refusals, otherKey) {
			k.network.hearForwards(k.peer, k.Conn)
		}
		if answer[0] != accepted {
			return 0, k.network.refusedBy(k.peer, int(answer[0])-1)
		}
		k.answered = true
	}
	return k.Conn.Read(p)
}

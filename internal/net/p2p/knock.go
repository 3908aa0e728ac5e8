package p2p

import (
	"cmp"
	"errors"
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
	identity := cmp.Or(n.spareAt(peer), n.identity.Load())
	proof, _, err := identity.proofs(peer)
	if err != nil {
		return nil, err
	}
	hello := n.hello
	knock := wire.Knock{
		Protocol: hello.Protocol, Genesis: hello.Genesis, Proof: proof,
		Ticket: chain.Ticket{Name: hello.Contact.Name, Key: identity.public, Signature: hello.Ticket},
	}
	// Not every knock has an introduction, since an earlier release that knows the key would take that for the start of TLS.
	_, introduces := n.succession.unaware.LoadAndDelete(peer)
	if introduces {
		knock.Introduction = wire.Introduction{Ticket: n.ticket, Forwards: identity.lastForwards()}
	}
	_, err = socket.Write(wire.EncodeKnock(knock))
	return &knocked{Conn: socket, network: n, peer: peer, canSayMore: !introduces && len(identity.forwards) > 0}, err
}

var errUnintroduced = errors.New("the peer does not know this node's present key")

// knocked is a dialer's socket. Its first read takes the answer to the knock off the stream.
type knocked struct {
	net.Conn
	network  *Network
	peer     chain.PublicKey
	answered bool
	// canSayMore says that the knock has left out an introduction.
	canSayMore bool
}

func (k *knocked) Read(p []byte) (int, error) {
	if !k.answered {
		var answer [1]byte
		if _, err := io.ReadFull(k.Conn, answer[:]); err != nil {
			return 0, err
		}
		if int(answer[0])-1 == slices.Index(refusals, otherKey) {
			return 0, &hasOtherKey{k.network.refusedBy(k.peer, int(answer[0])-1), readForwards(k.Conn)}
		}
		if int(answer[0])-1 == slices.Index(refusals, stranger) && k.canSayMore {
			k.network.succession.unaware.Store(k.peer, true)
			return 0, errUnintroduced
		}
		if answer[0] != accepted {
			return 0, k.network.refusedBy(k.peer, int(answer[0])-1)
		}
		k.answered = true
	}
	return k.Conn.Read(p)
}

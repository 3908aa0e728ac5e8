package wire

import (
	"fmt"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire/pb"
)

// protocolNumber numbers the messages that this release sends. It is independent of [chain.Version].
//
// A release accepts the number after its own, so the newer of two nodes must send only what the older can read.
// A release that cannot do that skips a number, and raises [oldestPeer]. That is why 9 and 11 were never used.
const protocolNumber = 12

// oldestPeer is the lowest number that this release talks to.
const oldestPeer = 12

// Protocol is what a node says in its knock and its hello.
var Protocol = protocolOf(protocolNumber)

func protocolOf(number int) string { return fmt.Sprint("/barge/", number) }

// numberOf is the inverse of [protocolOf].
func numberOf(protocol string) (number int, ok bool) {
	_, err := fmt.Sscanf(protocol, "/barge/%d", &number)
	return number, err == nil && number >= 0 && protocol == protocolOf(number)
}

// IsNeighbour reports whether this release talks to one with some [Protocol].
func IsNeighbour(protocol string) bool {
	number, ok := numberOf(protocol)
	return ok && number >= oldestPeer && number <= protocolNumber+1
}

// IsOlder reports whether a protocol is that of an earlier release.
func IsOlder(protocol string) bool {
	number, ok := numberOf(protocol)
	return ok && number < protocolNumber
}

const maxVersion = 64

// Greeting is what nodes exchange before any frame: a hello or a refusal.
type Greeting struct {
	Protocol string
	Genesis  chain.Hash
	Contact  Contact
	// Ticket is the operator's signature on a follower's name and key.
	Ticket chain.Signature
	// Epoch changes when the sender restarts, or loses a session with the receiver.
	Epoch uint64
	// NewestCharter is the number of the newest that the sender knows.
	NewestCharter uint64
	// Era is the sender's [chain.Genesis.NewestEra].
	Era chain.Era
	// Version is the sender's release, to show to operators. It is cut to [maxVersion] characters.
	Version string
	// Refusal, if set, says why the sender hangs up. The fields above are then unset.
	Refusal string
	// Referral is a follower to call instead, if the sender refuses for lack of room.
	Referral *Contact
}

// EncodeGreeting returns g's bytes.
func EncodeGreeting(g Greeting) []byte {
	if g.Refusal != "" {
		m := &pb.Greeting{Refusal: g.Refusal}
		if g.Referral != nil {
			m.Contact = encodeContact(*g.Referral)
		}
		return marshal(m)
	}
	return marshal(&pb.Greeting{
		Protocol: g.Protocol, Genesis: g.Genesis[:], Contact: encodeContact(g.Contact), Ticket: g.Ticket[:], Epoch: g.Epoch, NewestCharter: g.NewestCharter,
		Era: uint64(g.Era), Version: g.Version[:min(len(g.Version), maxVersion)],
	})
}

// DecodeGreeting is the inverse of [EncodeGreeting].
func DecodeGreeting(data []byte) (Greeting, error) {
	var m pb.Greeting
	if !unmarshal(data, &m, 0) {
		return Greeting{}, fmt.Errorf("%w greeting", chain.ErrMalformed)
	}
	var d decoder
	g := Greeting{Refusal: m.Refusal}
	switch {
	case m.Refusal == "":
		g = Greeting{
			Protocol: m.Protocol, Genesis: d.hash(m.Genesis), Contact: d.contact(m.Contact), Ticket: d.signature(m.Ticket), Epoch: m.Epoch, NewestCharter: m.NewestCharter,
			Era: chain.Era(m.Era), Version: m.Version,
		}
		if !isShowable(m.Version, maxVersion) {
			d.fault = "version"
		}
	case m.Contact != nil:
		g.Referral = new(d.contact(m.Contact))
	}
	if d.fault != "" {
		return Greeting{}, fmt.Errorf("%w greeting: bad %s", chain.ErrMalformed, d.fault)
	}
	return g, nil
}

// Validate checks that c's texts are short, and safe to show. Any may be empty.
func (c Contact) Validate() error {
	for _, field := range []struct {
		what, text string
		most       int
	}{{"name", c.Name, chain.MaxNamespaceLength}, {"region", c.Region, maxRegion}, {"address", c.Address, maxAddress}} {
		if !isShowable(field.text, field.most) {
			return fmt.Errorf("a node's %s is at most %d characters of printable ASCII, not %q", field.what, field.most, field.text)
		}
	}
	return nil
}

func isShowable(text string, most int) bool {
	return len(text) <= most && !strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r > '~' })
}

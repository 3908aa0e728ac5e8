package chain

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Address is a node's own word of where it can be dialed, signed by its network key. Of two, the higher sequence number counts.
type Address struct {
	Key       PublicKey `json:"key"`
	Sequence  uint64    `json:"sequence"`
	Address   string    `json:"address"` // host:port
	Region    string    `json:"region"`
	Signature Signature `json:"signature"`
}

// MaxAddressLength is that of the longest host name with a port.
const MaxAddressLength = 262

// MaxRegionLength is that of the longest name of a region.
const MaxRegionLength = 64

// MaxAddressSize is the longest encoding of an [Address].
const MaxAddressSize = len(PublicKey{}) + 8 + 2 + MaxAddressLength + 1 + MaxRegionLength + len(Signature{})

const addressPurpose, presencePurpose, forwardPurpose = "address", "presence", "forward"

// SignAddress returns the address of a key's holder.
func (g *Genesis) SignAddress(key PrivateKey, sequence uint64, address, region string) Address {
	a := Address{Key: key.Public(), Sequence: sequence, Address: address, Region: region}
	a.Signature = g.Sign(key, addressPurpose, a.appendClaim(nil))
	return a
}

// VerifyAddress checks that an address was signed by the key that it names.
func (g *Genesis) VerifyAddress(a Address) error {
	return g.verifyBy(a.Key, addressPurpose, a.appendClaim(nil), a.Signature)
}

func (g *Genesis) verifyBy(key PublicKey, purpose string, payload []byte, sig Signature) error {
	if !ed25519.VerifyWithOptions(key[:], g.signedBytes(purpose, payload), sig[:], zip215) {
		return ErrSignature
	}
	return nil
}

func (a Address) appendClaim(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, a.Key[:]...), a.Sequence)
	return appendName(append(binary.BigEndian.AppendUint16(b, uint16(len(a.Address))), a.Address...), a.Region)
}

// Append adds a's encoding to b:
//
//	key 32 | sequence u64 | length u16 | address | length u8 | region | signature 64
func (a Address) Append(b []byte) []byte { return append(a.appendClaim(b), a.Signature[:]...) }

// DecodeAddress is the inverse of [Address.Append]. It checks no signature.
func DecodeAddress(data []byte) (Address, error) { return decode(data, "address", readAddress) }

func readAddress(r *reader) Address {
	a := Address{Key: PublicKey(r.hash()), Sequence: r.uint64(), Address: string(r.bytes(int(min(r.uint16(), MaxAddressLength+1))))}
	a.Region, a.Signature = string(r.bytes(int(r.uint8()))), r.signature()
	r.require(len(a.Region) <= MaxRegionLength && !strings.ContainsFunc(a.Region, func(c rune) bool { return c < ' ' || c > '~' }))
	r.require(len(a.Address) <= MaxAddressLength && !strings.ContainsFunc(a.Address, func(c rune) bool { return c <= ' ' || c > '~' }))
	return a
}

// Presence is what a node signs at the start of each session. With it, two processes that have one key learn of each other.
type Presence struct {
	Address   Address
	Run       Run
	Seen      Run // of the last presence that it was shown of its own key from another process, or zero
	Signature Signature
}

// Run names a process by a random number, and says how long it had been running.
type Run struct {
	Nonce uint64
	Age   time.Duration
}

// SignPresence returns a presence with its signature.
func (g *Genesis) SignPresence(key PrivateKey, p Presence) Presence {
	p.Signature = g.Sign(key, presencePurpose, p.appendClaim(nil))
	return p
}

// VerifyPresence checks that a presence was signed by the key of its address.
func (g *Genesis) VerifyPresence(p Presence) error {
	return g.verifyBy(p.Address.Key, presencePurpose, p.appendClaim(nil), p.Signature)
}

func (p Presence) appendClaim(b []byte) []byte {
	return appendInt64s(p.Address.Append(b), int64(p.Run.Nonce), int64(p.Run.Age), int64(p.Seen.Nonce), int64(p.Seen.Age))
}

// Append adds p's encoding to b:
//
//	address | nonce u64 | age in nanoseconds u64 | the same two of the run that it has seen | signature 64
func (p Presence) Append(b []byte) []byte { return append(p.appendClaim(b), p.Signature[:]...) }

// DecodePresence is the inverse of [Presence.Append]. It checks no signature.
func DecodePresence(data []byte) (Presence, error) {
	return decode(data, "presence", func(r *reader) Presence {
		return Presence{readAddress(r), Run{r.uint64(), r.duration()}, Run{r.uint64(), r.duration()}, r.signature()}
	})
}

// Forward is a network key's word that another has taken its place. It is for nodes that know no charter with the new one.
type Forward struct {
	Old       PublicKey `json:"old"`
	New       PublicKey `json:"new"`
	Signature Signature `json:"signature"`
}

// ForwardSize is the length of a [Forward]'s encoding.
const ForwardSize = 2*len(PublicKey{}) + len(Signature{})

// SignForward has a key name its successor.
func (g *Genesis) SignForward(old PrivateKey, successor PublicKey) Forward {
	return Forward{old.Public(), successor, g.Sign(old, forwardPurpose, successor[:])}
}

// Follow returns the key to which some forwards, in their order, lead from another. It leaves out those that are forged.
func (g *Genesis) Follow(key PublicKey, forwards []Forward) PublicKey {
	for _, f := range forwards {
		if f.Old == key && g.verifyBy(f.Old, forwardPurpose, f.New[:], f.Signature) == nil {
			key = f.New
		}
	}
	return key
}

// Append adds f's encoding to b:
//
//	old key 32 | new key 32 | signature 64
func (f Forward) Append(b []byte) []byte { return slices.Concat(b, f.Old[:], f.New[:], f.Signature[:]) }

// DecodeForwards reads a run of those.
func DecodeForwards(data []byte) ([]Forward, error) {
	return decode(data, "forwards", func(r *reader) []Forward {
		return readList(r, len(data)/ForwardSize, func(r *reader) Forward { return Forward{PublicKey(r.hash()), PublicKey(r.hash()), r.signature()} })
	})
}

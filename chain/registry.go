package chain

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// RegistryNamespace is where a new [Registry] travels, as a blob. It fails
// [Namespace.Validate], so no client can post to it and nobody can register it.
const RegistryNamespace Namespace = "_registry"

// CharterNamespace is where a [Change] travels. It is reserved in the same way.
const CharterNamespace Namespace = "_charter"

// MaxWriters is the most writers that one namespace can have.
const MaxWriters = 64

// ErrStaleRegistry is wrapped by the error for a registry whose sequence number the chain has used, or whose era has ended.
var ErrStaleRegistry = errors.New("the registry is stale")

// Registry says who may post where, and at what guaranteed rate. The genesis
// holds the first one, and the operator replaces it whole. Once built it is
// shared freely and never changed: the methods that edit it return a copy.
type Registry struct {
	// Sequence is 0 in the genesis, and grows by exactly 1 with each change.
	Sequence uint64 `json:"sequence"`
	// Era is the only one in which this registry can be committed. An order makes the numbers
	// of the given-up blocks free again, and anybody may have kept the registries that had them.
	Era        Era            `json:"era,omitzero"`
	Commons    Commons        `json:"commons"`
	Namespaces []Registration `json:"namespaces,omitempty"` // ordered by name
	Revoked    []PublicKey    `json:"revoked,omitempty"`    // followers whose tickets are void, in order
	// Ordered is the namespaces that take only records, by name. A name stays here when its registration goes.
	Ordered []Namespace `json:"ordered,omitempty"`
	// EndsPause has the block that carries this registry end a pause of expiry: see [Header.Pause]. Blobs whose
	// receipts were dated ahead then expire before that date. Clear it in a copy that is to become the next registry.
	EndsPause bool `json:"ends_pause,omitempty"`
	// Signature is the operator's. The first registry has none, since the genesis vouches for it.
	Signature Signature `json:"signature,omitzero"`
}

// Registration is what a [Registry] says about one namespace.
type Registration struct {
	Name    Namespace   `json:"name"`
	Writers []PublicKey `json:"writers"` // in order
	Share   Rate        `json:"share"`   // may be 0: the name is then protected, and gets only spare slots
}

// HasWriter reports whether key may sign posts to the namespace.
func (r Registration) HasWriter(key PublicKey) bool { return hasKey(r.Writers, key) }

// Lookup returns the registration of a name. Every name that has none belongs to the commons.
func (r *Registry) Lookup(name Namespace) (Registration, bool) {
	if i, ok := r.search(name); ok {
		return r.Namespaces[i], true
	}
	return Registration{}, false
}

func (r *Registry) search(name Namespace) (int, bool) {
	return slices.BinarySearchFunc(r.Namespaces, name, func(n Registration, name Namespace) int { return cmp.Compare(n.Name, name) })
}

// IsRevoked reports whether the ticket of the follower that holds key is void.
func (r *Registry) IsRevoked(key PublicKey) bool { return hasKey(r.Revoked, key) }

// Reserved returns the sum of the namespaces' shares.
func (r *Registry) Reserved() (sum Rate) {
	for _, n := range r.Namespaces {
		sum += n.Share
	}
	return sum
}

// CommonsShare returns the rate that a valid registry reserves for all other names together.
// It can be 0 although the commons is open.
func (ch *Charter) CommonsShare(r *Registry) Rate {
	if r.Commons == CommonsOpen {
		return ch.Rate() - r.Reserved()
	}
	return Rate(r.Commons)
}

// With returns a copy in which a namespace is registered as given.
func (r Registry) With(n Registration) Registry {
	r = r.Without(n.Name)
	i, _ := r.search(n.Name)
	n.Writers = SortKeys(n.Writers)
	r.Namespaces = slices.Insert(r.Namespaces, i, n)
	return r
}

// Without returns a copy in which a name is not registered. It then belongs to the commons, unless it is ordered.
func (r Registry) Without(name Namespace) Registry {
	r.Namespaces = slices.DeleteFunc(slices.Clone(r.Namespaces), func(n Registration) bool { return n.Name == name })
	return r
}

// Revoking returns a copy in which a follower's ticket is void.
func (r Registry) Revoking(key PublicKey) Registry {
	r.Revoked = SortKeys(append(slices.Clip(r.Revoked), key))
	return r
}

// SignRegistry makes the successor of a registry from an edited copy of it.
func (g *Genesis) SignRegistry(operator PrivateKey, edited Registry) *Registry {
	edited.Sequence++
	edited.Signature = g.Sign(operator, "registry", edited.appendContent(nil))
	return &edited
}

// SignRegistryWithSalt is [Genesis.SignRegistry] with a signature that only the same random salt gives.
// So of two callers who have made the same edit, only one finds its own registry in force.
func (g *Genesis) SignRegistryWithSalt(operator PrivateKey, edited Registry, salt [32]byte) *Registry {
	edited.Sequence++
	// It can fail only for bad options.
	signature, _ := operator.key.Sign(bytes.NewReader(salt[:]), g.signedBytes("registry", edited.appendContent(nil)), &ed25519.Options{AddedRandomness: true})
	edited.Signature = Signature(signature)
	return &edited
}

// VerifyRegistry checks that the operator signed r, and that its content is valid
// on this chain. Whether it is the next in sequence, and of the present era, is for the caller to say.
func (ch *Charter) VerifyRegistry(r *Registry) error {
	if !ed25519.VerifyWithOptions(ch.Operator[:], ch.signedBytes("registry", r.appendContent(nil)), r.Signature[:], zip215) {
		return fmt.Errorf("%w: the registry was not signed by this chain's operator", ErrSignature)
	}
	return ch.ValidateRegistry(r)
}

// VerifyPastRegistry checks that r was signed by the operator of any charter. A registry stays in force when that key is replaced.
func (g *Genesis) VerifyPastRegistry(r *Registry) (err error) {
	for ch := g.NewestCharter(); ch != nil; ch = ch.previous {
		if ch.approved == ch {
			if err = ch.VerifyRegistry(r); err == nil {
				break
			}
		}
	}
	return err
}

// ValidateRegistry checks that the content of r is valid on this chain, whoever signed it.
func (ch *Charter) ValidateRegistry(r *Registry) error {
	if size := len(r.Append(nil)); size > MaxBlobSize {
		return fmt.Errorf("the registry is too large: it takes %d bytes, and %w", size, ErrBlobTooLarge)
	}
	for i, n := range r.Namespaces {
		if err := n.validate(ch.Rate()); err != nil {
			return fmt.Errorf("namespace %q: %w", n.Name, err)
		}
		if i > 0 && r.Namespaces[i-1].Name >= n.Name {
			return errors.New("the namespaces must be listed in order, each once")
		}
	}
	if r.Reserved() > ch.Rate() {
		return fmt.Errorf("the shares add up to %s blobs a second, and the chain carries %s", r.Reserved(), ch.Rate())
	}
	if ch.CommonsShare(r) > ch.Rate()-r.Reserved() {
		return fmt.Errorf("the shares add up to %s blobs a second and the commons has %s more, but the chain carries %s", r.Reserved(), r.Commons, ch.Rate())
	}
	if !slices.Equal(r.Revoked, SortKeys(r.Revoked)) {
		return errors.New("the revoked keys must be listed in order, each once")
	}
	for _, key := range r.Revoked {
		if i := ch.IndexOf(key); i >= 0 {
			return fmt.Errorf("%s is the key of the validator %s, which has no ticket to revoke", key, ch.Validators[i].Name)
		}
	}
	return r.validateOrdered(ch.Version)
}

func (r Registration) validate(chainRate Rate) error {
	switch {
	case r.Name.Validate() != nil:
		return ErrNamespace
	case len(r.Writers) < 1 || len(r.Writers) > MaxWriters:
		return fmt.Errorf("it must have 1 to %d writers", MaxWriters)
	case !slices.Equal(r.Writers, SortKeys(r.Writers)):
		return errors.New("its writers must be listed in order, each once")
	case r.Share > chainRate: // This also keeps the sum from overflowing.
		return fmt.Errorf("its share is %s blobs a second, and the chain carries %s", r.Share, chainRate)
	}
	for _, key := range r.Writers {
		if key.Validate() != nil { // The error must not show what may be a secret.
			return errors.New("a writer is not an Ed25519 public key, and may be a private one: give the key that 'barge namespace keygen' prints, and never its file's contents")
		}
	}
	return nil
}

// Hash names the registry in headers. It is the commitment of the blob in which it travels.
func (r *Registry) Hash() Hash { return Sum(r.Append(nil)) }

// Append adds r's encoding to b:
//
//	head | commons u64 | count u16 | namespaces | count u16 | revoked keys | signature 64
//	namespace:          length u8 | name | share u64 | count u16 | writers' keys
//	head of version 2:  2 u8 | sequence u64 | era u64 | ends pause u8 | count u16 | each ordered name: length u8, name
//	head of version 1:  1 u8 | sequence u64 | era u64 | ends pause u8
//	head of version 0:  sequence u64 | era u64, unless it is 0, and then the top bit of the sequence is set
//
// A registry has the lowest version that can hold it, so its hash does not change with the release.
func (r *Registry) Append(b []byte) []byte { return append(r.appendContent(b), r.Signature[:]...) }

// sequenceHasEra is the bit of a sequence number that announces an era in version 0.
const sequenceHasEra = 1 << 63

func (r *Registry) appendContent(b []byte) []byte {
	switch {
	case len(r.Ordered) > 0:
		var endsPause byte
		if r.EndsPause {
			endsPause = 1
		}
		b = binary.BigEndian.AppendUint16(append(appendInt64s(append(b, 2), int64(r.Sequence), int64(r.Era)), endsPause), uint16(len(r.Ordered)))
		for _, name := range r.Ordered {
			b = appendName(b, string(name))
		}
	case r.EndsPause:
		b = append(appendInt64s(append(b, 1), int64(r.Sequence), int64(r.Era)), 1)
	case r.Era == 0:
		b = binary.BigEndian.AppendUint64(b, r.Sequence)
	default:
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, r.Sequence|sequenceHasEra), uint64(r.Era))
	}
	b = binary.BigEndian.AppendUint64(b, uint64(r.Commons))
	b = binary.BigEndian.AppendUint16(b, uint16(len(r.Namespaces)))
	for _, n := range r.Namespaces {
		b = binary.BigEndian.AppendUint64(appendName(b, string(n.Name)), uint64(n.Share))
		b = appendKeys(b, n.Writers)
	}
	return appendKeys(b, r.Revoked)
}

// DecodeRegistry is the inverse of [Registry.Append]. It does not check the content.
func DecodeRegistry(data []byte) (*Registry, error) {
	return decode(data, "registry", func(r *reader) *Registry {
		registry := readRegistryHead(r)
		registry.Commons = Commons(r.uint64())
		registry.Namespaces, registry.Revoked, registry.Signature = readList(r, int(r.uint16()), readRegistration), readKeys(r), r.signature()
		return registry
	})
}

// readRegistryHead tells the versions apart by the first byte. In version 0 that is the top of a number which counts changes, and so never 1 or 2.
func readRegistryHead(r *reader) *Registry {
	if len(r.rest) > 0 && (r.rest[0] == 1 || r.rest[0] == 2) {
		version, head, endsPause := r.uint8(), &Registry{Sequence: r.uint64(), Era: Era(r.uint64())}, r.uint8()
		if head.EndsPause = endsPause == 1; version == 2 {
			head.Ordered = readList(r, int(r.uint16()), func(r *reader) Namespace { return Namespace(r.name()) })
		}
		r.require(endsPause <= 1 && (version == 1 && head.EndsPause || len(head.Ordered) > 0))
		return head
	}
	head := &Registry{Sequence: r.uint64()}
	if head.Sequence&sequenceHasEra != 0 {
		head.Sequence, head.Era = head.Sequence&^sequenceHasEra, Era(r.uint64())
		r.require(head.Era > 0)
	}
	return head
}

func readRegistration(r *reader) Registration {
	return Registration{Name: Namespace(r.name()), Share: Rate(r.uint64()), Writers: readKeys(r)}
}

func appendKeys(b []byte, keys []PublicKey) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(len(keys)))
	for _, key := range keys {
		b = append(b, key[:]...)
	}
	return b
}

func readKeys(r *reader) []PublicKey {
	return readList(r, int(r.uint16()), func(r *reader) PublicKey { return PublicKey(r.hash()) })
}

func compareKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

// SortKeys returns a sorted copy without repeats.
func SortKeys(keys []PublicKey) []PublicKey {
	return slices.Compact(slices.SortedFunc(slices.Values(keys), compareKeys))
}

func hasKey(sorted []PublicKey, key PublicKey) bool {
	_, ok := slices.BinarySearchFunc(sorted, key, compareKeys)
	return ok
}

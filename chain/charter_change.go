package chain

import (
	"encoding/binary"
	"time"

	"github.com/barge-chain/barge/chain/bls"
)

// Change is the document in which a new charter is prepared and announced. It travels as a blob in [CharterNamespace].
//
// Most are notes, which put some signatures on record and change nothing. Nodes gather those, and once a proposal
// has all that it needs, a validator posts the one that announces it. Once built a Change is shared freely and never changed.
type Change struct {
	Announces bool
	Era       Era // the only one in which it can be committed
	Proposal  *Motion
	Approvals []Approval  // of the proposal, by validator
	Ready     []Readiness // of its newcomers
	Rotations []Rotation  // An announcement has these or a proposal, and never both.
}

// Motion is a proposed charter, whole.
type Motion struct {
	// Follows is the ID of the last charter that was approved. Rotations since then change nothing about a proposal.
	Follows Hash
	// Seen is the number of the newest charter when it was made. Keys that had been retired by then cannot approve it.
	Seen uint64
	Era  Era
	// Validators that stay are listed by name and power alone, and keep whatever keys they have when it is announced.
	Validators []Member
	MaxBlobs   int
	BlockBytes int
	Retention  Duration
	Operator   PublicKey
	// Consent is that of a new operator's key, and otherwise zero.
	Consent Consent
	// VoidsTickets ends the tickets of all earlier operators' keys.
	VoidsTickets bool
	Version      Version
	Release      string // the first that knows the version, for those who run an earlier one
	// Signature is the operator's. It is zero if only the operator's key is to be replaced, which the validators can do alone.
	Signature Signature
}

// Approval is a validator's signature on a proposal's ID, by its voting key.
type Approval struct {
	Validator int
	Signature Signature
}

// Readiness shows that the holder of a member's new keys follows the chain: each key has signed a recent block's hash.
type Readiness struct {
	Member             Member // without its power
	Height             uint64
	Hash               Hash
	ByKey, ByVotingKey Signature
	ByBLSKey           bls.Signature // its proof of possession; zero if the member has none
}

// Rotation is a validator's own order to replace its keys.
type Rotation struct {
	Readiness
	Signature Signature // by the voting key that is replaced
}

// The purposes for which the parts of a [Change] are signed with [Genesis.Sign].
const (
	proposalPurpose = "charter"
	ApprovalPurpose = "approval" // the payload is the proposal's ID
	ReadyPurpose    = "ready"    // the payload is [Readiness.Claim]
	RotationPurpose = "rotation" // likewise
)

// Propose returns the proposal that would leave everything as ch has it, for the caller to edit.
func (ch *Charter) Propose(era Era) Motion {
	m := Motion{
		Follows: ch.approved.ID, Seen: ch.Number, Era: era,
		MaxBlobs: ch.MaxBlobs, BlockBytes: ch.BlockBytes, Retention: ch.Retention, Operator: ch.Operator, Version: ch.Version, Release: ch.Release,
	}
	for _, v := range ch.Validators {
		m.Validators = append(m.Validators, Member{Name: v.Name, Power: v.Power})
	}
	return m
}

// SignMotion returns a proposal with the operator's signature.
func (g *Genesis) SignMotion(operator PrivateKey, m Motion) *Motion {
	m.Signature = g.Sign(operator, proposalPurpose, m.appendContent(nil))
	return &m
}

// IsSigned reports whether the proposal has a signature, valid or not.
func (m *Motion) IsSigned() bool { return m.Signature != Signature{} }

// ID is what validators approve.
func (m *Motion) ID() Hash { return Sum(m.appendContent([]byte("barge/1/motion\x00"))) }

// Newcomers returns the members that the proposal gives keys, without their power.
func (m *Motion) Newcomers() (members []Member) {
	for _, v := range m.Validators {
		if v.Power = 0; v.hasKeys() {
			members = append(members, v)
		}
	}
	return members
}

func (v Member) hasKeys() bool { return v != Member{Name: v.Name, Power: v.Power} }

// Approve returns the approval of the validator that has a voting key.
func (ch *Charter) Approve(voting PrivateKey, m *Motion) Approval {
	id := m.ID()
	return Approval{ch.IndexOfVoter(voting.Public()), ch.Sign(voting, ApprovalPurpose, id[:])}
}

// Claim returns what each key signs.
func (r Readiness) Claim() []byte {
	return append(binary.BigEndian.AppendUint64(r.Member.append(nil), r.Height), r.Hash[:]...)
}

// SignReadiness shows that the holder of two keys has a block.
func (g *Genesis) SignReadiness(name string, network, voting PrivateKey, tip Anchor) Readiness {
	r := Readiness{Member: Member{Name: name, Key: network.Public(), VotingKey: voting.Public(), BLSKey: voting.BLS().Public()}, Height: tip.Height, Hash: tip.Hash}
	r.ByKey = g.Sign(network, ReadyPurpose, r.Claim())
	return g.Countersign(voting, r)
}

// Countersign adds to a readiness the signatures of its voting key, and of its BLS key if it has one.
func (g *Genesis) Countersign(voting PrivateKey, r Readiness) Readiness {
	if r.ByVotingKey = g.Sign(voting, ReadyPurpose, r.Claim()); r.Member.hasBLSKey() {
		r.ByBLSKey = voting.BLS().Prove(g.signedBytes(ReadyPurpose, r.Claim()))
	}
	return r
}

// SignRotation has a voting key give way to the keys of a readiness. The network key may stay the same.
func (g *Genesis) SignRotation(old PrivateKey, r Readiness) Rotation {
	return Rotation{r, g.Sign(old, RotationPurpose, r.Claim())}
}

// Blob returns the change as it travels.
func (c *Change) Blob() (Blob, error) { return NewBlob(c.Append(nil)) }

// The flags of a change's encoding.
const announces, hasMotion = 1, 2

// Append adds c's encoding to b:
//
//	1 u8 | flags u8 | era u64 | with flag 2: proposal | count u16 | approvals | count u16 | readinesses | count u16 | rotations
//	proposal:   follows 32 | seen u64 | era u64 | count u16 | members | max blobs u32 | block bytes u64 | retention in milliseconds u64 |
//	            operator 32 | voids tickets u8 | version u8 | length u8 | release | consents u8 | if that is 1: consent | signature 64
//	consent:    key 32 | height u64 | hash 32 | signature 64
//	member:     length u8 | name | power u64 | keys u8 | if keys > 0: network key 32, voting key 32 | if keys is 2: BLS key 48
//	approval:   validator u16 | signature 64
//	readiness:  member | height u64 | hash 32 | by the network key 64 | by the voting key 64 | with a BLS key: its proof 96
//	rotation:   readiness | by the old voting key 64
func (c *Change) Append(b []byte) []byte {
	b = append(b, 1, bit(c.Announces)*announces|bit(c.Proposal != nil)*hasMotion)
	if b = binary.BigEndian.AppendUint64(b, uint64(c.Era)); c.Proposal != nil {
		b = append(c.Proposal.appendContent(b), c.Proposal.Signature[:]...)
	}
	b = appendList(b, c.Approvals, func(a Approval, b []byte) []byte {
		return append(binary.BigEndian.AppendUint16(b, uint16(a.Validator)), a.Signature[:]...)
	})
	b = appendList(b, c.Ready, Readiness.Append)
	return appendList(b, c.Rotations, func(r Rotation, b []byte) []byte { return append(r.Readiness.Append(b), r.Signature[:]...) })
}

func bit(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func appendList[T any](b []byte, items []T, appendItem func(T, []byte) []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(len(items)))
	for _, item := range items {
		b = appendItem(item, b)
	}
	return b
}

func (m *Motion) appendContent(b []byte) []byte {
	b = appendList(appendInt64s(append(b, m.Follows[:]...), int64(m.Seen), int64(m.Era)), m.Validators, Member.append)
	b = appendInt64s(binary.BigEndian.AppendUint32(b, uint32(m.MaxBlobs)), int64(m.BlockBytes), m.Retention.Milliseconds())
	b = appendName(append(append(b, m.Operator[:]...), bit(m.VoidsTickets), byte(m.Version)), m.Release)
	if m.Consent == (Consent{}) {
		return append(b, 0)
	}
	return m.Consent.append(append(b, 1))
}

func (v Member) hasBLSKey() bool { return !v.BLSKey.IsZero() }

func (v Member) append(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint64(appendName(b, v.Name), v.Power), bit(v.hasKeys())+bit(v.hasBLSKey()))
	if v.hasKeys() {
		b = append(append(b, v.Key[:]...), v.VotingKey[:]...)
	}
	if v.hasBLSKey() {
		b = append(b, v.BLSKey[:]...)
	}
	return b
}

// Append adds r's encoding to b, as it is in a [Change].
func (r Readiness) Append(b []byte) []byte {
	if b = append(append(append(b, r.Claim()...), r.ByKey[:]...), r.ByVotingKey[:]...); r.Member.hasBLSKey() {
		b = append(b, r.ByBLSKey[:]...)
	}
	return b
}

// DecodeReadiness is the inverse of [Readiness.Append]. It checks no signature.
func DecodeReadiness(data []byte) (Readiness, error) { return decode(data, "readiness", readReadiness) }

// DecodeChange is the inverse of [Change.Append]. It checks no signature, and the result does not refer to data.
func DecodeChange(data []byte) (*Change, error) {
	return decode(data, "change to the charter", func(r *reader) *Change {
		r.require(r.uint8() == 1)
		flags := r.uint8()
		r.require(flags <= announces|hasMotion)
		c := &Change{Announces: flags&announces != 0, Era: Era(r.uint64())}
		if flags&hasMotion != 0 {
			c.Proposal = readMotion(r)
		}
		c.Approvals = readList(r, int(r.uint16()), func(r *reader) Approval { return Approval{r.validator(), r.signature()} })
		c.Ready = readList(r, int(r.uint16()), readReadiness)
		c.Rotations = readList(r, int(r.uint16()), func(r *reader) Rotation { return Rotation{readReadiness(r), r.signature()} })
		return c
	})
}

func readMotion(r *reader) *Motion {
	m := &Motion{Follows: r.hash(), Seen: r.uint64(), Era: Era(r.uint64()), Validators: readList(r, int(r.uint16()), readMember), MaxBlobs: int(r.uint32())}
	size, millis := r.uint64(), r.uint64()
	r.require(size < 1<<31 && millis <= uint64(latestPostTime.Milliseconds()))
	m.BlockBytes, m.Retention.Duration, m.Operator = int(size), time.Duration(millis)*time.Millisecond, PublicKey(r.hash())
	voids := r.uint8()
	r.require(voids <= 1)
	m.VoidsTickets, m.Version, m.Release = voids == 1, Version(r.uint8()), string(r.bytes(int(r.uint8())))
	if consents := r.uint8(); consents > 0 {
		m.Consent = readConsent(r)
		r.require(consents == 1 && m.Consent != Consent{})
	}
	m.Signature = r.signature()
	return m
}

func readMember(r *reader) Member {
	v := Member{Name: r.name(), Power: r.uint64()}
	keys := r.uint8()
	if keys > 0 {
		v.Key, v.VotingKey = PublicKey(r.hash()), PublicKey(r.hash())
	}
	if keys > 1 {
		v.BLSKey = bls.PublicKey(r.bytes(48))
	}
	r.require(keys == bit(v.hasKeys())+bit(v.hasBLSKey()))
	return v
}

func readReadiness(r *reader) Readiness {
	ready := Readiness{Member: readMember(r), Height: r.uint64(), Hash: r.hash(), ByKey: r.signature(), ByVotingKey: r.signature()}
	if r.require(ready.Member.Power == 0); ready.Member.hasBLSKey() {
		ready.ByBLSKey = bls.Signature(r.bytes(96))
	}
	return ready
}

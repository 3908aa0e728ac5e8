package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Head is a validator's signed word that it has neither committed nor precommitted a block above a height, or in a later era.
// It signs that together with a digest, which shows that the word is no older than the digest.
type Head struct {
	Signer int
	Height uint64
	// Patience is how much longer a failed round makes it let its own clients wait for the block after Tip, which is its last.
	Tip      uint64
	Patience time.Duration
	// Waits says that it has had no block lately, and yet expects to take posts for some seconds more.
	Waits     bool
	Era       Era
	Signature Signature
}

const headPurpose = "head"

// AppendClaim adds to b what a head's signer says:
//
//	height u64 | tip u64 | [Head.PatienceField] u32 | era u64
func (h Head) AppendClaim(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, h.Height), h.Tip)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(b, h.PatienceField()), uint64(h.Era))
}

const waitsBit = 1 << 31

// PatienceField returns Patience in milliseconds, with Waits as the top bit.
func (h Head) PatienceField() uint32 {
	field := uint32(h.Patience.Milliseconds()) &^ waitsBit
	if h.Waits {
		field |= waitsBit
	}
	return field
}

// WithPatienceField is the inverse of [Head.PatienceField].
func (h Head) WithPatienceField(field uint32) Head {
	h.Patience, h.Waits = time.Duration(field&^waitsBit)*time.Millisecond, field&waitsBit != 0
	return h
}

// IsReachedAt reports whether a head's signer knows of nothing beyond a height of an era.
func (h Head) IsReachedAt(era Era, height uint64) bool { return h.Era <= era && h.Height <= height }

// SignHead returns a head with its signature.
func (ch *Charter) SignHead(key PrivateKey, digest Hash, h Head) Head {
	h.Signature = ch.Sign(key, headPurpose, ch.headPayload(digest, h))
	return h
}

// headPayload ends with the ID of any charter but the first, so that a head counts under no other.
func (ch *Charter) headPayload(digest Hash, h Head) []byte {
	if ch.Number == 0 {
		return h.AppendClaim(digest[:])
	}
	return append(h.AppendClaim(digest[:]), ch.ID[:]...)
}

// Testimony is heads that were signed after somebody drew a nonce.
type Testimony struct {
	Path  []Hash // from the nonce to the digest that they are signed with; see [Tree]
	Heads []Head
	// More has further parts, if no single validator has reached a quorum. Each has its own path from the nonce, and no More.
	More []Testimony
}

// AllHeads returns those of all the parts.
func (t Testimony) AllHeads() []Head {
	heads := slices.Clip(t.Heads)
	for _, part := range t.More {
		heads = append(heads, part.Heads...)
	}
	return heads
}

// Behind returns the testimony for a nonce from which a path leads to t's own.
func (t Testimony) Behind(path []Hash) Testimony {
	longer := Testimony{Path: slices.Concat(path, t.Path), Heads: t.Heads}
	for _, part := range t.More {
		longer.More = append(longer.More, part.Behind(path))
	}
	return longer
}

// VerifyHeads checks the signatures of a testimony, however few.
func (ch *Charter) VerifyHeads(nonce Hash, t Testimony) error {
	for _, part := range t.More {
		if err := ch.VerifyHeads(nonce, part); err != nil {
			return err
		}
	}
	root := nonce
	for _, sibling := range t.Path {
		root = Join(root, sibling)
	}
	if len(t.Heads) == 1 { // A batch of one is slower.
		h := t.Heads[0]
		return ch.Verify(h.Signer, headPurpose, ch.headPayload(root, h), h.Signature)
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(t.Heads))
	for _, h := range t.Heads {
		if h.Signer < 0 || h.Signer >= len(ch.keys) {
			return ErrSignature
		}
		batch.AddExpandedWithOptions(ch.keys[h.Signer], ch.signedBytes(headPurpose, ch.headPayload(root, h)), h.Signature[:], zip215)
	}
	if len(t.Heads) > 0 && !batch.VerifyBatchOnly(nil) {
		return ErrSignature
	}
	return nil
}

// AreQuorum reports whether some heads name a quorum as their signers, and each only once.
func (ch *Charter) AreQuorum(heads []Head) bool {
	var signers Set
	for _, h := range heads {
		if h.Signer < 0 || h.Signer >= len(ch.Validators) || signers.Has(h.Signer) {
			return false
		}
		signers.Add(h.Signer)
	}
	return ch.IsQuorum(ch.Power(signers))
}

// VerifyLatest checks that nothing beyond a block had been committed when a nonce was drawn, and nothing in a later era.
// Any such commit has an honest signer in the testimony's quorum, whose head would show it.
func (g *Genesis) VerifyLatest(b Certified, nonce Hash, t Testimony) error {
	ch := g.CharterAt(b.Header().Height + 1) // Its members would have made the next block.
	if ch.Number < g.CharterInForce().Number {
		return errors.New("the testimony is of validators that are known to have retired")
	}
	heads := t.AllHeads()
	if !ch.AreQuorum(heads) {
		return errors.New("the testimony lacks a quorum")
	}
	if slices.ContainsFunc(heads, func(h Head) bool { return !h.IsReachedAt(b.Certificate().Era, b.Header().Height) }) {
		return errors.New("the validators are beyond that block")
	}
	return ch.VerifyHeads(nonce, t)
}

// Tree is a Merkle tree over nonces, so that one signature serves them all. It holds its levels, the leaves first.
type Tree [][]Hash

// NewTree needs at least one leaf.
func NewTree(leaves []Hash) Tree {
	t := Tree{leaves}
	for len(leaves) > 1 {
		var level []Hash
		for pair := range slices.Chunk(leaves, 2) {
			if level = append(level, pair[0]); len(pair) == 2 {
				level[len(level)-1] = Join(pair[0], pair[1])
			}
		}
		t, leaves = append(t, level), level
	}
	return t
}

// Root returns the digest that every leaf leads to.
func (t Tree) Root() Hash { return t[len(t)-1][0] }

// Path returns what to [Join] a leaf with, in turn, to get the root.
func (t Tree) Path(leaf int) (path []Hash) {
	for _, level := range t {
		if sibling := leaf ^ 1; sibling < len(level) {
			path = append(path, level[sibling])
		}
		leaf /= 2
	}
	return path
}

// Join hashes two digests, the lesser first. A path need only show that its root was made after its leaf.
func Join(a, b Hash) Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return Sum(slices.Concat(a[:], b[:]))
}

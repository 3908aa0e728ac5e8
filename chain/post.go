package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// SignedPost is an author's request that some blobs of one namespace be committed together.
type SignedPost struct {
	Refs []BlobRef
	// Time is on the scale of [Header.Elapsed], in whole milliseconds. Unlike a block's date that never
	// goes back, so a signature that has ended stays ended whatever happens to the validators' clocks.
	Time      time.Duration
	Author    PublicKey
	Signature Signature
	// Ticket shows that an author which is not a validator is a member of the network. It may be nil.
	Ticket *Ticket
	// FirstTry is optional. Without it, the nodes that pass a post on are believed about its age.
	FirstTry FirstTry
}

// FirstTry is an author's word of how long, at most, a post had waited at its signed time. That is negative for one that was made later.
type FirstTry struct {
	Stated bool
	Millis int32 // zero unless it is stated
}

// TriedAgo returns the statement that a post was first made so long before its signed time.
func TriedAgo(waited time.Duration) FirstTry {
	return FirstTry{true, int32(min(max(math.MinInt32, waited.Milliseconds()), math.MaxInt32))}
}

// FirstTry returns the statement for a post that has waited some time, and is dated by a block that its author has known for some time.
//
// In an outage that block grows old, and a Byzantine node could add its age to the post's. The usual gap between blocks is not taken off: it allows for the validators' clocks.
func (g *Genesis) FirstTry(waited, blockKnown time.Duration) FirstTry {
	return TriedAgo(max(0, waited) - max(0, blockKnown-g.LongestGap()))
}

// SignedAge returns the greatest age that p's signature bears out at a time on the scale of [Header.Elapsed].
func (p SignedPost) SignedAge(elapsed time.Duration) time.Duration {
	return elapsed - p.Time + time.Duration(p.FirstTry.Millis)*time.Millisecond
}

// PostLifetime is for how long after its time a post may be committed: a minute, or half the first retry window
// if that is less. Only on a test chain could it be too short for a post to reach a block, so it has a floor.
func (g *Genesis) PostLifetime() time.Duration {
	return max(min(time.Minute, g.RetryWindow()/2), 10*time.Second, 4*g.BlockInterval.Duration)
}

// PostLead is how far after its last block's [Header.Elapsed] a node lets a post be dated.
func (g *Genesis) PostLead() time.Duration { return g.PostLifetime() / 2 }

// CommitsBy returns the latest date of a block after tip that can hold a post with a time. It holds whatever the
// validators' clocks do, for a time of at most [Genesis.PostLead] after tip: dates gain on elapsed time only
// in a step that [Genesis.ElapsedAt] cuts short, and such a step ends the post.
func (g *Genesis) CommitsBy(tip Anchor, signed time.Duration) Time {
	return tip.Time.Add(signed + g.PostLifetime() - tip.Elapsed)
}

// SignPost signs blobs as of a time, which is best the [Header.Elapsed] of the latest block.
// The ticket is the key's own, or nil.
func (g *Genesis) SignPost(key PrivateKey, ticket *Ticket, refs []BlobRef, at time.Duration) SignedPost {
	return g.SignTry(key, ticket, refs, at, FirstTry{})
}

// SignTry is [Genesis.SignPost] for an author that knows when it first made the post.
func (g *Genesis) SignTry(key PrivateKey, ticket *Ticket, refs []BlobRef, at time.Duration, first FirstTry) SignedPost {
	p := SignedPost{Refs: refs, Time: at.Truncate(time.Millisecond), Author: key.Public(), Ticket: ticket, FirstTry: first}
	p.Signature = g.Sign(key, "post", p.claim())
	return p
}

// ErrNotAPost is returned for blobs that could never share a block as one post.
var ErrNotAPost = errors.New("a post is one block's worth of different blobs at most, in one namespace")

// CheckPost returns [ErrNotAPost] unless some blobs could share a block as one post. A registry, a manifest, a record or an opening is posted alone.
func (ch *Charter) CheckPost(refs []BlobRef) error {
	if len(refs) == 0 || !ch.Fits(refs) {
		return ErrNotAPost
	}
	for _, ref := range refs {
		isDocument := ref.Namespace.HoldsDocuments()
		if !ref.isWellFormed() || ref.Namespace != refs[0].Namespace || ref.Piece != refs[0].Piece || (isDocument || ref.Manifest || ref.IsOrdered()) && len(refs) > 1 || isDocument && ref.Manifest {
			return ErrNotAPost
		}
	}
	if _, found := firstRepeat(refs); found {
		return ErrNotAPost
	}
	return nil
}

// VerifiedPost is a well-formed [SignedPost] whose signature, and ticket if it has one, have been
// checked. Whether its author may write to its namespace is for the registry in force to say.
type VerifiedPost struct {
	signed SignedPost
	end    time.Duration
	member bool
}

// latestPostTime keeps every sum of times far from overflowing.
const latestPostTime = 200 * 365 * 24 * time.Hour

// VerifyPost checks that p was signed by the author that it names.
func (ch *Charter) VerifyPost(p SignedPost) (VerifiedPost, error) {
	verified, err := ch.acceptPost(p)
	if err != nil {
		return VerifiedPost{}, err
	}
	if author, err := ch.authors.get(p.Author, expand); err != nil || !ed25519.VerifyExpandedWithOptions(author, ch.signedBytes("post", p.claim()), p.Signature[:], zip215) {
		return VerifiedPost{}, errPostSignature
	}
	return verified, nil
}

// Reverify holds a post that may have been verified under another charter to this one's limits and tickets.
func (ch *Charter) Reverify(p VerifiedPost) (VerifiedPost, error) {
	if ch.NewestCharter().Number == 0 {
		return p, nil
	}
	return ch.acceptPost(p.signed)
}

// VerifyPosts is [Charter.VerifyPost] for many posts, all of which must be good. It checks
// their signatures together, which for a large block takes under half the time.
func (ch *Charter) VerifyPosts(posts []SignedPost) ([]VerifiedPost, error) {
	if len(posts) == 1 { // A batch of one is slower.
		verified, err := ch.VerifyPost(posts[0])
		if err != nil {
			return nil, err
		}
		return []VerifiedPost{verified}, nil
	}
	batch := ed25519.NewBatchVerifierWithCapacity(len(posts))
	verified := make([]VerifiedPost, len(posts))
	for i, p := range posts {
		var err error
		if verified[i], err = ch.acceptPost(p); err != nil {
			return nil, err
		}
		author, err := ch.authors.get(p.Author, expand)
		if err != nil {
			return nil, errPostSignature
		}
		batch.AddExpandedWithOptions(author, ch.signedBytes("post", p.claim()), posts[i].Signature[:], zip215)
	}
	if len(posts) > 0 && !batch.VerifyBatchOnly(nil) {
		return nil, errPostSignature
	}
	return verified, nil
}

func expand(key PublicKey) (*ed25519.ExpandedPublicKey, error) {
	return ed25519.NewExpandedPublicKey(key[:])
}

// isGenuine checks a ticket once. A follower's comes with each of its posts, and costs more to check than the post.
func (ch *Charter) isGenuine(t Ticket) bool {
	_, err := ch.tickets.get(t, func(t Ticket) (struct{}, error) { return struct{}{}, ch.VerifyTicket(t) })
	return err == nil
}

var errPostSignature = fmt.Errorf("%w on a post", ErrSignature)

// acceptPost checks all of a post but its own signature.
func (ch *Charter) acceptPost(p SignedPost) (VerifiedPost, error) {
	if err := ch.CheckPost(p.Refs); err != nil {
		return VerifiedPost{}, err
	}
	if p.Time < 0 || p.Time > latestPostTime || p.Time%time.Millisecond != 0 || !p.FirstTry.Stated && p.FirstTry.Millis != 0 {
		return VerifiedPost{}, errPostSignature
	}
	if t := p.Ticket; t != nil && (t.Key != p.Author || !ch.isGenuine(*t)) {
		return VerifiedPost{}, fmt.Errorf("%w on the ticket of a post's author", ErrSignature)
	}
	_, isMember := ch.NameOf(p.Author)
	return VerifiedPost{p, p.Time + ch.PostLifetime(), p.Ticket != nil || isMember}, nil
}

// IsZero reports whether p holds nothing.
func (p VerifiedPost) IsZero() bool { return p.signed.Refs == nil }

// Signed returns what was verified, to pass on.
func (p VerifiedPost) Signed() SignedPost { return p.signed }

// Refs returns every blob that was signed, in order, including any that are committed by now.
func (p VerifiedPost) Refs() []BlobRef { return p.signed.Refs }

// Namespace returns the namespace of the blobs.
func (p VerifiedPost) Namespace() Namespace { return p.signed.Refs[0].Namespace }

// Author returns the key that signed.
func (p VerifiedPost) Author() PublicKey { return p.signed.Author }

// ByMember reports whether the author is a validator or has shown a ticket, which may since have been revoked.
func (p VerifiedPost) ByMember() bool { return p.member }

// Time returns the signed time. A blob is a repeat if it was committed less than a retry window before it, or since.
func (p VerifiedPost) Time() time.Duration { return p.signed.Time }

// End returns the greatest [Header.Elapsed] of a block that may hold the post.
func (p VerifiedPost) End() time.Duration { return p.end }

// ValidAt reports whether a block with that [Header.Elapsed] may hold the post.
func (p VerifiedPost) ValidAt(elapsed time.Duration) bool {
	return p.Time() <= elapsed && elapsed <= p.end
}

// ErrNotAuthorised is wrapped by the error for a post whose author may not write to its namespace.
var ErrNotAuthorised = errors.New("not authorised")

// Authorise returns why the author of a post may not write to its namespace while r is in force, or nil.
// A registered namespace takes posts from its writers, and an open commons from every member of the network.
// Any member may also post a new registry, which carries the operator's signature in its bytes.
func (r *Registry) Authorise(p VerifiedPost) error {
	return cmp.Or(r.AuthoriseKey(p.Namespace(), p.Author(), p.ByMember()), r.CheckMark(p.Refs()[0]))
}

// AuthoriseKey is [Registry.Authorise] for a post that is not signed yet.
func (r *Registry) AuthoriseKey(ns Namespace, author PublicKey, isMember bool) error {
	registration, registered := r.Lookup(ns)
	switch {
	case r.IsRevoked(author):
		return fmt.Errorf("%w: the key %s is revoked", ErrNotAuthorised, author)
	case registered && !registration.HasWriter(author):
		return fmt.Errorf("%w: the key %s is not a writer of the namespace %s", ErrNotAuthorised, author, ns)
	case registered:
		return nil
	case r.IsOrdered(ns):
		return fmt.Errorf("%w: the ordered namespace %s is no longer registered, and has no writer", ErrNotAuthorised, ns)
	case !r.Commons.IsOpen() && !ns.HoldsDocuments():
		return fmt.Errorf("%w: the namespace %s is not registered, and the commons is closed", ErrNotAuthorised, ns)
	case !isMember:
		return fmt.Errorf("%w: the namespace %s is not registered, so only a node's key can post to it", ErrNotAuthorised, ns)
	}
	return nil
}

// ErrMisdated is wrapped by the error for a post whose time is too far from the chain's.
var ErrMisdated = errors.New("the post is dated too far from the chain's time")

// AdmitPost returns why a node with some tip and registry must refuse a post for its signature, or nil.
func (g *Genesis) AdmitPost(tip Anchor, r *Registry, p VerifiedPost) error {
	if err := cmp.Or(g.AdmitKey(r, p.Namespace(), p.Author(), p.ByMember()), r.CheckMark(p.Refs()[0])); err != nil {
		return err
	}
	if p.End() < tip.Elapsed || p.Time() > tip.Elapsed+g.PostLead() {
		return fmt.Errorf("%w: its time is %d, and that of block %d, which is dated %s, is %d",
			ErrMisdated, p.Time().Milliseconds(), tip.Height, tip.Time, tip.Elapsed.Milliseconds())
	}
	return nil
}

// The flags of a post's encoding.
const hasTicket, hasFirstTry = 1, 2

// Append adds p's encoding to b. The signature covers the fields before the author, and then the first try.
//
//	time in milliseconds u64 | length u8 | namespace | count u8 | each blob's reference, without its namespace |
//	author 32 | signature 64 | flags u8 | with flag 2: milliseconds from the first try to that time i32 | with flag 1, a ticket: length u8, name, signature 64
//
// A count above 255 is a zero byte and a u16.
func (p SignedPost) Append(b []byte) []byte {
	var flags byte
	if p.Ticket != nil {
		flags |= hasTicket
	}
	if p.FirstTry.Stated {
		flags |= hasFirstTry
	}
	b = append(append(p.appendBlobs(b), p.Author[:]...), p.Signature[:]...)
	if b = p.FirstTry.append(append(b, flags)); p.Ticket == nil {
		return b
	}
	return append(appendName(b, p.Ticket.Name), p.Ticket.Signature[:]...)
}

// claim returns what the author signs. The count says where the blobs end, so no post can pass for one with or without a first try.
func (p SignedPost) claim() []byte { return p.FirstTry.append(p.appendBlobs(nil)) }

func (f FirstTry) append(b []byte) []byte {
	if !f.Stated {
		return b
	}
	return binary.BigEndian.AppendUint32(b, uint32(f.Millis))
}

func (p SignedPost) appendBlobs(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(p.Time.Milliseconds()))
	if b = appendName(b, string(p.Refs[0].Namespace)); len(p.Refs) <= math.MaxUint8 {
		b = append(b, byte(len(p.Refs)))
	} else {
		b = binary.BigEndian.AppendUint16(append(b, 0), uint16(len(p.Refs)))
	}
	for _, ref := range p.Refs {
		b = ref.appendBlob(b)
	}
	return b
}

// DecodeSignedPost is the inverse of [SignedPost.Append].
func DecodeSignedPost(data []byte) (SignedPost, error) {
	return decode(data, "signed post", readSignedPost)
}

func readSignedPost(r *reader) SignedPost {
	millis, ns, count := r.uint64(), r.namespace(), int(r.uint8())
	if count == 0 {
		count = int(r.uint16())
		r.require(count > math.MaxUint8 && count <= MaxBlobsPerBlock)
	}
	r.require(millis <= uint64(latestPostTime.Milliseconds()))
	p := SignedPost{Time: time.Duration(millis) * time.Millisecond}
	p.Refs = readList(r, count, func(r *reader) BlobRef { return readBlobIn(r, ns) })
	p.Author, p.Signature = PublicKey(r.hash()), r.signature()
	flags := r.uint8()
	if r.require(flags <= hasTicket|hasFirstTry); flags&hasFirstTry != 0 {
		p.FirstTry = FirstTry{true, int32(r.uint32())}
	}
	if flags&hasTicket != 0 {
		p.Ticket = &Ticket{Name: r.name(), Key: p.Author, Signature: r.signature()}
	}
	return p
}

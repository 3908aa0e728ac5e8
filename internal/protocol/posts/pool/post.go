package pool

import (
	"math"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// State is where a post stands in its life, which ends when its blobs are committed or its signature can no longer be replaced.
//
//	         handed over, or offered
//	─▶ Fresh ───────────────────────▶ Sent ─────────────────────────▶ Spent
//	     ▲     a block took a part     │    the signature has ended,    │
//	     ├─────────────────────────────┘    or has been used            │
//	     └──────────────────────────────────────────────────────────────┘
//	                  signed again, while a client waits
//
// A post whose signature is about to end is signed again without being Spent first.
type State int

// The states of a post.
const (
	Fresh State = iota // its pending blobs have not left this node with its signature
	Sent               // they have
	Spent              // no block can use its signature for them
)

// Post is blobs of one namespace that must share a block.
type Post struct {
	id     chain.Hash
	source source
	weight int
	isGone bool // from the pool
	blobs  []chain.Blob
	refs   []chain.BlobRef
	signed chain.VerifiedPost // it covers at least the blobs that are pending
	state  State
	adoption
	delivery
	hold
	firstTry
	setbacks

	request // the latest, which needs the most
	clients
}

// clients is the requests that are to be told of a post: how it has ended for them, and when it has left the pool.
type clients struct {
	waiters  []waiter
	watchers []watcher
}

// setbacks is what has kept a post from being committed.
type setbacks struct {
	fullBlocks int // that have gone by without it
	readiness      // if it is a manifest
	placeInLog     // if it is a record or an opening
}

// adoption is how a post has come to this node.
type adoption struct {
	hasToken bool              // it was within a registered share when it came
	onTrust  bool              // it has room only because its namespace has a token for it
	pieces   bool              // it is pieces of a payload, on a chain where those are [order.IsBulk]
	adopted  bool              // a follower has handed it over
	backup   bool              // another gateway is the one to push its bytes
	senders  []chain.PublicKey // They rely on this node until it refuses.
}

// request is one time that a post was made. Each has its own retry window, so
// two requests for the same bytes can be owed different receipts.
type request struct {
	arrived  time.Time       // by the monotonic clock: the wall clock may have been wrong then
	receipts []chain.Receipt // one for each blob; Height is zero until committed
}

// waiter is a request whose client is told once how it ended.
type waiter struct {
	request
	client Client
	end    time.Duration // of the signature that it came with, or renewable
}

// renewable is the end of a request that this node signs for as long as its client waits.
const renewable = time.Duration(math.MaxInt64)

// collect keeps what the request lacks of some receipts, and reports whether it now has all.
func (r request) collect(receipts []chain.Receipt) (answered bool) {
	answered = true
	for i := range r.receipts {
		if r.receipts[i].Height == 0 {
			r.receipts[i] = receipts[i]
		}
		answered = answered && r.receipts[i].Height != 0
	}
	return answered
}

// IsBackup reports whether another ingress validator is the one to push its bytes.
func (p *Post) IsBackup() bool { return p.backup }

// IsPieces reports whether it is pieces of a payload or of a follower's backlog, which no other ingress validator need have.
func (p *Post) IsPieces() bool { return p.pieces }

// Since returns from when its age counts.
func (p *Post) Since() time.Time { return p.since }

// IsOffered reports whether a validator has offered it to any proposer.
func (p *Post) IsOffered() bool { return p.state == Sent }

// IsShared reports whether other ingress validators are likely to have it too.
func (p *Post) IsShared() bool { return p.adopted && !p.pieces }

func (p *Post) isManifest() bool { return p.refs[0].Manifest }

// Signed returns its signature.
func (p *Post) Signed() chain.SignedPost { return p.signed.Signed() }

// Pending returns its blobs that are not yet committed.
func (p *Post) Pending() []chain.BlobRef { return pending(p.refs, p.receipts) }

// PendingBlobs returns their bytes.
func (p *Post) PendingBlobs() []chain.Blob { return pending(p.blobs, p.receipts) }

func pending[T any](all []T, receipts []chain.Receipt) (left []T) {
	if isWhole(receipts) {
		return all
	}
	for i, item := range all {
		if receipts[i].Height == 0 {
			left = append(left, item)
		}
	}
	return left
}

func isWhole(receipts []chain.Receipt) bool {
	for i := range receipts {
		if receipts[i].Height != 0 {
			return false
		}
	}
	return true
}

// ID returns the name by which other nodes know the post, who are sent only its pending blobs.
func (p *Post) ID() chain.Hash {
	if isWhole(p.receipts) {
		return p.id
	}
	return order.ID(p.signed.Author(), p.Pending())
}

// join records another request for the post, unless its signature is older than the post's. A block that
// was an answer for an earlier one may have grown too old, whether it is committed here or still to come.
func (p *Post) join(signed chain.VerifiedPost, spent bool, r request) {
	if signed.End() < p.signed.End() {
		return
	}
	if p.state == Spent || !slices.Equal(p.receipts, r.receipts) {
		p.become(Fresh)
	}
	if p.signed, p.request = signed, r; spent {
		p.become(Spent)
	}
}

// become forgets where the post has been sent, since nobody there can get it committed as it was.
func (p *Post) become(s State) { p.state, p.delivery = s, delivery{} }

// Refs describes blobs as posted to a namespace.
func Refs(ns chain.Namespace, blobs []chain.Blob) (refs []chain.BlobRef) {
	for _, blob := range blobs {
		refs = append(refs, blob.Ref(ns))
	}
	return refs
}

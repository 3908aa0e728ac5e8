package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
)

// The headers of a signed post. docs/api.md says what is signed.
const (
	HeaderAuthor    = "Barge-Author"    // the public key, in hex
	HeaderTime      = "Barge-Time"      // the elapsed_ms of a recent block
	HeaderBlobs     = "Barge-Blobs"     // commitment:size of each blob, in order, with commas between
	HeaderSignature = "Barge-Signature" // in hex
	HeaderFirstTry  = "Barge-First-Try" // optional: how many milliseconds before that time the post was first made, at most; it may be negative
)

// MaxSignedBlobs is how many blobs a signed batch may have, since a node holds the request's header before it knows who sends it.
const MaxSignedBlobs = 512

// SignatureHeaders returns the headers that carry a signed post. The namespace is in the request's path.
func SignatureHeaders(p chain.SignedPost) http.Header {
	var blobs []string
	for _, ref := range p.Refs {
		blobs = append(blobs, fmt.Sprintf("%s:%d", ref.Commitment, ref.Size))
	}
	h := http.Header{
		HeaderAuthor: {p.Author.String()}, HeaderTime: {strconv.FormatInt(p.Time.Milliseconds(), 10)},
		HeaderBlobs: {strings.Join(blobs, ",")}, HeaderSignature: {fmt.Sprintf("%x", p.Signature[:])},
	}
	if p.FirstTry.Stated {
		h.Set(HeaderFirstTry, fmt.Sprint(p.FirstTry.Millis))
	}
	return h
}

// IsSigned reports whether a request has any of those headers.
func IsSigned(h http.Header) bool {
	return h.Get(HeaderAuthor)+h.Get(HeaderTime)+h.Get(HeaderBlobs)+h.Get(HeaderSignature)+h.Get(HeaderFirstTry) != ""
}

// ParseSignature is the inverse of [SignatureHeaders]. It verifies nothing.
func ParseSignature(h http.Header, ns chain.Namespace) (p chain.SignedPost, err error) {
	if p.Author.UnmarshalText([]byte(h.Get(HeaderAuthor))) != nil {
		return p, fmt.Errorf("%s must be a public key, as 64 hex digits", HeaderAuthor)
	}
	if p.Signature.UnmarshalText([]byte(h.Get(HeaderSignature))) != nil {
		return p, fmt.Errorf("%s must be 128 hex digits", HeaderSignature)
	}
	millis, err := strconv.ParseUint(h.Get(HeaderTime), 10, 42) // More would overflow a Duration.
	if err != nil {
		return p, fmt.Errorf("%s must be the elapsed_ms of a recent block", HeaderTime)
	}
	p.Time = time.Duration(millis) * time.Millisecond
	if text := h.Get(HeaderFirstTry); text != "" {
		millis, err := strconv.ParseInt(text, 10, 32)
		if err != nil {
			return p, fmt.Errorf("%s must be a number of milliseconds that fits 32 bits with its sign", HeaderFirstTry)
		}
		p.FirstTry = chain.FirstTry{Stated: true, Millis: int32(millis)}
	}
	for blob := range strings.SplitSeq(h.Get(HeaderBlobs), ",") {
		hash, digits, _ := strings.Cut(strings.TrimSpace(blob), ":")
		commitment, hashErr := chain.ParseHash(hash)
		size, sizeErr := strconv.ParseUint(digits, 10, 31)
		if hashErr != nil || sizeErr != nil {
			return p, fmt.Errorf("%s must list each blob as its SHA-256 in hex, a colon and its size, with commas between", HeaderBlobs)
		}
		p.Refs = append(p.Refs, chain.BlobRef{Namespace: ns, Commitment: commitment, Size: int(size)})
	}
	return p, nil
}

// chainTime is the latest time of the chain that a certified block has shown. Posts are dated by
// it, and not by a clock or on a node's word: a post that is dated ahead could be committed late.
type chainTime struct {
	mu      sync.Mutex
	era     chain.Era
	elapsed time.Duration
	seen    time.Time // for the first time
	isStale bool      // a node has sent a post of that time away
}

// learn goes back only for a later era, whose branch may be behind one that was given up.
// A time is no fresher for being shown again, as it is all through an outage.
func (t *chainTime) learn(b chain.Certified) {
	t.mu.Lock()
	defer t.mu.Unlock()
	era, elapsed := eraOf(b), b.Header().Elapsed
	if cmp.Or(cmp.Compare(era, t.era), cmp.Compare(elapsed, t.elapsed)) > 0 || t.seen.IsZero() {
		t.era, t.elapsed, t.seen, t.isStale = era, elapsed, time.Now(), false
	}
}

// doubt has each attempt ask for the time, until that has moved on from some value.
func (t *chainTime) doubt(elapsed time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.elapsed == elapsed {
		t.isStale = true
	}
}

// read also returns how long ago the time was first seen.
func (t *chainTime) read() (elapsed, known time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.elapsed, time.Since(t.seen)
}

// isFresh reports whether the time is in no doubt, and was first seen less than so long ago.
func (t *chainTime) isFresh(within time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.isStale && time.Since(t.seen) < within
}

// isDoubted reports whether a node has sent a post of the present time away.
func (t *chainTime) isDoubted() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.isStale
}

// errNotSent marks a failure of an attempt before any of its post was sent.
var errNotSent = errors.New("the post was not sent")

// sendSigned is one attempt at a post with the client's own key. It asks the
// node for the latest block first, unless a recent receipt has shown the time.
//
// It adds one to taken for each signature that leaves. No refusal takes that back, since whoever has a signature can send it on for as long as it is valid.
func (c *Client) sendSigned(ctx context.Context, n Node, refs []chain.BlobRef, blobs [][]byte, taken *atomic.Int32) ([]Proven, error) {
	kind := postKind{refs[0].Namespace, refs[0].IsMarked()}
	send := func() ([]Proven, error) {
		err := c.checkWriter(ctx, n, kind)
		if errors.Is(err, ErrForbidden) {
			err = c.unlessRepeat(ctx, n, refs[0], err)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errNotSent, err)
		}
		elapsed, known := c.time.read()
		receipts, err := n.postSigned(ctx, c.genesis.SignTry(*c.key, nil, refs, elapsed, c.tries.first(c.genesis, refs, known)), blobs)
		if !isUnreached(err) {
			taken.Add(1)
		}
		if errors.Is(err, ErrForbidden) || errors.Is(err, ErrInvalid) && !isMisdated(err) {
			c.writes.Delete(kind)
		}
		if errors.Is(err, ErrUnavailable) { // The signature is ending, or will be after the outage, so the next try needs a later one.
			c.time.doubt(elapsed)
		}
		return receipts, err
	}
	if c.time.isFresh(c.genesis.PostLifetime() / 4) {
		if receipts, err := send(); !isMisdated(err) {
			return receipts, err
		}
	}
	if err := c.learnTime(ctx, n); err != nil {
		return nil, fmt.Errorf("%w, for want of the chain's time: %v", errNotSent, err)
	}
	receipts, err := send()
	if isMisdated(err) { // The node is far behind a block that we have seen, so its refusal must not count as final.
		err = errors.New(err.Error())
	}
	return receipts, err
}

// postKind is a namespace, and whether a post there has a [chain.Mark].
type postKind struct {
	namespace chain.Namespace
	isMarked  bool
}

// checkWriter keeps a key that may not write from signing, so that its refusal can be final.
// One node's consent is enough: if that is false, the post only ends as pending.
func (c *Client) checkWriter(ctx context.Context, n Node, kind postKind) error {
	if _, known := c.writes.Load(kind); known {
		return nil
	}
	err := n.checkWriter(ctx, kind, c.key.Public())
	if p, ok := errors.AsType[*Problem](err); ok && p.WasWriter {
		return nil // The post must reach the node during an outage, to have a place after it.
	} else if err != nil {
		return err
	}
	c.writes.Store(kind, nil)
	return nil
}

// unlessRepeat drops the refusal of a writer whose post begins with a blob that is saved within the retry window. The node then gives the post's receipts, if it has all.
func (c *Client) unlessRepeat(ctx context.Context, n Node, ref chain.BlobRef, refusal error) error {
	r, err := n.ReceiptIn(ctx, ref.Namespace, ref.Commitment)
	var latest chain.Certified
	if err == nil {
		latest, err = c.latestFrom(ctx, n, brief)
	}
	ch := c.genesis.CharterAt(r.Height)
	switch {
	case err != nil && !isFinal(err):
		return err
	case err != nil || r.BlobRef != ref || r.WindowEnd() <= latest.Header().Time.Add(ch.Retention.Duration-ch.RetryWindow()):
		return refusal
	}
	return nil
}

// learnTime gets the latest block from a node. From one that cannot commit it gets the last
// that it has, because a post must reach the node during an outage to have a place in the queue after it.
//
// A node may be live again before the first new block. If that will end a signature with the old time, it is waited for, so that no post is uploaded in vain.
func (c *Client) learnTime(ctx context.Context, n Node) error {
	for {
		block, isLive, err := c.lastFrom(ctx, n)
		if !isLive || !c.time.isDoubted() || c.calendar.age(block.Header()) < c.genesis.PostLifetime() {
			return err
		}
		c.pauseForBlock(ctx)
	}
}

func isMisdated(err error) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && p.Code == ErrInvalid && p.ChainTime != nil
}

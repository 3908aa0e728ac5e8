// Package early lets a follower answer its clients before it has their block. A certificate proves that a quorum
// has a block's blobs on disk, so a receipt waits only for that and for any one node's commit, and a read only for its own bytes.
//
//	early.go  while clients wait, a [Follower] asks two gateways for each commit, and moves the head by them
//	fetch.go  it fetches a single blob of a certified block that it lacks
//	serve.go  any node's [Server] answers those requests, within one budget for all askers
//
// The headers are kept by [pending.Ahead]. Blocks still arrive, and are committed, as if none of this existed. See journal/early-receipts.md.
//
// A follower fetches single blobs at up to 2 MB/s. While a change of the registry is pending, its receipts wait for the block.
package early

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const (
	// askedGateways are asked for each commit, so that one which is slow, dead or lying delays nothing. They are among the
	// first amongGateways, and change after so many heights, so that two liars do not keep the places.
	askedGateways, amongGateways, turnHeights = 2, 3, 8
	// askAgainAfter is how long a request may bring no commit that is due.
	askAgainAfter = timing.IdleTick
	// Far behind, each repeat brings many commits again, ahead of all bulk. So the wait then doubles each time, or they could fill a slow link.
	mostDoublings = 5
	// expectsFor is how long after a post a follower that is far behind keeps its head moving, so that it can take the next.
	expectsFor = time.Minute
)

// Posts is what a [Follower] needs of the node's posts.
type Posts interface {
	// Blobs returns how many blobs wait for a block, and Blob one of them.
	Blobs() int
	Blob(commitment chain.Hash) (chain.Blob, bool)
	// Certified hands out the receipts of a header that has become the head.
	Certified(*chain.Header)
}

// Follower moves a node's head, and has the blobs of its certified headers that clients have posted or read.
// On a validator it does nothing, since its head is its tip.
type Follower struct {
	// Gateways returns the peers to ask, the best first.
	Gateways func() []chain.PublicKey
	// Feed reports whether the upstream passes each commit on about as soon as a gateway could, and whether a gateway has announced one above a height.
	Feed func(head uint64) (isDirect, isOutrun bool)
	// Held finds a blob among the rows that have arrived.
	Held func(commitment chain.Hash) (chain.Blob, bool)

	env     *host.Env
	heights *pending.Heights
	posts   Posts
	fetcher *fetcher

	waits    []*wait
	postedAt time.Time
	outrunAt time.Time // since when a gateway has been above the head; zero if none is

	asked     moment // the last request, by its first height
	unwritten moment // the last commit that has had to wait for a store
	retries   uint64 // since the start
	doublings int    // of askAgainAfter, since the head was last near the chain's
}

// moment is a height, and when something happened to it.
type moment struct {
	height uint64
	at     time.Time
}

// wait is a client that needs the head to move.
type wait struct {
	height uint64 // that is enough for it, or zero once it has ended
	until  time.Time
}

// NewFollower returns one that nobody waits for.
func NewFollower(env *host.Env, heights *pending.Heights, posts Posts) *Follower {
	f := &Follower{env: env, heights: heights, posts: posts, Gateways: func() []chain.PublicKey { return nil }}
	f.Feed = func(uint64) (bool, bool) { return false, false }
	f.fetcher = &fetcher{Follower: f, kept: map[chain.Hash]keptBlob{}, wanted: map[chain.Hash]*wantedBlob{}}
	return f
}

// Seek has commits asked for until the head reaches a height, the patience ends, or stop is called.
func (f *Follower) Seek(height uint64, patience time.Duration) (stop func()) {
	w := &wait{height, f.env.Now().Add(patience)}
	if !f.env.IsValidator() {
		f.waits = append(f.waits, w)
	}
	return func() { w.height = 0 }
}

// NotePost is told of each client's post, even one that is refused because the head is too old.
func (f *Follower) NotePost() { f.postedAt = f.env.Now() }

// MoveHead takes the commits that follow the head, and answers the posts that they list.
func (f *Follower) MoveHead() {
	for h := f.heights.Ahead.Grow(); h != nil; h = f.heights.Ahead.Grow() {
		f.outrunAt = time.Time{}
		f.fetcher.keepPosted(h)
		f.env.Notify(host.Event{Kind: host.Certified, Height: h.Height, Round: h.Round, Hash: f.heights.Ahead.Head().Hash, Ahead: f.heights.Ahead.Run()})
		f.posts.Certified(h)
	}
}

// Tend asks for the commits and the blobs that clients wait for.
func (f *Follower) Tend() {
	f.fetcher.tend()
	now, head := f.env.Now(), f.heights.Ahead.Head().Height
	f.waits = slices.DeleteFunc(f.waits, func(w *wait) bool { return w.height <= head || now.After(w.until) })
	isWanted := len(f.waits) > 0 || f.posts.Blobs() > 0 || f.heights.FarBehind() && now.Sub(f.postedAt) < expectsFor
	if !isWanted || !f.heights.Ahead.CanReach() || f.isFed(head) {
		return
	}
	// A gateway soon says that it has written the block. One that lags cannot, but the commit after it shows the same.
	if f.heights.Ahead.AwaitsStore() {
		if f.unwritten.height != head+1 {
			f.unwritten = moment{head + 1, now}
		}
		if !f.env.DueOrWake(f.unwritten.at.Add(askAgainAfter)) {
			return
		}
		head++
	}
	isFar := f.heights.Target() > head+timing.MaxLag
	if !isFar {
		f.doublings = 0
	}
	if f.asked.height == head+1 {
		patience := askAgainAfter << f.doublings
		if len(f.waits) == 0 && f.heights.Target() <= head { // The next block may not exist yet.
			patience += f.env.Charter.BlockInterval.Duration
		}
		if !f.env.DueOrWake(f.asked.at.Add(patience)) {
			return
		}
		if f.retries++; isFar {
			f.doublings = min(f.doublings+1, mostDoublings)
		}
	}
	gateways := f.Gateways()
	if gateways = gateways[:min(len(gateways), amongGateways)]; len(gateways) == 0 {
		return
	}
	var to []chain.PublicKey
	for i := range uint64(min(askedGateways, len(gateways))) {
		to = append(to, gateways[(head/turnHeights+f.retries+i)%uint64(len(gateways))])
	}
	// One more than is needed covers the time that the next request takes.
	f.env.Send(&wire.WantCommits{From: head + 1, Count: int(min(max(f.heights.Target(), head)-head+2, wire.MaxWantedCommits))}, to...)
	f.asked = moment{head + 1, now}
}

// isFed reports whether the next commit can be left to the upstream. If that is prompt,
// asking would only bring two more copies of each header. That ends once the node lags, or the upstream has been beaten by a while.
func (f *Follower) isFed(head uint64) bool {
	isDirect, isOutrun := f.Feed(head)
	if !isOutrun {
		f.outrunAt = time.Time{}
	} else if f.outrunAt.IsZero() {
		f.outrunAt = f.env.Now()
	}
	return isDirect && !f.heights.Behind() && !(isOutrun && f.env.DueOrWake(f.outrunAt.Add(timing.SyncGrace)))
}

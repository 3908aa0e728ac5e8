package flooder

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

const (
	// remembered is about how many of the writers' posts, and of the blobs that it has offered or seen named, a flooder keeps.
	remembered = 32
	// replaceEvery is after how many volleys a flooder replaces its offers, since a proposer keeps only a few blocks' worth.
	replaceEvery = 5
)

// lures is what a flooding validator makes its offers and requests from.
type lures struct {
	overheard []chain.SignedPost // of others, the latest last; those from offers and followers are still waiting
	named     []chain.Hash       // by proposers, so every validator has them
	rows      []chain.RowRef     // likewise
	offered   []chain.Blob       // with bytes
	volleys   int
}

// overhear sees each message before the replica does.
func (f *flood) overhear(from chain.PublicKey, m wire.Message) {
	var posts []chain.SignedPost
	switch m := m.(type) {
	case *wire.Row:
		posts = m.Row.Posts()
	case *wire.Slice: // It yields the row's posts if it is the only one.
		row, err := chain.JoinRow(m.Table, func(ref chain.BlobRef) (chain.Blob, bool) {
			if i := slices.IndexFunc(m.Blobs, ref.Matches); i >= 0 {
				return m.Blobs[i], true
			}
			return chain.Blob{}, false
		})
		if err == nil {
			posts = row.Posts()
		}
	case *wire.Seal:
		for _, ref := range m.Header.Blobs {
			f.named = remember(f.named, ref.Commitment)
		}
	case *wire.Post:
		posts = append(posts, m.Signed)
	case *wire.Offer:
		for _, offered := range m.Posts {
			posts = append(posts, offered.Signed)
		}
	case *wire.Part:
		f.rows = remember(f.rows, m.Row)
	case *wire.Want:
		f.deliverTo(from, m)
	}
	for _, post := range posts {
		if post.Ticket == nil && f.home.Charter().IndexOf(post.Author) < 0 {
			f.overheard = remember(f.overheard, post)
		}
	}
}

// offer sends the proposers a post with its bytes, one without, and a writer's post that it will not deliver. Its own
// are now and then batches. All have false ages, and half claim that their stripes have been pushed.
// Unless the flooder is thrifty, every other validator is sent the same.
func (f *flood) offer(s replica.Status, proposers []chain.PublicKey) {
	refs, blobs := f.junkPost(s.Registry, pick(f.random, []int{32, chain.MaxBlobSize}))
	absent, _ := f.junkPost(s.Registry, 32)
	for i := range absent {
		absent[i].Size = chain.MaxBlobSize
	}
	posts := []chain.SignedPost{f.sign(refs...), f.sign(absent...)}
	if n := len(f.overheard); n > 0 {
		posts = append(posts, f.overheard[n-1-f.random.IntN(1+f.random.IntN(n))])
	}
	m := &wire.Offer{First: f.volleys%replaceEvery == 0}
	for _, post := range posts {
		m.Posts = append(m.Posts, wire.Offered{Signed: post, Waited: f.falseAge(), Pushes: f.random.IntN(2) == 0})
	}
	m.Posts = m.Posts[:min(len(m.Posts), wire.OfferedBlocks*f.home.Genesis.MaxBlobs)]
	to := f.keys
	if f.volleys++; f.Thrifty {
		to = proposers
	}
	if f.send(m, 0, len(m.Posts), to...) > 0 {
		f.offered = remember(f.offered, blobs...)
		f.sent.Offers, f.sent.OffersWithoutBytes, f.sent.Replays = f.sent.Offers+1, f.sent.OffersWithoutBytes+1, f.sent.Replays+len(m.Posts)-2
	}
}

// junkPost returns one blob of some size or, once in four times, a batch of tiny ones that fills a block.
func (f *flood) junkPost(r *chain.Registry, size int) (refs []chain.BlobRef, blobs []chain.Blob) {
	ns, count := f.namespace(r), 1
	if ns != chain.RegistryNamespace && f.random.IntN(4) == 0 {
		size, count = 32, f.home.Genesis.MaxBlobs
	}
	for range count {
		blob := newBlob(size)
		refs, blobs = append(refs, blob.Ref(ns)), append(blobs, blob)
	}
	return refs, blobs
}

// deliverTo answers a proposer's request for a blob that was offered with bytes, in the form that it asks for.
func (f *flood) deliverTo(proposer chain.PublicKey, m *wire.Want) {
	i := slices.IndexFunc(f.offered, func(blob chain.Blob) bool { return blob.Commitment() == m.Commitment })
	switch {
	case i < 0:
	case m.Form == wire.Whole:
		f.Network.Send(&wire.Blob{Blob: f.offered[i]}, proposer)
	case m.Form == wire.Striped:
		root, fragments := shard.ForStripes(f.offered[i].Size()).Split(f.offered[i])
		relays := f.regionOf(proposer)
		for j, fragment := range fragments {
			f.Network.Send(f.stripe(wire.Piece{Commitment: m.Commitment, Root: root, Fragment: fragment}, proposer), relays[j%len(relays)])
		}
	}
}

func (f *flood) stripe(piece wire.Piece, proposer chain.PublicKey) *wire.Stripe {
	m := &wire.Stripe{Piece: piece}
	m.Form = wire.Relayed
	m.For = f.home.Charter().IndexOf(proposer)
	return m
}

// regionOf returns a validator and the other targets in its region.
func (f *flood) regionOf(validator chain.PublicKey) []chain.PublicKey {
	keys := []chain.PublicKey{validator}
	if i := slices.Index(f.keys, validator); i >= 0 {
		for j, c := range f.targets {
			if j != i && c.Region == f.targets[i].Region {
				keys = append(keys, c.Key)
			}
		}
	}
	return keys
}

func remember[T any](list []T, items ...T) []T {
	return append(list[max(0, len(list)-remembered):], items...)
}

package adversary

import (
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
)

// cargoMoves are the moves about posts and blobs. Every sender makes them for itself.
var cargoMoves = []Move{sendOffer, sendPost, sendHandover, sendShards, sendRelays, sendEarlyShards, sendStripes, sendPieces, sendWant, sendBlobs, sendAnswer}

// cargo makes the liars' messages about posts and blobs, and keeps what they need to know for that.
type cargo struct {
	*forge
	miscodes bool
	noise    []byte // a stripe's worth

	waiting   []chain.SignedPost           // the honest posts that have been offered and not committed, oldest first
	tip       []chain.BlobRef              // of the last block that had any
	lastWants []wire.Want                  // by validator
	promised  map[chain.Hash]time.Duration // the blobs that liars deliver, and how long after they are asked
	offeredAt map[[2]int]uint64            // by liar and proposer, the height of the last offer
}

func newCargo(f *forge, miscodes bool) *cargo {
	return &cargo{
		forge: f, miscodes: miscodes, noise: make([]byte, shard.StripeSize/f.weight), lastWants: make([]wire.Want, len(f.Validators)),
		promised: map[chain.Hash]time.Duration{}, offeredAt: map[[2]int]uint64{},
	}
}

func (c *cargo) noteOffer(m *wire.Offer) {
	for _, offered := range m.Posts {
		if i := slices.IndexFunc(c.waiting, func(p chain.SignedPost) bool { return slices.Equal(p.Refs, offered.Signed.Refs) }); i >= 0 {
			c.waiting[i] = offered.Signed
		} else {
			c.waiting = append(c.waiting, offered.Signed)
		}
	}
}

func (c *cargo) noteBlock(h *chain.Header) {
	taken := order.NewTaken(h.Blobs)
	c.waiting = slices.DeleteFunc(c.waiting, func(p chain.SignedPost) bool { return taken.Overlaps(p.Refs) })
	if len(h.Blobs) > 0 {
		c.tip = h.Blobs
	}
}

// answer delivers a blob that was offered with its bytes. A proposer takes it whole, in whatever form it has asked.
func (c *cargo) answer(liar, asker int, m *wire.Want) {
	if wait, ok := c.promised[m.Commitment]; ok && (m.Form != wire.Relayed || m.Origin == liar) {
		c.arena.After(wait, func() { c.arena.Transmit(liar, asker, &wire.Blob{Blob: c.blobs[m.Commitment]}) })
	}
}

// parcel is the messages of one liar.
type parcel struct {
	from     int
	messages []wire.Message
}

// parcels returns what a rule sends one validator about a block.
func (c *cargo) parcels(rule *Rule, block Block, r *round, to int) (all []parcel) {
	if r = shifted(r, rule.Shift); r == nil {
		return nil
	}
	senders := c.senders(rule.From, r)
	switch rule.Do {
	case sendShards:
		if senders = []int{r.proposer()}; !c.lying.Has(r.proposer()) {
			return nil
		}
	case sendRelays:
		senders = slices.DeleteFunc(senders, func(liar int) bool { return liar == r.proposer() })
	case sendHandover, sendBlobs, sendAnswer:
		senders = []int{c.liars[to%len(c.liars)]} // One liar's link could not carry blobs to many in time.
	}
	for i, from := range senders {
		p := parcel{from: from}
		switch rule.Do {
		case sendOffer, sendPost:
			p.messages = c.offer(rule, c.lures(rule, block, r, from), r, from, to)
		case sendShards, sendRelays:
			p.messages = c.shards(block, r, from, to)
		case sendWant:
			for refs, j := c.refs(block, r), i; len(refs) > 0 && j < max(len(refs), len(senders)); j += len(senders) {
				p.messages = append(p.messages, &wire.Want{Commitment: refs[j%len(refs)].Commitment, Form: rule.Form.wire(), Origin: to})
			}
		case sendHandover:
			for _, ref := range c.refs(block, r) {
				ref.Namespace = junkNamespace
				signed := c.SignPost(c.Keys[from], nil, []chain.BlobRef{ref}, r.parent.Elapsed)
				p.messages = append(p.messages, &wire.Post{Signed: signed, Blobs: []chain.Blob{c.blobs[ref.Commitment]}})
			}
		case sendBlobs:
			for _, ref := range c.refs(block, r) {
				p.messages = append(p.messages, &wire.Blob{Blob: c.blobs[ref.Commitment]})
			}
		case sendAnswer:
			if blob, ok := c.blobs[c.lastWants[to].Commitment]; ok {
				p.messages = append(p.messages, &wire.Blob{Blob: blob})
			}
		default:
			p.messages = append(p.messages, c.junk(rule.Do, r, from, to))
		}
		all = append(all, p)
	}
	return all
}

func (c *cargo) offer(rule *Rule, posts []chain.SignedPost, r *round, from, to int) []wire.Message {
	if len(posts) == 0 {
		return nil
	}
	m := &wire.Offer{First: c.offeredAt[[2]int{from, to}] != r.number}
	c.offeredAt[[2]int{from, to}] = r.number
	for _, post := range posts {
		offered := wire.Offered{Signed: post, Pushes: rule.Boast == pushed || rule.Boast == oldAndPushed}
		if rule.Boast == old || rule.Boast == oldAndPushed {
			offered.Waited = time.Hour
		}
		m.Posts = append(m.Posts, offered)
		for _, ref := range post.Refs {
			if _, exists := c.blobs[ref.Commitment]; exists && rule.Do == sendPost {
				c.promised[ref.Commitment] = time.Duration(rule.Lasts) * time.Millisecond
			}
		}
	}
	return []wire.Message{m}
}

// lures returns the posts that a liar offers.
func (c *cargo) lures(rule *Rule, block Block, r *round, from int) (posts []chain.SignedPost) {
	if rule.Lure == waitingPosts {
		// If there are more than one offer can hold, the liars divide them.
		room := wire.OfferedBlocks * c.MaxBlobs
		for i := range min(room, len(c.waiting)) {
			posts = append(posts, c.waiting[(slices.Index(c.liars, from)*room+i)%len(c.waiting)])
		}
		return posts
	}
	key := lureKey{rule.Do, rule.Lure, block, from}
	if posts, made := r.lures[key]; made {
		return posts
	}
	refs, perPost := slices.Clone(c.refs(block, r)), 1
	for i := range refs {
		if rule.Do == sendOffer { // Each liar then has posts of its own, so that they can take turns at owing bytes.
			refs[i].Commitment = chain.Sum(fmt.Append(refs[i].Commitment[:], from, rule.Lure))
		}
	}
	ns, date := junkNamespace, r.parent.Elapsed
	switch rule.Lure {
	case batch:
		perPost = c.MaxBlobs
	case squat:
		ns, refs, perPost = traffic.Namespaces()[0], slices.Clone(c.tip), c.MaxBlobs
		refs = append(refs, c.junkRefs(fullBlock, r)[len(refs):]...)
	case ahead:
		date += c.PostLead()
	case change:
		ns, refs = chain.RegistryNamespace, refs[:min(1, len(refs))]
	}
	for i := range refs {
		refs[i].Namespace = ns
	}
	for post := range slices.Chunk(refs, perPost) {
		if c.CheckPost(post) == nil {
			posts = append(posts, c.SignPost(c.Keys[from], nil, post, date))
			if rule.Lure == squat {
				posts[len(posts)-1].Author = keyOf(ns).Public()
			}
		}
	}
	r.lures[key] = posts
	return posts
}

// lureKey names the posts that one liar has made in a round.
type lureKey struct {
	Move
	Lure
	Block
	liar int
}

// shards returns the recipient's shards if they come from the proposer, and otherwise the sender's.
func (c *cargo) shards(block Block, r *round, from, to int) (messages []wire.Message) {
	if !c.lying.Has(r.proposer()) {
		if to == r.proposer() {
			return nil
		}
		return r.dealt[from]
	}
	layout, owner := shard.ForProposer(c.Charter, r.proposer()), from
	if from == r.proposer() {
		owner = to
	}
	refs := c.refs(block, r)
	key := fmt.Sprint(refs)
	if r.coded[key] == nil {
		for batch := range slices.Chunk(refs, c.Charter.RowBytes()/chain.MaxBlobSize) {
			r.coded[key] = append(r.coded[key], c.code(batch, r, layout))
		}
	}
	for _, shards := range r.coded[key] {
		first, end := layout.Owned(owner)
		messages = append(messages, shards[first:end]...)
	}
	return messages
}

// code makes a lying proposer's shards. If it miscodes, one honest validator's shard is junk that has
// its place under the root all the same, so that what a validator rebuilds depends on which shards came first.
func (c *cargo) code(refs []chain.BlobRef, r *round, layout shard.Layout) (shards []wire.Message) {
	var batch []chain.Blob
	for _, ref := range refs {
		batch = append(batch, c.blobs[ref.Commitment])
	}
	row := blobs.BareRow(batch...)
	label := wire.Label{Height: r.number, Round: r.index, Row: row.Ref()}
	root, fragments := layout.ForRow(c.Charter, r.index, row.Ref()).SplitRow(row)
	if c.miscodes {
		victim, _ := layout.Owned(c.honest[len(c.honest)/2])
		fragments[victim].Data[0]++
		var pieces [][]byte
		for _, f := range fragments {
			pieces = append(pieces, f.Data)
		}
		root, fragments = shard.Commit(pieces)
	}
	label.Root = root
	label.Signature = c.Charter.Sign(c.Keys[r.proposer()], "label", blobs.Claim(label))
	for _, f := range fragments {
		shards = append(shards, &wire.Shard{Label: label, Fragment: f})
	}
	return shards
}

// junk makes a stripe, a piece or a shard of nothing. The first two are for the blob that was last asked for.
func (c *cargo) junk(move Move, r *round, from, to int) wire.Message {
	fragment, root := wire.Fragment{Data: c.noise}, chain.Sum(fmt.Append(nil, from))
	switch move {
	case sendEarlyShards:
		return &wire.Shard{Label: wire.Label{Height: r.number + 1<<40, Row: chain.RowRef{Blobs: 1, Size: len(c.noise)}, Root: root}, Fragment: fragment}
	case sendStripes:
		proposer := []int{r.proposer(), r.next}[(from+to)%2] // Each relay gets junk for both.
		return &wire.Stripe{Piece: wire.Piece{Commitment: c.lastWants[proposer].Commitment, Form: wire.Relayed, Root: root, Fragment: fragment}, For: proposer}
	}
	m := &wire.Piece{Commitment: c.lastWants[to].Commitment, Form: wire.Relayed, Root: root, Fragment: fragment}
	if c.lastWants[to].Form == wire.Coded {
		m.Form = wire.Coded
		m.Index, _ = shard.ForRepair(c.Charter).Owned(from)
	}
	return m
}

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

	waiting   []chain.SignedPost             // the honest posts that have been offered and not committed, oldest first
	tip       []chain.BlobRef                // of the last block that had any
	lastWants []wire.Want                    // by validator; one for a row has the row's hash
	pulledAt  map[int]time.Duration          // by validator
	dealing   map[chain.Hash]*shard.Assembly // the honest proposers' rows that they have yet to learn, by root
	promised  map[chain.Hash]time.Duration   // the blobs that liars deliver, and how long after they are asked
	offeredAt map[[2]int]uint64              // by liar and proposer, the height of the last offer
}

func newCargo(f *forge, miscodes bool) *cargo {
	return &cargo{
		forge: f, miscodes: miscodes, noise: make([]byte, shard.StripeSize/f.weight), lastWants: make([]wire.Want, len(f.Validators)),
		pulledAt: map[int]time.Duration{}, dealing: map[chain.Hash]*shard.Assembly{}, promised: map[chain.Hash]time.Duration{}, offeredAt: map[[2]int]uint64{},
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

// noteShard sees what an honest proposer deals, and learns its rows from that.
func (c *cargo) noteShard(proposer int, m *wire.Shard) {
	l := m.Label
	if c.rows[l.Row.Hash()] != nil {
		return
	}
	if c.dealing[l.Root] == nil {
		if c.Charter.VerifyByNetworkKey(proposer, "label", blobs.Claim(l), l.Signature) != nil {
			return
		}
		c.dealing[l.Root] = shard.ForProposer(c.Charter, proposer).ForRow(c.Charter, l.Round, l.Row).Assemble(l.Root, l.Row.Size)
	}
	if a := c.dealing[l.Root]; a.Keep(m.Fragment) && a.Short() == 0 {
		if row, err := chain.DecodeRow(a.Rebuild(a.Fragments())); err == nil {
			c.learn(row)
		}
		delete(c.dealing, l.Root)
	}
}

// noteWantRow reports whether a request is news. Those to many holders at one moment count as one.
func (c *cargo) noteWantRow(asker int, m *wire.WantRow) bool {
	last, lastAt := c.lastWants[asker], c.pulledAt[asker]
	c.pulledAt[asker] = c.arena.Now()
	if c.lastWants[asker] = (wire.Want{Commitment: m.Row.Hash()}); m.Pieces != nil {
		c.lastWants[asker].Form = wire.Coded
	}
	return last != c.lastWants[asker] || lastAt != c.arena.Now()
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
	if wait, ok := c.promised[m.Commitment]; ok && (m.Form != wire.Relayed || m.Ingress == liar) {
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
			p.messages = c.wants(rule.Form.wire(), block, r, to, i, len(senders))
		case sendHandover:
			for _, ref := range c.refs(block, r) {
				ref.Namespace = junkNamespace
				signed := c.SignPost(c.Keys[from], nil, []chain.BlobRef{ref}, r.parent.Elapsed)
				p.messages = append(p.messages, &wire.Post{Signed: signed, Blobs: []chain.Blob{c.blobs[ref.Commitment]}})
			}
		case sendBlobs:
			for _, row := range c.rowsOf(block, r) {
				p.messages = append(p.messages, &wire.Row{Row: row})
			}
		case sendAnswer:
			if blob, ok := c.blobs[c.lastWants[to].Commitment]; ok {
				p.messages = append(p.messages, &wire.Blob{Blob: blob})
			} else if row := c.rows[c.lastWants[to].Commitment]; row != nil {
				p.messages = append(p.messages, &wire.Row{Row: row})
			}
		default:
			p.messages = append(p.messages, c.junk(rule.Do, r, from, to))
		}
		all = append(all, p)
	}
	return all
}

// wants returns the requests of the i'th of some liars, who divide a block's blobs and rows among them.
func (c *cargo) wants(form wire.Form, block Block, r *round, to, i, liars int) (mine []wire.Message) {
	var all []wire.Message
	for _, ref := range c.refs(block, r) {
		if form != wire.Coded {
			all = append(all, &wire.Want{Commitment: ref.Commitment, Form: form, Ingress: to})
		}
	}
	for _, row := range c.rowsOf(block, r) {
		switch form {
		case wire.Whole:
			all = append(all, &wire.WantRow{Row: row.Ref()})
		case wire.Coded: // Its own piece is coded once, and any other each time.
			layout := shard.ForRepair(c.Charter)
			all = append(all, &wire.WantRow{Row: row.Ref(), Pieces: layout.Places(to)}, &wire.WantRow{Row: row.Ref(), Pieces: layout.Places(c.liars[0])})
		}
	}
	for j := i; len(all) > 0 && j < max(len(all), liars); j += liars {
		mine = append(mine, all[j%len(all)])
	}
	return mine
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
		junk := c.junkRefs(fullBlock, r)
		refs = append(refs, junk[min(len(refs), len(junk)):]...)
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
	key := fmt.Sprint(c.refs(block, r))
	if r.coded[key] == nil {
		for _, row := range c.rowsOf(block, r) {
			r.coded[key] = append(r.coded[key], c.code(row, r, layout))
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
func (c *cargo) code(row *chain.Row, r *round, layout shard.Layout) (shards []wire.Message) {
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

package checker

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/poststest"
)

// This file gives one event to one real pool, once. Equal pools, blocks and
// messages are the same object, so a state of the whole search is small and comparable.

// alphabet is the blobs, each of which is one letter. They go to a registered namespace, so even a liar's block needs their signatures.
const alphabet, namespace = "abc", "rollup"

func blobsOf(letters string) (blobs []chain.Blob) {
	for _, letter := range letters {
		blobs = append(blobs, chaintest.Blob([]byte{byte(letter)}))
	}
	return blobs
}

var alphabetRefs = pool.Refs(namespace, blobsOf(alphabet))

func refOf(letter rune) chain.BlobRef { return alphabetRefs[strings.IndexRune(alphabet, letter)] }

// link is a block, with the chain before it.
type link struct {
	linkName
	height int
	header *chain.Header // nil at the genesis
	anchor chain.Anchor
}

type linkName struct {
	parent *link
	date   chain.Time
	blobs  string
}

func (l *link) newestWith(letter rune) *link {
	for l != nil && !strings.ContainsRune(l.blobs, letter) {
		l = l.parent
	}
	return l
}

// poolState is a node's pool, which is never changed, and its last block.
type poolState struct {
	node int
	pool *pool.Pool
	tip  *link
}

// postMessage is a post as it is handed over or offered.
type postMessage struct {
	signed chain.VerifiedPost
	blobs  string
	waited time.Duration
	backup bool
}

func (m postMessage) String() string {
	return fmt.Sprintf("%s, signed at %v", m.blobs, m.signed.Time())
}

// handed is a list of indexes of postMessages, as a string so that it can be compared.
type handed string

func (h *handed) take() int {
	first, size := utf8.DecodeRuneInString(string(*h))
	*h = (*h)[size:]
	return int(first)
}

func (h handed) with(m rune) handed {
	if strings.ContainsRune(string(h), m) {
		return h
	}
	return handed(slices.Sorted(slices.Values(append([]rune(h), m))))
}

type poolEventKind int

const (
	wakes poolEventKind = iota
	submits
	forgets
	dismisses
	commits
	isRefused
	disconnects
	doubts
	adopts
	offers
)

type poolEvent struct {
	to             *poolState
	clock          chain.Time
	kind           poolEventKind
	index, gateway int // the index is of a request or a message
	block          *link
	knowsOfMore    bool
}

type outcome struct {
	to      *poolState
	answers []pool.Answer
	handed  [mostGateways]handed
	offered handed
	buried  bool
}

type pools struct {
	PostConfig
	net      *chaintest.Network
	gateways []chain.PublicKey
	copier   copier

	links    map[linkName]*link
	states   map[string]*poolState
	messages []postMessage
	named    map[string]rune
	outcomes map[poolEvent]*outcome
	empties  map[poolState]*poolState
}

// newPools lets the first key be the follower's, and the namespace's only writer.
func newPools(c PostConfig) *pools {
	p := &pools{
		PostConfig: c, copier: copier{}, links: map[linkName]*link{}, states: map[string]*poolState{},
		named: map[string]rune{}, outcomes: map[poolEvent]*outcome{}, empties: map[poolState]*poolState{},
	}
	p.net = chaintest.New(validators, func(params *chain.Params) {
		params.MaxBlobs = len(alphabet)
		params.FirstRegistry = params.FirstRegistry.With(chain.Registration{Name: namespace, Writers: []chain.PublicKey{params.Validators[0].Key}})
	})
	for s := range c.Gateways {
		p.gateways = append(p.gateways, p.net.Validators[1+s].Key)
	}
	return p
}

func (p *pools) first() life {
	first := life{clock: p.net.Time, tip: &link{anchor: p.net.Anchor()}}
	for n := range 1 + p.Gateways {
		first.nodes[n] = p.empty(n, first.tip)
	}
	if p.Crowded {
		first.nodes[0] = p.crowded(first.tip)
	}
	return first
}

func (p *pools) empty(node int, tip *link) *poolState {
	name := poolState{node: node, tip: tip}
	if p.empties[name] == nil {
		p.empties[name] = p.intern(poolState{node, pool.New(p.net.Charter, p.net.Validators[node].Key), tip})
	}
	return p.empties[name]
}

// crowded fills the follower's room, but for one blob, with posts that are dated ahead and so stay where they are.
func (p *pools) crowded(tip *link) *poolState {
	w, full := poststest.New(p.net), pool.New(p.net.Charter, p.net.Validators[0].Key)
	var before, last *pool.Pool
	for full.Answers() == nil {
		blobs := w.NewBlobs(1)
		before, last = last, copyWith(p.copier, full)
		full.Submit(w, 0, pool.SignedRequest(w.Signed(w.Key, p.net.PostLead(), pool.Refs(namespace, blobs)), blobs))
		full.Forget(0)
	}
	return p.intern(poolState{0, before, tip})
}

// intern ignores a pool's version, which only spares its owner from looking at it.
func (p *pools) intern(s poolState) *poolState {
	fields := reflect.ValueOf(s.pool).Elem()
	forget(fields, []string{"version"})
	name := string(forgetAndDescribe(fmt.Appendf(nil, "%d %p", s.node, s.tip), fields))
	if p.states[name] == nil {
		p.states[name] = &s
	}
	return p.states[name]
}

func (p *pools) extend(parent *link, date chain.Time, blobs string) *link {
	name := linkName{parent, date, blobs}
	if p.links[name] == nil {
		h := p.net.Extend(parent.anchor, chain.Header{Time: date, Blobs: pool.Refs(namespace, blobsOf(blobs))})
		p.links[name] = &link{name, parent.height + 1, h, h.Anchor()}
	}
	return p.links[name]
}

func (p *pools) name(m *wire.Post) handed {
	var letters string
	for _, blob := range m.Blobs {
		letters += string(blob.Bytes())
	}
	name := fmt.Sprint(m.Signed.Signature, letters, m.Waited, m.Backup)
	if _, known := p.named[name]; !known {
		signed, err := p.net.VerifyPost(m.Signed)
		if err != nil {
			panic(err)
		}
		p.named[name], p.messages = rune(len(p.messages)), append(p.messages, postMessage{signed, letters, m.Waited, m.Backup})
	}
	return handed(p.named[name])
}

// run gives an event to a copy of a pool, in the way that package posts does.
func (p *pools) run(e poolEvent) *outcome {
	if o := p.outcomes[e]; o != nil {
		return o
	}
	w, next, o := poststest.New(p.net), *e.to, &outcome{}
	w.Key, w.Time, w.KnowsOfMore, next.pool = p.net.Keys[next.node], e.clock, e.knowsOfMore, copyWith(p.copier, next.pool)
	for l := next.tip; l.header != nil; l = l.parent {
		w.Headers = slices.Insert(w.Headers, 0, l.header)
	}
	switch e.kind {
	case submits:
		if r := p.Requests[e.index]; r.Signed {
			next.pool.Submit(w, pool.Client(e.index), pool.SignedRequest(p.net.Post(0, pool.Refs(namespace, blobsOf(r.Blobs))...), blobsOf(r.Blobs)))
		} else {
			next.pool.Submit(w, pool.Client(e.index), pool.Request{Namespace: namespace, Blobs: blobsOf(r.Blobs)})
		}
	case forgets:
		next.pool.Forget(pool.Client(e.index))
	case dismisses:
		next.pool.Dismiss(w)
	case commits:
		next.tip = e.block
		next.pool.Commit(w, w.Append(e.block.header))
		next.pool.Renew(w)
	case isRefused:
		m := p.messages[e.index]
		next.pool.Refused(w, order.ID(m.signed.Author(), pool.Refs(namespace, blobsOf(m.blobs))), p.gateways[e.gateway], p.gateways)
	case disconnects:
		next.pool.Disconnected(p.gateways[e.gateway])
	case doubts:
		o.buried = next.pool.Buried()
	case adopts:
		m := p.messages[e.index]
		next.pool.Adopt(w, p.net.Validators[0].Key, m.signed, &wire.Post{Signed: m.signed.Signed(), Blobs: blobsOf(m.blobs), Waited: m.waited, Backup: m.backup})
	case offers:
		for _, r := range next.pool.Foremost(w, wire.OfferedBlocks) {
			o.offered += p.name(&wire.Post{Signed: r.Pooled.Signed(), Blobs: r.Pooled.PendingBlobs()})
		}
	}
	if next.node == 0 {
		handovers, _ := next.pool.HandOver(w, p.gateways, 1, 0)
		for _, h := range handovers {
			o.handed[slices.Index(p.gateways, h.To)] += p.name(h.Message)
		}
	}
	o.answers = next.pool.Answers()
	o.to, p.outcomes[e] = p.intern(next), o
	return o
}

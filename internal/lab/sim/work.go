package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// The terms of the bound on work. See [workBound].
const (
	namedCopies = 4 // of each byte that a proposer has named
	turnBlocks  = 4 // blocks' worth for each of a validator's own turns
	turnsAhead  = 1 // turns for which it may have been sent posts before they begin

	// These count once for each validator of the chain.
	roundBytes  = 1 << 10 // for each round
	secondBytes = 2 << 10 // for each second

	// blobOverhead is added to each blob's size, for the signatures, proofs and headers that travel with its pieces.
	blobOverhead = 1 << 10
)

// demand is what has happened so far that may cost one validator bytes.
type demand struct {
	validators int
	elapsed    time.Duration
	rounds     int // that any honest validator has entered
	turns      int // those of them that were this validator's
	named      int // bytes of the blobs that proposers have named, once for each round that names them
	block      int // bytes of a full block of the run's largest blobs
	posted     int // bytes of its followers' posts, each once for each session
	greetings  int // bytes of one commit for each session, and of one recovery response from each peer for each of its starts
	forgotten  int // bytes that it had fetched before a restart, up to what it may fetch ahead, for each restart, as far as it has fetched them again
}

// workBound returns how many bytes an honest validator may have received from honest peers, sync apart.
// No term grows with how late anything is, except the fixed amounts for each round and each second.
func workBound(d demand) int {
	fixed := d.validators * (d.rounds*roundBytes + int(1+d.elapsed/time.Second)*secondBytes)
	return namedCopies*d.named + fixed + d.posted + d.greetings + d.forgotten + (d.turns+turnsAhead)*turnBlocks*d.block
}

// meter holds the honest validators on limited machines to [workBound], at every frame that they receive.
type meter struct {
	world    *world
	accounts []account   // by validator
	fedBy    map[int]int // bytes of slices, by node

	rounds      map[roundID]bool
	order       proposers.Order // at orderHeight
	orderHeight uint64
	names       map[naming]bool
	named       int
	ahead       map[naming]int // by their hashes, the sizes of the rows that are dealt and not yet named; zero once they are
	largestBlob int
	greetingCap map[wire.Kind]int
	peak        float64 // the largest part of its bound that any validator has used

	onFrame func(from, to *node, f *frame) // if a script has set it, is shown each frame that has crossed a link
}

type account struct {
	received      int
	byKind        map[wire.Kind]int
	turns, posted int
	greetings     int
	life          *process // that received the last frame
	fetched       int      // bytes of blobs and stripes, in that life
	forgotten     int
	refetched     int                     // bytes of blobs that an earlier life had fetched, and of their stripes
	firstLife     map[chain.Hash]*process // to fetch each blob
	posts         map[handing]bool
	greeted       map[greeting]bool
}

// fetchedIn returns the blob that a frame carries, whole or as a stripe.
func fetchedIn(f *frame) (blob chain.Hash, ok bool) {
	switch m := f.message.(type) {
	case *wire.Blob:
		return m.Blob.Commitment(), true
	case *wire.Stripe:
		return m.Commitment, true
	}
	return blob, false
}

// greeting is an occasion for which the bound allows one frame with whole certificates, whether or not
// anything is late. Each session begins with a commit, and a validator that starts asks each peer what it had signed.
type greeting struct {
	session *socket  // for a commit
	start   *process // for a recovery response, together with
	peer    int
}

// greetingOf returns the occasion that a frame may be for.
func greetingOf(s *socket, f *frame) (g greeting, ok bool) {
	switch m := f.message.(type) {
	case *wire.Quorum:
		return greeting{session: s}, m.Proof.Certificate.Step == chain.Precommit
	case *wire.RecoveryResponse:
		return greeting{start: s.owner, peer: s.far.owner.node.id}, true
	}
	return g, false
}

// largestGreetings returns the sizes of those two frames, with full blocks that every validator has signed.
func largestGreetings(charter *chain.Charter) map[wire.Kind]int {
	var all chain.Set
	for i := range charter.Validators {
		all.Add(i)
	}
	ref := chain.BlobRef{Namespace: chain.Namespace(strings.Repeat("n", chain.MaxNamespaceLength))}
	proof := chain.Proof{
		Header:      charter.Extend(charter.Genesis.Anchor(), chain.Header{Heard: all, Missed: all, Blobs: slices.Repeat([]chain.BlobRef{ref}, charter.MaxBlobs)}),
		Certificate: &chain.Certificate{Signers: all, Signatures: make([]chain.Signature, len(charter.Validators))},
	}
	return map[wire.Kind]int{
		wire.KindQuorum:           len(wire.Encode(&wire.Quorum{Proof: proof})),
		wire.KindRecoveryResponse: len(wire.Encode(&wire.RecoveryResponse{Own: make([]chain.Statement, wire.MaxRemembered), Tip: &proof, Polka: &proof})),
	}
}

type roundID struct {
	height uint64
	round  int
}

type naming struct {
	roundID
	blob chain.Hash
}

// handing is a follower's post in one session.
type handing struct {
	socket    *socket
	signature signatureID
}

func newMeter(w *world) *meter {
	m := &meter{world: w, fedBy: map[int]int{}, rounds: map[roundID]bool{}, names: map[naming]bool{}, ahead: map[naming]int{}, largestBlob: w.blobSize, greetingCap: largestGreetings(w.chain.Charter)}
	for range w.powers {
		m.accounts = append(m.accounts, account{byKind: map[wire.Kind]int{}, posts: map[handing]bool{}, greeted: map[greeting]bool{}, firstLife: map[chain.Hash]*process{}})
	}
	return m
}

// entered sees an honest validator begin a round.
func (m *meter) entered(height uint64, round int) {
	if len(m.world.reforms) > 0 { // The accounts go by the first charter.
		return
	}
	if id := (roundID{height, round}); m.world.limited && !m.rounds[id] {
		if m.rounds[id] = true; height != m.orderHeight {
			m.order, m.orderHeight = m.world.witness.order(height), height
		}
		m.accounts[m.order.Proposer(round)].turns++
	}
}

// sent sees each frame that leaves a node. A blob is named by the frame in which a proposer, honest or not, signs for it.
// A row that is dealt before its height has begun counts from then on, until a header takes its place or its height is over.
func (m *meter) sent(from *node, f *frame) {
	if is[*wire.Slice](f.message) {
		m.fedBy[from.id] += f.size
	}
	if shard, ok := f.message.(*wire.Shard); ok && from.liar == nil && m.world.limited && shard.Label.Height > m.world.witness.height+1 {
		row := naming{roundID{shard.Label.Height, shard.Label.Round}, shard.Label.Row.Root}
		if _, isKnown := m.ahead[row]; !isKnown {
			m.ahead[row] = shard.Label.Row.Size
			m.named += shard.Label.Row.Size
		}
	}
	if len(f.refs) == 0 {
		return
	}
	if seal, ok := f.message.(*wire.Seal); ok && seal.Statement.Signer == from.id {
		for _, ref := range seal.Header.Rows {
			row := naming{roundID{seal.Statement.Height, seal.Statement.Round}, ref.Root}
			m.named, m.ahead[row] = m.named-m.ahead[row], 0
		}
	}
	for _, s := range wire.Statements(f.message) {
		for _, ref := range f.refs {
			if name := (naming{roundID{s.Height, s.Round}, ref.Commitment}); s.Signer == from.id && !m.names[name] {
				m.names[name] = true
				m.named += ref.Size + blobOverhead
			}
		}
	}
}

// committed sees a height end. Rows that were dealt for it and never named were waste, and excuse no bytes.
func (m *meter) committed(height uint64) {
	for row, size := range m.ahead {
		if row.height <= height {
			m.named -= size
			delete(m.ahead, row)
		}
	}
}

// posted sees each blob that a client posts. Some are larger than the scenario's usual ones.
func (m *meter) posted(blobs []chain.Blob) {
	for _, b := range blobs {
		m.largestBlob = max(m.largestBlob, b.Size())
	}
}

// received sees each frame that has crossed a link, before the weather can lose or repeat it.
func (m *meter) received(s *socket, f *frame) {
	if len(m.world.reforms) > 0 { // The accounts go by the first charter.
		return
	}
	w, to, from := m.world, s.owner.node, s.far.owner.node
	if m.onFrame != nil {
		m.onFrame(from, to, f)
	}
	if !to.validates() || to.liar != nil || from.liar != nil || f.kind.IsSync() {
		return
	}
	a := &m.accounts[to.id]
	if occasion, ok := greetingOf(s, f); ok && !a.greeted[occasion] {
		a.greeted[occasion] = true
		a.greetings += min(f.size, m.greetingCap[f.kind])
	}
	block := w.maxBlobs * (m.largestBlob + blobOverhead)
	if a.life != s.owner { // Posts that were fetched for a turn are only in memory, so the next life must fetch them again.
		a.life, a.fetched, a.forgotten = s.owner, 0, a.forgotten+min(a.fetched, turnsAhead*turnBlocks*block)
	}
	if blob, ok := fetchedIn(f); ok {
		if a.fetched += f.size; a.firstLife[blob] == nil {
			a.firstLife[blob] = a.life
		} else if a.firstLife[blob] != a.life {
			a.refetched += f.size
		}
	}
	a.received += f.size
	a.byKind[f.kind] += f.size
	if !from.validates() && f.kind.IsBulk() && len(f.signatures) > 0 {
		if post := (handing{s, f.signatures[0]}); !a.posts[post] {
			a.posts[post] = true
			a.posted += f.size
		}
	}
	d := demand{
		validators: len(w.powers), elapsed: w.now, rounds: len(m.rounds), turns: a.turns,
		named: m.named, block: block, posted: a.posted, greetings: a.greetings, forgotten: min(a.forgotten, a.refetched),
	}
	bound := workBound(d)
	if m.peak = max(m.peak, float64(a.received)/float64(bound)); a.received > bound && w.boundsWork && !w.isOver() {
		w.fail("%s has received %d bytes from honest peers (%s), and the bound on work is %d for %+v", to, a.received, a, bound, d)
	}
}

// String says which kinds of frame the bytes came in.
func (a *account) String() string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(a.byKind)) {
		parts = append(parts, fmt.Sprint(kind, " ", a.byKind[kind]))
	}
	return strings.Join(parts, ", ")
}

// Package readindex answers whether this node has the certified header of every block that had been committed, anywhere, when a
// client asked. Only then may it say what the chain does not hold, or whom the registry does not allow.
//
// The node makes a digest that nobody could know before, and asks the validators to sign it together with their
// head: the highest height at which they have committed or precommitted a block. It is current once its tip has
// reached the heads of a quorum. That quorum has an honest signer of every earlier certificate, and no clock has a part in it.
// A Byzantine node that names too high a head, or none, only fails to count.
//
// A follower has no sessions with a quorum, so it asks a few peers to get the read index for it. Each hashes the digests
// that it is sent into its own, and returns the signatures with the path that leads to it. So it can withhold, but not lie.
// A validator asks a few others in the same way, beside its own read-index request, if it lacks those sessions too or they fail it.
// A question says how long its asker waits. That shrinks at each node, so none goes round among validators for ever.
// If no single validator reaches a quorum, the heads that several have gathered are joined: see parts.go.
//
// A client can check the heads for itself, if the nonce is made from its own. They name their era, since a branch that was given up may be the higher one.
//
// A head also says how much longer its signer will wait for the next block. A follower sees no votes, so
// that alone tells it whether Byzantine nodes' rounds explain a long height: see [Requester.AskPatience].
//
// However many clients and peers ask, a node begins read-index requests at a bounded rate: see pace.go.
// That is five in a row, and then 38 a second among four validators, or one among 120.
package readindex

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// maxProxies is how many others a validator asks to get the read index for it at a time. Each sends it a quorum's heads.
const maxProxies = 3

// Node is what a [Requester] needs of the rest of the node.
type Node interface {
	// Reached returns the height through which the node has every certified header, and the registry that follows from them.
	Reached() uint64
	// Era returns the latest whose blocks the node takes.
	Era() chain.Era
	// Head returns a validator's head. It is unknown on a follower, and for as long as a validator may have forgotten a precommit.
	Head() (height uint64, known bool)
	// SignHeads signs a head together with each digest. It returns nothing if the voting key is out of reach.
	SignHeads(head wire.Head, digests ...chain.Hash) []wire.Head
	// Patience returns the node's tip, and how much longer it will let its clients wait for the next block because a round has failed.
	// waits is [chain.Head.Waits].
	Patience() (tip uint64, left time.Duration, waits bool)
	// Sources returns whom to ask. overdue says that the usual ones have not settled a read-index request in time.
	Sources(overdue bool) []chain.PublicKey
}

// Requester makes one node's read-index requests, and answers those of its peers.
type Requester struct {
	env  *host.Env
	node Node

	secret      chain.Hash // depends on the nonce of every client so far
	clients     []client
	relayed     []question // for the next read-index request
	asked       []question // validators', for this one's head
	signing     []limit.Bucket
	testifiedAt time.Time

	asksPatience bool
	patientUntil time.Time

	nextProxy int // among a validator's sources

	open  []*readIndexRequest
	begun uint64 // how many have been
	pace  pace
}

// client waits for a read-index request that begins after it came.
type client struct {
	came  time.Time
	waits time.Duration
	after uint64 // the number of the last read-index request before it
	nonce chain.Hash
	done  func(chain.Testimony)
}

// question is a peer's latest digest.
type question struct {
	from   chain.PublicKey
	digest chain.Hash
	waits  time.Duration // for a quorum's heads
	path   []chain.Hash  // from the digest to that of the read-index request that covers it

	takesParts bool
}

type readIndexRequest struct {
	number uint64
	began  time.Time
	lasts  time.Duration // as long as the most patient of those waits whom it is for, and a read's patience at least
	digest chain.Hash
	covers []question
	pathOf func(nonce chain.Hash) []chain.Hash // to the digest, for a client that was waiting

	// A peer is listed once for each answer that it may give, so none can have signatures checked unasked.
	signers []chain.PublicKey // asked for their own head
	proxies []chain.PublicKey // asked for a quorum's

	asksPatience bool
	tip          uint64 // as of its beginning
	settled      bool
	passed       passed

	direct  []wire.Head     // signed with the digest itself
	byProxy chain.Testimony // the one that is soonest reached
	parts   parts
}

// New returns a Requester that nobody waits for.
func New(env *host.Env, node Node) *Requester {
	// Each node and run begins with another secret, so that no two read-index requests have one digest by accident: the answers to the second would go to the first.
	// It can be guessed until a client has asked, so a Byzantine node can still cause that. The second read-index request then loses its answers, and nobody is banned.
	secret := chain.Sum(fmt.Append(nil, env.Self.Key, env.Now().UnixNano()))
	signing := make([]limit.Bucket, len(env.Charter.Validators))
	return &Requester{env: env, node: node, secret: secret, signing: signing, pace: pace{owing: map[chain.PublicKey]time.Time{}}}
}

// Confirm calls done once the node holds every block that has been committed by now, or never if that is not shown
// within the patience. Nobody else may be able to guess the nonce, or the answers could be made beforehand.
// done is given what has shown it.
func (in *Requester) Confirm(nonce chain.Hash, patience time.Duration, done func(chain.Testimony)) {
	in.secret = chain.Join(in.secret, nonce)
	in.clients = append(in.clients, client{in.env.Now(), patience, in.begun, nonce, done})
}

func (in *Requester) readPatience() time.Duration {
	return timing.ReadPatience(in.env.Charter.BlockInterval.Duration)
}

// OnReadIndexRequest notes a peer's question. It replaces the peer's last one, since a later answer serves for that too.
func (in *Requester) OnReadIndexRequest(p *peers.Peer, m *wire.ReadIndexRequest) {
	q := question{from: p.Key, digest: m.Digest, waits: min(m.Waits, timing.TestimonyPatience) - timing.ReadIndexEvery, takesParts: m.TakesParts}
	switch {
	case !p.IsValidator():
		q.waits = max(q.waits, in.readPatience())
		in.relayed = q.replaceIn(in.relayed)
	case in.env.IsValidator():
		if in.asked = q.replaceIn(in.asked); m.Waits > 0 {
			in.relayed = q.replaceIn(in.relayed)
		}
		if in.env.Now().Sub(in.testifiedAt) >= timing.Jitter { // Those of a burst share a call to the signer.
			in.testify()
		}
	}
}

// HasAnswered reports whether a validator's question that was just noted leaves nothing for [Requester.Tend].
func (in *Requester) HasAnswered(m *wire.ReadIndexRequest) bool {
	return m.Waits == 0 && len(in.asked) == 0
}

func (q question) replaceIn(list []question) []question {
	return append(slices.DeleteFunc(list, func(other question) bool { return other.from == q.from }), q)
}

// OnTestimony takes the answer to one of this node's read-index requests. An error means that it is forged.
func (in *Requester) OnTestimony(p *peers.Peer, m *wire.Testimony) error {
	delete(in.pace.owing, p.Key)
	i := slices.IndexFunc(in.open, func(q *readIndexRequest) bool { return q.digest == m.Digest })
	if i < 0 {
		return nil
	}
	q, charter := in.open[i], in.env.Charter
	// A proxy's answer always has a path, since its own secret is in the digest too.
	if len(m.Path) == 0 && in.env.IsValidator() {
		if !strikeOff(&q.signers, p.Key) {
			return nil
		}
		if len(m.Heads) != 1 || m.Heads[0].Signer != p.Index() {
			return errors.New("a validator's testimony has more than its own head")
		}
		err := verify(charter, m)
		if err == nil {
			q.direct = append(q.direct, m.Heads[0])
		}
		return err
	}
	if q.parts.from != nil && !charter.AreQuorum(m.Heads) {
		if !strikeOff(&q.parts.from, p.Key) {
			return nil
		}
		defer in.notePatienceOfParts(q)
		return q.parts.take(charter, m)
	}
	if !strikeOff(&q.proxies, p.Key) {
		return nil // One answer too many may be a copy of an honest one.
	}
	if !charter.AreQuorum(m.Heads) {
		return errors.New("a testimony lacks a quorum")
	}
	until := in.patienceOf(q, m.Heads)
	isLower, isLonger := q.byProxy.Heads == nil || compareReach(m.Heads, q.byProxy.Heads) < 0, q.asksPatience && until.After(in.patientUntil)
	isNews := q.passed.all && until.After(q.passed.until)
	if !isLower && !isLonger && !isNews {
		return nil
	}
	if err := verify(charter, m); err != nil {
		return err
	}
	if isLower {
		q.byProxy = chain.Testimony{Path: m.Path, Heads: m.Heads}
	}
	if isLonger {
		in.patientUntil = until
	}
	if isNews {
		in.passOn(q, m.Path, m.Heads)
	}
	return nil
}

// strikeOff removes a key from a list once, and reports whether it was there.
func strikeOff(list *[]chain.PublicKey, key chain.PublicKey) bool {
	i := slices.Index(*list, key)
	if i >= 0 {
		*list = slices.Delete(*list, i, i+1)
	}
	return i >= 0
}

// Tend begins the read-index request that is due, ends those that the tip has settled, and answers the validators.
func (in *Requester) Tend() {
	now := in.env.Now()
	in.clients = slices.DeleteFunc(in.clients, func(c client) bool { return now.Sub(c.came) > c.waits })
	in.open = slices.DeleteFunc(in.open, func(q *readIndexRequest) bool { return in.settle(q) || now.Sub(q.began) > q.lasts })
	isWanted, isLastOpen := len(in.clients)+len(in.relayed) > 0, len(in.open) > 0 && in.open[len(in.open)-1].number == in.begun
	if (isWanted || in.asksPatience) && in.env.DueOrWake(in.pace.nextAt(in.env.Charter, isWanted && !isLastOpen)) {
		in.begin()
	}
	in.testify()
}

// begin asks for all who wait, also if they were asked for before: a message may have been lost.
func (in *Requester) begin() {
	now := in.env.Now()
	overdue := in.isOverdue(now)
	sources := in.node.Sources(overdue)
	if !in.env.IsValidator() {
		if sources = in.pace.choose(now, sources); len(sources) == 0 {
			in.env.DueOrWake(in.pace.dueAt)
			return
		}
	}
	in.pace.charge(now, in.env.Charter, len(in.relayed))
	in.begun, in.secret = in.begun+1, chain.Sum(in.secret[:])
	waits := in.longestWait()
	q := &readIndexRequest{number: in.begun, began: now, lasts: max(waits, in.readPatience()), covers: in.relayed}
	q.gather(in.clients, in.secret)
	proxies, others := sources, []chain.PublicKey(nil)
	if in.env.IsValidator() {
		q.signers, proxies, others = slices.Clone(sources), nil, sources
		if waits > 0 && (overdue || !in.makeQuorum(sources)) {
			proxies, others = in.takeTurns(sources)
		}
	}
	q.proxies = slices.Repeat(proxies, 3) // They may answer before the heads are committed, after that, and with more heads.
	takesParts := len(proxies) > 0 && (overdue || in.env.IsValidator())
	if takesParts {
		q.parts.from = slices.Repeat(proxies, wire.MaxTestimonyParts)
	}
	q.tip, _, _ = in.node.Patience()
	q.asksPatience, in.relayed = in.asksPatience, nil
	in.env.Send(&wire.ReadIndexRequest{Digest: q.digest}, others...)
	in.env.Send(&wire.ReadIndexRequest{Digest: q.digest, Waits: waits, TakesParts: takesParts}, proxies...)
	if !in.settle(q) {
		in.open = append(in.open, q)
		in.env.WakeAt(in.pace.dueAt)
	}
}

// longestWait returns that of the clients and peers whom the next read-index request is for.
func (in *Requester) longestWait() (waits time.Duration) {
	if in.asksPatience {
		waits = timing.TestimonyPatience
	}
	for _, c := range in.clients {
		waits = max(waits, c.waits)
	}
	for _, q := range in.relayed {
		waits = max(waits, q.waits)
	}
	return waits
}

// makeQuorum reports whether some validators do, together with this one.
func (in *Requester) makeQuorum(validators []chain.PublicKey) bool {
	var set chain.Set
	set.Add(in.env.Index)
	for _, key := range validators {
		set.Add(in.env.Charter.IndexOf(key))
	}
	return in.env.Charter.IsQuorum(in.env.Charter.Power(set))
}

// takeTurns picks a validator's proxies. They change with each read-index request, so that no Byzantine nodes keep the place.
func (in *Requester) takeTurns(sources []chain.PublicKey) (proxies, others []chain.PublicKey) {
	if len(sources) <= maxProxies {
		return sources, nil
	}
	first := in.nextProxy % len(sources)
	in.nextProxy = first + maxProxies
	sources = slices.Concat(sources[first:], sources[:first])
	return sources[:maxProxies], sources[maxProxies:]
}

// isOverdue reports whether the last read-index request is still open, and one has been for too long.
// None counts beyond a read's patience, or one lost answer would have the sources doubted for all of a testimony's.
func (in *Requester) isOverdue(now time.Time) bool {
	oldest := slices.IndexFunc(in.open, func(q *readIndexRequest) bool { return !q.settled && now.Sub(q.began) <= in.readPatience() })
	isLastOpen := slices.ContainsFunc(in.open, func(q *readIndexRequest) bool { return !q.settled && q.number == in.begun })
	return oldest >= 0 && isLastOpen && now.Sub(in.open[oldest].began) >= timing.ReadIndexOverdue
}

// gather makes the digest. The clients share one leaf, so that no number of them lengthens a follower's path.
func (q *readIndexRequest) gather(clients []client, secret chain.Hash) {
	var nonces, leaves []chain.Hash
	for _, c := range clients {
		nonces = append(nonces, c.nonce)
	}
	for _, covered := range q.covers {
		leaves = append(leaves, covered.digest)
	}
	own := chain.NewTree(append(nonces, secret))
	tree := chain.NewTree(append(leaves, own.Root()))
	for i := range q.covers {
		q.covers[i].path = tree.Path(i)
	}
	q.digest, q.pathOf = tree.Root(), func(nonce chain.Hash) []chain.Hash {
		return slices.Concat(own.Path(slices.Index(nonces, nonce)), tree.Path(len(leaves)))
	}
}

// settle tells all whom the read-index request was for once the tip has reached a quorum's heads, and reports whether nothing is left to do.
func (in *Requester) settle(q *readIndexRequest) bool {
	isOwn := func(h wire.Head) bool { return h.Signer == in.env.Index }
	if head, known := in.node.Head(); known && !slices.ContainsFunc(q.direct, isOwn) {
		q.direct = append(q.direct, in.sign(head, q.digest)...)
	}
	q.settled = q.settled || in.settleBy(q, chain.Testimony{Heads: q.direct}) || in.settleBy(q, q.byProxy)
	if !q.settled {
		in.settleByParts(q)
	}
	return in.passOnAll(q) && q.settled && !q.asksPatience // A further answer may show more patience.
}

// settleBy is [Requester.settle] for one set of heads.
func (in *Requester) settleBy(q *readIndexRequest, t chain.Testimony) bool {
	if !in.env.Charter.AreQuorum(t.Heads) {
		return false
	}
	reached := in.reachedOf(t.Heads)
	if !in.env.Charter.AreQuorum(reached) {
		return false
	}
	in.passOn(q, t.Path, reached)
	in.answerClients(q, chain.Testimony{Path: t.Path, Heads: reached})
	return true
}

func (in *Requester) reachedOf(heads []wire.Head) []wire.Head {
	era, tip := in.node.Era(), in.node.Reached()
	return slices.DeleteFunc(slices.Clone(heads), func(h wire.Head) bool { return !h.IsReachedAt(era, tip) })
}

// answerClients gives a testimony for a read-index request's digest to the clients that came before it.
func (in *Requester) answerClients(q *readIndexRequest, t chain.Testimony) {
	for len(in.clients) > 0 && in.clients[0].after < q.number {
		c := in.clients[0]
		in.clients = in.clients[1:]
		c.done(t.Behind(q.pathOf(c.nonce)))
	}
}

// passOn sends some heads to the peers that a read-index request was for. toSigned leads from its digest to theirs.
func (in *Requester) passOn(q *readIndexRequest, toSigned []chain.Hash, heads []wire.Head) {
	if until := in.patienceOf(q, heads); until.After(q.passed.until) {
		q.passed.until = until
	}
	for _, covered := range q.covers {
		in.answer(covered, toSigned, heads)
	}
}

func (in *Requester) answer(covered question, toSigned []chain.Hash, heads []wire.Head) {
	if path := slices.Concat(covered.path, toSigned); len(path) <= wire.MaxReadIndexPath {
		in.env.Send(&wire.Testimony{Digest: covered.digest, Path: path, Heads: heads}, covered.from)
	}
}

// testify answers the validators, all with one call for signatures. None gets more than an honest one asks for.
func (in *Requester) testify() {
	if len(in.asked) == 0 {
		return
	}
	cost := spacing(in.env.Charter)
	capacity := (burst + 1) * cost // Requests may bunch up on their way.
	head, known := in.node.Head()
	var askers []chain.PublicKey
	var digests []chain.Hash
	in.asked = slices.DeleteFunc(in.asked, func(q question) bool {
		bucket := &in.signing[in.env.Charter.IndexOf(q.from)]
		if !known || !in.env.DueOrWake(bucket.ReadyAt(cost, capacity)) {
			return false
		}
		bucket.Charge(in.env.Now(), cost)
		askers, digests = append(askers, q.from), append(digests, q.digest)
		return true
	})
	if digests == nil {
		return
	}
	in.testifiedAt = in.env.Now()
	for i, signed := range in.sign(head, digests...) {
		in.env.Send(&wire.Testimony{Digest: digests[i], Heads: []wire.Head{signed}}, askers[i])
	}
}

func (in *Requester) sign(height uint64, digests ...chain.Hash) []wire.Head {
	tip, left, waits := in.node.Patience()
	return in.node.SignHeads(wire.Head{Signer: in.env.Index, Height: height, Tip: tip, Patience: left.Truncate(time.Millisecond), Waits: waits, Era: in.node.Era()}, digests...)
}

func verify(charter *chain.Charter, m *wire.Testimony) error {
	return charter.VerifyHeads(m.Digest, chain.Testimony{Path: m.Path, Heads: m.Heads})
}

// compareReach orders sets of heads by how far a node must be to have reached all of them.
func compareReach(a, b []wire.Head) int {
	highest := func(heads []wire.Head) (era chain.Era, height uint64) {
		for _, h := range heads {
			era, height = max(era, h.Era), max(height, h.Height)
		}
		return era, height
	}
	eraA, heightA := highest(a)
	eraB, heightB := highest(b)
	return cmp.Or(cmp.Compare(eraA, eraB), cmp.Compare(heightA, heightB))
}

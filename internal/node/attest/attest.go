// Package attest gets every committed block a [chain.Attestation], and every node a copy. It runs beside the
// replica, on a goroutine of its own, and only reads the store. So nothing that happens here can delay a vote or stall the chain.
//
//  1. A block's proposer asks the validators for their signatures, adds up a quorum, verifies the sum, and sends it to them. A few of them verify it again.
//  2. For as long as a validator has none, four others do the same at each step. The block's hash chooses them.
//  3. A follower asks its upstream, and verifies the copy only when that is first read.
//  4. A node copies what it lacks of older blocks by pages. If a client asks for one that nobody has, it is signed anew.
//
// A proposer whose sum is invalid finds the false signatures by bisection. About eight validators verify a sum again, and a
// step lasts half a second. An archive verifies every copy at once.
//
// All of that is one mechanism, the want: a height whose attestation this node is trying to get.
//
//	attest.go   which heights are wanted
//	ask.go      whom a want asks, and when
//	answer.go   what peers are told
//	collect.go  signing, and judging what peers have sent
//	sample.go   who verifies a proposer's sum
//	retired.go  the signatures of members that have left
//	durable.go  which must be on disk
//	sweep.go    the pages
//	keeper.go   what a node verifies that keeps blocks past the window
//	twins.go    the pages that only another keeper may have
//	lacking.go  what a stopped node's disk lacks
//	endorse.go  the signatures on the operator's orders
//	endorser.go who may make one
//	service.go  the goroutine, and what the API may ask of it
//	signer.go   who has the key
package attest

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Time is counted in ticks, which are longer on a slow network.
const (
	tick = timing.IdleTick
	// ticksPerStep covers a collector's tick and its round trip.
	ticksPerStep = 2
	// demandSteps is how long an old block is sought for a client or a peer.
	demandSteps = 8
	// Patience is as long. A client that has waited so long had better ask again.
	Patience = demandSteps * ticksPerStep * tick

	// recentBlocks are sought until they are attested. They cover what a crash or a power cut takes of the slots.
	recentBlocks = 256
	// aheadBlocks is how far beyond this node's tip a peer's message may be.
	aheadBlocks = 64
)

// Blocks is what an [Attester] needs of a store.
type Blocks interface {
	Bounds() store.Bounds
	Brief(height uint64) (*chain.Brief, error)
	BriefProof(height uint64) (chain.Proof, error)
}

// Standing is what it needs to know of the replica.
type Standing struct {
	Unsure   bool   // whether the store's blocks are on the chosen branch
	Syncing  bool   // so that its newest blocks are not the chain's
	IsAtTip  bool   // It commits fresh blocks.
	Upstream string // the name of a follower's
	// Slowness is [timing.Slowness.Factor]. Ticks are so much longer, or validators that are short of CPU would all stand in for each other.
	Slowness float64
}

// Config is what an [Attester] is made from.
type Config struct {
	Genesis   *chain.Genesis
	Orders    chain.Orders
	Key       chain.PublicKey // any network key that this node has had
	Secret    chain.Hash      // random; it decides which sums this validator verifies
	IsKeeper  bool            // It keeps blocks past the window.
	Twins     []wire.Contact  // that may keep what this node keeps past the window
	Blocks    Blocks
	Head      func() chain.Anchor // the last header that Blocks has; if nil, that is its tip
	Slots     *attestdir.Slots
	Handovers attestdir.Handovers
	Signer    Signer
	Standing  func() Standing
	Send      func(m wire.Message, to ...chain.PublicKey)
	Logger    *slog.Logger

	// These are needed only if there are Orders.
	Undone       []chain.Order // see [chain.Genesis.Outrunning]
	Endorser     Endorser
	Endorsements attestdir.Endorsements
}

// Attester has no clock and no goroutine, and is not safe for concurrent use. See [Service].
type Attester struct {
	Config
	pager
	endorsing endorsing
	now       time.Time // by the ticks
	standing  Standing
	peers     []*peer // the oldest first
	known     map[chain.PublicKey]*peer

	wants     map[uint64]*want
	tip       uint64         // the highest that has been wanted
	isCurrent bool           // It has seen the chain grow to there.
	newest    *chain.Charter // likewise, for hand-overs
	attested  uint64         // the highest height that has been stored

	asking, paging limit.Bucket // what it asks beyond the usual, and the pages that it serves
	warned         map[string]time.Time
}

// peer outlasts its sessions.
type peer struct {
	key  chain.PublicKey
	name string
	// hasLied says that it has vouched for a false signature. Nothing of it is verified again, so a Byzantine node makes work once.
	hasLied bool
	favours limit.Bucket      // its questions about old blocks
	trusted chain.Attestation // the last sum that was stored on its word
	// isNew says that it has not been asked for endorsements in this session, or since this node got one.
	isNew, owesEndorsements bool
}

// cause says why a height is wanted. Of two, the lower counts.
type cause int

const (
	forChain  cause = iota // It is recent, or announces a charter.
	forClient              // It is old, and one of this node's clients has asked.
	forPeer
	forCollector // It is old, and only the signatures of retired peers are sought.
)

// want is a height whose attestation this node is trying to get.
type want struct {
	height     uint64
	cause      cause
	ticks      int  // since the block was first here
	isStrict   bool // Only one that has been verified will do.
	isSampled  bool // Likewise, but for the proposer's own sum: see [Attester.trusts].
	isDisputed bool // This node has found a false one, which others may hold for true.

	asked   []*peer // for a copy
	askers  []*peer // that wait for the attestation
	owed    []*peer // that wait for this validator's signature
	clients []chan<- chain.Attestation

	collectors []*peer   // that wait for those of its retired peers
	gatheredAt time.Time // when those were last asked

	offers []offer
	sum    *sum // nil until something is signed or verified
}

// New returns an Attester that has no peers yet.
func New(c Config) *Attester {
	a := &Attester{
		Config: c, now: time.Unix(0, 0), standing: Standing{Unsure: true},
		known: map[chain.PublicKey]*peer{}, wants: map[uint64]*want{}, warned: map[string]time.Time{},
	}
	for _, contact := range c.Twins {
		for _, s := range a.sweepers() {
			s.twins = append(s.twins, &twin{Contact: contact})
		}
	}
	a.debt = debt{from: c.Slots.OwedFrom(), followed: c.Blocks.Bounds().Tip.Height}
	a.recallEndorsements()
	return a
}

// Connected starts a session.
func (a *Attester) Connected(c wire.Contact) {
	if a.known[c.Key] == nil {
		a.known[c.Key] = &peer{key: c.Key}
	}
	a.known[c.Key].name, a.known[c.Key].isNew, a.peers = c.Name, true, including(a.peers, a.known[c.Key])
}

// Disconnected ends one.
func (a *Attester) Disconnected(key chain.PublicKey) {
	a.peers = slices.DeleteFunc(a.peers, func(p *peer) bool { return p.key == key })
}

// Receive takes one of this package's two messages.
func (a *Attester) Receive(from chain.PublicKey, m wire.Message) {
	if p := a.known[from]; p != nil {
		switch m := m.(type) {
		case *wire.AttestationQuery:
			a.onQuery(p, m)
		case *wire.Attestations:
			a.onAttestations(p, m)
		}
	}
}

// Tick takes note of new blocks and charters, and does what has become due.
func (a *Attester) Tick() {
	a.secureOrWarn(a.tip)
	a.now, a.standing = a.now.Add(tick), a.Standing()
	if a.endorse(); a.standing.Unsure {
		return
	}
	a.wantHandovers()
	a.wantRecent()
	for _, height := range slices.Backward(slices.Sorted(maps.Keys(a.wants))) {
		a.age(a.wants[height])
	}
	a.noteJump()
	a.sweep()
	a.warn("cannot delete old attestations", a.Slots.Prune(a.Blocks.Bounds().Oldest()))
}

func (a *Attester) wantHandovers() {
	newest := a.Genesis.NewestCharter()
	for ch := newest; ch != nil && ch != a.newest; ch = ch.CharterNumbered(ch.Number - 1) {
		if a.Handovers.Lacks(ch) {
			a.want(ch.Link().Header.Height, forChain).isStrict = true
		}
	}
	a.newest = newest
}

// wantRecent wants the blocks since the last call. Those that came while the node was not following are most likely attested, so a page goes first.
func (a *Attester) wantRecent() {
	if a.standing.Syncing || a.standing.Unsure {
		a.isCurrent = false
		return
	}
	bounds := a.Blocks.Bounds()
	first, lacks := max(a.tip+1, a.firstRecent(), bounds.Oldest()), false
	for height := first; height <= bounds.Tip.Height; height++ {
		if !a.Genesis.CharterAt(height).Attests() {
			continue
		} else if _, isHeld := a.held(height); isHeld {
			a.attested = max(a.attested, height)
		} else if w := a.want(height, forChain); a.isCurrent {
			w.isSampled = w.isSampled || a.isValidator()
		} else {
			w.ticks, lacks = -ticksPerStep, true
		}
	}
	if lacks {
		a.askPage(first)
	}
	a.tip, a.isCurrent = bounds.Tip.Height, true
}

func (a *Attester) firstRecent() uint64 {
	return max(a.Blocks.Bounds().Tip.Height, recentBlocks) - recentBlocks + 1
}

func (a *Attester) want(height uint64, why cause) *want {
	if a.wants[height] == nil {
		if !a.isOld(height) {
			why = forChain
		}
		a.wants[height] = &want{height: height, cause: why}
	}
	return a.wants[height]
}

// isOld reports whether a height is sought only on demand.
func (a *Attester) isOld(height uint64) bool {
	return height < a.firstRecent() && a.Genesis.HandoverAt(height) == nil
}

// mayWant reports whether a height has an attestation that this node could verify, now or soon.
func (a *Attester) mayWant(height uint64) bool {
	bounds := a.Blocks.Bounds()
	return a.Genesis.HandoverAt(height) != nil || height >= max(1, bounds.Oldest()) && height <= a.head()+aheadBlocks && a.Genesis.CharterAt(height).Attests()
}

// hasBlock reports whether this node can tell what the attestation of a height must say.
func (a *Attester) hasBlock(height uint64) bool {
	return !a.standing.Unsure && (height <= a.head() || a.Genesis.HandoverAt(height) != nil)
}

// head is above the tip while a follower has certified headers without their blocks.
func (c *Config) head() uint64 {
	if c.Head == nil {
		return c.Blocks.Bounds().Tip.Height
	}
	return c.Head().Height
}

func (a *Attester) age(w *want) {
	if !a.hasBlock(w.height) || a.advance(w) {
		return
	}
	if a.isOld(w.height) && w.ticks >= demandSteps*ticksPerStep {
		delete(a.wants, w.height)
		return
	}
	a.settleDispute(w)
	if a.wants[w.height] == w && w.ticks >= 0 && w.ticks%ticksPerStep == 0 {
		a.ask(w, w.ticks/ticksPerStep)
	}
	w.ticks++
}

// held returns what is stored for a height. A hand-over counts as checked only in its durable place.
func (c *Config) held(height uint64) (_ attestdir.Entry, found bool) {
	ch := c.Genesis.HandoverAt(height)
	if ch != nil {
		if handover, found := c.Handovers.Get(ch); found {
			return attestdir.Entry{Attestation: handover, Checked: true}, true
		}
	}
	for _, e := range c.read(height, 1) {
		e.Checked = e.Checked && ch == nil
		return e, true
	}
	return attestdir.Entry{}, false
}

func (c *Config) read(from, count uint64) []attestdir.Entry {
	return slices.DeleteFunc(c.Slots.Read(from, count), c.isOfAnotherBranch)
}

// isOfAnotherBranch goes by the header if an order has come since. The orders do not tell a fork's rivals apart, and this node may lack some.
func (c *Config) isOfAnotherBranch(e attestdir.Entry) bool {
	if len(c.Orders) == 0 || e.Era >= c.Orders[len(c.Orders)-1].Era {
		return false
	} else if c.Orders.Fate(e.Era, e.Height) == chain.GivenUp {
		return true
	}
	header, err := c.header(e.Height)
	return err == nil && header.Hash() != e.Hash
}

// fulfil ends a want.
func (a *Attester) fulfil(w *want, e attestdir.Entry) {
	delete(a.wants, w.height)
	a.attested = max(a.attested, e.Height)
	a.warn("cannot store an attestation", a.Slots.Put(e))
	if ch := a.Genesis.HandoverAt(e.Height); ch != nil && e.Checked {
		if err := a.Handovers.Keep(ch, e.Attestation); err != nil {
			a.warn("cannot store the hand-over to a charter", err)
			a.newest = nil // It is wanted again.
		}
	}
	if !a.secureOrWarn(e.Height) {
		w.clients = nil // Peers get it all the same, since their disks may work.
	}
	a.tell(e, w.askers...)
	for _, client := range w.clients {
		client <- e.Attestation
	}
}

// indexIn returns the place in a charter of the member that has or had a network key, or -1.
func (a *Attester) indexIn(ch *chain.Charter, key chain.PublicKey) int {
	if i := ch.IndexOf(key); i >= 0 {
		return i
	}
	name, _ := a.Genesis.NewestCharter().NameOf(key)
	return ch.IndexOfName(name)
}

func (a *Attester) inForce() *chain.Charter {
	return a.Genesis.CharterAt(a.Blocks.Bounds().Tip.Height + 1)
}

func (a *Attester) isValidator() bool { return a.indexIn(a.inForce(), a.Key) >= 0 }

// warn logs a kind of failure once a minute. None stops the node.
func (a *Attester) warn(message string, err error) {
	if err != nil && a.now.Sub(a.warned[message]) >= time.Minute {
		a.warned[message] = a.now
		a.Logger.Warn(message, "error", err.Error())
	}
}

func including(peers []*peer, p *peer) []*peer {
	if slices.Contains(peers, p) {
		return peers
	}
	return append(peers, p)
}

func (a *Attester) send(m wire.Message, to ...*peer) {
	keys := make([]chain.PublicKey, len(to))
	for i, p := range to {
		keys[i] = p.key
	}
	a.Send(m, keys...)
}

package attest

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
	"github.com/barge-chain/barge/internal/net/wire"
)

// Each of the [chain.Genesis.Endorsers] of the last order gets a [chain.Endorsement]. Their members may be followers by now, and no
// block may exist, so there is no collector. Every node asks one peer after another for the signatures that it has, and verifies each once.
// A new session also brings those of earlier orders.

const (
	// After so many steps without a new signature the pauses double, since a quorum may never sign.
	eagerSteps, longestEndorsingPause = 32, 256
	// asksBack is the height in a question that answers a question. A follower is one of a validator's many peers, and would rarely be asked otherwise.
	asksBack = 1
	// shortAnswer is how many endorsements are served without counting as a page.
	shortAnswer = 16
)

// Endorsed is what a node has of endorsements.
type Endorsed struct {
	Complete []chain.Endorsement
	Awaited  []Awaited
}

// Awaited is a charter whose quorum has yet to endorse the last order.
type Awaited struct {
	Era     chain.Era
	Charter uint64
	Missing []string
}

// endorsing is an attester's work on endorsements.
type endorsing struct {
	complete    []chain.Endorsement // that are on disk
	ballots     []*ballot
	ticks, idle int // the steps since the last new signature
	shown       atomic.Pointer[Endorsed]
}

// ballot has the verified signatures of a charter that are no stored endorsement yet.
type ballot struct {
	charter   *chain.Charter
	sum       chain.Endorsement // with all their signers, and no signature
	singles   []chain.Endorsement
	terms     []bls.Term
	hasWarned bool
}

// isAlike reports whether two endorsements are of one order, by one charter.
func isAlike(a, b chain.Endorsement) bool {
	return a.Era == b.Era && a.Order == b.Order && a.Charter == b.Charter && a.CharterID == b.CharterID
}

func (e *endorsing) has(like chain.Endorsement) bool {
	return slices.ContainsFunc(e.complete, func(other chain.Endorsement) bool { return isAlike(other, like) })
}

func (e *endorsing) ballotFor(like chain.Endorsement) *ballot {
	if i := slices.IndexFunc(e.ballots, func(b *ballot) bool { return isAlike(b.sum, like) }); i >= 0 {
		return e.ballots[i]
	}
	return nil
}

// endorse does a tick's work. It needs no block, so it goes on while the node is unsure of its branch.
func (a *Attester) endorse() {
	e := &a.endorsing
	if e.ticks++; len(a.Orders) == 0 || e.ticks%ticksPerStep != 1 {
		return
	}
	a.openBallots()
	for _, b := range slices.Clone(e.ballots) { // A signer may come back at any time.
		a.signBallot(b)
		a.closeBallot(b)
	}
	isDue := e.idle < eagerSteps || bits.OnesCount(uint(e.idle)) == 1 || e.idle%longestEndorsingPause == 0
	if e.idle++; isDue && len(e.ballots) > 0 {
		a.askForEndorsements(a.anyPeer(0, e.ticks/ticksPerStep), 0)
	}
	for _, p := range a.peers {
		if p.isNew {
			a.askForEndorsements(p, 0)
		}
	}
	e.show()
}

func (a *Attester) openBallots() {
	e, order := &a.endorsing, a.Orders[len(a.Orders)-1]
	for _, ch := range a.Genesis.Endorsers(order, a.Undone...) {
		if sum := (chain.Endorsement{Era: order.Era, Order: order.ID(), Charter: ch.Number, CharterID: ch.ID}); !e.has(sum) && e.ballotFor(sum) == nil {
			e.ballots, e.idle = append(e.ballots, &ballot{charter: ch, sum: sum}), 0
		}
	}
}

// signBallot adds this node's signature, if it is a member.
func (a *Attester) signBallot(b *ballot) {
	self := max(b.charter.IndexOf(b.charter.LastKey(a.Key)), a.indexIn(b.charter, a.Key))
	if b.charter.AttestingKey(self) == nil || b.sum.Signers.Has(self) {
		return
	}
	own := b.sum
	own.Signers = nil
	own.Signers.Add(self)
	var err error
	if own.Signature, err = a.Endorser.Endorse(a.Orders[len(a.Orders)-1], b.charter.Validators[self].VotingKey); err == nil {
		a.addToBallot(b, self, own)
	} else if !b.hasWarned {
		b.hasWarned = true
		a.Logger.Warn("this node cannot endorse the order yet", "era", own.Era, "charter", own.Charter, "error", err.Error())
	}
}

func (a *Attester) addToBallot(b *ballot, signer int, single chain.Endorsement) (isTrue bool) {
	key := b.charter.AttestingKey(signer)
	term, ok := bls.NewTerm(key, single.Signature)
	if key == nil || !ok || !bls.Verify(a.Genesis.EndorsementOf(single.Order), single.Signature, key) {
		return false
	}
	b.sum.Signers.Add(signer)
	b.singles, b.terms, a.endorsing.idle = append(b.singles, single), append(b.terms, term), 0
	return true
}

// closeBallot stores the sum once that is a quorum's.
func (a *Attester) closeBallot(b *ballot) {
	if b.charter.IsQuorum(b.charter.Power(b.sum.Signers)) {
		sum := b.sum
		sum.Signature, _ = bls.Sum(a.Genesis.EndorsementOf(sum.Order), b.terms) // Each term has been verified.
		a.keepEndorsement(sum)
	}
}

func (a *Attester) keepEndorsement(complete chain.Endorsement) {
	err := a.Endorsements.Keep(complete)
	if a.warn("cannot store an endorsement", err); err == nil {
		e := &a.endorsing
		e.complete = append(e.complete, complete)
		e.ballots = slices.DeleteFunc(e.ballots, func(b *ballot) bool { return isAlike(b.sum, complete) })
		for _, p := range a.peers { // One that lacks it asks back, however long its own pauses are by now.
			p.isNew = true
		}
	}
}

func (a *Attester) askForEndorsements(p *peer, height uint64) {
	if p != nil && !p.hasLied && a.afford(questionCost) {
		p.isNew, p.owesEndorsements = false, true
		a.send(&wire.AttestationQuery{Need: wire.NeedEndorsements, Height: height}, p)
	}
}

func (a *Attester) serveEndorsements(p *peer, q *wire.AttestationQuery) {
	if !a.grantsFavour(p) {
		return
	}
	list := slices.Clone(a.endorsing.complete)
	slices.Reverse(list) // The latest must fit.
	list = list[:min(len(list), wire.PageOfEndorsements/2)]
	for _, b := range a.endorsing.ballots {
		list = append(list, b.singles...)
	}
	if excess := len(list) - wire.PageOfEndorsements; excess > 0 { // Each answer leaves out others.
		list = slices.Delete(list, a.endorsing.ticks%wire.PageOfEndorsements, a.endorsing.ticks%wire.PageOfEndorsements+excess)
	}
	if len(list) > 0 && (len(list) <= shortAnswer || a.paging.Take(a.now, pageCost, pageCapacity)) {
		a.send(&wire.Attestations{Need: wire.NeedEndorsements, Endorsements: list}, p)
	}
	if q.Height != asksBack && len(a.endorsing.ballots) > 0 {
		a.askForEndorsements(p, asksBack)
	}
}

// onEndorsements takes only those of orders that this node knows, since retired keys could endorse any number of others.
func (a *Attester) onEndorsements(p *peer, list []chain.Endorsement) {
	if !p.owesEndorsements || p.hasLied {
		return
	}
	p.owesEndorsements = false
	for _, e := range list {
		isOf := func(o chain.Order) bool { return o.Era == e.Era && o.ID() == e.Order }
		if ch := a.Genesis.EndorserOf(e); ch != nil && !a.endorsing.has(e) && slices.ContainsFunc(a.Orders, isOf) && !a.takeEndorsement(ch, e) {
			a.distrust(p, 0)
			break
		}
	}
	a.endorsing.show()
}

// takeEndorsement reports false only for what no honest peer sends.
func (a *Attester) takeEndorsement(ch *chain.Charter, e chain.Endorsement) bool {
	signers := slices.Collect(e.Signers.All())
	if len(signers) != 1 || ch.AttestingKey(signers[0]) == nil || ch.IsQuorum(ch.Power(e.Signers)) {
		isTrue := ch.VerifyEndorsement(e) == nil
		if isTrue {
			a.keepEndorsement(e)
		}
		return isTrue
	}
	b := a.endorsing.ballotFor(e)
	if b == nil || b.sum.Signers.Has(signers[0]) {
		return true
	}
	defer a.closeBallot(b)
	return a.addToBallot(b, signers[0], e)
}

// show renews what other goroutines see.
func (e *endorsing) show() {
	shown := &Endorsed{Complete: slices.Clip(e.complete)}
	for _, b := range e.ballots {
		awaited := Awaited{Era: b.sum.Era, Charter: b.sum.Charter}
		for i, v := range b.charter.Validators {
			if !b.sum.Signers.Has(i) {
				awaited.Missing = append(awaited.Missing, v.Name)
			}
		}
		shown.Awaited = append(shown.Awaited, awaited)
	}
	e.shown.Store(shown)
}

// recallEndorsements reads the disk, which has none unless there has been an order.
func (a *Attester) recallEndorsements() {
	if len(a.Orders) > 0 {
		var err error
		a.endorsing.complete, err = a.Endorsements.All()
		a.warn("cannot read an endorsement", err)
		a.openBallots()
	}
	a.endorsing.show()
}

// Endorsed returns what the node has. The caller must not change it.
func (s *Service) Endorsed() Endorsed { return *s.attester.endorsing.shown.Load() }

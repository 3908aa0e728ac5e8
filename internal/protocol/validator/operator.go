package validator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// Operator takes what the operator tells a validator that is held back. For barge resume it keeps track of who else waits.
type Operator struct {
	env        *host.Env
	validators *peers.Validators
	voter      *voter.Voter
	world      world
	starts     map[int]askedStart // by validator
	guard      *forks.Guard
	note       *restorenote.Kept // refuses its commands for as long as an absent node may have later blocks
	isEmpty    bool              // The validator has started with no store and no signing record.
}

// askedStart is what a validator's last question said.
type askedStart struct {
	nonce          uint64
	at             time.Time
	lacksWitnesses bool
}

// Recover starts the recovery of a lost signing record, and reports whether one holds this validator back.
// The recovery waits for the answer of every validator but those that are lost for good.
// Unless it is forced, it has no effect where it could fork the chain.
func (o *Operator) Recover(lost chain.Set, isForced bool) bool {
	o.world.trust.isForced = isForced
	return o.voter.Handshake().Recover(o.world, lost)
}

// HasRecovered reports whether a recovery has done all that it can for this validator, which may not vote yet.
func (o *Operator) HasRecovered() bool {
	return o.voter.Handshake().HasRecovered() && !o.voter.LacksLockedBlobs(o.world) && !o.IsBeyondRecovery()
}

// CouldFork reports whether a recovery has no effect unless it is forced.
func (o *Operator) CouldFork() bool { return !o.world.trust.isSafe(o.voter.LacksLockedBlobs(o.world)) }

// IsBeyondRecovery reports whether a recovery is refused, since it would give up a committed block or an order.
func (o *Operator) IsBeyondRecovery() bool { return o.voter.Handshake().IsBeyondRecovery(o.world) }

// NeedsOthers reports whether that is because barge restore has put this validator back.
func (o *Operator) NeedsOthers() bool { return o.voter.Handshake().NeedsOthers() }

func (o *Operator) onRecoveryRequest(p *peers.Peer, m *wire.RecoveryRequest) {
	o.noteIfEmpty()
	o.starts[p.Index()] = askedStart{m.Start, o.env.Now(), m.LacksWitnesses}
}

// others returns the starts of the connected validators that still ask because they are not proved.
func (o *Operator) others() (starts []chain.Start) {
	for _, p := range o.validators.All() {
		if s := o.starts[p.Index()]; s.nonce != 0 && o.env.Now().Sub(s.at) <= 2*maxRetries*timing.LastRetry {
			starts = append(starts, chain.Start{Validator: p.Index(), Nonce: s.nonce})
		}
	}
	return starts
}

// draft returns the order that would end the waits of which this validator knows, or nil if none would.
// One that does not wait itself speaks for the others only in a stall, and takes those for missing that it has no session with.
// A mute one gives no answers, and so is missing itself.
func (o *Operator) draft(stalled, isMute bool) *chain.Resume {
	if o.unreached() != nil { // No word of the operator ends that wait.
		return nil
	}
	own := o.voter.Handshake().Waiting()
	if own != nil && mayResume(own) {
		if own.Lacks == (voter.Lack{}) { // Otherwise they lack what it does, and the order excuses each of them.
			own.Missing.Join(own.Knowing)
		}
		return &chain.Resume{Starts: append(o.others(), chain.Start{Validator: o.env.Index, Nonce: own.Nonce}), Without: own.Missing}
	}
	if own != nil || !stalled {
		return nil
	}
	var connected, missing chain.Set
	if !isMute {
		connected.Add(o.env.Index)
	}
	for _, p := range o.validators.All() {
		connected.Add(p.Index())
	}
	for validator := range o.env.Charter.Validators {
		if !connected.Has(validator) {
			missing.Add(validator)
		}
	}
	if starts := o.others(); starts != nil && missing != nil && o.env.Charter.IsQuorum(o.env.Charter.Power(connected)) {
		return &chain.Resume{Starts: starts, Without: missing}
	}
	return nil
}

// noteIfEmpty takes an empty start for a lost record once the era is seen to have a block. Until then it may be a launch.
// That must come before any answer, since nobody may remember a vote of this validator.
func (o *Operator) noteIfEmpty() {
	if !o.isEmpty {
		return
	}
	if last := o.guard.Highest(); last != nil && last.Certificate.Era == o.guard.Era() {
		if o.isEmpty = false; o.voter.Handshake().NoteRestore() {
			o.env.Check(o.note.Take(o.guard.Era(), false))
		}
	}
}

// IsUnwitnessed reports whether barge resume and barge recover are refused, since restored validators would go on while an absent node may have later blocks.
// A validator that does not wait itself goes by the questions of those that do.
func (o *Operator) IsUnwitnessed() bool {
	if !o.voter.Handshake().IsProved() {
		return o.voter.Handshake().Unwitnessed() != nil
	}
	return slices.ContainsFunc(o.others(), func(s chain.Start) bool { return o.starts[s.Validator].lacksWitnesses })
}

// unreached is [forks.Guard.Unreached], once the others have had the order's waiting time to connect.
func (o *Operator) unreached() []string {
	if names := o.guard.Unreached(); names != nil && !o.guard.AwaitsOrder() {
		return names
	}
	return nil
}

// mayResume is false if the validator's own traces show that blocks are lost, or that one may be although everybody has answered. Only an order gives those up.
func mayResume(w *voter.Waiting) bool {
	return w.Missing != nil && !w.Lacks.IsCertain() || w.Lacks == voter.Lack{}
}

// reason says why this validator's start holds it back, if it does.
func (o *Operator) reason(stalled bool) string {
	if names := o.unreached(); names != nil && o.guard.Uptake().IsPartial() {
		return "a peer has passed the order on without the orders and charters that it undoes, whose validators could go on; copy the operator's order.json to this home, and restart it"
	} else if names != nil {
		return "the given-up blocks could go on under a later charter, since the order is not known to have reached " + strings.Join(names, ",") +
			"; start them with order.json, or if they are destroyed, see 'Making an order' in docs/recovery.md"
	}
	own := o.voter.Handshake().Waiting()
	if own == nil {
		return ""
	}
	if !mayResume(own) {
		reason := describe(own.Lacks) + ", and no peer shows that"
		if own.Missing != nil {
			reason += ", so it waits for the answers of " + strings.Join(o.env.Charter.Names(own.Missing), ",")
		}
		return reason + "; start a node that has it, or if none has, see 'Giving up blocks' in docs/recovery.md"
	}
	if own.Unwitnessed != nil {
		return o.describeUnwitnessed(own)
	}
	var reasons []string
	awaited, advice := o.namesOf(own.Missing, own.Contacts), "start them, or if that cannot be done, "+o.runResume()
	conjunction := "so"
	if awaited != nil {
		reasons, conjunction = append(reasons, "so it waits for the answers of "+strings.Join(awaited, ",")), "and"
	}
	if own.Followers.Needed > 0 {
		reasons = append(reasons, conjunction+" it waits for "+describeFollowers(own.Followers))
	}
	if own.IsAlone {
		reasons = append(reasons, "and as a quorum by itself it waits for the operator")
		advice = "if no node has later blocks, " + o.runResume()
	}
	reason := strings.Join(slices.Insert(reasons, 0, "nothing proves this validator's signing record current, as after a reboot"), ", ")
	if own.Lacks != (voter.Lack{}) {
		reason += "; " + describe(own.Lacks) + ", so to go on without that would fork the chain"
	} else if own.Knowing != nil {
		reason += fmt.Sprintf("; by the word of %s there are later blocks, which no peer shows, so to go on may fork the chain", strings.Join(o.env.Charter.Names(own.Knowing), ","))
		advice = "start a node that has them, or see 'Giving up blocks' in docs/recovery.md; only if that word is false, " + o.runResume()
	}
	if stalled {
		reason += "; " + advice
	}
	return reason
}

// runResume is the advice to do so. An order has given up the receipts above its block, so they must not be named until its era has had one.
func (o *Operator) runResume() string {
	if last := o.guard.Highest(); o.guard.Era() > 0 && (last == nil || last.Certificate.Era < o.guard.Era()) {
		return "run barge resume, and name a receipt only if it is from after the order"
	}
	return "run barge resume with the --height and --hash of the last receipt"
}

// namesOf returns those of some members of the lineup, and of some contacts.
func (o *Operator) namesOf(members chain.Set, contacts []wire.Contact) []string {
	names := o.env.Charter.Names(members)
	for _, c := range contacts {
		names = append(names, cmp.Or(c.Name, c.Address))
	}
	return names
}

func (o *Operator) describeUnwitnessed(own *voter.Waiting) string {
	var awaited []string
	if names := o.namesOf(own.Unwitnessed.Absent, own.Contacts); names != nil {
		awaited = append(awaited, "the answers of "+strings.Join(names, ","))
	}
	if own.Followers.Needed > 0 {
		awaited = append(awaited, describeFollowers(own.Followers))
	}
	if knowing := own.Unwitnessed.Knowing; knowing != nil {
		awaited = append(awaited, "the later blocks that "+strings.Join(o.env.Charter.Names(knowing), ",")+" knows of")
	}
	if own.Unwitnessed.HasNoWitness && awaited == nil {
		awaited = append(awaited, "any node that was not restored")
	}
	return fmt.Sprintf("the homes of %s were restored or their signing records lost, and the others are no quorum, so it waits for %s; "+
		"an absent node may have later blocks, so start it, or if it is lost, see 'Giving up blocks' in docs/recovery.md",
		strings.Join(o.env.Charter.Names(own.Unwitnessed.Restored), ","), strings.Join(awaited, " and for "))
}

func describeFollowers(f voter.Followers) string {
	const shown = 12
	names := strings.Join(f.Unheard[:min(shown, len(f.Unheard))], ",")
	if len(f.Unheard) > shown {
		names += fmt.Sprintf(" and %d more", len(f.Unheard)-shown)
	}
	return fmt.Sprintf("%d of the followers %s, which may have later blocks", f.Needed, names)
}

// awaitedFollowers returns the names of those that an order to resume would go on without.
func (o *Operator) awaitedFollowers() []string {
	if own := o.voter.Handshake().Waiting(); own != nil {
		return own.Followers.Unheard
	}
	return nil
}

func describe(l voter.Lack) string {
	switch {
	case l.Order > 0:
		return fmt.Sprintf("this validator's home was put back after it had run under order %d", l.Order)
	case l.Block > 0:
		return fmt.Sprintf("this validator's home was put back after it had committed or precommitted block %d", l.Block)
	}
	return fmt.Sprintf("this validator knows a charter that was announced in block %d", l.Announces)
}

// WithdrawRecovery takes back an order to recover that has not been carried out.
func (o *Operator) WithdrawRecovery() { o.voter.Handshake().Withdraw() }

// Resume carries out an order whose signature has been checked, and passes it on.
func (o *Operator) Resume(order chain.Resume) {
	o.obey(order)
	o.passOn(order)
}

// onResume takes an order from a peer. It passes it on once, since the node that the operator has asked may not reach everybody.
func (o *Operator) onResume(m *wire.Resume) error {
	if err := o.env.Charter.VerifyResume(m.Order); err != nil {
		return err
	}
	if o.obey(m.Order) {
		o.passOn(m.Order)
	}
	return nil
}

func (o *Operator) obey(order chain.Resume) bool {
	if !o.voter.Handshake().Resume(order) {
		return false
	}
	o.env.Logger.Warn("the operator has ordered this validator to go on without some answers", "without", o.env.Charter.Names(order.Without))
	return true
}

func (o *Operator) passOn(order chain.Resume) {
	for _, start := range o.others() {
		if order.Names(start) {
			o.env.Send(&wire.Resume{Order: order}, o.env.Charter.Validators[start.Validator].Key)
		}
	}
}

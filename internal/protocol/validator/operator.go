package validator

import (
	"fmt"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// Operator takes what the operator tells a validator that is held back. For barge resume it keeps track of who else waits.
type Operator struct {
	env        *host.Env
	validators *peers.Validators
	voter      *voter.Voter
	world      world
	starts     map[int]askedStart // by validator
}

// askedStart is what a validator's last question said.
type askedStart struct {
	nonce uint64
	at    time.Time
}

// Recover starts the recovery of a lost signing record, and reports whether one holds this validator back.
// The recovery waits for the answer of every validator but those that are lost for good.
func (o *Operator) Recover(lost chain.Set) bool { return o.voter.Handshake().Recover(o.world, lost) }

func (o *Operator) onRecoveryRequest(p *peers.Peer, m *wire.RecoveryRequest) {
	o.starts[p.Index()] = askedStart{m.Start, o.env.Now()}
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
func (o *Operator) draft(stalled bool) *chain.Resume {
	own := o.voter.Handshake().Waiting()
	if own != nil && own.Missing != nil {
		return &chain.Resume{Starts: append(o.others(), chain.Start{Validator: o.env.Index, Nonce: own.Nonce}), Without: own.Missing}
	}
	if own != nil || !stalled {
		return nil
	}
	var connected, missing chain.Set
	connected.Add(o.env.Index)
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

// reason says why this validator's start holds it back, if it does.
func (o *Operator) reason(stalled bool) string {
	own := o.voter.Handshake().Waiting()
	if own == nil {
		return ""
	}
	if own.Missing == nil {
		return fmt.Sprintf("this validator's home was put back after it had committed block %d, and no peer shows that block; "+
			"start a node that has it, or if none has, see 'Giving up blocks' in docs/recovery.md", own.Lacks)
	}
	reason := fmt.Sprintf("nothing proves this validator's signing record current, as after a reboot, so it waits for the answers of %s",
		strings.Join(o.env.Charter.Names(own.Missing), ","))
	if own.Lacks > 0 {
		reason += fmt.Sprintf("; its home was put back after it had committed block %d, so to go on without that block would fork the chain", own.Lacks)
	}
	if stalled {
		reason += "; start them, or if that cannot be done, run barge resume"
	}
	return reason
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

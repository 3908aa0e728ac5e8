package validator

import (
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// hastyBlocks is how many empty blocks in a row may be hurried. A post that is given to a later turn waits for two.
const hastyBlocks = 2

// hurry limits how long the proposer of an eager block can keep posts waiting.
//
// Such a block is due as soon as its proposer has a post, which the others cannot see. So a validator that holds
// a post and sees no seal tells everybody, and the block is then due whatever its proposer has. The claim needs no
// proof: each validator passes it to the proposer before it shortens its own wait, so a false one only makes a block early.
//
// An empty block costs nothing of the schedule. So after [hastyBlocks] every validator ignores the calls, until a block has a post or has taken its time.
//
// While nobody hurries it, a proposer shows with heartbeats that it is waiting, and has not frozen. So does the
// next height's, whose round can then be given up as soon as it begins.
type hurry struct {
	env        *host.Env
	heights    *pending.Heights
	validators *peers.Validators
	voter      *voter.Voter
	intake     *posts.Intake
	heartbeat  func() *wire.Heartbeat

	heard        map[uint64]time.Time // when the first call came, for this height and the next
	called       uint64               // the last height for which we have told everybody
	holdingSince time.Time            // a ready post, without a break; the coming proposers have been offered it meanwhile
	isDeaf       bool                 // to calls for this height
	round        hurryTimes
}

// hurryTimes is when things happened in the current round. A time is zero if they have not.
type hurryTimes struct {
	began    time.Time
	passedOn time.Time // to the proposer
}

func (u *hurry) beginHeight() {
	number := u.heights.Current().Number()
	u.heard = map[uint64]time.Time{number: u.heard[number]}
	if u.isDeaf = u.env.Charter.Pace == chain.Eager && u.followsHastyBlocks(); u.isDeaf {
		clear(u.heard)
	}
}

// followsHastyBlocks reports whether the last [hastyBlocks] are empty, and each came within half an interval.
// It goes by the chain alone, so no validator shortens its wait for a proposer that ignores the call.
func (u *hurry) followsHastyBlocks() bool {
	tip := u.heights.TipProof()
	if tip == nil || tip.Header.Height <= hastyBlocks {
		return false
	}
	blobs, date := len(tip.Header.Blobs), tip.Header.Time
	for i := range uint64(hastyBlocks) {
		if blobs > 0 {
			return false
		}
		parent, err := u.env.Store.Brief(tip.Header.Height - 1 - i)
		if err != nil || date.Sub(parent.Time) >= u.env.Charter.BlockInterval.Duration/2 { // A fast-forward leaves no parent.
			return false
		}
		blobs, date = parent.Count(), parent.Time
	}
	return true
}

func (u *hurry) beginRound() { u.round = hurryTimes{began: u.env.Now()} }

// note takes a call to hurry.
func (u *hurry) note(height uint64) {
	isOpen := height == u.heights.Current().Number() && !u.isDeaf || height == u.heights.Next().Number()
	if isOpen && u.env.Charter.Pace == chain.Eager && u.heard[height].IsZero() {
		u.heard[height] = u.env.Now()
	}
}

// isSettled reports whether a further call can change nothing in this round.
func (u *hurry) isSettled() bool {
	return u.isDeaf || !u.round.passedOn.IsZero() || u.heights.Current().Stream().Seal != nil
}

// since returns when the current height was first hurried, or zero.
func (u *hurry) since() time.Time { return u.heard[u.heights.Current().Number()] }

// isDueOrWake reports whether our own block is due, even with no post. A later round's proposer has only just begun to fetch, and takes a moment more.
func (u *hurry) isDueOrWake() bool {
	round := u.grade()
	return !u.since().IsZero() && (round == 0 || u.env.DueOrWake(u.round.began.Add(timing.Delay(round))))
}

func (u *hurry) grade() int { return consensus.Grade(u.env.Charter, u.voter.Current().Round()) }

// tellAgain is for a new session with the proposer, since the last may have lost the call.
func (u *hurry) tellAgain(proposer *peers.Peer) {
	if !u.round.passedOn.IsZero() {
		u.env.Send(&wire.Hurry{Height: u.heights.Current().Number()}, proposer.Key)
	}
}

// tend sends what is due while the round waits for its seal.
func (u *hurry) tend() {
	if u.holdingSince = earliest(u.holdingSince, u.env.Now()); !u.intake.HasReady() {
		u.holdingSince = time.Time{}
	}
	h := u.heights.Current()
	switch {
	case u.env.Charter.Pace != chain.Eager || h.Stream().Seal != nil || u.voter.Current().Awaits() != chain.Seal || u.heights.Behind():
	case !u.heights.IsProposer():
		u.call(h)
	case h.Stream().Opened():
		u.pulse()
	}
}

// pulseIfNext keeps our turn at the next height, also while we fetch or write the decided block of this one.
func (u *hurry) pulseIfNext() {
	if u.env.Charter.Pace == chain.Eager && u.heights.Next().Proposer() == u.env.Index && u.voter.Current().Voting() && !u.heights.Behind() && u.env.AffordsPulses() {
		u.pulse()
	}
}

// pulse sends a heartbeat whenever we have sent everybody nothing for a while.
func (u *hurry) pulse() {
	pause := timing.Pulse(u.env.Charter)
	if u.env.DueOrWake(u.validators.BroadcastAt().Add(pause)) {
		u.validators.Broadcast(u.heartbeat())
		u.env.WakeAt(u.env.Now().Add(pause))
	}
}

// call tells everybody of a post that waits here, or else the proposer of one that waits elsewhere.
func (u *hurry) call(h *pending.Height) {
	call, isCalling := &wire.Hurry{Height: h.Number()}, u.called < h.Number() && !u.isDeaf && u.hasWaitedOrWake()
	if isCalling {
		u.called = h.Number()
		u.validators.Broadcast(call)
	}
	// A prevote is a call too, or a Byzantine node could keep the ingress validators quiet by showing its seal to them alone.
	if isCalling || u.voter.Current().Votes().Voters(chain.Prevote).Len() > 0 {
		u.note(h.Number())
	}
	if u.round.passedOn.IsZero() && !u.since().IsZero() {
		if u.round.passedOn = u.env.Now(); !isCalling {
			u.env.Send(call, u.env.Charter.Validators[h.Proposer()].Key)
		}
	}
}

// hasWaitedOrWake reports whether the proposer has had time to hear of a post that we hold.
func (u *hurry) hasWaitedOrWake() bool {
	return !u.holdingSince.IsZero() && u.env.DueOrWake(u.holdingSince.Add(u.env.Stretch(timing.Delay(0))))
}

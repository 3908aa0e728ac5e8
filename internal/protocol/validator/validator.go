// Package validator is what a node does only if it proposes and votes. A
// [Validator] routes messages to these parts, and runs them in order (rounds.go):
//
//	handshake.go  finding out whether it is safe to sign
//	voter.go      counting votes, and signing this validator's own
//	proposer.go   signing a stream
//	judge.go      the verdict on a sealed header
//	deadline.go   when to give up on a proposer
//	repair.go     asking for the votes and streams that the network lost
//
// It also runs the parts of the packages blobs and posts that only a validator has.
package validator

import (
	"errors"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/cache"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Config is what a Validator is made from: its key and record, and the parts that every node has.
type Config struct {
	Key      chain.PrivateKey
	Log      signer.Log
	Frames   [][]byte
	Contacts []wire.Contact

	Env       *host.Env
	Heights   *pending.Heights
	Peers     *peers.Table
	Inventory *blobs.Inventory
	Intake    *posts.Intake
	Heartbeat func() *wire.Heartbeat
}

// Validator proposes and votes.
type Validator struct {
	env        *host.Env
	heights    *pending.Heights
	inventory  *blobs.Inventory
	validators *peers.Validators
	signer     *signer.Signer

	spreader *blobs.Spreader
	puller   *blobs.Puller
	offerer  *posts.Offerer

	handshake *handshake
	voter     *voter
	proposer  *proposer
	judge     *judge
	deadline  *deadline
	repair    *repair
}

// New restores a validator from its signing record, and dials the others.
func New(c Config) (*Validator, error) {
	env, heights, inventory := c.Env, c.Heights, c.Inventory
	record, err := signer.Open(env.Genesis, c.Key, c.Log, c.Frames)
	if err != nil {
		return nil, err
	}
	v := &Validator{env: env, heights: heights, inventory: inventory, signer: record}
	v.validators = peers.NewValidators(env, c.Peers, v.votesOnTime)
	v.spreader = blobs.NewSpreader(inventory, v.validators, c.Key)
	v.puller = blobs.NewPuller(v.spreader)
	v.offerer = posts.NewOfferer(c.Intake, v.validators, inventory, v.spreader)
	inventory.KeepAlso(v.rank)

	v.voter = &voter{env: env, heights: heights, inventory: inventory, validators: v.validators, signer: record}
	v.handshake = &handshake{
		env: env, heights: heights, validators: v.validators, signer: record, voter: v.voter, recall: record.Recall(env.Rand.Uint64()),
	}
	v.voter.remember = v.handshake.remember
	v.proposer = &proposer{
		env: env, heights: heights, inventory: inventory, validators: v.validators, signer: record, voter: v.voter, offerer: v.offerer,
	}
	v.deadline = &deadline{env: env, heights: heights, validators: v.validators, signer: record, voter: v.voter}
	v.judge = &judge{env: env, heights: heights, inventory: inventory, voter: v.voter, deadline: v.deadline}
	v.repair = &repair{env: env, heights: heights, validators: v.validators, voter: v.voter, deadline: v.deadline, heartbeat: c.Heartbeat}

	v.beginHeight()
	// A follower among the contacts is there to sync from: an archive has blocks that validators have pruned.
	for _, contact := range c.Contacts {
		if contact.Key != env.Self.Key {
			env.Dial(contact)
		}
	}
	return v, nil
}

// Connected sends another validator all that it may have missed of us.
func (v *Validator) Connected(p *peers.Peer) {
	if !p.IsValidator() {
		return
	}
	v.validators.Refresh()
	v.deadline.connected(p)
	v.handshake.ask(p)
	for _, m := range v.voter.signedInRound() {
		v.env.Send(m, p.Key)
	}
	v.offerer.Connected(p)
}

// Disconnected notes the end of a session.
func (v *Validator) Disconnected(p *peers.Peer) {
	if !p.IsValidator() {
		return
	}
	v.validators.Refresh()
	v.offerer.Disconnected(p)
	v.deadline.disconnected(p)
}

// Receive takes the messages that only validators send each other. It returns an error only for what no honest peer sends.
func (v *Validator) Receive(p *peers.Peer, m wire.Message) error {
	if _, ok := m.(*wire.Heartbeat); ok {
		return nil
	}
	if !p.IsValidator() {
		return errors.New("a follower sent what only validators may")
	}
	switch m := m.(type) {
	case *wire.Votes:
		return v.voter.onVotes(p, m)
	case *wire.Quorum:
		return v.voter.onPolka(m.Proof)
	case *wire.Progress:
		v.repair.onProgress(p, m)
	case *wire.Offer:
		return v.offerer.OnOffer(p, m)
	case *wire.Shard:
		return v.spreader.OnShard(p, m)
	case *wire.Want:
		v.puller.OnWant(p, m)
	case *wire.Recall:
		v.handshake.onRecall(p, m)
	case *wire.Recollection:
		return v.handshake.onRecollection(p, m)
	default:
		return fmt.Errorf("a validator has no use for a %T", m)
	}
	return nil
}

// Distrusts reports whether a verified message of a stream must not be kept: it is a re-proposal that our
// lock would refuse, and did not come from the proposer itself. A seal's signature does
// not cover its polka, so whoever passed it on may have swapped a later polka for an earlier one.
func (v *Validator) Distrusts(p *peers.Peer, m wire.Message) bool {
	seal, ok := m.(*wire.Seal)
	if !ok || seal.Polka == nil || p.Index() == seal.Statement.Signer {
		return false
	}
	lock := v.signer.Lock(seal.Statement.Height)
	return lock != nil && lock.At.Round > seal.Polka.Round && lock.Digest != seal.Statement.Digest
}

// Streamed sees each verified statement of a stream, before it is kept.
func (v *Validator) Streamed(p *peers.Peer, h *pending.Height, s chain.Statement) {
	v.handshake.remember(s)
	if h == v.heights.Current() && s.Round == h.Round() {
		v.deadline.streamed(p, s)
	}
}

// Committed sees each new block.
func (v *Validator) Committed(h *chain.Header) { v.offerer.Committed(h) }

// TipMoved begins the next height, after a run of new blocks.
func (v *Validator) TipMoved(how pending.Arrival) {
	switch how {
	case pending.ByStream:
		v.proposer.noteLiveCommit()
	case pending.ByRebase:
		v.offerer.ResetQueue() // It may have posts that were committed in the heights that we crossed.
	}
	for _, vote := range v.heights.TipProof().Certificate.Votes() {
		v.handshake.remember(vote)
	}
	v.beginHeight()
}

// Tend does what is left once nothing more can be committed.
func (v *Validator) Tend() {
	v.offerer.Offer()
	v.offerer.Spread(v.proposer.signedRefs)
	v.pullMissing()
	v.repair.askIfOverdue()
	v.repair.showPolka()
	v.handshake.saveRemembered()
}

// Recover starts the operator's recovery of a lost signing record, and reports whether one holds this validator back.
func (v *Validator) Recover() bool { return v.handshake.beginRecovery() }

// BusyUntil returns until when the uplink should be left to votes: from the seal to the commit, within a limit.
func (v *Validator) BusyUntil() time.Time {
	if seen := v.deadline.sealSeen(); !seen.IsZero() {
		return seen.Add(timing.LongestBusy)
	}
	return time.Time{}
}

// pullMissing asks for the blobs that should have been here by now.
func (v *Validator) pullMissing() {
	if v.heights.Behind() {
		return
	}
	h := v.heights.Current()
	if d := h.Decision(); d != nil {
		v.puller.Pull(d.Certificate().Signers, d.Header().Blobs, 0, blobs.PullWindow)
		return
	}
	holders := v.voter.ballot.Voters(chain.Prevote)
	holders.Add(h.Proposer())
	v.puller.Pull(holders, h.Stream().Refs(), timing.PartGrace, blobs.PullWindow)
	if polka := v.voter.polka(); polka != nil {
		v.puller.Pull(polka.Certificate.Signers, polka.Header.Blobs, 0, blobs.PullWindow)
	}
	if v.proposer.hasRoom() {
		window := blobs.PullWindow
		for _, e := range v.offerer.Queue().Front(v.env.Now()) {
			var origins chain.Set
			for _, origin := range e.Origins {
				origins.Add(origin)
			}
			window = v.puller.Pull(origins, e.Refs, timing.OfferGrace, window)
		}
	}
}

// rank lists the blobs that a validator needs beyond those of the open heights.
func (v *Validator) rank(ranks cache.Ranks) {
	for _, e := range v.offerer.Queue().Order() {
		ranks.Append(e.Refs)
	}
	ranks.Pin(v.voter.votedFor())
}

// votesOnTime reports whether a validator has signed at the tip's height, or at the one before if the tip is very new.
func (v *Validator) votesOnTime(index int) bool {
	voted, tip := v.signer.Witnessed(index).Height, v.heights.Tip().Height
	return voted >= tip || voted+1 == tip && v.env.Now().Sub(v.heights.CommittedAt()) < timing.VotesGrace
}

// Status is a validator's share of a node's status.
type Status struct {
	Voting  bool
	Backlog int      // blobs in the queue
	Floor   uint64   // if it is still ahead: the height through which nothing is signed
	Reasons []string // why it is not voting, or why the chain may have stalled
}

// Status describes the validator. stalled says whether the node has stopped committing.
func (v *Validator) Status(stalled bool) Status {
	s := Status{Voting: v.voter.ballot.Voting(), Backlog: v.offerer.Queue().Blobs()}
	if stalled {
		var reachable chain.Set
		reachable.Add(v.env.Index)
		for _, p := range v.validators.All() {
			reachable.Add(p.Index())
		}
		if g := v.env.Genesis; !g.IsQuorum(g.Power(reachable)) {
			s.Reasons = append(s.Reasons, fmt.Sprintf("only %d of %d validators can be reached, which is not a quorum", reachable.Len(), len(g.Validators)))
		}
	}
	switch floor := v.signer.Floor(); {
	case !v.handshake.complete():
		s.Reasons = append(s.Reasons, "not voting until a quorum has confirmed this validator's signing record")
	case floor >= v.heights.Current().Number():
		s.Floor = floor
		s.Reasons = append(s.Reasons, fmt.Sprintf("this validator's signing record was lost, so it signs nothing through height %d", floor))
		if stalled {
			s.Reasons = append(s.Reasons, "if the quorum needs it, run barge recover")
		}
	}
	return s
}

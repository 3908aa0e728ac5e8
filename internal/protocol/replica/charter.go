package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/charters"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/charterdir"
	"github.com/barge-chain/barge/internal/storage/restorenote"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Tenure is what a replica takes over from the one before it.
type Tenure struct {
	// Charters keeps those that the node learns. If it is nil, they are lost with the process.
	Charters *charterdir.Dir
	// Fresh says that a quorum has shown this process a chain on which the charter had not begun. It holds only for the first replica of that charter.
	Fresh bool
	// Stopwatch has timed every block since the process began. Without it a validator starts with no time in hand, and its first prevotes are late.
	Stopwatch *validator.Stopwatch
	// Outlived, if not nil, returns the height below which this machine has itself seen every block's window pass. Its headers say so.
	Outlived func() uint64
	// Followers is those that the node has heard from as a validator. If it is nil, they are lost with the replica.
	Followers *validator.FollowerRecord
	// Note says whether the node was restored. If it is nil, a note is lost with the replica.
	Note *restorenote.Kept
	// DrawNonce returns one that nobody can guess.
	DrawNonce func() chain.Hash
	// IsInheriting, if not nil, reports whether the node is still copying what only earlier validators could sign. A newcomer is not ready until then.
	IsInheriting func() bool
	// Wholeness replaces the store's, if the node has more to count.
	Wholeness func() store.Wholeness
	// NeedsTwins, if not nil, reports whether it is copying what only its twins may have.
	NeedsTwins func() bool
	// Predecessor is the replica that has just ended, or nil at the start of the process.
	Predecessor *Replica
}

// succeed goes on where another replica, if any, has ended.
func (r *Replica) succeed(last *Replica) {
	if last == nil {
		r.intake.RecallOutages()
		return
	}
	r.heights.Succeed(last.heights)
	r.intake.Succeed(last.intake)
	r.sync.repairer.Succeed(last.sync.repairer)
	r.stall.wasInTouch = !last.feeder.Heartbeat().CutOff
	if last.heights.Rebuilding() && !r.heights.Rebuilding() { // Its worker has finished that after its end.
		r.committer.notifyAtTip(Rebuilt)
	}
}

// Locate gives a follower its contacts again, since it may learn a new validator's address only after the boundary.
func (r *Replica) Locate(contacts []wire.Contact) {
	if r.follower != nil {
		r.follower.seeker.Replacer.Offer(contacts, r.env.Rand)
	}
}

// Outlived is the error with which a replica stops once the chain has left its charter. Package handover then starts the next.
type Outlived struct{ By *chain.Charter }

func (o *Outlived) Error() string {
	return fmt.Sprintf("charter %d governs from height %d", o.By.Number, o.By.From)
}

// CharterFor returns the charter of the replica of a node that has a tip, and has seen a commit at some height.
// A node that is behind goes straight to the latest that is known to have begun, since its peers are there.
func CharterFor(g *chain.Genesis, tip, seen uint64) *chain.Charter {
	return g.CharterAt(max(tip+1, seen, g.CharterBegun().From))
}

// clerk sends what a change of the charter needs of this node, and posts one document at a time.
type clerk struct {
	env     *host.Env
	heights *pending.Heights
	intake  *posts.Intake
	key     chain.PrivateKey
	vault   signer.Vault
	// upward returns the peers that are validators or lead to them. overdue says that those have failed.
	upward       func(overdue bool) []chain.PublicKey
	newcomer     *newcomer   // nil on a validator
	isInheriting func() bool // of the [Tenure]
	wholeness    func() store.Wholeness

	lookedAt uint64 // the tip
	readyAt  uint64 // the tip from which this node sends its readiness, or zero while it owes none
	wasReady bool   // It has sent one since it began to owe it.
	isBusy   bool
	// asksRemoved says that a removed validator whose key is revoked may be a peer: see [Replica.DropIfRevoked].
	asksRemoved bool
}

// stopIfOutlived must follow each commit before anything else is done. A testimony of this charter says nothing of the next one's heights.
func (c *clerk) stopIfOutlived() {
	if next := CharterFor(c.env.Charter.Genesis, c.heights.Tip().Height, c.heights.Target()); next.Number > c.env.Charter.Number && !c.heights.Committing {
		c.env.Check(&Outlived{next})
	}
}

// tend has a newcomer show that it is ready, and a proposer put that on record or announce a charter that has all it needs.
// Any validator could, but one is enough.
func (c *clerk) tend() {
	desk, tip := c.heights.Charters(), c.heights.Tip().Height
	if c.isBusy || tip == c.lookedAt || c.heights.Behind() || !c.heights.IsGoverned() {
		return
	}
	c.lookedAt = tip
	if next := c.env.Charter.Successor(); c.newcomer != nil && next != nil && next.IndexOf(c.env.Self.Key) >= 0 {
		c.newcomer.enrol() // It may have been rebooted since it showed its readiness.
	}
	if c.showReadiness(); len(desk.Agenda()) == 0 || !c.heights.IsProposer() {
		return
	}
	change := cmp.Or(desk.Announcement(), desk.Gathered())
	if change == nil {
		return
	}
	blob, err := change.Blob()
	if err != nil {
		c.env.Logger.Error("cannot post a change of the charter", "error", err)
		return
	}
	c.isBusy = true
	c.intake.Submit(pool.Request{Namespace: chain.CharterNamespace, Blobs: []chain.Blob{blob}}, func([]chain.Receipt, error) { c.isBusy = false })
	c.env.WakeAt(c.env.Now()) // It has yet to be passed on.
}

func (c *clerk) showReadiness() {
	members, wait := c.heights.Charters().Owed()
	tip := c.heights.Tip()
	if len(members) == 0 {
		c.readyAt, c.wasReady = 0, false
		return
	}
	if c.readyAt = cmp.Or(c.readyAt, tip.Height+wait); c.newcomer != nil && !c.newcomer.enrol() || tip.Height < c.readyAt {
		return
	}
	if w := c.wholeness(); !w.IsWhole() { // Otherwise one charter after another could retire the last copies.
		if tip.Height%chain.CharterDelay == 0 {
			c.env.Logger.Info("this newcomer is not ready until it has filled its window, and can read all of it", "reason", w.Reason())
		}
		return
	}
	if c.isInheriting != nil && c.isInheriting() {
		if tip.Height%chain.CharterDelay == 0 {
			c.env.Logger.Info("this newcomer is not ready until it has copied the attestations of earlier blocks")
		}
		return
	}
	if !c.isOnTime(tip) {
		if tip.Height%chain.CharterDelay == 0 {
			c.env.Logger.Warn("this newcomer is not ready until its clock agrees with the chain", "block", tip.Time, "clock", c.env.Clock())
		}
		return
	}
	to := c.upward(c.wasReady)
	for _, member := range members {
		if ready, signed := c.sign(member, tip); signed {
			_, _ = c.heights.Charters().Hear(ready) // It may be the only validator.
			c.env.Send(&wire.Ready{Readiness: ready}, to...)
			c.readyAt, c.wasReady = tip.Height+charters.RepeatAfter, true
		}
	}
}

// isOnTime reports whether a block that has just come is as old as it should be by our clock. Otherwise we could not vote for the like.
func (c *clerk) isOnTime(tip chain.Anchor) bool {
	charter, age := c.env.Charter, c.env.Clock().Sub(tip.Time)
	travel := timing.StaleAfter(min(charter.BlockInterval.Duration, time.Second)) + timing.Spreading(charter, charter.BlockBytes)
	return -charter.ClockBound.Duration <= age && age <= charter.ClockBound.Duration+travel
}

// onReady passes a follower's news on. A validator's has gone to all the others.
func (c *clerk) onReady(from *peers.Peer, m *wire.Ready) error {
	isNews, err := c.heights.Charters().Hear(m.Readiness)
	if isNews && !from.IsValidator() {
		c.env.Send(m, c.upward(false)...)
	}
	return err
}

func (c *clerk) sign(member chain.Member, tip chain.Anchor) (ready chain.Readiness, signed bool) {
	ready = chain.Readiness{Member: member, Height: tip.Height, Hash: tip.Hash}
	ready.ByKey = c.env.Charter.Sign(c.key, chain.ReadyPurpose, ready.Claim())
	var err error
	if ready, err = c.vault.SignReadiness(c.env.Charter.Genesis, ready); err != nil && tip.Height%chain.CharterDelay == 0 {
		c.env.Logger.Warn("an approved charter adds this node, which cannot show that it is ready", "error", err)
	}
	return ready, err == nil
}

// Desk returns what has the open proposals.
func (r *Replica) Desk() *charters.Desk { return r.heights.Charters() }

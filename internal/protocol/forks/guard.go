package forks

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Order is the operator's decision after a fork. It is zero if there has been none.
type Order struct {
	Settled uint64          // the order's number, which names its [chain.Era]
	Chosen  chain.Certified // the last commit that is kept, or zero if only the genesis is
	// Earliest is the first block of the store that has Chosen, if the tip that proved the others expired is given up.
	Earliest uint64
}

// Guard stops a replica that sees a fork, and shows peers the commits by which they can see one.
type Guard struct {
	env   *host.Env
	peers *peers.Table
	watch *watch
	gate  gate

	own    *chain.Verified // this validator's vote in the highest commit that has one, until it is taken
	ownAt  uint64          // the height of that commit
	showAt time.Time
	named  *chain.Proof // the commit of [Guard.Choose], until it has been compared with the store
	traced *chain.Proof // the last that TakeChosen has returned
	shown  int          // counts the peers that were shown the highest commit in turn

	onChosen bool // see [Guard.IsOnChosenBranch]
}

// NewGuard returns the Guard of a replica that starts now. Unless [Guard.Choose] follows, an order keeps only the genesis.
func NewGuard(env *host.Env, table *peers.Table, settled uint64) *Guard {
	g := &Guard{
		env: env, peers: table, watch: &watch{ledger: env.Store, era: chain.Era(settled)},
		showAt: env.Now().Add(timing.ShowCommitEvery),
	}
	if !env.IsAtLaunch() { // There is then no block to hear of.
		g.gate = newGate(env.Now())
	}
	if last, err := env.Store.LastCommit(); env.Check(err) && last != nil {
		g.watch.keep(*last)
	}
	return g
}

// Choose takes the commit that the operator has named as the last to be kept, and reports whether the replica may go on.
// A node whose own blocks do not lead to that commit, or from it, stops with an [*Evidence]. If
// its tip is further below than the parent, that shows only in the headers that [Guard.TakeChosen] has it fetch.
func (g *Guard) Choose(named chain.Certified) bool {
	g.named = new(named.Proof())
	g.watch.name(g.named)
	return g.compareNamed()
}

// compareNamed waits for the end of a rebuild, during which the store does not know its blocks.
func (g *Guard) compareNamed() bool {
	if g.named == nil {
		return true
	}
	if _, rebuilding := g.env.Store.Rebuilding(); rebuilding {
		return true
	}
	named := *g.named
	g.named = nil
	return g.check(g.watch.compare(named))
}

// Highest returns the highest commit that is known, or nil. Whatever tells a peer how far the chain
// goes must use this and not the tip, which is the genesis for as long as the index is being rebuilt.
func (g *Guard) Highest() *chain.Proof {
	if g.watch.height() == 0 {
		return nil
	}
	return new(g.watch.highest)
}

// Era returns that of the operator's last order.
func (g *Guard) Era() chain.Era { return g.watch.era }

// Heeded returns the era that this node goes by. A validator heeds that in which it signs. A follower that lacks the order goes by the highest commit.
func (g *Guard) Heeded() chain.Era {
	if later, lacks := g.LacksOrder(); lacks && !g.env.IsValidator() {
		return later
	}
	return g.watch.era
}

// Counts reports whether a statement or a polka of an era is of any concern. Only one era is, so that no quorum is of two and no liar
// can sign twice by making one up.
func (g *Guard) Counts(era chain.Era) bool { return era == g.Heeded() }

// LacksOrder returns the era of the highest commit, if that is of an order which this node has not been given.
func (g *Guard) LacksOrder() (era chain.Era, lacks bool) {
	if c := g.watch.highest.Certificate; c != nil && c.Era > g.watch.era {
		return c.Era, true
	}
	return 0, false
}

// IsOnChosenBranch reports whether the order is known to keep all of this node's blocks. Once true, it
// stays so, since [Guard.Accept] then lets no other block in. Until then the node must show its clients none.
func (g *Guard) IsOnChosenBranch() bool {
	if !g.onChosen {
		_, rebuilding := g.env.Store.Rebuilding()
		g.onChosen = g.watch.era == 0 || !rebuilding && g.watch.vouchesForTip()
	}
	return g.onChosen
}

// Height returns that of [Guard.Highest], or zero.
func (g *Guard) Height() uint64 { return g.watch.height() }

// Doubts reports whether a commit may be of an abandoned branch, so that [Guard.Accept] would refuse it if it is genuine.
func (g *Guard) Doubts(commit chain.Proof) bool { return g.watch.doubts(commit) }

// IsNews reports whether a commit, if it is genuine, would show a fork, or which branch was chosen.
// It spares verifying the many certificates that tell nothing new.
func (g *Guard) IsNews(commit chain.Proof) bool {
	return g.watch.disputes(commit) || g.watch.settles(commit)
}

// Accept must see every verified commit, by whichever path it came, and reports whether the
// replica may act on it. It may not if the commit may be of a branch that the operator has abandoned,
// or if the replica has stopped, as it does with an [*Evidence] if the commit shows a fork.
func (g *Guard) Accept(c chain.Certified) bool {
	if g.env.Err() != nil || g.watch.doubts(c.Proof()) {
		return false
	}
	if cert := c.Certificate(); g.env.IsValidator() && cert.Height > g.ownAt && cert.Signers.Has(g.env.Index) && g.Counts(cert.Era) {
		votes := c.Votes()
		i := slices.IndexFunc(votes, func(vote chain.Verified) bool { return vote.Statement().Signer == g.env.Index })
		g.own, g.ownAt = new(votes[i]), c.Header().Height
	}
	return g.check(g.watch.check(c))
}

// HoldsGivenUp returns the height of the named block, if this node has blocks above it that the order gives up.
func (g *Guard) HoldsGivenUp() (named uint64, holds bool) { return g.watch.isAboveNamed() }

// TakeChosen returns each commit of the chosen branch once, if this node has yet to fetch heights below it at which
// an abandoned branch has blocks. [Guard.Accept] refuses those heights until the store has all headers below that commit.
func (g *Guard) TakeChosen() *chain.Proof {
	if !g.compareNamed() || g.watch.chosen == g.traced {
		return nil
	}
	if g.env.Store.Bounds().Tip.Height >= g.watch.chosen.Header.Height-1 {
		return nil
	}
	g.traced = g.watch.chosen
	return g.traced
}

// CheckRebase is [host.Env.Check] for the store's steps toward a later commit, such
// as the one at the edge of the window. Headers that lead from it to another block than the tip are a fork.
func (g *Guard) CheckRebase(err error, edge chain.Proof) bool {
	if unlinked, ok := errors.AsType[*store.UnlinkedError](err); ok {
		err = g.watch.unlinked(unlinked.Header, edge)
	}
	return g.check(err)
}

// check first sends the commits of a fork to every peer, so that they stop too.
func (g *Guard) check(err error) bool {
	if e, ok := errors.AsType[*Evidence](err); ok {
		e.Lacks, _ = g.LacksOrder()
		for _, p := range g.peers.All() {
			e.Show(g.env, p.Key)
		}
	}
	return g.env.Check(err)
}

// Show sends a peer the highest commit that is known, as every session must begin. A peer that is
// behind then knows so before it signs, and one on another branch finds the fork.
func (g *Guard) Show(p *peers.Peer) {
	if highest := g.Highest(); highest != nil {
		g.env.Send(&wire.Quorum{Proof: *highest}, p.Key)
	}
}

// ShowInTurn shows it to one more peer now and then, for branches that part while a session lasts.
func (g *Guard) ShowInTurn() {
	if all := g.peers.All(); len(all) > 0 && !g.env.Now().Before(g.showAt) {
		g.showAt, g.shown = g.env.Now().Add(timing.ShowCommitEvery), g.shown+1
		g.Show(all[g.shown%len(all)])
	}
}

// ShowValidators shows it to all validators.
func (g *Guard) ShowValidators() {
	for _, p := range g.peers.All() {
		if p.IsValidator() {
			g.Show(p)
		}
	}
}

// TakeOwnVote returns this validator's latest vote in any commit of its era, or nil if there has been no later one since the last call.
func (g *Guard) TakeOwnVote() (vote *chain.Verified) {
	vote, g.own = g.own, nil
	return vote
}

// MaySign reports whether a validator that has started may begin to sign. Once true, it stays so.
func (g *Guard) MaySign() bool {
	if !g.gate.passed && g.env.AwaitsEndOfLaunch() {
		return false
	}
	passed, wake := g.gate.pass(g.env.Now(), g.env.Store.Bounds().Tip.Height, g.watch.height())
	if !wake.IsZero() {
		g.env.WakeAt(wake)
	}
	return passed
}

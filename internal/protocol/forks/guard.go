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

// Guard stops a replica that sees a fork, and shows peers the commits by which they can see one.
type Guard struct {
	env   *host.Env
	peers *peers.Table
	watch *watch
	gate  gate
	order Order

	believed chain.Era // the order's era, or a later one in which this node's own store ends
	claimed  chain.Era // the latest in which a quorum is known to have committed
	uptake   Uptake

	own    *chain.Verified // this validator's vote in the highest commit that has one, until it is taken
	ownAt  uint64          // the height of that commit
	showAt time.Time
	named  *chain.Proof // the commit that the order keeps, until it has been compared with the store
	traced *chain.Proof // the last that TakeChosen has returned
	shown  int          // counts the peers that were shown the highest commit in turn

	onChosen bool // see [Guard.IsOnChosenBranch]
}

// NewGuard returns the Guard of a replica that starts now. If the order keeps a block, [Guard.Choose] must follow.
func NewGuard(env *host.Env, table *peers.Table, order Order) *Guard {
	g := &Guard{
		env: env, peers: table, watch: &watch{ledger: storeLedger{env.Store}, era: order.Era, settled: order.SettledThrough}, order: order, believed: order.Era,
		showAt: env.Now().Add(timing.ShowCommitEvery), uptake: newUptake(env, order),
	}
	if !env.IsAtLaunch() { // There is then no block to hear of.
		g.gate = newGate(env.Now())
	}
	if last, err := env.Store.LastCommit(); env.Check(err) && last != nil {
		g.watch.keep(*last)
		g.believed, g.claimed = max(g.believed, last.Certificate.Era), last.Certificate.Era
		g.watch.hasOldTip = last.Certificate.Era < order.Era && last.Header.Height > order.Height
	}
	return g
}

// SkipListening is for a validator that is known to have signed nothing under its charter. No follower could show it a block that it has forgotten.
func (g *Guard) SkipListening() { g.gate.listenUntil = time.Time{} }

// Choose takes the commit that the operator has named as the last to be kept, and reports whether the replica may go on.
// A node whose own blocks do not lead to that commit, or from it, stops with an [*Evidence]. If
// its tip is further below than the parent, that shows only in the headers that [Guard.TakeChosen] has it fetch.
func (g *Guard) Choose() bool {
	g.named = new(g.order.Chosen.Proof())
	g.watch.name(g.named)
	if !g.hasRoot() { // No later commit may come until this node has caught up.
		g.watch.root = g.named
	}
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

// Heeded returns the era that this node goes by. A validator heeds that in which it signs. A follower that lacks the order stays in the era of its own blocks.
func (g *Guard) Heeded() chain.Era {
	if !g.env.IsValidator() {
		return g.believed
	}
	return g.watch.era
}

// Believed returns the latest era whose commits this node takes. No peer's word moves it, and no quorum's.
func (g *Guard) Believed() chain.Era { return g.believed }

// OnOrder stops the replica with [Superseded] if a peer passes on a later order, a signed copy of its unsigned one, or all that its partial one lacks.
// An error means that it is forged.
func (g *Guard) OnOrder(m *wire.Order) error {
	own, isNews := g.order, m.Order.Replaces(g.order.Order)
	mayComplete := own.IsPartial && g.claimed < own.Era && m.Order == own.Order && m.Annex != nil
	if !isNews && !mayComplete || m.Order.Era < g.believed {
		return nil
	}
	later, err := VerifyOrder(g.env.Charter, m)
	if err == nil {
		if later.IsPartial && later.Era == own.Era && !own.IsPartial { // A signed copy takes nothing away that the unsigned file has said.
			later.Undone, later.Later, later.Carried, later.IsDraft, later.IsPartial = own.Undone, own.Later, own.Carried, own.IsDraft, false
		}
		if isNews || !later.IsPartial {
			g.env.Check(&Superseded{later})
		}
	} else if errors.Is(err, chain.ErrOrderTooDeep) {
		if g.watch.refused != m.Order.Era {
			g.watch.refused = m.Order.Era
			g.env.Logger.Error("refused an order that has the operator's signature", "era", m.Order.Era, "error", err)
		}
		return nil
	}
	return err
}

// Counts reports whether a statement or a polka of an era is of any concern. Only one era is, so that no quorum is of two and no Byzantine node
// can sign twice by making one up.
func (g *Guard) Counts(era chain.Era) bool { return era == g.Heeded() }

// LacksOrder returns the latest era in which a quorum has committed, if that is of an order which this node has not been given.
func (g *Guard) LacksOrder() (era chain.Era, lacks bool) {
	if g.claimed > g.watch.era {
		return g.claimed, true
	}
	return 0, false
}

// IsOnChosenBranch reports whether the order is known to keep all of this node's blocks. Unless it is, the node must show its clients none.
// Once true, it stays so, since [Guard.Accept] then lets no other block in, until a quorum commits under an order that this node lacks.
func (g *Guard) IsOnChosenBranch() bool {
	if !g.onChosen {
		_, rebuilding := g.env.Store.Rebuilding()
		tip := g.env.Store.Bounds().Tip
		kept, known := g.order.KeptAt(tip.Height)
		g.onChosen = g.watch.era == 0 || !rebuilding && !g.watch.hasOldTip && (known && kept == tip.Hash || g.watch.vouchesForTip())
	}
	return g.onChosen && g.claimed <= g.believed
}

// Height returns that of [Guard.Highest], or zero.
func (g *Guard) Height() uint64 { return g.watch.height() }

// Doubts reports whether a commit may be of an abandoned branch or a forgery by retired keys, or is of an era whose order is lacking. [Guard.Accept] would refuse it.
func (g *Guard) Doubts(commit chain.Proof) bool {
	return commit.Certificate.Era > g.believed || g.watch.doubts(commit) || g.mayBeForged(commit) || g.order.isOldCarry(commit, g.believed, g.watch)
}

// mayBeForged reports whether a commit above the tip rests on retired keys alone. It counts once the store has the headers that link it to the root.
func (g *Guard) mayBeForged(commit chain.Proof) bool {
	height := commit.Header.Height
	if !g.env.Charter.IsRetired(height) || height <= g.env.Store.Bounds().Tip.Height {
		return false
	} else if !g.hasRoot() {
		return true
	}
	ancestor, err := g.watch.ledger.Ancestor(g.watch.root.Header, height)
	return err != nil || ancestor.Hash() != commit.Certificate.Digest
}

func (g *Guard) hasRoot() bool {
	return g.watch.root != nil && !g.env.Charter.IsRetired(g.watch.root.Header.Height)
}

// IsNews reports whether a commit, if it is genuine, would show a fork, an order, or which branch was chosen.
// It spares verifying the many certificates that tell nothing new.
func (g *Guard) IsNews(commit chain.Proof) bool {
	if g.isUnderRefusedOrder(commit) {
		return commit.Certificate.Era > g.claimed
	} else if g.watch.retired != nil && g.isOfRetiredKeys(commit) {
		return false
	}
	if era := commit.Certificate.Era; era > g.believed {
		return era > g.claimed || g.watch.disputes(commit)
	}
	return g.watch.disputes(commit) || g.watch.settles(commit)
}

// Accept must see every verified commit, by whichever path it came, and reports whether the
// replica may act on it. It may not if [Guard.Doubts] the commit,
// or if the replica has stopped, as it does with an [*Evidence] if the commit shows a fork.
func (g *Guard) Accept(c chain.Certified) bool {
	if g.isUnderRefusedOrder(c.Proof()) {
		g.claimed = max(g.claimed, g.watch.refused)
		return false
	}
	if g.env.Err() != nil || g.watch.doubts(c.Proof()) || g.mayBeForged(c.Proof()) || g.order.isOldCarry(c.Proof(), g.believed, g.watch) {
		return false
	}
	era := c.Certificate().Era
	if g.isOfRetiredKeys(c.Proof()) && (era > g.believed || g.watch.disputes(c.Proof())) {
		if g.watch.retired == nil {
			g.watch.retired = new(c.Proof())
			g.env.Notify(host.Event{Kind: host.RetiredRival, Height: c.Header().Height, Hash: c.Hash(), Commit: g.watch.retired})
		}
		return false
	}
	if g.claimed = max(g.claimed, era); era > g.believed { // A quorum can make an era up, so it excuses no fork.
		g.check(g.watch.forkBy(c.Proof()))
		return false
	}
	if cert := c.Certificate(); g.env.IsValidator() && cert.Height > g.ownAt && cert.Signers.Has(g.env.Index) && g.Counts(cert.Era) {
		votes := c.Votes()
		i := slices.IndexFunc(votes, func(vote chain.Verified) bool { return vote.Statement().Signer == g.env.Index })
		g.own, g.ownAt = new(votes[i]), c.Header().Height
	}
	if !g.hasRoot() {
		g.watch.root = new(c.Proof())
	}
	return g.check(g.watch.check(c))
}

// isOfRetiredKeys reports whether a commit's charter ended over a window ago. Nothing is assumed of its keys any more,
// and no order goes back so far. So a rival or an era that they sign proves nothing about the chain, and stops nobody.
func (g *Guard) isOfRetiredKeys(commit chain.Proof) bool {
	h := g.watch.highest.Header
	return h != nil && g.env.Charter.CharterAt(commit.Header.Height).IsBeyondOrdersBy(h.Height, h.Uptime)
}

// HoldsGivenUp returns the height of the named block, if this node has blocks above it that the order gives up.
func (g *Guard) HoldsGivenUp() (named uint64, holds bool) {
	if g.watch.hasOldTip {
		return g.order.Height, true
	}
	return g.watch.isAboveNamed()
}

// TakeChosen returns each commit of the chosen branch once, if this node has yet to fetch heights below it at which
// an abandoned branch has blocks, or retired keys could sign one. [Guard.Accept] refuses those heights until the store has all headers below that commit.
func (g *Guard) TakeChosen() *chain.Proof {
	if !g.compareNamed() {
		return nil
	}
	chosen, next := g.watch.chosen, g.env.Store.Bounds().Tip.Height+1
	if g.env.Charter.IsRetired(next) && g.hasRoot() && (chosen == nil || chosen.Header.Height < g.watch.root.Header.Height) {
		chosen = g.watch.root
	}
	if chosen == nil || chosen == g.traced || next >= chosen.Header.Height {
		return nil
	}
	g.traced = chosen
	return g.traced
}

// CheckFastForward is [host.Env.Check] for the store's steps toward a later commit, such
// as the one at the edge of the window. Headers that lead from it to another block than the tip are a fork.
func (g *Guard) CheckFastForward(err error, edge chain.Proof) bool {
	if unlinked, ok := errors.AsType[*store.UnlinkedError](err); ok {
		err = g.watch.unlinked(unlinked.Header.Header(), edge)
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

// Greet begins a session. The order comes first, since a peer needs it to judge the commit.
func (g *Guard) Greet(p *peers.Peer) {
	if order := g.order; order.IsSigned() || g.claimed < order.Era {
		if g.claimed >= order.Era { // The era has begun, so nobody waits for those.
			order.Later, order.Carried = nil, chain.Polka{}
		}
		g.env.Send(g.uptake.message(order), p.Key)
	}
	g.Show(p)
}

// Show sends a peer the highest commit that is known. A peer that is
// behind then knows so before it signs, and one on another branch finds the fork.
func (g *Guard) Show(p *peers.Peer) {
	if highest := g.Highest(); highest != nil {
		g.env.Send(&wire.Quorum{Proof: *highest}, p.Key)
	}
}

// ShowInTurn shows it to one more peer now and then, for branches that part while a session lasts. All hear of the order's uptake.
func (g *Guard) ShowInTurn() {
	if g.claimed < g.order.Era {
		g.uptake.tell(g)
	}
	if t := g.uptake.tour; t != nil {
		t.tend(g.env, g.peers, g.claimed < g.order.Era && (!g.env.IsValidator() || len(g.uptake.waits) > 0))
	}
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

// AwaitsOrder reports whether a validator is still in the waiting time of its order. That begins anew at each start, until the era has a commit.
func (g *Guard) AwaitsOrder() bool {
	return g.claimed < g.order.Era && !g.env.DueOrWake(g.uptake.signsFrom)
}

// MaySign reports whether a validator that has started may begin to sign. Once true, it stays so.
func (g *Guard) MaySign() bool {
	if !g.gate.passed && (g.env.AwaitsEndOfLaunch() || g.AwaitsOrder() || g.Unreached() != nil) {
		return false
	}
	passed, wake := g.gate.pass(g.env.Now(), g.env.Store.Bounds().Tip.Height, g.watch.height())
	if !wake.IsZero() {
		g.env.WakeAt(wake)
	}
	return passed
}

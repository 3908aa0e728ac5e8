// Package registry answers which registry is in force at the height being
// decided, and whether a blob may replace it.
//
// The tip's header names the registry in force and any pending one by their
// hashes; see [chain.Succession]. A [Keeper] follows that header and keeps no
// record of its own. It finds the bytes in the genesis or among the store's
// documents, and otherwise asks its peers for them.
package registry

import (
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

// Why [Keeper.Check] does not let a blob into the current height.
var (
	// ErrRefused is final: no later height will take the blob either.
	ErrRefused = errors.New("the change to the registry is refused")
	ErrNotYet  = errors.New("the registry that this change follows is not in force at this node yet")
)

// version is a registry together with its encoding. The zero value is none.
type version struct {
	*chain.Registry
	blob chain.Blob
}

// Keeper holds the registries that the height above the tip needs.
type Keeper struct {
	env *host.Env
	era func() chain.Era // the only one whose changes count

	named   chain.Succession // at the current height
	held    []version        // those of the named ones that are here
	inForce *chain.Registry  // the last that was both named as in force and held
	changed bool             // since TakeChange
	passed  chain.Hash       // the last blob that passed Check at this height
	askAt   time.Time

	ahead    chain.Hash      // of the registry in force beyond the highest known commit; zero unless the node is behind
	goal     chain.Proof     // the last such commit
	foreseen version         // the last of those that has come
	governs  uint64          // the last height at which foreseen is known to be in force
	taken    *chain.Registry // by TakeLatest

	replaced    replaced
	toFollowers limit.Bucket // of registries, for all of them together
}

// NewKeeper returns a Keeper that must be given the tip before any other use.
func NewKeeper(env *host.Env, era func() chain.Era) *Keeper {
	return &Keeper{env: env, era: era, inForce: &env.Charter.FirstRegistry, replaced: replaced{env: env}}
}

// Follow turns to the height above a new tip.
func (k *Keeper) Follow(tip chain.Anchor) {
	named := tip.Registry.Following()
	if k.passed = (chain.Hash{}); named == k.named { // The block may have announced a charter.
		return
	}
	k.named = named
	k.replaced.trace(named.InForce)
	k.held = slices.DeleteFunc(k.held, func(v version) bool { return !slices.Contains(k.named.Hashes(), v.blob.Commitment()) })
	for _, hash := range k.missing() {
		if first := &k.env.Charter.FirstRegistry; hash == first.Hash() {
			blob, _ := chain.NewBlob(first.Append(nil)) // The genesis has checked its size.
			k.held = append(k.held, version{first, blob})
		} else if blob, ok := k.env.Store.Document(hash); ok {
			k.hold(blob)
		}
	}
	k.enforce()
}

// hold takes a blob that a certified header names as a registry.
func (k *Keeper) hold(blob chain.Blob) {
	r, err := chain.DecodeRegistry(blob.Bytes())
	if err != nil {
		k.env.Check(fmt.Errorf("a quorum has committed %s as a registry, which no honest validator would: %w", blob.Commitment(), err))
		return
	}
	k.held = append(k.held, version{r, blob})
}

func (k *Keeper) enforce() {
	if r := k.find(k.named.InForce).Registry; r != nil && r != k.inForce {
		k.inForce, k.changed = r, true
	}
}

func (k *Keeper) find(hash chain.Hash) version {
	if i := slices.IndexFunc(k.held, func(v version) bool { return v.blob.Commitment() == hash }); i >= 0 {
		return k.held[i]
	}
	return version{}
}

func (k *Keeper) missing() []chain.Hash {
	return slices.DeleteFunc(k.named.Hashes(), func(hash chain.Hash) bool { return k.find(hash).Registry != nil })
}

// InForce returns the registry of the current height, or unless [Keeper.IsCurrent] an earlier one.
func (k *Keeper) InForce() *chain.Registry { return k.inForce }

// Foresee has the registry fetched that governs the height above a commit which this node has not reached, or none if goal is zero.
// A node may need hours to get there, and should not admit a revoked follower meanwhile.
func (k *Keeper) Foresee(goal chain.Proof) {
	if goal.Header == nil {
		k.ahead = chain.Hash{}
		return
	}
	if k.goal.Header != nil && k.goal.Certificate.Era != goal.Certificate.Era { // The registry of blocks that were given up lacks the new branch's revocations.
		k.governs = 0
	}
	k.ahead, k.goal = goal.Header.Registry.Following().InForce, goal
	for _, v := range []version{k.find(k.ahead), k.foreseen} {
		if v.Registry != nil && v.blob.Commitment() == k.ahead {
			k.foreseen, k.governs = v, k.goal.Header.Height+1
		}
	}
}

// Foreseen returns the registry that [Keeper.Foresee] has fetched, if it is of a height or a later one, and otherwise nil.
func (k *Keeper) Foreseen(height uint64) *chain.Registry {
	if height > k.governs {
		return nil
	}
	return k.foreseen.Registry
}

// Latest returns the newest registry that is known to have come into force. It says who is admitted, and nothing about blocks.
func (k *Keeper) Latest() *chain.Registry {
	if k.foreseen.Registry != nil && k.foreseen.Sequence > k.inForce.Sequence {
		return k.foreseen.Registry
	}
	return k.inForce
}

// Named returns the registry that a certified header names, or nil if it is not here.
func (k *Keeper) Named(hash chain.Hash) *chain.Registry {
	for _, v := range []version{k.find(hash), k.foreseen} {
		if v.Registry != nil && v.blob.Commitment() == hash {
			return v.Registry
		}
	}
	if first := &k.env.Charter.FirstRegistry; hash == first.Hash() {
		return first
	}
	return k.replaced.read(hash).Registry
}

// TakeLatest reports whether [Keeper.Latest] has changed since the last call.
func (k *Keeper) TakeLatest() (changed bool) {
	changed, k.taken = k.taken != k.Latest(), k.Latest()
	return changed
}

// lacksAhead reports whether the registry of [Keeper.Foresee] is to be fetched for its own sake.
func (k *Keeper) lacksAhead() bool {
	return k.ahead != chain.Hash{} && k.ahead != k.foreseen.blob.Commitment() && !slices.Contains(k.named.Hashes(), k.ahead)
}

// IsCurrent reports whether the registry of the current height is here. Until it
// is, the node takes no post and casts no vote, but it goes on committing blocks.
func (k *Keeper) IsCurrent() bool { return k.find(k.named.InForce).Registry != nil }

// Held returns those of the registry in force and the pending one that are here.
func (k *Keeper) Held() (held []*chain.Registry) {
	for _, v := range k.held {
		held = append(held, v.Registry)
	}
	return held
}

// HoldsAll reports whether that is all of them.
func (k *Keeper) HoldsAll() bool { return len(k.held) == len(k.named.Hashes()) }

// TakeChange reports whether [Keeper.InForce] has changed since the last call.
func (k *Keeper) TakeChange() (changed bool) {
	changed, k.changed = k.changed, false
	return changed
}

// IsCommitted reports whether a blob is the registry in force or the pending one.
func (k *Keeper) IsCommitted(blob chain.Blob) bool {
	return slices.Contains(k.named.Hashes(), blob.Commitment())
}

// Check returns nil if the block of the current height may carry a blob as a change
// to the registry, and otherwise an error that wraps [ErrRefused] or [ErrNotYet].
func (k *Keeper) Check(blob chain.Blob) error {
	if blob.Commitment() == k.passed {
		return nil
	}
	next, err := chain.DecodeRegistry(blob.Bytes())
	if err == nil {
		err = k.env.Charter.VerifyRegistry(next)
	}
	if pending := k.env.Charter.Successor(); err == nil && pending != nil {
		err = pending.ValidateRegistry(next)
	}
	taken := k.inForce.Sequence
	if k.named.IsPending() {
		taken++
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrRefused, err)
	case next.Era < k.era():
		return fmt.Errorf("%w: %w: it was signed in era %d, and the chain has gone on to era %d", ErrRefused, chain.ErrStaleRegistry, next.Era, k.era())
	case next.Era > k.era(): // What this node holds may be of blocks that were given up.
		return ErrNotYet
	case next.Sequence <= taken:
		return fmt.Errorf("%w: %w: it has the sequence number %d, and the chain has committed number %d", ErrRefused, chain.ErrStaleRegistry, next.Sequence, taken)
	case next.Sequence > k.inForce.Sequence+1 || !k.IsCurrent():
		return ErrNotYet
	}
	if err := next.CheckOrdered(k.inForce); err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	k.passed = blob.Commitment()
	return nil
}

// Fetch asks for the registries that are named and not here, and then for any that an order could bring back.
func (k *Keeper) Fetch(all []*peers.Peer) {
	switch {
	case len(all) == 0:
	case k.HoldsAll() && !k.lacksAhead():
		k.ask(all, k.replaced.takeDue())
	case k.env.DueOrWake(k.askAt):
		k.askAt = k.env.Now().Add(timing.LastRetry)
		k.env.WakeAt(k.askAt)
		hashes := k.missing()
		if k.lacksAhead() {
			hashes = slices.Insert(hashes, 0, k.ahead) // It has the revocations, and a peer gives only two at a time.
		}
		k.ask(all, hashes)
	}
}

func (k *Keeper) ask(all []*peers.Peer, hashes []chain.Hash) {
	if len(hashes) == 0 {
		return
	}
	asked := peers.DrawTwo(k.env.Rand, all)
	for _, hash := range hashes {
		k.env.Send(&wire.Want{Commitment: hash}, asked...)
	}
}

// OnWant answers a peer that asks for a registry which is here and which some block of the window needs, and reports whether it did.
func (k *Keeper) OnWant(p *peers.Peer, m *wire.Want) bool {
	v := k.find(m.Commitment)
	if v.Registry == nil && !k.replaced.has(m.Commitment) {
		return false
	}
	if !k.MayAnswer(p) {
		return false
	}
	if v.Registry == nil {
		if v = k.replaced.read(m.Commitment); v.Registry == nil {
			return false
		}
	}
	k.env.Send(&wire.Blob{Blob: v.blob}, p.Key)
	return true
}

// MayAnswer charges a peer for a document, and a follower also the budget that all share. Neither is charged unless both can pay.
func (k *Keeper) MayAnswer(p *peers.Peer) bool {
	now, shared := k.env.Now(), k.toFollowers
	if !p.IsValidator() && !shared.Take(now, timing.AnswerEvery, 8*timing.AnswerEvery) || !p.TakeDocument(now) {
		return false
	}
	k.toFollowers = shared
	return true
}

// OnBlob keeps a blob from any peer or client if it is a registry that is missing. Its hash is all the proof that it needs.
func (k *Keeper) OnBlob(blob chain.Blob) {
	k.replaced.onBlob(blob)
	if slices.Contains(k.missing(), blob.Commitment()) && k.env.Check(k.env.Store.KeepDocument(blob)) {
		k.hold(blob)
		k.enforce()
	} else if k.lacksAhead() && blob.Commitment() == k.ahead {
		r, _ := chain.DecodeRegistry(blob.Bytes()) // If it is none, [Keeper.hold] stops the node once it gets there.
		k.foreseen, k.governs = version{r, blob}, k.goal.Header.Height+1
	}
}

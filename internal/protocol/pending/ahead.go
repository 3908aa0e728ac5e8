package pending

import (
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/ahead"
)

const (
	// MaxAhead is how many certified headers a follower keeps above its tip, and mostBlobsAhead how many blobs they list, at about 40 MB.
	MaxAhead, mostBlobsAhead = 512, 1 << 18
	// AheadWindow is how far above the head a commit waits for those before it.
	AheadWindow = 16
)

// Ahead is a follower's certified headers above its tip. The last of them is its head: posts are signed, judged and answered as of that.
// A validator has none, so its head is its tip.
//
// Some store has the block of each, by a peer's word or because a later one is certified. So no power cut leaves a receipt without its block.
// They form one line from the tip, in the node's era, and the node could verify each only once it knew the charters that it names. So none is certified by a charter that is superseded.
// None changes the registry or lies where such a change is pending, so the node's registry is also that after its head.
type Ahead struct {
	// Store is the node's, and goes on through these headers.
	Store *ahead.Store
	// Positions are those of the ordered namespaces after the head.
	Positions *Positions

	heights *Heights
	run     ahead.Run
	movedAt time.Time                  // when the last joined the run
	loose   map[uint64]chain.Certified // verified, and not yet part of the run
	stored  uint64                     // the highest block that a peer says it has committed
}

func newAhead(env *host.Env, hs *Heights) *Ahead {
	a := &Ahead{Positions: &Positions{heights: hs}, heights: hs, loose: map[uint64]chain.Certified{}}
	a.Store = ahead.Over(env.Store, env.Charter.Genesis, a.Run)
	return a
}

// Run returns the headers. The first may have just been committed.
func (a *Ahead) Run() ahead.Run { return a.run }

// Head returns the last certified header that follows from the tip, or the tip.
func (a *Ahead) Head() chain.Anchor { return a.run.Head(a.heights.tip) }

// MovedAt returns when the head last moved. It is zero if it has not since the process began.
func (a *Ahead) MovedAt() time.Time {
	if a.run.At(a.Head().Height) != nil {
		return a.movedAt
	}
	return a.heights.committedAt
}

// KeepsUp reports whether the head is near enough to the chain's for the node to take posts, and to wait for a block that a client names.
// That also holds for a follower that can soon fetch the headers which it lacks, while its head leaves a signature two thirds of its life.
func (a *Ahead) KeepsUp() bool {
	hs, head := a.heights, a.Head()
	if hs.rebuilding || !hs.registries.IsCurrent() {
		return false
	}
	if hs.Target() <= head.Height+timing.MaxLag {
		return true
	}
	last := hs.guard.Highest()
	return last != nil && last.Header.Elapsed-head.Elapsed < hs.env.Charter.PostLifetime()/3 && hs.Target() <= min(last.Header.Height, hs.tip.Height+MaxAhead) && a.CanGrow()
}

// CanReach reports whether the head could come near enough to the chain's, however old it is now.
func (a *Ahead) CanReach() bool {
	return a.CanGrow() && a.heights.Target() <= a.heights.tip.Height+MaxAhead+timing.MaxLag
}

// CanGrow reports whether the head could move before the tip does, as far as is known.
func (a *Ahead) CanGrow() bool {
	hs := a.heights
	if hs.env.IsValidator() || hs.rebuilding || !hs.registries.IsCurrent() || !KnowsCharters(hs.env.Charter.Genesis, hs.tipProof) || !hs.guard.IsOnChosenBranch() {
		return false
	}
	next, isHere := a.loose[a.Head().Height+1]
	return len(a.run) < MaxAhead && a.run.Blobs() < mostBlobsAhead && !(isHere && changesRegistry(next.Header()))
}

func changesRegistry(h *chain.Header) bool {
	return h.Registry.IsPending() || slices.ContainsFunc(h.Blobs, func(ref chain.BlobRef) bool { return ref.Namespace == chain.RegistryNamespace })
}

// Settled returns the height through which the node knows all that the chain says of charters: its head, unless a header on the way there
// has a part in changing one. Proposals and approvals are in the blocks' bytes.
func (a *Ahead) Settled() uint64 {
	for _, c := range a.run.Above(a.heights.tip.Height) {
		if c.BearsOnCharter {
			return c.Header().Height - 1
		}
	}
	return a.Head().Height
}

// lacks reports whether a commit is worth verifying for the run.
func (a *Ahead) lacks(commit chain.Proof) bool {
	hs, number, head := a.heights, commit.Header.Height, a.Head().Height
	_, isHere := a.loose[number]
	return !hs.env.IsValidator() && !isHere && head < number && number <= head+AheadWindow &&
		commit.Certificate.Era == hs.guard.Believed() && hs.env.Charter.CharterAt(number).Number <= hs.env.Charter.Number && !hs.guard.Doubts(commit)
}

// note takes a commit that the guard has accepted.
func (a *Ahead) note(c chain.Certified) {
	if a.lacks(c.Proof()) && !c.Header().IsBrief() {
		a.loose[c.Header().Height] = c
	}
}

// NoteStored takes a peer's word that it has committed a height. One that is far above every known commit is left out, so that a false one does not last.
func (a *Ahead) NoteStored(height uint64) {
	if height <= a.heights.Target()+AheadWindow {
		a.stored = max(a.stored, height)
	}
}

// AwaitsStore reports whether the commit above the head is here, and only waits for some node to write its block.
func (a *Ahead) AwaitsStore() bool {
	_, isHere := a.loose[a.Head().Height+1]
	return isHere && !a.isStored(a.Head().Height+1)
}

// isStored reports whether some node has committed a height. A validator votes at the next only once it has.
func (a *Ahead) isStored(height uint64) bool {
	return height <= a.stored || height < a.heights.Target()
}

// Grow adds the next header to the run and returns it, or nil if it cannot.
func (a *Ahead) Grow() *chain.Header {
	head := a.Head()
	c, isHere := a.loose[head.Height+1]
	if !isHere || !a.isStored(head.Height+1) || !a.CanGrow() || c.Header().Registry.InForce != a.heights.Registry().Hash() || c.Header().Parent != head.Hash || !a.heights.guard.Accept(c) {
		return nil
	}
	delete(a.loose, head.Height+1)
	a.run, a.movedAt = a.run.With(c), a.heights.env.Now()
	return c.Header()
}

// Trim drops the headers that the tip has reached. If the store has got another block than the last of those, the guard finds the fork.
func (a *Ahead) Trim() {
	tip := a.heights.tip
	rest := a.run.Above(tip.Height)
	if passed := a.run[:len(a.run)-len(rest)]; len(passed) > 0 && passed[len(passed)-1].Hash() != tip.Hash {
		a.heights.guard.Accept(passed[len(passed)-1].Certified)
	}
	if a.run = slices.Clone(rest); len(rest) > 0 && rest[0].Header().Parent != tip.Hash {
		a.run = nil
	}
	maps.DeleteFunc(a.loose, func(height uint64, _ chain.Certified) bool { return height <= tip.Height })
}

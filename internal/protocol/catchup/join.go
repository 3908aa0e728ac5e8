package catchup

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// shortWay is how many blocks a new node fetches in order all the same. If all are full, they take 8 s
// with the default limits at 100 Mbit/s, and 17 s with blocks of 64 MiB at 1 Gbit/s.
func shortWay(ch *chain.Charter) uint64 {
	return uint64(min(max(2<<30/int64(ch.MaxBlockBytes()), timing.MaxLag), 128))
}

// joiner is the part of a [Syncer] that takes a new node straight to the highest commit, its base: see [store.Store.Base].
// A descent brings the headers that the node needs to judge the next block, the base itself follows, and the [backlog] gets the rest.
//
// The commit needs no quorum's word, since a third of the validators may be new together. So it may be an old one that a liar
// has shown. The node therefore stays new, and takes a later base as soon as it sees one, until it has once caught up.
type joiner struct {
	// allowed says that the store may take a base, and that no order has given up any of its blocks.
	allowed bool
	// isNew is set once the store is seen empty or wholly expired. See [Repairer.KeepBaseIf].
	isNew bool

	syncer  *Syncer
	base    chain.Proof // zero unless one is being taken
	givenUp uint64      // the height of one that was out of reach
}

func (j *joiner) isJoining() bool { return j.base.Header != nil }

// step begins a base, or replaces the one under way, and has its block fetched once the descent has ended.
func (j *joiner) step() {
	s, g := j.syncer, j.syncer.charter.Genesis
	isFar := s.target.height > s.tip+shortWay(s.charter)
	j.isNew = j.isNew || s.tip == 0 || isFar && store.IsWhollyExpired(g, s.anchor, s.target.anchor())
	if j.isJoining() && j.base.Header.Height <= s.tip+1 {
		j.base, s.descent = chain.Proof{}, nil
	}
	if j.isJoining() && s.meter.isStuck(s.clock.now) && j.isOutOfReach(j.base.Header.Height) {
		j.base, j.givenUp, s.descent = chain.Proof{}, j.base.Header.Height, nil
		s.fastForward.bridge = bridge{syncer: s, tip: s.tip}
	}
	if s.target.height == j.givenUp && !j.isClaimed(j.givenUp) {
		return
	}
	if j.allowed && j.isNew && isFar && !g.IsRetired(s.target.height) && (!j.isJoining() || j.isOutdated()) {
		var fetched chunks // of the same chain, and still of use
		if j.isJoining() && s.descent != nil && s.target.proof.Certificate.Era == j.base.Certificate.Era {
			fetched = s.descent.chunks
		}
		j.base = s.target.proof
		s.descendFrom(j.base)
		s.descent.chunks = fetched
		s.descent.toBase, s.descent.whole = true, true // A manifest is judged by its pieces' references.
	}
}

// isOutOfReach reports whether no peer has a block, although one has more than this node. The node then fetches what there is,
// in order, until a peer has that block or the chain goes on. Otherwise it would wait at block 0, and hide where the chain's blocks end.
func (j *joiner) isOutOfReach(height uint64) bool {
	return !j.isClaimed(height) && j.isClaimed(j.syncer.tip+1)
}

func (j *joiner) isClaimed(height uint64) bool {
	return slices.ContainsFunc(j.syncer.peers, func(p *peer) bool { return p.claims(height) })
}

// isOutdated goes by time and not by heights, or a node that is far from a fast chain would begin again for ever.
func (j *joiner) isOutdated() bool {
	target := j.syncer.target.proof
	return target.Certificate.Era != j.base.Certificate.Era || target.Header.Elapsed-j.base.Header.Elapsed > timing.SyncTrial
}

// await makes the base the next block, once its headers are stored.
func (j *joiner) await() {
	if b := &j.syncer.fastForward.bridge; j.isJoining() && j.syncer.descent == nil {
		b.first, b.next = j.base.Header.Height, j.base.Header.Height
	}
}

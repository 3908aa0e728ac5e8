package catchup

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Nodes of one region that are far behind together share the work, a block at a time.
//
// Within the region each asks every peer for one block, so that all uplinks are in use. From other regions
// each block is fetched once: the region's validators take the heights in turn, in the order of the charter.
// Nobody promises anything. A block that has not appeared in the region after three quarters of a timeout is fetched
// by the next validator too, and by twice as many after each further such wait. On lossy links the fastest of several copies comes much sooner than one.
const (
	// crossingDepth is how many blocks a node has coming from other regions at once, each on a connection of its own.
	crossingDepth = 6
	// mostInLine is at how many peers of its region a validator waits for its next block.
	mostInLine = 3
	// lateTurn is after how many waits a follower fetches a block from another region.
	lateTurn = 2
	// Only blocks of a mean size between these are shared. Smaller ones are not worth
	// a request each, and of larger ones the window holds too few to keep many peers busy.
	minSharedBytes, maxSharedBytes = replyBytes / 8, replyBytes
)

// Sharer is the part of a [Syncer] that divides the missing heights between its region and the others, while the region is behind as a whole.
type Sharer struct {
	syncer  *Syncer
	hasNews bool // Blocks have come that peers have not been told of.

	partners   []partner
	isFollower bool                 // It has no turn of its own.
	blockBytes int                  // the mean size of the last few blocks
	until      uint64               // The node shares until its tip is here.
	wanted     map[uint64]time.Time // since when each height has been awaited in the region
	swapped    heights              // those that a peer of the region has been asked for

	alone  bool   // Sharing was too slow.
	toBeat uint64 // the heights that its last trial brought
}

// partner is a validator of this node's region.
type partner struct {
	*peer
	before bool // The charter lists it before this node.
}

// AddPartner says that a connected peer is a validator of this node's region. The
// two indexes are the peer's and this node's among the validators, which is -1 for a follower.
func (h *Sharer) AddPartner(key chain.PublicKey, index, own int) {
	h.partners, h.isFollower = append(h.partners, partner{h.syncer.byKey[key], index < own}), own < 0
}

func (h *Sharer) noteBlock(size int) {
	h.hasNews = h.hasNews || h.syncer.target.height > h.syncer.tip+2
	h.blockBytes += (size - h.blockBytes) / 16
}

func (p *peer) isFar() bool { return p.cost >= peers.FarCost }

// shares reports whether the blocks above the tip are to be fetched by [Sharer.needs]. Once begun, that goes on to the end of what was missing.
func (h *Sharer) shares() bool {
	s := h.syncer
	isFarBehind := func(height uint64) bool { return height < s.target.height && s.target.height-height > timing.MaxLag }
	isCompanion := func(p *peer) bool { return p.heard && !p.isFar() && isFarBehind(p.claim) && h.isWithinReach(p) }
	switch {
	case h.alone || h.blockBytes < minSharedBytes || h.blockBytes > maxSharedBytes:
		h.until = 0
	case isFarBehind(s.tip) && slices.ContainsFunc(s.peers, isCompanion):
		h.until = min(s.target.height, s.tip+maxAnnounced)
	}
	maps.DeleteFunc(h.wanted, func(height uint64, _ time.Time) bool { return height <= s.tip || h.until <= s.tip })
	h.swapped.remove(span{0, s.tip})
	return h.until > s.tip
}

// judge takes how far the tip has risen in a trial. Sharing rests on the word of peers, who may be just fast enough to be kept.
// So a node that has crawled fetches by itself, for as long as that is faster. On a slow link it will not be.
func (h *Sharer) judge(risen uint64, crawls bool) {
	if h.alone {
		h.alone = risen > h.toBeat
	} else {
		h.alone, h.toBeat = crawls && h.until > h.syncer.tip, risen
	}
}

// isWithinReach reports whether a peer has come far enough to announce blocks that this node lacks.
func (h *Sharer) isWithinReach(p *peer) bool { return p.claim+maxAnnounced > h.syncer.tip }

// needs returns what to ask of this region, and what of others. It looks a little beyond the target, because the chain goes on meanwhile.
// A validator has more peers to keep busy than a follower, and more memory. If all blocks under way turn out to be full, they take twice windowBytes.
func (h *Sharer) needs() []need {
	s, l, window := h.syncer, &h.syncer.pipeline, windowBytes*3/2
	if h.isFollower {
		window = windowBytes
	}
	lookahead, most := s.tip+uint64(window/h.blockBytes), max(2*windowBytes/s.charter.MaxBlockBytes(), peerDepth)
	missing, shared := s.fetcher.missing(span{s.tip + 1, min(s.target.height+overshoot, s.tip+maxAnnounced)}), terms{shared: true, window: s.fastForward.askedWindow()}

	near := need{heights: h.nearby(missing), terms: shared, pick: h.pickNear, urgent: s.tip + 1}
	if near.remove(span{lookahead + 1, endless}); h.isStuckInLine(near.heights) {
		near.add(span{s.tip + 1, s.tip + 1})
	}
	near.room = func() bool { return l.chunks.bytes() < window && l.count((*request).isUnderWay) < most }

	// An overdue request may still be taking its link. To ask again for all of those would only add to the bytes on links that are slow.
	isCrossing := func(r *request) bool {
		return r.shared && r.peer.isFar() && !r.answered && !s.clock.due(r.sent.Add(timing.SyncTrial-timing.SyncTimeout))
	}
	own := need{terms: shared, pick: h.pickFar, room: func() bool { return l.count(isCrossing) < min(crossingDepth, most) }}
	late := own
	own.heights, late.heights = h.abroad(missing, lookahead, min(crossingDepth, most))
	return []need{near, own, late}
}

// nearby adds to the missing heights those that are awaited from other regions alone, since a lossy link may take seconds more.
func (h *Sharer) nearby(missing heights) heights {
	s, all := h.syncer, slices.Clone(missing)
	var asked heights
	for _, r := range s.pipeline.requests {
		switch {
		case !r.shared || r.needless:
		case r.peer.isFar() && !r.answered:
			all.add(r.span)
		case r.isUnderWay():
			asked.add(r.span)
		}
	}
	for _, c := range s.pipeline.chunks {
		all.remove(c.span)
	}
	return all.without(asked)
}

// isStuckInLine reports whether a validator should ask one more peer for its next block, having nothing else to ask its region for.
// The whole region asks the first holder of a block that came late, and those whom that has served are soon quicker than its line.
func (h *Sharer) isStuckInLine(unasked heights) bool {
	s := h.syncer
	lines := 0
	for _, r := range s.pipeline.requests {
		if r.has(s.tip+1) && (r.answered || !r.peer.isFar()) {
			if lines++; h.isFollower || !r.isAwaited() || !s.clock.due(r.sent.Add(4*timing.SyncBeat)) {
				return false
			}
		}
	}
	for height := unasked.from(1); height > 0 && lines > 0; height = unasked.from(height + 1) {
		if h.isInRegion(height, true) {
			return false
		}
	}
	return lines > 0 && lines < mostInLine
}

// pickNear gives each free peer of this region the lowest missing block that it has. One that has lately declined may have been busy, so it still
// gets first requests. It gets a second for a height only if nobody is relied on, or Byzantine nodes could pass that height around among themselves.
//
// A follower may have a second request waiting at a validator that has caught up, whose link would otherwise be idle between the replies.
func (h *Sharer) pickNear(p *peer, missing heights) uint64 {
	s, depth := h.syncer, 1
	if h.isFollower && p.isValidator && p.claim+1 >= s.target.height {
		depth++
	}
	if p.isFar() || p.pruned > s.tip || s.pipeline.load(p) >= depth {
		return 0
	}
	var lowest uint64
	var rare []uint64 // that no follower nearby has
	standing := s.Chooser.standingOf(p)
	for height := missing.from(1); height > 0 && (lowest == 0 || h.isFollower && p.isValidator && standing < declined); height = missing.from(height + 1) {
		if !p.has(height) || standing >= declined && (standing == failed || h.swapped.has(height)) && h.isInRegion(height, true) || !s.Chooser.liveHadItsChance(p, height) {
			continue
		}
		if lowest == 0 {
			lowest = height
		}
		if h.isFollower && p.isValidator && !h.swapped.has(height) && !h.isInRegion(height, false) {
			rare = append(rare, height)
		}
	}
	if len(rare) > 0 && s.pipeline.load(p) == 0 { // If all asked for the lowest, they would have nothing to swap, and go at the pace of one validator's uplink.
		return rare[s.Chooser.Rand.IntN(len(rare))]
	}
	return lowest
}

// isInRegion reports whether a peer nearby that has not disappointed this node has a block.
func (h *Sharer) isInRegion(height uint64, validatorsToo bool) bool {
	return slices.ContainsFunc(h.syncer.peers, func(p *peer) bool {
		return !p.isFar() && (validatorsToo || !p.isValidator) && p.has(height) && h.syncer.Chooser.standingOf(p) < declined
	})
}

// abroad returns the missing heights that nobody nearby has: those that are this validator's to fetch, and those that have not come in time.
func (h *Sharer) abroad(missing heights, lookahead uint64, depth int) (own, late heights) {
	s := h.syncer
	place, members := h.place()
	wait := min(max(timing.SyncTimeout*3/4, 2*s.pipeline.sharedTime), timing.SyncTrial-timing.SyncTimeout)
	for height := missing.from(1); height > 0 && height <= max(lookahead, s.tip+uint64(depth)*members); height = missing.from(height + 1) {
		turn := bits.Len64((place + members - height%members) % members)
		if h.isFollower && members > 1 {
			turn = h.followersTurn(height)
		}
		if h.isInRegion(height, true) || turn > 0 && (height > s.target.height || h.isFollower && height > lookahead) {
			continue
		} else if turn == 0 {
			own.add(span{height, height})
			continue
		}
		if h.wanted[height].IsZero() {
			h.wanted[height] = s.clock.now
		}
		if s.clock.due(h.wanted[height].Add(time.Duration(turn) * wait)) {
			late.add(span{height, height})
		}
	}
	return own, late
}

// followersTurn allows one more wait for a block that has crossed already. A validator withholds what it has until it has caught up,
// and all the region's followers would otherwise fetch the same blocks from afar just before that.
func (h *Sharer) followersTurn(height uint64) int {
	if slices.ContainsFunc(h.partners, func(p partner) bool { return p.has(height) && h.syncer.Chooser.standingOf(p.peer) == declined }) {
		return lateTurn + 1
	}
	return lateTurn
}

// pickFar asks a peer nearby only for the next block, since it may have more than it has said.
func (h *Sharer) pickFar(p *peer, missing heights) uint64 {
	s := h.syncer
	if height := missing[0].first; (p.isFar() || height == s.tip+1) && s.pipeline.load(p) == 0 {
		return s.fetcher.mayServe(p, height)
	}
	return 0
}

// place returns how many of the nodes that take turns come before this one, and how many they are with it.
// Validators must agree on that, so only a follower leaves out the partners that have failed.
func (h *Sharer) place() (before, members uint64) {
	for _, p := range h.partners {
		if h.isWithinReach(p.peer) && !(h.isFollower && h.syncer.Chooser.standingOf(p.peer) == failed) {
			if members++; p.before {
				before++
			}
		}
	}
	return before, members + 1
}

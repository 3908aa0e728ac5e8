package catchup

import (
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Nodes of one region that are far behind together share the work, a block at a time.
//
// Within the region each asks every peer for one block, so that all uplinks are in use. From other regions
// each block is fetched once: the region's validators take the heights in turn, in the order of the genesis.
// Nobody promises anything. A block that has not appeared in the region after [timing.ShareWait]
// is fetched by the next validator too, and after twice as long by whoever lacks it.
const (
	// crossingDepth is how many blocks a node has coming from other regions at once, each on a connection of its own.
	crossingDepth = 6
	// mostInLine is at how many peers of its region a validator waits for the one block that it lacks.
	mostInLine = 3
	// helperShare is the part of a region, one in so many, that has the second turn at the block for which everybody waits.
	// On lossy links the fastest of several copies comes much sooner than one.
	helperShare = 6
	// lastTurn is that of all nodes but the first and the second to fetch a height.
	lastTurn = 2
	// Only blocks of a mean size between these are shared. Smaller ones are not worth
	// a request each, and of larger ones the window holds too few to keep many peers busy.
	minSharedBytes, maxSharedBytes = replyBytes / 8, replyBytes
)

// Sharer is the part of a [Syncer] that fetches blocks while its region is behind as a whole.
type Sharer struct {
	syncer  *Syncer
	hasNews bool // Blocks have come that peers have not been told of.

	partners   []partner
	isFollower bool                 // It has no turn of its own.
	blockBytes int                  // the mean size of the last few blocks
	until      uint64               // The node shares until its tip is here.
	wanted     map[uint64]time.Time // since when each height has been awaited in the region
	begun      map[uint64]time.Time // since when the validator before this one should have been fetching each
	swapped    map[uint64]bool      // the heights that a peer of the region has been asked for

	trial  stint  // the current one, of sharing or of fetching alone
	alone  bool   // Sharing was too slow.
	toBeat uint64 // the heights that its last trial brought
}

// partner is a validator of this node's region.
type partner struct {
	*peer
	before bool // The genesis lists it before this node.
}

// AddPartner says that a connected peer is a validator of this node's region. The
// two indexes are the peer's and this node's among the validators, which is -1 for a follower.
func (h *Sharer) AddPartner(key chain.PublicKey, index, own int) {
	h.partners, h.isFollower = append(h.partners, partner{h.syncer.byKey[key], index < own}), own < 0
}

func (h *Sharer) remove(p *peer) {
	h.partners = slices.DeleteFunc(h.partners, func(q partner) bool { return q.peer == p })
}

func (h *Sharer) noteBlocks(reply Checked) {
	h.hasNews = h.hasNews || len(reply.blocks) > 0 && h.syncer.target.height > h.syncer.tip+2
	for range reply.blocks {
		h.blockBytes += (reply.bytes/len(reply.blocks) - h.blockBytes) / 16
	}
}

func (p *peer) isFar() bool { return p.cost >= peers.FarCost }

// shares reports whether to fetch blocks by [Sharer.request]. Once begun, that goes on to the end of what was missing.
func (h *Sharer) shares() bool {
	s := h.syncer
	isFarBehind := func(height uint64) bool { return height+timing.MaxLag < s.target.height }
	isCompanion := func(p *peer) bool { return p.heard && !p.isFar() && isFarBehind(p.claim) && h.isWithinReach(p) }
	switch {
	case h.blockBytes < minSharedBytes || h.blockBytes > maxSharedBytes:
		h.until = 0
	case isFarBehind(s.tip) && slices.ContainsFunc(s.peers, isCompanion):
		h.until = min(s.target.height, s.tip+maxAnnounced)
	}
	if !h.pays() {
		h.until = 0
	}
	isPast := func(height uint64, _ time.Time) bool { return height <= s.tip || h.until <= s.tip }
	maps.DeleteFunc(h.wanted, isPast)
	maps.DeleteFunc(h.begun, isPast)
	maps.DeleteFunc(h.swapped, func(height uint64, _ bool) bool { return height <= s.tip })
	return h.until > s.tip
}

// pays reports whether sharing is worth going on with. It rests on the word of peers, who may be just fast enough to
// be kept, so it is judged by its result alone. If a trial of it has gained too little on the
// chain, the node fetches by itself, for as long as that is faster. On a slow link it will not be.
func (h *Sharer) pays() bool {
	s := h.syncer
	if s.tip >= s.target.height || !h.alone && h.until <= s.tip {
		h.trial, h.alone = stint{}, false
		return true
	}
	risen, over := h.trial.ends(&s.clock, s.tip, timing.SyncTrial)
	switch {
	case !over:
	case h.alone:
		h.alone = risen > h.toBeat
	case !outruns(s.charter, risen, timing.SyncTrial):
		h.alone, h.toBeat = true, risen
		for _, r := range s.pipeline.requests {
			r.overdue = r.overdue || r.shared
		}
	}
	return !h.alone
}

// isWithinReach reports whether a peer has come far enough to announce blocks that this node lacks.
func (h *Sharer) isWithinReach(p *peer) bool { return p.claim+maxAnnounced > h.syncer.tip }

// request asks for the missing blocks one by one. It looks a little beyond the target, because the chain goes on meanwhile.
func (h *Sharer) request() {
	s := h.syncer
	covered, _ := s.pipeline.covered(forBlocks, s.tip)
	isCovered := func(height uint64) bool {
		return slices.ContainsFunc(covered, func(c span) bool { return c.has(height) })
	}
	var missing []uint64
	for height := s.tip + 1; height <= min(s.target.height+overshoot, s.tip+maxAnnounced); height++ {
		if !isCovered(height) || h.isOnlyCrossing(height) || h.isInLine(height) {
			missing = append(missing, height)
		}
	}
	h.cross(slices.DeleteFunc(h.swap(missing), isCovered))
}

// isOnlyCrossing reports whether a height is awaited from other regions alone. If a
// peer nearby gets it first, it is asked too, since a lossy link may take seconds more.
func (h *Sharer) isOnlyCrossing(height uint64) bool {
	l := &h.syncer.pipeline
	return !slices.ContainsFunc(l.chunks, func(c chunk) bool { return c.has(height) }) &&
		!slices.ContainsFunc(l.requests, func(r *request) bool { return r.has(height) && (r.answered || !r.overdue && !r.peer.isFar()) })
}

// isInLine reports whether a validator waits for nothing nearby but its next block, and has done so for a while. A block that
// was stuck abroad is asked of its first holder by the whole region at once. So one of those that have been served is asked too.
func (h *Sharer) isInLine(height uint64) bool {
	s := h.syncer
	if h.isFollower || height != s.tip+1 || slices.ContainsFunc(s.pipeline.chunks, func(c chunk) bool { return c.has(height) }) {
		return false
	}
	near := slices.DeleteFunc(slices.Clone(s.pipeline.requests), func(r *request) bool { return !r.shared || r.peer.isFar() || r.last <= s.tip })
	return len(near) > 0 && len(near) < mostInLine &&
		!slices.ContainsFunc(near, func(r *request) bool {
			return r.answered || !r.has(height) || !s.clock.due(r.sent.Add(2*timing.AnnounceEvery))
		})
}

// window returns how many bytes may be held. A validator has more peers to keep busy than a follower, and more memory.
func (h *Sharer) window() int {
	if h.isFollower {
		return windowBytes
	}
	return windowBytes * 3 / 2
}

// lookahead returns the height up to which blocks of the usual size fill the window.
func (h *Sharer) lookahead() uint64 { return h.syncer.tip + uint64(h.window()/h.blockBytes) }

// mostUnderWay returns how many blocks may be asked for at once. If all turn out to be full, they take twice windowBytes.
func (h *Sharer) mostUnderWay() int {
	return max(2*windowBytes/h.syncer.charter.MaxBlockBytes(), peerDepth)
}

// swap asks each peer of this region that is free for the lowest missing block that it has. It returns the heights for which
// it relies on none. A peer that has lately declined may have been busy, so it still gets first requests.
// It gets a second request for a height only if none is relied on, or liars could pass that height around among themselves.
func (h *Sharer) swap(missing []uint64) (abroad []uint64) {
	s := h.syncer
	asked, held := len(s.pipeline.underWay(forBlocks, s.tip)), 0
	for _, c := range s.pipeline.chunks {
		held += c.bytes
	}
	isReady := func(p *peer) bool { return !p.isFar() && s.mayHoldNext(p) && s.clock.due(p.restingUntil) }
	near := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return !isReady(p) })
	if h.isFollower && held < h.window() {
		for _, height := range h.askForRare(missing, near, h.mostUnderWay()-asked) {
			asked, missing = asked+1, slices.DeleteFunc(missing, func(other uint64) bool { return other == height })
		}
	}
	for _, height := range missing {
		room := height == s.tip+1 || height <= h.lookahead() && held < h.window() && asked < h.mostUnderWay()
		isTrusted := func(p *peer) bool { return h.trusts(p, height) }
		relies := slices.ContainsFunc(near, isTrusted)
		mayAsk := func(p *peer) bool {
			return isReady(p) && p.has(height) && (isTrusted(p) || !relies || !h.swapped[height] && !p.benched(s.clock.now))
		}
		if room && h.askOne(height, mayAsk) {
			asked, h.swapped[height] = asked+1, true
		}
		if !relies {
			abroad = append(abroad, height)
		}
	}
	return abroad
}

func (h *Sharer) trusts(p *peer, height uint64) bool {
	now := h.syncer.clock.now
	return p.has(height) && !p.benched(now) && !now.Before(p.doubtedUntil)
}

// askForRare has a follower ask each free validator for a block, drawn by lot, that no follower nearby has. It returns their heights.
// If all asked for the lowest, they would have nothing to swap, and the region would go at the pace of one validator's uplink.
func (h *Sharer) askForRare(missing []uint64, near []*peer, most int) (asked []uint64) {
	s := h.syncer
	for _, v := range near {
		if !v.isValidator || s.pipeline.load(v) > 0 || len(asked) >= most {
			continue
		}
		rare := slices.DeleteFunc(slices.Clone(missing), func(height uint64) bool {
			return height > h.lookahead() || h.swapped[height] || !h.trusts(v, height) ||
				slices.ContainsFunc(near, func(p *peer) bool { return !p.isValidator && p.has(height) && !p.benched(s.clock.now) })
		})
		if len(rare) == 0 {
			continue
		}
		if height := rare[s.Chooser.Rand.IntN(len(rare))]; h.askOne(height, func(p *peer) bool { return p == v }) {
			asked, h.swapped[height] = append(asked, height), true
		}
	}
	return asked
}

// cross asks other regions for those of some heights that are this validator's to fetch, and then for those that have not come in time.
func (h *Sharer) cross(heights []uint64) {
	s := h.syncer
	wanted, depth := h.wanted, min(crossingDepth, h.mostUnderWay())
	place, members := h.place()
	waited := func(since time.Time, turns uint64) bool {
		return !since.IsZero() && s.clock.due(since.Add(time.Duration(turns)*max(timing.ShareWait, s.pipeline.patience())))
	}
	isLate := func(height, turn uint64) bool { return waited(wanted[height], turn) }
	horizon := max(h.lookahead(), s.tip+uint64(depth)*members) // up to where each fetches its own heights
	var own, late []uint64
	for _, height := range heights {
		if height <= min(h.lookahead(), s.target.height) && wanted[height].IsZero() {
			wanted[height] = s.clock.now
		}
		distance := (place + members - height%members) % members
		turn := min(distance, lastTurn)
		if height == s.tip+1 && distance <= members/helperShare {
			turn = min(distance, 1)
		}
		if h.isFollower && members > 1 {
			turn = lastTurn
		}
		// A block that is stuck on a lossy link gets its second try before the window has come to wait for it.
		if turn == 1 && height <= min(horizon, s.target.height) && h.begun[height].IsZero() {
			h.begun[height] = s.clock.now
		}
		if turn == 0 && height <= horizon {
			own = append(own, height)
		} else if isLate(height, turn) || waited(h.begun[height], lastTurn) {
			late = append(late, height)
		}
	}
	crossing := h.crossing()
	for _, height := range slices.Concat(own, late) {
		// In the end the next block is asked of anybody, since a peer may have more than it has said.
		anybody := height == s.tip+1 && isLate(height, lastTurn)
		if crossing < depth && h.askOne(height, func(p *peer) bool { return (p.isFar() || anybody) && s.clock.due(p.restingUntil) }) {
			crossing++
		}
	}
}

// askOne asks for a single block, if a candidate has no other request to answer.
//
// A follower may have a second one waiting at a validator that has caught up. One that has been left behind
// may be served by its upstream alone, whose link would otherwise be idle between the replies.
func (h *Sharer) askOne(height uint64, candidate func(*peer) bool) bool {
	s := h.syncer
	p := s.Chooser.byWord(height, 1, (*peer).has, func(p *peer) bool { return candidate(p) && s.mayHoldNext(p) })
	if p == nil && h.isFollower {
		p = s.Chooser.byWord(height, 2, (*peer).has, func(p *peer) bool {
			return candidate(p) && s.mayHoldNext(p) && p.isValidator && !p.isFar() && p.claim+1 >= s.target.height && h.trusts(p, height)
		})
	}
	if p != nil {
		s.send(p, forBlocks, span{height, height}, timing.SyncTimeout).shared = true
	}
	return p != nil
}

// place returns how many of the nodes that take turns come before this one, and how many they are with it.
// Validators must agree on that, so only a follower leaves out the partners that have disappointed it.
func (h *Sharer) place() (before, members uint64) {
	for _, p := range h.partners {
		if h.isWithinReach(p.peer) && !(h.isFollower && p.benched(h.syncer.clock.now)) {
			if members++; p.before {
				before++
			}
		}
	}
	return before, members + 1
}

// crossing counts the requests that may still be taking a link between regions. To
// ask again for all that is overdue would only add to the bytes on links that are slow.
func (h *Sharer) crossing() (n int) {
	for _, r := range h.syncer.pipeline.requests {
		if r.shared && r.peer.isFar() && !r.answered && !h.syncer.clock.due(r.sent.Add(timing.ShareLinger)) {
			n++
		}
	}
	return n
}

package attest

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

// A page is left as it is once every peer has answered for it, or else after so many ticks that have brought a block. What is still missing then waits for a client to ask.
// It always takes several answers, since one does not name its page.
const answersPerPage, ticksPerPage = 3, 32

// sweeper goes once through the window, from its oldest block, and then trails the recent ones.
type sweeper struct {
	next           uint64  // the first height of the page at hand
	answers, ticks int     // for it
	answered       []*peer // likewise
	isThrough      bool    // It has reached the recent blocks since the node last synced.
	isSettled      bool    // It has not gone back since, and has written what it copied.
	twins          []*twin
	tip            uint64 // at the last tick
	enoughAt       uint64 // the tip since which it has been asked for enough, or zero
	turn           int    // among the peers
	// asked has the first height of the page that each peer owes.
	asked map[*peer]uint64
}

func (a *Attester) sweep() {
	s := &a.sweeper
	if a.standing.Syncing {
		s.isThrough, s.isSettled = false, false
		return
	}
	if tip := a.Blocks.Bounds().Tip.Height; tip != s.tip {
		s.tip, s.ticks = tip, s.ticks+1
	}
	const pagesPerTick = 4
	budget := checksPerTick
	for range pagesPerTick {
		s.next = max(s.next, a.Blocks.Bounds().Oldest(), 1)
		for ch := a.Genesis.CharterAt(s.next); !ch.Attests(); s.next = ch.From {
			if ch = ch.Successor(); ch == nil {
				a.endSweep()
				return
			}
		}
		end := min(s.next+wire.PageOfAttestations, a.firstRecent())
		if end <= s.next {
			a.endSweep()
			return
		}
		if held, isDone := a.countHeld(s.next, end, &budget); !isDone {
			return
		} else if held < end-s.next {
			if !a.hasAskedEnough() {
				a.askPage(s.next)
				return
			}
			s.leaveIncomplete()
		}
		if s.turnTo(end); end == a.firstRecent() {
			a.endSweep()
		}
	}
}

func (s *sweeper) turnTo(page uint64) {
	s.next, s.answers, s.ticks, s.answered, s.enoughAt = page, 0, 0, nil, 0
}

// hasAskedEnough is not content with the first few answers, which may all be those of other new nodes.
// The chain must also have gone on since, or those may be all that are in reach.
func (a *Attester) hasAskedEnough() bool {
	s := &a.sweeper
	owesAnswer := func(p *peer) bool { return !p.hasLied && !slices.Contains(s.answered, p) }
	if s.answers < answersPerPage || slices.ContainsFunc(a.peers, owesAnswer) && s.ticks < max(ticksPerPage, len(a.peers)) {
		s.enoughAt = 0
		return false
	}
	s.enoughAt = cmp.Or(s.enoughAt, s.tip)
	return s.tip > s.enoughAt+1
}

// isYetToCopy reports whether a page that this node lacks says nothing of what its peers have.
func (s *sweeper) isYetToCopy(from uint64) bool { return !s.isThrough && from > s.next }

func (a *Attester) askPage(from uint64) {
	s := &a.sweeper
	if s.asked == nil {
		s.asked = map[*peer]uint64{}
	}
	s.turn++
	if p := a.anyPeer(0, s.turn); p != nil && !p.hasLied {
		s.asked[p] = from
		a.send(&wire.AttestationQuery{Need: wire.NeedPage, Height: from}, p)
	}
}

// onPage fills empty slots with a peer's word, except at a keeper. Verifying a whole window would take an hour, and most of it is never read.
func (a *Attester) onPage(p *peer, page []chain.Attestation) {
	from, isAsked := a.sweeper.asked[p]
	if !isAsked {
		return
	}
	if delete(a.sweeper.asked, p); from == a.sweeper.next {
		a.sweeper.answers, a.sweeper.answered = a.sweeper.answers+1, including(a.sweeper.answered, p)
	}
	isHeld := map[uint64]bool{}
	for _, e := range a.read(from, wire.PageOfAttestations) {
		isHeld[e.Height] = true
	}
	for _, copied := range page {
		if h := copied.Height; h-from < wire.PageOfAttestations && h <= a.tip && !isHeld[h] {
			isHeld[h] = true
			e, isFalse := attestdir.Entry{Attestation: copied}, false
			if a.IsKeeper {
				e, isFalse = a.check(copied)
			}
			if !isFalse {
				a.warn("cannot store an attestation", a.Slots.Put(e))
			}
		}
	}
	a.secureOrWarn(from)
}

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

// sweeper goes once through some heights, from the oldest.
type sweeper struct {
	next           uint64  // the first height of the page at hand
	answers, ticks int     // for it
	answered       []*peer // likewise
	resumesAt      uint64  // the lowest height from next on that any of them may have
	isThrough      bool    // It has reached its end since the node last synced.
	isSettled      bool    // It has not gone back since, and has written what it copied.
	twins          []*twin
	tip            uint64 // at its last turn
	enoughAt       uint64 // the tip since which it has been asked for enough, or zero
}

// pager asks for one page at a time, since an answer does not name its page.
type pager struct {
	// sweeper has the chain's window, and then trails the recent blocks. It goes first, since peers prune those attestations.
	sweeper sweeper
	// older has what a keeper keeps below that.
	older    sweeper
	olderEnd uint64
	isSplit  bool // Those heights have been divided since the node last synced.
	turn     int  // among the peers
	debt     debt
	// pagesOwed has the first height of the page that each peer owes.
	pagesOwed map[*peer]uint64
}

func (p *pager) sweepers() []*sweeper { return []*sweeper{&p.sweeper, &p.older} }

func (a *Attester) sweep() {
	if a.standing.Syncing {
		a.isSplit = false
		for _, s := range a.sweepers() {
			s.isThrough, s.isSettled = false, false
		}
		return
	}
	if !a.isSplit && a.IsKeeper {
		a.olderEnd = min(a.windowStart(), a.firstRecent())
		if a.isSplit = true; a.olderEnd > a.sweeper.next {
			a.sweeper.turnTo(a.olderEnd)
		}
	}
	budget := checksPerTick
	if a.sweepTo(&a.sweeper, a.firstRecent(), &budget) {
		a.settleDebt()
		a.sweepTo(&a.older, a.olderEnd, &budget)
	}
}

// sweepTo does a tick's work below a height, and reports whether it has come to that.
func (a *Attester) sweepTo(s *sweeper, limit uint64, budget *int) (isAtEnd bool) {
	if tip := a.Blocks.Bounds().Tip.Height; tip != s.tip {
		s.tip, s.ticks = tip, s.ticks+1
	}
	const pagesPerTick = 4
	for range pagesPerTick {
		s.next = max(s.next, a.Blocks.Bounds().Oldest(), 1)
		for ch := a.Genesis.CharterAt(s.next); !ch.Attests(); s.next = ch.From {
			if ch = ch.Successor(); ch == nil {
				a.endSweep(s)
				return true
			}
		}
		end := min(s.next+wire.PageOfAttestations, limit)
		if end <= s.next {
			a.endSweep(s)
			return true
		}
		if held, isDone := a.countHeld(s.next, end, budget); !isDone {
			return false
		} else if held < end-s.next {
			if !a.hasAskedEnough(s) {
				a.askPage(s.next)
				return false
			}
			s.leaveIncomplete()
			if held == 0 {
				end = min(max(end, a.endOfBlank(s)), limit)
			}
		}
		if s.turnTo(end); end == limit {
			a.endSweep(s)
		}
	}
	return s.next >= limit
}

// endOfBlank returns the first height from the page at hand on that this node or a peer may have. A long past without attestations then takes no longer than a page.
func (a *Attester) endOfBlank(s *sweeper) uint64 {
	if slices.ContainsFunc(a.peers, s.awaits) {
		return s.next
	} else if own, found := a.Slots.First(s.next); found {
		return min(s.resumesAt, own.Height)
	}
	return s.resumesAt
}

func (s *sweeper) awaits(p *peer) bool { return !p.hasLied && !slices.Contains(s.answered, p) }

func (s *sweeper) turnTo(page uint64) {
	s.next, s.answers, s.ticks, s.answered, s.enoughAt = page, 0, 0, nil, 0
}

// hasAskedEnough is not content with the first few answers, which may all be those of other new nodes.
// The chain must also have gone on since, or those may be all that are in reach.
func (a *Attester) hasAskedEnough(s *sweeper) bool {
	if s.answers < answersPerPage || slices.ContainsFunc(a.peers, s.awaits) && s.ticks < max(ticksPerPage, len(a.peers)) {
		s.enoughAt = 0
		return false
	}
	s.enoughAt = cmp.Or(s.enoughAt, s.tip)
	return s.tip > s.enoughAt+1
}

// isYetToCopy reports whether a page that this node lacks says nothing of what its peers have.
func (p *pager) isYetToCopy(from uint64) bool {
	isAhead := func(s sweeper) bool { return !s.isThrough && from > s.next }
	return isAhead(p.sweeper) || from < p.olderEnd && isAhead(p.older)
}

func (a *Attester) askPage(from uint64) {
	if a.pagesOwed == nil {
		a.pagesOwed = map[*peer]uint64{}
	}
	a.turn++
	if p := a.anyPeer(0, a.turn); p != nil && !p.hasLied {
		a.pagesOwed[p] = from
		a.send(&wire.AttestationQuery{Need: wire.NeedPage, Height: from}, p)
	}
}

// onPage fills empty slots with a peer's word, except at a keeper. Verifying a whole window would take an hour, and most of it is never read.
func (a *Attester) onPage(p *peer, page []chain.Attestation) {
	from, isAsked := a.pagesOwed[p]
	if !isAsked {
		return
	}
	delete(a.pagesOwed, p)
	for _, s := range a.sweepers() {
		if from == s.next {
			first := from
			if len(page) == 1 {
				first = page[0].Height
			}
			if s.answers == 0 || first < s.resumesAt {
				s.resumesAt = first
			}
			s.answers, s.answered = s.answers+1, including(s.answered, p)
		}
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

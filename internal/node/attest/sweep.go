package attest

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/attestdir"
)

// A page is left as it is once so many peers have answered for it. What is still missing then waits for a client to ask.
const answersPerPage = 3

// sweeper goes once through the window, from its oldest block, and then trails the recent ones.
type sweeper struct {
	next    uint64 // the first height of the page at hand
	answers int    // for it
	turn    int    // among the peers
	// asked has the first height of the page that each peer owes.
	asked map[*peer]uint64
}

func (a *Attester) sweep() {
	s := &a.sweeper
	if a.standing.Syncing {
		return
	}
	const pagesPerTick = 4
	for range pagesPerTick {
		s.next = max(s.next, a.Blocks.Bounds().Oldest(), 1)
		for ch := a.Genesis.CharterAt(s.next); !ch.Attests(); s.next = ch.From {
			if ch = ch.Successor(); ch == nil {
				return
			}
		}
		end := min(s.next+wire.PageOfAttestations, a.firstRecent())
		if end <= s.next {
			return
		}
		if s.answers < answersPerPage && uint64(len(a.read(s.next, end-s.next))) < end-s.next {
			a.askPage(s.next)
			return
		}
		s.next, s.answers = end, 0
	}
}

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

// onPage fills empty slots with a peer's word. Verifying a whole window would take an hour, and most of it is never read.
func (a *Attester) onPage(p *peer, page []chain.Attestation) {
	from, isAsked := a.sweeper.asked[p]
	if !isAsked {
		return
	}
	if delete(a.sweeper.asked, p); from == a.sweeper.next {
		a.sweeper.answers++
	}
	isHeld := map[uint64]bool{}
	for _, e := range a.read(from, wire.PageOfAttestations) {
		isHeld[e.Height] = true
	}
	for _, copied := range page {
		if h := copied.Height; h-from < wire.PageOfAttestations && h <= a.tip && !isHeld[h] {
			isHeld[h] = true
			a.warn("cannot store an attestation", a.Slots.Put(attestdir.Entry{Attestation: copied}))
		}
	}
	a.secureOrWarn(from)
}

package p2p

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func from(t *testing.T, s *stage, address string) *place {
	site, host := originOf(netip.MustParseAddr(address))
	return s.enter(t.Context(), site, host)
}

func (p *place) hadTurn() bool { return p.leaf.held > p.leaf.waiting }

func TestAFullStageEvictsFromTheHeaviestPrefix(t *testing.T) {
	for name, c := range map[string]struct {
		member   string
		stranger func(i byte) netip.Addr
	}{
		"one address":        {"10.0.0.1", func(byte) netip.Addr { return netip.MustParseAddr("::ffff:10.0.0.2") }},
		"a whole /24":        {"10.0.0.1", func(i byte) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 1, i}) }},
		"64 sites":           {"::ffff:10.0.0.1", func(i byte) netip.Addr { return netip.AddrFrom4([4]byte{11, i % 64, 0, i}) }},
		"a /64 in its site":  {"2000::1", func(i byte) netip.Addr { return netip.AddrFrom16([16]byte{0x20, 7: 1, 15: i}) }},
		"every /64 of a /48": {"2000::1", func(i byte) netip.Addr { return netip.AddrFrom16([16]byte{0x20, 5: 1, 7: i}) }},
	} {
		s := newStage(65)
		member := from(t, s, c.member)
		for i := range 2000 {
			from(t, s, c.stranger(byte(i)).String())
		}
		if member.ctx.Err() != nil || s.root.held != s.size {
			t.Errorf("%s: the member's place ended with %v, and %d are held", name, context.Cause(member.ctx), s.root.held)
		}
	}
}

func TestWithinOneAddressTheOldestIsEvicted(t *testing.T) {
	s := newStage(2)
	first, second, third := s.enter(t.Context(), "nat"), s.enter(t.Context(), "nat"), s.enter(t.Context(), "nat")
	if first.ctx.Err() == nil || second.ctx.Err() != nil || third.ctx.Err() != nil {
		t.Error("another than the oldest was evicted")
	}
	for _, p := range []*place{first, second, third} {
		p.leave()
	}
	if s.root.held != 0 || s.root.waiting != 0 || len(s.root.children) != 0 || len(s.tallies) != 0 {
		t.Errorf("the empty stage has %+v", s.root)
	}
}

func TestACrowdOfEqualsDoesNotUndoWorkThatHasBegun(t *testing.T) {
	s := newStage(8)
	begun := s.enter(t.Context(), -1)
	s.giveTurn()
	for key := range 100 {
		s.enter(t.Context(), key)
	}
	if begun.ctx.Err() != nil {
		t.Error("the handshake under way was evicted")
	}
}

func TestTurnsGoRoundTheGroupsAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(1000)
		for range 999 {
			s.enter(t.Context(), "hog")
		}
		member := s.enter(t.Context(), "member")
		s.giveTurn()
		if s.giveTurn(); !member.hadTurn() {
			t.Error("the hog had two turns before the member had one")
		}
		go s.giveTurns(t.Context(), 10*time.Millisecond)
		time.Sleep(time.Second - burstTime - time.Millisecond)
		s.mu.Lock()
		defer s.mu.Unlock()
		if turns := 998 - s.root.waiting; turns != 100 {
			t.Errorf("there were %d turns, want 100", turns)
		}
	})
}

func TestATurnThatIsDueWaitsForNoOtherGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(1000)
		starved, stop := context.WithCancel(t.Context())
		stop()
		s.giveTurns(starved, burstTime/10)
		for i := range 20 {
			if got, want := s.enter(t.Context(), "nat").hadTurn(), i <= 10; got != want {
				t.Errorf("place %d has had its turn: %v", i, got)
			}
		}
	})
}

// Somebody who has collected the knocks of many members replays them all, and lets each handshake hang.
func TestReplaysOfManyKnocksFromFewSitesKeepNobodyOut(t *testing.T) {
	for _, sites := range []int{1, 4} {
		const size = 128
		s := newStage(size)
		for i := range size {
			s.enter(t.Context(), i/sites, fmt.Sprint("site ", i%sites))
			s.giveTurn()
		}
		for name, key := range map[string]int{"whose knock is replayed": 7, "whose knock is not": -1} {
			if member := s.enter(t.Context(), key, name); member.ctx.Err() != nil {
				t.Errorf("replays from %d sites keep out a member %s", sites, name)
			}
		}
	}
}

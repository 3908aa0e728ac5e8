package catchup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// stringAlong runs a script until it has a height, or for so long at most. Peers whose names begin
// with "liar" answer each request with nothing after some time, and the others answer at once.
func (s *script) stringAlong(height uint64, delay, longest time.Duration) {
	s.t.Helper()
	const tick = 50 * time.Millisecond
	sent := map[string]time.Time{}
	for began := s.now; s.anchor.Height < height; {
		if s.now.Sub(began) > longest {
			s.t.Fatalf("after %s it is at height %d", longest, s.anchor.Height)
		}
		for request := range strings.FieldsSeq(s.step(tick)) {
			sent[request] = s.now
		}
		for request, at := range sent {
			isLiar := strings.HasPrefix(request, "liar")
			if isLiar && s.now.Sub(at) < delay {
				continue
			}
			delete(sent, request)
			checked := s.arrive(request, func(r *wire.SyncReply) {
				if isLiar {
					r.Blocks, r.Height = nil, s.byKey[s.open[request].To].claim
				}
			})
			if checked != nil {
				checked()
			}
		}
	}
}

func TestAPeerThatAnnouncesBlocksAndSendsNoneDoesNotStopSync(t *testing.T) {
	s := newScript(t, tiny)
	s.Sharer.blockBytes = 100 // Such blocks are not shared.
	s.peer("liar", 0)
	s.peer("honest", 12)
	s.holds("liar", 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
	s.certify(12)
	s.stringAlong(12, 0, time.Second)
}

func TestLiarsOfTheRegionCannotPassASharedBlockAroundForEver(t *testing.T) {
	for _, delay := range []time.Duration{prompt * 9 / 10, timing.SyncTimeout * 9 / 10} {
		for _, honestIsNear := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, " near ", honestIsNear), func(t *testing.T) {
				s := returning(t, false)
				for i := range 8 {
					s.AddPeer(s.peer(fmt.Sprint("liar", i), 12).key(), 0)
				}
				if honestIsNear {
					s.AddPeer(s.peer("honest", 12).key(), 1)
				}
				s.stringAlong(12, delay, 15*time.Second)
			})
		}
	}
}

func TestHeadersAreNotAskedOfAPeerThatOnlyHoldsTheirBlocks(t *testing.T) {
	s := prunedScript(t)
	s.asks(0, "a:h59-78 a:h39-58")
	s.AddPeer(s.peer("b", 0).key(), 0)
	s.holds("b", 38)
	s.answer("a:h39-58")
	s.asks(0, "a:h11-38")
}

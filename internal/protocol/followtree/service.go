package followtree

import (
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// maxMisses is how many blocks in a row an upstream may leave us to fetch.
const maxMisses = 2

// service is how well our upstreams, the present one and those before, have fed us.
type service struct {
	joinedAt  time.Time // when the latest accepted us
	fedAt     time.Time // when a block last came from one
	fetchedAt time.Time // when the latest block was fetched; zero if it was fed
	excusedAt time.Time
	misses    int // blocks fetched in a row, without excuse

	starvedAt time.Time // when we last left a live upstream for its misses
	duped     bool      // That one said it was fed and never fed us, which is hardly a lost packet.
}

// begin starts with a new upstream, which cannot send the whole of the stream under way.
func (s *service) begin(now time.Time) {
	s.joinedAt = now
	s.excuse(now)
	if s.starving() {
		s.misses = maxMisses - 1 // It must bring the first block that is not excused.
	}
}

func (s *service) excuse(now time.Time) { s.misses, s.excusedAt = 0, now }

func (s *service) noteBlock(fed bool, now time.Time) {
	if fed {
		s.misses, s.fetchedAt, s.fedAt = 0, time.Time{}, now
		return
	}
	s.fetchedAt = now
	if now.Sub(s.excusedAt) > timing.ExcuseFor {
		s.misses++
	}
}

func (s *service) noteStarvedBy(upstream *link, now time.Time) {
	s.starvedAt, s.duped = now, upstream.claimsFed() && !s.fedAt.After(s.joinedAt)
}

// starving reports whether an upstream has starved us, and none has fed us since.
func (s *service) starving() bool { return s.starvedAt.After(s.fedAt) }

package blobs

import (
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// Charge counts against the budget an answer that a coming proposer has had at once.
func (s *Server) Charge(asker, bytes int) {
	charter, now := s.env.Charter, s.env.Now()
	s.budget.Charge(now, time.Duration(float64(charter.BlockInterval.Duration)*float64(bytes)/float64(servedBlocks*charter.MaxBlockBytes())))
	s.turns.Charge(now, asker, float64(bytes), timing.UsageHalfLife)
}

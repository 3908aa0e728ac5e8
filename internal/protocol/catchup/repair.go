package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/protocol/timing"
)

// repair is a committed block to fetch again. Repairs go round the peers by
// themselves and bench nobody, so a block that is lost everywhere cannot slow
// down the fetching of new ones.
type repair struct {
	height   uint64
	attempts int
	retryAt  time.Time
}

// Repair asks for a committed block whose bytes are damaged to be fetched again.
func (s *Syncer) Repair(height uint64) {
	known := slices.ContainsFunc(s.repairs, func(r repair) bool { return r.height == height })
	if height > 0 && !known && len(s.repairs) < maxRepairs {
		s.repairs, s.changed = append(s.repairs, repair{height: height}), true
	}
}

func (s *Syncer) requestRepairs() {
	if len(s.peers) == 0 {
		return
	}
	for busy := len(s.pipeline.underWay(forRepair, s.tip)); busy < repairDepth; {
		i := slices.IndexFunc(s.repairs, func(r repair) bool { return s.clock.due(r.retryAt) })
		if i < 0 {
			return
		}
		r := s.repairs[i]
		s.repairs = slices.Delete(s.repairs, i, i+1)
		holders := slices.DeleteFunc(slices.Clone(s.peers), func(p *peer) bool { return p.pruned >= r.height })
		if len(holders) == 0 {
			continue // It has expired, and nobody kept it.
		}
		s.send(holders[r.attempts%len(holders)], forRepair, span{r.height, r.height}, timing.SyncTimeout)
		r.retryAt = s.clock.now.Add(min(timing.SyncHedge*time.Duration(r.attempts+1), timing.SyncTimeout))
		r.attempts++
		s.repairs = append(s.repairs, r)
		s.clock.wakeAt(r.retryAt)
		busy++
	}
}

func (s *Syncer) receiveRepair(reply Checked) {
	i := slices.IndexFunc(s.repairs, func(r repair) bool { return r.height == reply.first })
	if i >= 0 {
		s.repairs = slices.Delete(s.repairs, i, i+1)
		s.out.Repairs = append(s.out.Repairs, reply.blocks...)
	}
}

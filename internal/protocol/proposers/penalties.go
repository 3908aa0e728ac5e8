package proposers

import (
	"cmp"
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// missPoints is what the misses of one span cost a validator. Each span forgives one point, and a validator with
// more points than this is last. So a first miss is over after a span, and yet however a liar spaces its misses,
// it has them in only one of so many spans. One fault can cost several turns, which is why a span counts once.
const missPoints = 64

// Penalties returns what the header after the last one added must carry. The first of each span sums up
// the span before, so that no node need read further back. The others carry none.
func (s *Schedule) Penalties() chain.Penalties {
	span := s.missedSpan()
	if len(s.recent) == 0 || (s.recent[len(s.recent)-1].height+1)%uint64(span) != 0 {
		return ""
	}
	last := s.recent[max(0, len(s.recent)-span):]
	points := last[0].penalties.Points()
	for validator := range points {
		points[validator]--
	}
	var missed chain.Set
	for _, rep := range last {
		missed.Join(rep.missed)
	}
	for validator := range missed.All() {
		points[validator] += missPoints
	}
	return chain.NewPenalties(points)
}

// repeaters returns the validators that have more points than one miss costs, those with the most first.
func repeaters(p chain.Penalties) []int {
	points := p.Points()
	maps.DeleteFunc(points, func(_, points int) bool { return points <= missPoints })
	return slices.SortedFunc(maps.Keys(points), func(a, b int) int { return cmp.Or(points[b]-points[a], a-b) })
}

package order

import (
	"cmp"
	"slices"
	"time"
)

// Recent is what the last few heights were like.
type Recent struct {
	// IsBusy means that there is a backlog, or that the blocks of a chain that seals at once have had half a turn each.
	IsBusy bool
	// Pace is how long each has taken. It leaves out the longest, which may have been an outage.
	Pace time.Duration
}

// Recent returns that as of the last block.
func (s *Shares) Recent() Recent {
	spans := s.capacity.proof.spans
	slices.SortFunc(spans[:], func(a, b span) int { return cmp.Compare(a.took, b.took) })
	return Recent{
		IsBusy: s.HasBacklog() || SealsAtOnce(s.charter) && meanOf(spans[:]).bytes >= s.CapacityIn(0)/2,
		Pace:   meanOf(spans[:len(spans)-1]).took,
	}
}

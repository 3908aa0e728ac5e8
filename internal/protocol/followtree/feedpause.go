package followtree

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// feedPause is a time in which a follower does without an upstream. While it is behind it cannot use
// the newest blocks, and on a tight link they take the room that it needs to catch up.
type feedPause struct {
	on           bool
	distrusts    limit.Backoff
	nextDistrust time.Time
}

// Pace is told before each step whether the follower is behind and gains too little on the chain.
// If so, it pauses its feed until most of its gateways are no further than it is.
//
// The gateways may be what is slow, so they are replaced in turn. That happens ever
// more seldom, since its own link may be, and each change loses a reply that is under way.
func (s *Seeker) Pace(crawls bool, tip uint64, now time.Time) {
	switch f := &s.feedPause; {
	case crawls:
		s.leave(s.upstream)
		s.leave(s.asking.to)
		s.unfedSince = now
		if f.on = true; now.After(f.nextDistrust) {
			s.links.roamed, f.nextDistrust = time.Time{}, now.Add(f.distrusts.Next(timing.RoamEvery, timing.GatewayDisfavour))
			s.Distrust(now)
		}
	case f.on:
		all := s.links.answering(now)
		if ahead := slices.DeleteFunc(slices.Clone(all), func(l *link) bool { return l.height <= tip }); 2*len(ahead) <= len(all) {
			*f = feedPause{}
		}
	}
}

package p2p

import (
	"time"

	"github.com/barge-chain/barge/internal/limit"
)

const (
	// In the long run a node fills only sustainedPercent of its uplink, and with posts only postsPercent.
	sustainedPercent, postsPercent = 84, 60
	// sprint is how far it may get ahead of either, so that a burst leaves at the link's speed.
	sprint = 100 * time.Millisecond
)

// sustained leaves room on the downlinks of a node's peers. Relays that all send at full speed fill those
// by themselves, so each post or fetch would overflow them, and a far connection needs seconds to get over that.
type sustained struct{ all, posts limit.Bucket }

// charge takes the time that some bytes of a class need on the link. Sync has limits of its own.
func (s *sustained) charge(now time.Time, c class, took time.Duration) {
	if c != passing && c != syncing {
		s.all.Charge(now, took*100/sustainedPercent)
	}
	if c == posting {
		s.posts.Charge(now, took*100/postsPercent)
	}
}

// postsWait returns how long a class must wait because it is that of posts.
func (s *sustained) postsWait(now time.Time, c class) time.Duration {
	if c != posting {
		return -sprint
	}
	return s.posts.Spent(now) - 3*sprint
}

package budget

import (
	"testing"

	"github.com/barge-chain/barge/internal/net/wire"
)

func TestAPeerThatHasRefusedToFeedIsHeldToItsBudget(t *testing.T) {
	s, key := newScene(), network.Validators[1].Key
	s.Proved(s.now, key)
	s.Sent(s.now, &wire.Follow{Feed: true}, 10, key)
	s.Decoded(s.now, key, &wire.FollowReply{Accepted: false})
	if s.takes(key, 10_000, fullBlob) {
		t.Error("over a gigabyte of its blobs is read without a wait")
	}
}

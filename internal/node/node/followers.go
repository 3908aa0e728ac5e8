package node

import (
	"context"
	"time"

	"github.com/barge-chain/barge/internal/protocol/validator"
	"github.com/barge-chain/barge/internal/storage/followerfile"
)

// rewriteFollowersAfter is the pause after a write of the list of followers has failed.
const rewriteFollowersAfter = 10 * time.Second

// openFollowers returns the record of the followers, and the task that writes it off the loop.
func (n *node) openFollowers() (*validator.FollowerRecord, func(context.Context) error) {
	read, written := n.home.Followers()
	list, err := read.Read(n.store.Bounds().Tip.Uptime)
	if err != nil {
		n.log.Warn("cannot read which followers this validator had, so after a reboot of nearly all validators the chain may wait for barge resume", "error", err.Error())
	}
	latest := make(chan []followerfile.Follower, 1)
	keep := func(list []followerfile.Follower) {
		select {
		case <-latest:
		default:
		}
		latest <- list // Only the loop sends.
	}
	if len(list) > 0 {
		keep(list) // A disk may be new, and its copies missing.
	}
	return &validator.FollowerRecord{List: list, Keep: keep}, func(ctx context.Context) error {
		n.writeFollowers(ctx, written, latest)
		return nil
	}
}

// writeFollowers repeats a write that has failed, as on a full disk, which must not stop the node.
func (n *node) writeFollowers(ctx context.Context, copies followerfile.Copies, latest <-chan []followerfile.Follower) {
	var list []followerfile.Follower
	var again <-chan time.Time
	for {
		select {
		case list = <-latest:
		case <-again:
		case <-ctx.Done():
			if len(latest) == 0 {
				return
			}
			list = <-latest
		}
		hadFailed, err := again != nil, copies.Write(list)
		if again = nil; err == nil {
			continue
		}
		if again = time.After(rewriteFollowersAfter); !hadFailed {
			n.log.Warn("cannot write every copy of the list of followers, so a backup may lack it", "error", err.Error())
		}
	}
}

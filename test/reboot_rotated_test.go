//go:build long

package test

import (
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/test/harness"
)

// The others remember a newcomer as a follower, by the key with which it joined.
func TestRebootedValidatorsAwaitNoKeyThatANewcomerHasRotatedAway(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(2, 1), quickly)
	a, newcomer := convene(t, n), n.Followers[0]
	n.WaitBlocks(3, n.All...)
	a.approve(a.propose(n.Validators[0], "--add", contactOf(newcomer)), n.Validators...)
	joined := n.WaitStatus(newcomer, "votes", isVoting).Key
	a.run(newcomer, "charter", "rotate", "--home", string(newcomer.Dir))
	n.WaitStatus(newcomer, "votes under another key", func(s client.Status) bool { return isVoting(s) && s.Key != joined })
	n.WaitBlocks(3, n.All...)

	n.Kill(n.All...)
	for _, p := range n.All {
		n.Must(p.Reboot())
	}
	n.Start(n.All...)
	n.WaitBlocks(3, n.All...)
}

package pool_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
)

func TestAJumpOfTheClocksDoesNotEndTheRetryWindow(t *testing.T) {
	bug := known.Open(t, 5018, "may take a second slot")
	n := chaintest.New(1)
	saved := n.Header(n.Anchor(), "a", chaintest.Blob([]byte("x")))
	next := n.Extend(saved.Anchor(), chain.Header{Time: saved.Time.Add(2 * time.Hour)})
	if !n.IsRepeat(next.Elapsed, saved.Elapsed) {
		bug.Errorf("one block and %s of uptime later, a repeat may take a second slot", next.Uptime-saved.Uptime)
	}
}

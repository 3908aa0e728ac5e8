package client

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
)

func TestATestimonyAgesWhileTheMachineIsSuspended(t *testing.T) {
	n := chaintest.New(4)
	for slept, isGood := range map[time.Duration]bool{-time.Hour: true, 0: true, 3 * time.Second: true, 15 * time.Second: false, 200 * 365 * 24 * time.Hour: false} {
		c, now := &calendar{changed: make(chan struct{})}, time.Now()
		c.take(testified{asOf: now, wall: now.Round(0).Add(-slept), block: n.Block(n.Anchor(), "a").Certified})
		block, changed := c.testifiedSince(time.Now().Add(-goodFor))
		if block.IsZero() == isGood {
			t.Errorf("after %v the testimony is good: %t", slept, !isGood)
		}
		if _, again := c.lacksTestimony(); again != changed {
			t.Errorf("a sleep of %v is counted twice", slept)
		}
	}
}

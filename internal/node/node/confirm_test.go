package node

import (
	"context"
	"testing"

	"github.com/barge-chain/barge/chain"
)

func TestARequestThatHasEndedLeavesNoNonceBehind(t *testing.T) {
	var n node
	n.confirming.gathering = &gathered{done: make(chan struct{})}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, ok := n.Testify(ended, chain.Hash{1}); ok || len(n.confirming.gathering.nonces) > 0 {
		t.Errorf("testified: %t, and %d nonces are kept", ok, len(n.confirming.gathering.nonces))
	}
}

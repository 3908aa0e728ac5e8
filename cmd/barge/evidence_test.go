package main

import (
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/node"
)

func TestAnEraClearsNoSignerOfAFork(t *testing.T) {
	n := chaintest.New(4)
	var fork node.Fork
	fork.Known.Commit = client.NewBlock(n.Genesis, n.Block(n.Anchor(), "a").Proof())
	n.Era = 5000
	fork.Other.Commit = client.NewBlock(n.Genesis, n.Block(n.Anchor(), "a", chaintest.Blob([]byte{1})).Proof())
	var out strings.Builder
	if err := checkFork(&out, n.Genesis, fork); err != nil || !strings.Contains(out.String(), "signed by v000, v001") || !strings.Contains(out.String(), "order 5000. Unless you gave") {
		t.Errorf("it says %q: %v", out.String(), err)
	}
}

package main

import (
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

// holdToChain is for a genesis that was taken from the nodes. It fails if any of them gave another in an earlier run, and notes it for those that have given it now.
// So a node can choose the chain only at its first use. Nothing is noted where a client keeps no [client.DefaultCheckpoints].
func holdToChain(g *chain.Genesis, nodes, givers []string) error {
	cache, err := os.UserCacheDir()
	if err != nil {
		return nil
	}
	noteOf := func(node string) (address, path string) {
		address, _ = client.Node{URL: node}.Address() // It has been checked.
		return address, filepath.Join(cache, "barge", url.QueryEscape(address)+".chain")
	}
	for _, node := range nodes {
		address, path := noteOf(node)
		if noted, err := os.ReadFile(path); err == nil && strings.TrimSpace(string(noted)) != g.Hash().String() {
			return usageErrorf("%s followed another chain before: name yours with --genesis ($BARGE_GENESIS), or if it has been launched anew, delete %s", address, path)
		}
	}
	for _, node := range givers {
		_, path := noteOf(node)
		if _, err := os.Stat(path); err != nil && client.DefaultCheckpoints(g, []string{node}) != nil {
			_ = writeOutput(path, []byte(g.Hash().String()+"\n")) // On a full or read-only disk, the next use is a first one too.
		}
	}
	return nil
}

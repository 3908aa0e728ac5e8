package main

import (
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// See bug 13424.
func TestEveryRegistryStaysBesideTheOperatorsKey(t *testing.T) {
	t.Chdir(t.TempDir())
	n := chaintest.New(1)
	first := n.SignRegistry(n.OperatorKey, n.FirstRegistry)
	givenUp := n.SignRegistry(n.OperatorKey, *first)
	rehearsed := n.SignRegistryWithSalt(n.OperatorKey, *first, [32]byte{1})
	keepRegistries(&cobra.Command{}, "key", n.Genesis, first, &n.FirstRegistry)
	keepRegistries(&cobra.Command{}, "key", n.Genesis, givenUp)
	keepRegistries(&cobra.Command{}, "key", n.Genesis, rehearsed)
	paths, _ := filepath.Glob("key.*.registry")
	kept := map[chain.Hash]bool{}
	for _, path := range paths {
		r, err := readSavedRegistry(path)
		if err != nil {
			t.Fatal(err)
		}
		kept[r.Hash()] = true
	}
	if len(kept) != 3 || !kept[first.Hash()] || !kept[givenUp.Hash()] || !kept[rehearsed.Hash()] {
		t.Errorf("it keeps %v", paths)
	}
}

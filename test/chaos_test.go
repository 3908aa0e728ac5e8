//go:build long

package test

import (
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

// One storm has every kind of fault. The command fails on a broken promise, an
// untested one, or a node that crashes or does not rejoin.
func TestChaos(t *testing.T) {
	for _, pace := range []string{"steady", "eager"} {
		t.Run(pace, func(t *testing.T) {
			dir := t.TempDir()
			for _, args := range [][]string{
				{"chaos", "--dir", dir, "--pace", pace, "--seed", "1", "--duration", "1s", "--gap", "1500ms", "--retention", "20s"},
				{"chaos", "check", "--network", filepath.Join(dir, "network.json"), filepath.Join(dir, "record.jsonl.gz")},
			} {
				if _, err := harness.Barge(t, args...); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

package shard_test

import (
	"fmt"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

// The codes are those of a full row among 4, 16, 49 and 120 validators. A third of the row's own fragments are missing.
func BenchmarkRow(b *testing.B) {
	var blobs []chain.Blob
	for i := range 16 {
		blobs = append(blobs, randomBlob(chain.MaxBlobSize-i))
	}
	row := chaintest.Row("a", blobs...)
	for _, code := range []shard.Code{{Needed: 2, Total: 3}, {Needed: 10, Total: 15}, {Needed: 32, Total: 48}, {Needed: 80, Total: 119}} {
		root, fragments := code.SplitRow(row)
		coding := shard.Coding{Code: code, Root: root, Size: row.Ref().Size}
		for name, work := range map[string]func(){
			"split":   func() { code.SplitRow(row) },
			"rebuild": func() { coding.Rebuild(fragments[(code.Needed+1)/3:][:code.Needed]) },
		} {
			b.Run(fmt.Sprintf("%s/%dof%d", name, code.Needed, code.Total), func(b *testing.B) {
				for b.SetBytes(int64(coding.Size)); b.Loop(); {
					work()
				}
			})
		}
	}
}

package test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// A block of 60 full blobs is larger than a sync reply, and than most limits that do not grow with the genesis.
func TestBlocksOfSixtyBlobsSurviveCrashesAndCatchingUp(t *testing.T) {
	const perBlock = 60
	n := harness.Start(t, func(o *devnet.Options) { o.MaxBlobs, o.BlockInterval = perBlock, time.Second })
	victims := devnet.Fleet{n.Validators[0], n.Followers[0]}
	load := n.FullLoad(harness.Without(n.All, victims...)...)
	load.WaitSaved(2 * perBlock)
	anyInstant(n)
	n.Kill(victims...)
	load.WaitSaved(5 * perBlock)
	n.Start(victims...)
	n.WaitReady(victims...)

	n.Kill(n.Validators[1]) // Now every block needs the one that caught up.
	n.WaitBlocks(2, victims...)
	saved := load.Stop()

	batch := make([][]byte, perBlock)
	for i := range batch {
		batch[i] = harness.RandomBytes(chain.MaxBlobSize)
	}
	n.Check(append(saved, n.Post(n.Followers[0], "whole-block", batch...)...), victims...)
}

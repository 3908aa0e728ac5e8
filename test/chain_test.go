package test

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// Each read is a single request made the moment the receipt is out, so a node
// that has yet to commit the block must wait for it rather than deny the blob.
func TestABlobPostedAtAFollowerIsReadAtEveryNode(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load := n.Load(n.All...)
	for _, size := range []int{1, 1000, chain.MaxBlobSize - 1, chain.MaxBlobSize} {
		data := harness.RandomBytes(size)
		receipt := n.Post(n.Followers[0], "demo", data)[0]
		for _, p := range slices.Backward(n.All) {
			if got := n.Read(p, receipt.Commitment); !bytes.Equal(got, data) {
				t.Errorf("%s returned other bytes for a blob of %d", p.Name, size)
			}
			if got, err := harness.Client(p).BlobAt(t.Context(), receipt.Height, receipt.Index); !bytes.Equal(got, data) {
				t.Errorf("%s returned other bytes at %d/%d: %v", p.Name, receipt.Height, receipt.Index, err)
			}
		}
	}
	if _, err := harness.Client(n.Followers[1]).Blob(t.Context(), chain.Sum([]byte("never posted"))); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("an unknown blob got %v", err)
	}
	n.Check(load.Stop(), n.All...)
}

func TestABatchSharesOneBlockInOrder(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load := n.Load(n.All...)
	var saved []chain.Receipt
	for _, p := range n.All {
		blobs := make([][]byte, n.Genesis.MaxBlobs)
		for i := range blobs {
			blobs[i] = harness.RandomBytes(chain.MaxBlobSize)
		}
		whole := n.Post(p, "batch", blobs...)
		inOneBlock(t, whole)

		mixed := n.Post(p, "batch", harness.RandomBytes(100), blobs[3], harness.RandomBytes(100))
		if mixed[1] != whole[3] {
			t.Errorf("a saved blob got the new receipt %+v in a batch, after %+v", mixed[1], whole[3])
		}
		inOneBlock(t, []chain.Receipt{mixed[0], mixed[2]})
		saved = slices.Concat(saved, whole, mixed)
	}
	n.Check(append(saved, load.Stop()...), n.All...)
}

func inOneBlock(t *testing.T, receipts []chain.Receipt) {
	t.Helper()
	for i, r := range receipts[1:] {
		if before := receipts[i]; r.Height != before.Height || r.Index <= before.Index {
			t.Errorf("a batch was split or reordered: %d/%d came before %d/%d", before.Height, before.Index, r.Height, r.Index)
		}
	}
}

func TestARetryAnywhereTakesNoSecondSlot(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load := n.Load(n.All...)
	var saved []chain.Receipt
	var data []byte
	for range 5 {
		data = harness.RandomBytes(chain.MaxBlobSize)
		receipts, failures := make([]chain.Receipt, len(n.All)), make([]error, len(n.All))
		var posts sync.WaitGroup
		for i, p := range n.All {
			posts.Go(func() { receipts[i], failures[i] = harness.Client(p).Post(t.Context(), "retry", data) })
		}
		posts.Wait()
		n.Must(errors.Join(failures...))
		saved = append(saved, receipts...)
	}

	n.Kill(n.All...)
	n.Start(n.All...)
	n.WaitReady(n.All...)
	for _, p := range n.All {
		saved = append(saved, n.Post(p, "retry", data)...)
	}
	saved = append(saved, n.Post(n.Followers[0], "another", data)...)
	n.WaitBlocks(8, n.All...) // for a copy that was still queued somewhere
	n.Check(append(saved, load.Stop()...), n.All...)
}

func TestFollowersFeedFollowers(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 3))
	for i, p := range n.Followers[1:] {
		feeder, err := home.Load(n.Followers[i].Dir)
		n.Must(err)
		n.Configure(p, func(c *home.Config) { c.Contacts = []home.Contact{home.ContactOf(feeder.Self())} })
	}
	n.Start(n.Validators...)
	for _, p := range n.Followers {
		n.Start(p)
		n.WaitReady(p)
	}
	last := n.Followers[2]
	load := n.Load(last)
	load.WaitSaved(30)
	upstream := n.All.Get(n.Status(last).Upstream)
	if upstream == nil || upstream.Role != home.Follower {
		t.Fatalf("%s is fed by %q, not by a follower", last.Name, n.Status(last).Upstream)
	}

	n.Kill(upstream)
	n.Start(upstream)
	load.WaitSaved(30)
	n.Check(load.Stop(), n.All...)
}

func TestTheEagerPaceSavesBlobsToo(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, func(o *devnet.Options) { o.Pace = chain.Eager })
	load := n.Load(n.All...)
	load.WaitSaved(60)
	n.Check(load.Stop(), n.All...)
}

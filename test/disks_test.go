//go:build long

package test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/storage/store"
	"github.com/barge-chain/barge/test/harness"
)

// compareDisks ends a test whose chain is too long, or too pruned, for
// [harness.Network.Check]. It kills the nodes once they hold every receipt, and
// reads their stores: each must be sound, hold its whole window, and agree with
// the receipts and the others on every header and blob.
func compareDisks(t *testing.T, n *harness.Network, load *harness.Load, nodes ...*devnet.Process) {
	t.Helper()
	load.WaitSaved(8)
	receipts := load.Stop()
	top := slices.MaxFunc(receipts, func(a, b chain.Receipt) int { return int(a.Height) - int(b.Height) }).Height
	reach := func(height uint64) {
		for _, p := range nodes {
			n.WaitStatus(p, fmt.Sprint("reaches height ", height), func(s client.Status) bool { return s.Height >= height && s.Filling == nil })
		}
	}
	reach(top)
	var highest uint64
	for _, p := range nodes {
		highest = max(highest, n.Status(p).Height)
	}
	reach(highest) // A node that has only just skipped ahead may still lack the block which proved that it could.
	n.Kill(nodes...)
	var verifiers errgroup.Group
	for _, p := range nodes {
		verifiers.Go(func() error { return verify(t, p) })
	}
	n.Must(verifiers.Wait())
	var first *store.Store
	for _, p := range nodes {
		s, err := store.Open(vfs.Default, p.Dir.Store(), n.Genesis, store.Options{Archive: true}) // so that opening prunes nothing
		n.Must(err)
		defer s.Close()
		if first == nil {
			first = s
		}
		if err := errors.Join(holdsItsWindow(n.Genesis, s), holdsReceipts(n.Genesis, s, receipts), agree(first, s, top)); err != nil {
			t.Fatalf("%s: %v", p.Name, err)
		}
	}
}

func holdsItsWindow(g *chain.Genesis, s *store.Store) error {
	b := s.Bounds()
	edge, err := s.Header(b.Earliest)
	if err == nil && b.Earliest > 1 && !g.Expired(edge.Anchor(), b.Tip) {
		err = fmt.Errorf("block %d is inside the window, but was given up", b.Earliest-1)
	}
	return err
}

// holdsReceipts checks the receipt for an expired blob by its brief and its trace.
func holdsReceipts(g *chain.Genesis, s *store.Store, receipts []chain.Receipt) error {
	for _, receipt := range receipts {
		o, err := s.Outline(receipt.Height, false)
		if err != nil || receipt.Index >= o.Count() || o.BlobTraces()[receipt.Index] != chain.TraceOf(receipt.BlobRef) {
			return fmt.Errorf("the receipt %+v was given, but the chain has %+v, %v", receipt, o, err)
		}
		own, err := s.Receipt(receipt.Height, receipt.Index)
		if errors.Is(err, store.ErrPruned) {
			own, err = g.ReceiptIn(o.Brief, receipt.Index, receipt.BlobRef), nil
		}
		if err != nil || own != receipt {
			return fmt.Errorf("the receipt %+v was given, but the chain has %+v, %v", receipt, own, err)
		}
	}
	return nil
}

func agree(a, b *store.Store, top uint64) error {
	for height := uint64(1); height <= top; height++ {
		ours, errOurs := a.Outline(height, false)
		theirs, errTheirs := b.Outline(height, false)
		if err := errors.Join(errOurs, errTheirs); err != nil || ours.Hash() != theirs.Hash() {
			return fmt.Errorf("header %d differs: %v", height, err)
		}
		if height < max(a.Bounds().Earliest, b.Bounds().Earliest) {
			continue
		}
		ourBlobs, errOurs := a.Blobs(height)
		theirBlobs, errTheirs := b.Blobs(height)
		same := slices.EqualFunc(ourBlobs, theirBlobs, func(x, y chain.Blob) bool { return bytes.Equal(x.Bytes(), y.Bytes()) })
		if err := errors.Join(errOurs, errTheirs); err != nil || !same {
			return fmt.Errorf("the blobs of block %d differ: %v", height, err)
		}
	}
	return nil
}

// needVoteOf shows that one of four validators really votes: the chain goes on
// while another is down.
func needVoteOf(n *harness.Network, load *harness.Load, p *devnet.Process) {
	n.WaitStatus(p, "votes", func(s client.Status) bool { return s.State == client.Live && s.Voting })
	other := harness.Without(n.Validators, p)[0]
	n.Kill(other)
	n.WaitBlocks(8, harness.Without(n.Validators, other)...)
	load.WaitSaved(8)
	n.Start(other)
	n.WaitReady(other)
}

// withHistory starts a network with so many small blocks, which the nodes named lack.
func withHistory(blocks uint64, behind ...string) func(*devnet.Options) {
	return func(o *devnet.Options) { o.History.Blocks, o.History.Behind = blocks, behind }
}

// giveFirstBlock has a node that lacks the history sync forward, where it would take a base. No node may be running.
func giveFirstBlock(n *harness.Network, p *devnet.Process) {
	from, err := store.OpenToRead(vfs.Default, n.All[0].Dir.Store(), n.Genesis, store.Options{})
	n.Must(err)
	to, err := store.Open(vfs.Default, p.Dir.Store(), n.Genesis, store.Options{})
	n.Must(err)
	proof, errProof := from.Proof(1)
	blobs, errBlobs := from.Blobs(1)
	n.Must(errors.Join(errProof, errBlobs))
	certified, err := n.Genesis.CertifyCommit(proof)
	n.Must(err)
	block, err := certified.Fill(blobs)
	n.Must(err)
	n.Must(errors.Join(to.Commit(block), to.Close(), from.Close()))
}

// slowLinks gives each node 100 Mbit/s, so that catching up takes long enough to be interrupted.
func slowLinks(o *devnet.Options) { o.Proxied = true }

//go:build long

package test

import (
	"errors"
	"flag"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

var startGap = flag.Duration("start-gap", 6*time.Second, "time between the first starts of a new network's validators")

func TestAValidatorFarBehindIsKilledTwiceAndThenNeeded(t *testing.T) {
	t.Parallel()
	const heights = 50_000
	n := harness.New(t, withHistory(heights, "v003"), slowLinks)
	late := n.Validators[3]
	giveFirstBlock(n, late)
	n.Start(harness.Without(n.All, late)...)
	load := n.Load(n.All...)
	load.WaitSaved(8)

	n.Start(late)
	for _, milestone := range []uint64{heights / 5, heights / 2} {
		status := n.WaitStatus(late, "is on its way", func(s client.Status) bool {
			return s.Height >= milestone && (s.Sync == nil || s.Sync.RemainingSeconds > 0)
		})
		expectSyncing(t, late, status)
		n.Kill(late)
		n.Start(late)
		if height := n.Status(late).Height; height < status.Height || height >= heights {
			t.Fatalf("killed at height %d of %d, and back at %d", status.Height, heights, height)
		}
	}
	needVoteOf(n, load, late)
	compareDisks(t, n, load, n.All...)
}

// expectSyncing checks that a node says how far it has to go, and gives no answer that could be wrong.
func expectSyncing(t *testing.T, p *devnet.Process, status client.Status) {
	t.Helper()
	if status.State != client.Syncing || status.Voting || status.Sync.Target <= status.Height {
		t.Fatalf("%s is catching up, but says %+v", p.Name, status)
	}
	if code, body, err := harness.Get(p.API + "/readyz"); code != http.StatusServiceUnavailable {
		t.Errorf("%s answered /readyz with %d %s, %v", p.Name, code, body, err)
	}
	if _, err := harness.Client(p).Latest(t.Context()); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("%s answered for the latest block with %v", p.Name, err)
	}
}

func TestAValidatorFallsBehindAgainAndAgain(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load, p := n.Load(n.All...), n.Validators[3]
	for _, blocks := range []uint64{1, 2, 3, 10, 40} {
		p.Pause()
		n.WaitBlocks(blocks, harness.Without(n.Validators, p)...)
		p.Resume()
		needVoteOf(n, load, p)
	}
	n.Check(load.Stop(), n.All...)
}

func TestANewNetworkStartsInAnyOrder(t *testing.T) {
	t.Parallel()
	n := harness.New(t)
	load := n.Load(n.All...)
	var started devnet.Fleet
	for _, i := range rand.Perm(len(n.All)) {
		p := n.All[i]
		t.Log("starting", p.Name)
		n.Start(p)
		if !slices.Contains(n.Validators, p) {
			continue
		}
		if started = append(started, p); len(started) == 3 {
			n.Resume(started, harness.Without(n.Validators, started...)...)
			n.WaitReady(started...)
		}
		if len(started) < len(n.Validators) {
			time.Sleep(*startGap)
		}
		if height := n.Status(p).Height; len(started) < 3 && height > 0 {
			t.Fatalf("height %d was committed by %d of 4 validators", height, len(started))
		}
	}
	needVoteOf(n, load, started[3])
	expectNoLostRecord(t, n)
	n.Check(load.Stop(), n.All...)
}

// A kill keeps what is in the page cache, so this shows only that nodes find
// together again without help. The simulator and the store's tests drop unsynced writes.
func TestTheWholeNetworkIsKilledWhileItSyncsAndPrunes(t *testing.T) {
	t.Parallel()
	n := harness.New(t, withHistory(100_000, "v003", "f001"), withRetention(10*time.Second), slowLinks)
	n.Start(n.All...)
	load := n.Load(n.All...)
	for range 8 {
		load.WaitSaved(4)
		anyInstant(n)
		var before []client.Status
		for _, p := range n.All {
			before = append(before, n.Status(p))
		}
		n.Kill(n.All...)
		for _, i := range rand.Perm(len(n.All)) {
			n.Start(n.All[i])
			if s := n.Status(n.All[i]); s.Height < before[i].Height || s.EarliestHeight < before[i].EarliestHeight {
				t.Fatalf("%s went back from %+v to %+v", s.Name, before[i], s)
			}
			anyInstant(n)
		}
	}
	needVoteOf(n, load, n.Validators[3])
	expectNoLostRecord(t, n)
	compareDisks(t, n, load, n.All...)
}

// expectServed checks a node's answers for a blob, by hash and by height.
func expectServed(t *testing.T, p *devnet.Process, receipt chain.Receipt, want error) {
	t.Helper()
	byHash, errByHash := harness.Client(p).Blob(t.Context(), receipt.Commitment)
	byHeight, errByHeight := harness.Client(p).BlobAt(t.Context(), receipt.Height, receipt.Index)
	exact := chain.Sum(byHash) == receipt.Commitment && chain.Sum(byHeight) == receipt.Commitment
	if !errors.Is(errByHash, want) || !errors.Is(errByHeight, want) || exact != (want == nil) {
		t.Errorf("%s answered for %+v with %v by hash and %v by height, want %v", p.Name, receipt, errByHash, errByHeight, want)
	}
}

//go:build long

package test

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// expectFilling checks that nothing calls a node ready while it lacks headers, and that it denies no blob.
func expectFilling(t *testing.T, p *devnet.Process, status client.Status) {
	t.Helper()
	if status.State == client.Live || status.Filling == nil {
		t.Fatalf("%s is filling, but says %+v", p.Name, status)
	}
	ready, _, _ := harness.Get(p.API + "/readyz")
	out, failure := harness.Barge(t, "status", "--node", p.API)
	_, unknown := harness.Client(p).Blob(t.Context(), chain.Hash{1})
	later, err := harness.Client(p).Status(t.Context())
	if err != nil || later.Filling == nil {
		return // It may have been full at any of those requests.
	}
	if ready != http.StatusServiceUnavailable || failure == nil || !strings.Contains(out, "headers left") {
		t.Errorf("%s is filling, but /readyz gives %d, and barge status %v:\n%s", p.Name, ready, failure, out)
	}
	if later.Filling.HeadersLeft > 0 && !errors.Is(unknown, client.ErrUnavailable) {
		t.Errorf("%s lacks headers, and answers %v for a blob that it does not find", p.Name, unknown)
	}
}

func TestANewValidatorVotesAndServesWhileItFills(t *testing.T) {
	t.Parallel()
	const heights = 6000 // They take 25 s over the emulated link.
	n := harness.New(t, harness.Size(4, 0), everySecond, withHistory(heights, "v003"), withBlobs(1, 50_000), slowLinks)
	late, others := n.Validators[3], n.Validators[:3]
	n.Start(others...)
	n.WaitReady(others...)
	before := harness.RandomBytes(100)
	first := n.Post(others[0], "a", before)[0]

	n.Start(late)
	expectFilling(t, late, n.WaitStatus(late, "is at the tip", func(s client.Status) bool { return s.State.IsAtTip() }))
	if repeat := n.Post(late, "a", before, harness.RandomBytes(100))[0]; repeat != first {
		t.Errorf("a repeat gets the receipt %+v, and not %+v", repeat, first)
	}
	n.WaitStatus(late, "votes", func(s client.Status) bool { return s.Voting })
	n.Kill(others[2]) // The chain now needs it.
	saved := n.Post(late, "a", harness.RandomBytes(100))[0]
	expectServed(t, late, saved, nil)
	for _, height := range []uint64{heights - 1, 300, 1} {
		want, err := harness.Client(others[0]).BlobAt(t.Context(), height, 0)
		n.Must(err)
		n.Eventually(fmt.Sprint("it serves block ", height), func() error {
			got, err := harness.Client(late).Blob(t.Context(), chain.Sum(want))
			if err != nil && !errors.Is(err, client.ErrUnavailable) || err == nil && chain.Sum(got) != chain.Sum(want) {
				t.Fatalf("for the blob of block %d it answers %v", height, err)
			}
			return err
		})
	}
	t.Logf("it has voted and served, with %+v left", n.Status(late).Filling)

	n.Start(others[2])
	n.Kill(late)
	n.Start(late)
	n.WaitReady(n.All...)
	compareDisks(t, n, n.Load(n.All...), late, others[0])
}

// The operator waits for nothing but /readyz, and for the charter. In the end no disk is left that has ever committed a block of the history.
func TestReplacingEveryDiskAndThenEveryValidatorLosesNoBlob(t *testing.T) {
	t.Parallel()
	const heights = 300
	n := harness.Start(t, harness.Size(4, 0), quickly, withHistory(heights), withBlobs(1, 50_000))
	a, old := convene(t, n), n.Validators
	var saved []chain.Hash
	for height := range uint64(heights) {
		data, err := harness.Client(old[0]).BlobAt(t.Context(), height+1, 0)
		n.Must(err)
		saved = append(saved, chain.Sum(data))
	}
	for _, p := range old {
		saved = append(saved, n.Post(p, "a", harness.RandomBytes(100))[0].Commitment)
		n.Kill(p)
		n.Must(p.Wipe())
		n.Start(p)
		n.WaitReady(p)
		if n.Metric(p, `barge_events_total{kind="rebased"}`) == 0 {
			t.Fatalf("%s has taken no base", p.Name)
		}
	}

	var heirs devnet.Fleet
	var changes []string
	for i, p := range old {
		heirs = append(heirs, a.enrol(fmt.Sprint("successor-", i)))
		changes = append(changes, "--remove", p.Name, "--add", contactOf(heirs[i]))
	}
	a.approve(a.propose(old[0], changes...), old...)
	n.Start(heirs...)
	a.awaitCharter(1, heirs...)
	n.Kill(old...)
	for _, p := range old {
		n.Must(os.RemoveAll(p.Dir.Data()))
	}
	for _, p := range heirs {
		for _, commitment := range saved {
			n.Read(p, commitment)
		}
	}
}

var (
	joinBlocks    = flag.Uint64("join-blocks", 2000, "blocks for BenchmarkJoinAtTheTip")
	joinBlobs     = flag.Int("join-blobs", 6, "blobs in each")
	joinBlobSize  = flag.Int("join-blob-size", chain.MaxBlobSize, "bytes in each of those")
	joinRetention = flag.Duration("join-retention", 18*24*time.Hour, "of that chain, which has a block a second")
	joinLimited   = flag.Bool("join-limited", true, "whether its links have 100 Mbit/s")
)

// BenchmarkJoinAtTheTip times a validator with an empty disk, under load: until it votes, has saved a post and has served that, and until it is full.
func BenchmarkJoinAtTheTip(b *testing.B) {
	n := harness.New(b, harness.Size(4, 0), everySecond, withHistory(*joinBlocks, "v003"), withBlobs(*joinBlobs, *joinBlobSize), withRetention(*joinRetention),
		func(o *devnet.Options) {
			o.Proxied, o.MaxBlobs = *joinLimited, max(6, *joinBlobs)
			if !*joinLimited {
				o.Configure = func(c *home.Config) { c.P2P.UplinkMbit = 0 }
			}
		})
	late := n.Validators[3]
	runWithout(n, late)
	for b.Loop() {
		n.Must(errors.Join(late.Stop(), late.Wipe()))
		began := time.Now()
		await := func(shows func(client.Status) bool) (s client.Status) {
			for s = n.Status(late); !shows(s); s = n.Status(late) {
				time.Sleep(50 * time.Millisecond)
			}
			return s
		}
		n.Start(late)
		await(func(s client.Status) bool { return s.Voting && s.State.IsAtTip() })
		n.Read(late, n.Post(late, "a", harness.RandomBytes(100))[0].Commitment)
		useful := time.Since(began).Seconds()
		s := await(func(s client.Status) bool { return s.Filling == nil || s.Filling.WholeFrom <= s.EarliestHeight })
		whole, bytes := time.Since(began).Seconds(), float64(*joinBlocks+1-min(*joinBlocks, s.EarliestHeight))*float64(*joinBlobs**joinBlobSize)
		await(func(s client.Status) bool { return s.State == client.Live })
		reportRun(b, useful, "s-to-useful", whole, "s-to-window", time.Since(began).Seconds(), "s-to-live", bytes/1e6/whole, "MB/s", memory(n, late, "VmHWM"), "peak-MB")
	}
}

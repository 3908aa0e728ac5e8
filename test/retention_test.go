//go:build long

package test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// With four blocks a second, peers keep blocks for 2.5 s past this.
const shortWindow = 5 * time.Second

func withRetention(d time.Duration) func(*devnet.Options) {
	return func(o *devnet.Options) { o.Retention = d }
}

func waitExpired(n *harness.Network, p *devnet.Process, height uint64) {
	n.WaitStatus(p, fmt.Sprint("lets height ", height, " expire"), func(s client.Status) bool { return s.EarliestHeight > height })
}

func TestSyncRacesThePruner(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, withRetention(shortWindow), slowLinks)
	racers := devnet.Fleet{n.Validators[3], n.Followers[1]}
	n.Links.Impair(wan.Conditions{Delay: 40 * time.Millisecond}, racers[0].Name, racers[1].Name)
	load := n.Load(n.All...)
	// They come back inside the window and its margin of 2 s, in the grace past it, at its end and beyond.
	for _, away := range []time.Duration{6000, 7500, 8500, 9000, 9500, 11000} {
		n.Kill(racers...)
		time.Sleep(away * time.Millisecond)
		n.Start(racers...)
		n.WaitReady(racers...)
	}
	needVoteOf(n, load, racers[0])
	compareDisks(t, n, load, n.All...)

	posted := 0
	for _, receipt := range load.Saved() {
		posted += receipt.Size
	}
	for _, p := range n.All {
		if held := blobBytes(n, p); held > posted/2 {
			t.Errorf("after ten windows %s still holds %d of the %d bytes posted", p.Name, held, posted)
		}
	}
}

func blobBytes(n *harness.Network, p *devnet.Process) (bytes int) {
	for _, path := range filesOf(n, p, segments) {
		if info, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) { // It may just have been pruned.
			n.Must(err)
			bytes += int(info.Size())
		}
	}
	return bytes
}

// filesOf returns the files under a node's data/ that match a pattern, of which there must be some.
func filesOf(n *harness.Network, p *devnet.Process, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(p.Dir.Data(), pattern))
	if len(paths) == 0 {
		n.Must(fmt.Errorf("%s has no %s: %v", p.Name, pattern, err))
	}
	return paths
}

func TestANodeReturnsAfterTheWindow(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, withRetention(shortWindow))
	away := devnet.Fleet{n.Validators[3], n.Followers[1]}
	load := n.Load(n.All...)
	held := n.Post(away[0], "before", harness.RandomBytes(1000))[0]
	n.Kill(away...)
	n.WaitBlocks(2, n.All[0])
	missed := n.Post(n.All[0], "missed", harness.RandomBytes(1000))[0]
	waitExpired(n, n.All[0], missed.Height+20)

	n.Start(away...)
	n.WaitReady(away...)
	for _, p := range away {
		if n.Metric(p, `barge_events_total{kind="rebased"`) == 0 {
			t.Errorf("%s did not fast-forward", p.Name)
		}
		expectServed(t, p, held, client.ErrExpired)
		expectServed(t, p, missed, client.ErrExpired)
		expectServed(t, p, n.Post(p, "after", harness.RandomBytes(1000))[0], nil)
	}
	needVoteOf(n, load, away[0])
	expectNoLostRecord(t, n)
	compareDisks(t, n, load, n.All...)
}

func TestANewNodeJoinsAnOldChainByHeadersAndIsKilledOnTheWay(t *testing.T) {
	t.Parallel()
	const heights = 300_000
	n := harness.New(t, harness.Size(4, 1), withHistory(heights, "v003"), withRetention(time.Minute), slowLinks,
		func(o *devnet.Options) { o.History.BlobSize = 16 })
	late := n.Validators[3]
	n.Start(harness.Without(n.All, late)...)
	load := n.Load(n.All...)
	load.WaitSaved(8)

	n.Start(late)
	status := n.WaitStatus(late, "is halfway through the headers", func(s client.Status) bool {
		return s.State == client.Live || s.Filling != nil && s.Filling.HeadersLeft > 0 && s.Filling.HeadersLeft < heights/2
	})
	if expectFilling(t, late, status); status.EarliestHeight < heights/2 {
		t.Fatalf("%s has heights in its window of which it has only the headers: %+v", late.Name, status)
	}
	n.Kill(late)
	n.Start(late)
	needVoteOf(n, load, late)
	n.Eventually("it has indexed its past, and so can deny a blob", func() error {
		if _, err := harness.Client(late).Blob(t.Context(), chain.Hash{1}); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("it answers %v", err)
		}
		return nil
	})
	compareDisks(t, n, load, late, n.All[0])
}

func TestAnArchiveSkipsNothing(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 1), withRetention(shortWindow))
	source, archive := n.Validators[3], n.Followers[0]
	for _, p := range []*devnet.Process{source, archive} {
		n.Configure(p, func(c *home.Config) { c.Storage.Archive = true })
	}
	n.Start(n.Validators...)
	load := n.Load(n.Validators...)
	old := n.Post(source, "old", harness.RandomBytes(1000))[0]
	waitExpired(n, n.All[0], old.Height+20)

	n.Kill(source)
	n.Start(archive)
	status := n.WaitStatus(archive, "says why it is stuck", func(s client.Status) bool { return strings.Contains(s.Reason, "pruned block 1") })
	expectSyncing(t, archive, status)
	n.Start(source)
	n.WaitReady(source, archive)
	expectServed(t, archive, old, nil)
	expectServed(t, n.All[0], old, client.ErrExpired)
	compareDisks(t, n, load, archive, source)
}

// An archive on a new disk fetches from the first block on, so it has no line "older" even while it holds nothing.
func TestTheRunbookFreesATwinsDiskOnlyOnceTheNewOneHasItsBlobs(t *testing.T) {
	t.Parallel()
	runbook, err := os.ReadFile(filepath.Join(harness.Root(), "docs/runbook.md"))
	sign := regexp.MustCompile(`\*\*Leave that other node's disk alone until (.*)\*\*`).FindSubmatch(runbook)
	if err != nil || sign == nil {
		t.Fatalf("the runbook names no sign: %v", err)
	}
	n := harness.New(t, harness.Size(4, 1), withRetention(shortWindow))
	twin, replaced := n.Validators[3], n.Followers[0]
	showsSign := func() bool {
		status, _ := harness.Barge(t, "status", "--node", replaced.API) // It fails for a node that is not live.
		return strings.HasPrefix(status, replaced.Name) && !regexp.MustCompile(`(?m)^\s*(older|repair) `).MatchString(status) &&
			(strings.Contains(status, "is live") || !strings.Contains(string(sign[1]), "says `live`"))
	}
	for _, p := range []*devnet.Process{twin, replaced} {
		n.Configure(p, func(c *home.Config) { c.Storage.Archive = true })
	}
	n.Start(n.Validators...)
	old := n.Post(twin, "old", harness.RandomBytes(1000))[0]
	waitExpired(n, n.All[0], old.Height+20)
	n.Kill(twin)
	n.Start(replaced)
	n.WaitStatus(replaced, "is catching up", func(s client.Status) bool { return s.State == client.Syncing })
	if showsSign() {
		t.Error("the runbook frees the twin's disk while the new one is empty")
	}
	n.Start(twin)
	n.WaitStatus(replaced, "shows the runbook's sign", func(client.Status) bool { return showsSign() })
	n.Kill(twin)
	expectServed(t, replaced, old, nil)
}

// returnAfterTheWindow has a node with a longer keep save a blob, and stay away until its peers have pruned what it lacks.
func returnAfterTheWindow(n *harness.Network, keeper *devnet.Process, keep time.Duration) chain.Receipt {
	n.Configure(keeper, func(c *home.Config) { c.Storage.Keep.Duration = keep })
	n.Start(n.All...)
	n.WaitReady(n.All...)
	old := n.Post(keeper, "old", harness.RandomBytes(1000))[0]
	n.WaitBlocks(4, keeper)
	n.Kill(keeper)
	waitExpired(n, n.All[0], old.Height+25)
	n.Start(keeper)
	return old
}

func TestAFastForwardDropsNothingInsideALongerKeep(t *testing.T) {
	t.Parallel()
	const keep = 25 * time.Second
	n := harness.New(t, harness.Size(4, 1), withRetention(shortWindow))
	keeper := n.Followers[0]
	old := returnAfterTheWindow(n, keeper, keep)
	n.WaitStatus(keeper, "jumps", func(s client.Status) bool { return s.EarliestHeight > old.Height })
	n.WaitReady(keeper)
	expectServed(t, keeper, old, nil)
	n.WaitStatus(keeper, "lets its own window pass", func(s client.Status) bool { return s.Older == nil || s.Older.From > old.Height })
	expectServed(t, keeper, old, client.ErrExpired)
}

func TestAValidatorThatKeepsMoreVotesAgainAtOnce(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 1), withRetention(shortWindow))
	keeper := n.Validators[3]
	old := returnAfterTheWindow(n, keeper, 24*time.Hour)
	n.WaitReady(keeper)
	n.WaitStatus(keeper, "says what it lacks", func(s client.Status) bool { return s.Older != nil && s.Older.Search == "" })
	expectServed(t, keeper, old, nil)
}

// Each gets a new disk in turn, and the first catches up while the other is down.
func TestTwoKeepersRefillEachOther(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 1), withRetention(shortWindow))
	first, second := n.Followers[0], n.Validators[3]
	for _, p := range []*devnet.Process{first, second} {
		n.Configure(p, func(c *home.Config) { c.Storage.Keep.Duration = time.Hour })
	}
	n.Start(n.All...)
	n.WaitReady(n.All...)
	old := n.Post(first, "old", harness.RandomBytes(1000))[0]
	waitExpired(n, n.All[0], old.Height+20)
	h, err := home.Load(first.Dir)
	n.Must(err)
	n.Configure(second, func(c *home.Config) { c.Contacts = append(c.Contacts, home.ContactOf(h.Self())) })
	serves := func(p *devnet.Process) {
		harness.Eventually(t, p.Name+" gets the old blob", func() error {
			_, err := harness.Client(p).Blob(t.Context(), old.Commitment)
			if errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrNotFound) {
				t.Fatalf("%s has denied a blob that its twin holds: %v", p.Name, err)
			}
			return err
		})
		expectServed(t, p, old, nil)
	}

	n.Kill(first, second)
	n.Must(os.RemoveAll(first.Dir.Store()))
	n.Start(first)
	n.WaitReady(first)
	n.WaitStatus(first, "names its twin", func(s client.Status) bool { return s.Older != nil && strings.Contains(s.Older.Search, second.Name) })
	expectServed(t, first, old, client.ErrUnavailable)
	n.Start(second)
	serves(first)

	n.Kill(first, second)
	n.Must(os.RemoveAll(second.Dir.Store()))
	n.Start(second)
	n.WaitReady(second)
	n.Start(first)
	serves(second)
	n.Kill(first, second)
	n.Must(errors.Join(verify(t, first), verify(t, second)))
}

// Only the holder has the block, and only the twin lists the holder.
func TestAKeeperDeniesNothingThatItsTwinStillSeeks(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 2), withRetention(shortWindow))
	twin, keeper, holder := n.Validators[3], n.Followers[0], n.Followers[1]
	for _, p := range []*devnet.Process{twin, keeper, holder} {
		n.Configure(p, func(c *home.Config) { c.Storage.Keep.Duration = time.Hour })
	}
	h, err := home.Load(holder.Dir)
	n.Must(err)
	n.Configure(twin, func(c *home.Config) { c.Contacts = append(c.Contacts, home.ContactOf(h.Self())) })
	n.Start(n.All...)
	n.WaitReady(n.All...)
	n.Kill(twin, keeper)
	old := n.Post(holder, "old", harness.RandomBytes(1000))[0]
	waitExpired(n, n.All[0], old.Height+25)
	n.Kill(holder)
	n.Start(twin, keeper)
	n.WaitReady(twin, keeper)
	for began := time.Now(); time.Since(began) < 20*time.Second; time.Sleep(100 * time.Millisecond) {
		if _, err := harness.Client(keeper).Blob(t.Context(), old.Commitment); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("%s has denied a blob that its twin still seeks: %v", keeper.Name, err)
		}
	}
}

func TestAStallLongerThanTheWindow(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, withRetention(shortWindow))
	load, down, up := n.Load(n.All...), n.All[:2], n.All[2:]
	load.WaitSaved(8)
	n.Kill(down[0]) // This one will also have blocks to catch up on.
	load.WaitSaved(20)
	before := n.Post(up[0], "before", harness.RandomBytes(chain.MaxBlobSize))[0]
	anyInstant(n)
	n.Kill(down[1])
	expectStall(t, n, up)

	stalled := n.Status(up[0])
	time.Sleep(2 * shortWindow)
	if s := n.Status(up[0]); s.EarliestHeight != stalled.EarliestHeight || s.EarliestHeight > before.Height {
		t.Errorf("blocks expired without any being committed: from %+v to %+v", stalled, s)
	}
	n.Start(down[0])
	load.WaitSaved(20)
	n.Start(down[1])
	n.WaitReady(n.All...)
	for _, p := range n.All {
		waitExpired(n, p, before.Height)
		expectServed(t, p, before, client.ErrExpired)
	}
	expectNoLostRecord(t, n)
	compareDisks(t, n, load, n.All...)
}

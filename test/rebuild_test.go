//go:build long

package test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func loseIndex(n *harness.Network, p *devnet.Process) {
	n.Must(errors.Join(os.RemoveAll(filepath.Join(p.Dir.Store(), "index")), os.Remove(filepath.Join(p.Dir.Store(), "witness"))))
}

func TestAnArchiveOutlivesDamageToItsIndex(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 1), withRetention(shortWindow))
	archive := n.Followers[0]
	n.Configure(archive, func(c *home.Config) { c.Storage.Archive = true })
	n.Start(n.All...)
	n.WaitReady(n.All...)
	load := n.Load(n.Validators...)
	old := n.Post(archive, "old", harness.RandomBytes(1000))[0]
	waitExpired(n, n.All[0], old.Height+20)
	n.Kill(archive)
	n.Start(archive) // Starting writes the log into a table.
	n.WaitReady(archive)
	n.Kill(archive)

	for _, path := range filesOf(n, archive, "store/index/*.sst") {
		n.Must(flipBytes(path))
	}
	n.Must(archive.Start())
	n.Eventually("the archive serves the blob that nobody else has", func() error {
		_, err := harness.Client(archive).Blob(t.Context(), old.Commitment)
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrExpired) || !archive.Running() {
			t.Fatalf("the archive says %v, and its log ends:\n%s", err, archive.LogTail(3))
		}
		return errors.Join(err, n.Logged(archive, "rebuilt the index"))
	})
	n.WaitReady(archive)
	n.Must(readEverything(t, n, archive, n.Status(archive).Height))
	compareDisks(t, n, load, archive, n.All[0])
}

func TestALostIndexCostsNoBlobAndNoRoom(t *testing.T) {
	t.Parallel()
	const blocks, perBlock = 60, 6
	n := harness.New(t, harness.Size(4, 0), withHistory(blocks),
		func(o *devnet.Options) { o.History.Blobs, o.History.BlobSize = perBlock, chain.MaxBlobSize })
	p := n.Validators[3]
	lastWrites := func() (times []time.Time) {
		for _, path := range filesOf(n, p, segments) {
			info, err := os.Stat(path)
			n.Must(err)
			times = append(times, info.ModTime())
		}
		return times
	}
	before := lastWrites()
	loseIndex(n, p)
	n.Start(n.All...)
	n.WaitReady(n.All...)
	n.Must(readEverything(t, n, p, blocks))
	if received := n.Metric(p, "barge_p2p_received_bytes_total"); received > perBlock*chain.MaxBlobSize {
		t.Errorf("it has fetched %.0f bytes", received)
	}
	if after := lastWrites(); !slices.EqualFunc(before, after, time.Time.Equal) {
		t.Errorf("its segments were written at %v, and now at %v", before, after)
	}
}

func TestARebuildShowsItsProgressAndSurvivesAKill(t *testing.T) {
	t.Parallel()
	const heights = 100_000
	n := harness.New(t, harness.Size(4, 0), withHistory(heights), withRetention(time.Minute),
		func(o *devnet.Options) { o.History.BlobSize = 16 })
	p, others := n.Validators[3], n.Validators[:3]
	loseIndex(n, p)
	n.Must(os.RemoveAll(filepath.Join(p.Dir.Store(), "headers")))
	catalog := filesOf(n, p, "store/blobs/*.cat")
	for _, expired := range catalog[:len(catalog)-1] {
		n.Must(os.Remove(expired))
	}

	n.Start(p) // Without peers it cannot get past the expired headers, of which it has no copy left.
	status := n.WaitStatus(p, "needs headers", func(s client.Status) bool {
		return s.Rebuild != nil && s.Rebuild.Stage == "headers" && strings.Contains(s.Reason, "no peer")
	})
	left := status.Rebuild.HeightsLeft
	if status.State != client.Syncing || status.Height != 0 || status.Rebuild.Height != heights || n.Metric(p, "barge_rebuild_heights_left") != float64(left) {
		t.Errorf("its status is %+v, %+v", status, status.Rebuild)
	}
	_, errBlob := harness.Client(p).Blob(t.Context(), chain.Sum([]byte("any")))
	_, errBlock := harness.StaleClient(p).Block(t.Context(), 1)
	_, errPost := harness.Client(p).Post(t.Context(), "early", []byte("any"))
	for _, err := range []error{errBlob, errBlock, errPost} {
		if !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("in the middle of a rebuild it answers %v", err)
		}
	}

	n.Start(others...)
	load := n.Load(others...)
	n.WaitStatus(p, "gets headers", func(s client.Status) bool { return s.Rebuild == nil || s.Rebuild.HeightsLeft < left })
	n.Kill(p)
	n.Start(p)
	needVoteOf(n, load, p)
	expectNoLostRecord(t, n)
	compareDisks(t, n, load, p, n.All[0])
}

func TestAValidatorFetchesPrunedBlocksFromAnArchiveAmongItsContacts(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(7, 1), withRetention(shortWindow))
	keeper, archive := n.Validators[6], n.Followers[0]
	n.Configure(archive, func(c *home.Config) {
		// It must not be the one to connect.
		c.Storage.Archive, c.Contacts = true, slices.DeleteFunc(c.Contacts, func(c home.Contact) bool { return c.Name == keeper.Name })
	})
	old := returnAfterTheWindow(n, keeper, 24*time.Hour)
	n.WaitStatus(keeper, "says what it lacks", func(s client.Status) bool { return s.Older != nil && s.Older.Search == "" })

	n.Kill(keeper)
	h, err := home.Load(archive.Dir)
	n.Must(err)
	n.Configure(keeper, func(c *home.Config) { c.Contacts = append(c.Contacts, home.ContactOf(h.Self())) })
	n.Start(keeper)
	n.WaitReady(keeper)
	n.WaitStatus(keeper, "has all that it skipped", func(s client.Status) bool { return s.Older == nil })
	expectServed(t, keeper, old, nil)
}

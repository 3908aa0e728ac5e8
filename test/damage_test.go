//go:build long

package test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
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

const segments = "store/blobs/*.seg"

// flipBytes flips a bit in seven places, spread over a file.
func flipBytes(path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return err
	}
	for i := 1; i < 8; i++ {
		data[len(data)*i/8] ^= 0x10
	}
	return os.WriteFile(path, data, 0o644)
}

// readEverything asks a node for every block and blob up to a height. It fails
// the test on a wrong answer, and returns the first refusal.
func readEverything(t *testing.T, n *harness.Network, p *devnet.Process, top uint64) (refusal error) {
	t.Helper()
	node := client.Node{URL: p.API}
	note := func(err error) bool {
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrExpired) {
			t.Fatalf("%s denies what was committed: %v", p.Name, err)
		}
		if refusal == nil {
			refusal = err
		}
		return err == nil
	}
	for height := uint64(1); height <= top && p.Running(); height++ {
		block, err := node.Block(t.Context(), height)
		if !note(err) {
			continue
		}
		certified, err := block.Verify(n.Genesis)
		n.Must(err)
		for _, ref := range certified.Header().Blobs {
			if data, err := node.Blob(t.Context(), ref.Commitment); note(err) && chain.Sum(data) != ref.Commitment {
				t.Fatalf("%s served wrong bytes for %+v", p.Name, ref)
			}
		}
	}
	return refusal
}

// damaged returns a network under load, in which the files of v003 that match a
// pattern were damaged while it was down. It is still down.
func damaged(t *testing.T, pattern string, damage func(path string) error) (*harness.Network, *harness.Load, *devnet.Process) {
	n := harness.Start(t, harness.Size(4, 1), withHistory(2000))
	load, p := n.Load(n.All...), n.Validators[3]
	load.WaitSaved(20)
	n.Kill(p)
	for _, path := range filesOf(n, p, pattern) {
		n.Must(damage(path))
	}
	return n, load, p
}

func TestDamagedBlobsAreNeverServedAndAreRepairedOnARead(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(string) error{
		"flipped bytes": flipBytes,
		"missing":       os.Remove,
		"cut short":     func(path string) error { return os.Truncate(path, 5000) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, load, p := damaged(t, segments, damage)
			if verify(t, p) == nil {
				t.Error("barge verify finds nothing wrong")
			}
			n.Start(p)
			top := n.Status(p).Height
			n.Eventually("every blob is served again", func() error { return readEverything(t, n, p, top) })
			needVoteOf(n, load, p)
			compareDisks(t, n, load, p, n.All[0])
		})
	}
}

func TestTheScrubRepairsWhatNobodyReads(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 0), withHistory(70))
	p := n.Validators[3]
	n.Must(flipBytes(filesOf(n, p, segments)[0]))
	n.Start(n.All...)
	load := n.Load(n.All...) // It reads only what it posted.
	n.Eventually("seven blocks are repaired", func() error {
		_, page, err := harness.Get(p.API + "/metrics")
		if !strings.Contains(page, `barge_events_total{kind="block_repaired"} 7`) {
			return fmt.Errorf("not yet: %v", err)
		}
		return nil
	})
	compareDisks(t, n, load, p, n.All[0])
}

// A node either gets by without the damaged part of its index, or rebuilds it.
func TestADamagedIndexGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"index/*.sst", "index/*.log", "index/MANIFEST-*", "index/OPTIONS-*", "witness"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			n, load, p := damaged(t, "store/"+pattern, flipBytes)
			held := slices.MaxFunc(load.Saved(), func(a, b chain.Receipt) int { return int(a.Height) - int(b.Height) }).Height
			found := verify(t, p)

			n.Must(p.Start())
			n.Eventually("it serves everything", func() error {
				err := readEverything(t, n, p, held)
				if !p.Running() {
					t.Fatalf("it has stopped: %v", p.Wait())
				}
				return err
			})
			if n.Logged(p, "damaged index") == nil && found == nil {
				t.Error("barge verify found nothing wrong, but the node did")
			}
			needVoteOf(n, load, p)
			expectNoLostRecord(t, n)
			compareDisks(t, n, load, p, n.All[0])
		})
	}
}

func TestATornSigningLogNeedsNoFloor(t *testing.T) {
	t.Parallel()
	tear := func(path string) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(path, append(data, harness.RandomBytes(100)...), 0o644))
	}
	n, load, p := damaged(t, "signing.log", tear)
	n.Must(tear(p.Dir.Path(home.SigningCopyFile)))
	n.Start(p)
	needVoteOf(n, load, p)
	expectNoLostRecord(t, n)
	compareDisks(t, n, load, p, n.All[0])
}

func TestAFullDiskStopsTheNodeUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 1))
	p := n.Validators[3]
	makeRoom := limitDisk(t, p)
	n.Start(n.All...)
	load := n.Load(n.All...)

	// The second time it is full from the start, and behind as well.
	for range 2 {
		select {
		case <-p.Ended():
		case <-n.Context().Done():
			t.Fatal("it goes on with a full disk")
		}
		if err := p.Wait(); err == nil || !strings.Contains(err.Error(), "free some space") {
			t.Fatalf("it does not say what to do: %v", err)
		}
		load.WaitSaved(100)
		n.Must(p.Start())
	}
	p.Kill()
	n.Must(makeRoom())
	n.Start(p)
	needVoteOf(n, load, p)
	expectNoLostRecord(t, n)
	compareDisks(t, n, load, n.All...)
}

// mountVolume mounts a file system of some size on a node's folder. It returns nil without the right to.
func mountVolume(t *testing.T, p *devnet.Process, folder, size string) (makeRoom func() error) {
	if exec.Command("mount", "-t", "tmpfs", "-o", "size="+size, "tmpfs", folder).Run() != nil {
		return nil
	}
	t.Cleanup(func() {
		if err := p.Stop(); err != nil { // It would fail once its volume is gone.
			t.Error(err)
		}
		if out, err := exec.Command("umount", "--lazy", folder).CombinedOutput(); err != nil {
			t.Errorf("umount: %v: %s", err, out)
		}
	})
	return exec.Command("mount", "-o", "remount,size=1g", folder).Run
}

// limitDisk gives a node a tiny file system or, without the right to mount one,
// a limit on the size of its files.
func limitDisk(t *testing.T, p *devnet.Process) (makeRoom func() error) {
	if makeRoom := mountVolume(t, p, p.Dir.Data(), "12m"); makeRoom != nil {
		return makeRoom
	}
	t.Log("cannot mount a tmpfs; limiting the size of files instead")
	unlimited := p.Command
	p.Command = append([]string{"sh", "-c", `ulimit -f 8192 && exec "$@"`, "sh"}, unlimited...)
	return func() error { p.Command = unlimited; return nil }
}

// The grace is 2.5 s, and each of the two has a contact that is down.
func TestABlobThatIsDamagedEverywhereCostsThoseThatKeepMoreNoOther(t *testing.T) {
	t.Parallel()
	n, keepers, intact := keepersBehindRot(t, 15*time.Second)
	awaitIntact(t, n, keepers, intact)
}

func TestAnArchiveThatIsKilledBehindARottenBlobKeepsThoseThatItsPeersHavePruned(t *testing.T) {
	t.Parallel()
	n, keepers, intact := keepersBehindRot(t, 20*time.Second)
	const grace = 10 // blocks
	for _, p := range n.Validators {
		n.WaitStatus(p, "has pruned the intact blobs", func(s client.Status) bool { return s.EarliestHeight > intact[len(intact)-1].Height+grace })
	}
	n.Kill(keepers...)
	for _, p := range keepers { // Each runs alone, so that neither gets the blobs from the other.
		n.Start(p)
		awaitIntact(t, n, devnet.Fleet{p}, intact)
		n.Kill(p)
	}
}

// keepersBehindRot returns an archive and a keeper whose twin is down. They stand before a blob that is damaged everywhere, which some intact ones follow.
func keepersBehindRot(t *testing.T, retention time.Duration) (n *harness.Network, keepers devnet.Fleet, intact []chain.Receipt) {
	n = harness.New(t, harness.Size(4, 3), withRetention(retention))
	keepers, absent := n.Followers[:2], n.Followers[2]
	h, err := home.Load(absent.Dir)
	n.Must(err)
	n.Configure(keepers[0], func(c *home.Config) { c.Storage.Archive = true })
	n.Configure(keepers[1], func(c *home.Config) { c.Storage.Keep.Duration = time.Hour })
	for _, p := range keepers {
		n.Configure(p, func(c *home.Config) { c.Contacts = append(c.Contacts, home.ContactOf(h.Self())) })
	}
	running := harness.Without(n.All, absent)
	n.Start(running...)
	n.WaitBlocks(2, running...)
	n.Kill(keepers...)
	rotten := harness.RandomBytes(999)
	height := n.Post(n.Validators[0], "a", rotten)[0].Height
	for _, p := range n.Validators { // One that has yet to commit the block never could without its blob.
		n.WaitStatus(p, "has the block", func(s client.Status) bool { return s.Height >= height })
	}
	n.Kill(n.Validators...)
	for _, p := range n.Validators {
		for _, path := range filesOf(n, p, segments) {
			data, err := os.ReadFile(path)
			n.Must(err)
			n.Must(os.WriteFile(path, bytes.ReplaceAll(data, rotten, make([]byte, len(rotten))), 0o600))
		}
	}
	n.Start(running...)
	n.WaitReady(n.Validators...)
	for range 10 {
		intact = append(intact, n.Post(n.Validators[0], "a", harness.RandomBytes(999))...)
	}
	return n, keepers, intact
}

func awaitIntact(t *testing.T, n *harness.Network, keepers devnet.Fleet, intact []chain.Receipt) {
	for _, p := range keepers {
		n.Eventually(p.Name+" has the intact blobs", func() error {
			for _, r := range intact {
				if _, err := harness.Client(p).Blob(n.Context(), r.Commitment); errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrExpired) {
					t.Fatalf("%s denies a blob of block %d: %v", p.Name, r.Height, err)
				} else if err != nil {
					return err
				}
			}
			return nil
		})
	}
}

//go:build long

package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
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

// restoreAQuorum backs up three validators of four, saves a blob, kills all four, and
// puts the backups in place. Only the followers and v003 then have that blob.
func restoreAQuorum(t *testing.T, n *harness.Network) (restored devnet.Fleet, saved chain.Receipt) {
	restored = n.Validators[:3]
	n.Kill(restored...)
	backups := backUp(t, n, restored)
	n.Start(restored...)
	n.WaitBlocks(15, n.All...)
	saved = n.Post(n.All[len(n.All)-1], "a", harness.RandomBytes(999))[0]
	n.WaitBlocks(2, n.All...)
	n.Kill(n.Validators...)
	restoreHomes(n, backups)
	for _, p := range n.Followers {
		n.WaitStatus(p, "stalls", func(s client.Status) bool { return s.State == client.Stalled })
	}
	return restored, saved
}

// startWithoutTheFourth has the operator order the restored validators on, although v003 has later blocks. Their marks would refuse.
func startWithoutTheFourth(t *testing.T, n *harness.Network, restored devnet.Fleet) {
	for _, p := range restored {
		n.Must(p.Reboot())
	}
	n.Start(restored...)
	expectAWaitFor(t, n, n.Validators[3], restored...)
	_, err := resume(t, n, restored[0])
	n.Must(err)
}

func TestARestoredQuorumCatchesUpFromAFollowerAndDoesNotFork(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	restored, saved := restoreAQuorum(t, n)
	n.Start(restored...)
	operator, err := home.ReadKey(filepath.Join(n.Dir, devnet.OperatorKeyFile))
	n.Must(err)
	for _, p := range restored {
		s := n.WaitStatus(p, "has the follower's blocks, and waits for the fourth", func(s client.Status) bool {
			return s.Height >= saved.Height && s.Wait != nil && s.Wait.Restored && strings.Contains(s.Reason, "the answers of "+n.Validators[3].Name)
		})
		order, err := s.Wait.Order(n.Genesis)
		n.Must(err)
		n.Must(client.Node{URL: p.API}.Resume(t.Context(), n.Genesis.SignResume(operator, order)))
	}
	if out, err := resume(t, n, restored[0]); err == nil || !strings.Contains(out+err.Error(), "were restored") {
		t.Errorf("without the fourth, barge resume ends with %v:\n%s", err, out)
	}
	if out, err := harness.Barge(t, "recover", "--home", string(restored[0].Dir), "--lost", n.Validators[3].Name, "--force"); err == nil || !strings.Contains(out+err.Error(), "were restored") {
		t.Errorf("without the fourth, barge recover ends with %v:\n%s", err, out)
	}
	n.Start(n.Validators[3])
	recoverUntil(t, n, n.Status(n.Followers[0]).Height+3)
	n.WaitReady(n.All...)
	n.Check([]chain.Receipt{saved}, n.All...)
}

// giveOrder signs an order that keeps the blocks of the holders, which are stopped, and copies it to some nodes.
func giveOrder(t *testing.T, n *harness.Network, holders, to devnet.Fleet) {
	file := filepath.Join(t.TempDir(), "order.json")
	args := []string{"order", "--operator-key", filepath.Join(n.Dir, devnet.OperatorKeyFile), "--output", file, "--keep-nothing"}
	for _, p := range holders {
		args = append(args, "--home", string(p.Dir))
	}
	_, err := harness.Barge(t, args...)
	n.Must(err)
	text, err := os.ReadFile(file)
	n.Must(err)
	for _, p := range to {
		n.Must(os.WriteFile(p.Dir.Path(home.OrderFile), text, 0o600))
	}
}

func expectExitForAFork(t *testing.T, p *devnet.Process) {
	t.Helper()
	select {
	case <-p.Ended():
	case <-time.After(30 * time.Second):
		t.Fatalf("%s runs on after a fork", p.Name)
	}
	if exit, ok := errors.AsType[*exec.ExitError](p.Wait()); !ok || exit.ExitCode() != 7 || !strings.Contains(p.LogTail(1), "fork: ") {
		t.Fatalf("%s ended with %v:\n%s", p.Name, p.Wait(), p.LogTail(3))
	}
}

// This follows "A fork" in docs/recovery.md. The follower is down while the restored validators start.
func TestAForkStopsEveryNodeUntilTheOperatorChoosesABranch(t *testing.T) {
	t.Parallel()
	forkAndChoose(t, harness.Start(t, harness.Size(4, 1)))
}

func TestAnOrderReachesForkedNodesUnderALaterCharter(t *testing.T) {
	t.Parallel()
	forkAndChoose(t, amended(t, harness.Start(t, harness.Size(4, 1))))
}

// amended returns a network once all its nodes are under a second charter, which its genesis then knows.
func amended(t *testing.T, n *harness.Network) *harness.Network {
	a := convene(t, n)
	a.approve(a.propose(n.Validators[0], "--set", "max_blobs=7"), n.Validators[:3]...)
	a.awaitCharter(1, n.All...)
	c := a.stranger(n.Validators[0])
	n.Must(c.SyncCharters(t.Context()))
	n.Must(n.Genesis.Recall(c.Genesis().Checkpoint()))
	return n
}

func forkAndChoose(t *testing.T, n *harness.Network) {
	n.ExpectEvidence()
	follower := n.Followers[0]
	restored, _ := restoreAQuorum(t, n)
	abandoned := n.Status(follower).Height + 1 // v003 may have one more.
	n.Kill(follower)
	startWithoutTheFourth(t, n, restored)
	n.WaitStatus(restored[0], "outgrows the old branch", func(s client.Status) bool { return s.Height > abandoned+2 })
	saved := n.Post(restored[0], "a", harness.RandomBytes(999))
	n.Must(follower.Start())

	for _, p := range harness.Without(n.All, n.Validators[3]) {
		expectExitForAFork(t, p)
		paths, err := p.Dir.Forks()
		if err != nil || len(paths) != 1 || !strings.HasSuffix(paths[0], ".json") {
			t.Fatalf("%s has evidence in %v: %v", p.Name, paths, err)
		}
		out, err := harness.Barge(t, "evidence", paths[0], "--genesis", p.Dir.Path(home.GenesisFile))
		if n.Must(err); !strings.Contains(out, "Proven") {
			t.Errorf("barge evidence says:\n%s", out)
		}
		n.Must(p.Start())
		expectExitForAFork(t, p)
	}

	// The new branch is kept. Only v000 is given the order, and the others get it from a peer when they show their evidence. v003 must not stop them again.
	n.Must(os.RemoveAll(follower.Dir.Store()))
	giveOrder(t, n, restored, restored[:1])
	n.Start(restored[0])
	n.Start(harness.Without(n.All, restored[0], n.Validators[3])...)
	n.WaitReady(harness.Without(n.All, n.Validators[3])...)
	n.Must(n.Validators[3].Start())
	expectExitForAFork(t, n.Validators[3])
	n.Must(os.RemoveAll(n.Validators[3].Dir.Store()))
	n.Start(n.Validators[3])
	n.WaitReady(n.All...)
	n.Check(saved, n.All...)
}

// The order names a block of the new branch. The follower keeps its store at first, and has no peer to learn from.
func TestANodeWithAnotherBlockThanTheNamedOneDoesNotStart(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	n.ExpectEvidence()
	follower := n.Followers[0]
	restored, _ := restoreAQuorum(t, n)
	abandoned := n.Status(follower).Height
	n.Kill(follower)
	startWithoutTheFourth(t, n, restored)
	n.WaitStatus(restored[0], "outgrows the old branch", func(s client.Status) bool { return s.Height > abandoned+2 })
	block, err := harness.Client(restored[0]).Block(t.Context(), abandoned)
	n.Must(err)
	saved := n.Post(restored[0], "a", harness.RandomBytes(999))
	n.Kill(restored...)
	text, err := json.Marshal(block)
	n.Must(errors.Join(err, os.WriteFile(follower.Dir.Path("chosen.json"), text, 0o600)))
	n.Configure(follower, func(c *home.Config) { c.Fork = home.Fork{SettledThrough: 1000, ChosenBlock: "chosen.json"} })
	n.Must(follower.Start())
	expectExitForAFork(t, follower)

	giveOrder(t, n, restored, n.All)
	n.Must(os.RemoveAll(follower.Dir.Store()))
	running := harness.Without(n.All, n.Validators[3])
	n.Start(running...)
	n.WaitReady(running...)
	n.Check(saved, running...)
}

// The second follower starts only when the others have just found the fork.
func TestANodeThatConnectsToOneThatIsStoppingForAForkStopsToo(t *testing.T) {
	n := harness.Start(t, harness.Size(4, 2))
	n.ExpectEvidence()
	restored, _ := restoreAQuorum(t, n)
	abandoned := n.Status(n.Followers[0]).Height
	n.Kill(n.Followers...)
	startWithoutTheFourth(t, n, restored)
	n.WaitStatus(restored[0], "outgrows the old branch", func(s client.Status) bool { return s.Height > abandoned+2 })
	n.Must(n.Followers[0].Start())
	for _, p := range restored {
		n.WaitLog(p, "fork: ")
	}
	n.Must(n.Followers[1].Start())
	for _, p := range harness.Without(n.All, n.Validators[3]) {
		expectExitForAFork(t, p)
	}
}

// backUp copies the homes of stopped nodes, and returns the folder of each copy.
func backUp(t *testing.T, n *harness.Network, nodes devnet.Fleet) map[*devnet.Process]string {
	backups := map[*devnet.Process]string{}
	for _, p := range nodes {
		backups[p] = t.TempDir()
		n.Must(p.Snapshot(backups[p]))
	}
	return backups
}

func restoreHomes(n *harness.Network, backups map[*devnet.Process]string) {
	for p, backup := range backups {
		n.Must(p.RestoreHome(backup))
	}
}

// recoverUntil recovers each validator whose status says that the quorum needs it, by force only in the place of a signed order, until all nodes have reached a height.
func recoverUntil(t *testing.T, n *harness.Network, height uint64) { recoverAt(t, n, height, n.All) }

// recoverAt is recoverUntil for a network in which only some nodes can reach that height, or whose operator takes further steps.
func recoverAt(t *testing.T, n *harness.Network, height uint64, nodes devnet.Fleet, further ...func(*testing.T, *harness.Network)) {
	n.Eventually("the chain goes on", func() error {
		for _, p := range n.Validators {
			if s := n.Status(p); strings.Contains(s.Reason, "Lost signing records") {
				isForced := !strings.Contains(s.Reason, "run barge recover:") && !s.Order.IsSigned()
				out, err := harness.Barge(t, "recover", "--home", string(p.Dir), fmt.Sprint("--force=", isForced))
				t.Log(out, err) // The chain may have moved meanwhile.
			}
		}
		for _, step := range further {
			step(t, n)
		}
		for _, p := range nodes {
			if s := n.Status(p); s.Height < height {
				return fmt.Errorf("%s is at height %d: %s", p.Name, s.Height, s.Reason)
			}
		}
		return nil
	})
}

// giveUpPrecommit runs barge resume if every validator has answered, and only marks of the block above every node's tip hold the chain back.
// The validators were then stopped while they voted on that.
func giveUpPrecommit(t *testing.T, n *harness.Network) {
	var tip uint64
	statuses := map[string]client.Status{}
	for _, p := range n.All {
		s := n.Status(p)
		if strings.Contains(s.Reason, "Lost signing records") || strings.Contains(s.Reason, "waits for the answers") {
			return
		}
		statuses[p.Name], tip = s, max(tip, s.Height)
	}
	hasOtherReason := func(name string) bool {
		return !strings.Contains(statuses[name].Reason, fmt.Sprintf("precommitted block %d, and no peer shows that", tip+1))
	}
	for _, p := range n.Validators {
		if s := statuses[p.Name]; s.Height == tip && s.Wait != nil && strings.Contains(s.Reason, "run barge resume") && !slices.ContainsFunc(s.Wait.Missing, hasOtherReason) {
			t.Log("resuming without block", tip+1, n.Network.Resume(n.Context(), p.Node, s))
			return
		}
	}
}

// This follows "A fork" too, but keeps the original branch.
func TestTheOperatorCanChooseTheShorterBranch(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	n.ExpectEvidence()
	restored, saved := restoreAQuorum(t, n)
	original := n.Status(n.Followers[0]).Height
	n.Kill(n.Followers...)
	startWithoutTheFourth(t, n, restored)
	n.WaitStatus(restored[0], "outgrows the old branch", func(s client.Status) bool { return s.Height > original+5 })
	n.Kill(restored[1:]...)
	abandoned := n.Status(restored[0]).Height + 2 // The others may have had more.
	n.Kill(restored[0])

	giveOrder(t, n, devnet.Fleet{n.Validators[3], n.Followers[0]}, n.All)
	for _, p := range restored {
		n.Must(os.RemoveAll(p.Dir.Store()))
	}
	n.Start(n.Validators[3], n.Followers[0], restored[0])
	n.WaitStatus(restored[0], "has the original branch", func(s client.Status) bool { return s.Height >= original })
	n.Start(restored[1:]...)
	recoverUntil(t, n, abandoned+3)
	n.Check([]chain.Receipt{saved}, n.All...)
}

// This follows "Giving up blocks". The follower alone has the blocks since the backups, but has lost a blob of one.
func TestTheOperatorCanGiveUpBlocksThatNoNodeCanSupply(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	n.ExpectEvidence()
	follower := n.Followers[0]
	n.Kill(n.Validators...)
	backups := backUp(t, n, n.Validators)
	n.Start(n.Validators...)
	n.WaitReady(n.All...)
	damaged := n.Post(follower, "a", harness.RandomBytes(99_999))[0].Height
	n.WaitBlocks(5, n.All...)
	n.Kill(n.All...)
	restoreHomes(n, backups)
	for _, path := range filesOf(n, follower, segments) {
		n.Must(os.Truncate(path, 0))
	}
	n.Start(follower, n.Validators[0], n.Validators[1])
	lost := n.WaitStatus(n.Validators[0], "waits for the lost blocks", func(s client.Status) bool { return s.Sync != nil && s.Sync.Target > damaged+2 }).Sync.Target
	n.Start(n.Validators[2:]...)
	if out, err := harness.Barge(t, "recover", "--home", string(n.Validators[0].Dir), "--force"); err == nil || !strings.Contains(out+err.Error(), "Giving up blocks") {
		t.Errorf("a recovery that has no effect ends with %v:\n%s", err, out)
	}

	n.Kill(n.All...)
	n.Must(os.RemoveAll(follower.Dir.Store()))
	giveOrder(t, n, n.Validators, n.All)
	n.Start(n.All...)
	recoverUntil(t, n, lost+3)
}

// This follows "A damaged block in the only copy". Half of the validators are archives, and the
// survivor cannot supply a blob from before the backups either: it is damaged there, or has expired.
func TestOneDamagedBlobInTheOnlyCopyCostsNoOther(t *testing.T) {
	t.Parallel()
	for name, expires := range map[string]bool{"damaged": false, "expired": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := []func(*devnet.Options){harness.Size(4, 2)}
			if expires {
				options = append(options, withRetention(shortWindow))
			}
			n := harness.New(t, options...)
			n.ExpectEvidence()
			survivor, spare, archives := n.Followers[0], n.Followers[1], n.Validators[:2]
			running := harness.Without(n.All, spare)
			for _, p := range archives {
				n.Configure(p, func(c *home.Config) { c.Storage.Archive = true })
			}
			n.Start(running...)
			n.WaitReady(running...)
			older, rotten, intact := harness.RandomBytes(999), harness.RandomBytes(999), harness.RandomBytes(999)
			earlier := n.Post(archives[0], "a", older)[0]
			holders := running
			if expires {
				waitExpired(n, survivor, earlier.Height+20)
				holders = archives
			}
			n.Kill(n.Validators...)
			backups := backUp(t, n, n.Validators)
			n.Start(n.Validators...)
			n.WaitReady(running...)
			n.Post(survivor, "a", rotten)
			later := n.Post(survivor, "a", intact)[0]

			n.Kill(n.Validators[2:]...) // The chain ends first, so that the survivor does have its last block.
			n.WaitStatus(survivor, "has the last block", func(s client.Status) bool {
				return s.CannotCommit != "" && s.Height >= max(n.Status(archives[0]).Height, n.Status(archives[1]).Height)
			})
			n.Kill(running...) // Step 1
			for _, path := range filesOf(n, survivor, segments) {
				data, err := os.ReadFile(path)
				n.Must(err)
				for _, blob := range [][]byte{older, rotten} {
					data = bytes.ReplaceAll(data, blob, make([]byte, len(blob)))
				}
				n.Must(os.WriteFile(path, data, 0o600))
			}
			aside := t.TempDir()
			for p, backup := range backups { // Step 2
				n.Must(errors.Join(p.RestoreHome(backup), os.Rename(p.Dir.Store(), filepath.Join(aside, p.Name)), os.CopyFS(p.Dir.Store(), os.DirFS(survivor.Dir.Store()))))
			}
			n.Must(os.CopyFS(spare.Dir.Store(), os.DirFS(filepath.Join(aside, archives[0].Name)))) // Step 3
			n.Configure(spare, func(c *home.Config) { c.Storage.Archive = true })
			h, err := home.Load(spare.Dir)
			n.Must(err)
			for _, p := range running {
				n.Configure(p, func(c *home.Config) { c.Contacts = append(c.Contacts, home.ContactOf(h.Self())) })
			}
			n.Start(n.All...) // Step 4
			recoverAt(t, n, later.Height+5, running, giveUpPrecommit)
			for _, p := range holders {
				n.Eventually(p.Name+" has both intact blobs", func() error {
					for commitment, want := range map[chain.Hash][]byte{earlier.Commitment: older, later.Commitment: intact} {
						got, err := harness.Client(p).Blob(n.Context(), commitment)
						if errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrNotFound) {
							t.Errorf("%s has denied %s: %v", p.Name, commitment, err)
						}
						if err != nil || !bytes.Equal(got, want) {
							return fmt.Errorf("it gives %d bytes of %s: %v", len(got), commitment, err)
						}
					}
					return nil
				})
			}
		})
	}
}

// The lost blocks admit a writer and remove it again, so the operator has nothing to repeat.
func TestNoRegistryOfGivenUpBlocksIsCommittedAgain(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	n.ExpectEvidence()
	operator, err := home.ReadKey(filepath.Join(n.Dir, devnet.OperatorKeyFile))
	n.Must(err)
	change := func(edit func(chain.Registry) chain.Registry) *chain.Registry {
		c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{n.All[0].API}})
		n.Must(err)
		r, err := c.ChangeRegistry(n.Context(), operator, func(r chain.Registry) (chain.Registry, error) { return edit(r), nil })
		n.Must(err)
		return r
	}
	n.WaitBlocks(1, n.All...)
	n.Kill(n.All...)
	backups := backUp(t, n, n.All)
	n.Start(n.All...)
	n.WaitReady(n.All...)
	leaked := change(func(r chain.Registry) chain.Registry {
		return r.With(chain.Registration{Name: "a", Writers: []chain.PublicKey{operator.Public()}})
	})
	change(func(r chain.Registry) chain.Registry { return r.Without("a") })
	lost := n.Status(n.All[0]).Height
	n.Kill(n.All...)
	restoreHomes(n, backups)
	giveOrder(t, n, n.All, n.All)
	n.Start(n.All...)
	recoverUntil(t, n, lost)
	n.WaitReady(n.All...)

	if receipt, err := harness.Client(n.All[1]).PostRegistry(n.Context(), leaked); !errors.Is(err, client.ErrStale) {
		t.Fatalf("a registry of the lost blocks gets %+v, %v", receipt, err)
	}
	if r := change(func(r chain.Registry) chain.Registry { return r }); r.Sequence != leaked.Sequence || len(r.Namespaces) > 0 {
		t.Errorf("the operator's next registry is %+v", r)
	}
}

// This follows "Giving up blocks" to the letter. The first follower turns up later with the lost blocks, and the second gets the order only from a peer.
func TestNoBlockThatWasGivenUpIsServedOrWaitedFor(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 2))
	n.ExpectEvidence()
	holder, stranger := n.Followers[0], n.Followers[1]
	kept := n.Post(holder, "a", harness.RandomBytes(999))
	n.WaitBlocks(2, n.All...)
	n.Kill(n.All...)
	backups := backUp(t, n, n.Validators)
	n.Start(harness.Without(n.All, stranger)...)
	n.WaitReady(holder)
	n.WaitBlocks(5, holder)
	lost := n.Post(holder, "a", harness.RandomBytes(999))[0]
	n.Kill(harness.Without(n.All, stranger)...)
	restoreHomes(n, backups)
	giveOrder(t, n, n.Validators, devnet.Fleet{holder, n.Validators[0]})

	n.Start(holder)
	for _, path := range []string{"/v1/blobs/" + lost.Commitment.String(), fmt.Sprint("/v1/blocks/", lost.Height, "?stale=true")} {
		answer, err := http.Get(holder.API + path)
		n.Must(err)
		if answer.Body.Close(); answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s gets %s", path, answer.Status)
		}
	}
	n.Start(n.Validators...)
	n.Resume(n.Validators) // Half of the followers are down.
	expectExitForAFork(t, holder)
	n.Must(errors.Join(os.RemoveAll(holder.Dir.Store()), os.RemoveAll(stranger.Dir.Store())))
	n.Start(n.Followers...)
	n.WaitReady(n.All...)
	n.Check(append(kept, n.Post(stranger, "a", harness.RandomBytes(999))...), n.All...)
}

// This follows "Giving up blocks" with backups that are older than the window. Two validators have jumped to
// blocks that the follower had. Without the blocks that are given up, nothing shows the others that they may jump too.
func TestBlocksCanBeGivenUpAfterSomeValidatorsHaveJumped(t *testing.T) {
	t.Parallel()
	n, damaged, _ := jumpBeforeALostBlock(t)
	follower, jumped, left := n.Followers[0], n.Validators[:2], n.Validators[2:]
	n.Kill(follower, jumped[0], jumped[1])
	n.Must(os.RemoveAll(follower.Dir.Store()))
	giveOrder(t, n, jumped, n.All)
	for _, p := range left {
		n.Must(os.RemoveAll(p.Dir.Store()))
		n.Must(os.CopyFS(p.Dir.Store(), os.DirFS(jumped[0].Dir.Store())))
	}
	n.Start(n.All...)
	recoverUntil(t, n, damaged+3)
}

// The order's earliest height is derived, and the nodes that need it get the order from their peers.
func TestAnEmptyNodeJumpsByASignedOrder(t *testing.T) {
	t.Parallel()
	n, damaged, _ := jumpBeforeALostBlock(t)
	follower, jumped := n.Followers[0], n.Validators[:2]
	n.Kill(follower, jumped[0], jumped[1])
	n.Must(os.RemoveAll(follower.Dir.Store()))
	giveOrder(t, n, jumped, jumped)
	n.Start(n.All...)
	n.WaitStatus(n.Validators[3], "has the order", func(s client.Status) bool { return s.Order.IsSigned() })
	n.Eventually("the others have it too", func() error {
		return errors.Join(n.Logged(n.Validators[2], "going by the operator's order"), n.Logged(follower, "going by the operator's order"))
	})
	n.WaitStatus(follower, "has started again", func(s client.Status) bool { return s.Order.IsSigned() })
	recoverUntil(t, n, damaged+3)
}

// The order is unsigned, in the settings of earlier releases. No store is copied, so two validators and the follower jump by the operator's word alone.
func TestANodeWithAnEmptyDiskJoinsAfterBlocksWereGivenUp(t *testing.T) {
	t.Parallel()
	n, damaged, lost := jumpBeforeALostBlock(t)
	follower, jumped := n.Followers[0], n.Validators[:2]
	earliest := n.Status(jumped[0]).EarliestHeight
	n.Kill(follower, jumped[0], jumped[1])
	n.Must(os.RemoveAll(follower.Dir.Store()))
	last, err := harness.Barge(t, "last-block", "--home", string(jumped[0].Dir))
	n.Must(err)
	for _, p := range n.All {
		n.Must(os.WriteFile(p.Dir.Path("chosen.json"), []byte(last), 0o600))
		n.Configure(p, func(c *home.Config) {
			c.Fork = home.Fork{SettledThrough: lost, ChosenBlock: "chosen.json", EarliestHeight: earliest}
		})
	}
	n.Start(n.All...)
	recoverUntil(t, n, damaged+3)
}

// jumpBeforeALostBlock restores the validators from backups that are older than the window. The first two
// then run, and have fetched the follower's blocks up to one that is damaged. No node has a block above lost.
func jumpBeforeALostBlock(t *testing.T) (n *harness.Network, damaged, lost uint64) {
	n = harness.Start(t, harness.Size(4, 1), withRetention(8*time.Second))
	n.ExpectEvidence()
	follower, jumped := n.Followers[0], n.Validators[:2]
	n.Kill(n.Validators...)
	backups := backUp(t, n, n.Validators)
	n.Start(n.Validators...)
	backedUp := n.Status(follower).Height
	n.WaitStatus(follower, "has left the backups behind", func(s client.Status) bool { return s.EarliestHeight > backedUp+30 })
	damaged = n.Post(follower, "a", harness.RandomBytes(99_999))[0].Height
	n.WaitStatus(follower, "goes on", func(s client.Status) bool { return s.Height > damaged+2 })
	lost = n.Status(follower).Height + 20 // It goes on until it is killed.
	n.Kill(n.All...)
	restoreHomes(n, backups)
	for _, path := range filesOf(n, follower, segments) {
		n.Must(os.Truncate(path, 0))
	}
	n.Start(follower, jumped[0], jumped[1])
	for _, p := range jumped {
		n.WaitStatus(p, "has jumped", func(s client.Status) bool { return s.Height == damaged-1 })
	}
	return n, damaged, lost
}

// The second follower is down until all who saw the fork have exited. Then one of those is started again, as its supervisor would do.
func TestANodeThatMissedAForkIsShownItWhenAStoppedOneIsStartedAgain(t *testing.T) {
	t.Parallel()
	missAFork(t, harness.Start(t, harness.Size(4, 2)))
}

func TestANodeThatMissedAForkIsShownItUnderALaterCharter(t *testing.T) {
	t.Parallel()
	missAFork(t, amended(t, harness.Start(t, harness.Size(4, 2))))
}

func missAFork(t *testing.T, n *harness.Network) {
	n.ExpectEvidence()
	restored, _ := restoreAQuorum(t, n)
	witness, late := n.Followers[0], n.Followers[1]
	abandoned := n.Status(witness).Height
	n.Kill(n.Followers...)
	startWithoutTheFourth(t, n, restored)
	n.WaitStatus(restored[0], "outgrows the old branch", func(s client.Status) bool { return s.Height > abandoned+2 })
	n.Must(witness.Start())
	for _, p := range append(devnet.Fleet{witness}, restored...) {
		expectExitForAFork(t, p)
	}
	// A validator waits to be called by a follower, and a follower must call.
	for _, c := range []struct{ runsOn, stopped *devnet.Process }{{late, restored[0]}, {n.Validators[3], witness}} {
		n.Start(c.runsOn)
		n.Eventually(c.runsOn.Name+" is shown the fork", func() error {
			n.Must(c.stopped.Start())
			expectExitForAFork(t, c.stopped)
			return n.Logged(c.runsOn, "fork: ")
		})
		expectExitForAFork(t, c.runsOn)
	}
}

//go:build long

package test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/trace"
	"github.com/barge-chain/barge/internal/protocol/replica"
	"github.com/barge-chain/barge/test/harness"
)

const lostRecord = "signing record is old, empty or damaged"

func expectNoLostRecord(t *testing.T, n *harness.Network) {
	t.Helper()
	for _, p := range n.Validators {
		if n.Logged(p, lostRecord) == nil {
			t.Errorf("%s kept its disk, but believes that its signing record was lost", p.Name)
		}
	}
}

// signedThrough reports whether a validator, since its last start, has signed at or below a height.
func signedThrough(n *harness.Network, p *devnet.Process, height uint64) bool {
	signing := []replica.EventKind{replica.PartSigned, replica.Sealed, replica.Reproposed, replica.Prevoted, replica.Precommitted}
	return slices.ContainsFunc(events(n, p), func(e trace.Event) bool {
		return e.Height <= height && slices.Contains(signing, replica.EventKind(e.Kind))
	})
}

// stallAfterAVote kills v000 and v001, and returns the open height once a survivor has prevoted in it.
// Without a quorum it need not, as when the proposer died before this round began. It must then vote once it has one, and the scene is set again.
func stallAfterAVote(n *harness.Network, p *devnet.Process) (height uint64, killed chain.Time) {
	for tries := 1; ; tries++ {
		anyInstant(n)
		n.Kill(n.Validators[:2]...)
		killed = chain.TimeOf(time.Now())
		height = n.WaitStatus(p, "stalls", func(s client.Status) bool { return s.State == client.Stalled }).Height + 1
		stalled, hasVoted := time.Now(), false
		n.Eventually("it has voted in the open height", func() error {
			hasVoted = slices.ContainsFunc(events(n, p), func(e trace.Event) bool { return e.Kind == replica.Prevoted.String() && e.Height == height })
			if !hasVoted && (tries == 3 || time.Since(stalled) < 20*time.Second) {
				return fmt.Errorf("no prevote at height %d", height)
			}
			return nil
		})
		if hasVoted {
			return height, killed
		}
		n.Start(n.Validators[0])
		n.WaitBlocks(4, harness.Without(n.Validators, n.Validators[1])...)
		n.Start(n.Validators[1])
		n.WaitBlocks(4, n.Validators...)
	}
}

// forgetMidHeight holds the chain at a height in which v003 has voted, changes
// its disk, and starts it and v000 again. That leaves v001 down, so the quorum
// needs a validator that must not sign. It returns v003's floor.
func forgetMidHeight(t *testing.T, n *harness.Network, changeDisk func() error) (floor uint64) {
	t.Helper()
	p := n.Validators[3]
	height, killed := stallAfterAVote(n, p)
	n.Kill(p)
	n.Must(changeDisk())
	n.Start(p, n.Validators[0])

	floor = n.WaitStatus(p, "catches up and explains the stall", func(s client.Status) bool {
		// v000 may return with the last precommit, or the commit, of a block sealed before the kill.
		caughtUp := s.Height == height-1 || s.Height == height && s.Time <= killed
		return caughtUp && s.State == client.Stalled && strings.Contains(s.Reason, "Lost signing records")
	}).Floor
	if floor < height || signedThrough(n, p, floor) {
		t.Fatalf("it had signed at height %d, and has a floor of %d: %+v", height, floor, events(n, p))
	}
	return floor
}

// disks are the ways to lose a signing record. Each prepares on the running
// validator, and returns what to do once it is down.
var disks = map[string]func(*testing.T, *harness.Network, *devnet.Process) func() error{
	"wiped": func(_ *testing.T, _ *harness.Network, p *devnet.Process) func() error { return p.WipeHome },
	"restored": func(t *testing.T, n *harness.Network, p *devnet.Process) func() error {
		backup := t.TempDir()
		n.Kill(p)
		n.Must(p.Snapshot(backup))
		n.Start(p)
		n.WaitReady(p)
		n.WaitBlocks(10, p)
		return func() error { return p.RestoreHome(backup) }
	},
	"flipped bytes in the log": func(_ *testing.T, n *harness.Network, p *devnet.Process) func() error {
		return func() error {
			return errors.Join(flipBytes(p.Dir.SigningLog()), flipBytes(p.Dir.Path(home.SigningCopyFile)))
		}
	},
}

func TestAValidatorThatForgotWhatItSignedRejoinsByItself(t *testing.T) {
	t.Parallel()
	for name, prepare := range disks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t)
			load, p := n.Load(n.All...), n.Validators[3]
			load.WaitSaved(20)
			floor := forgetMidHeight(t, n, prepare(t, n, p))

			// The floor outlives a crash, although the record now looks whole.
			n.Kill(p)
			n.Start(p, n.Validators[1])
			needVoteOf(n, load, p)
			if signedThrough(n, p, floor) {
				t.Errorf("it signed at or below its floor of %d: %+v", floor, events(n, p))
			}
			n.Check(load.Stop(), n.All...)
			stopAndVerify(t, n)
		})
	}
}

func TestAQuorumThatNeedsAForgetfulValidatorWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	for name, prepare := range disks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t)
			load, p := n.Load(n.All...), n.Validators[3]
			load.WaitSaved(20)
			forgetMidHeight(t, n, prepare(t, n, p))
			up := harness.Without(n.All, n.Validators[1])
			expectStall(t, n, up)

			if out, err := harness.Barge(t, "recover", "--home", string(p.Dir), "--lost", n.Validators[1].Name); err == nil || !strings.Contains(out+err.Error(), "could fork") {
				t.Errorf("without --force, barge recover ends with %v:\n%s", err, out)
			}
			out, err := harness.Barge(t, "recover", "--force", "--home", string(p.Dir), "--lost", n.Validators[1].Name)
			if n.Must(err); !strings.Contains(out, "risk") {
				t.Errorf("barge recover does not state the risk:\n%s", out)
			}
			n.WaitReady(up...)
			load.WaitSaved(20)
			n.Start(n.Validators[1])
			n.Check(load.Stop(), n.All...)
		})
	}
}

// Here the chain never waits, so the disk is lost at whatever step the kill finds.
func TestAValidatorIsWipedAgainAndAgainWhileTheChainRuns(t *testing.T) {
	t.Parallel()
	n := harness.Start(t)
	load := n.Load(n.All...)
	for _, p := range slices.Concat(n.Validators, n.Validators) {
		anyInstant(n)
		n.Kill(p)
		n.Must(p.WipeHome())
		n.Start(p)
		n.WaitStatus(p, "votes again", func(s client.Status) bool { return s.State == client.Live && s.Voting })
		load.WaitSaved(8)
	}
	n.Check(load.Stop(), n.All...)
}

// Only v003 has the saved blob, and it is away when the others return.
func TestAQuorumThatLosesItsDataWaitsForTheBlocksAndNeedsNoOperator(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0))
	lost, holder, backup := n.Validators[:3], n.Validators[3], t.TempDir()
	n.Kill(lost[0])
	n.Must(lost[0].Snapshot(backup))
	n.Start(lost[0])
	n.WaitBlocks(5, n.All...)
	saved := n.Post(holder, "a", harness.RandomBytes(999))[0]
	n.WaitBlocks(3, n.All...)
	n.Kill(n.All...)
	n.Must(errors.Join(lost[0].Restore(backup), lost[1].Wipe(), lost[2].Wipe()))
	n.Start(lost...)
	n.WaitStatus(lost[1], "explains the stall", func(s client.Status) bool { return strings.Contains(s.Reason, "above its chain") })
	if out, err := harness.Barge(t, "recover", "--force", "--home", string(lost[1].Dir), "--lost", holder.Name); err == nil || !strings.Contains(out+err.Error(), "intact") {
		t.Errorf("the recovery of an intact record ends with %v:\n%s", err, out)
	}
	expectStall(t, n, lost)
	n.Start(holder)
	n.WaitReady(n.All...)
	n.Check([]chain.Receipt{saved}, n.All...)
	expectNoLostRecord(t, n)
}

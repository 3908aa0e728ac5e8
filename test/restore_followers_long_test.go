//go:build long

package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/storage/followerfile"
	"github.com/barge-chain/barge/test/harness"
)

// loseEveryValidator backs each up by the runbook, saves a blob, empties their homes, and stops the follower. It returns the folders of the backups.
func loseEveryValidator(t *testing.T, n *harness.Network) (backups []string, saved []chain.Receipt) {
	n.WaitBlocks(3, n.All...)
	for _, p := range n.Validators {
		backups = append(backups, t.TempDir())
		followRunbook(t, n, p, "Backups", backups[len(backups)-1])
		n.WaitReady(n.All...)
	}
	n.WaitBlocks(3, n.All...)
	saved = n.Post(n.Followers[0], "a", harness.RandomBytes(999))
	n.Kill(n.Validators[:2]...)
	time.Sleep(2 * time.Second) // The chain has stopped, and the follower gets its last block.
	n.Kill(n.All[2:]...)
	for _, p := range n.Validators {
		n.Must(p.Reboot())
		n.Must(os.RemoveAll(string(p.Dir)))
		n.Must(os.Mkdir(string(p.Dir), 0o700))
	}
	return backups, saved
}

// expectAWaitForTheFollower plays an operator who runs barge recover wherever a status asks for it, for 6 s.
func expectAWaitForTheFollower(t *testing.T, n *harness.Network) {
	t.Helper()
	for _, p := range n.Validators {
		n.WaitStatus(p, "waits for the follower", func(s client.Status) bool {
			return s.Wait != nil && len(s.Wait.Missing) == 0 && slices.Equal(s.Wait.Followers, []string{n.Followers[0].Name})
		})
	}
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		for _, p := range n.Validators {
			s := n.Status(p)
			if s.Voting {
				t.Fatalf("%s votes above block %d", p.Name, s.Height)
			}
			if strings.Contains(s.Reason, "Lost signing records") {
				out, err := harness.Barge(t, "recover", "--force", "--home", string(p.Dir))
				t.Log(out, err)
			}
		}
	}
}

// goOnWithTheFollowersBlocks starts the follower. The validators fetch its blocks, refuse a recovery, and go on by an order that keeps all.
func goOnWithTheFollowersBlocks(t *testing.T, n *harness.Network, saved []chain.Receipt) {
	n.Start(n.Followers...)
	tip := n.Status(n.Followers[0]).Height
	for _, p := range n.Validators {
		n.WaitStatus(p, "has the blocks, and asks for an order", func(s client.Status) bool {
			return s.Height >= tip && strings.Contains(s.Reason, "if the quorum still needs it, see 'Giving up blocks'") && !strings.Contains(s.Reason, "Lost signing records")
		})
	}
	if out, err := harness.Barge(t, "recover", "--force", "--home", string(n.Validators[0].Dir)); err == nil || !strings.Contains(out+err.Error(), "after barge restore") {
		t.Errorf("barge recover ends with %v:\n%s", err, out)
	}
	n.Kill(n.Followers...)
	giveOrder(t, n, n.Followers, n.Followers)
	n.Start(n.Followers...)
	for _, p := range n.Validators {
		n.WaitStatus(p, "has the order", func(s client.Status) bool { return s.Order.Height == tip && s.Order.Era > 0 })
	}
	recoverAt(t, n, tip+3, n.All)
	n.Check(saved, n.All...)
}

func TestValidatorsThatAreAllRestoredByTheRunbookWaitForALateFollower(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	backups, saved := loseEveryValidator(t, n)
	for i, p := range n.Validators {
		followRunbook(t, n, p, "Restoring a node", backups[i])
	}
	expectAWaitForTheFollower(t, n)

	out, err := resume(t, n, n.Validators[0], "--height", fmt.Sprint(saved[0].Height))
	if err == nil || !strings.Contains(out+err.Error(), "could fork the chain") {
		t.Fatalf("below the last receipt barge resume ends with %v:\n%s", err, out)
	}
	goOnWithTheFollowersBlocks(t, n, saved)
}

// The state folder is lost too, and no store is restored. Without the list, that would look like a launch.
func TestTheBackupOfAHomeAloneRemembersTheFollowers(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 1))
	n.Kill(n.Validators...)
	state := t.TempDir()
	for _, p := range n.Validators {
		n.Configure(p, func(c *home.Config) { c.Storage.StateDir = filepath.Join(state, p.Name) })
	}
	n.Start(n.Validators...)
	n.WaitReady(n.All...)
	backups, saved := loseEveryValidator(t, n)
	n.Must(os.RemoveAll(state))
	for i, p := range n.Validators {
		expectStep(t, p, restoreStep(t)+" --no-store", backups[i], "")
		n.Must(os.RemoveAll(p.Dir.Path(followerfile.Name))) // A read-only home has only the copy in data/.
	}
	n.Start(n.Validators...)
	expectAWaitForTheFollower(t, n)
	goOnWithTheFollowersBlocks(t, n, saved)
}

// The node's settings survive, so only the signer's restore can leave a note. The signer is a quorum by itself.
func TestRestoredSignersHoldTheirNodesBack(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	p, backups := n.Validators[0], t.TempDir()
	n.Must(p.Stop())
	signer := splitOffSigner(t, n, p)
	n.Must(errorOf(harness.Barge(t, "backup", "--home", string(signer.Dir), "--to", backups)))
	n.Must(errors.Join(signer.Reboot(), p.Reboot()))
	n.Must(os.RemoveAll(string(signer.Dir)))
	n.Must(errorOf(harness.Barge(t, "restore", "--home", string(signer.Dir), "--from", backups)))
	n.Must(os.RemoveAll(p.Dir.Store()))
	n.Must(signer.Start())
	n.Start(p)
	n.WaitStatus(p, "waits for a witness", func(s client.Status) bool { return s.Wait != nil && s.Wait.Restored })
	if out, err := resume(t, n, p); err == nil || !strings.Contains(out+err.Error(), "were restored") {
		t.Errorf("barge resume ends with %v:\n%s", err, out)
	}
}

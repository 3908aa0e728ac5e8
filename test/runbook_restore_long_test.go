//go:build long

package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// noRoom lets the rest of a line create files, and write nothing into them.
const noRoom = "ulimit -f 0; "

// lostNode backs a node up, and empties its home. It also returns the lines that restore it.
func lostNode(t *testing.T) (n *harness.Network, p *devnet.Process, backups string, steps []string) {
	n = harness.Start(t, harness.Size(1, 0))
	p, backups = n.Validators[0], t.TempDir()
	n.Post(p, "a", harness.RandomBytes(100))
	followRunbook(t, n, p, "Backups", backups)
	n.Must(p.WaitServing(n.Context()))
	n.Must(p.Stop())
	n.Must(os.RemoveAll(string(p.Dir)))
	n.Must(os.Mkdir(string(p.Dir), 0o700))
	return n, p, backups, stepsUnder(t, "Restoring a node")
}

func TestTheRunbookRestoresAStoreInPlaceOrFails(t *testing.T) {
	t.Parallel()
	n, p, backups, steps := lostNode(t)
	step := func(line, from string, succeeds bool) {
		t.Helper()
		if out, err := runStep(t, p, line, from); (err == nil) != succeeds {
			t.Fatalf("%s\nends with %v\n%s", line, err, out)
		}
	}
	for _, volume := range []string{"blobs", "index"} {
		n.Must(os.MkdirAll(filepath.Join(p.Dir.Store(), volume, "lost+found"), 0o700))
	}
	step(steps[0], backups, true)
	step(steps[1], t.TempDir(), false)
	step(noRoom+steps[1], backups, false)
	if _, err := p.Dir.Lock(); err == nil {
		t.Fatal("a node can start on half a copy")
	}
	step(steps[1], backups, true)
	if out, err := exec.Command("diff", "-r", "-x", "lost+found", filepath.Join(backups, "store"), p.Dir.Store()).CombinedOutput(); err != nil {
		t.Fatalf("the store is not the backup's: %v\n%s", err, out)
	}

	n.Must(os.RemoveAll(p.Dir.Store()))
	step("sudo -u barge barge prune --home /var/lib/barge", backups, true) // Like a start, it makes an empty store.
	step(steps[1], backups, false)
}

func TestTheRunbooksRestoreOfAHomeCanBeRepeated(t *testing.T) {
	t.Parallel()
	n, p, backups, steps := lostNode(t)
	if _, err := runStep(t, p, noRoom+steps[0], backups); err == nil {
		t.Fatal("it succeeds without room")
	}
	for _, line := range []string{steps[0], "tar -C /var/lib/barge --compare -zf /backup/home.tar.gz"} {
		if out, err := runStep(t, p, line, backups); err != nil {
			t.Fatalf("%s: %v\n%s", line, err, out)
		}
	}
	_, err := home.Load(p.Dir)
	n.Must(err)
}

// expectStep runs a line, which must fail with the refusal's words, or succeed if there are none.
func expectStep(t *testing.T, p *devnet.Process, line, backups, refusal string) {
	t.Helper()
	if out, err := runStep(t, p, line, backups); (err == nil) != (refusal == "") || !strings.Contains(lastLine(out), refusal) {
		t.Fatalf("%s\nends with %v, want the refusal %q\n%s", line, err, refusal, out)
	}
}

const compareStores = "diff -r /backup/store /var/lib/barge/data/store"

// storeBackup returns the line that replaces the backup's store.
func storeBackup(t *testing.T) string {
	return stepsUnder(t, "Backups")[3]
}

func TestTheRunbookCopiesAStoreThroughLinks(t *testing.T) {
	t.Parallel()
	n, p, backups, steps := lostNode(t)
	n.Must(os.MkdirAll(p.Dir.Store(), 0o700))
	for _, name := range []string{"blobs", "index"} {
		n.Must(os.Symlink(t.TempDir(), filepath.Join(p.Dir.Store(), name)))
	}
	for _, line := range []string{
		steps[1], compareStores, "cd /var/lib/barge/data/store; test -L blobs; test -L index",
		storeBackup(t), compareStores, "cd /backup/store; test ! -L blobs; test ! -L index",
	} {
		expectStep(t, p, line, backups, "")
	}
}

func TestTheRunbookTellsAStoreWithoutBlobsFromOneThatSurvived(t *testing.T) {
	t.Parallel()
	_, p, backups, steps := lostNode(t)
	expectStep(t, p, steps[1], backups, "")
	expectStep(t, p, steps[1], backups, "a store is there")
	expectStep(t, p, "cd /var/lib/barge/data; rm -r store/blobs/*; echo newer >store/index/newer; cp -a store before", backups, "")
	expectStep(t, p, steps[1], backups, "move the rest aside and repeat")
	for _, line := range []string{"cd /var/lib/barge/data; diff -r before store; mv store aside", steps[1], compareStores} {
		expectStep(t, p, line, backups, "")
	}
}

func TestTheRunbookNeverCopiesAnUnfinishedStore(t *testing.T) {
	t.Parallel()
	_, p, backups, steps := lostNode(t)
	if _, err := runStep(t, p, noRoom+steps[1], backups); err == nil {
		t.Fatal("it succeeds without room")
	}
	expectStep(t, p, "cp -a /backup/store /backup/before", backups, "")
	expectStep(t, p, storeBackup(t), backups, "finish the restore first")
	for _, line := range []string{"diff -r /backup/before /backup/store", steps[1], compareStores} {
		expectStep(t, p, line, backups, "")
	}
	expectStep(t, p, "rm -r /var/lib/barge/data; touch /backup/store/blobs/restoring", backups, "")
	expectStep(t, p, steps[1], backups, "the copy is unfinished")
}

// A small stack stands for many files, since it lowers the limit on a command's arguments.
func TestTheRunbookFindsTheBlocksOfAVeryLargeBackup(t *testing.T) {
	t.Parallel()
	_, p, backups, steps := lostNode(t)
	expectStep(t, p, "cd /backup/store/blobs; seq -f '9%0199.0f' 2000 | xargs touch", backups, "")
	expectStep(t, p, "ulimit -s 1024\n"+steps[1], backups, "")
}

func TestTheRunbooksBackupHasLinkedKeysAndAttestations(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	p, backups := n.Validators[0], t.TempDir()
	n.WaitBlocks(3, p)
	n.Must(p.Stop())
	backup, restore := stepsUnder(t, "Backups"), stepsUnder(t, "Restoring a node")
	for _, line := range []string{
		"cd /var/lib/barge; echo proof >data/fork-1.json; cp -a . /backup/before; mv node.key /backup/vault; ln -s /backup/vault node.key",
		backup[0], storeBackup(t), "rm -r /var/lib/barge/* /backup/vault", restore[0], restore[1],
		"cmp {/backup/before,/var/lib/barge}/node.key",
		"diff -r {/backup/before,/var/lib/barge}/data/attestations",
		"cmp /backup/{before/data,proofs}/fork-1.json",
	} {
		expectStep(t, p, line, backups, "")
	}
}

func TestTheRunbookRestoresABackupWithoutProofs(t *testing.T) {
	t.Parallel()
	_, p, backups, steps := lostNode(t)
	for _, line := range []string{"rm -r /backup/proofs", steps[1], compareStores} {
		expectStep(t, p, line, backups, "")
	}
}

// Cron runs the lines as one script, and sees only its exit code.
func TestTheRunbooksBackupFailsIfItCopiesNothingAndStillStartsTheNode(t *testing.T) {
	t.Parallel()
	_, p, backups, steps := lostNode(t)
	expectStep(t, p, steps[1], backups, "")
	script := "set +e; systemctl() { echo did $1; }\n" + codeUnder(t, "docs/runbook.md", "Backups")[1]
	for to, works := range map[string]bool{backups: true, filepath.Join(backups, "not", "mounted"): false} {
		if out, err := runStep(t, p, script, to); (err == nil) != works || lastLine(out) != "did start" {
			t.Errorf("a backup to %s ends with %v:\n%s", to, err, out)
		}
	}
}

func TestTheRunbooksUpgradeWaitsForANodeAtAnyAddress(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 1))
	wait := strings.TrimSpace(stepsUnder(t, "Rolling upgrade")[1])
	if out, err := runStep(t, n.Validators[0], wait+" --timeout 300ms", ""); err == nil {
		t.Errorf("it ends for a node that is down: %s", out)
	}
	n.Must(n.All.Start())
	for _, p := range n.All {
		if out, err := runStep(t, p, wait, ""); err != nil || !strings.Contains(string(out), p.Name) || n.Status(p).Voting != (p == n.Validators[0]) {
			t.Errorf("for %s it ends with %v: %s", p.Name, err, out)
		}
	}
}

//go:build long

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// noRoom lets the rest of a line create files, and write nothing into them.
const noRoom = "ulimit -f 0; "

func backupStep(t *testing.T) string  { return strings.TrimSpace(stepsUnder(t, "Backups")[0]) }
func restoreStep(t *testing.T) string { return strings.TrimSpace(stepsUnder(t, "Restoring a node")[0]) }

// lostNode backs a running node up, and empties its home.
func lostNode(t *testing.T) (n *harness.Network, p *devnet.Process, backups string) {
	n = harness.Start(t, harness.Size(1, 0))
	p, backups = n.Validators[0], t.TempDir()
	n.Post(p, "a", harness.RandomBytes(100))
	followRunbook(t, n, p, "Backups", backups)
	n.Must(p.Stop())
	n.Must(os.RemoveAll(string(p.Dir)))
	n.Must(os.Mkdir(string(p.Dir), 0o700))
	return n, p, backups
}

// expectStep runs a line, which must fail with the refusal's words, or succeed if there are none.
func expectStep(t *testing.T, p *devnet.Process, line, backups, refusal string) {
	t.Helper()
	if out, err := runStep(t, p, line, backups); (err == nil) != (refusal == "") || !strings.Contains(string(out), refusal) {
		t.Fatalf("%s\nends with %v, want the refusal %q\n%s", line, err, refusal, out)
	}
}

const compareStores = "diff -r -x lost+found /backup/000001-*/store /var/lib/barge/data/store"

func TestTheRunbookRestoresAStoreInPlaceOrFails(t *testing.T) {
	t.Parallel()
	n, p, backups := lostNode(t)
	for _, volume := range []string{"blobs", "index"} {
		n.Must(os.MkdirAll(filepath.Join(p.Dir.Store(), volume, "lost+found"), 0o700))
	}
	expectStep(t, p, restoreStep(t)+" --no-store", backups, "")
	expectStep(t, p, restoreStep(t), t.TempDir(), "no finished backup")
	expectStep(t, p, noRoom+restoreStep(t), backups, "file too large")
	if _, err := p.Dir.Lock(); err == nil {
		t.Fatal("a node can start on half a copy")
	}
	expectStep(t, p, restoreStep(t), backups, "")
	expectStep(t, p, compareStores, backups, "")

	n.Must(os.RemoveAll(p.Dir.Store()))
	expectStep(t, p, "sudo -u barge barge prune --home /var/lib/barge", backups, "") // Like a start, it makes an empty store.
	expectStep(t, p, restoreStep(t), backups, "a store is there")
}

func TestTheRunbooksRestoreOfAHomeCanBeRepeated(t *testing.T) {
	t.Parallel()
	n, p, backups := lostNode(t)
	expectStep(t, p, noRoom+restoreStep(t), backups, "file too large")
	for _, line := range []string{restoreStep(t), restoreStep(t), "rm /var/lib/barge/restored.json", "diff -r -x data /backup/0*/home /var/lib/barge"} {
		expectStep(t, p, line, backups, "")
	}
	_, err := home.Load(p.Dir)
	n.Must(err)
}

func TestTheRunbookCopiesAStoreThroughLinks(t *testing.T) {
	t.Parallel()
	n, p, backups := lostNode(t)
	n.Must(os.MkdirAll(p.Dir.Store(), 0o700))
	for _, name := range []string{"blobs", "index"} {
		n.Must(os.Symlink(t.TempDir(), filepath.Join(p.Dir.Store(), name)))
	}
	for _, line := range []string{
		restoreStep(t), compareStores, "cd /var/lib/barge/data/store; test -L blobs; test -L index",
		"rm -r /backup/0*", backupStep(t), compareStores, "cd /backup/0*/store; test ! -L blobs; test ! -L index",
	} {
		expectStep(t, p, line, backups, "")
	}
}

func TestTheRunbookTellsAStoreWithoutBlobsFromOneThatSurvived(t *testing.T) {
	t.Parallel()
	_, p, backups := lostNode(t)
	expectStep(t, p, restoreStep(t), backups, "")
	expectStep(t, p, restoreStep(t)+" | grep 'A store is there'", backups, "")
	expectStep(t, p, "cd /var/lib/barge/data; rm -r store/blobs/*; echo newer >store/index/newer; cp -a store before", backups, "")
	expectStep(t, p, restoreStep(t), backups, "aside, keep them, and repeat")
	for _, line := range []string{"cd /var/lib/barge/data; diff -r before store; mv store aside", restoreStep(t), compareStores} {
		expectStep(t, p, line, backups, "")
	}
}

func TestTheRunbookNeverCopiesAnUnfinishedStore(t *testing.T) {
	t.Parallel()
	_, p, backups := lostNode(t)
	expectStep(t, p, restoreStep(t)+" --no-store; cp -a /backup/0* /backup/before", backups, "")
	expectStep(t, p, noRoom+restoreStep(t), backups, "file too large")
	expectStep(t, p, backupStep(t), backups, "finish the restore first")
	for _, line := range []string{"diff -r /backup/before /backup/0*", restoreStep(t), compareStores} {
		expectStep(t, p, line, backups, "")
	}
	expectStep(t, p, "rm -r /var/lib/barge/data; mv /backup/0* /backup/unfinished", backups, "")
	for _, from := range []string{backups, filepath.Join(backups, "unfinished")} {
		expectStep(t, p, restoreStep(t), from, "no finished backup")
	}
}

// A small stack stands for many files, since it lowers the limit on a command's arguments.
func TestTheRunbookFindsTheBlocksOfAVeryLargeBackup(t *testing.T) {
	t.Parallel()
	_, p, backups := lostNode(t)
	for _, line := range []string{
		restoreStep(t), "rm -r /backup/0*; cd /var/lib/barge/data/store/blobs; seq -f '9%0199.0f' 2000 | xargs touch",
		"ulimit -s 1024 -n 256; " + backupStep(t) + "; rm -r /var/lib/barge/data; " + restoreStep(t), compareStores,
	} {
		expectStep(t, p, line, backups, "")
	}
}

func TestTheRunbooksBackupHasLinkedKeysAndAttestations(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	p, backups := n.Validators[0], t.TempDir()
	n.WaitBlocks(3, p)
	n.Must(p.Stop())
	for _, line := range []string{
		"cd /var/lib/barge; echo proof >data/fork-1.json; cp -a . /backup/before; mv node.key /backup/vault; ln -s /backup/vault node.key",
		backupStep(t), "rm -r /var/lib/barge/* /backup/vault", restoreStep(t),
		"cmp {/backup/before,/var/lib/barge}/node.key",
		"diff -r -x uncopied {/backup/before,/var/lib/barge}/data/attestations",
		"test -e /var/lib/barge/data/attestations/uncopied",
		"cmp /backup/{before,0*/home}/data/fork-1.json; test ! -e /var/lib/barge/data/fork-1.json",
	} {
		expectStep(t, p, line, backups, "")
	}
}

func TestTheRunbookRestoresABackupWithoutProofs(t *testing.T) {
	t.Parallel()
	_, p, backups := lostNode(t)
	for _, line := range []string{
		restoreStep(t), "rm -rf /backup/0* /var/lib/barge/data/attestations", backupStep(t), "rm -r /var/lib/barge/data", restoreStep(t), compareStores,
	} {
		expectStep(t, p, line, backups, "")
	}
}

// Cron sees only the exit code.
func TestTheRunbooksBackupFailsIfItCopiesNothing(t *testing.T) {
	t.Parallel()
	_, p, backups := lostNode(t)
	expectStep(t, p, restoreStep(t), backups, "")
	expectStep(t, p, "ln -s not/mounted /backup/link; "+backupStep(t)+"/link/node", backups, "no backup was made")
	expectStep(t, p, noRoom+backupStep(t), backups, "no backup was made")
	expectStep(t, p, "rm /var/lib/barge/data/store/blobs/*.seg; "+backupStep(t), backups, "has lost the blobs")
	expectStep(t, p, "rm -r /var/lib/barge/data; "+backupStep(t), backups, "mount its disk")
	for _, line := range []string{restoreStep(t), compareStores} {
		expectStep(t, p, line, backups, "")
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

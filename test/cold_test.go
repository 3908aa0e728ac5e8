//go:build long

package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// unmount leaves an empty folder at a path, until the result is called.
func unmount(n *harness.Network, path string) (mount func()) {
	n.Must(errors.Join(os.Rename(path, path+".away"), os.Mkdir(path, 0o700)))
	return func() { n.Must(errors.Join(os.Remove(path), os.Rename(path+".away", path))) } // It must still be empty.
}

func awaitCold(n *harness.Network, p *devnet.Process, state string) {
	n.WaitStatus(p, "says that its first cold folder is "+state, func(s client.Status) bool { return len(s.Cold) > 0 && s.Cold[0].State == state })
}

// awaitAllButCold waits until /readyz fails for a cold folder, which is the last thing that it checks.
func awaitAllButCold(n *harness.Network, p *devnet.Process) {
	n.WaitStatus(p, "is ready but for a cold folder", func(client.Status) bool {
		status, body, _ := harness.Get(p.API + "/readyz")
		return status == 503 && strings.Contains(body, "cold folder, which is unmounted")
	})
}

// One validator is down throughout, so every block needs the vote of the one whose cold disk fails.
func TestAValidatorVotesWhileItsColdDiskHangsIsUnmountedAndIsLost(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 0), quickly)
	p, other, hdd := n.Validators[0], n.Validators[1], filepath.Join(t.TempDir(), "hdd")
	n.Must(os.Mkdir(hdd, 0o700))
	n.Configure(p, func(c *home.Config) { c.Storage.Cold, c.Storage.Hot.Duration = []string{hdd}, time.Second })
	n.Start(n.All...)
	n.WaitReady(n.All...)
	old := n.Post(other, "a", harness.RandomBytes(chain.MaxBlobSize), harness.RandomBytes(100))
	n.WaitBlocks(2, p)
	n.Must(p.Stop()) // That ends the segment.
	n.Start(p)
	n.WaitStatus(p, "votes, and has moved a segment", func(s client.Status) bool { return s.Voting && len(s.Cold) > 0 && s.Cold[0].Files > 0 })
	n.Kill(n.Validators[3])
	n.Check(old, p)

	run := func(args ...string) (string, error) {
		return harness.Barge(t, append(args, "--home", string(p.Dir))...)
	}
	putsOff := func() {
		t.Helper()
		if status, body, err := harness.Get(fmt.Sprint(p.API, "/v1/blobs/", old[0].Commitment)); status != 503 {
			t.Fatalf("the node answers %d %.100q: %v", status, body, err)
		}
		n.Read(p, n.Post(p, "a", harness.RandomBytes(100))[0].Commitment)
		if s := n.Status(p); s.Repair != nil || n.Metric(p, "barge_damaged_reads_total") > 0 {
			t.Fatalf("it takes the blocks for damaged: %+v", s.Repair)
		}
	}
	if _, err := run("cold", "lost", hdd); err == nil || !strings.Contains(err.Error(), "can be read") {
		t.Fatalf("a sound folder is declared lost: %v", err)
	}

	// Opening a pipe that has no writer hangs in the kernel.
	files, _ := filepath.Glob(filepath.Join(hdd, "*", "*.seg"))
	n.Must(errors.Join(os.Rename(files[0], files[0]+".real"), syscall.Mkfifo(files[0], 0o600)))
	putsOff()
	awaitCold(n, p, "hung")
	n.Must(p.Stop())
	n.Must(os.Rename(files[0]+".real", files[0]))

	mount := unmount(n, hdd)
	n.Start(p)
	awaitCold(n, p, "unmounted")
	awaitAllButCold(n, p)
	putsOff()
	if _, err := run("status"); err == nil {
		t.Error("barge status passes the node")
	}
	mount()
	awaitCold(n, p, "ok")
	n.Check(old, p)

	unmount(n, hdd)
	n.Must(errorOf(run("cold", "lost", hdd)))
	awaitCold(n, p, "lost")
	n.WaitStatus(p, "waits for a folder to put them in", func(s client.Status) bool { return s.Repair != nil })
	n.Read(p, n.Post(p, "a", harness.RandomBytes(100))[0].Commitment)
	n.Must(errorOf(run("cold", "lost", hdd, "--replaced")))
	n.WaitStatus(p, "has them again", func(s client.Status) bool { return s.Repair == nil && s.State == client.Live && s.Cold[0].Files > 0 })
	n.Must(p.Stop())
	if _, err := run("verify"); err != nil && !onlyLacksAttestations.MatchString(err.Error()) {
		t.Error(err)
	}
	if _, err := os.Stat(filepath.Join(p.Dir.Store(), "blobs", filepath.Base(files[0]))); err == nil {
		t.Error("the segment has come back to the fast disk")
	}
}

// Each node runs on while its disk is replaced, and the next one's turn comes as soon as /readyz answers.
func TestReplacingEveryColdDiskInTurnLosesNoBlob(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 0), quickly)
	disks := map[*devnet.Process]string{}
	for _, p := range n.All {
		disks[p] = filepath.Join(t.TempDir(), "hdd")
		n.Must(os.Mkdir(disks[p], 0o700))
		n.Configure(p, func(c *home.Config) { c.Storage.Cold, c.Storage.Hot.Duration = []string{disks[p]}, time.Second })
	}
	n.Start(n.All...)
	n.WaitReady(n.All...)
	old := n.Post(n.All[0], "a", harness.RandomBytes(chain.MaxBlobSize), harness.RandomBytes(100))
	n.Check(old, n.All...)
	for _, p := range n.All {
		n.Must(p.Stop()) // That ends the segment.
		n.Start(p)
		n.WaitStatus(p, "votes, and has moved a segment", func(s client.Status) bool { return s.Voting && len(s.Cold) > 0 && s.Cold[0].Files > 0 })
	}
	for _, p := range n.All {
		unmount(n, disks[p])
		n.Must(errorOf(harness.Barge(t, "cold", "lost", disks[p], "--replaced", "--home", string(p.Dir))))
		n.WaitReady(p)
		copies, _ := filepath.Glob(filepath.Join(disks[p], "*", "*.seg"))
		if len(copies) == 0 {
			t.Fatalf("%s is ready, and its new disk is empty", p.Name)
		}
	}
	n.Check(old, n.All...)
}

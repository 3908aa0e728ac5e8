package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// terminal is barge devnet as a shell runs it: in a process group of its own.
type terminal struct {
	*exec.Cmd
	screen string
	nodes  []int // their process ids
}

func runDevnet(t *testing.T, args ...string) *terminal {
	t.Helper()
	screen, err := os.Create(filepath.Join(t.TempDir(), "screen"))
	if err != nil {
		t.Fatal(err)
	}
	defer screen.Close()
	term := &terminal{Cmd: exec.Command(harness.Binary(t), append([]string{"devnet"}, args...)...)}
	term.Stdout, term.Stderr, term.SysProcAttr = screen, screen, &syscall.SysProcAttr{Setpgid: true}
	if err := term.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = term.Process.Signal(syscall.SIGTERM); _ = term.Wait() }) // It may have ended.
	harness.Eventually(t, "the devnet runs", func() error {
		text, err := os.ReadFile(screen.Name())
		if term.screen = string(text); !strings.Contains(term.screen, "Ctrl-C stops it") {
			return fmt.Errorf("it has printed %q, %v", text, err)
		}
		return nil
	})
	for _, row := range regexp.MustCompile(`(\d+) +http://`).FindAllStringSubmatch(term.screen, -1) {
		pid, _ := strconv.Atoi(row[1])
		term.nodes = append(term.nodes, pid)
	}
	return term
}

func (term *terminal) pressCtrlC(t *testing.T) {
	t.Helper()
	if err := syscall.Kill(-term.Process.Pid, syscall.SIGINT); err != nil {
		t.Fatal(err)
	}
	if err := term.Wait(); err != nil {
		t.Fatalf("after Ctrl-C: %v", err)
	}
	for _, pid := range term.nodes {
		if syscall.Kill(pid, 0) == nil {
			t.Errorf("process %d was left behind", pid)
		}
	}
}

func TestDevnetStopsOnCtrlCAndGoesOnWithTheSameChain(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "net")
	port := strconv.Itoa(harness.Ports(t, 6))
	first := runDevnet(t, "--dir", dir, "--base-port", port)
	suggestion := regexp.MustCompile(`curl --data-binary '(.*)' (http://.*)/v1/namespaces/(.*)/blobs`).FindStringSubmatch(first.screen)
	if len(first.nodes) != 6 || suggestion == nil {
		t.Fatalf("want six nodes and a post to try:\n%s", first.screen)
	}
	receipt, err := client.Node{URL: suggestion[2]}.Post(t.Context(), chain.Namespace(suggestion[3]), []byte(suggestion[1]))
	if err != nil {
		t.Fatal(err)
	}
	if out, err := harness.Barge(t, "devnet", "--dir", dir); err == nil || !strings.Contains(out, "is in use") {
		t.Errorf("a second devnet in the same folder gave %v:\n%s", err, out)
	}
	if out, err := harness.Barge(t, "devnet", "--dir", t.TempDir(), "--base-port", port); err == nil || !strings.Contains(out, "which is taken") {
		t.Errorf("a second devnet on the same ports gave %v:\n%s", err, out)
	}
	first.pressCtrlC(t)

	second := runDevnet(t, "--dir", dir)
	network, err := devnet.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	n := harness.Adopt(t, network)
	n.WaitBlocks(1, n.All...)
	n.Check([]chain.Receipt{receipt}, n.All...)
	second.pressCtrlC(t)
}

func TestDevnetEmulatesFiveRegions(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	term := runDevnet(t, "--dir", dir, "--wan", "--validators", "5", "--followers", "0", "--base-port", strconv.Itoa(harness.Ports(t, 5)))
	network, err := devnet.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	// No quorum is near enough for two steps of voting to take less.
	for _, node := range network.Nodes {
		_, page, err := harness.Get(node.API + "/metrics")
		if !strings.Contains(page, `barge_seal_to_commit_seconds_bucket{le="0.05"} 0`) || strings.Contains(page, "barge_seal_to_commit_seconds_count 0") {
			t.Errorf("%s, in %s, committed a block within 50 ms, or none at all: %v", node.Name, node.Region, err)
		}
	}
	term.pressCtrlC(t)
}

func TestDevnetRunsOneHostsPart(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(4, 0), func(o *devnet.Options) {
		here, there := devnet.Host{Name: "127.0.0.1", Region: "here"}, devnet.Host{Name: "localhost", Region: "there"}
		o.Hosts = []devnet.Host{here, there, here, there}
	})
	n.Start(n.All[0], n.All[2])
	term := runDevnet(t, "--dir", n.Dir, "--host", "localhost")
	if len(term.nodes) != 2 {
		t.Fatalf("want two nodes:\n%s", term.screen)
	}
	n.WaitBlocks(2, n.All...)
	term.pressCtrlC(t)
}

func TestNodesEndWithAKilledDevnet(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends a process with its parent")
	}
	t.Parallel()
	n := harness.New(t)
	term := runDevnet(t, "--dir", n.Dir)
	n.Must(term.Process.Kill())
	for _, p := range n.All {
		n.Eventually(p.Name+" has ended", func() error {
			unlock, err := p.Dir.Lock()
			if err == nil {
				unlock()
			}
			return err
		})
	}
}

package test

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestThePageOnStreamsQuotesItsExamples(t *testing.T) {
	quotes := regexp.MustCompile("(?s)```(go|python)\n(.*?)```").FindAllStringSubmatch(checkedIn(t, "docs/streams.md"), -1)
	squeeze := func(code string) string { return strings.Join(strings.Fields(code), " ") }
	for _, quote := range quotes {
		file := map[string]string{"go": "examples/rollup/main.go", "python": "examples/rollup/rollup.py"}[quote[1]]
		for part := range strings.SplitSeq(quote[2], "\n\n") {
			if !strings.Contains(squeeze(checkedIn(t, file)), squeeze(part)) {
				t.Errorf("%s does not have\n%s", file, part)
			}
		}
	}
	if len(quotes) < 2 {
		t.Errorf("the page has %d quotes", len(quotes))
	}
}

// In each language a sequencer is paused, its standby takes over, and it is fenced when it wakes. The full node has every block that either was told is saved.
func TestTheExampleRollupsFailOver(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, withStreams("in-go", "in-python"))
	key, program := writeStreamKey(t, n), filepath.Join(t.TempDir(), "rollup")
	if out, err := exec.Command("go", "-C", harness.Root(), "build", "-buildvcs=false", "-o", program, "./examples/rollup").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	proxy := n.Proxy("proxy", n.Followers, "--namespace", "in-python", "--key", key)
	n.Start(proxy)
	for language, command := range map[string][]string{
		"go":     {program, "-genesis", n.GenesisFile(), "-key", key, "-nodes", n.Followers[0].API, "-namespace", "in-go"},
		"python": {"python3", filepath.Join(harness.Root(), "examples/rollup/rollup.py"), proxy.API + "/v1/namespaces/in-python"},
	} {
		start := func(role string) *devnet.Process {
			p := harness.Program(t, language+"-"+role, append(command[:len(command):len(command)], role)...)
			n.Must(p.Start())
			return p
		}
		node, sequencer := start("node"), start("sequencer")
		n.WaitLog(sequencer, "saved 10 ")
		standby := start("standby")
		n.WaitLog(standby, "applied 10 ")
		sequencer.Pause()
		n.WaitLog(standby, "saved ")
		sequencer.Resume()
		n.WaitLog(sequencer, "fenced")
		if sequencer.Wait() == nil || !standby.Running() {
			t.Errorf("in %s, the fenced sequencer has not failed, or the standby has", language)
		}
		standby.Kill()
		for _, p := range []*devnet.Process{sequencer, standby} {
			log, err := os.ReadFile(p.LogPath)
			n.Must(err)
			for _, saved := range regexp.MustCompile(`saved (\d+ [0-9a-f]{64})\n`).FindAllSubmatch(log, -1) {
				n.WaitLog(node, fmt.Sprintf("applied %s", saved[1]))
			}
		}
		node.Kill()
	}
}

func TestThePythonExampleSaysWhatIsWrongWithItsURL(t *testing.T) {
	t.Parallel()
	closed, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer closed.Close() // It keeps the port, and hangs up on every caller.
	go func() {
		for conn, err := closed.Accept(); err == nil; conn, err = closed.Accept() {
			conn.Close()
		}
	}()
	address := closed.Addr().String()
	for url, want := range map[string]string{address: "begins with http", "http://batcher:secret@" + address: "BARGE_TOKEN", "http://" + address: "trying again"} {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		example := exec.CommandContext(ctx, "python3", filepath.Join(harness.Root(), "examples/rollup/rollup.py"), url+"/v1/namespaces/a", "sequencer")
		complaints, err := example.StderrPipe()
		if err := cmp.Or(err, example.Start()); err != nil {
			t.Fatal(err)
		}
		if line, _ := bufio.NewReader(complaints).ReadString('\n'); !strings.Contains(line, want) {
			t.Errorf("with %s it says %q", url, line)
		}
		cancel()
		_ = example.Wait() // It has failed, or has been killed.
	}
}

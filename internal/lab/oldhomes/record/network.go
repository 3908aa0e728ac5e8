package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/barge-chain/barge/internal/lab/oldhomes"
)

const archive = 4

var (
	names   = []string{"v000", "v001", "v002", "v003", "f000", "f001"}
	running = []int{0, 1, 2, 3, archive}
)

// A node has four ports: for peers, for its API, for the relay in front of the first, and for its admin.
func address(node, port int) string { return fmt.Sprint("127.0.0.1:", *basePort+4*node+port) }
func api(node int) string           { return "http://" + address(node, 1) }

// network runs the earlier release by its command line alone, since this release's packages would write this release's files.
type network struct {
	dir       string
	processes map[int]*exec.Cmd
	delay     atomic.Int64 // of every link, each way
	gate      sync.RWMutex // Nothing passes while it is locked.
}

func newNetwork() *network {
	n := &network{dir: must(os.MkdirTemp("", "barge-record-")), processes: map[int]*exec.Cmd{}}
	n.run("init", "--dir", ".", "--base-port", fmt.Sprint(*basePort), "--block-interval", "250ms", "--retention", "150s", "--max-blobs", "2",
		"--history", "1000", "--history-blobs", "0", "--behind", "f001")
	for node, name := range names {
		path := filepath.Join(n.dir, name, "config.toml")
		config := string(must(os.ReadFile(path)))
		for peer := range names {
			for _, key := range []string{"address = '", "advertise = '"} {
				config = strings.ReplaceAll(config, key+address(peer, 0), key+address(peer, 2))
			}
		}
		if node == archive {
			config = strings.Replace(config, "archive = false", "archive = true", 1)
		}
		check(os.WriteFile(path, []byte(config), 0o644))
		go n.relay(must(net.Listen("tcp", address(node, 2))), address(node, 0))
	}
	return n
}

func (n *network) command(args ...string) *exec.Cmd {
	c := exec.Command(*barge, args...)
	c.Dir, c.Stderr = n.dir, os.Stderr
	return c
}

func (n *network) run(args ...string) string { return string(must(n.command(args...).Output())) }

// start starts some nodes, or else all that run, and waits until they are ready.
func (n *network) start(nodes ...int) {
	if nodes == nil {
		nodes = running
	}
	for _, node := range nodes {
		n.processes[node] = n.command("node", "--home", names[node])
		check(n.processes[node].Start())
	}
	for _, node := range nodes {
		await(func() bool {
			answer, err := oldhomes.Answer{Path: "/readyz"}.Ask(api(node))
			return err == nil && answer.Status == http.StatusOK
		})
	}
}

// signal also waits for the nodes that it ends.
func (n *network) signal(signal syscall.Signal, nodes ...int) {
	for _, node := range nodes {
		if c := n.processes[node]; c != nil {
			_ = c.Process.Signal(signal) // It may have ended.
		}
	}
	for _, node := range nodes {
		if c := n.processes[node]; c != nil && signal != syscall.SIGSTOP {
			_ = c.Wait() // It reports the signal.
		}
	}
}

func post(path string, data []byte) []byte {
	response := must(http.Post(api(0)+path, "application/octet-stream", bytes.NewReader(data)))
	defer response.Body.Close()
	body := must(io.ReadAll(response.Body))
	if response.StatusCode/100 != 2 {
		panic(fmt.Sprintf("%s: %s", path, body))
	}
	return body
}

func (n *network) relay(listener net.Listener, target string) {
	for {
		caller := must(listener.Accept())
		callee, err := net.Dial("tcp", target)
		if err != nil {
			_ = caller.Close() // The node is down.
			continue
		}
		go n.forward(caller, callee)
		go n.forward(callee, caller)
	}
}

func (n *network) forward(from, to net.Conn) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	chunks := make(chan chunk, 1024)
	defer close(chunks)
	go func() {
		defer to.Close()
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			n.gate.RLock()
			_, _ = to.Write(c.data) // The other direction notices a failure.
			n.gate.RUnlock()
		}
	}()
	for buffer := make([]byte, 64<<10); ; {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(time.Duration(n.delay.Load()))}
	}
}

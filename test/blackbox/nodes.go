//go:build linux

package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// node is one process and its home. One goroutine at a time makes it fail.
type node struct {
	Name, Role, Region, Home, API, P2P string // as in network.json

	args    []string // of its process, unless that is barge node
	signer  *node    // that holds its voting key, if any
	memory  string   // the folder that a reboot of its machine empties
	ahead   int32    // by how many seconds its next process's clock is wrong
	clock   *clock   // of its process, if that began with a wrong one
	process *exec.Cmd
	exited  chan struct{}
	ending  atomic.Bool // whether its exit is the harness's doing
	log     *os.File    // the pipe that is its standard error
	logHeld sync.Mutex  // while that pipe is not read

	mute, deaf atomic.Bool  // it cannot send to its peers; it cannot receive
	apart      atomic.Bool  // it reaches only the others that are apart
	walled     atomic.Bool  // it reaches no validator
	faulty     atomic.Bool  // from a fault until it has caught up
	downlink   atomic.Int64 // in bytes a second, or 0 for no limit
	receiving  sync.Mutex   // while bytes pass a downlink that has a limit
	lives      atomic.Int64
	severed    atomic.Pointer[[]*node] // the peers that it does not reach
	status     atomic.Pointer[Line]
	title      atomic.Pointer[string] // its name on the chain, if that has changed
}

func (n *node) data(parts ...string) string {
	return filepath.Join(n.Home, "data", filepath.Join(parts...))
}

func (n *node) backup() string { return filepath.Join(n.Home, "backup") }

// keepLog copies what a node logs to a file, and records the lines that tell of trouble.
func (r *run) keepLog(n *node, path string) {
	source, sink, err := os.Pipe()
	must(err)
	file, err := os.Create(path)
	must(err)
	n.log = sink
	go func() {
		for lines := bufio.NewScanner(source); lines.Scan(); {
			n.logHeld.Lock()
			if text := strings.TrimSpace(lines.Text()); text != "" {
				fmt.Fprintln(file, text)
				for phrase, what := range map[string]string{"banned a peer": "ban", "signed twice": "evidence", "panic: ": "exit"} {
					if strings.Contains(text, phrase) {
						r.add(&Line{Kind: "trouble", What: what, Node: n.Name, Detail: text})
					}
				}
			}
			n.logHeld.Unlock()
		}
	}()
}

func (r *run) startNode(n *node) { r.startMortal(n, false) }

// startMortal starts a node, and says whether that may end by itself.
func (r *run) startMortal(n *node, mayEnd bool) {
	args := n.args
	if args == nil {
		args = []string{"node", "--home", n.Home}
	}
	process, exited := exec.Command(r.barge, args...), make(chan struct{})
	process.Stderr, process.SysProcAttr = n.log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n.memory = filepath.Join(r.memory, n.Name)
	must(os.MkdirAll(n.memory, 0o700))
	process.Env = append(os.Environ(), "RUNTIME_DIRECTORY="+n.memory)
	if n.clock = nil; n.ahead == 0 {
		must(process.Start())
	} else {
		var err error
		n.clock, err = startAhead(process, filepath.Join(r.memory, "proc"), n.ahead)
		must(err)
	}
	n.process, n.exited = process, exited
	n.ending.Store(mayEnd)
	n.lives.Add(1)
	go func() {
		if err := process.Wait(); !n.ending.Load() {
			r.add(&Line{Kind: "trouble", What: "exit", Node: n.Name, Detail: fmt.Sprint("it ended by itself: ", err)})
		}
		close(exited)
	}()
}

func (r *run) endNode(n *node, signal syscall.Signal) {
	n.ending.Store(true)
	if n.process.Process.Signal(signal) != nil {
		<-n.exited // That is on record already.
		return
	}
	late := time.AfterFunc(time.Minute, func() { n.process.Process.Kill() })
	defer late.Stop()
	if <-n.exited; signal == syscall.SIGTERM && !n.process.ProcessState.Success() {
		r.add(&Line{Kind: "trouble", What: "exit", Node: n.Name, Detail: fmt.Sprint("after SIGTERM: ", n.process.ProcessState)})
	}
}

// fail begins a fault at a node, and returns the function that ends and records it.
func (r *run) fail(what string, n *node) (heal func()) {
	n.faulty.Store(true)
	line, undo := &Line{Kind: "fault", What: what, Node: n.Name, T0: r.now()}, func() { r.startNode(n) }
	switch what {
	case "kill":
		r.endNode(n, syscall.SIGKILL)
	case "stop":
		r.endNode(n, syscall.SIGTERM)
	case "pause":
		n.process.Process.Signal(syscall.SIGSTOP)
		undo = func() { n.process.Process.Signal(syscall.SIGCONT) }
	case "cut", "mute", "deaf":
		n.mute.Store(what != "deaf")
		n.deaf.Store(what != "mute")
		undo = func() { n.mute.Store(false); n.deaf.Store(false) }
	case "apart":
		n.apart.Store(true)
		undo = func() { n.apart.Store(false) }
	case "walled":
		n.walled.Store(true)
		undo = func() { n.walled.Store(false) }
	case "narrow", "slim": // The first is too little for the chain's blocks. The second leaves a little for older ones.
		n.downlink.Store(map[string]int64{"narrow": 120e3, "slim": 700e3}[what])
		undo = func() { n.downlink.Store(0) }
	case "severed": // The caller says from whom.
		undo = func() { n.severed.Store(nil) }
	case "hang": // Its next write to the log blocks, as a write to a hanging disk would.
		n.logHeld.Lock()
		go n.log.Write(bytes.Repeat([]byte(strings.Repeat(" ", 1023)+"\n"), 256))
		undo = n.logHeld.Unlock
	}
	return func() { r.add(line); undo() }
}

// failAll is fail for several nodes at once.
func (r *run) failAll(what string, nodes ...*node) (heal func()) {
	var heals []func()
	for _, n := range nodes {
		heals = append(heals, r.fail(what, n))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// alter changes the disk of a node that is not running. A flip may also strike one that is.
// A wipe or a restore takes both copies of a validator's signing record.
func (r *run) alter(what string, n *node) {
	if r.alterData(what, n); what == "wipe" || what == "restore" {
		must(os.RemoveAll(n.signingCopy()))
	}
	if what == "restore" {
		n.restoreSigningCopy()
	}
}

// alterData is alter for data/ alone.
func (r *run) alterData(what string, n *node) {
	r.add(&Line{Kind: "disk", What: what, Node: n.Name})
	switch what {
	case "wipe":
		must(os.RemoveAll(n.data()))
	case "restore":
		must(errors.Join(os.RemoveAll(n.data()), os.CopyFS(n.data(), os.DirFS(n.backup())), os.RemoveAll(n.data(signingCopy))))
	case "unindex":
		must(os.RemoveAll(n.data("store", "index")))
	case "unlabel":
		flip(n.data("store", "label"))
	case "unregister":
		must(os.RemoveAll(n.data("store", "documents")))
	case "flip":
		segments, _ := filepath.Glob(n.data("store", "blobs", "*.seg"))
		for _, path := range segments {
			flip(path)
		}
	}
}

// flip changes one bit of a file, unless that is empty or has just been pruned.
func flip(path string) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		at, b := rand.Int64N(info.Size()), []byte{0}
		file.ReadAt(b, at)
		file.WriteAt([]byte{b[0] ^ 1<<rand.IntN(8)}, at)
	}
}

// snapshot copies the disk of a node that is down or paused.
func (n *node) snapshot() {
	must(errors.Join(os.RemoveAll(n.backup()), os.CopyFS(n.backup(), os.DirFS(n.data()))))
	if record, err := os.ReadFile(n.signingCopy()); err == nil {
		must(os.WriteFile(filepath.Join(n.backup(), signingCopy), record, 0o600))
	}
}

// signingCopy is the second copy of a validator's signing record, in its home.
const signingCopy = "signing-copy.log"

func (n *node) signingCopy() string { return filepath.Join(n.Home, signingCopy) }

func (n *node) restoreSigningCopy() {
	if record, err := os.ReadFile(filepath.Join(n.backup(), signingCopy)); err == nil { // A follower has none, nor has an empty backup.
		must(os.WriteFile(n.signingCopy(), record, 0o600))
	}
}

// reboot empties the memory of a machine whose node is down.
func (r *run) reboot(n *node) {
	r.add(&Line{Kind: "reboot", Node: n.Name})
	must(os.RemoveAll(n.memory))
}

// settle waits until nodes are live, have committed a new block, and vote if they are validators.
// If that takes over a minute the promise is broken, and no more faults are dealt.
func (r *run) settle(nodes ...*node) {
	since, height := r.now(), r.tip.Load().Height
	end := time.Now().Add((deadline + 2) * time.Second)
	for _, n := range nodes {
		if until(time.Until(end), func() bool { l := n.status.Load(); return l != nil && l.T0 > since && recovered(l, height) }) {
			n.faulty.Store(false)
		} else {
			r.gaveUp.Store(true)
		}
	}
}

// recovered reports whether a status shows a node at work above a height.
func recovered(l *Line, height uint64) bool {
	return l.Status.State == "live" && l.Status.Height > height && (l.Status.Voting || !l.Member)
}

// readSigningLogs records each statement that a validator has seen another sign.
func (r *run) readSigningLogs() {
	for _, n := range r.nodes {
		log, _ := os.ReadFile(n.data("signing.log"))
		for _, st := range witnessed(log) {
			if _, known := r.statements.LoadOrStore(st, true); !known {
				r.add(&Line{Kind: "statement", Node: n.Name, Statement: &st})
			}
		}
	}
}

func filter[T any](all []T, keep func(T) bool) (kept []T) {
	for _, v := range all {
		if keep(v) {
			kept = append(kept, v)
		}
	}
	return kept
}

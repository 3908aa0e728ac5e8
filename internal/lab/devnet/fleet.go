package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// Fleet is a list of a network's processes on this machine. A part of a Fleet
// is one too, so fleet[:3].Kill() kills the first three.
type Fleet []*Process

// Fleet prepares a process for each of nodes, without starting any. binary is
// the path of barge.
func (n *Network) Fleet(binary string, nodes []Node) Fleet {
	fleet := make(Fleet, len(nodes))
	var launcher []string
	if crowded(len(nodes)) || n.router != nil && len(nodes) > runtime.NumCPU() {
		launcher = []string{"nice"} // or the program that loads and times them queues behind them all
	}
	for i, node := range nodes {
		fleet[i] = &Process{
			Node: node, Dir: n.Home(node), LogPath: filepath.Join(n.Dir, "logs", node.Name+".log"),
			Command: slices.Concat(launcher, []string{binary, "node", "--home", string(n.Home(node))}), Env: append(threadLimit(len(nodes), n.Threads), n.Env...),
			router: n.router, hasSlowDisk: slices.Contains(n.SlowDisks, node.Name),
		}
		if slices.Contains(n.OneThread, node.Name) {
			fleet[i].Env = append(fleet[i].Env, "GOMAXPROCS=1")
		}
	}
	return fleet
}

// Run starts nodes, behind emulated links if the network has them, and stops
// them when use returns. They may not be ready yet when use is called.
func (n *Network) Run(binary string, nodes []Node, use func(Fleet) error) (err error) {
	for _, node := range nodes {
		if err := n.checkVacant(node); err != nil {
			return err
		}
	}
	if n.Proxied() || n.Routed() {
		ways, err := n.Connect()
		if err != nil {
			return err
		}
		defer ways.Close()
	}
	fleet := n.Fleet(binary, nodes)
	defer func() { err = errors.Join(err, fleet.Stop()) }()
	if err := fleet.Start(); err != nil {
		return err
	}
	return use(fleet)
}

// checkVacant keeps a run from taking the answers of nodes that are already
// there, of this network or of another, for those of its own.
func (n *Network) checkVacant(node Node) error {
	unlock, err := n.Home(node).Lock()
	if err != nil {
		return err
	}
	unlock()
	_, address, _ := strings.Cut(node.API, "://")
	if conn, err := net.DialTimeout("tcp", address, time.Second); err == nil {
		conn.Close()
		return fmt.Errorf("%s needs %s, which is taken: stop the program that has the port, or use a new --dir with another --base-port", node.Name, address)
	}
	return nil
}

// crowded reports whether so many nodes leave no core idle while a block is decided.
func crowded(nodes int) bool { return nodes > 8*runtime.NumCPU() }

// threadLimit shares the cores among many nodes. Each would otherwise spin, and
// collect garbage, with a thread for every core of the machine.
func threadLimit(nodes, wanted int) []string {
	cores := runtime.GOMAXPROCS(0)
	if _, set := os.LookupEnv("GOMAXPROCS"); set {
		return nil
	}
	if crowded(nodes) {
		return []string{"GOMAXPROCS=1"} // A second thread would be woken for each message, and find no core.
	}
	return []string{fmt.Sprint("GOMAXPROCS=", min(cores, cmp.Or(wanted, max(2, 2*cores/nodes))))}
}

// Get returns the process of the named node, or nil.
func (f Fleet) Get(name string) *Process {
	for _, p := range f {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// Start starts every process. After an error some may run, so call Stop.
func (f Fleet) Start() error {
	for _, p := range f {
		if err := p.Start(); err != nil {
			return err
		}
	}
	return nil
}

// WaitReady waits until every node has caught up, or one has ended.
func (f Fleet) WaitReady(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var first sync.Once
	var failure error
	f.each(func(p *Process) {
		if err := p.WaitReady(ctx); err != nil {
			first.Do(func() { failure = err; cancel(err) })
		}
	})
	return failure
}

// Stop stops every running process as [Process.Stop] does, all at once.
func (f Fleet) Stop() error {
	failures := make(chan error, len(f))
	f.each(func(p *Process) { failures <- p.Stop() })
	var err error
	for range f {
		err = errors.Join(err, <-failures)
	}
	return err
}

// Kill sends every process SIGKILL at once, and waits for them to end.
func (f Fleet) Kill() { f.each((*Process).Kill) }

func (f Fleet) each(do func(*Process)) {
	var all sync.WaitGroup
	for _, p := range f {
		all.Go(func() { do(p) })
	}
	all.Wait()
}

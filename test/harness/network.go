package harness

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/home"
)

// Patience is how long anything may take. It only turns a hang into a failure:
// these tests judge behaviour, and benchmarks judge speed.
const Patience = 90 * time.Second

// Network is a test's own network. Its methods fail the test, so they belong on the test's goroutine.
type Network struct {
	*devnet.Network
	All, Validators, Followers devnet.Fleet
	Links                      *wan.Emulator // only with [devnet.Options.Proxied]
	t                          testing.TB
	alarms                     []string // what no log may say
}

// Size sets the number of nodes. The default is 4 and 2.
func Size(validators, followers int) func(*devnet.Options) {
	return func(o *devnet.Options) { o.Validators, o.Followers = validators, followers }
}

// New writes a network with four blocks a second on free ports, and starts nothing. Its pace is steady, except under TestAtTheDefaultPace.
func New(t testing.TB, adjust ...func(*devnet.Options)) *Network {
	t.Helper()
	o := devnet.DefaultOptions()
	if o.BlockInterval = 250 * time.Millisecond; !strings.HasPrefix(t.Name(), "TestAtTheDefaultPace/") {
		o.Pace = chain.Steady
	}
	for _, change := range adjust {
		change(&o)
	}
	o.BasePort = Ports(t, o.Validators+o.Followers)
	network, err := devnet.Init(t.TempDir(), o)
	if err != nil {
		t.Fatal(err)
	}
	return Adopt(t, network)
}

// Start is New, and then waits until every node is ready.
func Start(t testing.TB, adjust ...func(*devnet.Options)) *Network {
	t.Helper()
	n := New(t, adjust...)
	n.Start(n.All...)
	n.WaitReady(n.All...)
	return n
}

// Adopt takes charge of a network that was written in some other way.
func Adopt(t testing.TB, network *devnet.Network) *Network {
	t.Helper()
	all, validators := network.Fleet(Binary(t), network.Nodes), len(network.Validators())
	n := &Network{network, all, slices.Clip(all[:validators]), all[validators:], nil, t, []string{"DATA RACE", "panic: ", "panic serving", "fatal error: ", doubleSigning}}
	if network.Proxied() {
		var err error
		n.Links, err = network.EmulateLinks()
		n.Must(err)
		t.Cleanup(n.Links.Close)
	}
	t.Cleanup(n.close)
	return n
}

// Ports reserves the ports of so many nodes for the length of a test, and returns the first.
func Ports(t testing.TB, nodes int) int {
	t.Helper()
	base, release, err := devnet.ReservePorts(nodes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return base
}

func (n *Network) close() {
	if n.t.Failed() {
		for _, p := range n.All {
			status, err := Client(p).Status(context.Background())
			n.t.Logf("%s: %+v, %v\n%s", p.Name, status, err, p.LogTail(25))
		}
	}
	if err := n.All.Stop(); err != nil {
		n.t.Error(err)
	}
	for _, p := range n.All {
		n.checkLog(p)
	}
}

const doubleSigning = "signed twice"

// ExpectEvidence is for a test in which a validator is meant to sign twice.
func (n *Network) ExpectEvidence() {
	n.alarms = slices.DeleteFunc(n.alarms, func(alarm string) bool { return alarm == doubleSigning })
}

// Must fails the test if err is not nil.
func (n *Network) Must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// Start starts nodes and waits until they answer, though they may not have caught up.
func (n *Network) Start(nodes ...*devnet.Process) {
	n.t.Helper()
	n.Must(devnet.Fleet(nodes).Start())
	for _, p := range nodes {
		n.Must(p.WaitServing(n.Context()))
	}
}

// Kill is kill -9 of nodes, all at once. It fails the test if one had already ended.
func (n *Network) Kill(nodes ...*devnet.Process) {
	n.t.Helper()
	devnet.Fleet(nodes).Kill()
	for _, p := range nodes {
		exit, ok := errors.AsType[*exec.ExitError](p.Wait())
		if !ok || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
			n.t.Fatalf("%s ended before it was killed: %v", p.Name, p.Wait())
		}
	}
}

// Configure changes a node's config.toml, for its next start.
func (n *Network) Configure(p *devnet.Process, change func(*home.Config)) {
	n.t.Helper()
	config, err := home.ReadConfig(p.Dir)
	n.Must(err)
	change(&config)
	n.Must(config.Write(p.Dir))
}

// Context returns one that ends after [Patience].
func (n *Network) Context() context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), Patience)
	n.t.Cleanup(cancel)
	return ctx
}

// WaitReady waits until nodes have caught up with a moving chain.
func (n *Network) WaitReady(nodes ...*devnet.Process) {
	n.t.Helper()
	n.Must(devnet.Fleet(nodes).WaitReady(n.Context()))
}

// Resume waits until so many validators wait for just those that are missing, as the first of them knows, and gives the order of barge resume.
func (n *Network) Resume(waiting devnet.Fleet, missing ...*devnet.Process) {
	n.t.Helper()
	status := n.WaitStatus(waiting[0], "waits", func(s client.Status) bool {
		return s.Wait != nil && len(s.Wait.Starts) == len(waiting) && len(s.Wait.Missing) == len(missing)
	})
	n.Must(n.Network.Resume(n.Context(), waiting[0].Node, status))
}

// Client returns a client that makes one request at one node, and does not retry.
func Client(p *devnet.Process) client.Node { return client.Node{URL: p.API, HTTP: httpClient} }

// StaleClient is [Client] for reads by height at a node that is meant to have no quorum.
func StaleClient(p *devnet.Process) client.Node {
	return client.Node{URL: p.API, HTTP: httpClient, AllowStale: true}
}

// Status asks a node about itself.
func (n *Network) Status(p *devnet.Process) client.Status {
	n.t.Helper()
	status, err := Client(p).Status(n.t.Context())
	n.Must(err)
	return status
}

// mayBeTakingAnOrder reports whether an error can come from a node that closes its API for a moment, as a peer passes an order on.
func (n *Network) mayBeTakingAnOrder(p *devnet.Process, err error) bool {
	closed, isClosed := errors.AsType[*url.Error](err)
	return isClosed && !closed.Timeout() && p.Running() &&
		slices.ContainsFunc(n.All, func(peer *devnet.Process) bool { return n.Logged(peer, "going by the operator's order") == nil })
}

// WaitStatus waits until a node's status shows something, and returns that status.
func (n *Network) WaitStatus(p *devnet.Process, what string, shows func(client.Status) bool) (status client.Status) {
	n.t.Helper()
	Eventually(n.t, p.Name+" "+what, func() (err error) {
		if status, err = Client(p).Status(n.t.Context()); n.mayBeTakingAnOrder(p, err) {
			return err
		}
		if n.Must(err); !shows(status) {
			return fmt.Errorf("its status is %+v", status)
		}
		return nil
	})
	return status
}

// WaitBlocks waits until each of nodes is so many blocks beyond the highest of them now.
func (n *Network) WaitBlocks(blocks uint64, nodes ...*devnet.Process) {
	n.t.Helper()
	var target uint64
	for _, p := range nodes {
		target = max(target, n.WaitStatus(p, "answers", func(client.Status) bool { return true }).Height+blocks)
	}
	for _, p := range nodes {
		n.WaitStatus(p, fmt.Sprint("reaches height ", target), func(s client.Status) bool { return s.Height >= target })
	}
}

// Metric adds up the series of a node's /metrics that begin with prefix, such
// as `barge_events_total{kind="committed"`. It fails the test if there is none.
func (n *Network) Metric(p *devnet.Process, prefix string) (sum float64) {
	n.t.Helper()
	_, page, err := Get(p.API + "/metrics")
	n.Must(err)
	found := false
	for line := range strings.Lines(page) {
		if fields := strings.Fields(line); strings.HasPrefix(line, prefix) {
			value, err := strconv.ParseFloat(fields[len(fields)-1], 64)
			n.Must(err)
			sum, found = sum+value, true
		}
	}
	if !found {
		n.t.Fatalf("%s has no metric %s", p.Name, prefix)
	}
	return sum
}

// Without returns the nodes of a fleet other than some.
func Without(fleet devnet.Fleet, some ...*devnet.Process) devnet.Fleet {
	return slices.DeleteFunc(slices.Clone(fleet), func(p *devnet.Process) bool { return slices.Contains(some, p) })
}

// Logged returns nil if one line of a node's log has all of some texts.
func (n *Network) Logged(p *devnet.Process, texts ...string) error {
	log, err := os.ReadFile(p.LogPath)
	for line := range strings.Lines(string(log)) {
		if !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) }) {
			return nil
		}
	}
	return errors.Join(err, fmt.Errorf("%s has logged no line with %q", p.Name, texts))
}

// WaitLog waits until [Network.Logged].
func (n *Network) WaitLog(p *devnet.Process, texts ...string) {
	n.t.Helper()
	n.Eventually("a line is logged", func() error { return n.Logged(p, texts...) })
}

// Eventually is the function of that name, for the network's test.
func (n *Network) Eventually(what string, check func() error) {
	n.t.Helper()
	Eventually(n.t, what, check)
}

// Eventually fails the test unless [Retry] succeeds.
func Eventually(t testing.TB, what string, check func() error) {
	t.Helper()
	if err := Retry(check); err != nil {
		t.Fatalf("gave up waiting until %s: %v", what, err)
	}
}

// Retry calls check until it returns nil, or [Patience] runs out.
func Retry(check func() error) error {
	for deadline := time.Now().Add(Patience); ; time.Sleep(20 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Barge runs the binary to its end, and returns all that it printed.
func Barge(t testing.TB, args ...string) (string, error) {
	t.Helper()
	return Run(t, Binary(t), args...)
}

// GenesisFile returns the value of --genesis for this network.
func (n *Network) GenesisFile() string { return filepath.Join(n.Dir, home.GenesisFile) }

// Run is [Barge] for another build.
func Run(t testing.TB, binary string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("barge %s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

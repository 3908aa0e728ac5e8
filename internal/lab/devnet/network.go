// Package devnet writes a test network to a folder, and runs its nodes as
// processes that can be stopped, killed, paused and given old or empty disks.
//
// One folder holds every key of such a network, so it is not for production.
package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"sort"

	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/launch"
)

// The files of a network's folder, beside the charter and the homes.
const (
	NetworkFile     = home.NetworkFile
	OperatorKeyFile = "operator.key"
)

// ErrNoNetwork is wrapped by [Load]'s error if the folder holds no network.
var ErrNoNetwork = errors.New("holds no network")

// Network is what [Init] wrote.
type Network struct {
	Dir        string `json:"-"`
	launch.Kit `json:"-"`
	Nodes      []Node `json:"nodes"`         // validators first
	Mbit       uint   `json:"mbit,omitzero"` // see [Options]
	// MbitOf gives the emulated links of some nodes, by name, another speed.
	MbitOf map[string]float64 `json:"-"`
	// Threads, if not zero, is how many threads each node may run at once, in place of its part of the machine's cores.
	Threads int `json:"-"`
	// Env is added to the environment of each node.
	Env []string `json:"-"`

	// SlowDisks names the nodes for which [Process.DelaySyncs] will work.
	SlowDisks []string `json:"-"`
	// OneThread names the nodes that may run only one thread at once.
	OneThread []string `json:"-"`

	ways   Ways        // once connected
	router *wan.Router // the same, if the network is routed
}

// Node is an entry of network.json.
type Node struct {
	Name   string    `json:"name"`
	Role   home.Role `json:"role"`
	Region string    `json:"region"`
	Home   string    `json:"home"`            // relative to the network's folder
	API    string    `json:"api"`             // a URL
	P2P    string    `json:"p2p"`             // host:port
	Admin  string    `json:"admin"`           // host:port, on the node's own loopback
	Proxy  string    `json:"proxy,omitempty"` // host:port of its emulated link, if it has one
	// Reader is the host:port at which a benchmark on several machines has this node read from, by a reader on its own machine.
	Reader string `json:"reader,omitempty"`
}

// Host returns the machine that the node runs on.
func (n Node) Host() string {
	host, _, _ := net.SplitHostPort(n.P2P)
	return host
}

// Load reads the network in dir.
func Load(dir string) (*Network, error) {
	n := &Network{Dir: dir}
	err := home.ReadJSON(filepath.Join(dir, NetworkFile), n)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w: make one with 'barge init --dir %[1]s'", dir, ErrNoNetwork)
	} else if err != nil {
		return nil, err
	}
	if n.Kit, err = launch.Read(dir); err != nil {
		return nil, err
	}
	return n, nil
}

// Home returns the path of a node's home.
func (n *Network) Home(node Node) home.Dir { return home.Dir(filepath.Join(n.Dir, node.Home)) }

// Validators returns the nodes that vote, in the order of the genesis.
func (n *Network) Validators() []Node { return n.Nodes[:n.firstFollower()] }

// Followers returns the other nodes.
func (n *Network) Followers() []Node { return n.Nodes[n.firstFollower():] }

// firstFollower goes by the list and not by the genesis, since a measurement may leave out its hostile members.
func (n *Network) firstFollower() int {
	return sort.Search(len(n.Nodes), func(i int) bool { return n.Nodes[i].Role != home.Validator })
}

// Proxied reports whether the nodes reach each other only while [Network.EmulateLinks] runs.
func (n *Network) Proxied() bool { return n.Nodes[0].Proxy != "" }

// EmulateLinks carries the connections of a proxied network, with the distance
// between its regions and a limited link for each node, until the emulator is closed.
func (n *Network) EmulateLinks() (*wan.Emulator, error) {
	return wan.Start(n.machines())
}

func (n *Network) machines() ([]wan.Node, wan.Options) {
	machines := make([]wan.Node, len(n.Nodes))
	for i, node := range n.Nodes {
		machines[i] = wan.Node{Name: node.Name, Region: node.Region, P2P: node.P2P, Proxy: node.Proxy}
	}
	return machines, wan.Options{Mbit: float64(n.Mbit), Except: n.MbitOf}
}

// On returns the nodes that run on one machine.
func (n *Network) On(host string) []Node {
	var nodes []Node
	for _, node := range n.Nodes {
		if node.Host() == host {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

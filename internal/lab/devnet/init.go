package devnet

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/history"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/launch"
)

// Node i has the ports from BasePort + i×PortsPerNode on, in this order.
const (
	p2pPort = iota
	apiPort
	proxyPort // or on several machines that of its [Node.Reader]
	adminPort
	PortsPerNode
)

// Options describe a network. Start from [DefaultOptions].
type Options struct {
	Validators, Followers int
	BasePort              int
	// Hosts has a machine for each node, validators first. Without it all run on loopback.
	Hosts []Host
	// Regions are dealt in turn to the validators, and to the followers, of a network without Hosts.
	Regions []string
	// Proxied makes every node dial through its own proxy port; see [Network.EmulateLinks].
	Proxied bool
	// Mbit is the speed of each node's link, which is emulated if Proxied is set. Zero means 100, or no limit on plain loopback.
	Mbit uint
	// OpenPosts lets nodes on public addresses take posts without a token.
	OpenPosts bool
	// PlainTokens lets them take tokens over plain HTTP.
	PlainTokens bool

	launch.Rules
	// History is the made-up past that the nodes start with. It sets the GenesisTime.
	History history.Options

	// Configure, if set, may change each node's settings before they are written.
	Configure func(*home.Config)
}

// DefaultOptions describe 4 validators and 2 followers on loopback.
func DefaultOptions() Options {
	return Options{
		Validators: 4, Followers: 2, BasePort: 7000, Regions: []string{"local"},
		Rules: launch.DefaultRules(), History: history.Options{Blobs: 1, BlobSize: 1024},
	}
}

// Init writes a new network into dir: its kit, network.json, the
// operator's key and a home for each node.
func Init(dir string, o Options) (*Network, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, home.GenesisFile)); err == nil {
		return nil, fmt.Errorf("%s already holds a network: choose another folder, or remove this one", dir)
	}
	operator := home.NewKey()
	n, homes, err := o.plan(dir, operator)
	if err != nil {
		return nil, err
	}
	for _, h := range homes {
		if err := h.Create(); err != nil {
			return nil, err
		}
		if err := home.WriteJSON(h.Dir.Path(home.ContactFile), home.ContactOf(h.Self()).WithKey(h.Key)); err != nil { // for a charter to add it by
			return nil, err
		}
	}
	if err := history.Write(homes, o.History); err != nil {
		return nil, fmt.Errorf("writing the history: %w", err)
	}
	if err := home.WriteKey(filepath.Join(dir, OperatorKeyFile), operator); err != nil {
		return nil, err
	}
	if err := home.NoteLaunch(filepath.Join(dir, OperatorKeyFile), n.Genesis); err != nil {
		return nil, err
	}
	if err := n.Kit.Write(dir); err != nil {
		return nil, err
	}
	return n, home.WriteJSON(filepath.Join(dir, NetworkFile), n)
}

func (o Options) validate() error {
	nodes := o.Validators + o.Followers
	switch {
	case o.Validators < 1 || o.Validators > chain.MaxValidators:
		return fmt.Errorf("a network needs 1 to %d validators", chain.MaxValidators)
	case o.Followers < 0:
		return errors.New("the number of followers cannot be negative")
	case o.BasePort < 1 || o.Followers > 1<<16 || o.BasePort > 1<<16-nodes*PortsPerNode:
		return fmt.Errorf("%d nodes need %d ports between 1 and 65535: choose another base port", nodes, nodes*PortsPerNode)
	case o.Hosts != nil && o.Proxied:
		return errors.New("links are emulated only on one machine: leave out the hosts file or --wan")
	case o.Hosts != nil && len(o.Hosts) != nodes:
		return fmt.Errorf("the hosts file has %d lines for %d nodes: write one for each, validators first", len(o.Hosts), nodes)
	}
	return nil
}

// plan makes the whole network in memory, so that bad options leave nothing behind.
func (o Options) plan(dir string, operator chain.PrivateKey) (*Network, []*home.Home, error) {
	n := &Network{Dir: dir, Mbit: o.Mbit}
	var homes []*home.Home
	var contacts []home.Contact
	for i := range o.Validators + o.Followers {
		node, config := o.node(i)
		h := &home.Home{Dir: n.Home(node), Config: config, Key: home.NewKey()}
		n.Nodes, homes = append(n.Nodes, node), append(homes, h)
		if node.Role == home.Validator {
			contacts = append(contacts, home.ContactOf(h.Self()).WithKey(h.Key))
		}
	}
	if o.History.Blocks > 0 {
		var err error
		if o.GenesisTime, err = o.History.Start(o.BlockInterval); err != nil {
			return nil, nil, err
		}
	}
	kit, err := launch.Assemble(home.NewTestChainID(), o.Rules, operator.Public(), contacts)
	if err != nil {
		return nil, nil, err
	}
	n.Kit = kit
	for _, h := range homes {
		h.Genesis, h.Config.Contacts = n.Genesis, contacts
		if h.Role() == home.Follower {
			h.Ticket = new(n.Genesis.IssueTicket(operator, h.Config.Name, h.Key.Public()))
		}
		if o.Configure != nil {
			o.Configure(&h.Config)
		}
		if err := h.Config.Validate(); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", h.Config.Name, err)
		}
	}
	return n, homes, o.History.Validate(homes)
}

// node names and places node i.
func (o Options) node(i int) (Node, home.Config) {
	role, number := home.Validator, i
	if i >= o.Validators {
		role, number = home.Follower, i-o.Validators
	}
	const loopback = "127.0.0.1"
	host := Host{loopback, o.Regions[number%len(o.Regions)]}
	if o.Hosts != nil {
		host = o.Hosts[i]
	}
	at := func(host string, port int) string {
		return net.JoinHostPort(host, strconv.Itoa(o.BasePort+i*PortsPerNode+port))
	}

	c := home.DefaultConfig()
	c.Name, c.Region = fmt.Sprintf("%c%03d", role[0], number), host.Region
	c.P2P.Listen, c.P2P.Advertise = home.ListenAddress(at(host.Name, p2pPort)), at(host.Name, p2pPort)
	c.API.Listen, c.API.OpenPosts = home.ListenAddress(at(host.Name, apiPort)), o.OpenPosts
	c.API.PlainTokens = o.PlainTokens
	c.API.ReadsPerSecond = 0 // A test's whole load may come from one address.
	c.Admin.Listen = at(loopback, adminPort)
	if o.Mbit > 0 || !o.Proxied && o.Hosts == nil { // Loopback needs no limit.
		c.P2P.UplinkMbit = int(o.Mbit)
	}
	var reader string
	if o.Proxied {
		c.P2P.Proxy = at(loopback, proxyPort)
	} else if o.Hosts != nil {
		reader = at(host.Name, proxyPort)
	}
	return Node{
		Name: c.Name, Role: role, Region: c.Region, Home: c.Name,
		API: "http://" + at(host.Name, apiPort), P2P: c.P2P.Advertise, Admin: c.Admin.Listen, Proxy: c.P2P.Proxy, Reader: reader,
	}, c
}

package devnet

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

// firewall is the [Links] of one machine among several. It has nftables drop packets of the peer ports as they
// arrive, since a sender's own kernel would tell TCP of a drop. It tells machines apart and not nodes, so a cut
// takes in every node of a machine. It needs the program nft, the right to use it, and IPv4.
type firewall struct {
	self      Node              // any node of this machine
	nodes     []Node            // of all machines
	addresses map[string]string // of each machine

	mu       sync.Mutex
	side     []Node
	loss     float64 // between regions
	nearLoss float64 // within one
}

func newFirewall(n *Network, host string) (*firewall, error) {
	f := &firewall{self: n.On(host)[0], nodes: n.Nodes, addresses: map[string]string{}}
	for _, node := range n.Nodes {
		if f.addresses[node.Host()] != "" {
			continue
		}
		found, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip4", node.Host())
		if err != nil {
			return nil, err
		}
		f.addresses[node.Host()] = found[0].Unmap().String()
	}
	return f, f.apply() // That removes the rules of a run that was killed, and shows early whether nft works.
}

func (f *firewall) Cut(side []Node) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.side = side
	return f.apply()
}

func (f *firewall) Lose(between, within float64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.loss, f.nearLoss = between, within
	return f.apply()
}

func (f *firewall) apply() error {
	nft := exec.Command("nft", "-f", "-")
	nft.Stdin = strings.NewReader(f.rules())
	if output, err := nft.CombinedOutput(); err != nil {
		return fmt.Errorf("partitions and loss between machines need nftables, and root: %w: %s", err, output)
	}
	return nil
}

// rules replace the firewall's table in one step. With nothing to drop they leave no table.
func (f *firewall) rules() string {
	inside := func(node Node) bool {
		return slices.ContainsFunc(f.side, func(other Node) bool { return other.Host() == node.Host() })
	}
	var drops string
	if across := f.machines(func(node Node) bool { return inside(node) != inside(f.self) }); across != "" {
		drops += fmt.Sprintf("ip saddr { %s } drop\n", across)
	}
	lose := func(share float64, isNear bool) {
		if from := f.machines(func(node Node) bool { return (node.Region == f.self.Region) == isNear }); from != "" && share > 0 {
			drops += fmt.Sprintf("ip saddr { %s } numgen random mod 1000000 < %.0f drop\n", from, share*1e6)
		}
	}
	lose(f.loss, false)
	lose(f.nearLoss, true)
	const removal = "table ip barge\ndelete table ip barge\n" // Only a table that exists can be deleted.
	if drops == "" {
		return removal
	}
	var ports []string
	for _, node := range f.nodes {
		_, port, _ := net.SplitHostPort(node.P2P)
		ports = append(ports, port)
	}
	return removal + fmt.Sprintf(`table ip barge {
chain peers {
%s}
chain input {
type filter hook input priority filter
tcp sport { %[2]s } goto peers
tcp dport { %[2]s } goto peers
}
}
`, drops, strings.Join(ports, ", "))
}

// machines lists the addresses of the other machines that have such a node.
func (f *firewall) machines(such func(Node) bool) string {
	addresses := map[string]bool{}
	for _, node := range f.nodes {
		if node.Host() != f.self.Host() && such(node) {
			addresses[f.addresses[node.Host()]] = true
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(addresses)), ", ")
}

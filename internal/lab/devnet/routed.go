package devnet

import (
	"cmp"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/node/home"
)

// routedPrefix is in the range that is set aside for benchmarks. Its addresses exist only in the router's namespaces.
var routedPrefix = netip.MustParsePrefix("198.18.0.0/16")

// RoutedHosts returns the machines of a network for [Network.Route], with each role dealt in turn to the five regions.
func RoutedHosts(validators, followers int) (hosts []Host) {
	address := routedPrefix.Addr()
	for _, count := range []int{validators, followers} {
		for i := range min(count, 1<<16) {
			address = address.Next()
			hosts = append(hosts, Host{address.String(), wan.Regions[i%len(wan.Regions)]})
		}
	}
	return hosts
}

// Route makes a new network of [RoutedHosts] one whose nodes run in network namespaces of this machine, behind a
// [wan.Router]. Their APIs and admin ports are then at this machine's loopback. The named nodes will run in this
// process, by [Network.Inside], and so dial through a proxy.
func (n *Network) Route(inProcess ...string) error {
	for i := range n.Nodes {
		node := &n.Nodes[i]
		toLoopback := strings.NewReplacer(node.Host()+":", "127.0.0.1:")
		if slices.Contains(inProcess, node.Name) {
			h, err := home.Load(n.Home(*node))
			if err != nil {
				return err
			}
			node.Proxy = toLoopback.Replace(node.Reader)
			h.Config.P2P.Proxy = node.Proxy
			if err := h.Config.Write(h.Dir); err != nil {
				return err
			}
		}
		node.API, node.Reader = toLoopback.Replace(node.API), ""
	}
	return home.WriteJSON(filepath.Join(n.Dir, NetworkFile), n)
}

// Routed reports whether the network was made by [Network.Route].
func (n *Network) Routed() bool {
	address, _ := netip.ParseAddr(n.Nodes[0].Host())
	return routedPrefix.Contains(address) && strings.Contains(n.Nodes[0].API, "//127.0.0.1:")
}

// Router returns the router of a routed network that is connected, or else nil.
func (n *Network) Router() *wan.Router { return n.router }

// Inside calls do where a node of a connected network opens its listeners.
func (n *Network) Inside(node Node, do func() error) error {
	if n.router == nil {
		return do()
	}
	return n.router.Inside(node.Name, do)
}

func (n *Network) route() (*wan.Router, error) {
	router, err := wan.Route(n.machines())
	if err != nil {
		return nil, err
	}
	for _, node := range n.Nodes {
		_, api, _ := strings.Cut(node.API, "://")
		if err := cmp.Or(router.Expose(node.Name, api), router.Expose(node.Name, node.Admin)); err != nil {
			router.Close()
			return nil, err
		}
	}
	return router, nil
}

// Names returns the names of some nodes.
func Names(nodes []Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

package devnet

import (
	"errors"
	"slices"

	"github.com/barge-chain/barge/internal/lab/wan"
)

// Links are the ways between a network's nodes. A fault on them spares the API.
type Links interface {
	// Cut lets nothing pass between some nodes and the others, in place of any earlier cut. With no nodes it heals.
	Cut(side []Node) error
	// Lose drops shares of the packets between regions and within them, each way.
	Lose(between, within float64) error
}

// Links returns the links of a network while [Network.Run] runs it. With a host they are
// that machine's alone, so every machine must make the same changes at the same time.
func (n *Network) Links(host string) (Links, error) {
	switch {
	case n.ways != nil:
		return emulatedLinks{n.ways, n.Nodes}, nil
	case host == "":
		return nil, errors.New("loopback can neither be cut nor lose packets: use a network made with --wan, --tcp or --hosts")
	}
	return newFirewall(n, host)
}

// Ways carry a network's connections on one machine. They are a [wan.Emulator] or a [wan.Router].
type Ways interface {
	Impair(c wan.Conditions, names ...string)
	Partition(sides ...[]string)
	Lose(between, within float64)
	Close()
}

// Connect starts the ways that a proxied or a routed network needs. Close them once its nodes have ended.
func (n *Network) Connect() (_ Ways, err error) {
	if n.Routed() {
		n.router, err = n.route()
		n.ways = n.router
	} else {
		n.ways, err = n.EmulateLinks()
	}
	return n.ways, err
}

type emulatedLinks struct {
	ways  Ways
	nodes []Node
}

func (l emulatedLinks) Cut(side []Node) error {
	var inside, outside []string
	for _, node := range l.nodes {
		if slices.Contains(side, node) {
			inside = append(inside, node.Name)
		} else {
			outside = append(outside, node.Name)
		}
	}
	l.ways.Partition(inside, outside)
	return nil
}

func (l emulatedLinks) Lose(between, within float64) error {
	l.ways.Lose(between, within)
	return nil
}

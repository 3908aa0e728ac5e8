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
	// Lose drops a share of the packets between regions, each way.
	Lose(share float64) error
}

// Links returns the links of a network while [Network.Run] runs it. With a host they are
// that machine's alone, so every machine must make the same changes at the same time.
func (n *Network) Links(host string) (Links, error) {
	switch {
	case n.emulator != nil:
		return emulatedLinks{n.emulator, n.Nodes}, nil
	case host == "":
		return nil, errors.New("loopback can neither be cut nor lose packets: use a network made with --wan or --hosts")
	}
	return newFirewall(n, host)
}

type emulatedLinks struct {
	emulator *wan.Emulator
	nodes    []Node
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
	l.emulator.Partition(inside, outside)
	return nil
}

func (l emulatedLinks) Lose(share float64) error {
	l.emulator.LoseBetweenRegions(share)
	return nil
}

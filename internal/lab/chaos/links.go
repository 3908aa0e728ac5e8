package chaos

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/wan"
)

// impairment is what one fault does to the links of some nodes.
type impairment struct {
	nodes []string
	cut   bool // from all other nodes
	wan.Conditions
}

// links adds up overlapping impairments, since the ways hold only their sum.
type links struct {
	devnet.Ways
	names []string

	mu     sync.Mutex
	active []*impairment
}

func newLinks(network *devnet.Network) (l *links, err error) {
	l = &links{names: devnet.Names(network.Nodes)}
	l.Ways, err = network.Connect()
	return l, err
}

func (l *links) add(i impairment) (heal func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.active = append(l.active, &i)
	l.apply()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.active = slices.DeleteFunc(l.active, func(other *impairment) bool { return other == &i })
		l.apply()
	}
}

// apply puts two nodes on one side if no cut runs between them.
func (l *links) apply() {
	sides := map[string][]string{}
	for _, name := range l.names {
		var cuts string
		var worst wan.Conditions
		for n, i := range l.active {
			if !slices.Contains(i.nodes, name) {
				continue
			}
			if i.cut {
				cuts += fmt.Sprintln(n)
			}
			worst = wan.Conditions{Delay: max(worst.Delay, i.Delay), Loss: max(worst.Loss, i.Loss)}
		}
		sides[cuts] = append(sides[cuts], name)
		l.Impair(worst, name)
	}
	l.Partition(slices.Collect(maps.Values(sides))...)
}

package audit

import "github.com/barge-chain/barge/chain"

// Registry is a registry that somebody made, valid or not. Headers name only hashes,
// so the checker can judge a committed change only if it has been shown its content.
type Registry struct{ chain.Registry }

// Governed is a node saying which registry it holds to be in force at a height.
type Governed struct {
	Node     string
	Height   uint64
	Registry chain.Hash
}

// registryRecord is the part of the record that is about registries, and the posts that they allow.
type registryRecord struct {
	registries map[chain.Hash]*chain.Registry
	governed   []Governed
	timely     []span
	authored   []Authored
}

func (o Registry) addTo(c *Checker) { c.registries[o.Hash()] = &o.Registry }

func (o Governed) addTo(c *Checker) {
	c.node(o.Node)
	c.governed = append(c.governed, o)
}

// registryAt returns the registry that governs a block, if the record has both its header and that registry.
func (j *judge) registryAt(height uint64) (r *chain.Registry, known bool) {
	if h := j.ledger.header(height); h != nil {
		r = j.registries[h.Registry.InForce]
	}
	return r, r != nil
}

// succession checks that every change is the operator's next, that it governs from
// exactly the documented height on, and that every node goes by the same registry.
func (j *judge) succession() {
	const delay = 3 // As docs/registry.md says. The node's own constant would agree with any mistake in it.
	for _, e := range j.ledger.ordered {
		if e.header == nil {
			continue
		}
		if want, known := j.governor(e.height, delay); known && !j.holds(OneRegistry, e.header.Registry.InForce == want) {
			j.breach(OneRegistry, "block %d names the registry %s, but the blocks before it put %s in force", e.height, e.header.Registry.InForce, want)
		}
		for _, ref := range e.header.Blobs {
			if next := j.registries[ref.Commitment]; ref.Namespace == chain.RegistryNamespace && next != nil {
				j.change(e.height, next)
			}
		}
	}
	for _, o := range j.governed {
		if h := j.ledger.header(o.Height); h != nil && !j.nodes[o.Node].byzantine && !j.holds(OneRegistry, o.Registry == h.Registry.InForce) {
			j.breach(OneRegistry, "%s went by the registry %s at height %d, whose header names %s", o.Node, o.Registry, o.Height, h.Registry.InForce)
		}
	}
}

// governor works out the hash of a height's registry: that of the change a delay before it, or else its parent's.
func (j *judge) governor(height, delay uint64) (hash chain.Hash, known bool) {
	if height <= delay {
		return j.genesis.FirstRegistry.Hash(), true
	}
	announcer, parent := j.ledger.header(height-delay), j.ledger.header(height-1)
	if announcer == nil || parent == nil {
		return hash, false
	}
	if ref, ok := announcer.RegistryChange(); ok {
		return ref.Commitment, true
	}
	return parent.Registry.InForce, true
}

func (j *judge) change(height uint64, next *chain.Registry) {
	if err := j.genesis.CharterAt(height).VerifyRegistry(next); !j.holds(OneRegistry, err == nil) {
		j.breach(OneRegistry, "block %d changes the registry, but %v", height, err)
	}
	if current, known := j.registryAt(height); known && !j.holds(OneRegistry, next.Sequence == current.Sequence+1) {
		j.breach(OneRegistry, "block %d replaces registry %d with number %d", height, current.Sequence, next.Sequence)
	}
}

package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// registrar is the operator, changing the registry. Each change starts from what
// some node has in force, and none waits for another, so they race and go stale.
type registrar struct {
	world *world
	dice
	signed []*chain.Registry
	owed   bool // no change that was made in the calm has been committed yet
}

// changeRegistry has the operator at work during the storm, and every lying validator forge changes.
func (s *scenario) changeRegistry() {
	s.registryChanges = true
	for id, tactics := range s.liars {
		if id < len(s.powers) {
			s.liars[id] = append(slices.Clip(tactics), "false registry")
		}
	}
}

// start makes changes throughout the storm, and in the calm until one has been committed.
func (r *registrar) start() {
	w := r.world
	r.owed = true
	rest := w.now + w.stormLength - w.registrarRests
	w.every(r.dice, 2*w.interval, func() bool {
		resting := w.registrarRests > 0 && w.stormy && w.now >= rest
		if running := w.running(); len(running) > 0 && r.owed && !resting {
			r.change(oneOf(r.dice, running...).process)
		}
		return r.owed
	})
}

func (r *registrar) change(p *process) {
	w, calm := r.world, !r.world.stormy
	p.do(func() {
		next := w.chain.SignRegistry(w.chain.OperatorKey, r.edit(*p.replica.Status().Registry))
		r.signed = append(r.signed, next)
		w.witness.audit.Observe(audit.Registry{Registry: *next})
		w.log("%s is posted registry %d, %s", p.node, next.Sequence, short(next.Hash()))
		p.replica.Post(chain.RegistryNamespace, []chain.Blob{chaintest.Blob(next.Append(nil))}, func(_ []chain.Receipt, err error) {
			switch {
			case p.dead:
			case errors.Is(err, chain.ErrStaleRegistry):
				w.note("registry overtaken", "at %s, %s", p.node, short(next.Hash()))
			case err == nil && calm:
				r.owed = false
			}
		})
	})
}

// edit revokes a lying follower, changes the owned namespace's writers, removes the ordered one or brings it back, or registers or removes a name that no client uses.
func (r *registrar) edit(current chain.Registry) chain.Registry {
	w := r.world
	for _, n := range w.nodes[len(w.powers):] {
		if n.liar != nil && r.chance(0.5) {
			return current.Revoking(n.contact.Key)
		}
	}
	if w.writers && r.chance(0.5) {
		return current.With(oneOf(r.dice, ownedBy(owner), ownedBy(owner, deputy)))
	}
	if _, isRegistered := current.Lookup(logNamespace); current.IsOrdered(logNamespace) && (!isRegistered || w.stormy && r.chance(0.2)) {
		if isRegistered {
			return current.Without(logNamespace)
		}
		return w.withLog(current)
	}
	name := chain.Namespace(fmt.Sprint("rollup-", r.IntN(4)))
	if _, ok := current.Lookup(name); ok && r.chance(0.5) {
		return current.Without(name)
	}
	writer := chaintest.Key(fmt.Sprint("writer ", len(r.signed))).Public()
	return current.With(chain.Registration{Name: name, Writers: []chain.PublicKey{writer}, Share: w.chain.Rate() / 16})
}

// checkRegistry holds an honest process that has just acted to the registry of its height.
func (x *witness) checkRegistry(p *process) {
	w := x.world
	if !w.registryChanges || p.liar != nil {
		return
	}
	s := p.replica.Status()
	if governed := (audit.Governed{Node: p.String(), Height: s.Height + 1, Registry: s.Registry.Hash()}); strings.Contains(s.Reason, replica.LacksRegistry) {
		w.coverage["registry missing"]++
	} else if governed != p.governed {
		p.governed = governed
		x.audit.Observe(governed)
	}
	for _, socket := range p.sockets() {
		if n := socket.far.owner.node; socket.known && s.Registry.IsRevoked(n.contact.Key) {
			w.fail("%s keeps a session with %s, whose ticket is revoked", p.node, n)
		}
	}
	if len(s.Registry.Revoked) > 0 {
		w.coverage["ticket revoked"]++
	}
}

// forgeRegistry proposes a block with a registry that no block may carry, and hands out its bytes.
func (l *liar) forgeRegistry(to *node, m wire.Message) wire.Message {
	forged := l.reseal(m, func(h *chain.Header) {
		blob := l.shown(l.badRegistry())
		l.hand(blob)
		h.Blobs = []chain.BlobRef{blob.Ref(chain.RegistryNamespace)}
	})
	if l.targets(to) && l.chance(0.2) {
		return m
	}
	return forged
}

// offerRegistries puts bad registries in the queue, where a change has the first place. It sends the bytes of only some.
func (l *liar) offerRegistries() {
	for range 3 {
		blob := l.shown(l.badRegistry())
		l.broadcast(l.offer(blob.Ref(chain.RegistryNamespace)))
		if l.chance(0.5) {
			l.hand(blob)
		}
	}
}

// shown returns a registry's blob, once the checker knows its content.
func (l *liar) shown(r *chain.Registry) chain.Blob {
	l.world.witness.audit.Observe(audit.Registry{Registry: *r})
	return chaintest.Blob(r.Append(nil))
}

// badRegistry is forged, or else one that the operator did sign: an old one, one with a gap, or one with a mistake.
func (l *liar) badRegistry() *chain.Registry {
	w, current := l.world, *l.node.process.replica.Status().Registry
	old := slices.DeleteFunc(slices.Clone(w.registrar.signed), func(r *chain.Registry) bool { return r.Sequence > current.Sequence })
	switch lot := l.IntN(5); {
	case lot < 2 && len(old) > 0:
		return oneOf(l.dice, old...)
	case lot == 2:
		current.Sequence += 1000 + l.Uint64N(1000)
	case lot == 3:
		rate := w.chain.Rate()
		if slices.Contains(w.reforms, "limits") { // It must be a mistake under every charter.
			rate *= largestGrowth
		}
		current.Commons = chain.Commons(rate + 1)
	default:
		return w.chain.SignRegistry(l.node.key, current.Revoking(chain.PublicKey(l.bytes(32))))
	}
	return w.chain.SignRegistry(w.chain.OperatorKey, current)
}

package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// signerSeeds is the first of the seeds in which the honest validators have their keys in a signer.
const signerSeeds = charterSeeds + 1<<30

// drawSigners takes a usual seed, or for every fourth one in which voting keys are rotated.
func drawSigners(seed uint64) scenario {
	s := draw(seed - signerSeeds)
	if seed%4 == 3 {
		s = drawCharters(seed - signerSeeds + charterSeeds)
		s.reforms[0] = "rotation"
	}
	s.seed, s.signers = seed, true
	return s
}

// nextVotingKey is the one that a node has after its rotation.
func (n *node) nextVotingKey() chain.PrivateKey { return chaintest.Key(n.String() + " votes") }

func (w *world) votingKeyOf(v chain.Member) chain.PrivateKey {
	if n := w.byKey[v.Key]; v.VotingKey != v.Key {
		return n.nextVotingKey()
	}
	return w.byKey[v.Key].key
}

// rotate has some honest validators replace their voting keys.
func (a *assembly) rotate() {
	w, ch := a.world, a.world.chain.NewestCharter()
	note := &chain.Change{}
	for _, v := range ch.Validators {
		if n := w.byKey[v.Key]; n.liar == nil && (note.Rotations == nil || a.chance(0.7)) {
			member := chain.Member{Name: v.Name, Key: v.Key, VotingKey: n.nextVotingKey().Public()} // A BLS key would only slow the seeds.
			ready := chaintest.Ready(w.chain.Genesis, member, n.key, n.nextVotingKey(), w.chain.Anchor())
			note.Rotations = append(note.Rotations, w.chain.SignRotation(n.key, ready))
		}
	}
	a.record(ch, note)
}

// vault returns that of a process whose log is open.
func (p *process) vault(frames [][]byte) signer.Vault {
	w, keeper := p.world, signer.Keep(p.log, frames, p.key, p.nextVotingKey())
	if !w.signers || p.liar != nil {
		return keeper
	}
	link := &signerLink{process: p, server: signer.NewServer(signer.ServerConfig{
		Genesis: p.genesis.Copy(), Name: p.String(), Keeper: keeper, Order: p.order.Order, TakeRecovery: func() bool { return p.node.wasRecovered },
	})}
	p.signerLink = link
	if d := newDice(p.timingOf(boots).Uint64(), 0); slices.Contains(w.faults, "kill") {
		w.every(d, 20*w.interval, func() bool {
			if w.stormy && !link.isCut {
				link.cut(d.between(0, 2*w.interval))
			}
			return !p.dead
		})
	}
	return signer.NewRemote(link, func() *chain.Proof {
		if proof, err := p.store.BriefProof(p.store.Bounds().Tip.Height); err == nil {
			return &proof
		}
		return nil
	})
}

// signerLink leads to a signer that shares its node's disk and fate, so that every fault of a record reaches it.
type signerLink struct {
	*process
	server *signer.Server
	isCut  bool
}

func (l *signerLink) Call(request *signer.Request) (*signer.Reply, error) {
	if l.isCut {
		return nil, errors.New("the link is cut")
	}
	reply, err := l.server.Serve(request)
	if err != nil {
		l.isCut = true
		l.world.after(0, func() { l.exit(err) })
	}
	return reply, err
}

func (l *signerLink) Reset(reason error) {
	if !l.dead {
		l.world.fail("%s is honest, and %v", l.node, reason)
	}
}

// cut ends the session, and begins the next after a while.
func (l *signerLink) cut(lasts time.Duration) {
	l.do(func() {
		l.world.note("a signer is away", "%s", l.node)
		l.isCut = true
		l.server.EndSession()
		l.world.after(lasts, func() {
			l.do(func() {
				l.isCut = false
				l.replica.Rebuild()
			})
		})
	})
}

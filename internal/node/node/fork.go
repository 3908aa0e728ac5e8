package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/net/p2p"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/text"
)

// ErrFork is why a node stops, and does not start again, once it has seen that the chain has forked.
var ErrFork = errors.New(`this node stays down until its operator has chosen a branch: see "A fork" in docs/recovery.md`)

// forkLinger is how long the sessions outlive a node that has stopped for a fork, so that the evidence reaches its peers.
// It covers the longest pause of a peer that is dialing, and a handshake across the world.
const forkLinger = 2 * time.Second

// forkCalls is how many of its contacts a node calls when it is started in vain. All nodes do so every few seconds, so it must be few.
const forkCalls = 4

// Fork is the content of a file of evidence: two branches that differ at a height.
type Fork struct {
	Height uint64     `json:"height"`
	Known  ForkBranch `json:"known"` // what the node had committed, or had been shown first
	Other  ForkBranch `json:"other"`
	// LacksOrder is the number of an order under which a quorum had committed, and which the node had not been given.
	LacksOrder chain.Era `json:"lacks_order,omitempty"`
}

// remedy returns an [ErrFork] for a node whose last order is of some era.
func (f Fork) remedy(era chain.Era) error {
	if f.LacksOrder <= era {
		return ErrFork
	}
	return fmt.Errorf("a quorum has committed under order %d, which this node lacks: if you gave that order, give it to this node too; %w", f.LacksOrder, ErrFork)
}

// ForkBranch is a branch's block at the height of a [Fork], and the commit of that block or of a descendant.
type ForkBranch struct {
	Hash   chain.Hash   `json:"hash"`
	Commit client.Block `json:"commit"`
}

// ReadFork reads the evidence of a fork, without verifying it.
func ReadFork(path string) (fork Fork, err error) {
	data, err := text.ReadFile(path)
	if err != nil {
		return fork, err
	}
	if json.Unmarshal(data, &fork) != nil || fork.Known.Commit.Height == 0 {
		return fork, fmt.Errorf("%s is not the evidence of a fork", path)
	}
	return fork, nil
}

// keepIfFork makes the evidence durable if the replica has stopped for a fork. It returns any other error as it is.
func (n *node) keepIfFork(stopped error) error {
	e, ok := errors.AsType[*forks.Evidence](stopped)
	if !ok {
		return stopped
	}
	g, path := n.home.Genesis, n.home.Dir.Fork(e.Height())
	fork := Fork{Height: e.Height(), LacksOrder: e.Lacks}
	remedy := fork.remedy(n.order.Era)
	fork.Known.Hash, fork.Other.Hash = e.Hashes()
	fork.Known.Commit, fork.Other.Commit = describeOnItsBranch(g, e.Known.Commit), describeOnItsBranch(g, e.Other.Commit)
	data, _ := json.Marshal(fork) // Numbers and strings cannot fail.
	file, err := durable.Replace(vfs.Default, path, append(data, '\n'))
	if err != nil {
		n.log.Error("cannot keep the evidence of a fork, so here it is", "error", err, "evidence", string(data))
		return fmt.Errorf("%w; %w", e, remedy)
	}
	return errors.Join(fmt.Errorf("%w; the evidence is in %s; %w", e, path, remedy), file.Close())
}

// describeOnItsBranch goes by the charters that a block names, which an order may have voided.
func describeOnItsBranch(g *chain.Genesis, commit chain.Proof) client.Block {
	if branch, err := g.Branch(commit.Header.Height, commit.Header.Charter); err == nil {
		g = branch
	}
	return client.NewBlock(g, commit)
}

// spread keeps the network open for a moment after the replica has stopped. The replica has shown
// the evidence to the peers that it knew of, and this shows it to each one that connects meanwhile.
// If one of them passes on a later order, it returns that as a [*forks.Superseded].
func (n *node) spread(evidence *forks.Evidence) error {
	for end := time.After(forkLinger); ; {
		select {
		case <-end:
			return nil
		case <-n.network.Ready():
			event, ok := n.network.Next()
			if ok && event.Kind == p2p.Connected {
				if ch := n.home.Charter(); ch.Number > 0 { // A peer under a later charter neither heeds nor greets a node that seems to know only the first.
					n.network.Send(&wire.Standing{Charter: ch.ID, Newest: ch.Number, NewestID: ch.ID, Version: 1}, event.Peer.Key)
				}
				evidence.Show(host{n.network, n}, event.Peer.Key)
			} else if m, ok := event.Message.(*wire.Order); ok && m.Order.Era > n.order.Era {
				if later, err := forks.VerifyOrder(n.home.Charter(), m); err == nil {
					return &forks.Superseded{By: later}
				}
			}
		}
	}
}

// spreadAgain shows the evidence from a file to whoever calls, and to a few contacts. A peer may have been down or cut off
// when this node stopped, and would otherwise go on answering from a branch that may be given up.
func spreadAgain(h *home.Home, order forks.Order, fork Fork, log *slog.Logger) (err error) {
	known, errKnown := fork.Known.Commit.Verify(h.Genesis)
	other, errOther := fork.Other.Commit.Verify(h.Genesis)
	if err := cmp.Or(errKnown, errOther); err != nil {
		return err
	}
	n := &node{home: h, order: order, log: log, clock: newSharedClock(h.Genesis)}
	n.inForce.Store(h.Charter())
	if err := n.openNetwork(); err != nil {
		return err
	}
	defer closeInto(&err, n.network)
	contacts := n.contacts(n.charter())
	for _, i := range rand.Perm(len(contacts))[:min(len(contacts), forkCalls)] {
		n.network.Dial(contacts[i])
	}
	return n.spread(&forks.Evidence{Known: forks.Branch{Header: known.Header(), Commit: known.Proof()}, Other: forks.Branch{Header: other.Header(), Commit: other.Proof()}})
}

// refuseIfForked keeps a node down for as long as it has evidence of a fork that is not settled, but first shows that to its peers.
func refuseIfForked(h *home.Home, order forks.Order, log *slog.Logger) error {
	paths, err := h.Dir.Forks()
	era := order.Era
	var unreadable error
	for _, path := range paths {
		fork, err := ReadFork(path)
		if by, isSettled := home.ForkSettledBy(path); err != nil && isSettled && by <= era {
			log.Warn("cannot read the evidence of a fork that is settled", "error", err)
		} else if err != nil {
			unreadable = fmt.Errorf("fork: this node has seen a fork, but cannot read the evidence (%v), so no order settles it: move %s out of data/ once the node has the order; %w", err, path, ErrFork)
		} else if !fork.isSettledBy(order) {
			if err := spreadAgain(h, order, fork, log); errors.As(err, new(*forks.Superseded)) {
				return err
			} else if err != nil {
				log.Warn("cannot show peers the evidence of a fork", "error", err)
			}
			return fmt.Errorf("fork: quorums have committed two blocks at height %d; the evidence is in %s; %w", fork.Height, path, fork.remedy(era))
		} else if err := h.Dir.SettleFork(path, fork.Height, era); err != nil {
			log.Warn("cannot record that a fork is settled", "error", err)
		}
	}
	return cmp.Or(unreadable, err)
}

// isSettledBy reports whether a branch is from before an order, or was abandoned before there were eras.
func (f Fork) isSettledBy(order forks.Order) bool {
	era := min(f.Known.Commit.Certificate.Era, f.Other.Commit.Certificate.Era)
	return era < order.Era || era == 0 && f.Height <= order.SettledThrough && max(f.Known.Commit.Version, f.Other.Commit.Version) == 0
}

package sim

import (
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/registry"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// submit posts a registry to a node, and returns where its answer will be.
func (w *world) submit(n *node, r *chain.Registry) (answer *error) {
	answer = new(errors.New("no answer"))
	w.witness.audit.Observe(audit.Registry{Registry: *r})
	n.process.do(func() {
		n.process.replica.Post(chain.RegistryNamespace, []chain.Blob{chaintest.Blob(r.Append(nil))}, func(_ []chain.Receipt, err error) { *answer = err })
	})
	return answer
}

// successor signs the registry that follows r, and revokes the node with a name.
func (w *world) successor(r *chain.Registry, revoked string) *chain.Registry {
	return w.chain.SignRegistry(w.chain.OperatorKey, r.Revoking(chaintest.Key(revoked).Public()))
}

// enact returns once a registry has been committed, which is before it is in force.
func (w *world) enact(r *chain.Registry) {
	answer := w.submit(w.nodes[0], r)
	w.until("the change is committed", func() bool { return *answer == nil })
}

func (w *world) awaitRegistry(r *chain.Registry, nodes ...*node) {
	w.await(20*time.Second, func() error {
		for _, n := range nodes {
			if !n.up() || n.process.replica.Status().Registry.Hash() != r.Hash() {
				return fmt.Errorf("%s does not go by registry %d", n, r.Sequence)
			}
		}
		return nil
	})
}

func withRegistry(validators, followers int) scenario {
	s := plain(1, validators, followers)
	s.retention, s.registryChanges = 2*time.Second, true
	return s
}

func TestEveryNodeHasTheRegistryAfterItsBlockIsGone(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	documents := path.Join(storeDir, "documents")
	for name, c := range map[string]struct {
		harm    func(w *world, n *node)
		fetches bool
	}{
		"an empty disk": {func(w *world, n *node) { w.loseDisk(n.process, audit.EmptyDisk) }, true},
		"a damaged file": {func(w *world, n *node) {
			n.process.cutPower(time.Second)
			rot(w.fate, n.disk, documents)
		}, true},
		"a lost index": {func(w *world, n *node) { w.loseIndex(n.process) }, false},
		"a blackout":   {func(w *world, _ *node) { w.blackout() }, false},
	} {
		for _, victim := range []int{1, 4} {
			t.Run(fmt.Sprint(name, " at node ", victim), func(t *testing.T) {
				result := stage(t, withRegistry(4, 1), func(w *world) {
					w.run(2 * time.Second)
					next := w.successor(&w.chain.FirstRegistry, "nobody")
					w.enact(next)
					gone := w.witness.height
					w.until("the block is pruned", func() bool { return w.nodes[0].process.store.Bounds().Kept > gone+3 })
					c.harm(w, w.nodes[victim])
					w.calm()
					w.awaitRegistry(next, w.nodes...)
				})
				if fetched := result.Coverage["registry missing"] > 0; fetched != c.fetches {
					t.Errorf("the registry was fetched: %t", fetched)
				}
			})
		}
	}
}

// The restart falls on each height from the change's own to the first that it governs.
func TestAPendingChangeOutlivesABlackout(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for heights := range uint64(chain.RegistryDelay + 1) {
		stage(t, withRegistry(4, 1), func(w *world) {
			w.run(2 * time.Second)
			next := w.successor(&w.chain.FirstRegistry, "nobody")
			w.enact(next)
			at := w.witness.height + heights
			w.until("the height has come", func() bool { return w.witness.height >= at })
			w.blackout()
			w.calm()
			w.awaitRegistry(next, w.nodes...)
		})
	}
}

// A node returns at each moment at which the edge of the window, onto which it fast-forwards, is near the change.
func TestAFastForwardAcrossAChange(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for heights := range uint64(18) {
		s := withRegistry(4, 1)
		s.load = 0.05
		stage(t, s, func(w *world) {
			w.run(2 * time.Second)
			away := w.nodes[4]
			away.process.kill(time.Hour)
			w.run(18 * time.Second)
			next := w.successor(&w.chain.FirstRegistry, "nobody")
			w.enact(next)
			at := w.witness.height + heights
			w.until("the height has come", func() bool { return w.witness.height >= at })
			w.calm()
			w.awaitRegistry(next, w.nodes...)
		}, replica.FastForwarded.String())
	}
}

func TestOfTwoChangesAtOnceOneIsToldThatItLost(t *testing.T) {
	t.Parallel()
	stage(t, withRegistry(4, 1), func(w *world) {
		w.run(2 * time.Second)
		a, b := w.successor(&w.chain.FirstRegistry, "a"), w.successor(&w.chain.FirstRegistry, "b")
		won, lost := w.submit(w.nodes[4], a), w.submit(w.nodes[1], b)
		w.run(3 * time.Second)
		if *won != nil {
			won, lost, a, b = lost, won, b, a
		}
		if *won != nil || !errors.Is(*lost, chain.ErrStaleRegistry) {
			t.Fatalf("the answers are %v and %v", *won, *lost)
		}
		w.awaitRegistry(a, w.nodes...)
		last := w.successor(a, "b")
		w.enact(last)
		w.awaitRegistry(last, w.nodes...)
		for r, want := range map[*chain.Registry]error{
			a: chain.ErrStaleRegistry, b: chain.ErrStaleRegistry, w.successor(w.successor(last, "c"), "d"): registry.ErrNotYet,
			w.chain.SignRegistry(w.nodes[0].key, *last): chain.ErrSignature,
		} {
			if got := *w.submit(w.nodes[0], r); !errors.Is(got, want) {
				t.Errorf("registry %d got %v, want %v", r.Sequence, got, want)
			}
		}
		w.calm()
	})
}

// The witness fails the run if an honest node ever keeps a session with a follower that it knows to be revoked.
func TestARevokedFollowerIsDroppedAndTheOthersAreStillFed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := withRegistry(4, 4)
	s.liars[4] = []string{"flood"}
	stage(t, s, func(w *world) {
		w.run(3 * time.Second)
		next := w.successor(&w.chain.FirstRegistry, "f000")
		w.enact(next)
		w.awaitRegistry(next, w.honest()...)
		w.nodes[0].process.kill(time.Second)
		w.run(2 * time.Second)
		stuck := w.nodes[4].tip()
		w.run(20 * time.Second)
		if tip := w.nodes[4].tip(); tip != stuck {
			t.Errorf("the revoked follower went on from height %d to %d", stuck, tip)
		}
		w.calm()
	}, "ticket revoked")
}

func TestBadRegistriesInTheQueueDoNotKeepAChangeOut(t *testing.T) {
	t.Parallel()
	s := withRegistry(4, 1)
	s.retention, s.liars[3] = time.Hour, []string{"false registry"}
	stage(t, s, func(w *world) {
		w.run(10 * time.Second)
		for r := &w.chain.FirstRegistry; r.Sequence < 8; {
			r = w.successor(r, fmt.Sprint("nobody ", r.Sequence))
			posted := w.witness.height
			if w.enact(r); w.witness.height > posted+3 {
				t.Errorf("registry %d was posted at height %d, and committed at %d", r.Sequence, posted, w.witness.height)
			}
			w.awaitRegistry(r, w.honest()...)
		}
		w.calm()
	}, "lie: false registry")
}

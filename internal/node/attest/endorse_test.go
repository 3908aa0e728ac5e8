package attest

import (
	"errors"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func keyOf(name string) Keys {
	return func(chain.PublicKey) (chain.PrivateKey, error) { return chaintest.Key(name), nil }
}

// goBy restarts a node's work on endorsements under the world's orders. It keeps its disk.
func (w *world) goBy(n *node) {
	n.Orders, n.endorsing = w.Orders(), endorsing{}
	n.recallEndorsements()
}

// undoneWorld has an order that undoes a charter of four newcomers. Each of them is now the follower of one validator.
func undoneWorld(t *testing.T, validators int) (w *world, newcomers []*node) {
	w = newWorld(t, validators)
	names := []string{"a", "b", "c", "d"}
	w.Amend(w.Anchor(), func(m *chain.Motion) {
		m.Validators = nil
		for _, name := range names {
			m.Validators = append(m.Validators, chaintest.Attester(name))
		}
	})
	w.Obey(chain.Order{Era: 7, Hash: w.Genesis.Hash()})
	for i, name := range names {
		newcomers = append(newcomers, w.add(name, w.nodes[i]))
	}
	for _, n := range w.nodes {
		w.goBy(n)
	}
	return w, newcomers
}

func (w *world) expectEndorsed(n *node, era chain.Era, charters ...uint64) {
	w.Helper()
	var numbers []uint64
	for _, e := range n.endorsing.shown.Load().Complete {
		if err := w.EndorserOf(e).VerifyEndorsement(e); err != nil {
			w.Errorf("%s: %v", n.name, err)
		} else if e.Era == era {
			numbers = append(numbers, e.Charter)
		}
	}
	if slices.Sort(numbers); !slices.Equal(numbers, charters) {
		w.Errorf("%s has endorsements of order %d by the charters %v, and not %v", n.name, era, numbers, charters)
	}
}

func TestEveryNodeGetsTheEndorsementsOfBothChartersDespiteLiars(t *testing.T) {
	w, newcomers := undoneWorld(t, 16)
	newcomers[0].lies, w.nodes[5].lies = true, true
	w.run(20)
	for _, n := range w.nodes {
		w.expectEndorsed(n, 7, 0, 1)
	}
	sent := w.sent
	if w.run(20); w.sent != sent {
		t.Errorf("%d messages follow", w.sent-sent)
	}
}

func TestAnEndorsementWaitsForAQuorumAndNamesWhoIsMissing(t *testing.T) {
	w, newcomers := undoneWorld(t, 4)
	withSigner := newcomers[1].Endorser
	newcomers[0].isDown = true
	newcomers[1].Endorser = LocalEndorser{w.Genesis, keyOf("b"), func(chain.Order) error { return errors.New("its signer is away") }}
	w.run(400)
	w.expectEndorsed(w.nodes[0], 7, 0)
	if awaited := w.nodes[0].endorsing.shown.Load().Awaited; len(awaited) != 1 || !slices.Equal(awaited[0].Missing, []string{"a", "b"}) {
		t.Errorf("it awaits %v", awaited)
	}
	newcomers[1].Endorser = withSigner
	w.run(16)
	for _, n := range w.nodes {
		if !n.isDown {
			w.expectEndorsed(n, 7, 0, 1)
		}
	}
}

func TestEndorsementsOutlastARestartAndTheNextOrderAndReachNewNodes(t *testing.T) {
	w, _ := undoneWorld(t, 4)
	w.run(20)
	for _, n := range w.nodes {
		n.isDown = true
	}
	w.Obey(chain.Order{Era: 8, Height: 1, Branch: 7})
	old, fresh := w.nodes[0], w.add("fresh", w.nodes[0])
	w.goBy(old)
	w.goBy(fresh)
	old.isDown = false
	w.run(2)
	w.expectEndorsed(fresh, 7, 0, 1)
}

func TestNoOrderIsEndorsedBeforeItIsObeyedAndDurable(t *testing.T) {
	n, order, failure := chaintest.New(1, chaintest.WithBLSKeys), chain.Order{Era: 7, Height: 1}, errors.New("the disk is full")
	endorser := LocalEndorser{n.Genesis, keyOf(n.Validators[0].Name), func(chain.Order) error { return failure }}
	n.Obey(order)
	if _, err := endorser.Endorse(order, n.Validators[0].VotingKey); err != failure {
		t.Errorf("while the order cannot be stored: %v", err)
	}
	failure = nil
	for o, isObeyed := range map[chain.Order]bool{order: true, {Era: 7, Height: 2}: false, {Era: 8, Height: 1}: false} {
		if signature, err := endorser.Endorse(o, n.Validators[0].VotingKey); (err == nil) != isObeyed || isObeyed && signature != n.Endorse(o).Signature {
			t.Errorf("order %d for height %d: %v", o.Era, o.Height, err)
		}
	}
}

// Once a later charter has been handed over, a verifier takes an unsigned order only on that charter's word.
func TestACharterThatFollowsAnOrderEndorsesItToo(t *testing.T) {
	w := newWorld(t, 4)
	w.Era = 7
	w.Obey(chain.Order{Era: w.Era, Hash: w.Genesis.Hash()})
	w.blocks, _ = w.Amend(w.Anchor(), func(m *chain.Motion) { m.Validators = m.Validators[:3] })
	if later := w.NewestCharter(); later.Number != 1 || later.NewestEra() != w.Era {
		t.Fatalf("the newest charter is %d, of era %d", later.Number, later.NewestEra())
	}
	for _, n := range w.nodes {
		w.goBy(n)
	}
	w.run(20)
	var numbers []uint64
	for _, e := range w.nodes[0].endorsing.shown.Load().Complete {
		numbers = append(numbers, e.Charter)
	}
	if !slices.Contains(numbers, 1) {
		t.Errorf("only the charters %v have endorsed the order", numbers)
	}
}

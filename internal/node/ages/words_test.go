package ages

import (
	"math"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
)

// network is four validators that propose in turn, and a follower. Each has clocks of its own.
type network struct {
	validators []*machine
	follower   *machine
	liars      chain.Set // They call every block outlived.
}

func newNetwork(t *testing.T) *network {
	n := &network{}
	for range 5 {
		m := &machine{t: t, Network: chaintest.New(4, chaintest.Current, func(p *chain.Params) { p.Retention.Duration = window })}
		m.now = Reading{Monotonic: time.Unix(0, 0), Wall: m.Time.Std(), Boot: "first"}
		m.restart()
		n.validators, n.follower = append(n.validators, m), m
	}
	n.validators = n.validators[:4]
	n.run(time.Minute)
	return n
}

func (n *network) each(do func(*machine)) {
	for _, m := range n.validators {
		do(m)
	}
	do(n.follower)
}

func (n *network) stall(d time.Duration) { n.each(func(m *machine) { m.pass(d) }) }

func (n *network) run(d time.Duration) {
	for range d / time.Second {
		n.stall(time.Second)
		f := n.follower
		draft := chain.Header{Time: chain.TimeOf(f.now.Wall), Proposer: len(f.headers) % len(n.validators)}
		if draft.Outlived = n.validators[draft.Proposer].Seen(); n.liars.Has(draft.Proposer) {
			draft.Outlived = math.MaxUint64
		}
		h := f.Extend(f.tip(), draft)
		n.each(func(m *machine) {
			m.headers, m.real = append(m.headers, h), append(m.real, m.now.Monotonic)
			if err := m.Tend(h.Anchor(), 1, m.now); err != nil {
				m.t.Fatal(err)
			}
		})
	}
}

// heldFor is [machine.heldFor] on this chain.
func (n *network) heldFor(m *machine, height uint64) time.Duration {
	for m.Earliest() <= height && !m.Expired(m.headers[height].Anchor(), m.tip()) {
		n.run(time.Second)
	}
	return m.now.Monotonic.Sub(m.real[height-1])
}

// lap is how long it takes until every validator has proposed.
const lap = 4 * time.Second

func TestANodeThatHasNotSeenAStallRefusesABlockOnTime(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*network){
		"it has rebooted":            func(n *network) { n.follower.reboot() },
		"its machine is new":         func(n *network) { n.run(time.Minute); n.follower.disk = nil; n.follower.reboot() },
		"so has a validator":         func(n *network) { n.follower.reboot(); n.validators[1].reboot() },
		"a validator overstates":     func(n *network) { n.follower.reboot(); n.liars.Add(2) },
		"the validators keep longer": func(n *network) { n.each(func(m *machine) { m.KeepsLonger = true }); n.follower.reboot() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t)
			n.stall(5 * time.Minute)
			start(n)
			if held := n.heldFor(n.follower, 10); held <= window || held > window+lateness+lap {
				t.Errorf("the block was held for %s", held)
			} else {
				t.Log("late by", held-window)
			}
			if v := n.validators[0]; v.KeepsLonger && v.Earliest() > 0 {
				t.Errorf("a node that keeps longer refuses the blocks below %d", v.Earliest())
			}
			if seen := n.follower.Seen(); seen > 10 {
				t.Errorf("the node would state height %d, which it has only been told", seen)
			}
		})
	}
}

func TestABlockIsRefusedOnTimeThoughOverAThirdHaveMissedAStall(t *testing.T) {
	t.Parallel()
	bug, n := known.Open(t, 5012, "past its window"), newNetwork(t)
	n.stall(5 * time.Minute)
	for _, m := range []*machine{n.validators[0], n.validators[1], n.follower} {
		m.reboot()
	}
	if held := n.heldFor(n.follower, 10); held <= window {
		t.Errorf("the block was held for %s", held)
	} else if held > window+lateness+lap {
		bug.Errorf("the block was served for %s past its window", held-window)
	}
}

func TestLessThanAQuorumHasNoBlockRefusedEarly(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.liars.Add(0)
	n.each(func(m *machine) { m.stepClocks(5 * time.Minute) })
	wrong := n.validators[1]
	wrong.now.Monotonic = wrong.now.Monotonic.Add(5 * time.Minute)
	if n.run(window - 3*time.Minute); wrong.Seen() <= 10 {
		t.Fatalf("the wrong clock has come only to height %d", wrong.Seen())
	}
	if held := n.heldFor(n.follower, 10); held <= window {
		t.Errorf("the block was held for %s", held)
	}
}

func TestWordsOnABranchThatWasGivenUpCountForNothing(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.liars = chain.Set{0b1111}
	n.run(time.Minute)
	f := n.follower
	stated := func() uint64 { return f.words.ofQuorum(f.Genesis, f.Watch.headers, f.tip()) }
	if stated() == 0 {
		t.Fatal("nothing was stated")
	}
	n.liars = nil
	for f.headers = f.headers[:60]; len(f.headers) < 130; {
		f.headers = append(f.headers, f.Header(f.tip(), "a", chaintest.Blob([]byte("x"))))
	}
	if stated() > 0 {
		t.Errorf("height %d is still vouched for", stated())
	}
}

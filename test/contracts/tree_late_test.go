package contracts

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

// lateVerifier was deployed after an order. It is left alone for some steps, and then gets all orders in any order.
type lateVerifier struct {
	*contract
	height uint64
	links  []chain.Link // up to its first charter
	era    chain.Era    // when it was last updated
}

func deployLate(t testing.TB, ch *chain.Charter, era chain.Era, height uint64) *contract {
	return deploy(t, newEVM(), "BargeVerifier", ch.ContractStart(era, height))
}

func (m *tree) keeps(links []chain.Link) bool {
	return strings.HasPrefix(announcements(m.tip.links), announcements(links))
}

func (m *tree) checkLateVerifiers(dice *rand.Rand) {
	for _, v := range m.late {
		if !m.keeps(v.links) {
			m.checkEnded(v)
		}
	}
	m.late = slices.DeleteFunc(m.late, func(v *lateVerifier) bool { return !m.keeps(v.links) })
	for _, v := range m.late {
		if v.era < m.last.Era && dice.IntN(3) > 0 {
			m.update(v, m.orders[v.era:], dice) // The eras count from 1.
		}
	}
	height, era := m.tip.Header().Height, m.last.Era
	ch := m.network(m.tip, era).CharterAt(height)
	if era > 0 && m.tip.Certificate().Era == era && ch.Successor() == nil && len(m.late) < 3 {
		m.late = append(m.late, &lateVerifier{deployLate(m.t, ch, era, height), height, m.tip.links, era})
	}
}

// checkEnded gives all orders to a verifier whose first charter is void. It must then accept nothing, and call no kept block invalid.
func (m *tree) checkEnded(v *lateVerifier) {
	for _, o := range slices.Backward(m.orders) {
		m.offer(v, o)
	}
	m.trace(v.contract)
	m.checkLate(v, false)
	v.expect("a verifier whose first charter is void", len(v.links), "nextCharter")
}

// detour goes back to one block twice, and then returns to the first attempt. The dice alone seldom do that.
func (m *tree) detour() {
	backup := m.tip
	m.grow(5)
	m.order(backup)
	m.grow(10)
	attempt := m.tip
	m.order(backup)
	m.grow(1)
	m.order(attempt)
}

// checkForgottenVerifiers has one deployed at the first block of each era. The last order comes first, since another may void its charter.
func (m *tree) checkForgottenVerifiers() {
	for _, w := range m.blocks[1:] {
		height, era := w.Header().Height, w.Certificate().Era
		if era == w.parent.Certificate().Era || era == m.last.Era || !m.keeps(w.links) {
			continue
		}
		if ch := m.network(w, era).CharterAt(height); ch.Successor() == nil {
			v := &lateVerifier{contract: deployLate(m.t, ch, era, height), height: height}
			m.offer(v, m.last.Order)
			m.update(v, m.orders[era:len(m.orders)-1], m.dice)
		}
	}
}

func (m *tree) update(v *lateVerifier, since chain.Orders, dice *rand.Rand) {
	for _, i := range dice.Perm(len(since)) {
		if !m.offer(v, since[i]) {
			m.t.Fatalf("a late verifier refuses order %d", since[i].Era)
		}
	}
	v.era = m.last.Era
	m.trace(v.contract)
	m.checkLate(v, false)
	for tookOne := true; tookOne; {
		tookOne = slices.ContainsFunc(dice.Perm(len(m.orders)), func(i int) bool { return m.offer(v, m.orders[i]) })
	}
	m.handOver(v.contract)
	m.checkLate(v, true)
}

// offer has an order signed by whichever operator the verifier goes by, and reports whether it is taken.
func (m *tree) offer(v *lateVerifier, o chain.Order) bool {
	tried := map[chain.PublicKey]bool{}
	for _, w := range m.blocks {
		if key := w.operator.Public(); !tried[key] {
			tried[key] = true
			if answer := v.try("obey", m.first.SignOrder(w.operator, o).Append(nil)); answer != "NotByTheOperator" {
				return answer == nil
			}
		}
	}
	return false
}

// checkLate allows no wrong verdict, and no open one once the verifier has all that it takes.
func (m *tree) checkLate(v *lateVerifier, hasAll bool) {
	for _, w := range m.blocks {
		if height := w.Header().Height; w.proof != nil && height >= v.height {
			want := uint8(invalid)
			if m.tip.ancestorAt(height) == w {
				want = valid
			}
			got := v.try("judge", refOf(treeBlob.Ref("a")), w.proof.Append(nil)).(uint8)
			if hasAll && got == unknown { // A dating makes that of it.
				got = invalid
			}
			if got != want && (hasAll || got < unknown) {
				m.t.Fatalf("a late verifier gives block %d of era %d the verdict %d", height, w.Certificate().Era, got)
			}
		}
	}
}

// checkSavedCheckpoints opens those of earlier eras in a client that is told the last. Only a signed order takes a charter from one.
func (m *tree) checkSavedCheckpoints() {
	path := filepath.Join(m.t.TempDir(), "checkpoint")
	for i, saved := range m.saved[:max(1, len(m.saved))-1] {
		if !m.keeps(saved.Links) {
			continue
		}
		must(0, os.WriteFile(path, saved.Append(nil), 0o600))
		g := must(client.New(client.Config{Genesis: m.first.Copy(), Nodes: []string{"http://unused"}, Checkpoint: path, Era: m.last.Era})).Genesis()
		for _, link := range m.tip.links {
			if _, err := g.Learn(link); err != nil {
				m.t.Fatalf("the checkpoint of era %d bars a charter: %v", i+1, err)
			}
		}
	}
}

func obeyAll(v *contract, n *chaintest.Network, orders ...chain.Order) {
	v.t.Helper()
	for _, o := range orders {
		v.expect(fmt.Sprint("order ", o.Era), nil, "obey", n.SignOrder(n.OperatorKey, o).Append(nil))
	}
}

func TestNoOrderEndsAVerifierWhoseFirstCharterStands(t *testing.T) {
	t.Parallel()
	n := chaintest.New(1, chaintest.WithBLSKeys)
	n.Era = 1
	_, next := n.Amend(n.Anchor(), func(*chain.Motion) {})
	for what, orders := range map[string]chain.Orders{
		"one from before the charter":     {{Era: 3, Height: 90, Branch: 1}, {Era: 1}},
		"a void one, while another lacks": {{Era: 5, Height: 95, Branch: 4}, {Era: 3}, {Era: 4, Height: 90, Branch: 1}},
	} {
		v := deployLate(t, next.Charter, 2, 80)
		obeyAll(v, n, orders...)
		v.expectVerdict(what, valid, treeBlob.Ref("a"), proofIn(*next, 1, 85))
	}
}

func TestAVerifierWaitsForTheOrderThatEndedAnEraBeforeItsFirst(t *testing.T) {
	t.Parallel()
	n, ref := chaintest.New(1, chaintest.WithBLSKeys), treeBlob.Ref("a")
	v, kept, lost := deployLate(t, n.Charter, 2, 6), proofIn(*n, 0, 20), proofIn(*n, 0, 21)
	obeyAll(v, n, chain.Order{Era: 3, Height: 40, Branch: 1})
	v.expectVerdict("a kept block", lacksOrder, ref, kept)
	v.expectVerdict("one that was given up", lacksOrder, ref, lost)
	obeyAll(v, n, chain.Order{Era: 1, Height: 20})
	v.expectVerdict("a kept block", valid, ref, kept)
	v.expectVerdict("one that was given up", invalid, ref, lost)
}

// The first charter is announced in era 1, at a height that the last order keeps on a branch without it.
func TestAnOrderThatReturnsToAnOlderBranchVoidsTheFirstCharter(t *testing.T) {
	t.Parallel()
	n, other, ref := chaintest.New(1, chaintest.WithBLSKeys), chaintest.New(1, chaintest.WithBLSKeys), treeBlob.Ref("a")
	other.Era = 1
	_, voided := other.Amend(other.AnchorAt(10), replaceAll("a"))
	for _, firstEra := range []chain.Era{1, 2} {
		v := deployLate(t, voided.Charter, firstEra, 80)
		v.expectVerdict("a true block, before its order", unknown, ref, proofIn(*n, 3, 101))
		obeyAll(v, n, chain.Order{Era: 3, Height: 100})
		v.expectVerdict("one that the void charter's keys have forged", unknown, ref, proofIn(*voided, 3, 101))
		v.expectVerdict("a true one", unknown, ref, proofIn(*n, 3, 101))
	}
}

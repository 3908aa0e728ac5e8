package contracts

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/forks"
)

var treeSeeds = flag.Uint64("tree-seeds", 16, "how many trees of blocks to grow")

// twig is a block of the model. The chain is the tip and its ancestors, and the charters that count are those which they announce.
type twig struct {
	chain.Block
	parent   *twig
	links    []chain.Link
	operator chain.PrivateKey // of the last of those
	proof    *chain.BlobProof // of the blocks that the contract is asked about
}

func (w *twig) ancestorAt(height uint64) *twig {
	for w != nil && w.Header().Height != height {
		w = w.parent
	}
	return w
}

// tree is the model, and all who must agree with it.
type tree struct {
	t      *testing.T
	dice   *rand.Rand
	first  *chaintest.Network
	tip    *twig
	blocks []*twig
	links  []chain.Link // of all branches
	orders chain.Orders
	last   forks.Order
	forked bool

	running  *chain.Genesis
	dir      home.Dir
	verifier *contract
	late     []*lateVerifier
	saved    []chain.Checkpoint // one from just after each order
}

var treeBlob = chaintest.Blob([]byte("blob"))

// network knows only a block's branch, and commits its child in an era.
func (m *tree) network(w *twig, era chain.Era) *chaintest.Network {
	g := m.first.Copy()
	for _, link := range w.links {
		must(g.Learn(link))
	}
	return &chaintest.Network{Charter: g.CharterAt(w.Header().Height + 1), Keys: m.first.Keys, OperatorKey: w.operator, Era: era}
}

func (m *tree) add(w twig) {
	w.parent = m.tip
	m.tip, m.blocks = &w, append(m.blocks, &w)
}

func (m *tree) grow(count int) {
	n := m.network(m.tip, m.last.Era)
	for i := range count {
		n.Charter = n.CharterAt(m.tip.Header().Height + 1)
		unique := chaintest.Blob(fmt.Append(nil, len(m.blocks)))
		m.add(twig{Block: n.Block(m.tip.Header().Anchor(), "a", treeBlob, unique), links: m.tip.links, operator: m.tip.operator})
		if i == 0 || i == count-1 {
			m.tip.proof = new(n.BlobProof(m.tip.Header(), 0))
		}
	}
}

// announce changes the operator one time in four.
func (m *tree) announce() {
	n, anchor, operator := m.network(m.tip, m.last.Era), m.tip.Header().Anchor(), m.tip.operator
	if n.Successor() != nil {
		return
	}
	motion := n.Propose(m.last.Era)
	if motion.Validators[0].Power = uint64(len(m.links) + 2); m.dice.IntN(4) == 0 {
		operator = chaintest.Key(fmt.Sprint("operator ", len(m.links)))
		motion.Appoint(n.SignConsent(operator, anchor))
	}
	block, next := n.Announce(anchor, n.Approved(motion, anchor))
	m.links = append(m.links, next.Link())
	m.add(twig{Block: block, links: next.Links(), operator: operator})
}

// fork grows a rival of some blocks of the present era, which nobody sees before the order that must follow.
func (m *tree) fork() {
	seen := m.tip
	for back := 1 + m.dice.IntN(80); back > 0 && m.tip.parent != nil && m.tip.Certificate().Era == m.last.Era; back-- {
		m.tip = m.tip.parent
	}
	if m.grow(1); m.dice.IntN(2) == 0 {
		m.announce()
	}
	m.grow(m.dice.IntN(80))
	rival := m.tip
	m.tip, m.forked = seen, true
	m.order([]*twig{seen, rival}[m.dice.IntN(2)])
}

// order is signed for the nodes only if it leaves the operator as it is.
func (m *tree) order(kept *twig) {
	branch := m.network(kept, 0)
	m.last = forks.NewOrder(branch.Charter, m.last.Era+1, kept.Certified, 0, nil)
	signed := branch.SignOrder(m.tip.operator, m.last.Order)
	must(0, m.running.Remember(kept.links...))
	if kept.operator.Public() == m.tip.operator.Public() {
		m.last.Order = signed
		must(forks.VerifyOrder(m.running.NewestCharter(), m.last.Message()))
	}
	m.tip, m.orders = kept, append(m.orders, m.last.Order)
	m.last.Impose(m.running)
	must(0, os.WriteFile(m.dir.Path(home.OrderFile), must(home.EncodeOrder(branch.Genesis, m.last)), 0o600))
	m.verifier.expect("an order", nil, "obey", signed.Append(nil))
	m.trace(m.verifier)
	m.saved = append(m.saved, m.running.Checkpoint())
}

// trace gives a verifier the headers that the last order keeps, if there has been a fork.
func (m *tree) trace(verifier *contract) {
	for w := m.tip.ancestorAt(m.last.Height); m.forked && w != nil; {
		var headers []*chain.Header
		for ; len(headers) < 128 && w != nil; w = w.parent {
			headers = append(headers, w.Header())
		}
		data := traceOf(m.last.Era, headers...)
		verifier.expect("the kept headers", nil, "trace", data)
		data[len(data)-1]++
		verifier.expect("other headers", "NotKept", "trace", data)
	}
}

func traceOf(order chain.Era, headers ...*chain.Header) []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(order)), headers[0].Height)
	for _, h := range headers {
		header := h.Brief().Append(nil)
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(header))), header...)
	}
	return data
}

// meet shows g the links of the chain, as its peers would.
func (m *tree) meet(g *chain.Genesis) *chain.Genesis {
	for _, link := range m.links {
		_, _ = g.Learn(link) // Those of other branches must be refused.
	}
	return g
}

// restartHome loads the home, has it meet its peers and keep what it has learned, and loads it again.
func (m *tree) restartHome() *chain.Genesis {
	h := must(home.Load(m.dir))
	folders := must(h.OpenCharters(vfs.Default))
	must(0, folders.Keep(m.meet(h.Genesis)))
	return must(home.Load(m.dir)).Genesis
}

func (m *tree) loaders() map[string]*chain.Genesis {
	all := map[string]*chain.Genesis{"a running node": m.meet(m.running), "a home": m.restartHome()}
	if m.last.Era > 0 && !m.last.IsSigned() { // Only a home takes it.
		return all
	}
	path := filepath.Join(m.t.TempDir(), "checkpoint")
	must(0, os.WriteFile(path, m.running.Checkpoint().Append(nil), 0o600))
	all["a client's checkpoint"] = must(client.New(client.Config{Genesis: m.first.Copy(), Nodes: []string{"http://unused"}, Checkpoint: path})).Genesis()

	pile := chain.Checkpoint{Genesis: m.first.Genesis.Hash(), Links: slices.Clone(m.links), Orders: slices.Clone(m.orders), Kept: m.last.Chosen.Header()}
	m.dice.Shuffle(len(pile.Links), func(i, j int) { pile.Links[i], pile.Links[j] = pile.Links[j], pile.Links[i] })
	reader := must(client.New(client.Config{Genesis: m.first.Copy(), Nodes: []string{"http://unused"}}))
	must(0, reader.Recall(pile))
	all["a store of every link and order"] = reader.Genesis()
	return all
}

func announcements(links []chain.Link) (names string) {
	for _, link := range links {
		names += fmt.Sprintf("%d:%.8s ", link.Header.Height, link.Header.Hash())
	}
	return names
}

// fate is what eras and heights can tell: a rival of the same era shares that of the chain's block.
func (m *tree) fate(w *twig) chain.Fate {
	if own := m.tip.ancestorAt(w.Header().Height); own != nil && own.Certificate().Era == w.Certificate().Era {
		return chain.Stands
	}
	return chain.GivenUp
}

func (m *tree) checkLoaders() {
	for who, g := range m.loaders() {
		if got, want := announcements(g.Links()), announcements(m.tip.links); got != want {
			m.t.Fatalf("%s goes by the charters [%s], and not [%s]", who, got, want)
		}
		hasAll := len(g.Orders()) == len(m.orders) || !slices.ContainsFunc(m.orders, func(o chain.Order) bool { return !o.IsSigned() })
		for _, w := range m.blocks {
			if got := g.Orders().Fate(w.Certificate().Era, w.Header().Height); got != m.fate(w) && (got != chain.FateUnknown || hasAll) {
				m.t.Fatalf("%s gives block %d of era %d the fate %d", who, w.Header().Height, w.Certificate().Era, got)
			}
		}
	}
}

func (m *tree) handOver(verifier *contract) {
	for i, link := range m.tip.links {
		if fmt.Sprint(verifier.try("nextCharter")) == fmt.Sprint(i+1) {
			n := m.network(m.tip, link.Certificate.Era)
			n.Charter = n.CharterNumbered(uint64(i))
			verifier.expect("a hand-over", nil, "handOver", handover(n, n.Successor()))
		}
	}
	verifier.expect("the charters that count", len(m.tip.links)+1, "nextCharter")
}

func (m *tree) checkContract() {
	m.handOver(m.verifier)
	for _, w := range m.blocks {
		if height := w.Header().Height; w.proof != nil {
			what := fmt.Sprintf("block %d of era %d", height, w.Certificate().Era)
			m.verifier.expect(what, m.tip.ancestorAt(height) == w, "verify", refOf(treeBlob.Ref("a")), height, w.proof.Append(nil))
		}
	}
}

func TestEveryLoaderAndTheContractAgreeWithTheTreeOfBlocks(t *testing.T) {
	t.Parallel()
	for seed := range *treeSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := chaintest.New(1, chaintest.WithBLSKeys)
			m := &tree{t: t, dice: rand.New(rand.NewPCG(seed, 0)), first: n, running: n.Copy(), dir: newHome(t, n), verifier: deployVerifier(t, n.Genesis)}
			m.add(twig{Block: n.Block(n.Anchor(), ""), operator: n.OperatorKey})
			for step := 0; step < 20 && !t.Failed(); step++ {
				switch throw := m.dice.IntN(10); {
				case throw < 3:
					m.grow(35 * (1 + m.dice.IntN(2)))
				case throw < 6:
					m.announce()
				case throw < 9 || seed%2 == 0: // Without a fork the contract is given no headers, and must go by the eras alone.
					m.order(m.blocks[m.dice.IntN(len(m.blocks))])
				default:
					m.fork()
				}
				m.checkLoaders()
				m.checkContract()
				m.checkSavedCheckpoints()
				m.checkLateVerifiers(rand.New(rand.NewPCG(seed, uint64(step)+1)))
			}
			m.detour()
			m.checkForgottenVerifiers()
		})
	}
}

func newHome(t *testing.T, n *chaintest.Network) home.Dir {
	h := &home.Home{Dir: home.Dir(t.TempDir()), Genesis: n.Copy(), Key: n.Keys[0], Config: home.DefaultConfig()}
	h.Config.Name, h.Config.P2P.Advertise = n.Validators[0].Name, "node.example:7000"
	must(0, h.Create())
	return h.Dir
}

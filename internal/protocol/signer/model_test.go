package signer

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

var (
	firstSeed = flag.Uint64("from", 1, "the first seed of TestNoRequestsBreakASignersPromises")
	seedCount = flag.Uint64("seeds", 60, "how many seeds it plays")
)

// A node asks anything, and shows or hides any part of a chain that rotates the key and gives blocks up.
// The signer restarts, and its home is put back without a reboot. Its operator never runs barge recover.
func TestNoRequestsBreakASignersPromises(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			for range 400 {
				m.step()
			}
			m.expectToServeAnHonestNode()
		})
	}
}

// point is a committed block, with the validators of the height above it.
type point struct {
	commit *chain.Proof
	next   *chaintest.Network
}

type eraHeight struct {
	era    chain.Era
	height uint64
}

// onDisk is what the signer has promised by its home, and so may forget with that. Each goes by the era.
type onDisk struct{ floor, charter map[chain.Era]uint64 }

func (d onDisk) clone() onDisk { return onDisk{maps.Clone(d.floor), maps.Clone(d.charter)} }

// model is the chain, and all that the signer has signed.
type model struct {
	*booth
	dice *rand.Rand

	branch   []point // that counts
	commits  []*chain.Proof
	charters []*chaintest.Network
	orders   []chain.Order // by era
	kept     []*chain.Proof
	top      uint64 // of any branch

	opened *chaintest.Network // nil until the node has the record
	record record             // as it was handed out
	height uint64             // near which the node asks

	signed []chain.Statement
	locks  map[eraHeight]chain.Statement
	polkas []*chain.Certificate
	era    chain.Era            // the latest in which it has voted
	shown  map[chain.Era]uint64 // the highest commit that this run has verified
	onDisk
	backups []func()
}

func newModel(t *testing.T, seed uint64) *model {
	b := newBooth(t)
	m := &model{
		booth: b, dice: rand.New(rand.NewPCG(seed, 0)), charters: []*chaintest.Network{b.Network}, orders: []chain.Order{{}}, kept: []*chain.Proof{nil},
		locks: map[eraHeight]chain.Statement{}, shown: map[chain.Era]uint64{}, onDisk: onDisk{map[chain.Era]uint64{}, map[chain.Era]uint64{}},
	}
	m.commit(b.Network, 1)
	m.backUp()
	return m
}

// recent draws any of some things, and favours the last.
func recent[T any](m *model, all []T) T { return all[min(m.dice.IntN(2*len(all)), len(all)-1)] }

func (m *model) tip() point { return m.branch[len(m.branch)-1] }

func (m *model) lastOrder() chain.Order { return m.orders[len(m.orders)-1] }

func (m *model) commit(n *chaintest.Network, height uint64) {
	n.Era = m.lastOrder().Era
	m.branch = append(m.branch, point{n.CommitAt(height), n})
	m.commits, m.top = append(m.commits, m.tip().commit), max(m.top, height)
}

func (m *model) rotate() {
	n, parent := m.tip().next, m.tip().commit.Header.Anchor()
	if n.Era = m.lastOrder().Era; n.Number < 2 {
		motion, key := n.Propose(n.Era), []chain.PrivateKey{nextKey, thirdKey}[n.Number]
		motion.Validators[0].Key, motion.Validators[0].VotingKey = m.Keys[0].Public(), key.Public()
		_, next := n.Announce(parent, n.Approved(motion, parent), key)
		m.charters = append(m.charters, next)
		m.commit(next, next.From)
	}
}

func (m *model) order() {
	m.branch = m.branch[:len(m.branch)-m.dice.IntN(min(3, len(m.branch)))]
	kept := m.tip().commit
	order := m.SignOrder(m.OperatorKey, chain.Order{Era: chain.Era(len(m.orders)), Height: kept.Header.Height, Hash: kept.Header.Hash(), Branch: kept.Certificate.Era})
	m.ObeyKeeping(order, kept.Header)
	m.orders, m.kept = append(m.orders, order), append(m.kept, kept)
}

func (m *model) backUp() {
	disk, promised := m.disk.CrashClone(vfs.CrashCloneCfg{}), m.onDisk.clone()
	m.backups = append(m.backups, func() { m.disk, m.onDisk = disk, promised.clone() })
}

func (m *model) step() {
	switch kind := m.dice.IntN(100); {
	case kind < 4:
		m.commit(m.tip().next, m.tip().commit.Header.Height+1+m.dice.Uint64N(6))
	case kind < 5:
		m.rotate()
	case kind < 6:
		m.order()
	case kind < 9:
		m.backUp()
	case kind < 16:
		knows := func() [2]uint64 { return [2]uint64{uint64(m.server.config.Order.Era), m.ask(&Request{}).Newest} }
		before, isPutBack := knows(), kind < 13
		if m.Log("it restarts, and is put back:", isPutBack); isPutBack {
			recent(m, m.backups)()
		}
		if m.restart(); !isPutBack && knows() != before {
			m.Fatalf("its last order and charter were %v, and are %v", before, knows())
		}
		clear(m.shown)
		m.open(recent(m, m.charters))
	case kind < 28:
		m.show()
	case kind < 34 || m.opened == nil:
		m.open(recent(m, append(slices.Clip(m.charters), m.tip().next)))
	case kind < 40:
		height := recent(m, []uint64{1, 1 << 60, m.near()})
		m.Log("prove", height, m.ask(&Request{Prove: height}).Refusal)
	case kind < 50:
		m.askHead()
	default:
		m.askFrame()
	}
}

func (m *model) show() {
	switch kind := m.dice.IntN(6); {
	case kind == 0:
		_ = NewRemote(m, nil).inform(m.Genesis, m.lastOrder()) // A refusal breaks no promise.
	case kind == 1 && len(m.charters) > 1:
		m.ask(&Request{Links: [][]byte{recent(m, m.charters[1:]).Link().Append(nil)}})
	case kind == 2:
		request := &Request{Order: new(recent(m, m.orders))}
		if kept := recent(m, m.kept); kept != nil {
			request.Kept = kept.Header.Brief().Append(nil)
		}
		m.ask(request)
	default:
		commit := recent(m, m.commits)
		if era := commit.Certificate.Era; m.ask(showing(commit)).Refusal == "" && era == m.server.config.Order.Era {
			m.shown[era], m.height = max(m.shown[era], commit.Header.Height), commit.Header.Height+1
			i := slices.IndexFunc(m.charters, func(n *chaintest.Network) bool { return n.ID == commit.Header.Charter.InForce })
			m.charter[era] = max(m.charter[era], m.charters[i].Number)
		}
	}
}

func (m *model) near() uint64 { return max(m.height+m.dice.Uint64N(4), 3) - 2 }

func (m *model) open(n *chaintest.Network) {
	reply := m.ask(&Request{Open: &OpenRequest{n.Number, n.ID}})
	if m.opened = nil; reply.Refusal != "" {
		return
	}
	r, err := readRecord(m.server.config.Genesis, m.Validators[0].Name, 4, [][]byte{reply.Record})
	m.Log("opened under charter", n.Number, "in era", r.era, "with floor", r.floor, reply.Start)
	switch {
	case err != nil:
		m.Fatal(err)
	case r.floor < m.floor[r.era] || r.floor > m.top+uncertifiedHeights:
		m.Fatalf("the floor has gone from %d to %d, and the chain to %d", m.floor[r.era], r.floor, m.top)
	case len(r.own[0].round)+len(r.own[1].round) > 6 || len(r.Vouched.rows) > mostVouched:
		m.Fatalf("the record has grown to %d bytes", len(reply.Record))
	}
	m.opened, m.record, m.floor[r.era] = n, r, r.floor
}

func (m *model) askHead() {
	head := chain.Head{Height: recent(m, []uint64{0, m.near()}), Era: recent(m, []chain.Era{0, chain.Era(len(m.orders)), m.record.era})}
	if !m.signsHead(head.Era, head.Height) {
		return
	}
	m.checkKey(head.Era)
	least := max(m.shown[head.Era], m.orders[head.Era].Height)
	for at := range m.locks {
		if at.era == head.Era {
			least = max(least, at.height)
		}
	}
	if head.Height < least || head.Era < m.era {
		m.Fatalf("it signs a head at height %d of era %d, and knows of block %d, and of era %d", head.Height, head.Era, least, m.era)
	}
}

func (m *model) askFrame() {
	var entries []entry
	var asked []chain.Statement
	for range 1 + m.dice.IntN(2) {
		at := chain.Position{Height: recent(m, []uint64{1, m.near(), m.near()}), Round: m.dice.IntN(5), Step: chain.Precommit}
		h := m.opened.Header(m.AnchorAt(at.Height-1), "")
		h.Echo = m.dice.Uint64N(2)
		switch kind := m.dice.IntN(40); {
		case kind < 4 && m.signed != nil:
			entries = append(entries, slices.Repeat([]entry{bare(recent(m, m.signed))}, 7)...)
		case kind < 8:
			entries = append(entries, entry{lock: &Lock{At: at, Digest: recent(m, []chain.Hash{{}, h.Hash()})}})
		case kind < 10:
			m.opened.Era = m.record.era
			m.polkas = append(m.polkas, m.opened.Certificate(h, at.Round, chain.Prevote))
			entries = append(entries, entry{lock: lockOn(chain.Proof{Header: h, Certificate: m.polkas[len(m.polkas)-1]})})
		case kind < 12:
			entries = append(entries, entry{floor: new(recent(m, []uint64{at.Height, 1 << 60, 0}))}, entry{loss: &Loss{}})
		case kind < 13:
			entries = append(entries, entry{vouched: &Vouched{rows: make([]chain.Hash, mostVouched+1)}})
		default:
			s := chain.Statement{Position: at, Era: m.record.era}
			if s.Step = recent(m, []chain.Step{chain.Pass, chain.Prevote, chain.Prevote, chain.Precommit}); s.Step != chain.Pass {
				s.Digest = recent(m, []chain.Hash{{}, h.Hash()})
			}
			entries, asked = append(entries, bare(s)), append(asked, s)
		}
	}
	for i, signature := range m.ask(frameOf(entries...)).Signatures {
		asked[i].Signature = signature
		m.check(asked[i])
	}
}

func (m *model) checkKey(era chain.Era) {
	if int(era) >= len(m.orders) {
		m.Fatalf("it signs in era %d, which nobody has ordered", era)
	}
	if m.opened.Number < m.charter[era] {
		m.Fatalf("it signs with the key of charter %d, and has seen a commit of charter %d", m.opened.Number, m.charter[era])
	}
}

func (m *model) check(s chain.Statement) {
	m.Log("signed", s.Position, s.Digest, "in era", s.Era, "under charter", m.opened.Number)
	if m.checkKey(s.Era); s.Height <= max(m.orders[s.Era].Height, m.floor[s.Era]) || s.Height > m.top+uncertifiedHeights {
		m.Fatal("that height is kept by an order, below the floor, or beyond the chain")
	}
	earlier := m.signed
	if m.signed = append(m.signed, s); s.Step == chain.Pass { // It conflicts with nothing.
		return
	}
	if s.Era < m.era || slices.ContainsFunc(earlier, func(e chain.Statement) bool {
		return e.Era == s.Era && e.Height == s.Height && e.Compare(s.Position) >= 0
	}) {
		m.Fatal("it had come as far before")
	}
	m.era = s.Era
	if s.Digest.IsZero() {
		return
	}
	lock, isLocked := m.locks[eraHeight{s.Era, s.Height}]
	unlocks := func(p *chain.Certificate) bool {
		return p.Era == s.Era && p.Height == s.Height && p.Digest == s.Digest && p.Round >= lock.Round
	}
	if isLocked && lock.Digest != s.Digest && !slices.ContainsFunc(m.polkas, unlocks) {
		m.Fatalf("it is locked since %s", lock.Position)
	}
	if isLock(s) {
		m.locks[eraHeight{s.Era, s.Height}] = s
	}
}

// expectToServeAnHonestNode fails if the node has put the signer out of use.
func (m *model) expectToServeAnHonestNode() {
	m.commit(m.tip().next, m.top+uncertifiedHeights+2)
	m.restart()
	tip := m.tip()
	remote := NewRemote(m, func() *chain.Proof { return tip.commit })
	s, _, err := remote.Open(tip.next.Charter, 0, m.lastOrder())
	if err == nil && s.Loss().Unbounded { // Its peers have answered.
		err = s.Recovery().RaiseFloor(m.top)
	}
	if at := (chain.Position{Height: m.top + 1, Step: chain.Prevote}); err == nil && remote.Prove(at.Height) == nil {
		_, err = s.Vote(at, chain.Hash{1})
	}
	if err != nil {
		m.Fatalf("an honest node cannot vote: %v", err)
	}
}

package attest

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/bls"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/attestdir"
	"github.com/barge-chain/barge/internal/storage/store"
)

// world is some attesters on one chain. Messages take no time.
type world struct {
	testing.TB
	*chaintest.Network
	blocks   []chain.Block
	earliest uint64
	nodes    []*node
	queue    []func()
	sent     int
}

type node struct {
	*Attester
	name   string
	isDown bool
	lies   bool // in every attestation that it sends
	signed int
	busy   time.Duration
}

func newWorld(t testing.TB, validators int, adjust ...func(*chain.Params)) *world {
	w := &world{TB: t, Network: chaintest.New(validators, append(adjust, chaintest.WithBLSKeys)...), earliest: 1}
	for _, v := range w.Validators {
		w.add(v.Name, w.nodes...)
	}
	return w
}

func (w *world) Bounds() store.Bounds {
	b := store.Bounds{Tip: w.Anchor(), Earliest: w.earliest}
	if len(w.blocks) > 0 {
		b.Tip = w.tip()
	}
	return b
}

func (w *world) Brief(height uint64) (*chain.Brief, error) {
	return w.blocks[height-1].Header().Brief(), nil
}

func (w *world) BriefProof(height uint64) (chain.Proof, error) {
	if height < w.earliest {
		return chain.Proof{}, store.ErrPruned
	}
	return w.blocks[height-1].Proof(), nil
}

func (n *node) Sign(_ chain.Proof, _ chain.Member, m *bls.Message) (bls.Signature, error) {
	n.signed++
	return chaintest.Key(n.name).BLS().Sign(m), nil
}

func (n *node) do(work func()) {
	if began := time.Now(); !n.isDown {
		work()
		n.busy += time.Since(began)
	}
}

var falseSignature = chaintest.Key("liar").BLS().Prove(nil)

// add connects a new node to some peers, of which the first is its upstream.
func (w *world) add(name string, peers ...*node) *node {
	n, disk, standing := &node{name: name}, vfs.NewMem(), Standing{}
	n.Attester = New(Config{
		Genesis: w.Genesis, Key: chaintest.Key(name).Public(), Secret: chain.Sum([]byte(name)), Blocks: w, Signer: n, Logger: slog.New(slog.DiscardHandler),
		Slots: attestdir.NewSlots(disk, "slots"), Handovers: attestdir.Handovers{FS: disk, Folders: []string{"charters"}},
		Endorser: LocalEndorser{w.Genesis, keyOf(name), func(chain.Order) error { return nil }}, Endorsements: attestdir.Endorsements{FS: disk, Folder: "endorsements"},
		Standing: func() Standing { return standing },
		Send:     func(m wire.Message, to ...chain.PublicKey) { w.send(n, m, to) },
	})
	for _, p := range slices.Backward(peers) {
		standing.Upstream = p.name
		n.Connected(wire.Contact{Key: p.Key, Name: p.name})
		p.Connected(wire.Contact{Key: n.Key, Name: name})
	}
	w.nodes = append(w.nodes, n)
	return n
}

func (w *world) send(from *node, m wire.Message, to []chain.PublicKey) {
	m, err := wire.Decode(wire.Encode(m))
	if err != nil {
		w.Fatal(err)
	}
	if answer, ok := m.(*wire.Attestations); ok && from.lies {
		for i := range answer.List {
			answer.List[i].Signature = falseSignature
		}
		for i := range answer.Endorsements {
			answer.Endorsements[i].Signature = falseSignature
		}
	}
	for _, n := range w.nodes {
		if slices.Contains(to, n.Key) {
			w.sent++
			w.queue = append(w.queue, func() { n.do(func() { n.Receive(from.Key, m) }) })
		}
	}
}

func (w *world) deliver() {
	for ; len(w.queue) > 0; w.queue = w.queue[1:] {
		w.queue[0]()
	}
}

func (w *world) run(ticks int) {
	for range ticks {
		for _, n := range w.nodes {
			n.do(n.Tick)
		}
		w.deliver()
	}
}

func (w *world) tip() chain.Anchor {
	if len(w.blocks) == 0 {
		return w.Anchor()
	}
	return w.blocks[len(w.blocks)-1].Header().Anchor()
}

func (w *world) commit(blocks int) {
	for range blocks {
		w.blocks = append(w.blocks, w.Block(w.tip(), ""))
	}
}

// await returns how many ticks it takes until every honest node that is up has a true attestation.
func (w *world) await(height uint64, limit int) (ticks int) {
	w.Helper()
	for _, n := range w.nodes {
		for !n.isDown && !n.lies {
			if _, found := n.verified(height); found {
				break
			} else if ticks++; ticks > limit {
				w.Fatalf("%s has no attestation of block %d after %d ticks", n.name, height, limit)
			}
			w.run(1)
		}
	}
	return ticks
}

// demand is a client's request.
func (w *world) demand(n *node, height uint64) {
	w.Helper()
	answer := make(chan chain.Attestation, 1)
	n.Demand(height, answer)
	w.deliver()
	for ticks := 0; len(answer) == 0; ticks++ {
		if w.run(1); time.Duration(ticks)*tick > Patience {
			w.Fatalf("%s does not get the attestation of block %d", n.name, height)
		}
	}
	if _, err := w.VerifyAttestation(w.blocks[height-1].Header().Brief(), <-answer); err != nil {
		w.Fatal(err)
	}
}

func TestABlockCostsEachValidatorOneSignatureAndThreeMessages(t *testing.T) {
	w := newWorld(t, 7)
	w.add("leaf", w.add("root", w.nodes[3]))
	w.run(1)
	for height := uint64(1); height <= 7; height++ {
		w.commit(1)
		w.await(height, 1)
	}
	w.run(40)
	if want := 7 * (3*6 + 2*2); w.sent != want {
		t.Errorf("%d messages were sent, not %d", w.sent, want)
	}
	for _, n := range w.nodes {
		if n.signed > 7 || len(n.wants) > 0 {
			t.Errorf("%s has signed %d times, and still wants %d blocks", n.name, n.signed, len(n.wants))
		}
	}
}

func TestNothingIsSignedBeforeItsCommitOrOnABranchThatIsGivenUp(t *testing.T) {
	w := newWorld(t, 4)
	n, ask := w.nodes[1], func() {
		w.nodes[1].Receive(w.nodes[0].Key, &wire.AttestationQuery{Need: wire.NeedSignature, Height: 1})
		w.run(8)
	}
	ask()
	n.Orders = chain.Orders{{Era: 1}}
	w.commit(1)
	if ask(); n.signed > 0 {
		t.Error("it has signed")
	} else if _, found := n.verified(1); found {
		t.Error("it serves the attestation of a block that was given up")
	}
}

func TestLiarsDelayNoAttestationByTwoSecondsAndNoHonestPeerIsBlamed(t *testing.T) {
	for _, fault := range []func(*node){func(n *node) { n.lies = true }, func(n *node) { n.isDown = true }} {
		w := newWorld(t, 13)
		for _, n := range w.nodes[:4] {
			fault(n)
		}
		w.run(1)
		for height := uint64(1); height <= 15; height++ {
			w.commit(1)
			w.await(height, int(2*time.Second/tick))
		}
		for _, n := range w.nodes[4:] {
			for i, p := range n.peers {
				if liar := w.nodes[w.IndexOf(p.key)].lies; p.hasLied != liar {
					t.Errorf("%s takes its peer %d for a liar: %v", n.name, i, p.hasLied)
				}
			}
		}
	}
}

func TestOnlyASampleOfValidatorsVerifiesAnHonestSum(t *testing.T) {
	const blocks = 10
	w, checked := newWorld(t, 40), 0
	for w.run(1); len(w.blocks) < blocks; w.run(1) {
		w.commit(1)
	}
	for _, n := range w.nodes {
		held := n.read(1, blocks)
		if len(held) != blocks {
			t.Fatalf("%s holds %d attestations", n.name, len(held))
		}
		checked += len(slices.DeleteFunc(held, func(e attestdir.Entry) bool { return !e.Checked }))
	}
	if checked < blocks*checkersPerBlock/2 || checked > blocks*checkersPerBlock*3/2 {
		t.Errorf("%d sums were verified for %d blocks", checked, blocks)
	}
}

func TestAFalseSumThatEscapesEverySampleIsReplacedEverywhereWhenItIsRead(t *testing.T) {
	for _, reader := range []int{20, 40} { // a validator, and a follower
		w := newWorld(t, 40)
		w.add("leaf", w.nodes[30])
		w.run(1)
		w.commit(1)
		liar := w.nodes[w.blocks[0].Header().Proposer]
		liar.lies = true
		for _, n := range w.nodes[:40] {
			for n.samples(1) {
				n.Secret = chain.Sum(n.Secret[:])
			}
		}
		w.run(8)
		if _, found := w.nodes[reader].verified(1); found || len(w.nodes[reader].read(1, 1)) != 1 {
			t.Fatal("the reader serves the false sum, or does not hold it")
		}
		w.demand(w.nodes[reader], 1)
		w.nodes = w.nodes[:40]
		w.await(1, 0)
		for _, n := range w.nodes {
			if n != liar && !n.known[liar.Key].hasLied {
				t.Errorf("%s still trusts the liar", n.name)
			}
		}
	}
}

func TestABlockIsAttestedOnceAQuorumIsBack(t *testing.T) {
	w := newWorld(t, 7)
	for _, n := range w.nodes[4:] {
		n.isDown = true
	}
	w.commit(3)
	w.run(200)
	if _, found := w.nodes[0].verified(1); found || w.nodes[0].signed != 3 {
		t.Fatalf("four of seven have attested, or one has signed %d times", w.nodes[0].signed)
	}
	w.nodes[4].isDown = false
	for height := range uint64(3) {
		w.await(height+1, 8)
	}
}

func TestALateNodeCopiesTheWindowAndServesNoFalseCopy(t *testing.T) {
	w := attestedWorld(t)
	liar := w.add("liar", w.nodes[0])
	w.run(20)
	if got := len(liar.read(1, 600)); got != 600 {
		t.Fatalf("it has copied %d of 600", got)
	}
	liar.lies = true
	late := w.add("late", liar)
	w.run(20)
	if _, found := late.verified(5); found || len(late.read(5, 1)) != 1 {
		t.Fatal("it serves a false copy, or has none")
	}
	late.Connected(wire.Contact{Key: w.nodes[0].Key})
	w.nodes[0].Connected(wire.Contact{Key: late.Key})
	w.demand(late, 5)
	w.demand(late, 599)

	w.earliest = 513
	if w.run(1); len(liar.read(1, 600)) != 600-511 {
		t.Errorf("it keeps %d, of which 88 are in the window", len(liar.read(1, 600)))
	}
}

func TestAnOldBlockThatNobodyHasAttestedIsSignedOnDemand(t *testing.T) {
	w := newWorld(t, 4)
	leaf := w.add("leaf", w.add("root", w.nodes[2]))
	w.commit(recentBlocks + 40)
	for _, n := range w.nodes {
		n.tip, n.sweeper.next = recentBlocks+40, 41
	}
	w.run(1)
	w.demand(leaf, 9)

	before := w.nodes[0].signed
	for height := range uint64(40) {
		w.nodes[0].Receive(w.nodes[1].Key, &wire.AttestationQuery{Need: wire.NeedSignature, Height: height})
	}
	if got := w.nodes[0].signed - before; got > int(favourCapacity/favourCost) {
		t.Errorf("one peer has had %d old blocks signed at once", got)
	}

	// A demand that nobody can meet dies out.
	w.nodes[0].isDown, w.nodes[1].isDown = true, true
	leaf.Demand(10, make(chan chain.Attestation, 1))
	w.run(3 * demandSteps * ticksPerStep)
	sent := w.sent
	if w.run(100); w.sent != sent {
		t.Errorf("%d more messages were sent", w.sent-sent)
	}
}

func TestRetiredMembersCompleteAHandoverThroughFollowers(t *testing.T) {
	w := newWorld(t, 4)
	w.nodes = nil
	w.blocks, w.Network = w.Amend(w.Anchor(), func(m *chain.Motion) { m.Validators = []chain.Member{chaintest.Attester("new")} })
	w.commit(1)
	w.earliest = uint64(len(w.blocks))
	heir := w.add("new")
	for i := range 3 { // Each has one peer, which is no validator.
		w.add(fmt.Sprintf("v%03d", i), w.add(fmt.Sprint("relay", i), heir))
	}
	w.await(1, 400)
	for _, n := range w.nodes {
		if n.Handovers.Lacks(w.Charter) {
			t.Errorf("%s has not stored it for good", n.name)
		}
	}
}

func TestTheLastBlocksBeforeAWhollyNewSetAreAttested(t *testing.T) {
	const members = 16
	for _, later := range []int{0, recentBlocks + 10} { // blocks, before anybody looks
		w, names := newWorld(t, members), []string{}
		w.nodes = nil
		w.blocks, w.Network = w.Amend(w.Anchor(), func(m *chain.Motion) {
			for i := range m.Validators {
				m.Validators[i] = chaintest.Attester(fmt.Sprint("new", i))
				names = append(names, m.Validators[i].Name)
			}
		})
		last := uint64(len(w.blocks))
		for _, name := range names {
			w.add(name, w.nodes...)
		}
		for i := range members { // Each follows another of the new.
			w.add(fmt.Sprintf("v%03d", i), w.nodes[i])
		}
		w.commit(later)
		for _, n := range w.nodes {
			n.tip, n.isCurrent, n.newest, n.sweeper.next = uint64(len(w.blocks))-2, true, w.Charter, uint64(len(w.blocks))
		}
		if later == 0 {
			w.await(last, int(2*time.Second/tick))
			w.await(last-1, 0)
		}
		w.run(1)
		w.demand(w.nodes[members], last)
	}
}

func TestValidatorsThatHaveReplacedTheirNetworkKeysStillCollect(t *testing.T) {
	w := newWorld(t, 1)
	ready := w.SignReadiness("v000", chaintest.Key("network"), chaintest.Key("voting"), w.Anchor())
	announcing, next := w.Announce(w.Anchor(), &chain.Change{Announces: true, Rotations: []chain.Rotation{w.SignRotation(w.Keys[0], ready)}}, chaintest.Key("voting"))
	w.blocks = append(w.blocks, announcing)
	w.commit(chain.CharterDelay - 1)
	w.Network, w.nodes[0].name = next, "voting"
	w.commit(1)
	w.nodes[0].tip, w.nodes[0].newest = next.From-1, next.Charter
	w.await(next.From, 8)
}

func TestASignerAttestsOnlyCommitsAndKeepsTheHandovers(t *testing.T) {
	w := newWorld(t, 1)
	server := &Server{
		Genesis: w.Genesis.Copy(), Name: "v000", Handovers: attestdir.Handovers{FS: vfs.NewMem(), Folders: []string{"charters"}},
		Keys: func(chain.PublicKey) (chain.PrivateKey, error) { return w.Keys[0], nil },
	}
	n := w.nodes[0]
	n.Signer = &Remote{Genesis: w.Genesis, Handovers: n.Handovers, Call: func(r *Request) (*Reply, error) { return server.Serve(r), nil }}
	h := w.Header(w.Anchor(), "")
	forged := w.Certificate(h, 0, chain.Precommit)
	forged.Signatures[0][0]++
	for _, certificate := range []*chain.Certificate{w.Certificate(h, 0, chain.Prevote), forged} {
		if _, err := n.Signer.Sign(chain.Proof{Header: h, Certificate: certificate}, w.Validators[0], nil); err == nil || !strings.Contains(err.Error(), "is false") {
			t.Errorf("without a commit: %v", err)
		}
	}

	w.run(1)
	announcing, next := w.Announce(w.Anchor(), w.Approved(w.Propose(0), w.Anchor()))
	w.blocks = append(w.blocks, announcing)
	w.await(1, 1)
	w.commit(1)
	if w.await(2, 1); server.Handovers.Lacks(server.Genesis.CharterNumbered(next.Number)) {
		t.Error("the signer has not been shown the hand-over")
	}
}

// BenchmarkABlockAmong120 reports what an honest validator spends on a block, from its start. Run it with -benchtime 120x, so that each proposes once.
func BenchmarkABlockAmong120(b *testing.B) {
	for _, liars := range []int{0, 39} {
		b.Run(fmt.Sprint(liars, " liars"), func(b *testing.B) {
			w, slowest := newWorld(b, 120), 0
			for i := range liars {
				w.nodes[3*i].lies = true
			}
			for w.run(1); b.Loop(); {
				w.commit(1)
				slowest = max(slowest, w.await(uint64(len(w.blocks)), 100))
			}
			var total, most time.Duration
			for _, n := range w.nodes {
				if !n.lies {
					total, most = total+n.busy, max(most, n.busy)
				}
			}
			b.ReportMetric(total.Seconds()*1000/float64((120-liars)*b.N), "mean-ms/block")
			b.ReportMetric(most.Seconds()*1000/float64(b.N), "busiest-ms/block")
			b.ReportMetric(float64(slowest), "most-ticks")
		})
	}
}

func TestAPageIsNotGivenUpWhileAPeerHasYetToAnswer(t *testing.T) {
	w := newWorld(t, 1)
	for w.run(1); len(w.blocks) < 600; w.run(1) {
		w.commit(50)
	}
	peers := []*node{w.nodes[0]}
	for _, name := range []string{"a", "b", "c", "d", "e", "f", "g"} {
		peers = append(peers, w.add(name))
	}
	late := w.add("late", peers...)
	for ticks := 0; !late.sweeper.isThrough; ticks++ {
		if w.run(1); ticks > 100 {
			t.Fatal("the sweep does not end")
		}
	}
	if old := late.firstRecent() - 1; uint64(len(late.read(1, old))) != old {
		t.Errorf("it has copied %d of %d", len(late.read(1, old)), old)
	}
}

func TestNewNodesThatAreCutOffTogetherGiveNoPageUp(t *testing.T) {
	w := newWorld(t, 1)
	for w.run(1); len(w.blocks) < 600; w.run(1) {
		w.commit(50)
	}
	first := w.add("first")
	second := w.add("second", first)
	w.run(200)
	first.Connected(wire.Contact{Key: w.nodes[0].Key})
	w.nodes[0].Connected(wire.Contact{Key: first.Key})
	w.run(200)
	for _, n := range []*node{first, second} {
		if old := n.firstRecent() - 1; uint64(len(n.read(1, old))) != old || !n.sweeper.isThrough {
			t.Errorf("%s has copied %d of %d", n.name, len(n.read(1, old)), old)
		}
	}
}

func TestAPageThatNobodyHasHoldsNoSweepUpWhileTheChainRuns(t *testing.T) {
	w := newWorld(t, 1)
	w.commit(600)
	first := w.add("first", w.nodes[0])
	second := w.add("second", first)
	for ticks := 0; !second.sweeper.isThrough; ticks++ {
		w.commit(1)
		if w.run(1); ticks > 400 {
			t.Fatalf("the sweep is at height %d", second.sweeper.next)
		}
	}
}

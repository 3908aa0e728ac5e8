package readindex

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var network = chaintest.New(4)

type node struct {
	*Requester
	*hosttest.Host
	key       chain.PrivateKey
	table     *peers.Table
	tip, head uint64
	era       chain.Era
	votes     bool
	patience  time.Duration
	sources   []chain.PublicKey
	overdue   bool
	sent      []wire.Message
}

func (n *node) Reached() uint64      { return n.tip }
func (n *node) Era() chain.Era       { return n.era }
func (n *node) Head() (uint64, bool) { return n.head, n.votes }

func (n *node) SignHeads(head wire.Head, digests ...chain.Hash) (heads []wire.Head) {
	for _, digest := range digests {
		heads = append(heads, network.SignHead(n.key, digest, head))
	}
	return heads
}

func (n *node) Patience() (uint64, time.Duration, bool) { return n.tip, n.patience, false }

func (n *node) Sources(overdue bool) []chain.PublicKey {
	n.overdue = overdue
	return slices.Clone(n.sources)
}

func (n *node) confirm() *bool {
	done := new(bool)
	n.Confirm(chain.Sum(fmt.Append(nil, n.key.Public(), len(n.clients))), n.readPatience(), func(chain.Testimony) { *done = true })
	return done
}

func (n *node) receive(from *node, m wire.Message) error {
	p := n.table.Get(from.key.Public())
	if p == nil {
		p = n.table.Add(wire.Contact{Key: from.key.Public()})
	}
	if m, ok := m.(*wire.ReadIndexRequest); ok {
		n.OnReadIndexRequest(p, m)
		return nil
	}
	return n.OnTestimony(p, m.(*wire.Testimony))
}

// mesh is four validators, two followers that ask the first of them, and one that asks the second follower. All are at height 9.
type mesh []*node

func newMesh(t *testing.T) (m mesh) {
	for i, key := range append(slices.Clone(network.Keys), chaintest.Key("f0"), chaintest.Key("f1"), chaintest.Key("f2")) {
		env, h := hosttest.New(t, network, key.Public())
		n := &node{Host: h, key: key, table: peers.NewTable(env), tip: 9, head: 9, votes: i < 4}
		n.Requester, m = New(env, n), append(m, n)
	}
	for i, sources := range [][]int{{1, 2, 3}, {0, 2, 3}, {0, 1, 3}, {0, 1, 2}, {0}, {0}, {5}} {
		for _, source := range sources {
			m[i].sources = append(m[i].sources, m[source].key.Public())
		}
	}
	return m
}

func (m mesh) run(t *testing.T, d time.Duration) {
	const step = 10 * time.Millisecond
	for range d / step {
		for _, from := range m {
			from.Time = from.Time.Add(step)
			from.Tend()
			for _, to := range m {
				for _, message := range from.Take(to.key.Public()) {
					from.sent = append(from.sent, message)
					if err := to.receive(from, message); err != nil {
						t.Fatal(err)
					}
				}
			}
		}
	}
}

// Block 10 was committed by the last three validators. One of them now lies, and the others have only precommitted it or are silent.
func TestNoNodeIsCurrentWithoutABlockThatAQuorumHadPrecommitted(t *testing.T) {
	for _, asker := range []int{0, 4, 6} {
		m := newMesh(t)
		m[1].head, m[2].votes, m[3].head = 10, false, 0
		done := m[asker].confirm()
		m.run(t, time.Second)
		for _, n := range m {
			if n != m[asker] {
				n.tip = 10
			}
		}
		if m.run(t, time.Second); *done {
			t.Errorf("node %d is current without block 10", asker)
		}
		m[asker].tip = 10
		if m.run(t, 10*time.Millisecond); !*done {
			t.Errorf("node %d is not current with it", asker)
		}
	}
}

func TestALiarWhoNamesAFarHeadDelaysNobody(t *testing.T) {
	m := newMesh(t)
	m[1].head = 1 << 60
	done := m[4].confirm()
	if m.run(t, 100*time.Millisecond); !*done {
		t.Error("the follower still waits")
	}
}

func TestOnlyAReadIndexRequestThatBeganAfterARequestServesIt(t *testing.T) {
	m := newMesh(t)
	first := m[4].confirm()
	m.run(t, 10*time.Millisecond)
	second := m[4].confirm()
	for i := 0; i < 10 && !*first; i++ {
		m.run(t, 10*time.Millisecond)
	}
	if !*first || *second {
		t.Fatalf("the first request is served: %t, and the second: %t", *first, *second)
	}
	old := *m[0].sent[len(m[0].sent)-1].(*wire.Testimony)
	m[4:5].run(t, 10*time.Millisecond)
	if err := m[4].receive(m[0], &old); err != nil {
		t.Errorf("a late answer is called %v", err)
	}
	old.Digest = m[4].open[0].digest
	if m[4].receive(m[0], &old) == nil {
		t.Error("old heads pass for new ones")
	}
	if m[4].Tend(); *second {
		t.Error("old heads have served the second request")
	}
}

func TestAFollowerNeedsTheHeadsOfAQuorum(t *testing.T) {
	for _, signers := range [][]int{{0, 1}, {0, 1, 1}} {
		m := newMesh(t)
		m[4].confirm()
		m[4].Tend()
		forged := &wire.Testimony{Digest: m[4].open[0].digest}
		for _, signer := range signers {
			forged.Heads = append(forged.Heads, m[signer].sign(0, forged.Digest)[0])
		}
		if m[4].receive(m[0], forged) == nil {
			t.Errorf("it takes the heads of %v", signers)
		}
	}
}

func TestAFollowerDoubtsSourcesThatWithhold(t *testing.T) {
	m := newMesh(t)
	m[4].confirm()
	if m[4:5].run(t, timing.ReadIndexOverdue-timing.ReadIndexEvery/2); m[4].overdue {
		t.Error("it doubts too soon")
	}
	if m[4:5].run(t, timing.ReadIndexEvery); !m[4].overdue {
		t.Error("it does not doubt")
	}
}

func TestNoNumberOfQuestionsCostsTheValidatorsMore(t *testing.T) {
	const seconds = 10
	m := newMesh(t)
	var served []*bool
	for i := range seconds * 100 {
		served = append(served, m[0].confirm(), m[4].confirm(), m[5].confirm(), m[6].confirm())
		_ = m[2].receive(m[3], &wire.ReadIndexRequest{Digest: chain.Hash{byte(i)}})
		m.run(t, 10*time.Millisecond)
	}
	most := int(seconds*time.Second/timing.ReadIndexPerPeer) + burst // for each validator that asks
	if honest, flooded := len(m[1].sent), len(m[2].sent); honest > most || flooded-honest > most+1 {
		t.Errorf("a validator has signed %d heads, and one that a liar floods %d", honest, flooded)
	}
	if m.run(t, 3*timing.ReadIndexEvery); slices.ContainsFunc(served, func(done *bool) bool { return !*done }) {
		t.Error("a request was not served")
	}
}

// The validators have precommitted in a round that failed, so no read-index request can be settled. One of them says that it waits for an hour.
func TestFollowersLearnTheValidatorsPatienceFromHeadsThatAreNotCommitted(t *testing.T) {
	for _, asker := range []int{4, 6} {
		m := newMesh(t)
		for _, n := range m[:4] {
			n.head, n.patience = 10, 15*time.Second
		}
		m[1].patience = time.Hour
		m[asker].AskPatience(true)
		began, done := m[asker].Now(), m[asker].confirm()
		m.run(t, 1500*time.Millisecond)
		if waits := m[asker].PatientUntil().Sub(began).Round(time.Second); waits != 15*time.Second || *done {
			t.Errorf("node %d waits for %v, and takes itself for current: %t", asker, waits, *done)
		}
	}
}

// A source may answer twice. The second answer names the same heads, so it can only make the follower wait longer.
func TestASecondTestimonyLengthensThePatienceOnlyIfItIsSigned(t *testing.T) {
	for _, forged := range []bool{false, true} {
		m := newMesh(t)
		follower := m[4]
		follower.AskPatience(true)
		follower.Tend()
		testimony := func(patience time.Duration) *wire.Testimony {
			answer := &wire.Testimony{Digest: follower.open[0].digest}
			for _, n := range m[:3] {
				n.patience = patience
				answer.Heads = append(answer.Heads, n.sign(10, answer.Digest)[0])
			}
			return answer
		}
		if err := follower.receive(m[0], testimony(time.Second)); err != nil {
			t.Fatal(err)
		}
		second, want := testimony(15*time.Second), 15*time.Second
		if forged {
			second.Heads[1].Patience, want = time.Hour, time.Second
		}
		err := follower.receive(m[0], second)
		if waits := follower.PatientUntil().Sub(follower.Now()); (err != nil) != forged || waits != want {
			t.Errorf("after a second testimony (forged: %t) it waits for %v, and the error is %v", forged, waits, err)
		}
	}
}

// The fourth validator names an era that does not exist. A client could not accept its head, so it must be left out.
func TestEachClientGetsAQuorumsHeadsForItsOwnNonceAndNoneOfAMadeUpEra(t *testing.T) {
	m := newMesh(t)
	m[3].era, m[2].votes = 7, false
	proved := 0
	for i := range 5 * len(m) {
		nonce := chain.Sum(fmt.Append(nil, i))
		if asker := m[i%len(m)]; asker != m[3] {
			asker.Confirm(nonce, asker.readPatience(), func(got chain.Testimony) {
				if proved++; network.VerifyHeads(nonce, got) != nil || !network.AreQuorum(got.Heads) || slices.ContainsFunc(got.Heads, func(h chain.Head) bool { return h.Era > 0 }) {
					t.Errorf("client %d gets %+v", i, got.Heads)
				}
			})
		}
	}
	m.run(t, 2500*time.Millisecond) // So long a quorum needs the liar.
	m[2].votes = true
	if m.run(t, 2*time.Second); proved != 5*(len(m)-1) {
		t.Errorf("%d clients were answered", proved)
	}
}

func TestAValidatorThatReachesAQuorumOnlyThroughAnotherIsConfirmed(t *testing.T) {
	m := newMesh(t)
	m[0].sources, m[2].sources, m[3].sources = m[0].sources[:1], m[2].sources[1:], m[3].sources[1:]
	done := m[0].confirm()
	if m.run(t, 10*time.Second); !*done {
		t.Error("the validator still waits")
	}
}

// runApart is [mesh.run] with so much delay each way on one node's links.
func (m mesh) runApart(t *testing.T, d time.Duration, far *node, delay time.Duration) {
	const step = 10 * time.Millisecond
	arrivals := map[time.Duration][]func() error{}
	for now := time.Duration(0); now < d; now += step {
		for _, from := range m {
			from.Time = from.Time.Add(step)
			from.Tend()
			for _, to := range m {
				at := now
				if from == far || to == far {
					at += delay
				}
				for _, message := range from.Take(to.key.Public()) {
					arrivals[at] = append(arrivals[at], func() error { return to.receive(from, message) })
				}
			}
		}
		for _, arrive := range arrivals[now] {
			if err := arrive(); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func (n *node) testified() *bool {
	done, nonce := new(bool), chain.Sum([]byte("nonce"))
	n.Confirm(nonce, timing.TestimonyPatience, func(got chain.Testimony) { *done = network.VerifyHeads(nonce, got) == nil })
	return done
}

func TestATestimonyOutlastsAReadOnSlowLinks(t *testing.T) {
	for _, asker := range []int{0, 4, 6} {
		m := newMesh(t)
		read, testified := m[asker].confirm(), m[asker].testified()
		if m.runApart(t, 25*time.Second, m[asker], 10*time.Second); *read || !*testified {
			t.Errorf("node %d has served the read: %t, and the testimony: %t", asker, *read, *testified)
		}
	}
}

func TestAReadIndexRequestThatWasLostLongAgoHasNoSourceDoubted(t *testing.T) {
	m := newMesh(t)
	follower := m[4]
	follower.testified()
	follower.Tend()
	follower.Take(m[0].key.Public())
	m.run(t, 10*time.Second)
	follower.testified()
	if m[4:5].run(t, 2*timing.ReadIndexEvery); follower.overdue {
		t.Error("it doubts after a second")
	}
	if m[4:5].run(t, 2*timing.TestimonyPatience+time.Second); len(follower.open)+len(follower.clients) > 0 {
		t.Error("it never gives up")
	}
}

// The asker's only source is a follower whose own links are slow.
func TestATestimonyOutlastsAReadAtTheNodeThatAsksForAnother(t *testing.T) {
	m := newMesh(t)
	testified := m[6].testified()
	if m.runApart(t, 25*time.Second, m[5], 3*time.Second); !*testified {
		t.Error("no testimony comes")
	}
}

// link leaves the validators only the sessions between some pairs.
func (m mesh) link(pairs ...[2]int) {
	for _, n := range m[:4] {
		n.sources = nil
	}
	for _, pair := range pairs {
		a, b := m[pair[0]], m[pair[1]]
		a.sources, b.sources = append(a.sources, b.key.Public()), append(b.sources, a.key.Public())
	}
}

// The first validator reaches only the second. Block 10 has been precommitted by those that it does not reach.
func TestAProxyLetsNoValidatorOrItsFollowersPassForCurrentWithoutABlock(t *testing.T) {
	for _, asker := range []int{0, 4, 6} {
		m := newMesh(t)
		m.link([2]int{0, 1}, [2]int{1, 2}, [2]int{1, 3}, [2]int{2, 3})
		for _, n := range m {
			n.tip = 10
		}
		m[2].head, m[3].head, m[asker].tip = 10, 10, 9
		testified := m[asker].testified()
		if m.run(t, 3*time.Second); *testified {
			t.Errorf("node %d is current without block 10", asker)
		}
		m[asker].tip = 10
		if m.run(t, 10*time.Millisecond); !*testified {
			t.Errorf("node %d is not current with it", asker)
		}
	}
}

// The first validator has sessions with a quorum, but one of those withholds its head.
func TestAValidatorAsksProxiesOnceItsOwnReadIndexRequestIsOverdue(t *testing.T) {
	m := newMesh(t)
	m.link([2]int{0, 1}, [2]int{0, 2}, [2]int{1, 2}, [2]int{1, 3}, [2]int{2, 3})
	m[2].votes, m[2].sources = false, nil
	done := m[0].confirm()
	if m.run(t, timing.ReadIndexOverdue-timing.ReadIndexEvery/2); m[1].begun > 0 {
		t.Error("it has another ask for the read index too soon")
	}
	if m.run(t, 2*timing.ReadIndexEvery); !*done {
		t.Error("the validator still waits")
	}
}

func TestEveryValidatorHasItsTurnAsAProxy(t *testing.T) {
	var sources []chain.PublicKey
	for i := range 40 {
		sources = append(sources, chain.PublicKey{byte(i)})
	}
	in, asked := newMesh(t)[0], map[chain.PublicKey]bool{}
	for range 14 {
		proxies, others := in.takeTurns(sources)
		if len(proxies) != maxProxies || len(others) != len(sources)-maxProxies {
			t.Fatalf("%d proxies and %d others", len(proxies), len(others))
		}
		for _, key := range proxies {
			asked[key] = true
		}
	}
	if len(asked) != len(sources) {
		t.Errorf("%d were asked", len(asked))
	}
}

// Two validators reach only each other. A liar has asked one of them to ask for the read index, and says that it waits for ever.
func TestNoQuestionGoesRoundAmongValidatorsForEver(t *testing.T) {
	m := newMesh(t)
	m.link([2]int{0, 1})
	_ = m[0].receive(m[3], &wire.ReadIndexRequest{Waits: math.MaxInt64})
	m.run(t, 2*timing.TestimonyPatience)
	if begun, open := m[0].begun+m[1].begun, len(m[0].open)+len(m[1].open); begun > 30 || open > 0 {
		t.Errorf("they have begun %d read-index requests, and %d are open", begun, open)
	}
}

func TestAValidatorTakesOnlyTheAnswersThatItHasAskedFor(t *testing.T) {
	setUp := func(pairs ...[2]int) (m mesh, own, quorum *wire.Testimony, done *bool) {
		m = newMesh(t)
		m.link(pairs...)
		done = m[0].confirm()
		m[0].Tend()
		digest := m[0].open[0].digest
		own = &wire.Testimony{Digest: digest, Heads: []wire.Head{m[1].sign(9, digest)[0]}}
		quorum = &wire.Testimony{Digest: digest, Path: []chain.Hash{{1}}}
		for _, n := range m[1:4] {
			quorum.Heads = append(quorum.Heads, n.sign(9, chain.Join(digest, quorum.Path[0]))[0])
		}
		return m, own, quorum, done
	}
	m, _, quorum, _ := setUp([2]int{0, 1}, [2]int{0, 2})
	if err := m[0].receive(m[1], quorum); err != nil || m[0].open[0].byProxy.Heads != nil || len(m[0].open[0].direct) != 1 {
		t.Errorf("it takes a quorum's heads unasked, or bans their sender: %v", err)
	}
	if quorum.Path[0] = (chain.Hash{2}); m[0].receive(m[1], quorum) != nil {
		t.Error("it checks a quorum's heads unasked")
	}
	m, own, quorum, done := setUp([2]int{0, 1})
	for range 3 {
		if err := m[0].receive(m[1], own); err != nil || len(m[0].open[0].direct) != 2 {
			t.Errorf("it holds %d heads, and the error is %v", len(m[0].open[0].direct), err)
		}
	}
	quorum.Path[0] = chain.Hash{2}
	if m[0].receive(m[1], quorum) == nil {
		t.Error("heads that were signed for another digest pass")
	}
	if m[0].Tend(); *done {
		t.Error("they have served the request")
	}
}

// The first two answers are checked, and taken if they are lower. A third is neither, be it a copy, a lower one or a forged one.
func TestAProxyHasTwoAnswersAndIsNotBannedForMore(t *testing.T) {
	m := newMesh(t)
	m.link([2]int{0, 1})
	m[0].confirm()
	m[0].Tend()
	q := m[0].open[0]
	answer := func(height uint64) *wire.Testimony {
		quorum := &wire.Testimony{Digest: q.digest, Path: []chain.Hash{{1}}}
		for _, n := range m[1:4] {
			quorum.Heads = append(quorum.Heads, n.sign(height, chain.Join(q.digest, quorum.Path[0]))[0])
		}
		return quorum
	}
	forged := answer(1)
	forged.Path[0] = chain.Hash{2}
	for i, quorum := range []*wire.Testimony{answer(12), answer(11), answer(11), answer(10), forged} {
		if err := m[0].receive(m[1], quorum); err != nil {
			t.Fatalf("answer %d is called: %v", i+1, err)
		}
		if got, want := q.byProxy.Heads[0].Height, uint64(12-min(i, 1)); got != want {
			t.Fatalf("after answer %d it waits for block %d, not %d", i+1, got, want)
		}
	}
	if err := m[0].receive(m[1], &wire.Testimony{Digest: q.digest, Heads: []wire.Head{m[1].sign(9, q.digest)[0]}}); err != nil || len(q.direct) != 2 {
		t.Errorf("with the proxy's own head it holds %d, and the error is %v", len(q.direct), err)
	}
}

func TestAValidatorThatIsAskedForItsHeadMayGiveOnlyItsOwn(t *testing.T) {
	for _, signers := range [][]int{{}, {2}, {1, 2}} {
		m := newMesh(t)
		m[0].confirm()
		m[0].Tend()
		q := m[0].open[0]
		forged := &wire.Testimony{Digest: q.digest}
		for _, signer := range signers {
			forged.Heads = append(forged.Heads, m[signer].sign(9, q.digest)[0])
		}
		if m[0].receive(m[1], forged) == nil || len(q.direct) != 1 {
			t.Errorf("the heads of %v pass for that of validator 1", signers)
		}
	}
}

// Hashes are joined in either order, so a validator could otherwise make one digest twice, and take the answer to the second for a forged one to the first.
func TestNoTwoNodesOrRunsMakeTheSameDigestThoughNoClientHasAsked(t *testing.T) {
	m := newMesh(t)
	m[4].Time = m[4].Time.Add(time.Second)
	again := *m[4]
	again.Requester = New(m[4].env, &again)
	seen := map[chain.Hash]bool{}
	for _, n := range []*node{m[4], m[5], &again} {
		n.AskPatience(true)
		n.Tend()
		seen[n.open[0].digest] = true
	}
	if len(seen) != 3 {
		t.Errorf("they have made %d digests", len(seen))
	}
}

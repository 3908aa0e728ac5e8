package pending_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var net = chaintest.New(4)

// syncer records what it is told.
type syncer struct {
	hints  []uint64
	target uint64
}

func (s *syncer) Hint(_ chain.PublicKey, height uint64, _ time.Time) {
	s.hints = append(s.hints, height)
}
func (s *syncer) Certified(c chain.Certified) { s.target = max(s.target, c.Header().Height) }
func (s *syncer) Target() uint64              { return s.target }

// node has committed the first three of twenty blocks.
type node struct {
	*pending.Heights
	t                   *testing.T
	env                 *host.Env
	host                *hosttest.Host
	sync                syncer
	blocks              []chain.Block // by height
	validator, follower *peers.Peer
}

func newNode(t *testing.T, key chain.PublicKey) *node {
	n := &node{t: t, blocks: []chain.Block{{}}}
	for parent := net.Anchor(); parent.Height < 20; parent = n.blocks[parent.Height+1].Header().Anchor() {
		n.blocks = append(n.blocks, net.Block(parent, "a"))
	}
	n.env, n.host = hosttest.New(t, net, key, n.blocks[1:4]...)
	table := peers.NewTable(n.env)
	n.validator, n.follower = table.Add(wire.Contact{Key: net.Validators[1].Key}), table.Add(wire.Contact{Key: chain.PublicKey{1}})
	if n.Heights = pending.New(n.env, &n.sync, forks.NewGuard(n.env, table, forks.Order{})); !n.Restore() {
		t.Fatal(n.env.Err())
	}
	return n
}

func newValidator(t *testing.T) *node { return newNode(t, net.Validators[0].Key) }

func (n *node) show(p *peers.Peer, b chain.Block) {
	if err := n.OnCommit(p, b.Proof()); err != nil {
		n.t.Fatal(err)
	}
}

func (n *node) count(kind host.EventKind) (count int) {
	for _, e := range n.host.Events {
		if e.Kind == kind {
			count++
		}
	}
	return count
}

func sign(signer int, height uint64, step chain.Step, digest chain.Hash) chain.Statement {
	return net.SignStatement(net.Keys[signer], chain.Position{Height: height, Step: step}, digest)
}

func TestACommitDecidesOnlyAnOpenHeightAndOnlyOnce(t *testing.T) {
	n := newValidator(t)
	for _, height := range []int{3, 9, 5, 5, 4} {
		n.show(n.validator, n.blocks[height])
	}
	first := n.Current().Decision()
	n.Learn(n.blocks[4].Certified)
	if n.Current().Decision() != first || first.Hash() != n.blocks[4].Hash() || n.Next().Decision() == nil || n.count(host.Decided) != 2 {
		t.Errorf("it reported %v", n.host.Events)
	}
	// Of a later height, the peer may only have been shown the certificate.
	if n.Target() != 9 || !slices.Equal(n.sync.hints, []uint64{4, 3}) {
		t.Errorf("the target is %d, and the peer seems to have %v", n.Target(), n.sync.hints)
	}
}

func TestOnlyACommitThatIsNewsIsVerified(t *testing.T) {
	n := newValidator(t)
	n.show(n.validator, n.blocks[4])
	n.show(n.validator, n.blocks[9])
	for height, news := range map[int]bool{3: false, 4: false, 5: true, 8: false, 9: false, 10: true} {
		forged := chain.Proof{Header: n.blocks[height].Header(), Certificate: n.blocks[1].Certificate()}
		if err := n.OnCommit(n.validator, forged); (err != nil) != news {
			t.Errorf("at height %d: %v", height, err)
		}
	}
}

func TestACommitOfAnotherBranchDecidesNothingAndStopsTheNode(t *testing.T) {
	other := net.Block(net.Anchor(), "a", chaintest.Blob([]byte("other")))
	for height := 1; height <= 4; height++ {
		n := newValidator(t)
		if n.show(n.follower, other); n.env.Err() == nil || n.Current().Decision() != nil || n.Target() != 3 {
			t.Errorf("at height %d it went on", height)
		}
		other = net.Block(other.Header().Anchor(), "a")
	}
}

func TestAStalledValidatorTellsTheOthersOfAFollowersHigherCommit(t *testing.T) {
	stale := timing.StaleAfter(net.BlockInterval.Duration)
	tells := func(n *node, silence time.Duration, fromFollower bool, height int) bool {
		n.Learn(n.blocks[6].Certified)
		n.NoteCommit()
		n.host.Time = n.host.Time.Add(silence)
		n.show(map[bool]*peers.Peer{true: n.follower, false: n.validator}[fromFollower], n.blocks[height])
		return len(n.host.Sent[n.validator.Key]) > 0
	}
	if !tells(newValidator(t), stale+time.Millisecond, true, 9) {
		t.Error("it told nobody")
	}
	if tells(newValidator(t), stale, true, 9) || tells(newValidator(t), time.Hour, false, 9) || tells(newValidator(t), time.Hour, true, 4) ||
		tells(newNode(t, chain.PublicKey{2}), time.Hour, true, 9) {
		t.Error("it told them although it was not stalled, the sender was a validator, the commit was not higher, or it is a follower")
	}
}

func TestHowFarBehindANodeIs(t *testing.T) {
	n := newValidator(t)
	for height := 4; height <= 20; height++ {
		if n.Learn(n.blocks[height].Certified); n.Behind() != (height > 4) || n.FarBehind() != (height > 3+timing.MaxLag) {
			t.Errorf("at height 3 of %d it is behind: %t, and far behind: %t", height, n.Behind(), n.FarBehind())
		}
	}
}

func TestOnlyAPeersOwnStatementHintsAtItsTip(t *testing.T) {
	n := newValidator(t)
	for _, s := range []chain.Statement{sign(1, 0, chain.Open, chain.Hash{}), sign(2, 7, chain.Open, chain.Hash{}), sign(1, 9, chain.Open, chain.Hash{})} {
		if _, _, err := n.CheckStream(n.validator, &wire.Open{Statement: s}, false); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(n.sync.hints, []uint64{8}) {
		t.Errorf("the peer seems to have %v", n.sync.hints)
	}
}

func TestEarlySealsTakeNoMoreRoomThanSmallOnesWould(t *testing.T) {
	n := newValidator(t)
	seal := wire.Seal{Statement: sign(1, 6, chain.Seal, chain.Hash{}), Header: n.blocks[6].Header()}
	large := seal
	if _, _, err := n.CheckStream(n.validator, &wire.Open{Statement: seal.Statement}, false); err == nil {
		t.Error("a seal's statement passed for an open")
	}
	large.ParentCommit = n.blocks[5].Certificate()
	for m, want := range map[*wire.Seal]int{&seal: 64, &large: 0} {
		for range 100 {
			if h, _, err := n.CheckStream(n.validator, m, false); h != nil || err != nil {
				t.Fatal(h, err)
			}
		}
		if kept := n.validator.TakePostponed(6, 7); !slices.Equal(kept, slices.Repeat([]wire.Message{m}, want)) {
			t.Errorf("it kept %d seals, not %d", len(kept), want)
		}
	}
}

func TestTheFirstPartStandsAndItsSignerIsAccusedOnceAndOnlyOnProof(t *testing.T) {
	n := newValidator(t)
	take := func(text string, forged bool) (kept bool, err error) {
		ref := chaintest.Row("a", chaintest.Blob([]byte(text))).Ref()
		part := &wire.Part{Statement: sign(n.Current().Proposer(), 4, chain.Part, ref.Hash()), Row: ref}
		if forged {
			part.Statement.Signature[0]++
		}
		h, verified, err := n.CheckStream(n.follower, part, false)
		if h != nil {
			h.Streams().Add(verified)
		}
		return h != nil, err
	}
	for i, c := range []struct {
		text                  string
		forged, kept, refused bool
		accusations           int
	}{
		{text: "first", kept: true},
		{text: "first", forged: true}, // A repeat costs no signature check.
		{text: "second", forged: true, refused: true},
		{text: "second", accusations: 1},
		{text: "third", accusations: 1},
		{text: "third", forged: true, accusations: 1},
	} {
		if kept, err := take(c.text, c.forged); kept != c.kept || (err != nil) != c.refused || n.count(host.Equivocation) != c.accusations {
			t.Errorf("part %d: kept: %t, %v, and %d accusations", i, kept, err, n.count(host.Equivocation))
		}
	}
	n.Accuse(sign(n.Current().Proposer(), 4, chain.Prevote, chain.Hash{}), sign(n.Current().Proposer(), 4, chain.Prevote, chain.Hash{1}))
	if n.count(host.Equivocation) != 1 {
		t.Error("it was accused twice at one height")
	}
}

func TestARestartGivesTheSameProposersAsCommitting(t *testing.T) {
	env, _ := hosttest.New(t, net, net.Validators[0].Key)
	open := func() *pending.Heights {
		hs := pending.New(env, &syncer{}, forks.NewGuard(env, peers.NewTable(env), forks.Order{}))
		if !hs.Restore() {
			t.Fatal(env.Err())
		}
		return hs
	}
	running := open()
	for range 40 {
		draft := *net.Header(running.Tip(), "a")
		if draft.Height%19 == 1 {
			draft.Missed.Add(int(draft.Height % 4))
		}
		b, next := net.Commit(&draft), running.Next()
		if err := env.Store.Commit(b); err != nil {
			t.Fatal(err)
		}
		running.Extend([]chain.Block{b})
		restarted := open()
		if running.Current() != next || !slices.Equal(restarted.Current().Order(), next.Order()) || restarted.TipProof().Certificate.Digest != b.Hash() {
			t.Fatalf("they differ after block %d", draft.Height)
		}
	}
}

func TestAStoreThatCannotBeReadRestoresNothing(t *testing.T) {
	n := newValidator(t)
	if n.env.Store.Close(); n.Restore() || n.env.Err() == nil {
		t.Error("it went on")
	}
}

func TestATipWhoseCertificateIsDamagedIsNotRestored(t *testing.T) {
	n := newValidator(t)
	c := n.blocks[4].Certificate()
	c.Signatures = c.Signatures[:1]
	if err := n.env.Store.Commit(n.blocks[4]); err != nil || n.Restore() {
		t.Errorf("it went on: %v", err)
	}
}

func TestAnEarlySealCountsByItsBlobs(t *testing.T) {
	wide := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = chain.MaxBlobsPerBlock })
	for blobs, want := range map[int]int{255: 64, 2048: 8, chain.MaxBlobsPerBlock: 1} {
		n := blobstest.New(t, wide, 0, func(int) string { return "" })
		h := &chain.Header{Height: 5, Rows: []chain.RowRef{{Blobs: blobs}}}
		seal, from := &wire.Seal{Statement: chain.Statement{Position: chain.Position{Height: 5, Step: chain.Seal}}, Header: h}, n.Validators.Get(1)
		for range 100 {
			if _, _, err := n.Heights.CheckStream(from, seal, false); err != nil {
				t.Fatal(err)
			}
		}
		if kept := from.TakePostponed(5, 6); len(kept) != want {
			t.Errorf("it kept %d seals of %d blobs", len(kept), blobs)
		}
	}
}

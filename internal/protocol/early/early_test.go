package early

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
)

var network = chaintest.New(4, chaintest.Current)

type noSync struct{ target uint64 }

func (*noSync) Hint(chain.PublicKey, uint64, time.Time) {}
func (s *noSync) Certified(c chain.Certified)           { s.target = max(s.target, c.Header().Height) }
func (s *noSync) Target() uint64                        { return s.target }

// answered has no posts, and lists the heights that it is shown.
type answered []uint64

func (*answered) Blobs() int                         { return 0 }
func (*answered) Blob(chain.Hash) (chain.Blob, bool) { return chain.Blob{}, false }
func (a *answered) Certified(h *chain.Header)        { *a = append(*a, h.Height) }

type node struct {
	*Follower
	*hosttest.Host
	env      *host.Env
	heights  *pending.Heights
	answered answered
	gateways []chain.PublicKey
}

func newNode(t *testing.T, key chain.PublicKey, stored ...chain.Block) *node {
	n := &node{gateways: []chain.PublicKey{network.Validators[0].Key, network.Validators[1].Key, network.Validators[2].Key}}
	n.env, n.Host = hosttest.New(t, network, key, stored...)
	if n.heights = pending.New(n.env, &noSync{}, forks.NewGuard(n.env, peers.NewTable(n.env), forks.Order{})); !n.heights.Restore() {
		t.Fatal(n.env.Err())
	}
	n.Follower = NewFollower(n.env, n.heights, &n.answered)
	n.Gateways, n.Held = func() []chain.PublicKey { return n.gateways }, n.Blob
	return n
}

func (n *node) learn(blocks ...chain.Block) {
	for _, b := range blocks {
		n.heights.Learn(b.Certified)
		n.heights.Ahead.NoteStored(b.Header().Height)
		n.MoveHead()
	}
}

// fullBlocks returns a chain whose blocks each have six full blobs.
func fullBlocks(count int) (blocks []chain.Block) {
	for parent := network.Anchor(); len(blocks) < count; parent = blocks[len(blocks)-1].Header().Anchor() {
		var blobs []chain.Blob
		for i := range 6 {
			blobs = append(blobs, chaintest.Blob(bytes.Repeat([]byte{byte(len(blocks)), byte(i)}, chain.MaxBlobSize/2)))
		}
		blocks = append(blocks, network.Block(parent, "a", blobs...))
	}
	return blocks
}

var follower = chaintest.Key("f000").Public()

func TestTheHeadMovesWithoutGapsAndTheTipStays(t *testing.T) {
	n, blocks := newNode(t, follower), fullBlocks(4)
	if n.learn(blocks[0], blocks[2], blocks[3]); !slices.Equal(n.answered, answered{1}) {
		t.Errorf("with a gap, it has answered from %v", n.answered)
	}
	if n.learn(blocks[1], blocks[1]); !slices.Equal(n.answered, answered{1, 2, 3, 4}) || n.heights.Tip().Height != 0 {
		t.Errorf("it has answered from %v, and its tip is %d", n.answered, n.heights.Tip().Height)
	}
	validator := newNode(t, network.Validators[0].Key)
	if validator.learn(blocks...); validator.answered != nil {
		t.Errorf("a validator has answered from %v", validator.answered)
	}
}

func TestNoReceiptIsGivenBeforeSomeNodeHasCommittedItsBlock(t *testing.T) {
	n, blocks := newNode(t, follower), fullBlocks(3)
	expect := func(after string, want ...uint64) {
		t.Helper()
		if n.MoveHead(); !slices.Equal(n.answered, want) {
			t.Fatalf("after %s it has answered from %v, not %v", after, n.answered, want)
		}
	}
	n.heights.Ahead.NoteStored(1000)
	n.heights.Learn(blocks[0].Certified)
	expect("a certificate alone")
	n.heights.Ahead.NoteStored(1)
	expect("a peer's commit", 1)
	n.heights.Learn(blocks[1].Certified)
	expect("the next certificate", 1)
	n.heights.Learn(blocks[2].Certified)
	expect("the one after that", 1, 2)
}

func TestAFollowerFarBehindRepeatsItsRequestLessAndLessOften(t *testing.T) {
	n, blocks := newNode(t, follower), fullBlocks(20)
	n.gateways = n.gateways[:1]
	requestsIn := func(length time.Duration) int {
		for end := n.Time.Add(length); n.Time < end; n.Time = n.Time.Add(50 * time.Millisecond) {
			n.Tend()
		}
		return len(n.Take(n.gateways[0]))
	}
	n.learn(blocks[19])
	n.Seek(21, time.Hour)
	if got := requestsIn(20 * time.Second); got < 5 || got > 8 {
		t.Errorf("far behind, it has asked %d times in 20 s", got)
	}
	n.learn(blocks...)
	if got := requestsIn(time.Second); got != 4 {
		t.Errorf("at the tip, it has asked %d times in a second", got)
	}
}

func TestNoHeaderOfAnotherEraOrThatCarriesARegistryBecomesTheHead(t *testing.T) {
	later := *network
	later.Era = 1
	for name, b := range map[string]chain.Block{
		"another era": later.Block(network.Anchor(), "a", chaintest.Blob([]byte("x"))),
		"a registry":  network.Block(network.Anchor(), chain.RegistryNamespace, chaintest.Blob([]byte("x"))),
	} {
		n := newNode(t, follower)
		if n.learn(b, network.Block(b.Header().Anchor(), "a")); n.answered != nil {
			t.Errorf("after %s it has answered from %v", name, n.answered)
		}
	}
}

// See bug 12960.
func TestTheHeadPassesAnAnnouncementAndIsNoProofOfIt(t *testing.T) {
	blocks, _ := network.Amend(network.Anchor(), func(m *chain.Motion) { m.MaxBlobs++ })
	n := newNode(t, follower)
	if n.learn(blocks[:3]...); !slices.Equal(n.answered, answered{1, 2, 3}) || n.heights.Ahead.Settled() != 0 {
		t.Errorf("it has answered from %v, and claims to know the charters through %d", n.answered, n.heights.Ahead.Settled())
	}
}

func TestABlockThatContradictsAnAnsweredHeaderIsAFork(t *testing.T) {
	n, blocks := newNode(t, follower), fullBlocks(6)
	n.learn(blocks...)
	rival := append(slices.Clone(blocks[:3]), network.Block(blocks[2].Header().Anchor(), "b"))
	if err := n.env.Store.Commit(rival...); err != nil {
		t.Fatal(err)
	}
	n.heights.Extend(rival)
	if n.heights.Ahead.Trim(); n.env.Err() == nil {
		t.Error("the node goes on")
	}
}

func TestAReaderGetsOnlyTheCertifiedBytesAndFromAnotherGatewayIfOneFails(t *testing.T) {
	n, blocks := newNode(t, follower), fullBlocks(1)
	n.learn(blocks...)
	var got []chain.Blob
	n.Fetch(1, 2, func(b chain.Blob) { got = append(got, b) })
	for _, gateway := range n.gateways[:2] {
		n.Tend()
		if asked := n.Take(gateway); len(asked) != 1 || *asked[0].(*wire.WantBlob) != (wire.WantBlob{Height: 1, Index: 2}) {
			t.Fatalf("a gateway is asked %v", asked)
		}
		n.OnBlob(blocks[0].Blobs()[3])
		n.Time = n.Time.Add(2 * askAnotherAfter)
	}
	if n.OnBlob(blocks[0].Blobs()[2]); len(got) != 1 || !blocks[0].Header().Blobs[2].Matches(got[0]) {
		t.Errorf("the reader has got %d blobs", len(got))
	}
}

func TestFetchingStaysWithinItsBudget(t *testing.T) {
	n, blocks := newNode(t, follower), fullBlocks(60)
	n.learn(blocks...)
	for height := range uint64(len(blocks)) {
		for index := range 6 {
			n.Fetch(height+1, index, nil)
		}
	}
	fetched := 0
	for range 200 {
		n.Tend()
		for _, m := range n.Take(n.gateways[0]) {
			n.OnBlob(blocks[m.(*wire.WantBlob).Height-1].Blobs()[m.(*wire.WantBlob).Index])
			fetched += chain.MaxBlobSize
		}
		n.Time = n.Time.Add(10 * time.Millisecond)
	}
	if most := fetchBurst + int(2*time.Second/fetchPerByte); fetched > most || fetched < most*9/10 {
		t.Errorf("it has fetched %d bytes in 2 s, and may fetch %d", fetched, most)
	}
}

func TestAllAskersShareOneBudgetAndAGreedyOneStarvesNoOther(t *testing.T) {
	n := newNode(t, network.Validators[0].Key, fullBlocks(3)...)
	server, modest := NewServer(n.env, n.heights), chaintest.Key("modest").Public()
	sent := 0
	for step := range 400 {
		for greedy := range byte(4) {
			for i := range 18 {
				server.OnWantBlob(chain.PublicKey{greedy}, &wire.WantBlob{Height: uint64(1 + i/6), Index: i % 6})
			}
		}
		if step == 200 {
			server.OnWantBlob(modest, &wire.WantBlob{Height: 1})
		}
		for server.Tend(); n.RunBackground(); {
			server.Tend()
		}
		for greedy := range byte(4) {
			sent += len(n.Take(chain.PublicKey{greedy})) * chain.MaxBlobSize
		}
		n.Time = n.Time.Add(10 * time.Millisecond)
	}
	if most := serveBurst + int(4*time.Second/servePerByte) + readsAtOnce*chain.MaxBlobSize; sent > most || sent < most*9/10 {
		t.Errorf("it has sent %d bytes in 4 s, and may send %d", sent, most)
	}
	if len(n.Take(modest)) != 1 {
		t.Error("the modest asker has no answer")
	}
}

func TestEachCommitIsSentOnceAndTheNewestBeforeItIsWritten(t *testing.T) {
	blocks := fullBlocks(4)
	n := newNode(t, network.Validators[0].Key, blocks[:3]...)
	server := NewServer(n.env, n.heights)
	ask := func(from uint64) (heights []uint64) {
		server.OnWantCommits(follower, &wire.WantCommits{From: from, Count: 4})
		for server.Tend(); n.RunBackground(); {
			server.Tend()
		}
		for _, m := range n.Take(follower) {
			heights = append(heights, m.(*wire.Quorum).Proof.Header.Height)
		}
		return heights
	}
	first, next := ask(1), ask(2)
	n.heights.Learn(blocks[3].Certified)
	if newest, again := ask(3), ask(3); !slices.Equal(first, []uint64{1, 2, 3}) || next != nil || !slices.Equal(newest, []uint64{4}) || !slices.Equal(again, []uint64{3}) {
		t.Errorf("it has sent %v, %v, %v and %v", first, next, newest, again)
	}
}

func TestAFollowerThatLagsServesTheCommitsThatItHoldsAhead(t *testing.T) {
	n := newNode(t, chaintest.Key("f001").Public())
	n.learn(fullBlocks(5)...)
	server := NewServer(n.env, n.heights)
	server.OnWantCommits(follower, &wire.WantCommits{From: 1, Count: 4})
	server.Tend()
	var heights []uint64
	for _, m := range n.Take(follower) {
		heights = append(heights, m.(*wire.Quorum).Proof.Header.Height)
	}
	if !slices.Equal(heights, []uint64{1, 2, 3, 4}) {
		t.Errorf("it has sent %v", heights)
	}
}

func TestAFollowerThatLagsServesTheCertifiedBlobsThatItHolds(t *testing.T) {
	n, block := newNode(t, chaintest.Key("f001").Public()), fullBlocks(1)[0]
	n.learn(block)
	server, held := NewServer(n.env, n.heights), block.Blobs()[2]
	server.Held = func(commitment chain.Hash) (chain.Blob, bool) { return held, commitment == held.Commitment() }
	for _, index := range []int{1, 2, len(block.Blobs())} {
		server.OnWantBlob(follower, &wire.WantBlob{Height: 1, Index: index})
	}
	for server.Tend(); n.RunBackground(); {
		server.Tend()
	}
	if sent := n.Take(follower); len(sent) != 1 || sent[0].(*wire.Blob).Blob.Commitment() != held.Commitment() {
		t.Errorf("it has sent %d messages", len(sent))
	}
}

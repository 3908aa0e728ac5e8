package blobs_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var (
	net  = chaintest.New(7)
	blob = chaintest.Blob([]byte("the bytes of a rollup"))
	refs = []chain.BlobRef{blob.Ref("a")}
)

// node is validator 0 of seven, with no posts of its own. Validators 1 to 3 are near it, and the rest in one far region.
type node struct {
	*blobs.Inventory
	env        *host.Env
	host       *hosttest.Host
	heights    *pending.Heights
	validators *peers.Validators
	needed     int // how many blobs came that the current height needs
}

func (*node) Blob(chain.Hash) (chain.Blob, bool) { return chain.Blob{}, false }
func (*node) Added() uint64                      { return 0 }

func newNode(t *testing.T) *node {
	n := &node{}
	n.env, n.host = hosttest.New(t, net, net.Validators[0].Key)
	table := peers.NewTable(n.env)
	for i, v := range net.Validators[1:] {
		table.Add(wire.Contact{Key: v.Key, Region: []string{"", "far"}[i/3]})
	}
	n.heights = pending.New(n.env, catchup.New(net.Genesis, false, 0), forks.NewGuard(n.env, table, 0))
	n.heights.Restore()
	n.validators = peers.NewValidators(n.env, table, func(int) bool { return true })
	n.validators.Refresh()
	n.Inventory = blobs.NewInventory(n.env, n.heights, n, func(time.Time) { n.needed++ })
	return n
}

// recipients returns who has been sent anything since the last call.
func (n *node) recipients() (indexes []int) {
	for i, v := range net.Validators {
		if len(n.host.Sent[v.Key]) > 0 {
			indexes = append(indexes, i)
		}
	}
	clear(n.host.Sent)
	return indexes
}

func TestABlobThatWasStagedBeforeARestartIsFound(t *testing.T) {
	n := newNode(t)
	wrongSize := refs[0]
	wrongSize.Size++
	if _, complete := n.Gather(refs); complete || !n.MakeDurable([]chain.Blob{blob}) || n.Has(refs[0]) {
		t.Fatal("it has the blob in memory already")
	}
	if _, complete := n.Gather(refs); !complete || !n.Has(refs[0]) {
		t.Error("it was not found, or not kept in memory")
	}
	if _, complete := n.Gather([]chain.BlobRef{wrongSize}); complete || n.Has(wrongSize) {
		t.Error("it passed for a blob of another size")
	}
}

func TestOnlyTheBlobsToKeepOutliveManyFailedRounds(t *testing.T) {
	n := newNode(t)
	staged := []chain.Blob{blob}
	for i := range 100 {
		staged = append(staged, chaintest.Blob([]byte{byte(i)}))
	}
	n.MakeDurable(staged)
	n.Unstage(refs)
	_, kept := n.env.Store.Staged(blob.Commitment())
	if _, other := n.env.Store.Staged(staged[1].Commitment()); !kept || other {
		t.Errorf("the blob to keep is staged: %t, and another: %t", kept, other)
	}
}

func TestNoFloodEvictsABlobOfTheDecision(t *testing.T) {
	n := newNode(t)
	n.heights.Learn(net.Block(net.Anchor(), "a", blob).Certified)
	before := n.Supply()
	n.Receive(blob)
	after := n.Supply()
	if n.Receive(blob); before == after || n.Supply() != after {
		t.Error("the supply should change with a new blob, and only then")
	}
	const flood = 200
	for i := range flood {
		n.Receive(chaintest.Blob(bytes.Repeat([]byte{byte(i)}, chain.MaxBlobSize)))
		n.Trim()
	}
	if !n.Has(refs[0]) || n.needed != 1 || n.Bytes() > flood*chain.MaxBlobSize/2 {
		t.Errorf("it holds %d bytes, and took %d blobs for needed", n.Bytes(), n.needed)
	}
}

func TestAShardIsRelayedOnlyFromItsOriginOrFromAnotherRegion(t *testing.T) {
	const origin = 1
	shards := shard.NewCoder(net.Genesis).Split(blob, net.Keys[origin])
	n := newNode(t)
	spreader := blobs.NewSpreader(n.Inventory, n.validators, net.Keys[0])
	for i, c := range []struct{ from, near, far int }{{origin, 2, 1}, {2, 0, 0}, {5, 2, 0}, {origin, 2, 1}} {
		if err := spreader.OnShard(n.validators.Get(c.from), shards[i]); err != nil {
			t.Fatal(err)
		}
		to := n.recipients()
		if near := len(slices.DeleteFunc(slices.Clone(to), func(v int) bool { return v > 3 })); near != c.near || len(to)-near != c.far || n.Has(refs[0]) != (i >= 2) {
			t.Errorf("shard %d from %d went to %v, and the blob is here: %t", i, c.from, to, n.Has(refs[0]))
		}
	}
}

func TestAPollIsConfirmedOnlyByAQuorumOfAnswersToItsOwnRound(t *testing.T) {
	n := newNode(t)
	poller := blobs.NewPoller(n.Inventory, n.validators)
	poller.Ask(n.heights.Current(), refs, false)
	if poller.Send(); len(n.recipients()) != 6 || poller.Unknown(refs[0]) {
		t.Fatal("it did not ask everybody, or gave up at once")
	}
	if n.host.Time = n.host.Time.Add(timing.SpreadWait + time.Millisecond); !poller.Unknown(refs[0]) {
		t.Fatal("it still waits for a blob that nobody else has")
	}
	have := func(from, round int) {
		poller.OnHave(n.validators.Get(from), &wire.Have{Height: 1, Round: round, Commitments: []chain.Hash{blob.Commitment(), {1}}})
	}
	for _, from := range []int{1, 1, 2, 3} {
		have(from, 0)
		have(4, 1)
	}
	if poller.Confirmed(refs[0]) || poller.Unknown(refs[0]) {
		t.Fatal("four of seven are a quorum, or are not a third")
	}
	if have(4, 0); !poller.Confirmed(refs[0]) {
		t.Fatal("five of seven are no quorum")
	}
	if n.heights.Current().Streams().MoveTo(1); poller.Confirmed(refs[0]) {
		t.Error("the answers outlived their round")
	}
}

func TestOnlyTheProposersPollIsAnsweredAndOnlyOnceTheBlobIsHere(t *testing.T) {
	n := newNode(t)
	for n.heights.IsProposer() {
		n.heights.Current().Streams().MoveTo(n.heights.Current().Round() + 1)
	}
	respondent, proposer := blobs.NewRespondent(n.Inventory), n.heights.Current().Proposer()
	poll := &wire.Poll{Height: 1, Round: n.heights.Current().Round(), Commitments: []chain.Hash{blob.Commitment()}}
	if respondent.OnPoll(n.validators.Get(proposer%6+1), poll); len(respondent.Awaited()) > 0 || respondent.WasAsked(refs[0]) {
		t.Fatal("it took another validator's poll")
	}
	respondent.OnPoll(n.validators.Get(proposer), poll)
	if respondent.Answer(); len(n.recipients()) > 0 || len(respondent.Awaited()) == 0 || !respondent.WasAsked(refs[0]) {
		t.Fatal("it answered without the blob, or ignored the poll")
	}
	n.Receive(blob)
	if respondent.Answer(); !slices.Equal(n.recipients(), []int{proposer}) || len(respondent.Awaited()) > 0 {
		t.Error("it did not answer the proposer")
	}
}

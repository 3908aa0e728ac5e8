package blobs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

func proposerOf(height uint64, round int) int {
	return proposers.New(net.Charter).Order(height).Proposer(round)
}

// except returns the validators without some.
func except(some ...int) []int {
	return slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6}, func(v int) bool { return slices.Contains(some, v) })
}

var (
	proposer = proposerOf(1, 0)
	// relay has no turn in the rounds that the tests use.
	relay = except(proposer, proposerOf(1, 1), proposerOf(1, 2), proposerOf(1, 3), proposerOf(2, 0), proposerOf(3, 0))[0]
	other = except(proposer, relay)[0]
)

func rowOf(batch ...chain.Blob) *chain.Row { return chain.NewRow(refsOf(batch...), batch, nil) }

// shardsOf returns each validator's shard of a row of some blobs, as the proposer of a round signs them.
func shardsOf(height uint64, round int, batch ...chain.Blob) map[int]*wire.Shard {
	return dealtOn(net, height, round, rowOf(batch...), func([][]byte) {})
}

// dealtOn is shardsOf for any network, and a proposer that may spoil the fragments before it makes their root.
func dealtOn(net *chaintest.Network, height uint64, round int, row *chain.Row, spoil func(pieces [][]byte)) map[int]*wire.Shard {
	return dealtBy(net, proposers.New(net.Charter).Order(height).Proposer(round), height, round, row, spoil)
}

func dealtBy(net *chaintest.Network, proposer int, height uint64, round int, row *chain.Row, spoil func(pieces [][]byte)) map[int]*wire.Shard {
	layout := shard.ForProposer(net.Charter, proposer).ForRow(net.Charter, round, row.Ref())
	_, fragments := layout.SplitRow(row)
	var pieces [][]byte
	for _, f := range fragments {
		pieces = append(pieces, f.Data)
	}
	spoil(pieces)
	l := wire.Label{Height: height, Round: round, Row: row.Ref()}
	l.Root, fragments = shard.Commit(pieces)
	l.Signature = net.Sign(net.Keys[proposer], "label", blobs.Claim(l))
	shards := map[int]*wire.Shard{}
	for _, f := range fragments {
		shards[layout.Owner(f.Index)] = &wire.Shard{Label: l, Fragment: f}
	}
	return shards
}

// hear gives the node the shards of so many other validators.
func (n *node) hear(count int, shards map[int]*wire.Shard) {
	n.T.Helper()
	for _, owner := range except(n.Env.Index) {
		if m := shards[owner]; m != nil && count > 0 {
			count--
			n.Must(n.onShard(owner, m))
		}
	}
}

func (n *node) onShard(from int, m *wire.Shard) error {
	defer n.Host.FinishBackground()
	return n.spreader.OnShard(from, m)
}

func (n *node) tend() {
	n.spreader.Tend()
	n.Host.FinishBackground()
}

// spread deals a row of some blobs.
func (n *node) spread(blobs ...chain.Blob) {
	n.spreader.Deal(n.Heights.Current(), rowOf(blobs...))
	n.Host.FinishBackground()
}

func (n *node) enter(round int) {
	n.Heights.Current().Streams().MoveTo(round)
	n.tend()
}

func TestAProposersBlobsReachEveryHonestValidatorPastMuteRelays(t *testing.T) {
	for name, powers := range map[string][]uint64{"equal": {1, 1, 1, 1, 1, 1, 1}, "unequal": {5, 5, 9, 7, 1, 2, 2}} {
		net := chaintest.New(7, func(p *chain.Params) {
			for i, power := range powers {
				p.Validators[i].Power = power
			}
		})
		var nodes []*node
		for i := range powers {
			nodes = append(nodes, newNodeOf(t, net, i))
		}
		first, block := nodes[0].Heights.Current().Proposer(), several(net.MaxBlobs, 5000)
		nodes[first].give(block...).spread(block...)
		for _, from := range slices.Concat([]int{first}, except(0, 1), except(0, 1)) {
			shards, to := blobstest.Take[*wire.Shard](nodes[from].Node)
			for i, m := range shards {
				nodes[from].Must(nodes[to[i]].onShard(from, m))
			}
		}
		for i, n := range nodes {
			if !n.has(block...) {
				t.Errorf("with %s powers, validator %d lacks a blob", name, i)
			}
		}
	}
}

func TestAProposerDealsEachRowOnceInARoundAndEveryShardFitsItsFrame(t *testing.T) {
	for _, validators := range []int{2, 3, 4, 5, 7, 8} {
		for _, maxBlobs := range []int{6, 512} {
			net := chaintest.New(validators, func(p *chain.Params) { p.MaxBlobs = maxBlobs })
			n, row := newNodeOf(t, net, proposers.New(net.Charter).Order(1).Proposer(0)), several(net.RowBytes()/chain.MaxBlobSize, chain.MaxBlobSize)
			n.spread(row...)
			n.spread(row...)
			shards, _ := blobstest.Take[*wire.Shard](n.Node)
			if len(shards) != validators-1 || n.Events(host.Spread) != len(row) || len(wire.Encode(shards[0])) > wire.LimitsOf(net.Charter).Size(wire.KindShard) {
				t.Errorf("among %d it has sent %d shards of %d bytes", validators, len(shards), len(shards[0].Data))
			}
		}
	}
}

func TestALoneValidatorSpreadsNothing(t *testing.T) {
	n := newNodeOf(t, chaintest.New(1), 0).give(blob)
	if n.spread(blob); n.Events(host.Spread) > 0 {
		t.Fail()
	}
}

func TestAShardIsRelayedOnlyByItsOwnerAndOnlyOnce(t *testing.T) {
	n, shards := newNode(t, relay), shardsOf(1, 0, blob)
	n.hear(3, shards)
	n.hear(3, shards)
	if blobstest.ExpectSent[*wire.Shard](n.Node); n.has(blob) {
		t.Fatal("three of six shards were enough")
	}
	// The proposer's own copy of a label that is known already is not verified, and so must not be passed on.
	forged := *shards[relay]
	forged.Label.Signature[0]++
	n.hear(4, shards)
	n.Must(n.onShard(proposer, &forged))
	n.Must(n.onShard(proposer, shards[relay]))
	if m := blobstest.ExpectSent[*wire.Shard](n.Node, except(relay, proposer)...)[0]; m.Label.Signature != shards[relay].Label.Signature || !n.has(blob) {
		t.Error("it relayed a forged label, or lacks the blob")
	}
}

func TestAValidatorThatIsFarBehindRelaysNothing(t *testing.T) {
	n := newNode(t, relay)
	n.Highest = 100
	n.Must(n.onShard(proposer, shardsOf(1, 0, blob)[relay]))
	blobstest.ExpectSent[*wire.Shard](n.Node)
}

func TestMisroutedShardsAreIgnoredAndForgedOnesAreErrors(t *testing.T) {
	shards := shardsOf(1, 0, blob)
	spoilt := func(spoil func(m *wire.Shard)) *wire.Shard {
		m := *shards[other]
		spoil(&m)
		return &m
	}
	third := except(proposer, relay, other)[0]
	for name, c := range map[string]struct {
		to, from int
		m        *wire.Shard
	}{
		"another's, from a relay":      {relay, third, shards[other]},
		"another's, from the proposer": {relay, proposer, shards[other]},
		"its own, from a relay":        {relay, other, shards[relay]},
		"to the proposer":              {proposer, other, shards[other]},
		"with other bytes":             {relay, other, spoilt(func(m *wire.Shard) { m.Data = shards[third].Data[:1] })},
		"with another size":            {relay, other, spoilt(func(m *wire.Shard) { m.Label.Row.Size++ })},
		"signed by its sender": {relay, other, spoilt(func(m *wire.Shard) {
			m.Label.Signature = net.Sign(net.Keys[other], "label", blobs.Claim(m.Label))
		})},
	} {
		n := newNode(t, c.to)
		if err, forged := n.onShard(c.from, c.m), c.m != shards[other] && c.m != shards[relay]; (err != nil) != forged || !n.spreader.LastShard().IsZero() {
			t.Errorf("a shard was taken, or the error is %v: %s", err, name)
		}
		blobstest.ExpectSent[*wire.Shard](n.Node)
	}
}

func TestALyingProposerGetsABlocksWorthRelayedAtMost(t *testing.T) {
	n := newNode(t, relay)
	for _, junk := range slices.Collect(slices.Chunk(several(40, 100), 2)) {
		n.Must(n.onShard(proposer, shardsOf(1, 0, junk...)[relay]))
	}
	if relayed, _ := blobstest.Take[*wire.Shard](n.Node); len(relayed) != net.MaxBlobs/2*5 {
		t.Errorf("it relayed %d shards", len(relayed))
	}
}

func TestLiarsWhoUseUpTheirOwnRoomSpoilNoBatchOfTheOthers(t *testing.T) {
	n, honest := newNode(t, relay), shardsOf(1, 0, blob)
	for _, junk := range several(20, 100) {
		shards := shardsOf(1, 0, junk)
		n.hear(2, shards)
		n.Must(n.onShard(except(proposer, relay)[2], honest[except(proposer, relay)[2]]))
	}
	n.hear(5, honest)
	if n.Must(n.onShard(proposer, honest[relay])); !n.has(blob) {
		t.Error("it lacks the blob")
	}
}

// The proposer signs one root with two sizes, and gives the false one to some.
func TestLabelsThatDifferOnlyInTheirSizesAreKeptApart(t *testing.T) {
	n, honest := newNode(t, relay), shardsOf(1, 0, blob)
	lie := *honest[other]
	lie.Label.Row.Size++
	lie.Label.Signature = net.Sign(net.Keys[proposer], "label", blobs.Claim(lie.Label))
	n.Must(n.onShard(other, &lie))
	if n.hear(4, honest); !n.has(blob) {
		t.Error("it lacks the blob")
	}
}

func TestOnlyTheShardsOfOpenAndRecentRoundsAreTaken(t *testing.T) {
	for _, c := range []struct {
		height       uint64
		round, at    int
		taken, timed bool
	}{{1, 0, 2, true, true}, {1, 0, 3, false, false}, {1, 1, 0, false, false}, {2, 0, 3, true, false}, {2, 1, 1, false, false}, {3, 0, 0, false, false}} {
		n := newNode(t, except(proposerOf(c.height, c.round))[0])
		n.enter(c.at)
		if n.hear(4, shardsOf(c.height, c.round, blob)); n.has(blob) != c.taken || n.spreader.LastShard().Equal(n.Env.Now()) != c.timed {
			t.Errorf("%+v: it has the blob: %t, and its last shard came at %v", c, n.has(blob), n.spreader.LastShard())
		}
	}
}

func TestOnlyAShardThatIsOfUseProlongsTheWait(t *testing.T) {
	n, shards := newNode(t, relay), shardsOf(1, 0, blob)
	n.hear(4, shards)
	n.Wait(ms)
	if n.hear(5, shards); !n.spreader.LastShard().Before(n.Env.Now()) {
		t.Fail()
	}
}

func TestEarlyShardsWaitForTheirRound(t *testing.T) {
	n, later := newNode(t, relay), sized(1, 4)
	n.hear(4, shardsOf(1, 2, blob))
	n.hear(4, shardsOf(3, 0, later))
	n.enter(1)
	n.Wait(ms)
	n.tend()
	n.ExpectWake(timing.IdleTick)
	if n.enter(2); !n.has(blob) || n.has(later) {
		t.Fatal("it should have the blob of the round that has opened, and no other")
	}
	n.ExpectWake(0)
	n.Commit("a")
	if n.tend(); !n.has(later) {
		t.Error("it lacks the blob of the next height")
	}
}

func TestAnEarlyShardThatIsForgedHasItsSenderBanned(t *testing.T) {
	n := newNode(t, relay)
	sender := except(relay, proposerOf(1, 1))[0]
	forged := *shardsOf(1, 1, blob)[sender]
	forged.Label.Signature[0]++
	n.Must(n.onShard(sender, &forged))
	n.Must(n.onShard(sender, &forged))
	if n.enter(1); !slices.Equal(n.Host.Banned, []chain.PublicKey{net.Validators[sender].Key}) {
		t.Errorf("it has banned %v", n.Host.Banned)
	}
}

// A sender's room is a seventh of eight blocks, and each shard counts as a kilobyte more than it is.
func TestASenderHasBoundedRoomForEarlyShardsAndCannotTakeAnothers(t *testing.T) {
	for _, c := range []struct {
		junk, size int
		kept       bool
	}{{6, chain.MaxBlobSize, true}, {7, chain.MaxBlobSize, false}, {880, 1, true}, {885, 1, false}} {
		n, shards := newNode(t, relay), shardsOf(1, 1, blob)
		n.hear(4, shards)
		for range c.junk {
			n.Must(n.onShard(except(relay, proposerOf(1, 1))[0], &wire.Shard{Label: wire.Label{Height: 100}, Fragment: wire.Fragment{Data: make([]byte, c.size)}}))
		}
		if n.enter(1); n.has(blob) != c.kept {
			t.Errorf("%+v: it has the blob: %t", c, n.has(blob))
		}
		if n.Must(n.onShard(proposerOf(1, 1), shards[relay])); !n.has(blob) {
			t.Errorf("%+v: another sender's shard was lost", c)
		}
	}
}

func TestANewSessionIsSentTheShardsOfTheOpenRounds(t *testing.T) {
	n := newNode(t, relay)
	n.enter(1)
	for _, at := range []chain.Position{{Height: 1}, {Height: 1, Round: 1}, {Height: 2}} {
		n.Must(n.onShard(proposerOf(at.Height, at.Round), shardsOf(at.Height, at.Round, blob)[relay]))
	}
	clear(n.Host.Sent)
	for _, peer := range except(relay) {
		n.spreader.Connected(n.Validators.Get(peer))
	}
	want := slices.Concat(except(relay, proposerOf(1, 1)), except(relay, proposerOf(2, 0)))
	for _, m := range blobstest.ExpectSent[*wire.Shard](n.Node, slices.Sorted(slices.Values(want))...) {
		if m.Label.Height == 1 && m.Label.Round == 0 {
			t.Error("it sent the shard of a round that is over")
		}
	}
	n.Commit("a")
	n.spreader.Connected(n.Validators.Get(except(relay, proposerOf(1, 0), proposerOf(2, 0))[0]))
	if sent, _ := blobstest.Take[*wire.Shard](n.Node); len(sent) != 1 {
		t.Errorf("after a commit it sent %d shards", len(sent))
	}
}

func TestABlobIsSpreadAgainUnlessAnEarlierRoundHasSurelyBroughtItToAll(t *testing.T) {
	second := proposerOf(1, 1)
	// These rebuild the row too, but their proposer has coded bytes after it that it has not declared.
	padded := dealtOn(net, 1, 0, rowOf(blob), func(pieces [][]byte) {
		code, bytes := shard.ForProposer(net.Charter, proposer).Code, append(rowOf(blob).Append(nil), 1)
		_, fragments := code.Split(chaintest.Blob(bytes))
		for i, f := range fragments {
			pieces[i] = f.Data
		}
	})
	for name, c := range map[string]struct {
		shards  map[int]*wire.Shard
		relays  int
		spreads int
	}{
		"all have relayed":       {shardsOf(1, 0, blob), 5, 2},
		"two of five could lie":  {shardsOf(1, 0, blob), 4, 3},
		"it was not coded truly": {padded, 5, 3},
	} {
		n, fresh := newNode(t, second), several(2, 5)
		n.Must(n.onShard(proposer, c.shards[second]))
		n.hear(c.relays, c.shards)
		n.enter(1)
		n.spread(fresh...)
		if n.spread(blob); !n.has(blob) || n.Events(host.Spread) != c.spreads {
			t.Errorf("%s: it has spread %d blobs", name, n.Events(host.Spread))
		}
	}
}

func TestANewSessionIsSentItsOwnShardByTheProposer(t *testing.T) {
	n := newNode(t, proposer).give(blob)
	n.spread(blob)
	clear(n.Host.Sent)
	n.spreader.Connected(n.Validators.Get(relay))
	if m := blobstest.ExpectSent[*wire.Shard](n.Node, relay)[0]; m.Index != shardsOf(1, 0, blob)[relay].Index {
		t.Errorf("it sent shard %d", m.Index)
	}
}

func TestAValidatorThatKeepsConnectingIsSentARoundsShardsAgainOnlyOnce(t *testing.T) {
	n := newNode(t, proposer).give(blob)
	n.spreader.Connected(n.Validators.Get(relay)) // There is nothing to send yet, so this does not count.
	n.spread(blob)
	clear(n.Host.Sent)
	for range 3 {
		n.spreader.Connected(n.Validators.Get(relay))
	}
	n.spreader.Connected(n.Validators.Get(other))
	blobstest.ExpectSent[*wire.Shard](n.Node, min(relay, other), max(relay, other))
}

// A validator with much power has several shards of each batch.
func TestASenderIsChargedOnceForEachBatch(t *testing.T) {
	n, full, more := newNode(t, relay), shardsOf(1, 0, several(net.MaxBlobs, 4)...), shardsOf(1, 0, blob)
	spoilt := *full[other]
	spoilt.Data = nil
	for range 2 {
		if n.onShard(other, &spoilt) == nil {
			t.Fatal("its shard of a batch that it has paid for was not looked at")
		}
	}
	n.Must(n.onShard(proposer, more[relay]))
	if n.hear(3, more); n.has(blob) {
		t.Error("it has brought more than a block's worth, by joining a batch that another had begun")
	}
}

func TestTheShardsOfACommittedHeightAreDroppedAndTakeNoRoom(t *testing.T) {
	n, early, old := newNode(t, relay), shardsOf(2, 1, blob), shardsOf(1, 0, sized(1, chain.MaxBlobSize))
	n.Commit("a")
	n.hear(4, early)
	for range 100 {
		n.hear(4, old)
	}
	if n.enter(1); !n.has(blob) || n.has(sized(1, chain.MaxBlobSize)) {
		t.Fail()
	}
}

// A proposer can name blobs before it has forgotten the last height's rounds. The others may have dropped their blobs at the commit.
func TestABlobThatWasRelayedAtTheLastHeightIsSpreadAgain(t *testing.T) {
	n, shards := newNode(t, proposerOf(2, 0)), shardsOf(1, 0, blob)
	n.Must(n.onShard(proposer, shards[n.Env.Index]))
	n.hear(5, shards)
	n.Commit("a")
	if n.spread(blob); n.Events(host.Spread) != 1 {
		t.Error("it was not")
	}
}

// wideNet has the validators of net, and blocks that are too large to be coded in place.
var wideNet = chaintest.New(7, func(p *chain.Params) { p.MaxBlobs = 60 })

func TestOnlyALargeBlockIsCodedInTheBackground(t *testing.T) {
	for net, inPlace := range map[*chaintest.Network]int{net: 6, wideNet: 0} {
		self := proposers.New(net.Charter).Order(1).Proposer(0)
		n := newNodeOf(t, net, self)
		n.spreader.Deal(n.Heights.Current(), rowOf(several(6, 5000)...))
		atOnce := n.Events(host.Spread)
		if n.Host.FinishBackground(); atOnce != inPlace || n.Events(host.Spread) != 6 {
			t.Errorf("of %d blobs it spread %d at once, and %d in all", net.MaxBlobs, atOnce, n.Events(host.Spread))
		}
	}
}

func TestBatchesAreRebuiltInTheBackgroundOneAtATime(t *testing.T) {
	self := proposers.New(wideNet.Charter).Order(1).Proposer(0)
	source, n, batches := newNodeOf(t, wideNet, self), newNodeOf(t, wideNet, except(self)[0]), several(3, chain.MaxBlobSize)
	for _, batch := range batches {
		source.spread(batch)
		shards, owners := blobstest.Take[*wire.Shard](source.Node)
		for i, m := range shards {
			if owners[i] != n.Env.Index {
				n.Must(n.spreader.OnShard(owners[i], m))
			}
		}
	}
	if n.Wait(time.Second); !n.spreader.LastShard().Equal(n.Env.Now()) {
		t.Error("it would pull blobs that it is rebuilding")
	}
	for _, batch := range batches[:2] {
		if n.has(batch) || len(n.Host.Work) != 1 || !n.Host.RunBackground() || !n.has(batch) {
			t.Fatal("a batch was not rebuilt in its turn")
		}
	}
	n.Commit("a")
	if n.Host.FinishBackground(); n.has(batches[2]) {
		t.Error("it kept the blob of a height that is over")
	}
}

func TestManyTinyBatchesShareTheirWayToTheBackground(t *testing.T) {
	n := newNodeOf(t, wideNet, proposers.New(wideNet.Charter).Order(1).Proposer(0))
	for _, blob := range several(wideNet.MaxBlobs, 40) {
		n.spreader.Deal(n.Heights.Current(), rowOf(blob))
	}
	trips := 0
	for n.Host.RunBackground() {
		trips++
	}
	if spread := n.Events(host.Spread); trips > 2 || spread != wideNet.MaxBlobs {
		t.Errorf("it spread %d blobs in %d trips", spread, trips)
	}
}

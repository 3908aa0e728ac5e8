package blobs_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// wideScene is a relay of wideNet, whose shards are large, and so are checked in the background or not at all.
type wideScene struct {
	*node
	proposer int
	others   []int // the other relays
}

func newWideScene(t *testing.T) wideScene {
	proposer := proposers.New(wideNet.Charter).Order(1).Proposer(0)
	return wideScene{newNodeOf(t, wideNet, except(proposer)[0]), proposer, except(proposer)[1:]}
}

func fullRow(serial int) *chain.Row {
	return rowOf(several(6*serial+6, chain.MaxBlobSize)[6*serial:]...)
}

func truly([][]byte) {}

func forged(m *wire.Shard) *wire.Shard {
	lie := *m
	lie.Data = make([]byte, len(m.Data))
	return &lie
}

func (s wideScene) expectBanned(validators ...int) {
	var want []chain.PublicKey
	for _, v := range validators {
		want = append(want, wideNet.Validators[v].Key)
	}
	if s.T.Helper(); !slices.Equal(s.Host.Banned, want) {
		s.T.Errorf("it has banned %v, want the validators %v", s.Host.Banned, validators)
	}
}

func TestLyingRelaysAreFoundOutAndTheHonestOnesSuffice(t *testing.T) {
	s := newWideScene(t)
	liars, honest := s.others[:2], s.others[2:]
	for serial := range 2 {
		row := fullRow(serial)
		shards := dealtOn(wideNet, 1, 0, row, truly)
		for _, liar := range liars {
			s.Must(s.onShard(liar, forged(shards[liar])))
		}
		if serial == 0 {
			s.expectBanned() // It has hashed nothing yet.
		} else {
			s.expectBanned(slices.Repeat(liars, 2)...)
		}
		for _, relay := range honest {
			s.Must(s.onShard(relay, shards[relay]))
		}
		if s.Must(s.onShard(s.proposer, shards[s.Env.Index])); !s.has(row.Blobs()...) {
			t.Errorf("it lacks row %d", serial)
		}
	}
	s.expectBanned(slices.Repeat(liars, 2)...)
}

func TestAForgedShardFromTheProposerIsNeverRelayed(t *testing.T) {
	s := newWideScene(t)
	s.Must(s.onShard(s.proposer, forged(dealtOn(wideNet, 1, 0, fullRow(0), truly)[s.Env.Index])))
	blobstest.ExpectSent[*wire.Shard](s.Node)
	s.expectBanned(s.proposer)
}

// One fragment is junk that has its place under the root. Validators may differ on whether they hold the row, never on what it is.
func TestInconsistentCodingBlamesNoRelayAndYieldsNoOtherRow(t *testing.T) {
	row := fullRow(0)
	for first, holds := range []bool{false, true} {
		s := newWideScene(t)
		shards := dealtOn(wideNet, 1, 0, row, func(pieces [][]byte) { pieces[1][1000]++ })
		for _, relay := range s.others[first:] {
			s.Must(s.onShard(relay, shards[relay]))
		}
		if s.expectBanned(); s.has(row.Blobs()...) != holds || (s.Inventory.Bytes() > 0) != holds || (s.spreader.Bytes() > 0) != holds {
			t.Errorf("from relay %d on it holds %d bytes, and %d of shards", first, s.Inventory.Bytes(), s.spreader.Bytes())
		}
	}
}

func TestARelayPassesOnOneTurnsBytesAndRowsAtMost(t *testing.T) {
	net := chaintest.New(7, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 512, 2<<20 })
	proposer := proposers.New(net.Charter).Order(1).Proposer(0)
	for size, most := range map[int]int{4: net.MaxRows(), chain.MaxBlobSize: net.MaxTurnSize() / rowOf(sized(0, chain.MaxBlobSize)).Ref().Size} {
		n := newNodeOf(t, net, except(proposer)[0])
		for _, blob := range several(most+3, size) {
			n.Must(n.onShard(proposer, dealtOn(net, 1, 0, rowOf(blob), truly)[n.Env.Index]))
		}
		if relayed, _ := blobstest.Take[*wire.Shard](n.Node); len(relayed) != 5*most {
			t.Errorf("it has relayed %d rows of %d bytes, want %d", len(relayed)/5, size, most)
		}
	}
}

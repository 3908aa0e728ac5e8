package blobs_test

import (
	"testing"

	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

// The simulator's bound on memory relies on these counts.

func expectBytes(t *testing.T, what string, part interface{ Bytes() int }, want int) {
	t.Helper()
	if got := part.Bytes(); got != want {
		t.Errorf("with %s it counts %d bytes, want %d", what, got, want)
	}
}

func TestASpreaderCountsWhatItKeepsUntilItsRoundIsOver(t *testing.T) {
	n, shards := newNode(t, relay), shardsOf(1, 0, blob)
	size := len(shards[relay].Data)
	n.Must(n.onShard(proposer, shards[relay]))
	expectBytes(t, "a shard that it has relayed, and is assembling", n.spreader, 2*size)
	n.hear(6, shards)
	expectBytes(t, "a blob that the inventory has", n.spreader, size)
	n.Must(n.onShard(other, shardsOf(9, 0, blob)[other]))
	expectBytes(t, "an early shard", n.spreader, 2*size)
	n.Commit("a", blob)
	n.tend()
	expectBytes(t, "the height committed", n.spreader, size)
}

func TestAPullerCountsThePiecesThatItHas(t *testing.T) {
	n, piece := newNode(t, 0), pieceFrom(t, 1, row)
	n.pull(rowsOf(blob), except(0)...)
	n.puller.OnPiece(1, piece)
	expectBytes(t, "one piece", n.puller, len(piece.Data))
	n.pull(nil)
	expectBytes(t, "no search", n.puller, 0)
}

func TestAStriperCountsTheStripesThatItHoldsAndThoseThatItHasCollected(t *testing.T) {
	n, large := newNode(t, 0), sized(1, 2*shard.StripeSize)
	root, fragments := shard.ForStripes(large.Size()).Split(large)
	piece := wire.Piece{Commitment: large.Commitment(), Form: wire.Relayed, Root: root, Fragment: fragments[0]}
	n.Must(n.striper.OnStripe(ingress, &wire.Stripe{Piece: piece}))
	expectBytes(t, "a held stripe", n.striper, shard.StripeSize)
	n.striper.Collect(ingress, large.Ref("a"))
	expectBytes(t, "a collected one", n.striper, 2*shard.StripeSize)
}

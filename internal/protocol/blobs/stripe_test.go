package blobs_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

// In these tests validator 6 is the ingress validator, 0 and 2 are far proposers, and 1 is a relay in their region.
const (
	ingress = 6
	// perRelay is how many stripes of a blob one of four relays may get, and heldStripes how many of an ingress validator's it holds.
	perRelay, heldStripes = 11, 44
)

func stripeOf(commitment byte, proposer int) *wire.Stripe {
	return &wire.Stripe{Piece: wire.Piece{Commitment: chain.Hash{commitment}, Form: wire.Relayed}, For: proposer}
}

func wantOf(commitment byte) *wire.Want {
	return &wire.Want{Commitment: chain.Hash{commitment}, Form: wire.Relayed, Ingress: ingress}
}

func TestStripesBringABlobWhetherTheyComeBeforeOrAfterTheRequest(t *testing.T) {
	full := sized(1, chain.MaxBlobSize)
	for _, pushed := range []bool{true, false} {
		from, region := newNode(t, ingress), []*node{newNode(t, 0), newNode(t, 1), newNode(t, 2), newNode(t, 3)}
		send := func() {
			if !from.striper.Send(full, from.Validators.Get(0)) {
				t.Error("it has no room for one blob")
			}
			stripes, to := blobstest.Take[*wire.Stripe](from.Node)
			for i, m := range stripes {
				from.Must(region[to[i]].striper.OnStripe(ingress, m))
			}
		}
		if pushed {
			send()
			blobstest.ExpectSent[*wire.Piece](region[1].Node)
		}
		region[0].striper.Collect(ingress, full.Ref("a"))
		for i, want := range blobstest.ExpectSent[*wire.Want](region[0].Node, 1, 2, 3) {
			region[1+i].striper.OnWant(0, want)
		}
		if !pushed {
			send()
		}
		for relay := 1; relay <= 3; relay++ {
			for _, piece := range blobstest.ExpectSent[*wire.Piece](region[relay].Node, 0, 0, 0, 0, 0) {
				if relay == 1 {
					piece.Root[0]++ // This one lies.
				}
				region[0].striper.OnPiece(relay, piece)
			}
		}
		if !slices.Equal(region[0].collected, []int{ingress}) || !region[0].has(full) {
			t.Errorf("pushed: %t; it has collected blobs of %v", pushed, region[0].collected)
		}
	}
}

func TestStripesThatNoHonestIngressSendsAreErrors(t *testing.T) {
	coded, large := stripeOf(1, 0), stripeOf(1, 0)
	coded.Form, large.Data = wire.Coded, make([]byte, shard.StripeSize+1)
	for i, m := range []*wire.Stripe{coded, large, stripeOf(1, len(net.Validators))} {
		if newNode(t, 1).striper.OnStripe(ingress, m) == nil {
			t.Errorf("stripe %d was taken", i)
		}
	}
}

func TestARelayPassesAStripeOnlyToAProposerThatItIsForAndThatAsksAndOnce(t *testing.T) {
	n := newNode(t, 1)
	n.striper.OnWant(0, &wire.Want{Commitment: chain.Hash{1}, Ingress: len(net.Validators)})
	n.striper.OnWant(0, wantOf(2))
	n.striper.OnWant(3, wantOf(1))
	n.Must(n.striper.OnStripe(ingress, stripeOf(1, 0)))
	n.Must(n.striper.OnStripe(ingress, stripeOf(1, 2)))
	n.Must(n.striper.OnStripe(5, stripeOf(2, 0)))
	blobstest.ExpectSent[*wire.Piece](n.Node)
	for range 2 {
		n.striper.OnWant(0, wantOf(1))
		n.striper.OnWant(2, wantOf(1))
	}
	blobstest.ExpectSent[*wire.Piece](n.Node, 0, 2)
}

func TestAnIngressCannotFillAProposersLinkThroughARelay(t *testing.T) {
	n := newNode(t, 1)
	n.striper.OnWant(0, wantOf(1))
	for range 100 {
		n.Must(n.striper.OnStripe(ingress, stripeOf(1, 0)))
	}
	blobstest.ExpectSent[*wire.Piece](n.Node, slices.Repeat([]int{0}, perRelay)...)
}

func TestEachIngressAndEachProposerHasBoundedRoomOfItsOwnAtARelay(t *testing.T) {
	n := newNode(t, 1)
	for i := range byte(200) {
		n.Must(n.striper.OnStripe(ingress, stripeOf(i, 0)))
		n.Must(n.striper.OnStripe(5, stripeOf(i, 0)))
	}
	for i := range byte(200) {
		n.striper.OnWant(0, wantOf(i))
	}
	if held := blobstest.ExpectSent[*wire.Piece](n.Node, slices.Repeat([]int{0}, heldStripes)...); held[0].Commitment[0] != 200-heldStripes {
		t.Errorf("the oldest that it held was number %d", held[0].Commitment[0])
	}
	for i := range byte(200) {
		n.striper.OnWant(2, wantOf(i))
		n.striper.OnWant(3, wantOf(i))
	}
	for i := range byte(200) {
		n.Must(n.striper.OnStripe(ingress, stripeOf(i, 2)))
	}
	blobstest.ExpectSent[*wire.Piece](n.Node, slices.Repeat([]int{2}, 4*net.MaxBlobs)...)
}

func TestARelayForgetsStripesAndRequestsAfterThreeHeights(t *testing.T) {
	for heights, want := range map[int][]int{2: {0, 0}, 3: nil} {
		n := newNode(t, 1)
		n.Must(n.striper.OnStripe(ingress, stripeOf(1, 0)))
		n.striper.OnWant(0, wantOf(2))
		for range heights {
			n.Commit("a")
			n.striper.Sweep()
		}
		n.striper.OnWant(0, wantOf(1))
		n.Must(n.striper.OnStripe(ingress, stripeOf(2, 0)))
		blobstest.ExpectSent[*wire.Piece](n.Node, want...)
	}
}

func TestAProposerLooksAtOnlyAsManyStripesAsItHasAskedFor(t *testing.T) {
	pieceOf := func(of chain.Blob) *wire.Piece {
		root, fragments := shard.ForStripes(of.Size()).Split(of)
		return &wire.Piece{Commitment: blob.Commitment(), Form: wire.Relayed, Root: root, Fragment: fragments[0]}
	}
	n := newNode(t, 0)
	n.striper.Collect(ingress, refs[0])
	n.striper.StopCollecting()
	n.striper.OnPiece(1, pieceOf(blob))
	n.striper.Collect(ingress, refs[0])
	n.striper.OnPiece(5, pieceOf(blob))
	for range perRelay {
		n.striper.OnPiece(1, pieceOf(sized(1, blob.Size())))
		n.striper.OnPiece(2, &stripeOf(1, 0).Piece) // This is for another blob.
	}
	if n.striper.OnPiece(1, pieceOf(blob)); n.collected != nil {
		t.Fatal("it took a stripe that it was not owed, or other bytes")
	}
	n.striper.OnPiece(2, pieceOf(blob))
	if n.striper.OnPiece(3, pieceOf(blob)); len(n.collected) != 1 {
		t.Errorf("it collected the blob %d times", len(n.collected))
	}
}

func TestAnIngressSendsARegionOnlyItsPartOfWhatTheRelaysTake(t *testing.T) {
	n, full := newNode(t, ingress), sized(1, chain.MaxBlobSize)
	sendAll := func() (count int) {
		for ; count < 100 && n.striper.Send(full, n.Validators.Get(0)); count++ {
			n.striper.Sweep()
		}
		stripes, _ := blobstest.Take[*wire.Stripe](n.Node)
		if len(stripes) != count*shard.MostStripes {
			t.Errorf("it sent %d stripes of %d blobs", len(stripes), count)
		}
		return count
	}
	// Four relays take nine blobs' worth a second each from seven ingress validators, and stripes are five thirds of a blob.
	saved := sendAll()
	n.Wait(time.Second)
	if earned := sendAll(); saved != 30 || earned != 3 || !n.striper.Send(full, n.Validators.Get(5)) {
		t.Errorf("it sent %d blobs at once and %d a second later, or none to another region", saved, earned)
	}
}

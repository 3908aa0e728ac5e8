package pool_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// handedOnce returns a node on a chain with large blocks, whose one post is pieces that the first gateway has.
func handedOnce(t *testing.T) *node {
	n, _ := newLargeNode(t)
	n.postPieces(blobs...)
	n.expectHandovers("0")
	n.Wait(timing.BackupAfter)
	n.expectHandovers("")
	return n
}

func TestPiecesGoToOneGatewayEachInTurn(t *testing.T) {
	n, _ := newLargeNode(t)
	for _, blob := range n.NewBlobs(4) {
		n.postPieces(blob)
	}
	if again := n.expectHandovers("0 1 0 1"); !again.IsZero() {
		t.Error("it has set a timer for backups")
	}
}

func TestPiecesKeepTheirBackupsAtSixBlobsABlock(t *testing.T) {
	n := newNode(t)
	n.postPieces(blobs...)
	n.expectHandovers("0")
	n.Wait(timing.BackupAfter)
	n.expectHandovers("(1) (2)")
}

func TestPiecesThatAreAlsoSomebodysBatchGetBackups(t *testing.T) {
	n := handedOnce(t)
	n.post("a", blobs...)
	n.postPieces(blobs...)
	n.expectHandovers("(1) (2)")
}

func TestPiecesGoToTheOthersOnceFourBlocksHavePassedThemOver(t *testing.T) {
	for name, c := range map[string]struct {
		gap    time.Duration
		others int
		blames bool
	}{
		"blocks with room":  {time.Second, 0, true},
		"full blocks":       {time.Second, 60, true},
		"quick blocks":      {100 * ms, 0, false},
		"quick full blocks": {100 * ms, 60, false},
	} {
		n := handedOnce(t)
		for i := 1; i <= 4; i++ {
			n.expectHandovers("")
			n.blockAfter(c.gap, pool.Refs("b", n.NewBlobs(c.others))...)
			if keys := n.Withholders(); slices.Equal(keys, gateways[:1]) != (i == 4 && c.blames) || n.Buried() {
				t.Fatalf("%s: after %d of them it blames %v", name, i, keys)
			}
		}
		n.expectHandovers("1 2")
	}
}

func TestAGatewayThatGoesOnWithholdingIsBlamedHoweverQuickTheBlocksAre(t *testing.T) {
	n, _ := newLargeNode(t)
	for began := n.Now(); len(n.Withholders()) == 0; {
		if n.Now().Sub(began) > 4*time.Second {
			t.Fatal("it is not blamed")
		}
		pieces := n.NewBlobs(1)
		n.postPieces(pieces...)
		n.expectHandovers("0")
		for range 4 {
			n.blockAfter(200 * ms)
		}
		n.expectHandovers("1 2")
		n.blockAfter(200*ms, pool.Refs("a", pieces)...)
	}
}

// An honest gateway would have got them into the block that took the later ones.
func TestInABacklogPiecesGoToTheOthersABlockAfterTheyAreOvertaken(t *testing.T) {
	n, _ := newLargeNode(t)
	pieces := n.NewBlobs(9)
	for _, blob := range pieces {
		n.postPieces(blob)
	}
	n.expectHandovers("0 1 0 1 0 1 0 1 0")
	for _, i := range []int{0, 1, 2, 3, 4, 5, 7, 8} {
		n.expectHandovers("")
		n.blockAfter(500*ms, append(pool.Refs("b", n.NewBlobs(59)), pieces[i].Ref("a"))...)
	}
	n.expectHandovers("1 2")
}

// mebibyte returns so much of full blobs, which differ for each mark.
func mebibyte(mark byte) (pieces []chain.Blob) {
	for i := range byte(8) {
		pieces = append(pieces, chaintest.Blob(bytes.Repeat([]byte{mark, i}, chain.MaxBlobSize/2)))
	}
	return pieces
}

// The last pieces wait for seven blocks. One of those is empty, and each of the others takes a MiB from their gateway.
func TestPiecesThatWaitInLineAtABusyGatewayGoToNoOther(t *testing.T) {
	n, _ := newLargeNode(t)
	var posts [][]chain.Blob
	for i := range byte(7) {
		pieces := mebibyte(i)
		n.postPieces(pieces...)
		posts = append(posts, pieces)
	}
	if handed, _ := n.HandOver(n, gateways, 1, 0); len(handed) != len(posts) {
		t.Fatalf("it hands over %d posts", len(handed))
	}
	for _, pieces := range [][]chain.Blob{posts[0], posts[1], posts[2], posts[3], nil, posts[4], posts[5]} {
		n.blockAfter(400*ms, pool.Refs("a", pieces)...)
		n.expectHandovers("")
	}
}

func TestABusyGatewayHoldsPiecesBackForFourBlocksAtMost(t *testing.T) {
	n := handedOnce(t)
	for i := range byte(4) {
		pieces := mebibyte(i)
		n.postPieces(pieces...)
		if handed, _ := n.HandOver(n, gateways, 1, 0); len(handed) != 1 {
			t.Fatalf("after %d blocks it hands over %d posts", i, len(handed))
		}
		n.blockAfter(400*ms, pool.Refs("a", pieces)...)
	}
	n.expectHandovers("1 2")
}

func TestPiecesGoToTheOthersAtOnceIfTheirGatewayRefuses(t *testing.T) {
	n := handedOnce(t)
	version := n.Version()
	if n.refused(order.ID(n.Key.Public(), refs), gateways[0], gateways) || n.Version() == version {
		t.Fatal("they are given up, or are not looked at again")
	}
	n.expectHandovers("1 2")
}

func TestPiecesGoToOneOtherIfTheirGatewayIsLost(t *testing.T) {
	n := handedOnce(t)
	n.Disconnected(gateways[0])
	n.expectHandovers("0")
	if h, _ := n.HandOver(n, gateways[1:], 2, 0); len(h) != 1 || h[0].To != gateways[1] || h[0].Message.Backup {
		t.Errorf("without that gateway it handed over %+v", h)
	}
	if h, _ := n.HandOver(n, gateways[:1], 1, 0); len(h) > 0 {
		t.Error("a gateway that was only quiet is sent them again")
	}
}

func TestTheOtherGatewaysHaveTheirOwnTimeForPiecesThatOneHasLetDown(t *testing.T) {
	n := handedOnce(t)
	for range 4 {
		n.blockAfter(time.Second)
	}
	n.expectHandovers("1 2")
	widened := n.Now()
	for !n.Buried() && n.Now().Sub(widened) < time.Minute {
		n.blockAfter(400 * ms)
	}
	if took, least := n.Now().Sub(widened), 2*timing.Transfer(n.Net.Charter); took < least || took > least+time.Second {
		t.Errorf("it doubts them all after %v, and they need %v", took, least)
	}
}

package pool_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// handedOnce returns a node on a chain with large blocks, whose one post is pieces that the first standby has.
func handedOnce(t *testing.T) *node {
	n, _ := newLargeNode(t)
	n.MarkPieces(n.post("a", blobs...))
	n.expectHandovers("0")
	n.Wait(timing.BackupAfter)
	n.expectHandovers("")
	return n
}

func TestPiecesGoToOneStandbyEachInTurn(t *testing.T) {
	n, _ := newLargeNode(t)
	for _, blob := range n.NewBlobs(4) {
		n.MarkPieces(n.post("a", blob))
	}
	if again := n.expectHandovers("0 1 0 1"); !again.IsZero() {
		t.Error("it has set a timer for backups")
	}
}

func TestPiecesKeepTheirBackupsAtSixBlobsABlock(t *testing.T) {
	n := newNode(t)
	n.MarkPieces(n.post("a", blobs...))
	n.expectHandovers("0")
	n.Wait(timing.BackupAfter)
	n.expectHandovers("(1) (2)")
}

func TestPiecesThatAreAlsoSomebodysBatchGetBackups(t *testing.T) {
	n := handedOnce(t)
	n.post("a", blobs...)
	n.MarkPieces(n.post("a", blobs...))
	n.expectHandovers("(1) (2)")
}

func TestPiecesGoToTheOthersOnceBlocksHavePassedThemOver(t *testing.T) {
	for name, c := range map[string]struct {
		gap            time.Duration
		others, blocks int
	}{
		"blocks with room":           {time.Second, 0, 4},
		"full blocks":                {time.Second, 60, 8},
		"blocks that outrun a piece": {200 * ms, 0, 13},
	} {
		n := handedOnce(t)
		for i := 1; i <= c.blocks; i++ {
			n.expectHandovers("")
			n.blockAfter(c.gap, pool.Refs("b", n.NewBlobs(c.others))...)
			if keys := n.Withholders(n.Now()); slices.Equal(keys, standbys[:1]) != (i == c.blocks) || n.Buried() {
				t.Fatalf("%s: after %d of them it blames %v", name, i, keys)
			}
		}
		n.expectHandovers("(1) (2)")
	}
}

func TestPiecesGoToTheOthersAtOnceIfTheirStandbyRefuses(t *testing.T) {
	n := handedOnce(t)
	version := n.Version()
	if n.refused(order.ID(n.Key.Public(), refs), standbys[0], standbys) || n.Version() == version {
		t.Fatal("they are given up, or are not looked at again")
	}
	n.expectHandovers("(1) (2)")
}

func TestPiecesGoToOneOtherIfTheirStandbyIsLost(t *testing.T) {
	n := handedOnce(t)
	n.Disconnected(standbys[0])
	n.expectHandovers("0")
	if h, _ := n.HandOver(n, standbys[1:], 2, 0); len(h) != 1 || h[0].To != standbys[1] || h[0].Message.Backup {
		t.Errorf("without that standby it handed over %+v", h)
	}
	if h, _ := n.HandOver(n, standbys[:1], 1, 0); len(h) > 0 {
		t.Error("a standby that was only quiet is sent them again")
	}
}

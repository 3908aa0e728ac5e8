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
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// pull returns who is newly asked for a piece, and who for a whole blob.
func (n *node) pull(refs []chain.BlobRef, holders ...int) (pieces, wholes []int) {
	n.puller.Pull(blobs.Search{Refs: refs, Holders: setOf(holders...)})
	wants, to := blobstest.Take[*wire.Want](n.Node)
	for i, m := range wants {
		if m.Form == wire.Coded {
			pieces = append(pieces, to[i])
		} else {
			wholes = append(wholes, to[i])
		}
	}
	return pieces, wholes
}

// pieceFrom returns a holder's answer to validator 0.
func pieceFrom(t *testing.T, holder int, of chain.Blob) *wire.Piece {
	n := newNode(t, holder).give(of)
	n.server.OnWant(0, &wire.Want{Commitment: of.Commitment(), Form: wire.Coded})
	return blobstest.ExpectSent[*wire.Piece](n.Node, 0)[0]
}

func TestAWholeBlobIsTakenOnlyWhileItIsPulled(t *testing.T) {
	n := newNode(t, 0)
	if n.puller.OnBlob(1, blob); n.has(blob) {
		t.Fatal("it took a blob that it had not asked for")
	}
	n.pull(refs, 1)
	if n.puller.OnBlob(1, blob); !n.has(blob) {
		t.Error("it dropped the answer")
	}
}

func TestThePiecesOfTheHonestPartOfAQuorumBringABlob(t *testing.T) {
	n := newNode(t, 0)
	if pieces, wholes := n.pull(refs, 1, 2, 3, 4, 5); !slices.Equal(pieces, []int{1, 2, 3, 4, 5}) || wholes != nil || n.Events(host.Pulled) != 1 {
		t.Fatalf("it asked %v for pieces, and %v for the whole", pieces, wholes)
	}
	for holder := 1; holder <= 5; holder++ {
		if n.has(blob) {
			t.Fatalf("it is wrong about the blob before the answer of %d", holder)
		}
		piece := pieceFrom(t, holder, blob)
		if holder <= 2 {
			piece = pieceFrom(t, holder, sized(1, blob.Size()))
			piece.Commitment = blob.Commitment()
		}
		n.puller.OnPiece(holder, piece)
	}
	if pieces, wholes := n.pull(refs, 1, 2, 3, 4, 5, 6); !n.has(blob) || pieces != nil || wholes != nil {
		t.Error("it lacks the blob, or still asks for it")
	}
}

func TestOnlyAHolderThatWasAskedCountsAndOnlyWithItsOwnPiece(t *testing.T) {
	n, second := newNode(t, 0), sized(1, 4)
	n.pull(refsOf(second, blob), 1, 2, 3, 4, 5)
	n.puller.OnPiece(6, pieceFrom(t, 6, blob))
	n.puller.OnPiece(1, pieceFrom(t, 2, blob))
	n.puller.OnPiece(3, pieceFrom(t, 3, blob))
	if n.puller.OnPiece(4, pieceFrom(t, 4, blob)); n.has(blob) {
		t.Fatal("it took a piece that it was not owed")
	}
	// Too few have answered, and those are the first to be asked for the whole.
	var asked []int
	for range 2 {
		n.Wait(transfer + ms)
		_, wholes := n.pull(refs, 1, 2, 3, 4, 5)
		asked = append(asked, wholes...)
	}
	if slices.Sort(asked); !slices.Equal(asked, []int{3, 4}) {
		t.Errorf("it asked %v", asked)
	}
	if n.puller.OnPiece(1, pieceFrom(t, 1, blob)); !n.has(blob) {
		t.Error("a late piece was of no use")
	}
}

func TestEachHolderIsAskedOnceForItsPieceAndOneAfterAnotherForTheWhole(t *testing.T) {
	n := newNode(t, 0)
	if pieces, wholes := n.pull(refs); pieces != nil || wholes != nil {
		t.Fatal("it asked validators that have not signed for the blob")
	}
	pieces, asked := n.pull(refs, 1, 2)
	if pieces != nil || len(asked) != 1 {
		t.Fatalf("of two holders it asked %v for pieces, and %v for the whole", pieces, asked)
	}
	if pieces, wholes := n.pull(refs, 1, 2, 3); len(pieces) != 3 || wholes != nil {
		t.Fatalf("of three holders it asked %v for pieces, and %v for the whole", pieces, wholes)
	}
	for range 5 {
		n.Wait(transfer - 10*ms)
		if pieces, wholes := n.pull(refs, 1, 2, 3); pieces != nil || wholes != nil {
			t.Fatal("it asked again before an answer was due")
		}
		n.Wait(11 * ms)
		_, wholes := n.pull(refs, 1, 2, 3)
		asked = append(asked, wholes...)
	}
	if len(asked) != 6 || setOf(asked[:3]...).Len() != 3 || setOf(asked[3:]...).Len() != 3 {
		t.Errorf("it asked %v", asked)
	}
}

func TestPullingIsBoundedHoweverLateTheAnswers(t *testing.T) {
	large := chaintest.New(7, func(p *chain.Params) { p.MaxBlobs = 8 })
	n, block := newNodeOf(t, large, 0), several(8, 4)
	pieces, wholes := 0, 0
	for range 1000 {
		p, w := n.pull(refsOf(block...), except(0)...)
		pieces, wholes = pieces+len(p), wholes+len(w)
		n.Wait(10 * ms)
	}
	if pieces != 6*6 || wholes < 60 || wholes > 11*large.MaxBlobs {
		t.Errorf("in ten seconds it asked for %d pieces and %d whole blobs", pieces, wholes)
	}
	if p, _ := n.give(block[0]).pull(refsOf(block...), except(0)...); len(p) != 6 {
		t.Errorf("a delivery had it ask for %d pieces", len(p))
	}
}

func TestABlobOnTheDiskIsNotPulled(t *testing.T) {
	n := newNode(t, 0)
	n.MakeDurable([]chain.Blob{blob})
	if pieces, wholes := n.pull(refs, except(0)...); pieces != nil || wholes != nil || !n.has(blob) {
		t.Fail()
	}
}

func TestABlobIsServedInTheFormThatWasAskedFor(t *testing.T) {
	n := newNode(t, 0)
	n.MakeDurable([]chain.Blob{blob})
	n.Disconnect(3)
	for _, form := range []wire.Form{wire.Whole, wire.Striped, wire.Coded} {
		n.server.OnWant(1, &wire.Want{Commitment: chain.Hash{1}, Form: form})
		n.server.OnWant(3, &wire.Want{Commitment: blob.Commitment(), Form: form})
		n.server.OnWant(4, &wire.Want{Commitment: blob.Commitment(), Form: form})
	}
	n.server.OnWant(5, &wire.Want{Commitment: blob.Commitment(), Form: wire.Coded})
	blobstest.ExpectSent[*wire.Blob](n.Node, 4, 4) // It is the offerer that sends stripes.
	pieces := blobstest.ExpectSent[*wire.Piece](n.Node, 4, 5)
	n.server.Sweep()
	n.server.OnWant(5, &wire.Want{Commitment: blob.Commitment(), Form: wire.Coded})
	if pieces[0] != pieces[1] || blobstest.ExpectSent[*wire.Piece](n.Node, 5)[0] == pieces[0] {
		t.Error("a blob should be coded once in a height, and its piece be dropped after it")
	}
}

func TestAllAskersTogetherGetSixBlocksASecondAndAModestOneIsNotKeptWaiting(t *testing.T) {
	n, served := newNode(t, 0).give(blob, sized(0, chain.MaxBlobSize)), 0
	want := &wire.Want{Commitment: sized(0, chain.MaxBlobSize).Commitment(), Form: wire.Whole}
	for tick := range 2000 {
		for _, greedy := range []int{1, 2, 4, 5, 6} {
			n.server.OnWant(greedy, want)
			served += len(n.Host.Take(net.Validators[greedy].Key))
		}
		if tick == 1000 {
			n.server.OnWant(3, &wire.Want{Commitment: blob.Commitment(), Form: wire.Whole})
		} else if tick == 1030 && len(n.Host.Sent[net.Validators[3].Key]) != 1 {
			t.Error("the modest one has waited for longer than one answer takes")
		}
		n.Wait(ms)
		n.server.Answer()
	}
	if blocks := float64(served) / float64(net.MaxBlobs); blocks < 17 || blocks > 18 {
		t.Errorf("in two seconds, and with its savings, it served %.1f blocks", blocks)
	}
}

func TestOneAskerGetsFourBlocksAtOnceAndTwoASecond(t *testing.T) {
	n := newNode(t, 0).give(blob)
	for range 1001 {
		n.server.OnWant(1, &wire.Want{Commitment: blob.Commitment(), Form: wire.Coded})
		n.Wait(ms)
	}
	if served := len(n.Host.Take(net.Validators[1].Key)); served != (4+2)*net.MaxBlobs {
		t.Errorf("it was answered %d times in a second", served)
	}
}

func TestOnlyAFewFreshRequestsOfEachAskerWait(t *testing.T) {
	small, full := several(100, 4), sized(0, chain.MaxBlobSize)
	for wait, want := range map[time.Duration]int{2*transfer - ms: 4 * net.MaxBlobs, 2*transfer + ms: 0} {
		n := newNode(t, 0).give(small...).give(full)
		for i := range 37 {
			n.server.OnWant(3+i%3, &wire.Want{Commitment: full.Commitment()})
		}
		if n.Env.NextWake().Sub(n.Env.Now()) >= timing.IdleTick {
			t.Error("it does not wake for the requests that wait")
		}
		for _, blob := range small {
			n.server.OnWant(2, &wire.Want{Commitment: blob.Commitment()})
		}
		n.Wait(wait)
		n.server.Answer()
		sent := n.Host.Take(net.Validators[2].Key)
		if len(sent) != want || want > 0 && sent[0].(*wire.Blob).Blob.Commitment() != small[0].Commitment() {
			t.Errorf("after %v it answered %d", wait, len(sent))
		}
	}
}

func TestAHolderHasOneTryAtItsPiece(t *testing.T) {
	n := newNode(t, 0)
	n.pull(refs, except(0)...)
	for holder := 1; holder <= 3; holder++ {
		piece := pieceFrom(t, holder, blob)
		junk := *piece
		junk.Root[0]++
		n.puller.OnPiece(holder, &junk)
		n.puller.OnPiece(holder, piece)
	}
	if n.has(blob) {
		t.Error("a holder can have any number of roots kept")
	}
}

// Too few have signed for pieces to be of use.
func TestTheBlobsOfABlockTryDifferentHoldersAndThenAskTheOneThatDelivered(t *testing.T) {
	large := chaintest.New(31)
	n, block, holders := newNodeOf(t, large, 0), several(4, 4), []int{1, 2, 3, 4, 5, 6, 7, 8}
	var tried chain.Set
	for _, want := range []int{1, 5, 8} {
		_, wholes := n.pull(refsOf(block...), holders...)
		if tried.Join(setOf(wholes...)); tried.Len() != want {
			t.Fatalf("it has tried %d holders, not %d", tried.Len(), want)
		}
		n.Wait(2 * transfer)
	}
	n.puller.OnBlob(9, block[0])
	n.puller.OnBlob(10, blob)
	if _, wholes := n.pull(refsOf(block...), append(holders, 9, 10)...); !slices.Equal(wholes, []int{9, 9, 9}) || !n.has(block[0]) || n.has(blob) {
		t.Errorf("it asked %v, or took the wrong blob", wholes)
	}
}

func TestAWholeBlobCostsTheServerAFullOneAndAPieceItsSize(t *testing.T) {
	full := sized(0, chain.MaxBlobSize)
	for name, c := range map[string]struct {
		want    wire.Want
		answers int
	}{
		"a tiny blob":           {wire.Want{Commitment: blob.Commitment(), Form: wire.Whole}, 36},
		"a third of a full one": {wire.Want{Commitment: full.Commitment(), Form: wire.Coded}, 105},
		"a tiny piece":          {wire.Want{Commitment: blob.Commitment(), Form: wire.Coded}, 6 * 20},
	} {
		n, answers := newNode(t, 0).give(blob, full), 0
		for _, asker := range slices.Repeat(except(0), 20) {
			n.server.OnWant(asker, &c.want)
			answers += len(n.Host.Take(net.Validators[asker].Key))
		}
		if answers != c.answers {
			t.Errorf("%s was sent %d times at once", name, answers)
		}
	}
}

// The proposer is the first holder, and its link to us may be what has failed.
func TestTheRequestToTheOnlyHolderDoesNotDelayOneToTheSecond(t *testing.T) {
	n := newNode(t, 0)
	for i, c := range []struct{ holders, want []int }{{[]int{1}, []int{1}}, {[]int{1}, nil}, {[]int{1, 2}, []int{2}}, {[]int{1, 2, 3}, nil}} {
		if _, wholes := n.pull(refs, c.holders...); !slices.Equal(wholes, c.want) {
			t.Errorf("in step %d it asked %v", i, wholes)
		}
	}
}

func TestWhoDeliveredIsForgottenOnceNothingIsPulled(t *testing.T) {
	n := newNode(t, 0)
	n.pull(refs, 1)
	n.puller.OnBlob(1, blob)
	n.pull(refs, 1)
	if _, wholes := n.pull(refsOf(sized(1, 4)), 2); !slices.Equal(wholes, []int{2}) {
		t.Errorf("it asked %v", wholes)
	}
}

func TestASecondCopyOfABlobProvesNothingOfItsSender(t *testing.T) {
	for _, senders := range [][]int{{5, 6}, {6, 5}} {
		n, block := newNode(t, 0), several(2, 4)
		n.pull(refsOf(block...), 1)
		for _, from := range senders {
			n.puller.OnBlob(from, block[0])
		}
		n.Wait(2 * transfer)
		if _, wholes := n.pull(refsOf(block...), 1); !slices.Equal(wholes, senders[:1]) {
			t.Errorf("after copies from %v it asked %v", senders, wholes)
		}
	}
}

func TestARequestForAnUnknownBlobCostsTheServerAsMuchAsASmallPiece(t *testing.T) {
	n, full, answers := newNode(t, 0), sized(0, chain.MaxBlobSize), 0
	for _, asker := range slices.Repeat([]int{1, 2, 3, 4}, 16) {
		n.server.OnWant(asker, &wire.Want{Commitment: chain.Hash{1}, Form: wire.Whole})
	}
	for _, asker := range slices.Repeat([]int{5, 6}, 20) {
		n.give(full).server.OnWant(asker, &wire.Want{Commitment: full.Commitment(), Form: wire.Whole})
		answers += len(n.Host.Take(net.Validators[asker].Key))
	}
	if answers != 6*net.MaxBlobs-2 {
		t.Errorf("it had room left for %d blobs", answers)
	}
}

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
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var row = rowOf(blob)

// rowsOf returns a row for each of some blobs.
func rowsOf(blobs ...chain.Blob) (rows []*chain.Row) {
	for _, blob := range blobs {
		rows = append(rows, rowOf(blob))
	}
	return rows
}

func (n *node) hold(rows ...*chain.Row) *node {
	for _, row := range rows {
		n.ReceiveRow(row)
	}
	n.Host.FinishBackground()
	return n
}

func (n *node) holds(row *chain.Row) bool {
	n.Host.FinishBackground()
	_, ok := n.Row(row.Ref())
	return ok
}

// pull returns who is newly asked for pieces, and who for a whole row.
func (n *node) pull(rows []*chain.Row, holders ...int) (pieces, wholes []int) {
	search := blobs.Search{Holders: setOf(holders...)}
	for _, row := range rows {
		search.Rows = append(search.Rows, row.Ref())
	}
	n.puller.Pull(search)
	wants, to := blobstest.Take[*wire.WantRow](n.Node)
	for i, m := range wants {
		if m.Pieces != nil {
			pieces = append(pieces, to[i])
		} else {
			wholes = append(wholes, to[i])
		}
	}
	return pieces, wholes
}

func wantWhole(row *chain.Row) *wire.WantRow { return &wire.WantRow{Row: row.Ref()} }

func wantPiece(row *chain.Row, holder int) *wire.WantRow {
	return &wire.WantRow{Row: row.Ref(), Pieces: setOf(holder)}
}

// pieceFrom returns a holder's answer to validator 0.
func pieceFrom(t *testing.T, holder int, of *chain.Row) *wire.Piece {
	n := newNode(t, holder).hold(of)
	n.server.OnWant(0, wantPiece(of, holder))
	return blobstest.ExpectSent[*wire.Piece](n.Node, 0)[0]
}

func TestAWholeRowIsTakenOnlyWhileItIsPulled(t *testing.T) {
	n := newNode(t, 0)
	if n.puller.OnRow(1, row); n.holds(row) {
		t.Fatal("it took a row that it had not asked for")
	}
	n.pull(rowsOf(blob), 1)
	if n.puller.OnRow(1, row); !n.holds(row) {
		t.Error("it dropped the answer")
	}
}

func TestThePiecesOfTheHonestPartOfAQuorumBringARow(t *testing.T) {
	n := newNode(t, 0)
	if pieces, wholes := n.pull(rowsOf(blob), 1, 2, 3, 4, 5); !slices.Equal(pieces, []int{1, 2, 3, 4, 5}) || wholes != nil || n.Events(host.Pulled) != 1 {
		t.Fatalf("it asked %v for pieces, and %v for the whole", pieces, wholes)
	}
	for holder := 1; holder <= 5; holder++ {
		if n.holds(row) {
			t.Fatalf("it is wrong about the row before the answer of %d", holder)
		}
		piece := pieceFrom(t, holder, row)
		if holder <= 2 {
			piece = pieceFrom(t, holder, rowOf(sized(1, blob.Size())))
			piece.Commitment = row.Ref().Hash()
		}
		n.puller.OnPiece(holder, piece)
	}
	if pieces, wholes := n.pull(rowsOf(blob), 1, 2, 3, 4, 5, 6); !n.holds(row) || pieces != nil || wholes != nil {
		t.Error("it lacks the row, or still asks for it")
	}
}

func TestOnlyAHolderThatWasAskedCountsAndOnlyWithItsOwnPiece(t *testing.T) {
	n, second := newNode(t, 0), sized(1, 4)
	n.pull(rowsOf(second, blob), 1, 2, 3, 4, 5)
	n.puller.OnPiece(6, pieceFrom(t, 6, row))
	n.puller.OnPiece(1, pieceFrom(t, 2, row))
	n.puller.OnPiece(3, pieceFrom(t, 3, row))
	if n.puller.OnPiece(4, pieceFrom(t, 4, row)); n.holds(row) {
		t.Fatal("it took a piece that it was not owed")
	}
	// Too few have answered, and those are the first to be asked for the whole.
	var asked []int
	for range 2 {
		n.Wait(transfer + ms)
		_, wholes := n.pull(rowsOf(blob), 1, 2, 3, 4, 5)
		asked = append(asked, wholes...)
	}
	if slices.Sort(asked); !slices.Equal(asked, []int{3, 4}) {
		t.Errorf("it asked %v", asked)
	}
	if n.puller.OnPiece(1, pieceFrom(t, 1, row)); !n.holds(row) {
		t.Error("a late piece was of no use")
	}
}

func TestEachHolderIsAskedOnceForItsPieceAndOneAfterAnotherForTheWhole(t *testing.T) {
	n := newNode(t, 0)
	if pieces, wholes := n.pull(rowsOf(blob)); pieces != nil || wholes != nil {
		t.Fatal("it asked validators that have not signed for the row")
	}
	pieces, asked := n.pull(rowsOf(blob), 1, 2)
	if pieces != nil || len(asked) != 1 {
		t.Fatalf("of two holders it asked %v for pieces, and %v for the whole", pieces, asked)
	}
	if pieces, wholes := n.pull(rowsOf(blob), 1, 2, 3); len(pieces) != 3 || wholes != nil {
		t.Fatalf("of three holders it asked %v for pieces, and %v for the whole", pieces, wholes)
	}
	for range 5 {
		n.Wait(transfer - 10*ms)
		if pieces, wholes := n.pull(rowsOf(blob), 1, 2, 3); pieces != nil || wholes != nil {
			t.Fatal("it asked again before an answer was due")
		}
		n.Wait(11 * ms)
		_, wholes := n.pull(rowsOf(blob), 1, 2, 3)
		asked = append(asked, wholes...)
	}
	if len(asked) != 6 || setOf(asked[:3]...).Len() != 3 || setOf(asked[3:]...).Len() != 3 {
		t.Errorf("it asked %v", asked)
	}
}

func TestPullingIsBoundedHoweverLateTheAnswers(t *testing.T) {
	large := chaintest.New(7, func(p *chain.Params) { p.MaxBlobs = 8 })
	n, block := newNodeOf(t, large, 0), rowsOf(several(8, 4)...)
	pieces, wholes := 0, 0
	for range 1000 {
		p, w := n.pull(block, except(0)...)
		pieces, wholes = pieces+len(p), wholes+len(w)
		n.Wait(10 * ms)
	}
	if pieces != 6*6 || wholes < 60 || wholes > 11*large.MaxBlobs {
		t.Errorf("in ten seconds it asked for %d pieces and %d whole rows", pieces, wholes)
	}
	if p, _ := n.hold(block[0]).pull(block, except(0)...); len(p) != 6 {
		t.Errorf("a delivery had it ask for %d pieces", len(p))
	}
}

func TestARowThatIsOnlyOnTheDiskIsNotPulledAndIsServed(t *testing.T) {
	for _, pulls := range []bool{true, false} {
		n := newNode(t, 0)
		n.Must(n.Env.Store.StageRows(1, row))
		if !pulls {
			n.server.OnWant(1, wantWhole(row))
			blobstest.ExpectSent[*wire.Row](n.Node, 1)
		} else if pieces, wholes := n.pull(rowsOf(blob), except(0)...); pieces != nil || wholes != nil || !n.holds(row) {
			t.Errorf("it asked %v for pieces, and %v for the whole", pieces, wholes)
		}
	}
}

func TestARowThatIsHereIsNotPulled(t *testing.T) {
	if pieces, wholes := newNode(t, 0).hold(row).pull(rowsOf(blob), except(0)...); pieces != nil || wholes != nil {
		t.Fail()
	}
}

func TestARowIsServedInTheFormThatWasAskedFor(t *testing.T) {
	n := newNode(t, 0).hold(row)
	n.Disconnect(3)
	for _, pieces := range []chain.Set{nil, setOf(0), setOf(2, 3, 9), setOf(1, 2, 3, 4)} {
		n.server.OnWant(1, &wire.WantRow{Pieces: pieces})
		n.server.OnWant(3, &wire.WantRow{Row: row.Ref(), Pieces: pieces})
		n.server.OnWant(4, &wire.WantRow{Row: row.Ref(), Pieces: pieces})
	}
	n.server.OnWant(5, wantPiece(row, 0))
	blobstest.ExpectSent[*wire.Row](n.Node, 4)
	pieces := blobstest.ExpectSent[*wire.Piece](n.Node, 4, 4, 4, 5)
	n.server.Sweep()
	n.server.OnWant(5, wantPiece(row, 0))
	if pieces[0] != pieces[3] || blobstest.ExpectSent[*wire.Piece](n.Node, 5)[0] == pieces[0] {
		t.Error("its own piece should be coded once in a height, and be dropped after it")
	}
}

func TestAllAskersTogetherGetSixBlocksASecondAndAModestOneIsNotKeptWaiting(t *testing.T) {
	n, served := newNode(t, 0).hold(row, rowOf(sized(0, chain.MaxBlobSize))), 0
	want := wantWhole(rowOf(sized(0, chain.MaxBlobSize)))
	for tick := range 2000 {
		for _, greedy := range []int{1, 2, 4, 5, 6} {
			n.server.OnWant(greedy, want)
			served += len(n.Host.Take(net.Validators[greedy].Key))
		}
		if tick == 1000 {
			n.server.OnWant(3, wantWhole(row))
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
	n := newNode(t, 0).hold(row)
	for range 1001 {
		n.server.OnWant(1, wantPiece(row, 0))
		n.Wait(ms)
	}
	if served := len(n.Host.Take(net.Validators[1].Key)); served != (4+2)*net.MaxBlobs {
		t.Errorf("it was answered %d times in a second", served)
	}
}

func TestOnlyAFewFreshRequestsOfEachAskerWait(t *testing.T) {
	small, full := rowsOf(several(100, 4)...), rowOf(sized(0, chain.MaxBlobSize))
	for wait, want := range map[time.Duration]int{2*transfer - ms: 4 * net.MaxBlobs, 2*transfer + ms: 0} {
		n := newNode(t, 0).hold(small...).hold(full)
		for i := range 37 {
			n.server.OnWant(3+i%3, wantWhole(full))
		}
		if n.Env.NextWake().Sub(n.Env.Now()) >= timing.IdleTick {
			t.Error("it does not wake for the requests that wait")
		}
		for _, row := range small {
			n.server.OnWant(2, wantWhole(row))
		}
		n.Wait(wait)
		n.server.Answer()
		sent := n.Host.Take(net.Validators[2].Key)
		if len(sent) != want || want > 0 && sent[0].(*wire.Row).Row.Ref() != small[0].Ref() {
			t.Errorf("after %v it answered %d", wait, len(sent))
		}
	}
}

func TestAHolderHasOneTryAtItsPiece(t *testing.T) {
	n := newNode(t, 0)
	n.pull(rowsOf(blob), except(0)...)
	for holder := 1; holder <= 3; holder++ {
		piece := pieceFrom(t, holder, row)
		junk := *piece
		junk.Root[0]++
		n.puller.OnPiece(holder, &junk)
		n.puller.OnPiece(holder, piece)
	}
	if n.holds(row) {
		t.Error("a holder can have any number of roots kept")
	}
}

// Too few have signed for pieces to be of use.
func TestTheRowsOfABlockTryDifferentHoldersAndThenAskTheOneThatDelivered(t *testing.T) {
	large := chaintest.New(31)
	n, block, holders := newNodeOf(t, large, 0), rowsOf(several(4, 4)...), []int{1, 2, 3, 4, 5, 6, 7, 8}
	var tried chain.Set
	for _, want := range []int{1, 5, 8} {
		_, wholes := n.pull(block, holders...)
		if tried.Join(setOf(wholes...)); tried.Len() != want {
			t.Fatalf("it has tried %d holders, not %d", tried.Len(), want)
		}
		n.Wait(2 * transfer)
	}
	n.puller.OnRow(9, block[0])
	n.puller.OnRow(10, row)
	if _, wholes := n.pull(block, append(holders, 9, 10)...); !slices.Equal(wholes, []int{9, 9, 9}) || !n.holds(block[0]) || n.holds(row) {
		t.Errorf("it asked %v, or took the wrong row", wholes)
	}
}

func TestAWholeRowCostsTheServerAFullOneAndAPieceItsSize(t *testing.T) {
	full := rowOf(sized(0, chain.MaxBlobSize))
	for name, c := range map[string]struct {
		want    *wire.WantRow
		answers int
	}{
		"a tiny row":            {wantWhole(row), 36},
		"a third of a full one": {wantPiece(full, 0), 105},
		"another's tiny piece":  {wantPiece(row, 1), 36},
		"a tiny piece":          {wantPiece(row, 0), 6 * 20},
	} {
		n, answers := newNode(t, 0).hold(row, full), 0
		for _, asker := range slices.Repeat(except(0), 20) {
			n.server.OnWant(asker, c.want)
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
		if _, wholes := n.pull(rowsOf(blob), c.holders...); !slices.Equal(wholes, c.want) {
			t.Errorf("in step %d it asked %v", i, wholes)
		}
	}
}

func TestWhoDeliveredIsForgottenOnceNothingIsPulled(t *testing.T) {
	n := newNode(t, 0)
	n.pull(rowsOf(blob), 1)
	n.puller.OnRow(1, row)
	n.pull(rowsOf(blob), 1)
	if _, wholes := n.pull(rowsOf(sized(1, 4)), 2); !slices.Equal(wholes, []int{2}) {
		t.Errorf("it asked %v", wholes)
	}
}

func TestASecondCopyOfARowProvesNothingOfItsSender(t *testing.T) {
	for _, senders := range [][]int{{5, 6}, {6, 5}} {
		n, block := newNode(t, 0), rowsOf(several(2, 4)...)
		n.pull(block, 1)
		for _, from := range senders {
			n.puller.OnRow(from, block[0])
		}
		n.Wait(2 * transfer)
		if _, wholes := n.pull(block, 1); !slices.Equal(wholes, senders[:1]) {
			t.Errorf("after copies from %v it asked %v", senders, wholes)
		}
	}
}

func TestARequestForAnUnknownRowCostsTheServerAsMuchAsASmallPiece(t *testing.T) {
	n, full, answers := newNode(t, 0), row, 0
	for _, asker := range slices.Repeat([]int{1, 2, 3, 4}, 16) {
		n.server.OnWant(asker, &wire.WantRow{})
	}
	for _, asker := range slices.Repeat([]int{5, 6}, 20) {
		n.hold(full).server.OnWant(asker, wantWhole(full))
		answers += len(n.Host.Take(net.Validators[asker].Key))
	}
	if answers != 6*net.MaxBlobs-2 {
		t.Errorf("it had room left for %d rows", answers)
	}
}

// Of 31 validators eleven pieces make a row. Ten liars have sent theirs, true or under roots of their own, and send nothing more.
func TestOneHonestHolderIsEnoughOnceTheHoldersArePressed(t *testing.T) {
	large, full := chaintest.New(31), rowOf(several(6, chain.MaxBlobSize)...)
	code := shard.ForRepair(large.Charter).Code
	for truthful := range 10 {
		n, honest := newNodeOf(t, large, 0), newNodeOf(t, large, 11).hold(full)
		search := blobs.Search{Rows: []chain.RowRef{full.Ref()}, Holders: setOf(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11), Patience: 300 * ms}
		n.puller.Pull(search)
		for liar := 1; liar <= 10; liar++ {
			root, fragments := code.SplitRow(full)
			if liar > truthful {
				root, fragments = code.SplitRow(rowOf(several(6*liar+6, chain.MaxBlobSize)[6*liar:]...))
			}
			n.puller.OnPiece(liar, &wire.Piece{Commitment: full.Ref().Hash(), Form: wire.Coded, Root: root, Fragment: fragments[liar]})
		}
		for trip := range 2 {
			wants, to := blobstest.Take[*wire.WantRow](n.Node)
			for i, m := range wants {
				if to[i] == 11 && (trip > 0 || m.Pieces != nil) {
					honest.server.OnWant(0, m)
				}
			}
			for _, m := range honest.Host.Take(large.Validators[0].Key) {
				if whole, ok := m.(*wire.Row); ok {
					n.puller.OnRow(11, whole.Row)
				} else {
					n.puller.OnPiece(11, m.(*wire.Piece))
				}
			}
			n.Wait(search.Patience)
			n.puller.Pull(search)
		}
		if !n.holds(full) {
			t.Errorf("with %d true pieces of liars it lacks the row after two round trips", truthful)
		}
	}
}

func TestNoWholeRowIsAskedForWhileAQuorumsPiecesKeepComing(t *testing.T) {
	n := newNode(t, 0)
	n.pull(rowsOf(blob), 1, 2, 3, 4, 5)
	for holder := 1; holder <= 3; holder++ {
		n.Host.Time = n.Host.Time.Add(timing.Crossing * 3 / 2)
		if _, wholes := n.pull(rowsOf(blob), 1, 2, 3, 4, 5); wholes != nil {
			t.Fatalf("before the piece of %d it asks %v for the whole row", holder, wholes)
		}
		if holder < 3 {
			n.puller.OnPiece(holder, pieceFrom(t, holder, row))
		}
	}
	n.Host.Time = n.Host.Time.Add(timing.Crossing)
	if _, wholes := n.pull(rowsOf(blob), 1, 2, 3, 4, 5); len(wholes) != 1 {
		t.Errorf("once they have stopped it asks %v for the whole row", wholes)
	}
}

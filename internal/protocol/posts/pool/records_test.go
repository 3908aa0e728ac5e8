package pool_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

const logName chain.Namespace = "log"

// newLogNode returns one that writes to an ordered namespace, in which epoch 1 is open.
func newLogNode(t *testing.T) *node {
	n := newNode(t)
	n.InForce = n.InForce.With(chain.Registration{Name: logName, Writers: []chain.PublicKey{n.Key.Public()}}).Ordering(logName)
	n.block(chain.NewOpening(0, 0, chain.Hash{1}).Ref(logName))
	return n
}

func (n *node) newRecord(epoch chain.Epoch, number uint64) chain.Blob {
	return n.NewBlobs(1)[0].AsRecord(epoch, number)
}

func (n *node) expectGap(client pool.Client, missing uint64) {
	n.t.Helper()
	a, _ := n.answer(client)
	if gap, isGap := errors.AsType[*pool.GapError](a.Err); !isGap || gap.Missing != missing {
		n.t.Fatalf("request %d got %+v, and record %d is missing", client, a, missing)
	}
}

// sentNumbers returns those of the foremost posts, with 0 for any that is no record.
func (n *node) sentNumbers() (numbers []uint64) {
	for _, r := range n.Foremost(n, wire.OfferedBlocks) {
		numbers = append(numbers, r.Refs[0].Number)
	}
	return numbers
}

func TestARecordIsItsNumberAndItsBytes(t *testing.T) {
	n := newLogNode(t)
	first, second, rival := blobs[0].AsRecord(1, 1), blobs[0].AsRecord(1, 2), blobs[1].AsRecord(1, 2)
	a, b, c := n.post(logName, first), n.post(logName, second), n.post(logName, rival)
	n.block(first.Ref(logName))
	n.expect(a, 2)
	n.expect(b)
	n.blockAfter(net.PostLifetime()/2, second.Ref(logName), chain.NewOpening(1, 0, chain.Hash{2}).Ref(logName))
	n.expect(b, 3)
	n.expectError(c, pool.ErrFenced)

	n.blockAfter(late)
	for epoch := range chain.Epoch(3) {
		n.expect(n.post(logName, blobs[0].AsRecord(1+epoch, 2)), 3)
	}
	n.expectError(n.post(logName, blobs[1].AsRecord(2, 2)), pool.ErrConflict)
	n.expectError(n.post(logName, blobs[1].AsRecord(1, 3)), pool.ErrFenced)
	n.expectError(n.post(logName, blobs[1]), chain.ErrOrdered)
	n.expectBlobs(0)
}

func TestOnlyOneOfTwoOpeningsGetsTheEpoch(t *testing.T) {
	n := newLogNode(t)
	winner, loser := chain.NewOpening(1, 0, chain.Hash{2}), chain.NewOpening(1, 0, chain.Hash{3})
	a, b := n.post(logName, winner), n.post(logName, loser)
	n.block(winner.Ref(logName))
	n.expect(a, 2)
	n.expectError(b, pool.ErrFenced)
	n.expect(n.post(logName, winner), 2)
	n.expectError(n.post(logName, loser), pool.ErrFenced)

	n.Era = 7
	n.expectError(n.post(logName, n.newRecord(2, 1)), pool.ErrFenced)
	n.expectError(n.post(logName, chain.NewOpening(2, 0, chain.Hash{4})), pool.ErrFenced)
}

func TestARecordBehindAGapGoesLastAndIsGivenUp(t *testing.T) {
	n := newLogNode(t)
	n.expectGap(n.post(logName, n.newRecord(1, pool.MaxLead+1)), 1)
	gapped, unopened := n.post(logName, n.newRecord(1, 4)), n.post(logName, n.newRecord(2, 3))
	n.Wait(ms)
	first, second := n.newRecord(1, 1), n.newRecord(1, 2)
	n.post(logName, second)
	n.Wait(ms)
	n.post(logName, first)
	n.post("a", n.NewBlobs(1)...)
	if sent := n.sentNumbers(); !slices.Equal(slices.DeleteFunc(slices.Clone(sent), func(number uint64) bool { return number == 0 }), []uint64{1, 2, 4}) || sent[3] != 4 {
		t.Fatalf("it sends %v", sent)
	}
	n.block(first.Ref(logName), second.Ref(logName))
	n.block()
	n.block()
	for range pool.OfferBlocks { // Proposers drop its offer meanwhile.
		if n.expect(gapped); slices.Contains(n.sentNumbers(), 4) {
			t.Fatal("it is still sent")
		}
		n.block()
	}
	n.expectGap(gapped, 3)
	n.expectError(unopened, pool.ErrUnopened)
}

func TestRecordsBehindAGapKeepNoReadyPostOut(t *testing.T) {
	n := newLogNode(t)
	var last pool.Client
	for number := uint64(2); ; number++ {
		client := n.post(logName, n.newRecord(1, number))
		if a, isAnswered := n.answer(client); isAnswered && errors.Is(a.Err, pool.ErrOverloaded) {
			break
		} else if last = client; number > 1000 {
			t.Fatal("they have no limit")
		}
	}
	held := n.Len()
	if len(n.sentNumbers()) > net.MaxBlobs {
		t.Errorf("it sends %v", n.sentNumbers())
	}
	n.expect(n.post(logName, n.NewBlobs(1)[0].AsPiece()))
	n.expectGap(last, 1)
	n.expect(n.post(logName, n.newRecord(1, 1)))
	if sent := n.sentNumbers(); n.Len() != held || !slices.Contains(sent[:2], 1) {
		t.Errorf("it has %d posts in place of %d, and sends %v", n.Len(), held, sent)
	}
}

func TestRecordsBehindAManifestLeaveItsPiecesTheirPlace(t *testing.T) {
	n := newLogNode(t)
	payload := chain.NewPayload([][]byte{[]byte("a payload")})
	manifest, piece := payload.ManifestIn(logName).Blob().AsRecord(1, 1), payload.Pieces[0].AsPiece()
	client := n.post(logName, manifest)
	for number := range uint64(3 * net.MaxBlobs) {
		n.post(logName, n.newRecord(1, 2+number))
	}
	n.Wait(ms)
	n.post(logName, piece)
	if sent := n.sentNumbers(); len(sent) < 3 || !slices.Equal(sent[:3], []uint64{0, 1, 2}) {
		t.Fatalf("it sends %v", sent)
	}
	n.block(piece.Ref(logName))
	n.block(manifest.Ref(logName))
	n.expect(client, 3)
}

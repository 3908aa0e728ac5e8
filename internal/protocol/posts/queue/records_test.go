package queue_test

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// newLogFixture has an ordered namespace with a large share, in which epoch 1 is open.
func newLogFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.register("log", 5*chain.BlobPerSecond)
	f.InForce = f.InForce.Ordering("log")
	f.commit(nil, chain.NewOpening(0, 0, chain.Hash{1}).Ref("log"))
	return f
}

// offerMarked offers a blob of that namespace. A manifest's bytes come with it.
func (f *fixture) offerMarked(ingress int, blob chain.Blob) []chain.BlobRef {
	ref := blob.Ref("log")
	post := wire.Offered{Signed: f.sign(ingress, []chain.BlobRef{ref})}
	if f.bytes[ref] = blob; ref.Manifest {
		post.Blobs = []chain.Blob{blob}
	}
	return f.add(ingress, post)
}

// offerRecords offers some numbers in that order, each through an ingress validator of its own, and returns them by number.
func (f *fixture) offerRecords(numbers ...uint64) map[uint64][]chain.BlobRef {
	records := map[uint64][]chain.BlobRef{}
	for _, number := range numbers {
		records[number] = f.offerMarked(int(number), f.NewBlobs(1)[0].AsRecord(1, number))
	}
	return records
}

func TestRecordsShareABlockInTheirOrderAndStopAtAGap(t *testing.T) {
	f := newLogFixture(t)
	r := f.offerRecords(11, 10, 9, 8, 7, 6, 3, 5, 2, 1)
	other := f.offer(0, "a", 3)
	f.expect(f.block(), r[1], r[2], r[3], other)
	for _, ask := range f.asks {
		if ask.Ref.Number > 3 {
			t.Errorf("it asks for record %d", ask.Ref.Number)
		}
	}
	missing := f.offerRecords(4)[4]
	f.expect(f.block(), missing, r[5], r[6], r[7], r[8], r[9])
}

func TestAProposerPlansOnFromItsParentsRecords(t *testing.T) {
	f := newLogFixture(t)
	r := f.offerRecords(1, 2, 3, 4)
	f.expect(picked(f.fetch(r[1][0], r[2][0])), r[3], r[4])
	f.expect(picked(f.fetch(chain.NewOpening(1, 0, chain.Hash{2}).Ref("log"))))
}

func TestAnOpeningGoesBeforeTheRecordsThatItFences(t *testing.T) {
	f := newLogFixture(t)
	f.offerRecords(1, 2, 3, 4, 5, 6, 7)
	f.block()
	opening := f.offerMarked(0, chain.NewOpening(1, 0, chain.Hash{2}))
	f.offerMarked(1, chain.NewOpening(1, 0, chain.Hash{3}))
	f.expect(f.block(), opening)
	f.expect(f.block())
}

func TestRecordsBehindOneThatIsWithheldTakeNoRoom(t *testing.T) {
	f := newLogFixture(t)
	r := f.offerRecords(1, 2, 3, 4, 5, 6, 7, 8)
	for number, refs := range r {
		if blob := f.bytes[refs[0]]; number > 1 {
			f.own[blob.Commitment()] = blob
		}
	}
	delete(f.bytes, r[1][0])
	other := f.offer(0, "a", 5)
	f.expect(f.block(), other)
}

func TestRecordsFollowAManifestIntoTheBlockOfItsPieces(t *testing.T) {
	f := newLogFixture(t)
	payload := chain.NewPayload([][]byte{[]byte("a payload")})
	r := f.offerRecords(1, 3)
	manifest := f.offerMarked(2, payload.ManifestIn("log").Blob().AsRecord(1, 2))
	f.own[r[3][0].Commitment] = f.bytes[r[3][0]]
	piece := f.offerMarked(2, payload.Pieces[0].AsPiece())
	f.expect(f.block(), r[1], piece, manifest, r[3])
}

func TestTheOfferOfARecordIsSoonForgotten(t *testing.T) {
	f := newLogFixture(t)
	f.offerRecords(2)
	for range pool.OfferBlocks {
		f.expect(f.block())
	}
	first := f.offerRecords(1)[1]
	f.expect(f.block(), first)
}

func TestARecordIsLeftOutWithItsPredecessor(t *testing.T) {
	f := newLogFixture(t)
	r, other := f.offerRecords(1, 2, 3), f.offer(0, "a", 1)
	plan := f.fetch()
	plan.Picks = queue.Without(plan.Picks, func(pick queue.Pick) bool { return pick.Refs[0].Number == 2 })
	f.expect(picked(plan), r[1], other)
}

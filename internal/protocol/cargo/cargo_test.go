package cargo_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/cargo"
	"github.com/barge-chain/barge/internal/protocol/shard"
)

func full(n int) chain.Blob {
	data := make([]byte, chain.MaxBlobSize)
	binary.BigEndian.PutUint32(data, uint32(n))
	return chaintest.Blob(data)
}

func TestAFloodEvictsNothingThatIsPinned(t *testing.T) {
	g := chaintest.New(120).Genesis
	hold, coder, ranks := cargo.New(g), shard.NewCoder(g), cargo.Ranks{}
	var pinned []chain.BlobRef
	for n := range 7 * g.MaxBlobs {
		pinned = append(pinned, full(n).Ref("a"))
		hold.Put(full(n))
	}
	ranks.Pin(pinned)
	for n := range 500 {
		junk := full(1000 + n)
		ranks.Append([]chain.BlobRef{junk.Ref("a")})
		hold.Put(junk)
		hold.Begin(coder.Assemble(wire.Manifest{Origin: n % 120, Commitment: pinned[n%5].Commitment, Size: chain.MaxBlobSize}))
		if hold.Trim(func() cargo.Ranks { return ranks }); hold.Bytes() > 16<<20 {
			t.Fatalf("holding %d bytes", hold.Bytes())
		}
	}
	for _, ref := range pinned {
		if _, ok := hold.Get(ref.Commitment); !ok {
			t.Fatal("a pinned blob was evicted")
		}
	}
}

func TestWhatNobodyNeedsGoesWithinTwoCommits(t *testing.T) {
	hold := cargo.New(chaintest.New(4).Genesis)
	committed, early := full(1), full(2)
	hold.Put(committed)
	hold.Put(early)
	now := time.Now()
	hold.Grace = time.Second
	hold.Sweep([]chain.BlobRef{committed.Ref("a")}, nil, now)
	for range 10 {
		hold.Sweep(nil, nil, now.Add(30*time.Millisecond))
	}
	_, keptCommitted := hold.Get(committed.Commitment())
	if _, keptEarly := hold.Get(early.Commitment()); keptCommitted || !keptEarly {
		t.Fatal("a burst of commits should drop the committed blob, and spare one whose name may still come")
	}
	if hold.Sweep(nil, nil, now.Add(time.Second)); hold.Bytes() != 0 {
		t.Fatalf("%d bytes are left", hold.Bytes())
	}
}

// Ranking and sorting a full hold takes milliseconds, and a tiny blob costs its sender ten bytes.
func TestAFloodOfTinyBlobsSeldomSortsTheHold(t *testing.T) {
	const flood = 8000
	hold, sorts := cargo.New(chaintest.New(4).Genesis), 0
	for n := range uint32(flood) {
		hold.Put(chaintest.Blob(binary.BigEndian.AppendUint32(nil, n)))
		hold.Trim(func() cargo.Ranks { sorts++; return nil })
	}
	if sorts == 0 || sorts > flood/100 {
		t.Fatalf("%d blobs had the hold sorted %d times", flood, sorts)
	}
}

package cache_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/cache"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

func full(n int) chain.Blob {
	data := make([]byte, chain.MaxBlobSize)
	binary.BigEndian.PutUint32(data, uint32(n))
	return chaintest.Blob(data)
}

func TestAFloodEvictsNothingThatIsPinned(t *testing.T) {
	g := chaintest.New(120).Genesis
	c, coder, ranks := cache.New(g), shard.NewCoder(g), cache.Ranks{}
	var pinned []chain.BlobRef
	for n := range 7 * g.MaxBlobs {
		pinned = append(pinned, full(n).Ref("a"))
		c.Put(full(n))
	}
	ranks.Pin(pinned)
	for n := range 500 {
		junk := full(1000 + n)
		ranks.Append([]chain.BlobRef{junk.Ref("a")})
		c.Put(junk)
		assembly := coder.Assemble(wire.Manifest{Origin: n % 120, Commitment: pinned[n%5].Commitment, Size: chain.MaxBlobSize})
		assembly.Add(&wire.Shard{Data: junk.Bytes()})
		c.Keep(assembly)
		if c.Trim(func() cache.Ranks { return ranks }); c.Bytes() > 16<<20 {
			t.Fatalf("holding %d bytes", c.Bytes())
		}
	}
	for _, ref := range pinned {
		if _, ok := c.Get(ref.Commitment); !ok {
			t.Fatal("a pinned blob was evicted")
		}
	}
}

func TestWhatNobodyNeedsGoesWithinTwoCommits(t *testing.T) {
	c := cache.New(chaintest.New(4).Genesis)
	committed, early := full(1), full(2)
	c.Put(committed)
	c.Put(early)
	now := time.Now()
	c.Grace = time.Second
	c.Sweep([]chain.BlobRef{committed.Ref("a")}, nil, now)
	for range 10 {
		c.Sweep(nil, nil, now.Add(30*time.Millisecond))
	}
	_, keptCommitted := c.Get(committed.Commitment())
	if _, keptEarly := c.Get(early.Commitment()); keptCommitted || !keptEarly {
		t.Fatal("a burst of commits should drop the committed blob, and spare one whose name may still come")
	}
	if c.Sweep(nil, nil, now.Add(time.Second)); c.Bytes() != 0 {
		t.Fatalf("%d bytes are left", c.Bytes())
	}
}

// Ranking and sorting a full hold takes milliseconds, and a tiny blob costs its sender ten bytes.
func TestAFloodOfTinyBlobsSeldomSortsTheHold(t *testing.T) {
	const flood = 8000
	c, sorts := cache.New(chaintest.New(4).Genesis), 0
	for n := range uint32(flood) {
		c.Put(chaintest.Blob(binary.BigEndian.AppendUint32(nil, n)))
		c.Trim(func() cache.Ranks { sorts++; return nil })
	}
	if sorts == 0 || sorts > flood/100 {
		t.Fatalf("%d blobs had the hold sorted %d times", flood, sorts)
	}
}

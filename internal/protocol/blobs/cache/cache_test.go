package cache_test

import (
	"encoding/binary"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/blobs/cache"
)

var g = chaintest.New(4).Charter

func full(n int) *chain.Row {
	data := make([]byte, chain.MaxBlobSize)
	binary.BigEndian.PutUint32(data, uint32(n))
	return chaintest.Row("a", chaintest.Blob(data))
}

func has(c *cache.Cache, row *chain.Row) bool {
	_, ok := c.Blob(row.Refs()[0].Commitment)
	return ok && c.Row(row.Ref()) != nil
}

func TestAFloodEvictsNothingThatIsPinned(t *testing.T) {
	c, pinned := cache.New(g), cache.Pins{}
	pins := func() cache.Pins { return pinned }
	for n := range 8 * g.MaxBlobs {
		pinned.Add([]chain.RowRef{full(n).Ref()})
		c.Put(full(n), pins)
	}
	for n := range 500 {
		if c.Put(full(1000+n), pins); c.Bytes() > 16*g.MaxTurnSize() {
			t.Fatalf("holding %d bytes", c.Bytes())
		}
		if n >= 30 && !has(c, full(1000+n-30)) {
			t.Fatal("a recent blob was evicted")
		}
	}
	for row := range pinned {
		if c.Row(row) == nil {
			t.Fatal("a pinned blob was evicted")
		}
	}
}

func TestWhatNobodyNeedsGoesWithinTwoCommits(t *testing.T) {
	c, committed, early, pinned := cache.New(g), full(1), full(2), full(3)
	for _, blob := range []*chain.Row{committed, early, early, pinned} {
		c.Put(blob, nil)
	}
	pins := cache.Pins{pinned.Ref(): true}
	if c.Sweep([]chain.RowRef{committed.Ref(), pinned.Ref()}, pins); has(c, committed) || !has(c, early) {
		t.Fatal("a commit should drop the committed blob, and spare one whose name may still come")
	}
	if c.Sweep(nil, pins); has(c, early) || !has(c, pinned) {
		t.Fatal("the next should leave only the pinned one")
	}
	if c.Sweep(nil, nil); c.Bytes() != 0 {
		t.Fatalf("%d bytes are left", c.Bytes())
	}
}

// Going through a full cache takes milliseconds, and a tiny blob costs its sender ten bytes.
func TestAFloodOfTinyBlobsSeldomSortsTheHold(t *testing.T) {
	const flood = 60000
	c, sorts := cache.New(g), 0
	for n := range uint32(flood) {
		c.Put(chaintest.Row("a", chaintest.Blob(binary.BigEndian.AppendUint32(nil, n))), func() cache.Pins { sorts++; return nil })
	}
	if sorts == 0 || sorts > flood/100 {
		t.Fatalf("%d blobs had the cache gone through %d times", flood, sorts)
	}
}

func TestARowThatComesAgainOutlastsOneMoreSweep(t *testing.T) {
	c, blob := cache.New(chaintest.New(4).Charter), full(1)
	c.Put(blob, nil)
	c.Sweep(nil, nil)
	c.Put(blob, nil)
	for _, want := range []bool{true, false} {
		c.Sweep(nil, nil)
		if here := has(c, blob); here != want {
			t.Fatalf("it is here: %t", here)
		}
	}
}

func TestABlobStaysWhileAnyRowHasIt(t *testing.T) {
	c, first := cache.New(g), full(1)
	second := chaintest.Row("b", first.Blobs()[0], first.Blobs()[0])
	c.Put(first, nil)
	c.Put(second, nil)
	for i, row := range []*chain.Row{second, first} {
		c.Sweep([]chain.RowRef{row.Ref()}, nil)
		if _, here := c.Blob(first.Refs()[0].Commitment); here != (i == 0) {
			t.Errorf("after %d rows have gone it is here: %t", i+1, here)
		}
	}
}

// Otherwise an upstream could keep a junk row in memory for each blob of a pinned one.
func TestNoBlobKeepsTheBytesOfAnEvictedRow(t *testing.T) {
	for _, junkFirst := range []bool{true, false} {
		c, pinned := cache.New(g), full(1)
		junk, err := chain.DecodeRow(chaintest.Row("junk", pinned.Blobs()[0], full(2).Blobs()[0]).Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		if junkFirst {
			c.Put(junk, nil)
		}
		c.Put(pinned, nil)
		c.Put(junk, nil)
		c.Sweep([]chain.RowRef{junk.Ref()}, nil)
		if blob, _ := c.Blob(pinned.Refs()[0].Commitment); &blob.Bytes()[0] != &pinned.Blobs()[0].Bytes()[0] {
			t.Error("it gives the junk row's copy")
		}
	}
}

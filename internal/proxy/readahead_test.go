package proxy

import (
	"iter"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

// Each listener takes blocks of 2,000 blobs until a whole run is read ahead, and then stops reading. See bug 13203.
func TestListenersThatDoNotReadHoldFewBlocksAhead(t *testing.T) {
	const listeners, blocks, blobs = 20, 70, 2000
	read := func(i int) (b archive.Block, _ error) {
		b.Proof.Blobs, b.Traces = make([]chain.Entry, blobs), make([]chain.Trace, i)
		return b, nil
	}
	var all readAhead
	var nexts []func() (archive.Block, error, bool)
	var stops []func()
	for range listeners {
		next, stop := iter.Pull2(all.blocks(blocks, read))
		nexts, stops = append(nexts, next), append(stops, stop)
		for range blocksAhead {
			next()
		}
	}
	if held := all.shared.Load(); held < sharedEntries-2*blobs || held > sharedEntries {
		t.Errorf("they hold %d entries, and may hold %d", held, sharedEntries)
	}
	for i := blocksAhead; i < blocks; i++ {
		if b, err, _ := nexts[listeners-1](); err != nil || len(b.Traces) != i {
			t.Fatalf("the listener that found no room gets block %d for %d: %v", len(b.Traces), i, err)
		}
	}
	for _, stop := range stops {
		stop()
	}
	if all.shared.Load() != 0 {
		t.Errorf("%d entries are still counted after the last listener", all.shared.Load())
	}
}

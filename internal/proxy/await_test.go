package proxy

import (
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
)

// A save takes longer than a block, and every block has a post that waits for the archive.
func TestAnArchiveKeepsUpWithPostsInEveryBlock(t *testing.T) {
	const interval = 200 * time.Millisecond
	run(t, func(w *world) {
		w.store.beforePut = func() { time.Sleep(150 * time.Millisecond) }
		p := w.start()
		var puts sync.WaitGroup
		for range 150 {
			puts.Go(func() { p.put(100) })
			time.Sleep(interval)
		}
		if tip, through := uint64(len(w.Blocks())), p.report().Through; through+15 < tip {
			w.t.Errorf("the chain is at %d, and the archive at %d", tip, through)
		}
		puts.Wait()
	}, func(p *chain.Params) { p.BlockInterval.Duration = interval })
}

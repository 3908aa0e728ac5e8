package node

import (
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/ahead"
	"github.com/barge-chain/barge/internal/storage/store"
)

// early shows other goroutines the certified headers above the tip, as an [api.Early].
type early struct {
	node    *node
	run     atomic.Pointer[ahead.Run]
	headers bell
	sought  atomic.Pointer[search] // the highest of late
}

// search is a height for which the replica has been asked.
type search struct {
	height uint64
	at     time.Time
}

func (e *early) Run() ahead.Run {
	if run := e.run.Load(); run != nil {
		return *run
	}
	return nil
}

// show is called on the loop, with each new header and after each turn.
func (e *early) show(run ahead.Run) {
	if len(run) > 0 || len(e.Run()) > 0 {
		e.run.Store(&run)
	}
}

func (e *early) NextHeader() <-chan struct{} { return e.headers.next() }

// Seek lets readers that wait for one height share a call.
func (e *early) Seek(height uint64) {
	if last := e.sought.Load(); e.node.role() == home.Validator || last != nil && height <= last.height && time.Since(last.at) < timing.IdleTick {
		return
	}
	e.sought.Store(&search{height, monotonic.Now()})
	e.offer(func() {
		e.node.replica.Early().Seek(height, timing.ReadPatience(e.node.home.Genesis.BlockInterval.Duration))
	})
}

func (e *early) Fetch(places ...store.Placement) <-chan chain.Blob {
	first := make(chan chain.Blob, 1)
	e.offer(func() {
		follower := e.node.replica.Early()
		follower.Fetch(places[0].Height, places[0].Index, func(blob chain.Blob) { first <- blob })
		for _, place := range places[1:] {
			follower.Fetch(place.Height, place.Index, nil)
		}
	})
	return first
}

// offer hands the loop a call with the rank of a post. If the loop is swamped it is dropped, and the read waits for its block.
func (e *early) offer(call func()) {
	select {
	case e.node.posts <- call:
	default:
	}
}

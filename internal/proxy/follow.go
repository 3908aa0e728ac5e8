package proxy

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/flow"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

const (
	// blocksAhead is how many of the archive's blocks a listener has read at once, and storedRun after how many it looks how far the archive is.
	blocksAhead, storedRun = 32, 4096
	// waitingEvery is how often a listener is told that no block has come.
	waitingEvery = 5 * time.Second
)

var errNewBranch = reply.Refuse(client.ErrUnavailable, "The operator has just given blocks up. Ask again.")

// follow yields the blocks from a height on, each the child of the one before, and ends with an error. It takes those that
// the archive has reached from stored, and the rest from a node's stream. It yields nil before it first waits, and now and then while it does.
func (b backend) follow(ctx context.Context, from uint64, stored func(context.Context, uint64) (archive.Block, error)) iter.Seq2[*archive.Block, error] {
	return func(yield func(*archive.Block, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var last *archive.Block
		give := func(block archive.Block, err error) bool {
			if err == nil && last != nil && block.Header().Parent != last.Hash() {
				err = errNewBranch
			}
			if err != nil {
				yield(nil, err)
				return false
			}
			last, from = &block, from+1
			return yield(last, nil)
		}
		for through := b.archive.Report().Through; from <= through; through = b.archive.Report().Through {
			first := from
			for block, err := range flow.Ahead(int(min(through-first+1, storedRun)), blocksAhead, func(i int) (archive.Block, error) { return stored(ctx, first+uint64(i)) }) {
				if err == nil {
					err = b.Vouch(ctx)
				}
				if !give(block, err) {
					return
				}
			}
		}
		live := b.liveBlocks(ctx, from)
		for tick, goesOn := time.Tick(waitingEvery), yield(nil, nil); goesOn; {
			select {
			case o := <-live:
				goesOn = give(o.value, o.err)
			case <-tick:
				goesOn = yield(nil, nil)
			case <-ctx.Done():
				goesOn = give(archive.Block{}, ctx.Err())
			}
		}
	}
}

// liveBlocks sends the nodes' blocks until ctx ends or they fail.
func (b backend) liveBlocks(ctx context.Context, from uint64) <-chan outcome[archive.Block] {
	blocks := make(chan outcome[archive.Block])
	go func() {
		for s, err := range b.client.Sections(ctx, b.namespace, from) {
			if errors.Is(err, client.ErrGivenUp) {
				err = errNewBranch
			} else if err != nil && ctx.Err() == nil {
				b.warn("a stream of blocks has failed", err)
				err = b.readFailure(from)
			}
			select {
			case blocks <- outcome[archive.Block]{archive.Block{Section: s}, err}:
				from++
			case <-ctx.Done():
				return
			}
		}
	}()
	return blocks
}

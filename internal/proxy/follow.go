package proxy

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

const (
	// storedRun is after how many blocks a listener looks how far the archive is.
	storedRun = 4096
	// waitingEvery is how often a listener is told that no block has come.
	waitingEvery = 5 * time.Second
)

var errNewBranch = reply.Refuse(client.ErrUnavailable, "The operator has just given blocks up. Ask again.")

// follow yields the blocks from a height on, each the child of the one before, and ends with an error. It takes the latest from the
// namespace's [feed], and the earlier ones from stored. It yields nil before it first waits, and now and then while it does.
func (b backend) follow(ctx context.Context, from uint64, stored func(context.Context, uint64) (archive.Block, error)) iter.Seq2[*archive.Block, error] {
	return func(yield func(*archive.Block, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var last *archive.Block
		give := func(block archive.Block, err error) bool {
			if err == nil {
				err = b.Vouch(ctx)
			}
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
		giveStored := func(through uint64) bool {
			first := from
			for block, err := range b.feeds[b.namespace].ahead.blocks(int(min(through-first+1, storedRun)), func(i int) (archive.Block, error) { return stored(ctx, first+uint64(i)) }) {
				if !give(block, err) {
					return false
				}
			}
			return true
		}
		for through := b.archive.Report().Through; from <= through; through = b.archive.Report().Through {
			if !giveStored(through) {
				return
			}
		}
		live, leave := b.joinFeed()
		defer leave()
		for tick, goesOn := time.Tick(waitingEvery), yield(nil, nil); goesOn; {
			state := live.look()
			switch block, found := state.at(from); {
			case errors.Is(state.failure, client.ErrGivenUp):
				goesOn = give(block, errNewBranch)
			case state.failure != nil:
				goesOn = give(block, b.readFailure(from))
			case from <= state.passed():
				goesOn = giveStored(state.passed())
			case found && b.client.IsOverruled(block.Certified): // The feed may not have noticed yet that it is given up.
				goesOn = giveStored(from)
			case found:
				goesOn = give(block, nil)
			case from <= b.archive.Stored().Through && b.watch.stalledFor() > 0: // Posts have saved later blocks, so this one is no news to wait for.
				if b.archive.Stored().Has(from) {
					goesOn = giveStored(from)
				} else {
					goesOn = give(block, b.readFailure(from))
				}
			default:
				select {
				case <-state.changed:
				case <-tick:
					goesOn = yield(nil, nil)
				case <-ctx.Done():
					goesOn = give(block, ctx.Err())
				}
			}
		}
	}
}

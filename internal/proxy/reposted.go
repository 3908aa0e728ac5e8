package proxy

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/connector"
)

// repostedBlocks is how many blocks after a frame's first piece its manifest is looked for.
const repostedBlocks = 256

// Reposted looks wherever the archive or any node says that a copy is, for as long as a read may take.
// It gives what it has by then, since a miss is never final.
func (b backend) Reposted(ctx context.Context, ns chain.Namespace, commitment chain.Hash) (receipts []chain.Receipt, _ error) {
	if b.client.Era() == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var mu sync.Mutex
	var tried sync.Map
	var searches sync.WaitGroup
	search := func(from uint64) {
		if _, isTried := tried.LoadOrStore(from, nil); isTried || from == 0 {
			return
		}
		if found := b.receiptsFrom(ctx, from, commitment); len(found) > 0 {
			mu.Lock()
			defer mu.Unlock()
			receipts = append(receipts, found...)
			if found[0].Commitment == commitment && found[0].Size < chain.MaxBlobSize { // Any copy of it will do.
				cancel()
			}
			time.AfterFunc(otherAfter, cancel) // A liar may have named a first piece that no manifest follows.
		}
	}
	searches.Go(func() { search(b.archive.HeightOf(ctx, commitment)) })
	for height := range b.client.ClaimedHeights(ctx, ns, commitment) {
		searches.Go(func() { search(height) })
	}
	searches.Wait()
	return receipts, nil
}

// receiptsFrom returns none unless the block at a height has a blob.
func (b backend) receiptsFrom(ctx context.Context, from uint64, commitment chain.Hash) (receipts []chain.Receipt) {
	tip, _ := b.watch.last()
	last := min(max(tip, b.archive.Report().Through), from+repostedBlocks)
	read := func(i int) (connector.Block, error) { return b.Block(ctx, b.namespace, from+uint64(i)) }
	for block, err := range connector.Ahead(b.host(), int(last+1-min(from, last+1)), read) {
		if err != nil {
			break
		}
		listed, _ := block.Receipts()
		i := slices.IndexFunc(listed, func(r chain.Receipt) bool { return r.Commitment == commitment })
		if i < 0 && block.Header().Height == from {
			break
		} else if i >= 0 && listed[i].Size < chain.MaxBlobSize {
			return listed[i : i+1] // It is no first piece of several, so no manifest is sought.
		}
		receipts = append(receipts, listed...)
	}
	return receipts
}

package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/flow"
)

// batch is blocks whose blobs are being stored or checked.
type batch struct {
	since  *news
	blocks []Block
	loads  []*load          // by block
	audits map[Range]*audit // by segment
	blobs  *flow.Group      // fails when the store does
}

// load is the blobs of one block in a batch.
type load struct {
	audit   *audit
	catalog catalog
	left    atomic.Int64 // how many are neither in the store nor in one of the packs

	mu       sync.Mutex
	packs    []*pack
	tables   []table              // of packs that the store had already
	replaced map[chain.Hash]*pack // those that were unreadable. The fault may not have been in the old copy, so the new one is read back.
}

func (l *load) note(k *pack, commitment chain.Hash, wasUnreadable bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.packs, k) {
		l.packs = append(l.packs, k)
	}
	if wasUnreadable {
		l.replaced[commitment] = k
	}
}

func (l *load) noteStored(t table) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tables = withTable(l.tables, t)
}

func (l *ledger) newBatch(ctx context.Context, window *flow.Window) *batch {
	return &batch{since: l.begin(), audits: map[Range]*audit{}, blobs: window.Group(ctx)}
}

// add takes a function like that of a [source].
func (b *batch) add(block Block, blob func(context.Context, *run, chain.Entry) error) {
	height := block.Header().Height
	if b.audits[segmentOf(height)] == nil {
		b.audits[segmentOf(height)] = &audit{packs: newShared[listing]()}
	}
	l := &load{audit: b.audits[segmentOf(height)], catalog: block.catalog, replaced: map[chain.Hash]*pack{}}
	b.blocks, b.loads = append(b.blocks, block), append(b.loads, l)
	l.left.Store(int64(len(block.Proof.Blobs)))
	for blobs := range client.Several(block.Proof.Blobs) {
		among := &run{load: l, height: height, blobs: blobs}
		for _, entry := range blobs {
			b.blobs.Go(entry.Size, func(ctx context.Context) error {
				err := blob(ctx, among, entry)
				if err == nil {
					l.left.Add(-1)
				} else if errors.Is(err, ErrLacks) {
					return nil
				}
				return err
			})
		}
	}
}

// store returns once the store has the batch's packs, and gives each block the tables of its own.
func (b *batch) store(ctx context.Context, a *Archive) error {
	if err := b.blobs.Wait(); err != nil {
		return err
	}
	var packs []*pack
	for _, l := range b.loads {
		packs = append(packs, l.packs...)
	}
	if err := a.packer.await(ctx, packs); err != nil {
		return err
	}
	reads := flow.NewWindow(reading).Group(ctx)
	for i, l := range b.loads {
		for _, k := range l.packs {
			l.tables = withTable(l.tables, k.table)
		}
		b.blocks[i].tables = l.tables
		for commitment, k := range l.replaced {
			reads.Go(typicalObject, func(ctx context.Context) error {
				look := &lookup{Archive: a, sought: commitment[:]}
				if look.in(ctx, k.catalog.of(look.sought)); !look.isFound {
					l.left.Add(1)
				}
				return look.failure
			})
		}
	}
	return reads.Wait()
}

// complete returns the heights, among those of the first so many blocks, whose sections and blobs the store has.
func (b *batch) complete(ns chain.Namespace, count int) (whole heights) {
	for i, block := range b.blocks[:count] {
		if height := block.Header().Height; block.ListsAll(ns) && b.loads[i].left.Load() == 0 {
			whole = whole.with(Range{height, height})
		}
	}
	return whole
}

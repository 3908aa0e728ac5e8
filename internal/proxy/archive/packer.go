package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/flow"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

const (
	// A pack is full at a size between these. That doubles after a quick put and halves after a slow one, so no put nears storeTimeout.
	// It stays below any size that the store has refused.
	smallestPack, firstPack, largestPack = 256 << 10, 1 << 20, 8 << 20
	quickPack, slowPack                  = 1500 * time.Millisecond, 4 * time.Second
	// longestOpen is after how long a pack is put although nobody waits for it.
	longestOpen = 5 * time.Second
)

// packer gathers the blobs of all workers and posts into packs. A pack is put when it is full, or when somebody needs one of its blobs in the store.
// While the store takes no more puts, the packer takes no more blobs, which bounds its memory.
type packer struct {
	shelf       *shelf
	window      *flow.Window
	fullAt      atomic.Int64
	largest     atomic.Int64  // that fullAt may become
	puts, bytes atomic.Int64  // of the packs that it has stored
	latest      fading[*pack] // by commitment. So a post and a worker do not both send the same bytes over a link that is already slow
	turn        chan struct{} // has a value while somebody uses the open packs
	open        map[uint64]*pack
	loose       map[chain.Hash]bool // see [Archive.KeepLoose]
}

func newPacker(s *shelf) *packer {
	p := &packer{shelf: s, window: flow.NewWindow(packing), turn: make(chan struct{}, 1), open: map[uint64]*pack{}, loose: map[chain.Hash]bool{}}
	p.fullAt.Store(firstPack)
	p.largest.Store(largestPack)
	return p
}

// pack is open, then on its way, and then done.
type pack struct {
	segment uint64 // its first height
	blobs   []packed
	size    int
	timer   *time.Timer
	isSent  atomic.Bool

	done    chan struct{} // The rest can be read once this is closed.
	err     error
	table   table
	catalog catalog
}

// holding returns a pack of the last seconds that has a blob and has not failed, or nil.
// A payload's piece may also be in the segment before its manifest's, where every reader looks.
func (p *packer) holding(blob packed, isPiece bool) *pack {
	k, segment := p.latest.get(blob.commitment), segmentOf(blob.height).From
	if k != nil && !(isClosed(k.done) && k.err != nil) && (k.segment == segment || isPiece && k.segment+segmentHeights == segment) {
		return k
	}
	return nil
}

// add returns the pack that has a blob, which is in the store only once [packer.await] has succeeded.
func (p *packer) add(ctx context.Context, blob packed, isPiece bool) (*pack, error) {
	if err := takeTurn(ctx, p.turn); err != nil {
		return nil, err
	}
	segment := segmentOf(blob.height).From
	k := p.holding(blob, isPiece)
	if k != nil {
		<-p.turn
		return k, nil
	}
	if k = p.open[segment]; k == nil {
		k = &pack{segment: segment, done: make(chan struct{})}
		k.timer = time.AfterFunc(longestOpen, func() { _ = p.flush(context.Background(), k) }) // It fails only with its context.
		p.open[segment] = k
	}
	k.blobs, k.size = append(k.blobs, blob), k.size+len(blob.data)
	p.latest.set(blob.commitment, k)
	if k.size >= int(p.fullAt.Load()) || len(k.blobs) == mostRows {
		p.send(k)
	} else {
		<-p.turn
	}
	return k, nil
}

// flush sends a pack that is still open.
func (p *packer) flush(ctx context.Context, k *pack) error {
	if k.isSent.Load() {
		return nil
	} else if err := takeTurn(ctx, p.turn); err != nil {
		return err
	}
	if k.isSent.Load() {
		<-p.turn
	} else {
		p.send(k)
	}
	return nil
}

// send needs the turn, and gives it back once the put has begun. Others wait for the pack too, so no caller's context ends that.
func (p *packer) send(k *pack) {
	delete(p.open, k.segment)
	k.timer.Stop()
	k.isSent.Store(true)
	go func() {
		defer close(k.done)
		put := p.window.Group(context.Background())
		put.Go(k.size, func(ctx context.Context) error { return p.put(ctx, k) })
		<-p.turn
		k.err = put.Wait()
	}()
}

func (p *packer) put(ctx context.Context, k *pack) error {
	// In the chain's order, a scan reads a pack from front to back, and a repair of all its blobs replaces it.
	slices.SortFunc(k.blobs, func(a, b packed) int { return cmp.Or(cmp.Compare(a.height, b.height), a.index-b.index) })
	blobs := k.blobs
	t, data := encodePack(k.segment, blobs)
	key, began := t.key(p.shelf.root), time.Now()
	k.blobs, k.table, k.catalog = nil, t, catalog{}
	k.catalog.add(key, t.rows())
	for _, b := range blobs {
		if p.loose[b.commitment] {
			if err := p.shelf.put(ctx, p.shelf.looseKey(b.commitment), b.data); err != nil {
				return err
			}
		}
	}
	err := p.shelf.put(ctx, key, data)
	if err == nil {
		p.puts.Add(1)
		p.bytes.Add(int64(len(data)))
	}
	isRefused := errors.Is(err, objects.ErrTooLarge)
	if isRefused {
		p.largest.Store(max(min(p.largest.Load(), int64(k.size)/2), smallestPack))
	}
	if took := time.Since(began); took > slowPack || isRefused {
		p.fullAt.Store(max(min(p.fullAt.Load(), int64(k.size))/2, smallestPack))
	} else if err == nil && took < quickPack {
		p.fullAt.Store(min(max(p.fullAt.Load(), 2*int64(k.size)), p.largest.Load()))
	}
	return err
}

// await returns nil once the store has some packs.
func (p *packer) await(ctx context.Context, packs []*pack) error {
	for _, k := range packs {
		if err := p.flush(ctx, k); err != nil {
			return err
		}
	}
	for _, k := range packs {
		select {
		case <-k.done:
			if k.err != nil {
				return k.err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// justStored returns the places of a blob in a pack of the last seconds.
func (p *packer) justStored(commitment chain.Hash) []place {
	if k := p.latest.get(commitment); k != nil && isClosed(k.done) && k.err == nil {
		return k.catalog.of(commitment[:])
	}
	return nil
}

// distrust is for a blob that the store was found to lack. A pack that has been put no longer counts as having it.
func (p *packer) distrust(commitment chain.Hash) {
	if k := p.latest.get(commitment); k != nil && isClosed(k.done) {
		p.latest.forget(commitment)
	}
}

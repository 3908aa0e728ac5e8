package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
)

var errExpired = fmt.Errorf("%w, and it has expired at the nodes", ErrLacks)

// filler brings blocks and blobs from the nodes to the store.
type filler struct {
	*Archive
	urgent <-chan struct{} // If not nil, it is closed when other work comes first.
}

func (f filler) mustYield() bool { return isClosed(f.urgent) }

func (f filler) follow(ctx context.Context) error {
	open := &draft{}
	defer func() {
		if ctx.Err() != nil && f.failed() == nil {
			f.saveLastSections(open.blocks)
		}
	}()
	return f.keep(ctx, source{
		blocks: func(ctx context.Context) iter.Seq2[Block, error] { return f.fromNodes(ctx, Range{}) },
		blob: func(ctx context.Context, among *run, blob chain.Entry) error {
			return f.fetchBlob(ctx, among, blob, false)
		},
		wanted: f.wanted,
		open:   open,
	})
}

// fromNodes yields the blocks of a range, and on to one with its own certificate. The zero range begins at the latest block, and has no end.
// Only a block with its own certificate ends a save. So if one that could comes without, the other nodes are asked for that.
func (f filler) fromNodes(ctx context.Context, r Range) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		var askedAt time.Time
		for s, err := range f.client.Sections(ctx, f.namespace, r.From) {
			if h := s.Header(); err == nil && s.IsIndirect() && (h.Height == r.To || h.Height == segmentOf(h.Height).To || time.Since(askedAt) >= saveAfter) {
				bounded, cancel := context.WithTimeout(ctx, f.patience()/2)
				if own, err := f.client.Certify(bounded, s.Certified); err == nil {
					s.Certified = own
				}
				cancel()
				askedAt = time.Now()
			}
			if !yield(Block{Section: s}, err) || err == nil && r.To > 0 && s.Header().Height >= r.To && !s.IsIndirect() {
				return
			}
		}
	}
}

// run is some blobs of one block that a node gives in one read. So a node's limit on reads bounds the bytes, and not the number of blobs.
type run struct {
	*load
	height uint64
	blobs  []chain.Entry
	begin  sync.Once
	done   chan struct{}
	found  map[chain.Hash][]byte
}

// read returns nil if a blob must be read alone.
func (r *run) read(ctx context.Context, f filler, commitment chain.Hash) []byte {
	if len(r.blobs) < 2 {
		return nil
	}
	r.begin.Do(func() {
		r.done = make(chan struct{})
		go func() {
			defer close(r.done)
			ctx, cancel := context.WithTimeout(ctx, f.patience()/2)
			defer cancel()
			r.found, _ = f.client.GetSeveral(ctx, r.height, r.blobs)
		}()
	})
	<-r.done
	return r.found[commitment]
}

// download returns a blob from the nodes.
func (f filler) download(ctx context.Context, among *run, commitment chain.Hash) ([]byte, error) {
	if data := among.read(ctx, f, commitment); data != nil {
		return data, nil
	}
	bounded, cancel := context.WithTimeout(ctx, f.patience())
	defer cancel()
	data, err := f.client.Get(bounded, commitment)
	if _, isElsewhere := errors.AsType[*client.ExpiredElsewhere](err); isElsewhere || errors.Is(err, client.ErrExpired) {
		return nil, errExpired
	} else if err != nil {
		return nil, ErrLacks
	}
	return data, nil
}

// fetchBlob brings a blob from the nodes into a pack.
func (f filler) fetchBlob(ctx context.Context, among *run, blob chain.Entry, wasUnreadable bool) error {
	data, err := f.download(ctx, among, blob.Commitment)
	if err != nil {
		return err
	}
	k, err := f.packer.add(ctx, packed{among.height, blob.Index, blob.Commitment, data}, false)
	if err == nil {
		among.note(k, blob.Commitment, wasUnreadable)
	}
	return err
}

// fetchGaps fills gaps from the nodes, oldest blocks first, since those expire first. A gap may begin before the window, so it
// starts where each node says that its blocks do, and at last from the gap's own start.
func (f filler) fetchGaps(ctx context.Context) {
	before, newGap := f.watchGaps()
	claims := f.askEdges(ctx)
	if len(claims) > 0 {
		if claims = f.fetchWindow(ctx, claims, 0); len(f.snapshot().Held.within(before)) > 0 {
			return // The next round begins with what this one has skipped.
		}
	}
	f.urgent = newGap // That can still be filled, and what is left has most likely expired.
	for turn := 1; turn < len(claims); turn++ {
		if claims.choice(turn) != claims.choice(turn-1) {
			claims = f.fetchWindow(ctx, claims, turn)
		}
	}
	for _, gap := range f.snapshot().gaps() {
		if f.mustYield() {
			return
		}
		_ = f.fetchRange(ctx, gap) // What fails stays a gap.
	}
	for _, node := range f.nodes {
		f.fetchIslands(ctx, node)
	}
	f.relink(ctx)
	if gaps := f.snapshot().gaps(); len(gaps) > 0 && ctx.Err() == nil {
		f.log.Warn("the archive has gaps that no node has filled so far", "gaps", len(gaps), "first", gaps[0], "last", gaps[len(gaps)-1])
	}
}

// fetchWindow fills the gaps above one choice of the window's edge, and returns the nodes' latest claims.
//
// The edge moves. If it overtakes an attempt, the next begins ahead of it by twice as much as it has moved meanwhile.
// So that lead doubles until a fill gets away. What it has skipped is a gap of its own for the next round.
func (f filler) fetchWindow(ctx context.Context, claims edges, turn int) edges {
	for from := claims.choice(turn); ctx.Err() == nil && !f.mustYield(); {
		gap, found := f.snapshot().gaps().firstFrom(from)
		if !found {
			break
		}
		if from = gap.To + 1; f.fetchRange(ctx, gap) == nil {
			continue
		}
		before := claims.choice(turn)
		if claims = f.askEdges(ctx); len(claims) == 0 {
			break
		}
		edge := max(before, claims.choice(turn))
		switch left := f.snapshot().gaps().within(heights{gap}); {
		case len(left) == 0 || edge > gap.To:
			from = max(from, edge)
		case edge > left[0].From && edge > before:
			from = edge + min(2*(edge-before), (gap.To-edge+1)/2)
		case f.split(ctx, left[len(left)-1]):
			from = gap.From
		}
	}
	return claims
}

// split is for a gap whose first segment fails. It tries later ones at doubling distances, and reports whether it has got one.
// The heights above that are then a gap of their own, which no failure below holds up.
func (f filler) split(ctx context.Context, gap Range) bool {
	for step := uint64(segmentHeights); segmentOf(gap.From+step).From <= gap.To && ctx.Err() == nil && !f.mustYield(); step *= 2 {
		probe := heights{segmentOf(gap.From + step)}.within(heights{gap})
		if f.fetchRange(ctx, probe[0]) == nil && len(f.snapshot().Held.within(probe)) > 0 {
			return true
		}
	}
	return false
}

// fetchIslands gets the first run of blocks that a node has inside each gap. An archive node that was away has
// such runs below the edge that it claims. A false word costs one attempt.
func (f filler) fetchIslands(ctx context.Context, node client.Node) {
	for from := everyHeight.From; !f.mustYield(); {
		gap, found := f.snapshot().gaps().firstFrom(from)
		if !found {
			return
		}
		bounded, cancel := context.WithTimeout(ctx, f.patience()/2)
		_, err := node.Block(bounded, gap.From)
		cancel()
		if refusal, ok := errors.AsType[*client.Problem](err); ok && refusal.NextHeight > gap.From {
			gap.From = refusal.NextHeight
		} else if err != nil && !ok {
			return
		} else { // It names no later block, and the gap's own start has been tried.
			gap.From = gap.To + 1
		}
		if from = max(gap.From, gap.To+1); gap.From <= gap.To {
			if _ = f.fetchRange(ctx, gap); len(f.snapshot().Held.within(heights{gap})) == 0 { // It fails at the run's end.
				return
			}
		}
	}
}

// fetchRange ends at the first blob that has expired. Such an answer takes far longer than a blob, so a fill that went on would never catch the edge up.
func (f filler) fetchRange(ctx context.Context, r Range) error {
	var isOvertaken atomic.Bool
	blocks := func(ctx context.Context) iter.Seq2[Block, error] {
		return func(yield func(Block, error) bool) {
			for block, err := range f.fromNodes(ctx, r) {
				if isOvertaken.Load() || !yield(block, err) || err != nil || f.mustYield() && !block.IsIndirect() {
					return
				}
			}
		}
	}
	blob := func(ctx context.Context, among *run, blob chain.Entry) error {
		_, stored := f.checkBlob(ctx, among, blob.Commitment)
		if stored == nil {
			return nil
		} else if isOvertaken.Load() {
			return ErrLacks
		}
		f.packer.distrust(blob.Commitment)
		err := f.fetchBlob(ctx, among, blob, errors.Is(stored, errUnreadable))
		if errors.Is(err, errExpired) {
			isOvertaken.Store(true)
		}
		return err
	}
	if err := f.keep(ctx, source{blocks: blocks, blob: blob}); err != nil || !isOvertaken.Load() {
		return err
	}
	return errExpired
}

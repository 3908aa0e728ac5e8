package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// mostAhead is how many reads [Client.Follow] has under way or waiting for its caller. Each is at most a blob's size, so they take 8 MiB.
const mostAhead = 64

// Follow yields a namespace's blobs in chain order, starting as [Client.Blocks]
// does. It checks every header on the way, so no node can hide a blob from it.
// A payload comes as its masked pieces and its manifest: [Client.RecordsFromHeight] joins them. An opening is left out.
// It reads up to 8 MiB ahead, and checks that a blob's block is still the chain's when it yields it.
func (c *Client) Follow(ctx context.Context, ns chain.Namespace, from uint64) iter.Seq2[Blob, error] {
	return c.follow(ctx, c.pagedSections(ns, from), nil)
}

// blockSource begins a stream of blocks.
type blockSource func(context.Context) iter.Seq2[Section, error]

func pagedViewOf(ns chain.Namespace) view { return view{brief: true, namespace: ns, paged: true} }

func (c *Client) pagedSections(ns chain.Namespace, from uint64) blockSource {
	return func(ctx context.Context) iter.Seq2[Section, error] { return c.sections(ctx, pagedViewOf(ns), from) }
}

// follow yields every blob as it is, unless wanted is given. It then yields only those blobs, and for a manifest its payload.
func (c *Client) follow(ctx context.Context, blocks blockSource, wanted func(chain.Entry) bool) iter.Seq2[Blob, error] {
	return func(yield func(Blob, error) bool) {
		ctx, cancel := context.WithCancel(context.WithValue(ctx, streamKey{}, true))
		defer cancel()
		f := &following{Client: c, wanted: wanted, runs: make(chan *run, mostAhead+1), taken: make(chan *run, mostAhead), lost: make([]time.Duration, len(c.nodes))}
		go f.readAhead(ctx, blocks(ctx))
		for r := range f.runs {
			<-r.done
			for _, blob := range r.blobs {
				if err := c.stillCurrent(ctx, r.block); err != nil {
					yield(Blob{}, err)
					return
				} else if !yield(blob, nil) {
					return
				}
			}
			if r.err != nil {
				yield(Blob{}, r.err)
				return
			}
			r.blobs = nil
			f.taken <- r
		}
	}
}

// stillCurrent is for a blob that was read some time ago. The caller may have taken long over those before it.
func (c *Client) stillCurrent(ctx context.Context, block chain.Certified) error {
	if ctx.Err() == nil && c.isCurrent(block) {
		return nil
	}
	_, err := askUnlessGivenUp(ctx, c, block, func(ctx context.Context, n Node) (struct{}, error) {
		return struct{}{}, errors.Join(ctx.Err(), c.requireCurrent(ctx, n, block))
	})
	return err
}

// following is one call of [Client.Follow].
type following struct {
	*Client
	wanted func(chain.Entry) bool
	runs   chan *run // that have begun, in order; the last has an error
	taken  chan *run // that the caller has had

	mu   sync.Mutex
	lost []time.Duration // by node
}

// run is one read: a large blob, some small ones of a block, or a payload. Its error comes after its blobs.
type run struct {
	block  chain.Certified
	done   chan struct{} // is closed once the rest is set
	blobs  []Blob
	err    error
	took   time.Duration
	weight int // how much of the window it takes
}

// readAhead keeps a window of runs under way, across the ends of blocks.
func (f *following) readAhead(ctx context.Context, blocks iter.Seq2[Section, error]) {
	last := &run{done: make(chan struct{})}
	defer func() { close(last.done); f.runs <- last }()
	w, running := window(1), 0
	var recent []Section
	for block, err := range blocks {
		if last.err = err; err != nil {
			return
		}
		if f.wanted != nil {
			recent = append(recent[max(0, len(recent)+1-recentBlocks):], block)
		}
		for entries := range f.runsOf(block) {
			for running >= int(w) {
				select {
				case r := <-f.taken:
					running -= r.weight
					w.adjust(r.took, mostAhead)
				case <-ctx.Done():
					last.err = ctx.Err()
					return
				}
			}
			r := &run{block: block.Certified, done: make(chan struct{}), weight: 1}
			if f.wanted != nil && entries[0].Manifest {
				r.weight += entries[0].Size / manifestBytesPerRead
				go f.readPayload(ctx, r, entries[0], recent)
			} else {
				go f.read(ctx, r, entries)
			}
			running += r.weight
			f.runs <- r
		}
	}
}

// runsOf cuts what is wanted of a block into runs. A manifest whose payload is read has its own.
func (f *following) runsOf(block Section) iter.Seq[[]chain.Entry] {
	if f.wanted == nil {
		return Several(slices.DeleteFunc(slices.Clone(block.Proof.Blobs), chain.Entry.IsOpening))
	}
	rest := slices.DeleteFunc(slices.Clone(block.Proof.Blobs), func(e chain.Entry) bool { return !f.wanted(e) })
	var runs [][]chain.Entry
	for len(rest) > 0 {
		end := slices.IndexFunc(rest, func(e chain.Entry) bool { return e.Manifest })
		if end < 0 {
			end = len(rest)
		}
		end = max(end, 1)
		runs, rest = slices.AppendSeq(runs, Several(rest[:end])), rest[end:]
	}
	return slices.Values(runs)
}

// read gets the blobs one by one if a node refuses to give them together. That also finds out which of them is refused, and by all.
func (f *following) read(ctx context.Context, r *run, entries []chain.Entry) {
	began := time.Now()
	defer func() { r.took = time.Since(began); close(r.done) }()
	var found map[chain.Hash][]byte
	if len(entries) > 1 {
		r.err = f.timed(r.block, func() (err error) { found, err = f.several(ctx, r.block, entries); return err })
	}
	isGiven := map[chain.Hash]bool{}
	for _, receipt := range f.genesis.ReceiptsOf(r.block.Header(), entries...) {
		blob := Blob{receipt, found[receipt.Commitment]}
		if isGiven[receipt.Commitment] { // The caller may change each blob's bytes.
			blob.Data = slices.Clone(blob.Data)
		}
		isGiven[receipt.Commitment] = true
		if blob.Data == nil && r.err == nil {
			r.err = f.timed(r.block, func() (err error) { blob, err = f.blob(ctx, r.block, receipt); return err })
		}
		if r.err != nil {
			return
		}
		r.blobs = append(r.blobs, blob)
	}
}

// several returns nil if a node refuses.
func (f *following) several(ctx context.Context, block chain.Certified, entries []chain.Entry) (map[chain.Hash][]byte, error) {
	return askUnlessGivenUp(ctx, f.Client, block, func(ctx context.Context, n Node) (map[chain.Hash][]byte, error) {
		if err := f.checkKept(ctx, n, block); err != nil {
			return nil, err
		}
		found, err := n.several(ctx, block.Header().Height, entries)
		if _, isRefusal := errors.AsType[*Problem](err); isRefusal && !errors.Is(err, ErrOverloaded) {
			return nil, nil
		}
		return found, err
	})
}

// readsPerBlock is how many reads in a row a follower must get through in a block interval, to gain on a full chain. Larger blocks widen its window.
const readsPerBlock = 12

// timed makes a read, and stays with its node, while the follower is behind, only if that is fast enough. Otherwise it turns to the node at which
// it has lost the least time. So a node that is slow, by whatever margin, gets no more of a follower's time than any other.
func (f *following) timed(block chain.Certified, read func() error) error {
	began, node := time.Now(), f.preferred.Load()
	err := read()
	took, enough := time.Since(began), f.genesis.BlockInterval.Duration/time.Duration(min(2*f.genesis.CharterInForce().MaxBlobs, readsPerBlock))
	if err == nil && took > enough && f.calendar.at(began).Sub(block.Header().Time) > f.hedgeAfter {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.lost[node] += took
		f.preferred.CompareAndSwap(node, int32(slices.Index(f.lost, slices.Min(f.lost))))
	}
	return err
}

package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/lab/traffic"
)

// watch notes each block that a node commits, through its restarts.
// It begins at a height, or with zero at whichever comes next.
func (r *run) watch(ctx context.Context, node *local, next uint64) {
	committed := node.Node
	committed.AllowStale = true // It times the commits of nodes that are cut off or catching up too.
	for ok := true; ok; ok = sleep(ctx, retryPause) {
		for block, err := range committed.Events(ctx, next, "") {
			if err != nil {
				break
			}
			if next != 0 && block.Height != next {
				r.failf("%s announced block %d after block %d", node.log.Name, block.Height, next-1)
			}
			next = block.Height + 1
			node.log.Commits = append(node.log.Commits, Event{At: r.now(), Height: block.Height, Hash: idOf(block.Hash)})
			if err := r.ledger.add(block); err != nil {
				r.failf("at %s, %v", node.log.Name, err)
			}
		}
	}
}

// ledger is the chain as this host's nodes have shown it during the run.
type ledger struct {
	genesis *chain.Genesis

	mu      sync.Mutex
	blocks  map[uint64]client.Block
	tip     uint64
	blobs   []stored // in chain order
	placed  map[chain.BlobRef]chain.Time
	numbers map[chain.Namespace]uint64 // of the last records, in the blocks that have come without a gap
}

// stored is a committed blob or payload, and until when it must be served.
type stored struct {
	commitment  chain.Hash
	expires     chain.Time
	height      uint64
	index, size int    // known only for what the ledger lists
	data        []byte // known only for what this host has posted
	// Either of these makes it no read of a blob by its commitment.
	isPayload, byPlace bool
	// So does a number, by which a record is read.
	namespace chain.Namespace
	number    uint64
}

// add takes a block from any node, and returns an error if it contradicts what is known.
func (l *ledger) add(b client.Block) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if known, ok := l.blocks[b.Height]; ok {
		if known.Hash != b.Hash || !slices.Equal(known.Blobs, b.Blobs) {
			return fmt.Errorf("block %d is not the one that another node showed", b.Height)
		}
		return nil
	}
	b.Heard, b.Certificate = nil, client.Certificate{Round: b.Certificate.Round}
	l.blocks[b.Height] = b
	if b.Height < l.tip {
		return nil // From before the run, shown by a node that is catching up.
	}
	if b.Height != l.tip+1 || l.numbers == nil {
		l.numbers = map[chain.Namespace]uint64{}
	}
	l.tip = b.Height
	if parent, ok := l.blocks[b.Height-1]; ok && parent.Hash != b.ParentHash {
		return fmt.Errorf("block %d does not follow block %d", b.Height, parent.Height)
	}
	for _, blob := range b.Blobs {
		if at, ok := l.placed[blob.BlobRef]; ok && b.Time.Sub(at) < l.genesis.RetryWindow() {
			return fmt.Errorf("block %d gives %s a second slot", b.Height, blob.Commitment)
		}
		if last, ok := l.numbers[blob.Namespace]; blob.IsRecord() && ok && blob.Number != last+1 {
			return fmt.Errorf("block %d has record %d of %s after record %d", b.Height, blob.Number, blob.Namespace, last)
		} else if blob.IsRecord() {
			l.numbers[blob.Namespace] = blob.Number
		}
		l.placed[blob.BlobRef] = b.Time
		l.blobs = append(l.blobs, stored{
			commitment: blob.Commitment, expires: b.Time.Add(l.genesis.Retention.Duration), height: b.Height, index: blob.Index, size: blob.Size,
		})
	}
	return nil
}

func (l *ledger) last() client.Block {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blocks[l.tip]
}

func (l *ledger) at(height uint64) client.Block {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blocks[height]
}

// expiringAfter returns the blobs that must be served for some time yet. The caller holds the lock.
func (l *ledger) expiringAfter(d time.Duration) []stored {
	limit := chain.TimeOf(time.Now().Add(d))
	return l.blobs[sort.Search(len(l.blobs), func(i int) bool { return l.blobs[i].expires > limit }):]
}

// liveFrom returns the first blob from a place in the chain's order on that is not about to expire, and its place. Past the last it begins again.
func (l *ledger) liveFrom(place int) (stored, int, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	oldest := len(l.blobs) - len(l.expiringAfter(time.Second))
	if place < oldest || place >= len(l.blobs) {
		place = oldest
	}
	if place == len(l.blobs) {
		return stored{}, 0, false
	}
	return l.blobs[place], place, true
}

// pick has a reader choose among the blobs that are not about to expire.
func (l *ledger) pick(reader *traffic.Reader) (stored, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	live, recent := l.expiringAfter(time.Second), l.expiringAfter(l.genesis.Retention.Duration-traffic.HotWindow)
	if len(live) == 0 {
		return stored{}, false
	}
	return live[reader.Pick(min(len(recent), len(live)), len(live))], true
}

func (l *ledger) summary(start chain.Time) (blocks []Block) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, height := range slices.Sorted(maps.Keys(l.blocks)) {
		b := l.blocks[height]
		block := Block{
			Height: height, Time: secondsOf(b.Time.Sub(start)), Slot: secondsOf(b.Slot.Sub(start)),
			Proposer: b.Proposer, Round: b.Certificate.Round, Blobs: len(b.Blobs),
		}
		for _, blob := range b.Blobs {
			block.Bytes += blob.Size
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// nextHeight returns the first height that a post can get from now on, or zero if a node cannot say.
func nextHeight(ctx context.Context, node *local) uint64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if status, err := node.Status(ctx); err == nil && status.State == client.Live {
		return status.Height + 1
	}
	return 0
}

// obtain reports whether the ledger has a block, once it has asked the nodes for one that no stream has brought.
func (r *run) obtain(ctx context.Context, height uint64) bool {
	for _, node := range r.nodes {
		if r.ledger.at(height).Height == height {
			break
		}
		if block, err := node.Block(ctx, height); err == nil {
			if err := r.ledger.add(block); err != nil {
				r.failf("at %s, %v", node.log.Name, err)
			}
		}
	}
	return r.ledger.at(height).Height == height
}

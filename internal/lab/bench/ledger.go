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
func (r *run) watch(ctx context.Context, node *local) {
	var next uint64 // zero asks for whichever comes next
	for ok := true; ok; ok = sleep(ctx, retryPause) {
		for block, err := range node.Events(ctx, next, "") {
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

	mu     sync.Mutex
	blocks map[uint64]client.Block
	tip    uint64
	blobs  []stored // in chain order
	placed map[chain.BlobRef]chain.Time
}

// stored is a committed blob, and until when it must be served.
type stored struct {
	commitment chain.Hash
	expires    chain.Time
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
	l.tip = b.Height
	if parent, ok := l.blocks[b.Height-1]; ok && parent.Hash != b.ParentHash {
		return fmt.Errorf("block %d does not follow block %d", b.Height, parent.Height)
	}
	for _, blob := range b.Blobs {
		if at, ok := l.placed[blob.BlobRef]; ok && b.Time.Sub(at) < l.genesis.RetryWindow() {
			return fmt.Errorf("block %d gives %s a second slot", b.Height, blob.Commitment)
		}
		l.placed[blob.BlobRef] = b.Time
		l.blobs = append(l.blobs, stored{blob.Commitment, b.Time.Add(l.genesis.Retention.Duration)})
	}
	return nil
}

func (l *ledger) last() client.Block {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blocks[l.tip]
}

func (l *ledger) confirms(r chain.Receipt) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.blocks[r.Height]
	return b.Hash == r.BlockHash && slices.Contains(b.Blobs, client.Entry{Index: r.Index, BlobRef: r.BlobRef})
}

// pick has a reader choose among the blobs that are not about to expire.
func (l *ledger) pick(reader *traffic.Reader) (stored, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	expiringAfter := func(d time.Duration) []stored {
		limit := chain.TimeOf(time.Now().Add(d))
		return l.blobs[sort.Search(len(l.blobs), func(i int) bool { return l.blobs[i].expires > limit }):]
	}
	live, recent := expiringAfter(time.Second), expiringAfter(l.genesis.Retention.Duration-traffic.HotWindow)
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

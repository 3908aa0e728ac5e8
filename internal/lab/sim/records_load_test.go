package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/audit"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

var (
	streamSeconds = flag.Int("stream-seconds", 4, "for how long TestAStreamKeepsUpWithUnorderedPosts appends")
	streamScale   = flag.Int("stream-scale", 16, "by what it divides Harbor's links, blocks and records in flight")
)

// sequencer keeps so many posts in flight at some nodes, in turn. In an ordered namespace they are records.
type sequencer struct {
	*clients
	entries   []*node
	isOrdered bool
	size      int // of each; one that is larger than a blob is a payload
	epoch     chain.Epoch
	sent      uint64
	waits     []time.Duration
	waiting   int
	until     time.Duration
}

// submit posts some blobs until they are saved.
func (s *sequencer) submit(n *node, r pool.Request, then func(chain.Receipt)) {
	w := s.world
	w.meter.posted(r.Blobs)
	n.process.do(func() {
		n.process.replica.Submit(r, func(receipts []chain.Receipt, err error) {
			if err != nil {
				w.note("post refused", "%v", err)
				w.after(100*time.Millisecond, func() { s.submit(n, r, then) })
			} else if then != nil {
				w.after(0, func() { then(receipts[0]) })
			}
		})
	})
}

func (s *sequencer) open() {
	if s.isOrdered {
		s.submit(s.entries[0], pool.Request{Namespace: logNamespace, Blobs: []chain.Blob{chain.NewOpening(0, 0, chain.Hash{1})}}, func(r chain.Receipt) { s.epoch = r.Epoch })
		s.world.until("the epoch is open", func() bool { return s.epoch > 0 })
	}
}

// append sends one post, and another whenever that is saved.
func (s *sequencer) append() {
	w, entry := s.world, s.entries[s.sent%uint64(len(s.entries))]
	blobs, began := s.randomBlobs(max(1, s.size/chain.MaxBlobSize), min(s.size, chain.MaxBlobSize)), w.now
	if len(blobs) > 1 {
		payload := chain.MaskPayload(blobs)
		for i := 0; i < len(blobs) && s.isOrdered; i++ {
			payload.Pieces[i] = payload.Pieces[i].AsPiece()
		}
		for some := range slices.Chunk(payload.Pieces, 4) {
			s.submit(entry, pool.Request{Namespace: logNamespace, Blobs: some, Pieces: true}, nil)
		}
		blobs = []chain.Blob{payload.ManifestIn(logNamespace).Blob()}
	}
	if s.sent, s.waiting = s.sent+1, s.waiting+1; s.isOrdered {
		blobs[0] = blobs[0].AsRecord(s.epoch, s.sent)
	}
	s.submit(entry, pool.Request{Namespace: logNamespace, Blobs: blobs}, func(chain.Receipt) {
		if s.waits, s.waiting = append(s.waits, w.now-began), s.waiting-1; w.now < s.until {
			s.append()
		}
	})
}

// A closed loop's rate is its window over its wait, so this compares both. The targets are for the benchmark to judge.
func TestAStreamKeepsUpWithUnorderedPosts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, c := range []struct{ size, inFlight, entries int }{{1 << 20, 64, 1}, {chain.MaxBlobSize, 128, 1}, {chain.MaxBlobSize, 128, 3}, {2000, 512, 3}} {
		t.Run(fmt.Sprintf("%d bytes at %d nodes", c.size, c.entries), func(t *testing.T) {
			t.Parallel()
			var rates []float64
			for _, isOrdered := range []bool{false, true} {
				s := onLimitedMachines(10, 3)
				s.seed, s.version, s.pace, s.retention = *harborSeed, chain.CurrentVersion, chain.Eager, 20*time.Second
				s.maxBlobs, s.blockBytes, s.bandwidth = 4096 / *streamScale, 64<<20 / *streamScale, 125_000_000 / *streamScale
				s.registered = []chain.Registration{{Name: logNamespace, Share: 400 * chain.BlobPerSecond / chain.Rate(*streamScale)}}
				for i := range s.followers {
					s.registered[0].Writers = append(s.registered[0].Writers, chaintest.Key(s.nameOf(len(s.powers)+i)).Public())
				}
				s.records.isOrdered = isOrdered
				stage(t, s, func(w *world) {
					q := &sequencer{clients: w.clients, entries: w.nodes[len(w.powers):][:c.entries], isOrdered: isOrdered, size: c.size}
					q.quiet = true
					w.inFiveRegions()
					for _, n := range w.nodes {
						n.skew, n.core.slowness = 0, 0.25
					}
					w.run(6 * time.Second)
					q.open()
					began, length := w.now, time.Duration(*streamSeconds)*time.Second
					q.until = began + length
					for range c.inFlight / *streamScale {
						q.append()
					}
					w.until("all posts are saved", func() bool { return q.waiting == 0 })
					var waited time.Duration
					for _, wait := range q.waits {
						waited += wait
					}
					rates = append(rates, float64(c.size*c.inFlight / *streamScale)*float64(len(q.waits))/waited.Seconds()/1e6)
					t.Logf("ordered %t: %.2f MB/s in the loop, %.2f MB/s overall, %v; %d refused", isOrdered, rates[len(rates)-1],
						float64(c.size*len(q.waits))/(w.now-began).Seconds()/1e6, figuresOf(q.waits), w.coverage["post refused"])
					w.witness.audit = audit.New(w.chain.Genesis) // It has not been shown these posts.
				})
			}
			if rates[1] < 0.7*rates[0] {
				t.Errorf("records get %.2f MB/s, and unordered posts %.2f", rates[1], rates[0])
			}
		})
	}
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// randomBlobs returns new blobs of one size.
func (c *clients) randomBlobs(count, size int) (blobs []chain.Blob) {
	for range count {
		blobs = append(blobs, chaintest.Blob(c.bytes(size)))
	}
	return blobs
}

// The follower's first gateways swallow what it hands them. Only the first payloads wait for that to show.
func TestAGatewayThatWithholdsPiecesDelaysThemByFourBlocksAndIsReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for liars := 1; liars <= 2; liars++ {
		s := plain(1, 10, 1)
		s.load, s.maxBlobs = 0.001, 60
		for id := range liars {
			s.liars[id] = []string{"swallowed posts"}
		}
		stage(t, s, func(w *world) {
			c, follower := w.clients, w.nodes[10]
			c.quiet = true
			follower.preferFirst(liars)
			w.run(5500 * time.Millisecond)
			var waits []time.Duration
			for range 8 {
				began, p := w.now, &post{namespace: "large", blobs: c.randomBlobs(3, 100), pieces: true}
				c.sendTo(follower, p)
				w.until("the pieces are saved", func() bool { return p.saved })
				waits = append(waits, w.now-began)
			}
			t.Logf("with %d liars: %v", liars, waits)
			within(t, "the longest wait", slices.Max(waits), 3*w.interval, healthyWait+4*w.interval)
			within(t, "the longest wait once each liar has shown itself", slices.Max(waits[liars:]), 0, healthyWait)
		}, "lie: swallowed posts")
	}
}

// sendsNoBlob is a liar's script.
func sendsNoBlob(_ *liar, m wire.Message) wire.Message {
	if is[*wire.Blob](m) {
		return nil
	}
	return m
}

// Small posts keep the blocks a fifth of a second apart. One gateway swallows its pieces, or offers them and sends no bytes.
func TestAGatewayDelaysPiecesByFourBlocksHoweverQuickThoseAre(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	mostBlocks := func(tactics []string) (most uint64) {
		s := onAWideChain(1, 10, 1)
		if s.latency = 40 * time.Millisecond; tactics != nil {
			s.liars[0] = tactics
		}
		stage(t, s, func(w *world) {
			c, follower := w.clients, w.nodes[10]
			c.quiet = true
			heldUp := 0 // pieces
			if follower.preferFirst(1); len(tactics) > 0 {
				w.meter.onFrame = func(_, to *node, f *frame) {
					if m, ok := f.message.(*wire.Post); ok && to.liar != nil && m.Blobs[0].Size() == chain.MaxBlobSize {
						heldUp += len(m.Blobs)
					}
				}
			} else if tactics != nil {
				w.nodes[0].liar.script = func(l *liar, m wire.Message) wire.Message {
					if m, ok := m.(*wire.Blob); ok && m.Blob.Size() == chain.MaxBlobSize {
						heldUp++
					}
					return sendsNoBlob(l, m)
				}
			}
			w.run(5 * time.Second)
			c.smallPosts(time.Minute)
			for range 6 {
				w.run(c.between(time.Second, 2*time.Second))
				began := w.witness.height
				p := &post{namespace: "large", blobs: c.randomBlobs(2, chain.MaxBlobSize), pieces: true, then: func(_ *process, r chain.Receipt) { most = max(most, r.Height-began) }}
				c.sendTo(follower, p)
				w.until("the pieces are saved", func() bool { return p.saved })
			}
			if tactics != nil && heldUp == 0 {
				t.Errorf("with the tactics %v the liar has held up no piece", tactics)
			}
		})
		return most
	}
	honest := mostBlocks(nil)
	for tactic, tactics := range map[string][]string{"swallowed posts": {"swallowed posts"}, "withheld pieces": {}} {
		most := mostBlocks(tactics)
		if t.Logf("%s: %d blocks in place of %d", tactic, most, honest); most > honest+4 {
			t.Fail()
		}
	}
}

// onAWideChain returns five regions with links of 100 Mbit/s, whose blocks may hold 32 MiB. That is far more than those carry.
func onAWideChain(seed uint64, validators, followers int) scenario {
	s := onLimitedMachines(validators, followers)
	s.seed, s.pace, s.maxBlobs, s.retention = seed, chain.Eager, 256, 40*time.Second
	return s
}

// smallPosts sends ten a second to any follower, for some time.
func (c *clients) smallPosts(length time.Duration) (waits *[]time.Duration) {
	w := c.world
	waits = new([]time.Duration)
	for at := time.Duration(0); at < length; at += 100 * time.Millisecond {
		w.after(at, func() {
			began := w.now
			c.sendTo(oneOf(c.dice, w.nodes[len(w.powers):]...), &post{namespace: "small", blobs: c.randomBlobs(1, 2000), then: func(*process, chain.Receipt) {
				*waits = append(*waits, w.now-began)
			}})
		})
	}
	return waits
}

// The batch takes 0.7 s to cross a link, which is longer than a turn has while small posts keep the heights quick.
func TestABatchIsSavedThoughItTravelsForLongerThanATurnLasts(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, latency := range []time.Duration{time.Millisecond, 60 * time.Millisecond} {
		for _, busy := range []time.Duration{0, 12 * time.Second} {
			s := onAWideChain(1, 10, 2)
			s.latency = latency
			stage(t, s, func(w *world) {
				c := w.clients
				c.quiet = true
				w.run(3 * time.Second)
				c.smallPosts(busy)
				w.run(time.Second)
				began, p := w.now, &post{namespace: "large", blobs: c.randomBlobs(64, chain.MaxBlobSize)}
				c.sendTo(w.nodes[0], p)
				w.until("the batch is saved", func() bool { return p.saved })
				within(t, fmt.Sprintf("its wait with a latency of %v and small posts for %v", latency, busy), w.now-began, 0, 8*time.Second)
			})
		}
	}
}

// Three of ten validators ask for the pieces that they are given, and then seal without them.
func TestProposersThatHoardPiecesOnlyDelayAPayload(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := onAWideChain(1, 10, 2)
	for id := range 3 {
		s.liars[id] = []string{"hoarded blobs"}
	}
	stage(t, s, func(w *world) {
		c, entry := w.clients, w.nodes[10]
		c.quiet = true
		w.run(3 * time.Second)
		c.smallPosts(time.Minute)
		for i := 0; i < 8 || i < 40 && w.coverage["lie: hoarded blobs"] < 16; i++ {
			began, payload := w.now, chain.MaskPayload(c.randomBlobs(8, chain.MaxBlobSize))
			var last uint64
			var manifest chain.Receipt
			for pieces := range slices.Chunk(payload.Pieces, 4) {
				c.sendTo(entry, &post{namespace: "large", blobs: pieces, pieces: true, then: func(_ *process, r chain.Receipt) { last = max(last, r.Height) }})
			}
			c.sendTo(entry, &post{namespace: "large", blobs: []chain.Blob{payload.ManifestIn("large").Blob()}, then: func(_ *process, r chain.Receipt) { manifest = r }})
			w.until("the manifest is saved", func() bool { return manifest.Height != 0 })
			if within(t, "a payload's wait", w.now-began, 0, 6*time.Second); manifest.Height != last {
				t.Errorf("its last piece is in block %d, and its manifest in %d", last, manifest.Height)
			}
		}
	}, "lie: hoarded blobs")
}

// Three of ten validators give each turn more than it holds, claim that it is old, and send none of it.
func TestGiftsWithoutBytesOnlyDelayPieces(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := onAWideChain(1, 10, 1)
	for id := range 3 {
		s.liars[7+id] = []string{}
	}
	stage(t, s, func(w *world) {
		for _, n := range w.nodes[7:10] {
			n.liar.script = sendsNoBlob
		}
		c, given := w.clients, uint64(0)
		c.quiet = true
		w.run(3 * time.Second)
		c.smallPosts(time.Minute)
		w.every(c.dice, 10*time.Millisecond, func() bool {
			for ; given < w.witness.height+4; given++ {
				for _, n := range w.nodes[7:10] {
					m := &wire.Offer{Height: given + 1}
					for range 4 {
						refs := make([]chain.BlobRef, 8)
						for i := range refs {
							refs[i] = chain.BlobRef{Namespace: "junk", Commitment: chain.Sum(c.bytes(16)), Size: chain.MaxBlobSize}
						}
						m.Posts = append(m.Posts, wire.Offered{Signed: n.liar.author(refs...), Waited: time.Hour, Pushes: true})
					}
					n.liar.broadcast(m)
				}
			}
			return true
		})
		w.run(time.Second)
		for range 4 {
			began, p := w.now, &post{namespace: "large", blobs: c.randomBlobs(4, chain.MaxBlobSize), pieces: true}
			c.sendTo(w.nodes[0], p)
			w.until("the pieces are saved", func() bool { return p.saved })
			within(t, "their wait", w.now-began, 0, 2*time.Second)
		}
	})
}

// The batch needs a whole block, and a rollup has posts within its share in each.
func TestABatchBeyondItsShareGetsItsTurnOnAWideChain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, hasShares := range []bool{false, true} {
		s := onAWideChain(1, 7, 1)
		if s.latency = 80 * time.Millisecond; hasShares {
			s.registered = []chain.Registration{{Name: "small", Writers: []chain.PublicKey{chaintest.Key("f000").Public()}, Share: 200 * chain.BlobPerSecond}}
		}
		stage(t, s, func(w *world) {
			c := w.clients
			c.quiet = true
			w.run(3 * time.Second)
			c.smallPosts(2 * time.Minute)
			for range 5 {
				w.run(c.between(time.Second, 2*time.Second))
				began, p := w.now, &post{namespace: "large", blobs: c.randomBlobs(w.maxBlobs, 200)}
				c.sendTo(w.nodes[7], p)
				w.until("the batch is saved", func() bool { return p.saved })
				within(t, fmt.Sprint("its wait with shares ", hasShares), w.now-began, 0, 8*time.Second)
				began, p = w.now, &post{namespace: "large", blobs: c.randomBlobs(w.maxBlobs, 4200)}
				c.sendTo(w.nodes[7], p)
				w.until("the batch of over 1 MiB is saved", func() bool { return p.saved })
				within(t, fmt.Sprint("that of over 1 MiB with shares ", hasShares), w.now-began, 0, 8*time.Second)
			}
		})
	}
}

// The seeds that have large blocks are played again with the least max_blobs at which posts ride in their offers and turns seal at once.
func TestSeedsOnAWideChain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var wide []scenario
	for seed := nthSeed(0); uint64(len(wide)) < 2+*seedCount/400; seed++ {
		if s := draw(seed % timings); s.maxBlobs > 6 && len(s.powers) < 14 {
			s.load, s.bandwidth = s.load*float64(s.maxBlobs)/256, s.bandwidth/s.maxBlobs*256
			if s.blockBytes > 0 {
				s.blockBytes = max(min(s.blockBytes/s.maxBlobs, chain.MaxBlobSize)*256, chain.MaxBlobSize)
			}
			s.maxBlobs, s.pace, s.payloads = 256, []chain.Pace{chain.Eager, chain.Eager, chain.Steady}[len(wide)%3], true
			wide = append(wide, s)
		}
	}
	playRuns(t, uint64(len(wide)), func(i uint64) (string, Result) {
		return fmt.Sprint("seed ", wide[i].seed, " on a wide chain"), play(wide[i], nil, (*world).stormAndCalm)
	})
}

// Seven authors take turns at one blob a block, so a piece has left a window of three blocks long before its author's next turn.
func TestABacklogOfPayloadsDrainsWithAShortWindow(t *testing.T) {
	t.Parallel()
	s := plain(1, 7, 0)
	s.load, s.maxBlobs, s.retention = 0.001, 1, 3*s.interval
	stage(t, s, func(w *world) {
		c, saved := w.clients, 0
		c.quiet = true
		w.run(5 * time.Second)
		for _, n := range w.nodes {
			c.sendTo(n, &post{namespace: "other", blobs: c.randomBlobs(1, 100)})
		}
		w.run(w.interval)
		for _, n := range w.nodes {
			payload := chain.MaskPayload(c.randomBlobs(1, 100))
			c.sendTo(n, &post{namespace: "large", blobs: payload.Pieces, pieces: true})
			w.after(w.interval, func() {
				c.sendTo(n, &post{namespace: "large", blobs: []chain.Blob{payload.ManifestIn("large").Blob()}, then: func(*process, chain.Receipt) { saved++ }})
			})
		}
		if w.run(time.Duration(3*len(w.nodes)+2) * w.interval); saved < len(w.nodes) {
			w.fail("%d of %d payloads are saved after a block for each blob", saved, len(w.nodes))
		}
	})
}

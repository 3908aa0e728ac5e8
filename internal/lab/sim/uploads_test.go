package sim

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

var (
	uploadValidators = flag.Int("uploads", 5, "how many validators TestALargeRollupAtOneFollower has")
	uploadFollowers  = flag.Int("uploads-followers", 15, "how many followers that test has")
	uploadSeconds    = flag.Int("uploads-seconds", 10, "for how long it posts")
	uploadPieces     = flag.Int("uploads-pieces", 16, "how many pieces its rollup posts in a second")
	uploadSeed       = flag.Uint64("uploads-seed", 1, "of its network and traffic")
)

// withLargeBlocks returns a network on links of 100 Mbit/s whose blocks hold as much as any can.
func withLargeBlocks(seed uint64, validators, followers int) scenario {
	s := onLimitedMachines(validators, followers)
	s.seed, s.pace, s.maxBlobs = seed, chain.Eager, chain.MaxBlobsPerBlock
	return s
}

// childrenOf returns how many followers take a node for their upstream.
func (w *world) childrenOf(n *node) (children int) {
	for _, f := range w.nodes[len(w.powers):] {
		if f.process.replica.Status().Upstream == n.contact.Name {
			children++
		}
	}
	return children
}

// newBlobs returns random blobs of one size.
func (c *clients) newBlobs(count, size int) (blobs []chain.Blob) {
	for range count {
		blobs = append(blobs, chaintest.Blob(c.bytes(size)))
	}
	return blobs
}

// A large rollup posts payloads of eight pieces at the follower that feeds the most, and the others take batches and small posts.
func TestALargeRollupAtOneFollower(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const piecesEach = 8
	length := time.Duration(*uploadSeconds) * time.Second
	stage(t, withLargeBlocks(*uploadSeed, *uploadValidators, *uploadFollowers), func(w *world) {
		c, followers := w.clients, w.nodes[len(w.powers):]
		c.quiet = true
		w.inFiveRegions()
		for _, n := range w.nodes {
			n.skew = 0
		}
		w.run(8 * time.Second)
		entry := slices.MaxFunc(followers, func(a, b *node) int { return w.childrenOf(a) - w.childrenOf(b) })
		children, sentBefore, began := w.childrenOf(entry), maps.Clone(w.meter.sentBy), w.now

		waits, waiting, uploaded := map[string][]time.Duration{}, 0, 0
		timed := func(class string) func(*process, chain.Receipt) {
			due := w.now
			waiting++
			return func(*process, chain.Receipt) { waits[class], waiting = append(waits[class], w.now-due), waiting-1 }
		}
		for at, gap := time.Duration(0), piecesEach*time.Second/time.Duration(*uploadPieces); at < length; at += gap {
			w.after(at, func() {
				saved := timed("payload")
				uploaded += piecesEach * chain.MaxBlobSize
				c.sendTo(entry, &post{namespace: "large", blobs: c.newBlobs(piecesEach, chain.MaxBlobSize), then: func(*process, chain.Receipt) {
					c.sendTo(entry, &post{namespace: "large", blobs: c.newBlobs(1, 500), then: saved})
				}})
			})
		}
		others := slices.DeleteFunc(slices.Clone(followers), func(n *node) bool { return n == entry })
		for _, class := range []struct {
			name                   string
			perSecond, blobs, size int
		}{{"batch", 2, 3, chain.MaxBlobSize}, {"small", 10, 1, 2000}} {
			for range class.perSecond * *uploadSeconds {
				w.after(c.between(0, length), func() {
					c.sendTo(oneOf(c.dice, others...), &post{namespace: chain.Namespace(class.name), blobs: c.newBlobs(class.blobs, class.size), then: timed(class.name)})
				})
			}
		}
		w.run(length)
		childrenLater := w.childrenOf(entry)
		w.until("all posts are saved", func() bool { return waiting == 0 })

		sent := func(n *node) int { return w.meter.sentBy[n.id] - sentBefore[n.id] }
		copies := float64(sent(entry)) / float64(uploaded)
		t.Logf("its follower sent %.2f bytes for each of the rollup's, and fed %d and then %d; the busiest other sent %.1f MB/s",
			copies, children, childrenLater, float64(sent(slices.MaxFunc(others, func(a, b *node) int { return sent(a) - sent(b) })))/1e6/(w.now-began).Seconds())
		for _, class := range []string{"small", "batch", "payload"} {
			t.Logf("%s: %v", class, figuresOf(waits[class]))
		}
	})
}

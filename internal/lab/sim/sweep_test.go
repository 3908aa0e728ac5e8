package sim

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

var (
	sweepFor  = flag.Duration("sweep", 0, "has TestTenTimesTheCapacity play every corner, each with a flood of this length")
	sweepSeed = flag.Uint64("sweep-seed", 1, "the seed of that test")
)

// shape is a charter's limits, with the blobs that fill its blocks and the links that it is meant for.
type shape struct {
	name                           string
	maxBlobs, blockBytes, blobSize int
	mbit                           int
	carried                        int // blobs a second, if one core and such a link carry fewer than the charter allows
}

var shapes = []shape{
	{name: "one", maxBlobs: 1, blockBytes: 128 << 10, blobSize: chain.MaxBlobSize, mbit: 100},
	{name: "default", maxBlobs: 6, blockBytes: 768 << 10, blobSize: chain.MaxBlobSize, mbit: 100},
	{name: "narrow-tiny", maxBlobs: 255, blockBytes: 128 << 10, blobSize: 100, mbit: 100},
	{name: "wide-tiny", maxBlobs: 256, blockBytes: 768 << 10, blobSize: 100, mbit: 100},
	{name: "wide-full", maxBlobs: 1024, blockBytes: 768 << 10, blobSize: chain.MaxBlobSize, mbit: 100},
	{name: "widest-tiny", maxBlobs: chain.MaxBlobsPerBlock, blockBytes: 128 << 10, blobSize: 8, mbit: 100, carried: 3000},
	{name: "narrow-large", maxBlobs: 64, blockBytes: 64 * chain.MaxBlobSize, blobSize: chain.MaxBlobSize, mbit: 1000},
	{name: "beyond-links", maxBlobs: 255, blockBytes: 255 * chain.MaxBlobSize, blobSize: chain.MaxBlobSize, mbit: 100, carried: 30},
	{name: "largest", maxBlobs: 4096, blockBytes: chain.MaxBytesPerBlock, blobSize: chain.MaxBlobSize, mbit: 1000, carried: 200},
}

// corner is one run of the sweep.
type corner struct {
	shape
	pace                  chain.Pace
	validators, followers int
	hasDeadThird          bool
}

func (c corner) String() string {
	health := "whole"
	if c.hasDeadThird {
		health = "dead"
	}
	return fmt.Sprintf("%s,%s,%dv,%df,%s", c.name, c.pace, c.validators, c.followers, health)
}

func corners() (all []corner) {
	for _, size := range [][2]int{{4, 1}, {4, 40}, {120, 1}, {120, 400}} {
		for _, s := range shapes {
			for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
				all = append(all, corner{s, pace, size[0], size[1], false}, corner{s, pace, size[0], size[1], true})
			}
		}
	}
	return all
}

// capacity is in blobs a second.
func (s shape) capacity() int {
	if s.carried > 0 {
		return s.carried
	}
	return min(s.maxBlobs, s.blockBytes/s.blobSize)
}

func (c corner) scenario() scenario {
	s := onLimitedMachines(c.validators, c.followers)
	s.seed, s.pace, s.maxBlobs, s.blockBytes, s.blobSize, s.bandwidth = *sweepSeed, c.pace, c.maxBlobs, c.blockBytes, c.blobSize, c.mbit*125_000
	s.retention, s.sharesDisks = time.Hour, true
	rate := chain.Params{BlockBytes: c.blockBytes, BlockInterval: chain.Duration{Duration: s.interval}}.Rate()
	s.registered = []chain.Registration{
		{Name: modestNamespace, Writers: []chain.PublicKey{modestWriter.Public()}, Share: rate / 3},
		{Name: greedyNamespace, Writers: []chain.PublicKey{greedyWriter.Public()}, Share: rate / 8},
	}
	return s
}

// What a node's API allows its clients.
const (
	apiConnections = 4096
	apiPatience    = 30 * time.Second
)

// deluge is clients that post at a fixed rate, whatever becomes of their posts.
type deluge struct {
	*crowd
	entries []*node
	// hasWriter sends one post in four to a registered namespace, far beyond its share. Where the links carry
	// less than the charter allows, its bucket alone could fill them for a long time, and by right.
	hasWriter bool
	open      map[*node]int // requests
	refused   []chain.Blob  // for good, and so fit for another post
	posted    int
	answers   map[string]int
}

func (d *deluge) post() {
	w, n := d.world, oneOf(d.dice, d.entries...)
	if d.posted++; d.open[n] >= min(apiConnections, max(32<<20, min(8*w.blockBytes, 320<<20), 2*w.blockBytes)/(w.blobSize+16<<10)) {
		d.answers["no room in the API"]++
		return
	}
	var blob chain.Blob
	if last := len(d.refused) - 1; last >= 0 {
		blob, d.refused = d.refused[last], d.refused[:last]
	} else {
		blob = chaintest.Blob(d.bytes(w.blobSize))
	}
	request := pool.Request{Namespace: "flood", Blobs: []chain.Blob{blob}}
	if d.hasWriter && d.posted%4 == 0 {
		tip, _ := w.witness.anchor(w.witness.height)
		request = pool.SignedRequest(must(w.chain.VerifyPost(w.chain.SignPost(greedyWriter, nil, pool.Refs(greedyNamespace, request.Blobs), tip.Elapsed))), request.Blobs)
	}
	p, isOpen := n.process, true
	end := func(answer string) {
		isOpen, d.open[n] = false, d.open[n]-1
		d.answers[answer]++
	}
	d.open[n]++
	p.do(func() {
		forget := p.replica.Submit(request, func(_ []chain.Receipt, err error) {
			switch {
			case err == nil:
				end("saved")
			case errors.Is(err, pool.ErrStalled):
				end("stalled")
			case errors.Is(err, pool.ErrOverloaded):
				d.refused = append(d.refused, blob)
				end("refused")
			default:
				end("to be retried")
			}
		})
		if isOpen {
			w.after(apiPatience, func() {
				if isOpen {
					p.do(func() {
						if isOpen {
							forget()
							end("timed out")
						}
					})
				}
			})
		}
	})
}

// inTurn returns the entry node of a client's nth post. Followers come first.
func (d *deluge) inTurn(post int) *node { return d.entries[len(d.entries)-1-post%len(d.entries)] }

// probe posts a few blobs to the commons, one after another, and returns the longest wait.
func (d *deluge) probe() (longest time.Duration) {
	w := d.world
	for i := range 5 {
		began, isSaved := w.now, false
		w.postUntil(never, d.inTurn(i), "probe", chaintest.Blob(d.bytes(w.blobSize)), func() { isSaved = true })
		w.await(apiPatience, func() error { return unless(isSaved, "a lone post is not saved") })
		longest = max(longest, w.now-began)
		w.run(d.between(0, w.interval))
	}
	return longest
}

// quickCorners are played without the flag. See journal/sweep.md for the others.
var quickCorners = []string{"default,eager,4v,40f,whole", "one,eager,4v,1f,dead", "wide-full,eager,4v,1f,whole", "narrow-tiny,steady,4v,1f,dead"}

// Choose corners by their names: -run 'TestTenTimes/default,.*,120v' -sweep 2m.
func TestTenTimesTheCapacity(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, c := range corners() {
		if *sweepFor == 0 && !slices.Contains(quickCorners, c.String()) {
			continue
		}
		t.Run(c.String(), func(t *testing.T) {
			t.Parallel()
			stage(t, c.scenario(), func(w *world) { c.play(t, w, max(*sweepFor, sweepWindow)) })
		})
	}
}

// Many followers begin at once, and some relay the posts of others.
func TestAFloodThatBeginsAtFortyFollowersThrottlesNone(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := corner{shapes[1], chain.Steady, 4, 40, true}
	result := play(c.scenario(), nil, func(w *world) { c.play(t, w, 2*sweepWindow) })
	known.Sometimes(t, 13211, "which is honest, at a").Check(result.Err)
}

// sweepWindow is the time in which a flooded chain must save half of what it can.
const sweepWindow = 10 * time.Second

// play leaves it to the simulator to fail a run in which an honest peer is throttled or banned.
func (c corner) play(t *testing.T, w *world, length time.Duration) {
	w.clients.quiet = true
	w.run(5 * time.Second)
	alive := w.nodes
	if c.hasDeadThird {
		dead := (c.validators - 1) / 3
		for _, n := range w.nodes[:dead] {
			n.process.kill(24 * time.Hour)
		}
		alive = w.nodes[dead:]
		w.run(10 * time.Second)
	}
	d := &deluge{crowd: newCrowd(w, 0), entries: alive, hasWriter: c.carried == 0, open: map[*node]int{}, answers: map[string]int{}}
	before := d.probe()

	began := w.now
	d.until = began + length
	w.every(d.dice, time.Second/time.Duration(10*c.capacity()), func() bool {
		d.post()
		return w.now < d.until
	})
	r := newRollup(newCrowd(w, length), modestWriter, modestNamespace)
	r.postSteadily(max(time.Second, 4*time.Second/time.Duration(c.maxBlobs)), d.inTurn)
	var saved []int
	mostHeld := c.watchMemory(w, alive)
	for w.now < d.until && !w.isOver() {
		from, blobs := w.witness.height, 0
		w.run(sweepWindow)
		for height := from + 1; height <= w.witness.height; height++ {
			blobs += len(w.witness.headers[height].Blobs)
		}
		saved = append(saved, blobs)
	}
	if w.isOver() {
		return
	}
	w.await(apiPatience+w.chain.PostLifetime(), func() error {
		return unless(!slices.ContainsFunc(alive, func(n *node) bool { return n.process.replica.Status().Memory.PendingBlobs > 0 }), "the backlog is still there")
	})
	drained := w.now - d.until
	if w.isOver() {
		return
	}
	after := d.probe()

	t.Logf("%d to %d blobs in %v, of %d; answers %v; drained in %.0f s; waits of %.1f s before and %.1f s after; honest peers waited %d times; a node held %d MiB",
		slices.Min(saved), slices.Max(saved), sweepWindow, c.capacity()*int(sweepWindow/time.Second), d.answers, drained.Seconds(), before.Seconds(), after.Seconds(), w.coverage["honest peer over its budget"], *mostHeld>>20)
	r.promised(began).check(t)
	if 2*slices.Min(saved) < c.capacity()*int(sweepWindow/time.Second) {
		t.Errorf("too few blobs were saved: %v", saved)
	}
	if d.answers["stalled"] > 0 {
		t.Error("a chain that was only busy was taken for stalled")
	}
	if waiting, uncommitted := 448<<20, max(256<<20, 4*c.blockBytes); *mostHeld > waiting+uncommitted {
		t.Error("a node has held more than its limits allow")
	}
	if after > before+2*w.interval {
		t.Error("waits have not returned to normal")
	}
}

// watchMemory keeps the most bytes of posts and rows that any of some nodes holds.
func (c corner) watchMemory(w *world, nodes []*node) (most *int) {
	most = new(int)
	w.every(w.diceFor(32), time.Second/2, func() bool {
		for _, n := range nodes {
			held := n.process.replica.Status().Memory
			*most = max(*most, held.StreamBytes+held.PendingBlobs*c.blobSize)
		}
		return true
	})
	return most
}

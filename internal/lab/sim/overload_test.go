package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/lab/wan"
)

var (
	floodedValidators = flag.Int("flooded", 31, "how many validators TestAFloodByAThirdOfTheValidatorsDelaysNoRegisteredPost has")
	floodedVolleys    = flag.Float64("flooded-volleys", 20, "a second from each liar in that test")
	crowdedValidators = flag.Int("crowded", 50, "how many validators TestNodesThatShareACoreSaveEveryPost has")
	crowdedSeed       = flag.Uint64("crowded-seed", 1, "the seed of that test")
	crowdedSlowness   = flag.Float64("crowded-slowness", 0.8, "how many times slower than a VM's the core of that test is")
)

// judgeOverload fails unless every post was saved within the bound on work. It is called at the end, so that
// a failure shows all that went wrong. It returns how many bytes the honest validators received from honest peers, for each byte posted.
func (w *world) judgeOverload(t *testing.T, posts []*post) (copies float64) {
	received, validators := 0, 0
	for _, n := range w.validators() {
		if n.liar == nil {
			received, validators = received+w.meter.accounts[n.id].received, validators+1
		}
	}
	copies = float64(received) / float64(validators*len(posts)*w.blobSize)
	t.Logf("after %v: %d blocks in %d rounds, %d of %d posts unsaved, %.1f bytes received for each, %.0f%% of the bound on work, %d frames without room",
		w.now, w.witness.height, len(w.meter.rounds), unsaved(posts), len(posts), copies, 100*w.meter.peak, w.coverage["outbox overflow"])
	if unsaved(posts) > 0 {
		t.Error("posts were left unsaved")
	}
	if stalls := w.coverage["post sent away in a stall"]; stalls > 0 {
		t.Errorf("a chain that was only slow was taken for stalled %d times", stalls)
	}
	if w.meter.peak > 1 {
		t.Error("a validator received more than the bound on work")
	}
	if waits := w.coverage["honest peer over its budget"]; waits > 0 {
		t.Errorf("honest peers had to wait for their budgets %d times", waits)
	}
	return copies
}

// The liars keep the rules of consensus, and flood as package flooder does.
func TestAFloodByAThirdOfTheValidatorsDelaysNoRegisteredPost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	floodByAThird(t, 1)
}

// With this seed six liars have their turns in a row, before any has lost its place.
func TestFloodersWhoseTurnsFollowEachOtherDelayNoRegisteredPost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	floodByAThird(t, 25)
}

func floodByAThird(t *testing.T, seed uint64) {
	const seconds = 20
	s := asMeasured(onLimitedMachines(*floodedValidators, 0))
	s.seed = seed
	s.retention = 40 * time.Second // A signature then lasts for 20 s.
	// A validator among 120 has more flooders and voters to bear, so one among fewer gets that much less of a core and a link.
	part := float64(len(s.powers)) / 120
	s.shares, s.bandwidth = true, int(part*float64(s.bandwidth))
	for id := range (len(s.powers) - 1) / 3 {
		s.liars[id] = []string{}
	}
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		for _, n := range w.nodes {
			n.contact.Region, n.core.slowness = wan.Regions[RegionOf(n.id)], 1/part
		}
		w.run(3 * time.Second)
		c := newCrowd(w, (seconds+10)*time.Second)
		for _, l := range w.plot.liars {
			c.repeat(*floodedVolleys/float64(w.maxBlobs), func() { c.volley(l) })
			c.reconnectEvery(l, 1300*time.Millisecond)
		}
		w.run(2 * time.Second)
		posts := w.postSteadily(1, seconds, w.honest())
		var longest time.Duration
		for i, p := range posts {
			sent := w.now + time.Duration(i)*time.Second
			p.namespace, p.author = modestNamespace, &modestWriter
			p.then = func(*process, chain.Receipt) { longest = max(longest, w.now-sent) }
		}
		w.run(c.until - w.now)
		w.judgeOverload(t, posts)
		within(t, "the longest wait of a post that was saved", longest, 0, healthyWait+time.Second)
	})
}

// volley has a liar post a full blob the proper way, and send every validator a small one and two offers without bytes.
func (c *crowd) volley(l *liar) {
	p, blob := l.node.process, chaintest.Blob(c.bytes(chain.MaxBlobSize))
	p.do(func() { p.replica.Post(c.newName(), []chain.Blob{blob}, func([]chain.Receipt, error) {}) })
	c.pushJunk(l)
	c.offerNothing(l)
	c.offerNothing(l)
}

// All nodes run on one core, on which a full block takes over two seconds. With fixed timeouts, three posts in four are never saved.
func TestNodesThatShareACoreSaveEveryPost(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, pace := range []chain.Pace{chain.Steady, chain.Eager} {
		t.Run(string(pace), func(t *testing.T) { shareACore(t, pace) })
	}
}

func shareACore(t *testing.T, pace chain.Pace) {
	t.Parallel()
	const seconds, grace, mostCopies = 60, 60 * time.Second, 2.5
	s := asMeasured(onLimitedMachines(*crowdedValidators, *crowdedValidators/5))
	s.seed, s.pace = *crowdedSeed, pace
	s.latency, s.bandwidth = time.Millisecond, 1_250_000_000
	s.retention = time.Hour
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		shared := newCore(w)
		shared.slowness = *crowdedSlowness
		for _, n := range w.nodes {
			n.core, n.contact.Region = shared, wan.Regions[RegionOf(n.id)]
		}
		w.run(5 * time.Second)
		posts := w.postSteadily(3, seconds, w.nodes[len(w.powers):])
		for end := w.now + seconds*time.Second + grace; w.now < end && unsaved(posts) > 0 && !w.isOver(); {
			w.run(time.Second)
		}
		if w.judgeOverload(t, posts) > mostCopies {
			t.Errorf("validators received more than %v bytes for each", mostCopies)
		}
	})
}

package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/wan"
	"github.com/barge-chain/barge/internal/net/wire"
)

var (
	returnValidators = flag.Int("return-validators", 6, "how many validators each region of TestARegionReturns has")
	returnFollowers  = flag.Int("return-followers", 20, "how many followers the region that returns has")
	returnSeed       = flag.Uint64("return-seed", 1, "for that test")
	returnTimeline   = flag.Bool("return-timeline", false, "has that test log the region's progress twice a second")
)

// homecoming is what happened after a region's partition had healed.
type homecoming struct {
	validators, all time.Duration // until the last of them had made up what it had missed
	ocean           float64       // bytes of sync that entered the region, for each that it had missed
	copies          float64       // bytes of sync that a node of the region received, for each that it had missed
	before, after   time.Duration // the longest wait of a post elsewhere, before the heal and after it
}

// cutOffRegion has a region return that has missed 90 blocks of three full blobs, while posts go on at that rate.
// Only that region has many followers, since the others would only take memory: disks are in it.
func cutOffRegion(t *testing.T, packetLoss float64) (h homecoming) {
	const blocks, perSecond, away, watched = 90, 3, 8 * time.Second, 12 * time.Second
	others := len(wan.Regions) - 1
	validators := *returnValidators * len(wan.Regions)
	s := onLimitedMachines(validators, *returnFollowers+others)
	s.seed, s.retention, s.latency, s.packetLoss = *returnSeed, time.Hour, 75*time.Millisecond, packetLoss
	s.history, s.fullBlobs = blocks, perSecond
	first, end := validators-*returnValidators, validators+*returnFollowers // The last validators sign no block of the past.
	for id := first; id < end; id++ {
		s.absent.Add(id)
	}
	isAway := func(n *node) bool { return s.absent.Has(n.id) }
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		region, entries := w.nodes[first:end], w.nodes[end:]
		for _, n := range w.nodes {
			if n.contact.Region = wan.Regions[n.id%others]; isAway(n) {
				n.contact.Region = wan.Regions[others]
			}
		}
		for _, n := range w.nodes {
			n.contacts = nil
			for _, v := range w.validators() {
				n.contacts = append(n.contacts, v.contact)
			}
		}
		w.block(away, func(from, to *node) bool { return isAway(from) != isAway(to) })
		w.run(away / 2)
		heal := away
		posts := w.postSteadily(perSecond, int((away/2+watched)/time.Second), entries)
		for i, p := range posts {
			sent, longest := w.now+time.Duration(i)*time.Second/perSecond, &h.after
			if sent < heal-time.Second {
				longest = &h.before
			}
			p.then = func(*process, chain.Receipt) { *longest = max(*longest, w.now-sent) }
		}
		w.run(away / 2)

		missed := float64((blocks*perSecond + len(posts) - unsaved(posts)) * w.blobSize)
		w.meter.onFrame = func(from, to *node, f *frame) {
			if f.kind == wire.KindSyncReply && isAway(to) {
				if h.copies += float64(f.size) / missed / float64(len(region)); !isAway(from) {
					h.ocean += float64(f.size) / missed
				}
			}
		}
		// A node is back once it has the block before the newest. Each is looked at until it first is.
		behind := slices.Clone(region)
		for step := 0; w.now < heal+5*watched && (len(behind) > 0 || unsaved(posts) > 0) && !w.isOver(); step++ {
			if *returnTimeline && step%5 == 0 && len(behind) > 0 {
				t.Logf("%4.1f s: validators lack %v blocks, and followers %v; %.1f copies over the ocean, %.2f for each node", (w.now - heal).Seconds(),
					w.lags(region[:*returnValidators]), w.lags(region[*returnValidators:]), h.ocean, h.copies)
			}
			w.run(100 * time.Millisecond)
			for _, n := range behind {
				if h.all = w.now - heal; n.validates() {
					h.validators = h.all
				}
			}
			behind = slices.DeleteFunc(behind, func(n *node) bool {
				return n.tip()+1 >= w.witness.height && (!n.validates() || n.process.replica.Status().Voting)
			})
		}
		if len(behind) > 0 || unsaved(posts) > 0 {
			t.Errorf("%d nodes are still behind, and %d posts unsaved", len(behind), unsaved(posts))
		}
		t.Logf("%+v; honest peers waited for their budgets %d times", h, w.coverage["honest peer over its budget"])
	})
	return h
}

// lags returns the least, the median and the most blocks that some nodes lack.
func (w *world) lags(nodes []*node) [3]uint64 {
	var all []uint64
	for _, n := range nodes {
		all = append(all, w.witness.height-n.tip())
	}
	slices.Sort(all)
	return [3]uint64{all[0], all[len(all)/2], all[len(all)-1]}
}

func TestARegionReturns(t *testing.T) {
	t.Parallel()
	cutOffRegion(t, 0)
}

// The simulator's TCP is cubic alone, which moves about 100 KB a second over such a link.
func TestARegionReturnsOverLossyLinks(t *testing.T) {
	t.Parallel()
	cutOffRegion(t, 0.01)
}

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
	returnValidators = flag.Int("return-validators", regionValidators, "how many validators the region of TestARegionReturns has")
	returnOthers     = flag.Int("return-others", regionValidators/2, "how many validators the other regions have, with four fifths of the power")
	returnFollowers  = flag.Int("return-followers", regionValidators*10/3, "how many followers the region that returns has")
	returnMbit       = flag.Int("return-mbit", 100, "what each link of that region carries")
	returnSeed       = flag.Uint64("return-seed", 1, "for that test")
	returnTimeline   = flag.Bool("return-timeline", false, "has that test log the region's progress twice a second")
)

// homecoming is what happened after a region's partition had healed.
type homecoming struct {
	validators, all time.Duration // until the last of them had made up what it had missed
	ocean           float64       // bytes of sync that entered the region, for each that it had missed
	copies          float64       // bytes of sync that a node of the region received, for each that it had missed
	wait            time.Duration // the longest of a post elsewhere, from a second before the heal on
}

// cutOffRegion has a region return that has missed 90 blocks of three full blobs, while posts go on at that rate. To save
// time, all but the last seven are made up. To save memory, which holds the disks, the other regions have few nodes.
func cutOffRegion(t *testing.T, elsewhere int, packetLoss float64, atHeal func(region []*node)) (h homecoming) {
	const blocks, perSecond, away, watched = 83, 3, 8 * time.Second, 12 * time.Second
	others := len(wan.Regions) - 1
	validators := *returnValidators + elsewhere
	s := asMeasured(onLimitedMachines(validators, *returnFollowers+others))
	s.sharesDisks = true
	s.seed, s.retention, s.latency, s.packetLoss = *returnSeed, time.Hour, 75*time.Millisecond, packetLoss
	s.history, s.fullBlobs = blocks, perSecond
	for id := range elsewhere {
		s.powers[id] = uint64(others * *returnValidators / elsewhere)
	}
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
				n.contact.Region, n.link.bandwidth = wan.Regions[others], *returnMbit*125_000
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
			if sent := w.now + time.Duration(i)*time.Second/perSecond; sent >= heal-time.Second {
				p.then = func(*process, chain.Receipt) { h.wait = max(h.wait, w.now-sent) }
			}
		}
		w.run(away / 2)

		if atHeal != nil {
			atHeal(region)
		}
		missed := float64((blocks*perSecond + len(posts) - unsaved(posts)) * w.blobSize)
		between := map[string]float64{} // copies within the region, by the kinds of sender and receiver
		w.meter.onFrame = func(from, to *node, f *frame) {
			if f.kind == wire.KindSyncReply && isAway(to) {
				if isAway(from) {
					between[from.contact.Name[:1]+to.contact.Name[:1]] += float64(f.size) / missed
				}
				if h.copies += float64(f.size) / missed / float64(len(region)); !isAway(from) {
					h.ocean += float64(f.size) / missed
				}
			}
		}
		// A node is back once it has the block before the newest. Each is looked at until it first is.
		behind := slices.DeleteFunc(slices.Clone(region), func(n *node) bool { return n.process.pausedUntil > w.now })
		for step := 0; w.now < heal+5*watched && (len(behind) > 0 || unsaved(posts) > 0) && !w.isOver(); step++ {
			if *returnTimeline && step%5 == 0 && len(behind) > 0 {
				t.Logf("%4.1f s: validators lack %v blocks, and followers %v; %.1f copies over the ocean, %.2f for each node; %.0f among validators, %.0f from them to followers, %.0f among followers", (w.now - heal).Seconds(),
					w.lags(region[:*returnValidators]), w.lags(region[*returnValidators:]), h.ocean, h.copies, between["vv"], between["vf"], between["ff"])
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

func (h homecoming) check(t *testing.T, validators, all, wait time.Duration, ocean float64) {
	t.Helper()
	within(t, "until the validators vote", h.validators, 0, validators)
	within(t, "until all nodes are at the tip", h.all, 0, all)
	within(t, "the longest wait of a post elsewhere", h.wait, 0, wait)
	if h.ocean > ocean || h.copies > 1.25 {
		t.Errorf("each block crossed the ocean %.1f times, and reached each node %.2f times", h.ocean, h.copies)
	}
}

// These tests do not run in parallel, because each takes gigabytes.
func TestARegionReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	cutOffRegion(t, *returnOthers, 0, nil).check(t, 6*time.Second, 10*time.Second, healthyWait+time.Second, 1.5)
}

// The simulator's TCP is cubic alone, which moves about 100 KB a second over such a link.
func TestARegionReturnsOverLossyLinks(t *testing.T) {
	if regionValidators < 24 {
		t.Skip("needs the tag long")
	}
	// The other regions have their full size. Twelve validators have too few such links to carry the chain, even without a heal.
	cutOffRegion(t, 96, 0.01, nil).check(t, 9*time.Second, 15*time.Second, healthyWait+2*time.Second, 4)
}

// A frozen validator keeps its sessions, so its partners wait for the blocks that are its to fetch.
func TestARegionReturnsWithAQuarterOfItsNodesFrozen(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	cutOffRegion(t, *returnOthers, 0, func(region []*node) {
		for i := 0; i < len(region); i += 4 {
			region[i].process.pause(time.Hour)
		}
	}).check(t, 9*time.Second, 15*time.Second, healthyWait+2*time.Second, 2)
}

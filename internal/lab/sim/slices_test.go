package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
)

var regionFollowers = flag.Int("region-followers", 10, "how many followers the tests of slices have")

// region is its followers at Harbor's load, with links and load a fifth as large.
type region struct {
	*world
	t         testing.TB
	near      []*node // validators
	followers []*node // that are sound
	sent      int
	divisor   int // of the load, if it is not zero
	received  copies
	had       map[heldBlob]bool
	needed    int           // bytes of the blobs that were new to them
	seeded    map[*node]int // bytes that a validator has sent to followers
}

type heldBlob struct {
	by         *node
	commitment chain.Hash
}

func inARegion(t *testing.T, validators int, script func(*region)) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	s := withLargeBlocks(*tidewaterSeed, 3+validators, *regionFollowers)
	s.retention, s.bandwidth, s.latency = 10*time.Second, 25_000_000, 80*time.Millisecond
	stage(t, s, func(w *world) {
		w.clients.quiet = true
		for _, n := range w.nodes {
			if n.skew, n.core.slowness, n.contact.Region = 0, 0.25, "near"; n.id < 3 {
				n.contact.Region = "far"
			}
		}
		for _, n := range w.nodes {
			n.contacts = nil
			for _, v := range w.validators() {
				n.contacts = append(n.contacts, v.contact)
			}
		}
		y := &region{world: w, t: t, near: w.nodes[3:len(w.powers)], followers: w.nodes[len(w.powers):], received: copies{}, had: map[heldBlob]bool{}, seeded: map[*node]int{}}
		w.meter.onFrame = func(from, to *node, f *frame) {
			if slices.Contains(y.followers, to) {
				y.received[f.kind] += f.size
				for _, b := range blobsIn(f.message) {
					if held := (heldBlob{to, b.Commitment()}); !y.had[held] {
						y.had[held], y.needed = true, y.needed+b.Size()
					}
				}
			}
			if from.validates() && !to.validates() && f.kind.IsBulk() {
				y.seeded[from] += f.size
			}
		}
		w.run(20 * time.Second)
		y.watch("warm-up", 2*time.Second)
		script(y)
	})
}

// post has the validators take so many full blobs.
func (y *region) post(blobs int) {
	for range blobs {
		y.sent++
		y.clients.sendTo(y.nodes[y.sent%len(y.powers)], &post{namespace: "load", blobs: []chain.Blob{chaintest.Blob(y.clients.bytes(chain.MaxBlobSize))}})
	}
}

// watched is how the sound followers have fared.
type watched struct {
	behind time.Duration // for how long the unluckiest has been over two heights behind
	lag    time.Duration // behind the region's first validator, at p99
	copies float64       // that each has received
	seeded float64       // by the busiest validator
}

// watch plays 6 MB a second.
func (y *region) watch(name string, length time.Duration) (got watched) {
	const step, stepsPerPost = 2 * time.Millisecond, 11
	lagged, before := make([]time.Duration, len(y.followers)), y.sent
	firstAt, tips, lags := map[uint64]time.Duration{}, map[*node]uint64{}, []time.Duration{}
	clear(y.received)
	clear(y.seeded)
	y.needed = 0
	for i := range length / step {
		if int(i)%(stepsPerPost*max(1, y.divisor)) == 0 {
			y.post(1)
		}
		y.run(step)
		for _, v := range y.near {
			if firstAt[v.tip()] == 0 {
				firstAt[v.tip()] = y.now
			}
		}
		for j, f := range y.followers {
			for height := tips[f] + 1; height <= f.tip() && i > 0; height++ {
				if at := firstAt[height]; at > 0 {
					lags = append(lags, y.now-at)
				}
			}
			if tips[f] = f.tip(); f.tip()+2 < y.witness.height {
				lagged[j] += step
			}
		}
	}
	slices.Sort(lags)
	bytes := (y.sent - before) * chain.MaxBlobSize
	copies, kinds := y.received.per(y.needed)
	got = watched{behind: slices.Max(lagged), lag: lags[len(lags)*99/100], copies: copies}
	for _, sent := range y.seeded {
		got.seeded = max(got.seeded, float64(sent)/float64(bytes))
	}
	y.t.Logf("%s: lag %v in the median and %v at p99, over two heights for %v; a validator sends %.2f copies, and a follower gets %.2f (%s)",
		name, lags[len(lags)/2], got.lag, got.behind, got.seeded, copies, kinds)
	return got
}

// want checks the sound followers' lag, their copies, and the busiest validator's.
func (y *region) want(got watched, lag time.Duration, copies, seeded float64) {
	y.t.Helper()
	if got.lag > lag || got.behind > 0 || got.copies > copies || got.seeded > seeded {
		y.t.Errorf("got %+v, and want a lag of %v, %.2f copies and %.2f seeded at most", got, lag, copies, seeded)
	}
}

// single takes some followers out of the sound ones.
func (y *region) single(count int) (some []*node) {
	some, y.followers = y.followers[:count], y.followers[count:]
	return some
}

// lie has some followers use tactics from now on.
func (y *region) lie(count int, tactics ...string) {
	for _, n := range y.single(count) {
		y.plot.enlist(n, tactics)
	}
}

func TestFollowersGetOneCopyAndAValidatorSendsLess(t *testing.T) {
	inARegion(t, 3, func(y *region) { y.want(y.watch("healthy", 9*time.Second), 200*time.Millisecond, 1.05, 0.7) })
}

func TestFollowersGetOverAPauseOfOne(t *testing.T) {
	bug := known.Sometimes(t, 9400, "a validator seeds")
	inARegion(t, 3, func(y *region) {
		paused := y.single(1)[0]
		paused.process.pause(1500 * time.Millisecond)
		var behind time.Duration
		var look func()
		look = func() {
			const step = 20 * time.Millisecond
			if y.after(step, look); paused.tip()+2 < y.witness.height {
				behind += step
			}
		}
		look()
		got := y.watch("after the pause", 9*time.Second)
		if y.want(got, 300*time.Millisecond, 1.05, 0.75); got.seeded > 0.7 {
			bug.Errorf("a validator seeds %.2f copies, and should seed 0.70 at most", got.seeded)
		}
		if within(t, "the paused one's time behind", behind, 0, 4*time.Second); paused.tip()+2 < y.witness.height {
			t.Error("the paused one has not caught up")
		}
	})
}

func TestFollowersGetOverASpike(t *testing.T) {
	inARegion(t, 3, func(y *region) {
		y.post(138) // three seconds' worth
		within(t, "the time behind", y.watch("after the spike", 9*time.Second).behind, 0, 3*time.Second)
	})
}

// Three of the ten have links that carry nine tenths of the load.
func TestSlowFollowersHoldUpNoOther(t *testing.T) {
	for name, validators := range map[string]int{"three validators": 3, "six validators": 6} {
		t.Run(name, func(t *testing.T) {
			inARegion(t, validators, func(y *region) {
				for _, slow := range y.single(3) {
					slow.link.bandwidth = 5_400_000
				}
				y.want(y.watch("some are slow", 9*time.Second), 400*time.Millisecond, 1.1, 2)
			})
		})
	}
}

func TestLyingFollowersHoldUpNoOther(t *testing.T) {
	for _, tactic := range sliceTactics {
		t.Run(tactic, func(t *testing.T) {
			inARegion(t, 3, func(y *region) {
				y.lie(3, tactic)
				y.want(y.watch(tactic, 15*time.Second), 500*time.Millisecond, 1.1, 2)
			})
		})
	}
}

// The nine others send nothing. They claim everything, to it and to the validators, but for those that say that they are starved too.
func TestAFollowerWithNoHonestNeighbourKeepsUp(t *testing.T) {
	for name, hungry := range map[string]int{"all claim": 0, "three beg": 3} {
		t.Run(name, func(t *testing.T) {
			inARegion(t, 3, func(y *region) {
				y.lie(hungry, "false hunger", "withheld feed")
				y.lie(len(y.followers)-1, "false claims", "withheld feed")
				within(t, "the time behind", y.watch(name, 15*time.Second).behind, 0, 4*time.Second)
			})
		})
	}
}

// The nine others send true slices, but too few. Those hold sync off.
func TestAFollowerWhoseNeighboursAllTrickleKeepsUp(t *testing.T) {
	inARegion(t, 3, func(y *region) {
		y.lie(9, "slow slices")
		within(t, "the time behind", y.watch("nine trickle", 15*time.Second).behind, 0, 4*time.Second)
	})
}

// All nine others beg, and take a copy each. That is more than the validators' links could carry at the full load, so it is a quarter.
func TestAFollowerAmongNineThatBegKeepsUpIfTheUplinksCanCarryThemAll(t *testing.T) {
	inARegion(t, 3, func(y *region) {
		y.divisor = 4
		y.lie(9, "false hunger", "withheld feed")
		got := y.watch("nine beg", 15*time.Second)
		if within(t, "the time behind", got.behind, 0, 0); got.seeded <= 2 {
			t.Errorf("a validator has sent only %.2f copies, so its spare uplink was not needed", got.seeded)
		}
	})
}

func TestAFollowerAmongNineThatBegKeepsUpAtTheFullLoad(t *testing.T) {
	inARegion(t, 3, func(y *region) {
		y.lie(9, "false hunger", "withheld feed")
		if behind := y.watch("nine beg", 6*time.Second).behind; behind > 0 {
			known.Sometimes(t, 13210, "is behind").Errorf("the honest follower is behind for %v", behind)
		}
	})
}

// A liar fills half of each neighbour's link with one true slice of the block that the neighbour awaits.
func TestARepeatedSliceIsNoProgress(t *testing.T) {
	inARegion(t, 3, func(y *region) {
		n, kept := y.single(1)[0], map[chain.RowRef]*wire.Slice{}
		n.link.bandwidth *= 10
		y.plot.enlist(n, nil)
		n.liar.script = func(_ *liar, m wire.Message) wire.Message {
			if slice, ok := m.(*wire.Slice); ok {
				kept[slice.Row] = slice
			} else if !is[*wire.SyncReply](m) {
				return m
			}
			return nil
		}
		for _, f := range y.followers {
			var repeat func()
			repeat = func() {
				pause := 10 * time.Millisecond
				if h := y.witness.headers[f.tip()+1]; h != nil && len(h.Rows) > 0 && kept[h.Rows[0]] != nil {
					n.liar.send(f, kept[h.Rows[0]])
					pause = 2 * time.Second * wire.SliceBytes / time.Duration(f.link.bandwidth)
				}
				y.after(pause, repeat)
			}
			repeat()
		}
		within(t, "the time behind", y.watch("one repeats", 15*time.Second).behind, 0, 4*time.Second)
	})
}

package catchup

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// list makes followers this node's contacts, whether or not they are connected.
func (w *world) list(servers ...*server) *Scout {
	var contacts []wire.Contact
	for _, s := range servers {
		contacts = append(contacts, wire.Contact{Key: s.key(), Name: s.name})
	}
	return NewScout(w.Syncer, chain.PublicKey{}, contacts, nil)
}

func (w *world) wantFastForwards(heights ...uint64) {
	w.t.Helper()
	if !slices.Equal(w.fastForwards, heights) {
		w.t.Fatalf("it fast-forwarded on %v, not %v: %+v", w.fastForwards, heights, w.Progress())
	}
}

// keeping returns the world of a node with an empty disk that keeps a day, among three ordinary peers and some others.
func keeping(t *testing.T, others ...*server) *world {
	w := newWorld(t, old(), append(honest(3), others...)...)
	w.Syncer.fastForward.window = 24 * time.Hour
	return w
}

func (w *world) wantSearch(missing uint64, search string) {
	w.t.Helper()
	if got := w.Progress().Older; got.Missing != missing || (got.Search == "") != (search == "") || !strings.Contains(got.Search, search) {
		w.t.Fatalf("its older blocks are %+v; want %d missing, and %q", got, missing, search)
	}
}

func TestANodeFetchesItsOwnWindowFromAnArchiveAndNoMore(t *testing.T) {
	for keep, edge := range map[time.Duration]uint64{0: oldEdge, 10 * time.Minute: oldTip - 610} { // 600 blocks, the margin's nine, and one
		for _, others := range []int{0, 3} {
			archive := &server{name: "archive", archive: true}
			w := newWorld(t, old(), append(honest(others), archive)...)
			w.Syncer.fastForward.window = keep
			w.list(archive)
			w.gets(edge, oldTip, 5*time.Second)
			if w.run(time.Minute); len(w.held) != int(oldTip-edge+1) {
				t.Errorf("it has fetched %d blocks from %d on", len(w.held), edge)
			}
		}
	}
}

func TestAnEmptyDiskGetsTheOldestBlocksThatAnyPeerHasWheneverThatComes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, set := range map[string]func(*fastForward){
		"an archive": func(r *fastForward) { r.archive = true },
		"a keeper":   func(r *fastForward) { r.window = 24 * time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			twin, younger := &server{name: "twin", archive: true, first: 11000, cost: 9}, &server{name: "younger", archive: true, first: 11500}
			empty := &server{name: "empty", tip: 1, archive: true}
			empty.tamper = func(r *wire.SyncReply) *wire.SyncReply { return &wire.SyncReply{ID: r.ID} }
			w := newWorld(t, old(), append(honest(3), younger, empty)...)
			set(&w.Syncer.fastForward)
			scout := w.list(twin, younger, empty)
			w.gets(11500, oldTip, 10*time.Second)
			w.run(time.Minute)
			if w.wantSearch(11499, "contact twin"); !slices.Contains(scout.Probes(), twin.key()) {
				t.Fatal("it does not look for its twin")
			}

			twin.tamper = func(r *wire.SyncReply) *wire.SyncReply { return &wire.SyncReply{ID: r.ID, Withholds: true} }
			w.connect(twin)
			w.run(time.Minute)
			w.wantSearch(11499, "contact twin")

			twin.tamper = nil
			w.gets(11000, oldTip, 2*time.Minute)
			w.run(2 * timing.Probe)
			w.wantSearch(10999, "")

			twin.first = 1 // It has come by more.
			w.gets(1, oldTip, time.Minute)
			if w.run(2 * timing.Probe); len(scout.Probes()) > 0 {
				t.Error("it goes on visiting")
			}
			w.wantSearch(0, "")
		})
	}
}

// Each has some of the blocks, one of them only with damage, and the first block of one leads to a gap.
func TestANewArchiveGathersItsBlocksFromSeveralThatHaveGaps(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	a := &server{name: "a", archive: true, first: 11000, skipped: []span{{500, 4000}, {6000, 10999}}, damaged: 4500}
	b := &server{name: "b", archive: true, first: 9000, skipped: []span{{1, 300}, {4400, 5000}, {8000, 8999}}}
	w := newWorld(t, old(), a, b)
	w.Syncer.fastForward.archive = true
	w.list(a, b)
	w.gets(1, 4499, 5*time.Minute)
	w.gets(4501, 7999, 5*time.Minute)
	w.gets(9000, oldTip, time.Minute)
	w.run(time.Minute)
	w.wantSearch(1001, "contact a")
	w.wantBanned()
}

func TestPeersThatAreSilentOrSlowDoNotKeepOlderBlocksFromAKeeper(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := keeping(t, dripping())
	for i := range 39 {
		w.connect(&server{name: strings.Repeat("x", i+1), cost: 9, tamper: silent})
	}
	w.connect(&server{name: "twin", cost: 9, archive: true, delay: 100 * time.Millisecond})
	w.gets(1, oldTip, 5*time.Minute)
}

func TestPeersThatKeepReconnectingDoNotKeepOlderBlocksFromAKeeper(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	twin, liars := &server{name: "twin", cost: 9, archive: true, tamper: silent}, honest(3 * backlogDepth)[3:]
	w := keeping(t, twin)
	w.reach(oldTip, 10*time.Second)
	for i := range 100 {
		for _, liar := range liars {
			liar.tamper = silent
			w.RemovePeer(liar.key())
			w.connect(liar)
		}
		if w.run(time.Second); i == 10 {
			twin.tamper = nil
		}
	}
	w.gets(1, oldTip, 0)
}

func TestBlocksThatNobodyHasAreAskedForRarely(t *testing.T) {
	w := keeping(t)
	scout := w.list(w.servers...)
	w.reach(oldTip, 5*time.Second)
	before := w.servers[0].asked
	w.run(15 * time.Minute)
	if w.wantSearch(oldEdge-1, ""); w.servers[0].asked-before > 8 || len(scout.Probes()) > 0 {
		t.Errorf("it has asked %d times, and visits %d", w.servers[0].asked-before, len(scout.Probes()))
	}
}

func TestAnArchiveDoesNotBeginWhereAnOrdinaryContactDoes(t *testing.T) {
	peers := honest(2)
	w := newWorld(t, old(), peers...)
	w.Syncer.fastForward.archive = true
	w.list(append(peers, &server{name: "down"})...)
	w.run(time.Minute)
	w.wantFastForwards()
}

func TestAnArchiveDoesNotBeginWhereAStrangerDoes(t *testing.T) {
	peers := honest(2)
	w := newWorld(t, old(), append(peers, &server{name: "stranger", archive: true, first: 500})...)
	w.Syncer.fastForward.archive = true
	w.list(append(peers, &server{name: "down"})...)
	w.run(time.Minute)
	w.wantFastForwards()
}

func TestAnArchiveWhoseContactsHaveAllPrunedWaitsForATourAndForTheirSearches(t *testing.T) {
	for _, searches := range []bool{false, true} {
		peers := honest(2)
		w := newWorld(t, old(), append(peers, &server{name: "stranger", archive: true, first: 500})...)
		w.Syncer.fastForward.archive = true
		wait := w.list(peers...).fullTour() - tick
		if searches {
			peers[0].search, wait = func(uint64) uint32 { return 1 }, time.Minute
		}
		w.run(wait)
		w.wantFastForwards()
	}
}

func TestEveryContactIsProbedForABlockThatTheUsualPeersCannotRepair(t *testing.T) {
	for name, damaged := range map[string]uint64{"they have pruned it": 5, "they have it damaged": oldTip} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, old(), &server{name: "a", damaged: oldTip}, &server{name: "silent", tamper: silent})
			archive := &server{name: "archive", archive: true}
			scout := w.list(archive)
			for i := range 3 * probesAtOnce {
				c := &contact{Contact: wire.Contact{Key: (&server{name: fmt.Sprint(i)}).key()}}
				scout.contacts, scout.validators = append(scout.contacts, c), append(scout.validators, c)
			}
			w.startAt(oldTip)
			if w.run(time.Second); len(scout.Probes()) > 0 {
				t.Fatal("it visits for no reason")
			}
			w.Repair(damaged)
			probed := map[chain.PublicKey]bool{}
			for range 30 {
				w.run(time.Second)
				for _, key := range scout.Probes() {
					probed[key] = true
				}
				if len(scout.Probes()) > 1+probesAtOnce {
					t.Fatalf("it visits %d at once", len(scout.Probes()))
				}
			}
			if len(probed) != 1+len(scout.validators) {
				t.Errorf("it has visited %d", len(probed))
			}
			w.connect(archive)
			if w.run(3 * timing.Probe); len(w.repaired) != 1 || len(scout.Probes()) > 0 {
				t.Errorf("it has repaired %v, and still visits %d", w.repaired, len(scout.Probes()))
			}
		})
	}
}

// The node cannot tell this liar from a twin that has died, whose blocks it may then be the last to hold.
func TestAContactThatSendsOldBlocksAndStopsDoesNotStopAKeeper(t *testing.T) {
	liar := &server{name: "liar", archive: true, first: 10000, tamper: func(r *wire.SyncReply) *wire.SyncReply {
		if len(r.Blocks) > 0 && r.Blocks[0].Proof.Header.Height > 11000 {
			return nil
		}
		return r
	}}
	w := newWorld(t, old(), append(honest(3), liar)...)
	w.Syncer.fastForward.window = 24 * time.Hour
	w.list(liar)
	w.reach(oldTip, 5*time.Minute)
}

// amongValidators returns the world of validator 0 of four, with an empty disk. It lists all four, and any followers.
// The others are archives that began at block 100, and the last few of them are down.
func amongValidators(t *testing.T, down int, followers ...wire.Contact) *world {
	h := &history{Network: chaintest.New(4, func(p *chain.Params) { p.Retention.Duration = time.Minute })}
	for parent := h.Anchor(); len(h.blocks) < 300; parent = h.blocks[len(h.blocks)-1].Header().Anchor() {
		h.blocks = append(h.blocks, h.Block(parent, "test"))
	}
	w, contacts := newWorld(t, h), followers
	for i, v := range h.Validators {
		if contacts = append(contacts, wire.Contact{Key: v.Key}); i > 0 && i < 4-down {
			w.connect(&server{id: v.Key, archive: true, first: 100})
		}
	}
	NewScout(w.Syncer, h.Validators[0].Key, contacts, nil)
	return w
}

func TestAValidatorDoesNotWaitForItself(t *testing.T) {
	w := amongValidators(t, 0)
	w.Syncer.fastForward.archive = true
	w.reach(300, timing.Probe/2)
}

func TestNoContactThatIsDownKeepsAValidatorFromCatchingUp(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	archive := amongValidators(t, 1)
	archive.Syncer.fastForward.archive = true
	keeper := amongValidators(t, 0, wire.Contact{Key: chain.PublicKey{1}})
	keeper.Syncer.fastForward.window = time.Hour
	for _, w := range []*world{archive, keeper} {
		w.gets(100, 300, 2*timing.Probe)
	}
}

func TestNoContactThatIsDownKeepsAFollowerFromCatchingUp(t *testing.T) {
	w := newWorld(t, old(), honest(3)...)
	w.Syncer.fastForward.window = time.Hour
	w.list(&server{name: "down"})
	w.reach(oldTip, 5*time.Minute)
}

// The node's next block has just left its window, so its twin sends it and offers no edge. That takes longer than a tour.
func TestAKeeperGetsWhatASlowContactIsSendingIt(t *testing.T) {
	h := newHistory(2000, 56*time.Second, 2, 100000)
	twin := &server{id: h.Validators[0].Key, archive: true, delay: 4 * time.Second}
	w := newWorld(t, h, append(honest(3), twin)...)
	w.Syncer.fastForward.window = 1500 * time.Second
	w.list(twin)
	w.startAt(360)
	w.gets(499, 660, 10*time.Minute) // The first of those is the oldest in its window at the tip.
}

func TestAKeeperIsNotStoppedByAContactThatIsMoreThanAWindowBehind(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		stale := &server{name: "stale", tip: 5000, delay: delay}
		peers := append(honest(3), stale)
		w := newWorld(t, old(), peers...)
		w.Syncer.fastForward.window = 24 * time.Hour
		w.list(peers...)
		w.reach(oldTip, time.Minute)
		w.gets(5000-61, 5000, time.Minute)
	}
}

// awayTwin returns the world of a keeper with an empty disk, a minute after its start. Its twin, a validator, is not there yet.
func awayTwin(t *testing.T, marked bool) (*world, *server) {
	twin := &server{name: "v0", id: old().Validators[0].Key, archive: true, first: 11000}
	w := newWorld(t, old(), honest(3)...)
	w.Syncer.fastForward.window = 24 * time.Hour
	var twins []chain.PublicKey
	if marked {
		twins = append(twins, twin.key())
	}
	NewScout(w.Syncer, chain.PublicKey{}, []wire.Contact{{Key: twin.key(), Name: twin.name}}, twins)
	w.run(time.Minute)
	return w, twin
}

func TestAKeeperKeepsProbingItsTwinThoughThatIsAValidator(t *testing.T) {
	w, twin := awayTwin(t, true)
	for range 60 {
		if w.run(time.Second); !slices.Contains(w.Syncer.fastForward.scout.Probes(), twin.key()) {
			t.Fatal("it does not look for its twin")
		}
	}
}

func TestAKeeperGetsOlderBlocksFromAnyValidatorThatWasAway(t *testing.T) {
	w, twin := awayTwin(t, false)
	w.wantSearch(oldEdge-1, "contact v0")
	for end := w.clock.Add(2 * time.Minute); !slices.Contains(w.Syncer.fastForward.scout.Probes(), twin.key()); w.run(tick) {
		if w.clock.After(end) {
			t.Fatal("it does not visit that validator again")
		}
	}
	w.connect(twin)
	w.gets(11000, oldTip, time.Minute)
}

// It holds a few blocks that nobody else has any more.
func TestAKeeperThatIsCutOffJustAfterItsJumpCatchesUp(t *testing.T) {
	w := newWorld(t, newHistory(1400, 1000*time.Second, 2, 100000))
	w.Syncer.fastForward.window = 24 * time.Hour
	first := &server{name: "a", tip: 1200, delay: 50 * time.Millisecond}
	w.connect(first)
	w.reach(230, time.Minute)
	w.RemovePeer(first.key())
	w.servers, w.mail = nil, nil
	w.connect(&server{name: "a", delay: 50 * time.Millisecond})
	w.reach(1400, 5*time.Minute)
}

// No other peer has been heard yet, so nothing says that these blocks end below every window.
func TestAKeeperIsNotStoppedByAStaleContactThatStillHasTheFirstBlock(t *testing.T) {
	stale := &server{name: "stale", tip: 30}
	w := newWorld(t, old(), append(honest(3), stale)...)
	w.Syncer.fastForward.window = 24 * time.Hour
	w.list(stale)
	w.reach(oldTip, 5*time.Minute)
}

// It has fetched all that its only peer had by the time that it learns how far the chain has gone.
func TestAKeeperIsNotStoppedByAStaleContactThatItHeardFirst(t *testing.T) {
	stale := &server{name: "stale", tip: 5000}
	w := newWorld(t, old(), stale)
	w.Syncer.fastForward.window = 24 * time.Hour
	w.list(stale)
	w.reach(5000, time.Minute)
	w.connect(honest(1)[0])
	w.reach(oldTip, time.Minute)
}

// No contact has the blocks between that peer's and its twin's.
func TestANewArchiveIsNotStoppedByAStalePeerThatStillHasTheFirstBlock(t *testing.T) {
	twin := &server{name: "twin", archive: true, first: 11000, cost: 9}
	w := newWorld(t, old(), append(honest(3), &server{name: "stale", tip: 30}, twin)...)
	w.Syncer.fastForward.archive = true
	w.list(twin)
	w.reach(oldTip, 5*time.Minute)
}

func TestABlockThatIsDamagedAtItsTwinDoesNotStopAKeeper(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	twin := &server{name: "twin", archive: true, damaged: 3}
	w := keeping(t, twin)
	w.list(twin)
	w.gets(4, oldTip, time.Minute)
}

func TestABlockThatIsDamagedAtItsTwinDoesNotStopAnArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	twin := &server{name: "twin", archive: true, damaged: 3}
	w := newWorld(t, old(), append(honest(3), twin)...)
	w.Syncer.fastForward.archive = true
	w.list(twin)
	w.gets(4, oldTip, time.Minute)
}

func TestABlockThatIsDamagedAtAKeeperDoesNotStopAnArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	keeper := &server{name: "keeper", archive: true, damaged: 3, tamper: func(r *wire.SyncReply) *wire.SyncReply {
		r.Archive = false
		return r
	}}
	w := newWorld(t, old(), append(honest(3), keeper)...)
	w.Syncer.fastForward.archive = true
	w.list(keeper)
	w.gets(4, oldTip, time.Minute)

	keeper.damaged = 0
	w.gets(1, oldTip, 2*time.Minute)
}

// The keeper holds blocks, its next one is the rotten one, and its twin is its only contact.
func TestAKeeperThatMeetsARottenBlockCatchesUpAndLacksOnlyThat(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	twin := &server{name: "twin", archive: true, damaged: 3}
	w := keeping(t, twin)
	w.list(twin)
	w.startAt(2)
	w.reach(oldTip, 10*time.Second)
	w.gets(4, oldTip, time.Minute)
	w.run(2 * timing.Probe)
	w.wantSearch(1, "contact twin")
}

func TestNoContactMakesAnArchiveJumpWhileItsTwinMayHaveTheBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, excuse := range map[string]func(*wire.SyncReply) *wire.SyncReply{
		"silent":     silent,
		"rebuilding": func(r *wire.SyncReply) *wire.SyncReply { return &wire.SyncReply{ID: r.ID, Withholds: true} },
	} {
		t.Run(name, func(t *testing.T) {
			liar, twin := &server{name: "liar", archive: true, first: 11000}, &server{name: "twin", archive: true, cost: 9, tamper: excuse}
			w := newWorld(t, old(), append(honest(3), liar, twin)...)
			w.Syncer.fastForward.archive = true
			w.list(liar, twin)
			w.startAt(30)
			w.run(3 * time.Minute)
			twin.tamper = nil
			w.gets(1, oldTip, 2*time.Minute)
			w.wantFastForwards()
		})
	}
}

// Only the last validator of the tour has the blocks, and nothing marks it as a twin.
func TestAnArchiveAsksEveryValidatorBeforeItJumps(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	liar, last := &server{name: "liar", archive: true, first: 11000}, &server{name: "last", archive: true, cost: 9}
	w := newWorld(t, old(), append(honest(3), liar)...)
	w.Syncer.fastForward.archive = true
	scout := w.list(liar)
	for _, s := range append(slices.Repeat(honest(1), 119), last) {
		c := &contact{Contact: wire.Contact{Key: s.key()}}
		scout.contacts, scout.validators = append(scout.contacts, c), append(scout.validators, c)
	}
	w.startAt(30)
	for end := w.clock.Add(2 * time.Minute); !slices.Contains(scout.Probes(), last.key()) && w.clock.Before(end); {
		w.run(time.Second)
	}
	w.connect(last)
	w.gets(1, oldTip, time.Minute)
	w.wantFastForwards()
}

// The headers take longer than the peers' grace, so it must jump more than once.
func TestValidatorsThatAreDownDoNotKeepAKeeperJumping(t *testing.T) {
	w := newWorld(t, old(), &server{name: "a", tip: 11000, delay: 500 * time.Millisecond, tamper: func(r *wire.SyncReply) *wire.SyncReply {
		if r.Pruned {
			r.Blocks = r.Blocks[:1]
		}
		return r
	}})
	w.Syncer.fastForward.window, w.growing = time.Hour, true
	w.list(slices.Repeat([]*server{{id: old().Validators[0].Key}}, 2*probesAtOnce)...)
	if w.run(3 * time.Minute); w.anchor.Height+3 < w.servers[0].tip {
		t.Errorf("it is at %d of %d, after %d jumps", w.anchor.Height, w.servers[0].tip, len(w.fastForwards))
	}
}

// dripping returns an archive that sends a block a second.
func dripping() *server {
	return &server{name: "liar", archive: true, delay: time.Second, tamper: func(r *wire.SyncReply) *wire.SyncReply {
		r.Blocks = r.Blocks[:min(1, len(r.Blocks))]
		return r
	}}
}

func TestAContactThatDripsExpiredBlocksDoesNotHoldAKeeperBack(t *testing.T) {
	liar := dripping()
	w := newWorld(t, old(), append(honest(3), liar)...)
	w.Syncer.fastForward.window = time.Hour
	w.list(liar)
	w.startAt(8100)
	w.reach(oldTip, 2*time.Minute)
}

func TestAContactThatLackedTheOlderBlocksIsAskedAgainWhenItConnects(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	twin := &server{name: "twin"}
	w := keeping(t, twin)
	w.list(twin)
	w.run(12 * time.Minute)
	w.wantSearch(oldEdge-1, "")

	w.RemovePeer(twin.key())
	twin.tamper = func(r *wire.SyncReply) *wire.SyncReply { return &wire.SyncReply{ID: r.ID, Withholds: true} }
	w.connect(twin)
	w.run(time.Second)
	w.wantSearch(oldEdge-1, "contact twin")
	twin.archive, twin.tamper = true, nil
	w.gets(1, oldTip, time.Minute)
}

func TestANewArchiveStartsFromAKeeperThatHasFilledInAllThatItSkipped(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	keeper := &server{name: "keeper", filled: 5000}
	w := newWorld(t, old(), append(honest(3), keeper)...)
	w.Syncer.fastForward.archive = true
	w.list(keeper)
	w.gets(1, oldTip, time.Minute)
	w.wantFastForwards()
}

func TestAKeeperCountsAsFilledOnlyWithoutAGap(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := keeping(t)
	if w.run(time.Minute); w.backlog.filled() != 0 {
		t.Error("it counts as filled, though it lacks every older block")
	}
	w.connect(&server{name: "twin", archive: true})
	if w.gets(1, oldTip, time.Minute); w.backlog.filled() != w.older.High {
		t.Error("it does not count as filled")
	}
}

// keepers returns a world for each of some keepers with empty disks. Each lists those that its entry names, and is
// connected to them. A name that has no entry is that of a holder of all blocks, which is down.
func keepers(t *testing.T, contacts map[string]string) (worlds map[string]*world, run func(time.Duration)) {
	worlds = map[string]*world{}
	for name, listed := range contacts {
		w := keeping(t)
		var twins []*server
		for _, other := range strings.Fields(listed) {
			twin := &server{name: other}
			if twins = append(twins, twin); contacts[other] != "" {
				twin.search = func(from uint64) uint32 {
					return worlds[other].backlog.search((&server{name: name}).key(), from)
				}
				w.connect(twin)
			}
		}
		w.list(twins...)
		worlds[name] = w
	}
	return worlds, func(d time.Duration) {
		for names := slices.Sorted(maps.Keys(worlds)); d > 0; d -= tick {
			for _, name := range names {
				worlds[name].run(tick)
			}
		}
	}
}

func TestASearchLastsAsLongAsThatOfAnyTwinAndNoLonger(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, contacts := range map[string]map[string]string{
		"a pair": {"a": "b", "b": "a holder"},
		"a line": {"a": "c", "c": "a d", "d": "c b", "b": "d holder"},
		"a ring": {"a": "c", "c": "b", "b": "a holder"},
		"a mesh": {"a": "b c d", "c": "a b d", "d": "a b c", "b": "a c d holder"},
	} {
		t.Run(name, func(t *testing.T) {
			worlds, run := keepers(t, contacts)
			for range 300 {
				run(100 * time.Millisecond)
				for name, w := range worlds {
					if older := w.Progress().Older; older.Missing > 0 && older.Search == "" {
						t.Fatalf("%s has ended its search", name)
					}
				}
			}
			worlds["b"].connect(&server{name: "holder"}) // It has lost them too.
			run(4 * time.Minute)
			for _, w := range worlds {
				w.wantSearch(oldEdge-1, "")
			}
		})
	}
}

func TestTwinsEndTheirSearchWithinAMinuteOfTheLastAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, contacts := range map[string]map[string]string{
		"a ring": {"a": "c", "c": "b", "b": "a holder"},
		"a mesh": {"a": "b c d", "c": "a b d", "d": "a b c", "b": "a c d holder"},
	} {
		for _, away := range []time.Duration{5 * time.Second, 3 * time.Minute} {
			t.Run(fmt.Sprint(name, " whose last contact is away for ", away), func(t *testing.T) {
				worlds, run := keepers(t, contacts)
				run(away)
				for _, w := range worlds {
					w.wantSearch(oldEdge-1, "its contact")
				}
				worlds["b"].connect(&server{name: "holder"}) // It has lost them too.
				run(time.Minute)
				for _, w := range worlds {
					w.wantSearch(oldEdge-1, "")
				}
			})
		}
	}
}

func TestAKeeperThatHasNotJumpedYetCountsAsSearching(t *testing.T) {
	w, asker := newWorld(t, old()), chain.PublicKey{1}
	w.list(&server{name: "holder"})
	if w.run(time.Second); w.backlog.search(asker, 5) != 0 {
		t.Error("a node that keeps nothing more searches")
	}
	if w.Syncer.fastForward.window = time.Hour; w.backlog.search(asker, 5) != 1 {
		t.Error("it does not search")
	}
}

func TestNoLiarKeepsOlderBlocksFromAKeeperOrEndsItsSearch(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	newest := old().blocks[oldTip-1]
	for name, lie := range map[string]func(*wire.SyncReply){
		"it has nothing":  func(r *wire.SyncReply) { *r = wire.SyncReply{ID: r.ID} },
		"all is damaged":  func(r *wire.SyncReply) { r.Blocks, r.Pruned = nil, false },
		"all is pruned":   func(r *wire.SyncReply) { r.Blocks, r.Pruned = nil, true },
		"it is searching": func(r *wire.SyncReply) { *r = wire.SyncReply{ID: r.ID, Search: uint32(r.ID)} },
		"it has the tip alone": func(r *wire.SyncReply) {
			r.Pruned, r.Blocks = true, []wire.Block{{Proof: newest.Proof(), Blobs: newest.Blobs()}}
		},
		"it has the last of each run": func(r *wire.SyncReply) {
			r.Pruned, r.Blocks = true, r.Blocks[max(0, len(r.Blocks)-1):]
		},
		"a blob is false": func(r *wire.SyncReply) {
			for i := range r.Blocks {
				r.Blocks[i].Blobs = []chain.Blob{chaintest.Blob([]byte("false"))}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			liar, twin := &server{name: "liar", archive: true, delay: 200 * time.Millisecond}, &server{name: "twin", archive: true, cost: 9}
			liar.tamper = func(r *wire.SyncReply) *wire.SyncReply {
				lie(r)
				return r
			}
			w := keeping(t, liar)
			w.list(liar, twin)
			w.reach(oldTip, 10*time.Second)
			if w.run(20 * time.Second); w.Progress().Older.Search == "" {
				t.Fatal("it has ended its search")
			}
			w.connect(twin)
			w.gets(1, oldTip, time.Minute)
		})
	}
}

func TestAnArchiveWhoseNextBlockIsNowhereCatchesUp(t *testing.T) {
	for name, others := range map[string][]*server{
		"it is the only one":        nil,
		"its twin was away with it": {{name: "twin", archive: true, tip: 30}},
		"a keeper has jumped": {{name: "keeper", archive: true, first: 11000, tamper: func(r *wire.SyncReply) *wire.SyncReply {
			r.Archive = false
			return r
		}}},
	} {
		t.Run(name, func(t *testing.T) {
			contacts := append(honest(3), others...)
			w := newWorld(t, old(), contacts...)
			w.Syncer.fastForward.archive = true
			w.list(contacts...)
			w.startAt(30)
			w.reach(oldTip, time.Minute)
		})
	}
}

// The twin may have fetched the block since it said that it lacks it.
func TestATwinsWordThatItLacksABlockEndsWithItsSession(t *testing.T) {
	twin := &server{name: "twin", archive: true, tip: 30}
	contacts := append(honest(3), twin)
	w := newWorld(t, old(), contacts...)
	w.Syncer.fastForward.archive = true
	w.list(contacts...)
	w.startAt(30)
	w.run(timing.Probe)
	w.RemovePeer(twin.key())
	w.run(time.Minute)
	w.wantFastForwards()
}

// Two followers that list each other share a session, which either may end.
func TestATwinThatKeepsHangingUpDoesNotKeepAnArchiveWaiting(t *testing.T) {
	twin := &server{name: "twin"}
	contacts := append(honest(3), twin)
	w := newWorld(t, old(), contacts...)
	w.Syncer.fastForward.archive = true
	w.list(contacts...)
	w.startAt(30)
	for range 6 {
		w.run(200 * time.Millisecond)
		w.RemovePeer(twin.key())
		w.run(3800 * time.Millisecond)
		w.connect(twin)
	}
	w.reach(oldTip, time.Second)
}

func TestAnArchiveCatchesUpWhileItsTwinIsDown(t *testing.T) {
	contacts := honest(3)
	w := newWorld(t, old(), contacts...)
	w.Syncer.fastForward.archive = true
	w.list(append(contacts, &server{name: "twin"})...)
	w.startAt(30)
	w.reach(oldTip, 5*time.Minute)
}

func TestAnArchiveWhoseTwinIsDownCatchesUpWithinAMinute(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	contacts := honest(3)
	w := newWorld(t, old(), contacts...)
	w.Syncer.fastForward.archive = true
	w.list(append(contacts, &server{name: "twin"})...)
	w.startAt(30)
	w.reach(oldTip, time.Minute)
	w.run(time.Minute)
	w.wantSearch(oldEdge-31, "contact twin")
	w.connect(&server{name: "twin", archive: true})
	w.gets(1, oldTip, time.Minute)
}

func TestAnArchiveThatJumpsWhileItsTwinIsDownDeniesAndLosesNoBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	twin, contacts := &server{name: "twin", archive: true}, honest(3)
	w := newWorld(t, old(), contacts...)
	w.Syncer.fastForward.archive = true
	w.list(append(contacts, twin)...)
	w.startAt(30)
	w.AddPeer(twin.key(), 0) // It may only be restarting.
	w.RemovePeer(twin.key())
	w.run(timing.ArchivePatience - time.Second)
	w.wantFastForwards()
	w.reach(oldTip, time.Minute)
	w.run(time.Minute)
	w.wantSearch(oldEdge-31, "contact twin")
	w.connect(twin)
	w.gets(1, oldTip, time.Minute)
}

func TestANewArchiveCatchesUpThoughNoContactIsAnArchive(t *testing.T) {
	contacts := honest(2)
	w := newWorld(t, old(), contacts...)
	w.Syncer.fastForward.archive = true
	w.list(contacts...)
	w.reach(oldTip, timing.ArchivePatience+time.Minute)
}

func TestANewArchiveCatchesUpWithinAMinuteThoughNoContactIsAnArchive(t *testing.T) {
	contacts := honest(2)
	w := newWorld(t, old(), contacts...)
	w.Syncer.fastForward.archive = true
	w.list(contacts...)
	w.reach(oldTip, time.Minute)
	w.connect(&server{name: "late", archive: true})
	w.gets(1, oldTip, 2*time.Minute)
}

func TestAnArchiveCatchesUpWithinAMinuteThoughItsTwinIsSilent(t *testing.T) {
	bug := known.Open(t, 449, "at 30 of")
	contacts := append(honest(2), &server{name: "twin", archive: true, tamper: silent})
	w := newWorld(t, old(), contacts...)
	w.Syncer.fastForward.archive = true
	w.list(contacts...)
	w.startAt(30)
	bug.Check(w.await(oldTip, time.Minute))
}

// One validator has said that it lacks the block. The other has it, and is reached only after the cut.
func TestATourOnWhichAnArchiveIsCutOffDoesNotMakeItJump(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	w := newWorld(t, old())
	w.Syncer.fastForward.archive = true
	plain, holder := honest(1)[0], &server{name: "holder", archive: true, cost: 9}
	scout := w.list()
	for _, s := range []*server{plain, holder} {
		c := &contact{Contact: wire.Contact{Key: s.key()}}
		scout.contacts, scout.validators = append(scout.contacts, c), append(scout.validators, c)
	}
	w.startAt(30)
	w.connect(plain)
	w.run(time.Second)
	w.RemovePeer(plain.key())
	w.run(time.Minute)
	w.connect(plain)
	w.run(timing.Probe)
	w.connect(holder)
	w.gets(1, oldTip, time.Minute)
	w.wantFastForwards()
}

// The peers hold a block for five seconds past its window, and the node's own wait is longer than that.
func TestABlockThatNobodyCanRepairCostsANodeThatKeepsMoreNoOther(t *testing.T) {
	expectAllAfterARottenBlock(t, time.Minute)
}

func TestABlockThatNobodyCanRepairCostsNoOtherInAShortWindow(t *testing.T) {
	expectAllAfterARottenBlock(t, 12*time.Second)
}

func expectAllAfterARottenBlock(t *testing.T, window time.Duration) {
	const rotten = 31
	for name, set := range map[string]func(*fastForward){
		"an archive": func(r *fastForward) { r.archive = true },
		"a keeper":   func(r *fastForward) { r.window = 24 * time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			peers := honest(3)
			for _, s := range peers {
				s.tip, s.damaged = 40, rotten
			}
			w := newWorld(t, newHistory(200, window, 1, 100), peers...)
			set(&w.Syncer.fastForward)
			w.growing = true
			w.list(peers...)
			w.startAt(rotten - 1)
			w.gets(rotten+1, 150, 2*time.Minute)
		})
	}
}

func TestAKeeperWaitsForNoValidatorThatHasLeftButTakesItsBlocks(t *testing.T) {
	first := chaintest.New(1)
	_, later := first.Amend(first.Anchor(), chaintest.ReplaceAll("heir"))
	leaver, w := &server{name: "leaver", id: first.Validators[0].Key, archive: true, first: 11000}, keeping(t)
	w.charter = later.Charter
	w.list(leaver)
	w.charter = w.history.Charter
	w.gets(oldEdge, oldTip, 10*time.Second)
	w.run(2 * timing.Probe)
	if older := w.Progress().Older; older.Missing == 0 || older.Search != "" {
		t.Errorf("its older blocks are %+v", older)
	}
	w.connect(leaver)
	w.gets(11000, oldTip, 10*time.Second)
}

func TestAPeerThatRebuildsItsIndexGetsNoGapFilledWithoutACertificate(t *testing.T) {
	w := newWorld(t, newHistory(400, time.Minute, 0, 0), honest(1)...)
	w.Syncer.fastForward.window = 24 * time.Hour
	w.reach(400, 10*time.Second)
	rebuilder := &server{name: "rebuilder", tamper: func(r *wire.SyncReply) *wire.SyncReply {
		return &wire.SyncReply{ID: r.ID, Withholds: true, Damaged: w.history.blocks[0].Header()}
	}}
	w.connect(rebuilder)
	if w.run(10 * time.Second); rebuilder.asked == 0 || w.shelved[1] {
		t.Errorf("it has asked %d times, and shelved %v", rebuilder.asked, w.shelved)
	}
}

func TestAnOldSearchIsStaleUntilEveryContactHasAnsweredAgain(t *testing.T) {
	twin := &server{name: "twin", archive: true, first: 11000}
	w := keeping(t, twin)
	w.list(twin)
	w.gets(11000, oldTip, time.Minute)
	wantStale := func(want bool) {
		t.Helper()
		if w.wantSearch(10999, ""); w.Progress().Older.Stale != want {
			t.Fatalf("its older blocks are %+v", w.Progress().Older)
		}
	}
	w.run(12 * time.Minute)
	wantStale(true)
	w.RenewSearch()
	wantStale(true)
	w.run(2 * time.Second)
	wantStale(false)

	w.run(12 * time.Minute)
	twin.first = 1 // It has come by more.
	wantStale(true)
	w.RenewSearch()
	w.run(2 * time.Second)
	if older := w.Progress().Older; older.Missing == 10999 {
		t.Errorf("it has not asked its twin: %+v", older)
	}
}

// A contact that never answers makes the tours rare, and a validator that keeps blobs too would say only on the next that its own search has ended.
func TestAKeeperStaysWithAValidatorForAsLongAsThatIsSearching(t *testing.T) {
	hops := uint32(1)
	v := &server{name: "v", search: func(uint64) uint32 { return hops }}
	w, c := keeping(t), &contact{Contact: wire.Contact{Key: v.key(), Name: v.name}}
	scout := w.list()
	scout.contacts = []*contact{c, {Contact: wire.Contact{Key: (&server{name: "gone"}).key()}, retired: true}}
	scout.validators = scout.contacts
	isConnected := false
	run := func(d time.Duration) {
		for ; d > 0; d -= time.Second {
			if isProbed := slices.Contains(scout.Probes(), v.key()); isProbed && !isConnected {
				w.connect(v)
			} else if !isProbed && isConnected {
				w.RemovePeer(v.key())
			}
			isConnected = slices.Contains(scout.Probes(), v.key())
			w.run(time.Second)
		}
	}
	run(62 * time.Second)
	w.wantSearch(oldEdge-1, "contact v is still looking")
	hops = 0
	run(15 * time.Second)
	w.wantSearch(oldEdge-1, "")
}

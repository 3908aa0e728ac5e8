package catchup

import (
	"fmt"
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
	return NewScout(w.Syncer, chain.PublicKey{}, contacts)
}

func (w *world) wantRebases(heights ...uint64) {
	w.t.Helper()
	if !slices.Equal(w.rebases, heights) {
		w.t.Fatalf("it rebased on %v, not %v: %+v", w.rebases, heights, w.Progress())
	}
}

func TestANodeFetchesItsOwnWindowFromAnArchiveAndNoMore(t *testing.T) {
	for keep, edge := range map[time.Duration]uint64{0: oldEdge, 10 * time.Minute: oldTip - 601} {
		for _, others := range []int{0, 3} {
			archive := &server{name: "archive", archive: true}
			w := newWorld(t, old(), append(honest(others), archive)...)
			w.Syncer.rebase.window = keep
			w.list(archive)
			for w.anchor.Height == 0 {
				w.run(tick)
			}
			w.wantRebases(edge)
			w.reach(oldTip, 5*time.Second)
		}
	}
}

func TestAnEmptyDiskWaitsForItsContactsAndBeginsWhereTheOldestDoes(t *testing.T) {
	for name, set := range map[string]func(*rebase){
		"an archive": func(r *rebase) { r.archive = true },
		"a keeper":   func(r *rebase) { r.window = 24 * time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			twin, younger := &server{name: "twin", archive: true, first: 11000, cost: 9}, &server{name: "younger", archive: true, first: 11500}
			empty, stranger := &server{name: "empty", tip: 1, archive: true}, &server{name: "stranger", archive: true, first: 500}
			empty.tamper = func(r *wire.SyncReply) *wire.SyncReply { return &wire.SyncReply{ID: r.ID} }
			w := newWorld(t, old(), append(honest(3), younger, empty, stranger)...)
			set(&w.Syncer.rebase)
			scout := w.list(twin, younger, empty)
			w.run(time.Minute)
			if w.wantRebases(); !strings.Contains(w.Progress().Reason, "contact twin") || !slices.Contains(scout.Visits(), twin.key()) {
				t.Fatalf("it does not look for its twin: %+v", w.Progress())
			}

			twin.tamper = func(r *wire.SyncReply) *wire.SyncReply { return &wire.SyncReply{ID: r.ID, Rebuilding: true} }
			w.connect(twin)
			w.run(time.Minute)
			w.wantRebases()

			twin.tamper = nil
			w.reach(oldTip, 2*time.Minute)
			w.wantRebases(11000)
			if w.run(2 * timing.Visit); len(scout.Visits()) > 0 {
				t.Error("it goes on visiting")
			}
		})
	}
}

func TestAnArchiveDoesNotBeginWhereAnOrdinaryContactDoes(t *testing.T) {
	peers := honest(2)
	w := newWorld(t, old(), peers...)
	w.Syncer.rebase.archive = true
	w.list(peers...)
	w.run(time.Minute)
	w.wantRebases()
}

// The chain keeps 1,000 s, and this new node a day. It has fetched half the window when it is cut off for longer than that.
func TestAKeeperDropsNothingInASecondJump(t *testing.T) {
	w := newWorld(t, newHistory(4000, 1000*time.Second, 1, 50000))
	w.Syncer.rebase.window = 24 * time.Hour
	first := &server{name: "a", tip: 2000, delay: 50 * time.Millisecond}
	w.connect(first)
	w.reach(1500, time.Minute)
	w.RemovePeer(first.key())
	w.servers, w.mail = nil, nil
	w.run(time.Second)
	w.connect(&server{name: "a", tip: 4000, delay: 50 * time.Millisecond})
	w.run(time.Minute)
	w.wantRebases(first.Bounds().Earliest)
}

func TestEveryContactIsVisitedForABlockThatTheUsualPeersCannotRepair(t *testing.T) {
	for name, damaged := range map[string]uint64{"they have pruned it": 5, "they have it damaged": oldTip} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, old(), &server{name: "a", damaged: oldTip}, &server{name: "silent", tamper: silent})
			archive := &server{name: "archive", archive: true}
			scout := w.list(archive)
			for i := range 3 * visitsAtOnce {
				scout.validators = append(scout.validators, &contact{Contact: wire.Contact{Key: (&server{name: fmt.Sprint(i)}).key()}})
			}
			w.startAt(oldTip)
			if w.run(time.Second); len(scout.Visits()) > 0 {
				t.Fatal("it visits for no reason")
			}
			w.Repair(damaged)
			visited := map[chain.PublicKey]bool{}
			for range 30 {
				w.run(time.Second)
				for _, key := range scout.Visits() {
					visited[key] = true
				}
				if len(scout.Visits()) > 1+visitsAtOnce {
					t.Fatalf("it visits %d at once", len(scout.Visits()))
				}
			}
			if len(visited) != 1+len(scout.validators) {
				t.Errorf("it has visited %d", len(visited))
			}
			w.connect(archive)
			if w.run(3 * timing.Visit); len(w.repaired) != 1 || len(scout.Visits()) > 0 {
				t.Errorf("it has repaired %v, and still visits %d", w.repaired, len(scout.Visits()))
			}
		})
	}
}

func TestValidatorsThatNeverAnswerCostAKeeperOneTour(t *testing.T) {
	w := newWorld(t, old(), honest(2)...)
	w.Syncer.rebase.window = time.Hour
	NewScout(w.Syncer, chain.PublicKey{}, []wire.Contact{{Key: old().Validators[0].Key}})
	w.run(timing.Visit - time.Second)
	w.wantRebases()
	w.reach(oldTip, timing.Visit)
}

// The node cannot tell this liar from a twin that has died, whose blocks it may then be the last to hold.
func TestAContactThatSendsOldBlocksAndStopsDoesNotStopAKeeper(t *testing.T) {
	if known.Open(t, 63, "no peer has delivered") {
		return
	}
	liar := &server{name: "liar", archive: true, first: 10000, tamper: func(r *wire.SyncReply) *wire.SyncReply {
		if len(r.Blocks) > 0 && r.Blocks[0].Proof.Header.Height > 11000 {
			return nil
		}
		return r
	}}
	w := newWorld(t, old(), append(honest(3), liar)...)
	w.Syncer.rebase.window = 24 * time.Hour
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
	NewScout(w.Syncer, h.Validators[0].Key, contacts)
	return w
}

func TestAValidatorDoesNotWaitForItself(t *testing.T) {
	w := amongValidators(t, 0)
	w.Syncer.rebase.archive = true
	w.reach(300, timing.Visit/2)
}

func TestNoContactThatIsDownKeepsAValidatorFromCatchingUp(t *testing.T) {
	archive := amongValidators(t, 1)
	archive.Syncer.rebase.archive = true
	keeper := amongValidators(t, 0, wire.Contact{Key: chain.PublicKey{1}})
	keeper.Syncer.rebase.window = time.Hour
	for _, w := range []*world{archive, keeper} {
		w.reach(300, 2*timing.Visit)
		w.wantRebases(100)
	}
}

// That follower may be its twin, and a node that has jumped cannot take older blocks any more.
func TestNoContactThatIsDownKeepsAFollowerFromCatchingUp(t *testing.T) {
	if known.Open(t, 108, "may have older blocks") {
		return
	}
	w := newWorld(t, old(), honest(3)...)
	w.Syncer.rebase.window = time.Hour
	w.list(&server{name: "down"})
	w.reach(oldTip, 5*time.Minute)
}

// The node's next block has just left its window, so its twin sends it and offers no edge. That takes longer than a tour.
func TestAKeeperDoesNotJumpOverWhatAContactIsSendingIt(t *testing.T) {
	h := newHistory(2000, time.Minute, 2, 100000)
	twin := &server{id: h.Validators[0].Key, archive: true, delay: 4 * time.Second}
	w := newWorld(t, h, append(honest(3), twin)...)
	w.Syncer.rebase.window = 1500 * time.Second
	w.list(twin)
	w.startAt(360)
	w.reach(520, 10*time.Minute)
	w.wantRebases()
}

func TestAKeeperTakesNoEdgeOfAContactThatIsMoreThanAWindowBehind(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		stale := &server{name: "stale", tip: 5000, delay: delay}
		peers := append(honest(3), stale)
		w := newWorld(t, old(), peers...)
		w.Syncer.rebase.window = 24 * time.Hour
		w.list(peers...)
		w.reach(oldTip, time.Minute)
		w.wantRebases(oldEdge)
	}
}

// awayTwin returns the world of a keeper with an empty disk, a minute after its start. Its twin, a validator, is not there yet.
func awayTwin(t *testing.T, marked bool) (*world, *server) {
	twin := &server{name: "v0", id: old().Validators[0].Key, archive: true, first: 11000}
	w := newWorld(t, old(), honest(3)...)
	w.Syncer.rebase.window = 24 * time.Hour
	if scout := w.list(twin); marked {
		scout.Await([]chain.PublicKey{twin.key()})
	}
	w.run(time.Minute)
	return w, twin
}

func TestAKeeperWaitsForItsTwinThoughThatIsAValidator(t *testing.T) {
	w, twin := awayTwin(t, true)
	if !strings.Contains(w.Progress().Reason, "twin v0") || !slices.Contains(w.Syncer.rebase.scout.Visits(), twin.key()) {
		t.Errorf("it does not look for its twin: %+v", w.Progress())
	}
	w.connect(twin)
	w.reach(oldTip, time.Minute)
	w.wantRebases(11000)
}

func TestAKeeperGetsOlderBlocksFromAnyValidatorThatWasAway(t *testing.T) {
	if known.Open(t, 122, "it rebased on") {
		return
	}
	w, twin := awayTwin(t, false)
	w.connect(twin)
	w.reach(oldTip, time.Minute)
	w.wantRebases(11000)
}

// It holds a few blocks that nobody else has any more, and a store has no room for a gap.
func TestAKeeperThatIsCutOffJustAfterItsJumpCatchesUp(t *testing.T) {
	if known.Open(t, 125, "every peer has pruned") {
		return
	}
	w := newWorld(t, newHistory(1400, 1000*time.Second, 2, 100000))
	w.Syncer.rebase.window = 24 * time.Hour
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
	if known.Open(t, 121, "no peer has delivered") {
		return
	}
	stale := &server{name: "stale", tip: 30}
	w := newWorld(t, old(), append(honest(3), stale)...)
	w.Syncer.rebase.window = 24 * time.Hour
	w.list(stale)
	w.reach(oldTip, 5*time.Minute)
}

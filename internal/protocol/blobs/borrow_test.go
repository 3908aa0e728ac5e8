package blobs_test

import (
	"slices"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// thinNet has 15 relays, of which ten rebuild a full row.
var thinNet = chaintest.New(16, func(p *chain.Params) { p.MaxBlobs = 60 })

// listener is a validator with three neighbours.
type listener struct {
	*node
	proposer int
	heard    []int // the other relays
}

func newListener(t *testing.T) listener {
	l := listener{proposer: newNodeOf(t, thinNet, 0).Heights.Likely(3)}
	l.node = newNodeOf(t, thinNet, (l.proposer+1)%4)
	for v := range 16 {
		if v != l.Env.Index && v != l.proposer {
			l.heard = append(l.heard, v)
		}
	}
	l.commit()
	l.commit()
	return l
}

func (l listener) commit() {
	l.Commit("a")
	l.tend()
}

func (l listener) hearFrom(row *chain.Row, relays ...int) map[int]*wire.Shard {
	shards := dealtOn(thinNet, 3, 0, row, truly)
	for _, relay := range relays {
		l.Must(l.onShard(relay, shards[relay]))
	}
	return shards
}

func TestEachValidatorIsSentJustEnoughShardsByRelaysThatTakeTurns(t *testing.T) {
	var nodes []listener
	for v := range 16 {
		nodes = append(nodes, listener{node: newNodeOf(t, thinNet, v)})
		nodes[v].commit()
		nodes[v].commit()
	}
	likely, relays := nodes[0].Heights.Likely, newListener(t).heard
	relays = slices.DeleteFunc(relays, func(v int) bool { return v == likely(2) || v == likely(4) })
	choosy, bereft := relays[0], relays[1]
	var one, five chain.Set
	one.Add(relays[2])
	for _, relay := range relays[2:7] {
		five.Add(relay)
	}
	sent := map[[2]int]int{}
	for serial := range 8 {
		shards, got := dealtOn(thinNet, 3, 0, fullRow(serial), truly), make([]int, 16)
		for v, own := range shards {
			nodes[v].spreader.OnSpare(choosy, &wire.Spare{Relays: one})
			nodes[v].spreader.OnSpare(bereft, &wire.Spare{Relays: five})
			nodes[v].Must(nodes[v].onShard(likely(3), own))
			_, receivers := blobstest.Take[*wire.Shard](nodes[v].Node)
			for _, to := range append(receivers, v) {
				got[to]++
				sent[[2]int{v, to}]++
			}
		}
		for v := range shards {
			if want := map[bool]int{false: 11, true: 15}[v == bereft]; got[v] != want {
				t.Errorf("%d has %d shards of row %d, want %d", v, got[v], serial, want)
			}
		}
	}
	for _, to := range relays {
		for _, from := range relays {
			if isSpared := to == choosy && from == relays[2]; (sent[[2]int{from, to}] == 0) != isSpared {
				t.Errorf("%d has sent %d %d shards", from, to, sent[[2]int{from, to}])
			}
		}
		if next := sent[[2]int{likely(4), to}]; next > 0 && to != bereft {
			t.Errorf("the next proposer has sent %d %d shards", to, next)
		}
	}
}

func TestRelaysThatAreGoneAreNotCountedOn(t *testing.T) {
	l := newListener(t)
	l.Disconnect(l.heard[0])
	l.commit()
	l.commit()
	if lists, _ := blobstest.Take[*wire.Spare](l.Node); len(lists) != 14 || !slices.Equal(slices.Collect(lists[0].Relays.All()), l.heard[:1]) {
		t.Errorf("it has sent %v", lists)
	}
}

func TestARelayKeepsOnlyThinShardsAndSendsThemOnceIfAsked(t *testing.T) {
	l := newListener(t)
	for _, row := range []*chain.Row{rowOf(blob), fullRow(0)} {
		l.Must(l.onShard(l.proposer, l.hearFrom(row)[l.Env.Index]))
		_, unasked := blobstest.Take[*wire.Shard](l.Node)
		for _, asker := range slices.Repeat(l.heard, 2) {
			l.spreader.Lend(asker, &wire.WantRow{Row: row.Ref(), Pieces: chain.Set{0xff, 0x7f}, Shards: 1})
		}
		_, asked := blobstest.Take[*wire.Shard](l.Node)
		if !slices.Equal(slices.Sorted(slices.Values(append(asked, unasked...))), l.heard) || (asked == nil) != (len(row.Blobs()) == 1) {
			t.Errorf("a shard of %d blobs went to %v, and on request to %v", len(row.Blobs()), unasked, asked)
		}
	}
}

func TestLateRelaysAreSparedForAWhileAndNeverTooMany(t *testing.T) {
	l := newListener(t)
	for serial := range 4 {
		l.hearFrom(fullRow(serial), l.heard[:6]...)
	}
	l.Wait(timing.Delay(0))
	l.tend()
	l.commit()
	if lists, _ := blobstest.Take[*wire.Spare](l.Node); len(lists) == 0 || lists[0].Relays.Len() != 4 || slices.ContainsFunc(l.heard[:6], lists[0].Relays.Has) {
		t.Fatalf("it has sent %v", lists)
	}
	for range 6 {
		l.commit()
	}
	if lists, _ := blobstest.Take[*wire.Spare](l.Node); len(lists) == 0 || lists[len(lists)-1].Relays != nil {
		t.Errorf("later it has sent %v", lists)
	}
}

func TestAShortValidatorAsksEachSparedRelayOnceEvenIfLiarsKeepShardsComing(t *testing.T) {
	for name, c := range map[string]struct{ relays, dribbled, asks int }{
		"enough have come": {10, 0, 0}, "none has come since": {6, 0, 1}, "those of other rows keep coming": {6, 18, 1},
	} {
		l := newListener(t)
		l.hearFrom(fullRow(0), l.heard[:c.relays]...)
		l.Wait(timing.Delay(0) / 2)
		l.tend()
		blobstest.ExpectSent[*wire.WantRow](l.Node)
		for serial := range 18 {
			if serial < c.dribbled {
				l.hearFrom(rowOf(sized(serial, 4)), l.heard[9])
			}
			l.Wait(timing.Delay(0) / 2)
			l.tend()
		}
		asked := map[int]int{}
		wants, to := blobstest.Take[*wire.WantRow](l.Node)
		for i, want := range wants {
			if want.Pieces.Len() == 1 {
				asked[to[i]]++
			}
		}
		wants = slices.DeleteFunc(wants, func(m *wire.WantRow) bool { return m.Row.Blobs == 1 })
		for _, relay := range l.heard[10:] {
			if asked[relay] != c.asks || len(wants) > c.asks*(8+3) {
				t.Errorf("%s: it has asked %v", name, to)
			}
		}
	}
}

func TestOnlyANeighbourThatWasAskedLendsAndItsFalseShardsAreDropped(t *testing.T) {
	l, row := newListener(t), fullRow(0)
	late := l.heard[9]
	missing := l.hearFrom(row, l.heard[:9]...)[late]
	lender := func() int {
		l.Wait(timing.Delay(0))
		l.tend()
		wants, to := blobstest.Take[*wire.WantRow](l.Node)
		i := slices.IndexFunc(wants, func(m *wire.WantRow) bool { return m.Pieces.Len() == 6 && m.Shards == 1 })
		if i < 0 || to[i] >= 4 {
			t.Fatalf("it has asked %v", to)
		}
		return to[i]
	}
	l.Must(l.onShard(l.heard[0], missing))
	first := lender()
	l.Must(l.onShard(first, forged(missing)))
	if l.has(row.Blobs()...) {
		t.Fatal("it has taken a shard that it did not ask for")
	}
	second := lender()
	if l.Must(l.onShard(second, missing)); second == first || !l.has(row.Blobs()...) || len(l.Host.Banned) > 0 {
		t.Fatalf("after loans from %d and %d it lacks the row, or has banned %v", first, second, l.Host.Banned)
	}
}

func TestAllAskersTogetherBorrowOneRowsWorthUntilTheNextCommit(t *testing.T) {
	for commits, want := range []int{10, 10, 0} {
		l, row := newListener(t), fullRow(0)
		l.hearFrom(row, l.heard...)
		for range commits {
			l.commit()
		}
		for _, asker := range l.heard {
			l.spreader.Lend(asker, &wire.WantRow{Row: row.Ref(), Pieces: chain.Set{0xff, 0x7f}, Shards: 4})
		}
		if lent, _ := blobstest.Take[*wire.Shard](l.Node); len(lent) != want || (l.spreader.Bytes() == 0) != (want == 0) || slices.ContainsFunc(lent, func(m *wire.Shard) bool { return !m.IsLent }) {
			t.Errorf("after %d commits it has lent %d shards, and keeps %d bytes", commits, len(lent), l.spreader.Bytes())
		}
	}
}

func TestAFullDownlinkPutsOffBorrowingWhileShardsComeAndForAsLongAsABlockMayTake(t *testing.T) {
	for dribbles, want := range map[bool]int{false: 3, true: 10} {
		l, delays := newListener(t), 0
		l.Host.Load = 0.9
		l.hearFrom(fullRow(0), l.heard[:9]...)
		for wants := []*wire.WantRow(nil); wants == nil && delays < 20; wants, _ = blobstest.Take[*wire.WantRow](l.Node) {
			if delays++; dribbles {
				l.hearFrom(rowOf(sized(delays, 4)), l.heard[9])
			}
			l.Wait(timing.Delay(0))
			l.tend()
		}
		if delays != want {
			t.Errorf("it has asked after %d delays, want %d", delays, want)
		}
	}
}

func TestARelayTakesOverTheTurnsOfThoseThatHaveFailedWithoutBeingAsked(t *testing.T) {
	for name, c := range map[string]struct {
		then     func(l listener, failed []int)
		standsIn bool
	}{
		"all is well": {func(l listener, _ []int) { l.Outlast() }, false},
		"they die": {func(l listener, failed []int) {
			for _, v := range failed {
				l.Disconnect(v)
			}
		}, true},
		"a height goes by without them": {func(l listener, failed []int) { l.Outlast(failed...) }, true},
		"the row is late, and they are silent": {func(l listener, failed []int) {
			l.Wait(timing.Jitter)
			l.hearFrom(fullRow(0), l.heard[len(failed):][:6]...)
			l.Wait(timing.VotesGrace)
			l.HearAllBut(failed...)
		}, true},
		"only a row of the next height is late, and they are silent": {func(l listener, failed []int) {
			l.Wait(timing.Jitter)
			shards := dealtBy(thinNet, l.Heights.Likely(4), 4, 0, fullRow(1), truly)
			for _, relay := range l.heard[len(failed):][:7] {
				if m := shards[relay]; m != nil {
					l.Must(l.onShard(relay, m))
				}
			}
			l.Wait(timing.VotesGrace)
			l.HearAllBut(failed...)
		}, false},
		"the row is late, but they are heard": {func(l listener, failed []int) {
			l.Wait(timing.Jitter)
			l.hearFrom(fullRow(0), l.heard[len(failed):][:6]...)
			l.Wait(timing.VotesGrace)
			l.HearAllBut()
		}, false},
	} {
		l := newListener(t)
		failed := l.heard[:5]
		l.Must(l.onShard(l.proposer, l.hearFrom(fullRow(0))[l.Env.Index]))
		_, first := blobstest.Take[*wire.Shard](l.Node)
		spared := slices.DeleteFunc(slices.Clone(l.heard[len(failed):]), func(v int) bool { return slices.Contains(first, v) })
		c.then(l, failed)
		for range 2 {
			l.Wait(timing.Jitter)
			l.tend()
		}
		_, later := blobstest.Take[*wire.Shard](l.Node)
		later = slices.DeleteFunc(later, func(v int) bool { return slices.Contains(failed, v) })
		if slices.Sort(later); len(spared) == 0 || c.standsIn && !slices.Equal(later, spared) || !c.standsIn && len(later) > 0 {
			t.Errorf("%s: it has spared %v, and then sent its shard to %v", name, spared, later)
		}
	}
}

func TestARelayThatOwesNothingIsNotTakenForAbsent(t *testing.T) {
	l, row := newListener(t), fullRow(0)
	var spared chain.Set
	for _, relay := range l.heard[:4] {
		spared.Add(relay)
	}
	l.spreader.OnSpare(l.Env.Index, &wire.Spare{Relays: spared})
	l.Must(l.onShard(l.proposer, l.hearFrom(row)[l.Env.Index]))
	blobstest.Take[*wire.Shard](l.Node)
	l.Wait(timing.Jitter)
	l.hearFrom(row, l.heard[4:][:6]...)
	l.Wait(timing.VotesGrace)
	l.HearAllBut(l.heard[:4]...)
	for range 2 {
		l.Wait(timing.Jitter)
		l.tend()
	}
	blobstest.ExpectSent[*wire.Shard](l.Node)
}

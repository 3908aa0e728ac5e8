package swarm

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var network = chaintest.New(4)

// threeSlices is a row of six full blobs.
var threeSlices = rowOfSizes(slices.Repeat([]int{chain.MaxBlobSize}, 6)...)

func rowOfSizes(sizes ...int) *chain.Row {
	var all []chain.Blob
	for i, size := range sizes {
		all = append(all, chaintest.Blob(bytes.Repeat([]byte{byte(i)}, size)))
	}
	return chaintest.Row("demo", all...)
}

func sliceOf(whole *chain.Row, want wire.WantSlice) *wire.Slice {
	r := newRow(whole.Ref())
	r.fill(whole)
	s := &wire.Slice{Row: r.ref, Index: want.Index, Blobs: r.slice(want.Index)}
	if want.Table {
		s.Table = r.table
	}
	return s
}

// rig is one node's swarm, whose first block is decided and has one row. The test plays its peers.
type rig struct {
	*Swarm
	t          *testing.T
	host       *hosttest.Host
	table      *peers.Table
	neighbours []chain.PublicKey
	posted     posted
}

// posted is the blobs of the node's own clients.
type posted map[chain.Hash]chain.Blob

func (p posted) Blob(commitment chain.Hash) (chain.Blob, bool) {
	blob, isHere := p[commitment]
	return blob, isHere
}

func newRig(t *testing.T, self chain.PublicKey) *rig {
	env, host := hosttest.New(t, network, self)
	table := peers.NewTable(env)
	heights := pending.New(env, catchup.New(network.Charter, false, 0, 0), forks.NewGuard(env, table, forks.Order{}))
	heights.Restore()
	inventory := blobs.NewInventory(env, heights, posts.NewIntake(env, heights, network.Keys[0], nil), func(time.Time) {})
	draft := *network.Header(network.Anchor(), "demo")
	draft.SetRows([]*chain.Row{threeSlices}, nil)
	heights.Learn(network.Commit(network.Extend(network.Anchor(), draft), threeSlices.Blobs()...).Certified)
	own := posted{}
	return &rig{Swarm: New(env, heights, table, inventory, own), t: t, host: host, table: table, posted: own}
}

func (r *rig) peer(name string) *peers.Peer {
	if p := r.table.Get(chaintest.Key(name).Public()); p != nil {
		return p
	}
	return r.table.Add(wire.Contact{Key: chaintest.Key(name).Public(), Name: name})
}

// newFollower has some neighbours, and the first validator for its gateway.
func newFollower(t *testing.T, neighbours ...string) *rig {
	r := newRig(t, chaintest.Key("self").Public())
	r.table.Add(wire.Contact{Key: network.Validators[0].Key})
	for _, name := range neighbours {
		r.neighbours = append(r.neighbours, r.peer(name).Key)
	}
	r.wait(0)
	return r
}

// newGateway is a validator that has the row, and so many followers that have each said the same.
func newGateway(t *testing.T, followers int, pull wire.Pull) (*rig, []string) {
	r, names := newRig(t, network.Validators[0].Key), []string{}
	for i := range followers {
		names = append(names, fmt.Sprint("f", i))
		r.hear(names[i], &pull)
	}
	r.inventory.ReceiveRow(threeSlices)
	r.wait(0)
	return r, names
}

func (r *rig) wait(d time.Duration) (useless []chain.PublicKey) {
	if r.host.Time = r.host.Time.Add(d); !r.env.IsValidator() {
		useless = r.Keep([]chain.PublicKey{network.Validators[0].Key}, r.neighbours)
	}
	r.Tend()
	return useless
}

func (r *rig) hear(name string, m wire.Message) {
	r.t.Helper()
	if err := r.Receive(r.peer(name), m); err != nil {
		r.t.Fatal(err)
	}
	r.wait(0)
}

func claimOf(held wire.Slices) *wire.Has {
	return &wire.Has{Rows: []wire.Held{{Row: threeSlices.Ref(), Slices: held}}}
}

// take removes and returns the messages of a type that a peer has been sent.
func take[T wire.Message](r *rig, key chain.PublicKey) (taken []T) {
	r.host.Sent[key] = slices.DeleteFunc(r.host.Sent[key], func(m wire.Message) bool {
		m2, ok := m.(T)
		if ok {
			taken = append(taken, m2)
		}
		return ok
	})
	return taken
}

// asked returns the one request that a neighbour must have been sent.
func (r *rig) asked(name string) wire.WantSlice {
	r.t.Helper()
	wants := take[*wire.WantSlice](r, r.peer(name).Key)
	if len(wants) != 1 {
		r.t.Fatalf("%s was asked for %d slices", name, len(wants))
	}
	return *wants[0]
}

func (r *rig) wantUnasked(name string) {
	r.t.Helper()
	if wants := take[*wire.WantSlice](r, r.peer(name).Key); len(wants) > 0 {
		r.t.Fatalf("%s was asked for %+v", name, wants[0])
	}
}

// shown returns the slices that a peer has been told of since the last call.
func (r *rig) shown(name string) (held wire.Slices) {
	for _, has := range take[*wire.Has](r, r.peer(name).Key) {
		held |= has.Rows[0].Slices
	}
	return held
}

// gets has a peer ask for a slice, and reports whether it is sent.
func (r *rig) gets(name string, index int) bool {
	r.hear(name, &wire.WantSlice{Row: threeSlices.Ref(), Index: index})
	return slices.ContainsFunc(take[*wire.Slice](r, r.peer(name).Key), func(s *wire.Slice) bool { return !s.Refused })
}

func TestANeighbourIsAskedForOneSliceAtATimeAndEachIsPassedOnAsItComes(t *testing.T) {
	r := newFollower(t, "a", "b")
	r.hear("a", claimOf(0b111))
	for i := range 3 {
		want := r.asked("a")
		if r.shown("b") != 0 || r.gets("b", want.Index) || want.Table != (i == 0) {
			t.Fatalf("before %+v has come it is passed on, or the table is asked for again", want)
		}
		r.hear("a", sliceOf(threeSlices, want))
		if r.shown("b") != 1<<want.Index || r.shown("a") != 0 || !r.gets("b", want.Index) || r.gets("b", want.Index) {
			t.Fatalf("slice %d is not named and sent once to just the neighbour that lacks it", want.Index)
		}
	}
	if _, isHere := r.inventory.Row(threeSlices.Ref()); !isHere {
		t.Error("the row is not whole")
	}
}

func TestAFalseSliceBansItsSenderAndIsNotPassedOn(t *testing.T) {
	other := rowOfSizes(slices.Repeat([]int{chain.MaxBlobSize - 1}, 6)...)
	for name, spoil := range map[string]func(*wire.Slice){
		"another blob":        func(s *wire.Slice) { s.Blobs = []chain.Blob{s.Blobs[0], other.Blobs()[0]} },
		"swapped blobs":       func(s *wire.Slice) { s.Blobs = []chain.Blob{s.Blobs[1], s.Blobs[0]} },
		"a blob too few":      func(s *wire.Slice) { s.Blobs = s.Blobs[:1] },
		"no table":            func(s *wire.Slice) { s.Table = nil },
		"half a table":        func(s *wire.Slice) { s.Table = s.Table[:len(s.Table)/2] },
		"another row's slice": func(s *wire.Slice) { s.Table, s.Blobs = other.Table(), other.Blobs()[:2] },
	} {
		r := newFollower(t, "a", "b")
		r.hear("a", claimOf(0b001))
		r.hear("b", claimOf(0b001))
		slice := sliceOf(threeSlices, r.asked("a"))
		spoil(slice)
		if r.Receive(r.peer("a"), slice) == nil {
			t.Errorf("%s: it is accepted", name)
		}
		r.Disconnected(r.peer("a"))
		if r.wait(0); r.asked("b").Index != 0 || r.gets("b", 0) {
			t.Errorf("%s: the slice counts as here", name)
		}
	}
}

func TestAFalseClaimHoldsUpOneSliceForABoundedTime(t *testing.T) {
	r := newFollower(t, "liar", "b")
	r.hear("liar", claimOf(0b111))
	held, wait := r.asked("liar"), timing.SliceWait(sliceSize(threeSlices.Ref()))
	r.hear("b", claimOf(1<<held.Index))
	r.wait(wait - time.Millisecond)
	r.wantUnasked("b")
	if r.wait(2 * time.Millisecond); r.asked("b").Index != held.Index {
		t.Error("another is not asked for the slice")
	}
	r.hear("b", sliceOf(threeSlices, held))
	r.wait(timing.LinkSilence / 2)
	r.wantUnasked("liar")
	if r.wait(timing.LinkSilence / 2); !slices.Equal(r.wait(0), r.neighbours[:1]) {
		t.Error("the liar is not replaced")
	}
}

func TestOnlyNewSlicesHoldSyncOffAndThenTheFollowerIsStarved(t *testing.T) {
	r, gateway := newFollower(t, "a"), network.Validators[0].Key
	r.hear("a", claimOf(0b001))
	slice, wait := sliceOf(threeSlices, r.asked("a")), timing.SliceWait(sliceSize(threeSlices.Ref()))
	r.wait(time.Millisecond)
	r.hear("a", slice)
	take[*wire.Pull](r, gateway)
	for range 3 {
		if r.Reach() != 0 {
			t.Fatal("sync may fetch a block that is coming")
		}
		r.wait(wait + time.Millisecond)
		r.hear("a", slice)
		r.hear("a", claimOf(0b111))
	}
	if r.Reach() == 0 {
		t.Fatal("claims and repeats hold sync off")
	}
	for i, starved := range []bool{true, false} {
		r.wait(time.Duration(i) * timing.RoamEvery)
		if told := take[*wire.Pull](r, gateway); len(told) != 1 || told[0].Starved != starved {
			t.Errorf("its gateway has not been told that it is starved: %t", starved)
		}
	}
}

func TestAFollowerWithNoNeighbourSaysThatItIsStarved(t *testing.T) {
	if told := take[*wire.Pull](newFollower(t), network.Validators[0].Key); len(told) != 1 || *told[0] != (wire.Pull{From: wire.Gateway, Starved: true}) {
		t.Errorf("its gateway was told %v", told)
	}
}

func TestCallersAreBoundedAndOneThatBringsNothingLosesItsPlace(t *testing.T) {
	r := newFollower(t)
	isFull := func(name string) bool { return len(take[*wire.Pull](r, r.peer(name).Key)) > 0 }
	for i := range maxCallers + 1 {
		name := fmt.Sprint("f", i)
		r.wait(time.Millisecond)
		if r.hear(name, &wire.Pull{From: wire.Neighbour}); isFull(name) != (i == maxCallers) {
			t.Fatalf("caller %d is refused: %t", i, i != maxCallers)
		}
	}
	r.wait(timing.RepairWithin)
	if r.hear("new", &wire.Pull{From: wire.Neighbour}); isFull("new") || !isFull("f0") {
		t.Error("the idlest has kept its place")
	}
}

func TestWhatIsRememberedOfClaimsIsBounded(t *testing.T) {
	var c claims
	for i := range 10 * maxClaims {
		c.add([]wire.Held{{Row: chain.RowRef{Size: i}, Slices: 1}})
		if len(c.newer)+len(c.older) > 2*maxClaims || c.of(chain.RowRef{Size: max(0, i-maxClaims)}) != 1 {
			t.Fatalf("after %d claims it has %d", i, len(c.newer)+len(c.older))
		}
	}
}

// The followers take what they can, shown or not, and never say that they have it. The uplink has nothing to spare.
func TestAGatewaySendsTwoCopiesAtMostHoweverManyAsk(t *testing.T) {
	for _, pull := range []wire.Pull{{From: wire.Gateway}, {From: wire.Gateway, Starved: true}, {From: wire.Neighbour}} {
		r, names := newGateway(t, 3, pull)
		r.host.SyncRoom = r.host.Now().Add(time.Hour)
		sent := 0
		for step := range 100 {
			for _, name := range names {
				r.hear(name, &wire.Pull{From: pull.From, Starved: pull.Starved && step%20 < 15})
				for index := range 3 {
					if r.gets(name, index) {
						sent++
					}
				}
			}
			r.wait(timing.Jitter)
		}
		sent += min(0, r.seeder.credit) / sliceSize(threeSlices.Ref()) // First copies may overdraw it, and the next row pays.
		if want := map[wire.Role]int{wire.Gateway: maxCopies * 3}[pull.From]; sent != want {
			t.Errorf("%+v: it has sent %d slices", pull, sent)
		}
	}
}

// Six starved followers want the row's three slices each. Two copies are six slices.
func TestStarvedFollowersTakeTurnsAtTwoCopiesAndThenAtTheSpareUplink(t *testing.T) {
	r, names := newGateway(t, 6, wire.Pull{From: wire.Gateway, Starved: true})
	r.host.SyncRoom = r.host.Now().Add(time.Second)
	for _, name := range names {
		for index := range 3 {
			if err := r.Receive(r.peer(name), &wire.WantSlice{Row: threeSlices.Ref(), Index: index}); err != nil {
				t.Fatal(err)
			}
		}
	}
	for step, want := range []struct {
		slices  int
		isSpare bool
	}{{1, false}, {0, false}, {2, true}} {
		r.wait(time.Duration(step) * 400 * time.Millisecond)
		for _, name := range names {
			got := take[*wire.Slice](r, r.peer(name).Key)
			if len(got) != want.slices || slices.ContainsFunc(got, func(s *wire.Slice) bool { return s.Refused || s.Spare != want.isSpare }) {
				t.Fatalf("at step %d, %s was sent %d slices, and should get %+v", step, name, len(got), want)
			}
		}
	}
}

func TestOnlySoManyRequestsOfAStarvedFollowerWait(t *testing.T) {
	r, names := newGateway(t, 1, wire.Pull{From: wire.Gateway, Starved: true})
	key := r.peer(names[0]).Key
	r.host.Full = map[chain.PublicKey]bool{key: true}
	for range maxRequests + 5 {
		r.hear(names[0], &wire.WantSlice{Row: threeSlices.Ref()})
	}
	if refusals := len(take[*wire.Slice](r, key)); refusals != 5 {
		t.Errorf("%d were answered", refusals)
	}
}

func TestAFollowerThatLagsAsksAPromptNeighbourForMoreUnlessItsDownlinkIsFull(t *testing.T) {
	for load, want := range map[float64]int{0.2: 2, 0.95: 1} {
		r := newFollower(t, "a")
		next := r.heights.Current().Decision().Header().Anchor()
		r.heights.Learn(network.Block(next, "demo").Certified)
		r.host.Load = load
		r.hear("a", claimOf(0b111))
		r.hear("a", sliceOf(threeSlices, r.asked("a")))
		if got := len(take[*wire.WantSlice](r, r.peer("a").Key)); got != want {
			t.Errorf("at a load of %v it has asked for %d slices", load, got)
		}
	}
}

func TestAGatewayShowsASliceToAnotherUntilMostHaveIt(t *testing.T) {
	for holders, want := range map[int]bool{1: true, 2: true, 21: false} {
		r, names := newGateway(t, 40, wire.Pull{From: wire.Gateway})
		var all wire.Slices
		for _, name := range names {
			held := r.shown(name)
			if all&held != 0 {
				t.Fatal("a slice is shown to two at once")
			}
			all |= held
		}
		if all != 0b111 {
			t.Fatalf("it has shown the slices %b", all)
		}
		for _, name := range names[:holders] {
			r.hear(name, claimOf(0b111))
		}
		r.wait(time.Second)
		if slices.ContainsFunc(names, func(name string) bool { return r.shown(name) != 0 }) != want {
			t.Errorf("with %d holders it shows more: %t", holders, !want)
		}
	}
}

func TestFalseClaimsKeepNothingFromAStarvedFollower(t *testing.T) {
	r, names := newGateway(t, 5, wire.Pull{From: wire.Gateway})
	for _, name := range names {
		r.hear(name, claimOf(0b111))
	}
	if slices.ContainsFunc(names, func(name string) bool { return r.gets(name, 0) }) {
		t.Error("one that claims a slice has been sent it")
	}
	r.wait(time.Second)
	if r.hear("honest", &wire.Pull{From: wire.Gateway, Starved: true}); r.shown("honest") != 0b111 || !r.gets("honest", 0) || !r.gets("honest", 1) || !r.gets("honest", 2) {
		t.Error("it has not got the row")
	}
}

func FuzzSlices(f *testing.F) {
	f.Add([]byte{255, 0, 0, 255, 255, 3, 255, 255, 255, 1}, []byte{})
	f.Add([]byte{0}, threeSlices.Table())
	f.Fuzz(func(t *testing.T, lengths, table []byte) {
		if len(lengths) == 0 || len(lengths) > 16 {
			return
		}
		var sizes []int
		for _, length := range lengths {
			sizes = append(sizes, 1+int(length)*(chain.MaxBlobSize-1)/255)
		}
		whole := rowOfSizes(sizes...)
		r, first := newRow(whole.Ref()), sliceOf(whole, wire.WantSlice{})
		first.Table = table
		if _, err := newRow(whole.Ref()).add(first); (err == nil) != bytes.Equal(table, whole.Table()) {
			t.Fatalf("the table is judged wrongly: %v", err)
		}
		for i := wire.SlicesOf(r.ref) - 1; i >= 0; i-- {
			s := sliceOf(whole, wire.WantSlice{Index: i, Table: r.table == nil})
			if _, err := r.add(s); err != nil || chain.SizeOf(r.refs[r.starts[i]:r.starts[i+1]]) > 2*wire.SliceBytes {
				t.Fatalf("slice %d is too large, or %v", i, err)
			}
		}
		if r.whole == nil || r.whole.Ref() != whole.Ref() {
			t.Error("the slices do not make the row")
		}
	})
}

// The chain stands still, so the row stays. A session's peer holds megabytes of claims and early seals. See bug 11001.
func TestAGatewayKeepsNothingOfAFollowersEndedSessions(t *testing.T) {
	for _, isStarved := range []bool{false, true} {
		pull := wire.Pull{From: wire.Gateway, Starved: isStarved}
		r, names := newGateway(t, 1, pull)
		var ended []weak.Pointer[peers.Peer]
		shows := 0
		for range 3 * maxShows {
			r.wait(time.Minute)
			if r.shown(names[0]) != 0 {
				shows++
			}
			p := r.peer(names[0])
			ended = append(ended, weak.Make(p))
			r.Disconnected(p)
			r.table.Remove(p)
			r.hear(names[0], &pull)
		}
		if shows == 0 || !isStarved && shows > maxShows {
			t.Errorf("starved %t: it was shown slices in %d sessions", isStarved, shows)
		}
		runtime.GC()
		if kept := slices.DeleteFunc(ended, func(p weak.Pointer[peers.Peer]) bool { return p.Value() == nil }); len(kept) > 0 {
			t.Errorf("starved %t: %d sessions are kept", isStarved, len(kept))
		}
		if listed := len(r.rows[threeSlices.Ref()].seeds[0].to[starved].shown); listed > 1 {
			t.Errorf("one follower is listed %d times", listed)
		}
	}
}

package catchup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// The window begins at 79, and the grace at 74. A repair takes a pruned block to mean that all up to the edge are pruned too.
func TestOnlyABlockThatHasExpiredAndCannotBeReadIsCalledPruned(t *testing.T) {
	for _, damaged := range []uint64{74, 78, 79} {
		ledger := &server{history: pruning, tip: 100, damaged: damaged}
		for repair, edge := range map[bool]uint64{false: 79, true: 74} {
			for from, pruned := range map[uint64]bool{0: false, 1: true, 73: true, damaged: damaged < 79 && !repair, 75: false, 101: false} {
				reply := Serve(ledger, &wire.SyncRequest{From: from, Count: 1, Partial: repair})
				if c := Check(pruning.Charter, reply); reply.Pruned != pruned || (reply.Tip != nil) != pruned || pruned && max(c.first, c.edge) != edge {
					t.Errorf("from %d, with %d damaged: pruned is %t, with %d blocks", from, damaged, reply.Pruned, len(reply.Blocks))
				}
			}
		}
	}
	if Serve(&server{history: pruning, tip: 100, lost: span{74, 74}}, &wire.SyncRequest{From: 74, Count: 1}).Pruned {
		t.Error("a block that lacks only its certificate is called pruned")
	}
}

// It is inside the peer's own window, so those after it are in no danger.
func TestADamagedOlderBlockIsNotCalledPruned(t *testing.T) {
	for _, damaged := range []uint64{20, 50} {
		if Serve(&server{history: pruning, tip: 100, filled: 50, damaged: damaged}, &wire.SyncRequest{From: damaged, Count: 1}).Pruned {
			t.Errorf("block %d is called pruned", damaged)
		}
	}
}

// An asker bans a peer that goes on past the bytes of a reply.
func TestAReplyEndsWithWhatReachesItsSize(t *testing.T) {
	blocks, headers := newHistory(12, time.Hour, 1, chain.MaxBlobSize), newHistory(80, time.Hour, 255, 1)
	for h, want := range map[*history]int{blocks: 10, headers: 71} {
		reply := Serve(&server{history: h, tip: uint64(len(h.blocks))}, &wire.SyncRequest{From: 1, Count: 100, HeadersOnly: h == headers})
		if checked := Check(h.Charter, reply); checked.err != nil || checked.count() != want {
			t.Errorf("the reply has %d items, not %d: %v", checked.count(), want, checked.err)
		}
	}
}

// serving is a Server with three blocks, which feeds the follower with the key {1}.
type serving struct {
	*Server
	host  *hosttest.Host
	table *peers.Table
}

func newServing(t *testing.T, self chain.PublicKey) serving {
	env, host := hosttest.New(t, tiny.Network, self, tiny.blocks[:3]...)
	table, syncer := peers.NewTable(env), New(tiny.Charter, false, 0, 0)
	heights := pending.New(env, syncer, forks.NewGuard(env, table, forks.Order{}))
	heights.Restore()
	return serving{NewServer(env, heights, table, syncer, func(key chain.PublicKey) bool { return key == chain.PublicKey{1} }), host, table}
}

func (s serving) follower(id byte) *peers.Peer {
	return s.table.Add(wire.Contact{Key: chain.PublicKey{id}})
}

// replies answers all that waits, and returns what a peer has been sent.
func (s serving) replies(p *peers.Peer) (replies []*wire.SyncReply) {
	for s.Answer(time.Time{}); s.host.RunBackground(); s.Answer(time.Time{}) {
	}
	for _, m := range s.host.Take(p.Key) {
		replies = append(replies, m.(*wire.SyncReply))
	}
	return replies
}

func TestEachPeerMayHaveOnlySoManyRequestsWaitingAndTheyEndWithItsSession(t *testing.T) {
	s := newServing(t, chain.PublicKey{9})
	greedy, modest, gone := s.follower(1), s.follower(2), s.follower(3)
	for _, p := range append(slices.Repeat([]*peers.Peer{greedy}, 2*maxWaiting), gone, modest) {
		s.OnRequest(p, &wire.SyncRequest{From: 1, Count: 1})
	}
	s.Disconnected(gone)
	if s.Answer(time.Time{}); len(s.host.Work) != maxServing {
		t.Errorf("%d replies are read at once", len(s.host.Work))
	}
	if got := []int{len(s.replies(greedy)), len(s.replies(modest)), len(s.replies(gone))}; !slices.Equal(got, []int{maxWaiting, 1, 0}) {
		t.Errorf("they got %v replies", got)
	}
}

func TestAValidatorThatWasFarBehindLeavesOldBlocksToTheTree(t *testing.T) {
	validator := tiny.Validators[0].Key
	for name, c := range map[string]struct {
		self   chain.PublicKey
		asker  byte
		from   uint64
		after  time.Duration
		served bool
	}{
		"another's follower": {validator, 2, 1, timing.SyncTimeout*3/2 - time.Millisecond, false},
		"a while later":      {validator, 2, 1, timing.SyncTimeout * 3 / 2, true},
		"its own child":      {validator, 1, 1, 0, true},
		"a new block":        {validator, 2, 2, 0, true},
		"at a follower":      {chain.PublicKey{9}, 2, 1, 0, true},
	} {
		s := newServing(t, c.self)
		s.syncer.Certified(tiny.blocks[2].Certified)
		s.farBehindAt = s.host.Now()
		s.host.Time = s.host.Time.Add(c.after)
		asker := s.follower(c.asker)
		s.OnRequest(asker, &wire.SyncRequest{From: c.from, Count: 1})
		if got := s.replies(asker); len(got) != 1 || got[0].Height != 3 || (len(got[0].Blocks) == 1) != c.served || got[0].Withholds == c.served {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAValidatorThatStaysFarBehindServesAFollowerThatItsTreeDoesNot(t *testing.T) {
	s := newServing(t, tiny.Validators[0].Key)
	s.syncer.Certified(tiny.blocks[2].Certified)
	asker := s.follower(2)
	for range 120 {
		s.host.Time = s.host.Time.Add(time.Second)
		s.farBehindAt = s.host.Now()
		s.OnRequest(asker, &wire.SyncRequest{From: 1, Count: 1})
		for _, reply := range s.replies(asker) {
			if len(reply.Blocks) > 0 {
				return
			}
		}
	}
	t.Error("the follower has got no block in two minutes")
}

func TestRationsAreFewAndAskingMoreOftenTakesNobodyElses(t *testing.T) {
	const followers, seconds = 30, 300
	s := newServing(t, tiny.Validators[0].Key)
	s.syncer.Certified(tiny.blocks[2].Certified)
	var askers []*peers.Peer
	for i := range byte(followers) {
		askers = append(askers, s.follower(2+i))
	}
	served, all := make([]int, followers), 0
	for second := range seconds {
		s.host.Time = s.host.Time.Add(time.Second)
		s.farBehindAt = s.host.Now()
		for i, asker := range askers {
			if i == followers-1 && second%5 != 0 {
				continue
			}
			s.OnRequest(asker, &wire.SyncRequest{From: 1, Count: 1})
			for _, reply := range s.replies(asker) {
				served[i], all = served[i]+len(reply.Blocks), all+len(reply.Blocks)
			}
		}
	}
	if slices.Min(served) < 4 || all > seconds/2 {
		t.Errorf("the followers got %v blocks", served)
	}
}

func TestAValidatorThatRebuildsGivesItsHeadersToAnyFollower(t *testing.T) {
	disk := vfs.NewMem()
	old, err := store.Open(disk, "store", tiny.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(old.Commit(tiny.blocks[:3]...), old.Close(), store.DiscardIndex(disk, "store")); err != nil {
		t.Fatal(err)
	}
	s := newServing(t, tiny.Validators[0].Key)
	if s.env.Store, err = store.Open(disk, "store", tiny.Genesis, store.Options{}); err != nil {
		t.Fatal(err)
	}
	defer s.env.Store.Close()
	if err := errors.Join(s.env.Store.StepRebuild(), s.env.Store.StepRebuild()); err != nil {
		t.Fatal(err)
	}
	s.heights.Restore()
	s.syncer.Certified(tiny.blocks[2].Certified)
	s.farBehindAt = s.host.Now()
	asker := s.follower(2)
	s.OnRequest(asker, &wire.SyncRequest{From: 1, Count: 3, HeadersOnly: true})
	if got := s.replies(asker); len(got) != 1 || !got[0].Withholds || len(got[0].Headers) != 3 {
		t.Errorf("got %+v", got)
	}
}

func TestABlockThatIsHeldAndCannotBeServedIsRepaired(t *testing.T) {
	held := store.Bounds{Kept: 5, Earliest: 7, Tip: chain.Anchor{Height: 9}}
	for _, c := range []struct {
		request wire.SyncRequest
		reply   wire.SyncReply
		repairs int
	}{
		{wire.SyncRequest{From: 5, Count: 1}, wire.SyncReply{}, 1},
		{wire.SyncRequest{From: 9, Count: 1}, wire.SyncReply{}, 1},
		{wire.SyncRequest{From: 1, Count: 1}, wire.SyncReply{Pruned: true}, 1},
		{wire.SyncRequest{From: 4, Count: 1}, wire.SyncReply{}, 0},
		{wire.SyncRequest{From: 10, Count: 1}, wire.SyncReply{}, 0},
		{wire.SyncRequest{From: 5}, wire.SyncReply{}, 0},
		{wire.SyncRequest{From: 5, Count: 1, HeadersOnly: true}, wire.SyncReply{}, 0},
		{wire.SyncRequest{From: 5, Count: 1}, wire.SyncReply{Blocks: make([]wire.Block, 1)}, 0},
	} {
		s := Server{syncer: New(tiny.Charter, false, 0, 0)}
		if s.repairUnserved(held, &c.request, &c.reply); s.syncer.Progress().Repairs != c.repairs {
			t.Errorf("%+v: wrong", c)
		}
	}
}

func TestNoReplyIsReadWhileVotesNeedTheUplink(t *testing.T) {
	s := newServing(t, chain.PublicKey{9})
	s.OnRequest(s.follower(1), &wire.SyncRequest{From: 1, Count: 1})
	for _, busy := range []time.Duration{instant, 0} {
		if s.Answer(s.host.Now().Add(busy)); (len(s.host.Work) == 0) != (busy > 0) {
			t.Errorf("while busy for %s more, it reads %d replies", busy, len(s.host.Work))
		}
	}
}

// slowClock is a host on which a millisecond passes whenever work in the background looks at the clock.
type slowClock struct {
	*hosttest.Host
	working bool
}

func (h *slowClock) Now() time.Time {
	if h.working {
		h.Time = h.Time.Add(time.Millisecond)
	}
	return h.Host.Now()
}

func TestGreedyFollowersGetAFifthOfAValidatorsTimeAndDelayNoValidator(t *testing.T) {
	s := newServing(t, tiny.Validators[0].Key)
	clock := &slowClock{Host: s.host}
	s.env.Host = clock
	greedy, began, served := s.follower(1), s.host.Time, 0
	for ; s.host.Time.Sub(began) < 20*time.Second; s.host.Time = s.host.Time.Add(time.Millisecond) {
		s.OnRequest(greedy, &wire.SyncRequest{From: 1, Count: 3, HeadersOnly: true})
		s.Answer(time.Time{})
		for _, work := range s.host.Work {
			clock.working = true
			then := work()
			clock.working = false
			then()
		}
		s.host.Work, served = nil, served+len(s.host.Take(greedy.Key))
	}
	if spent := time.Duration(served) * time.Millisecond; spent < 4*time.Second || spent > 4*time.Second+2*timing.ServingBurst {
		t.Errorf("it read for %s of 20 s", spent)
	}
	s.readTime[false].Charge(s.host.Now(), time.Hour)
	validator := s.table.Add(wire.Contact{Key: tiny.Validators[0].Key})
	if s.OnRequest(validator, &wire.SyncRequest{From: 1, Count: 1}); len(s.replies(validator)) != 1 {
		t.Error("a validator waits for the followers' time")
	}
}

func TestACheapRequestDoesNotWaitForTheDearRepliesOfEveryGreedyPeer(t *testing.T) {
	const dear, cheap = 20 * time.Millisecond, time.Millisecond
	s := newServing(t, tiny.Validators[0].Key)
	clock := &costlyClock{Host: s.host}
	s.env.Host = clock
	var greedy []*peers.Peer
	for id := range byte(30) {
		greedy = append(greedy, s.follower(10+id))
	}
	modest, began := s.follower(1), s.host.Time
	var asked, answered chain.Time
	var longest time.Duration
	for ; s.host.Time.Sub(began) < 30*time.Second; s.host.Time = s.host.Time.Add(10 * time.Millisecond) {
		for _, p := range greedy {
			s.OnRequest(p, &wire.SyncRequest{From: 1, Count: 3, HeadersOnly: true})
		}
		if asked == 0 && s.host.Time.Sub(began) > 10*time.Second && s.host.Time.Sub(answered) > 250*time.Millisecond {
			asked = s.host.Time
			s.OnRequest(modest, &wire.SyncRequest{From: 1, Count: 1})
		}
		s.Answer(time.Time{})
		modestsTurn := asked != 0 && !slices.ContainsFunc(s.waiting, func(r waitingRequest) bool { return r.from == modest })
		for i, work := range s.host.Work {
			if clock.cost = dear; modestsTurn && i == 0 {
				clock.cost = cheap
			}
			then := work()
			then()
		}
		s.host.Work = nil
		if asked != 0 {
			longest = max(longest, s.host.Time.Sub(asked))
		}
		if len(s.host.Take(modest.Key)) > 0 {
			asked, answered = 0, s.host.Time
		}
	}
	if longest == 0 || longest > 2*servingShare*dear {
		t.Errorf("the modest peer waited for up to %s", longest)
	}
}

// costlyClock is a host on which cost passes once, just after the next look at the clock.
type costlyClock struct {
	*hosttest.Host
	cost time.Duration
}

func (h *costlyClock) Now() time.Time {
	now := h.Host.Now()
	h.Time, h.cost = h.Time.Add(h.cost), 0
	return now
}

func TestAValidatorThatWaitsForAnExpiredBlockServesThoseThatItHas(t *testing.T) {
	s := newServing(t, tiny.Validators[0].Key)
	s.syncer.Certified(old().blocks[oldTip-1].Certified)
	s.syncer.fastForward.waitBegan, s.syncer.meter.movedAt = s.host.Now(), s.host.Now()
	asker := s.follower(2)
	s.host.Time = s.host.Time.Add(time.Minute)
	s.Answer(time.Time{})
	s.OnRequest(asker, &wire.SyncRequest{From: 1, Count: 1})
	if got := s.replies(asker); len(got) != 1 || len(got[0].Blocks) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAValidatorThatWaitsForABlockThatNoPeerCanSendServesThoseThatItHas(t *testing.T) {
	s := newServing(t, tiny.Validators[0].Key)
	s.syncer.Certified(old().blocks[oldTip-1].Certified)
	s.syncer.fastForward.bridge.refusedAt, s.syncer.meter.movedAt = s.host.Now().Add(-timing.SyncTrial), s.host.Now()
	asker := s.follower(2)
	s.host.Time = s.host.Time.Add(time.Minute)
	s.Answer(time.Time{})
	s.OnRequest(asker, &wire.SyncRequest{From: 1, Count: 1})
	if got := s.replies(asker); len(got) != 1 || len(got[0].Blocks) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestARequestWaitsWhileItsPeersQueueIsFull(t *testing.T) {
	s := newServing(t, chain.PublicKey{9})
	slow, prompt := s.follower(1), s.follower(2)
	s.host.Full = map[chain.PublicKey]bool{slow.Key: true}
	s.OnRequest(slow, &wire.SyncRequest{From: 1, Count: 1})
	s.OnRequest(prompt, &wire.SyncRequest{From: 1, Count: 1})
	if got := []int{len(s.replies(slow)), len(s.replies(prompt))}; !slices.Equal(got, []int{0, 1}) {
		t.Errorf("they got %v replies", got)
	}
	if clear(s.host.Full); len(s.replies(slow)) != 1 {
		t.Error("the request was not answered once there was room")
	}
}

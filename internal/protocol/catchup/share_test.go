package catchup

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// heavy is a chain of blocks that are large enough to share.
var heavy = newHistory(40, time.Hour, 3, chain.MaxBlobSize)

// returning returns the script of a node at the genesis with the validators a, b and c nearby, which are there too,
// and the far peers A to H, which have 12 blocks. As a validator it comes after a, so heights 1, 5 and 9 are its own.
func returning(t *testing.T, isFollower bool) *script {
	s, own := newScript(t, heavy), 1
	if isFollower {
		own = -1
	}
	for i, name := range []string{"a", "b", "c"} {
		index := 2 * i
		p := s.peer(name, 0)
		s.AddPeer(p.key(), 1)
		s.Sharer.AddPartner(p.key(), index, own)
		s.holds(name)
	}
	for _, name := range "ABCDEFGH" {
		p := s.peer(string(name), 12)
		s.AddPeer(p.key(), peers.FarCost+int(name))
		p.tip = 12
	}
	s.certify(12)
	return s
}

// holds has a peer at the genesis announce some blocks.
func (s *script) holds(name string, heights ...int) {
	m := &wire.Heartbeat{}
	for _, height := range heights {
		m.Held.Add(height - 1)
	}
	s.Sharer.Holds((&server{name: name}).key(), m)
}

func TestAValidatorFetchesItsOwnHeightsFromAfarAndTheRestFromItsPartners(t *testing.T) {
	s := returning(t, false)
	s.asks(0, "A:1-1 B:5-5 C:9-9")
	s.holds("a", 4, 8)
	s.holds("b", 2, 6)
	s.asks(0, "a:4-4 b:2-2")
	s.answer("a:4-4", func(r *wire.SyncReply) { r.Height = 0 })
	s.asks(0, "a:8-8")
}

func TestABlockThatNoPartnerBringsIsFetchedByTheNextAndThenByAll(t *testing.T) {
	s := returning(t, false)
	s.asks(0, "A:1-1 B:5-5 C:9-9")
	for _, request := range []string{"A:1-1", "B:5-5", "C:9-9"} {
		s.answer(request)
	}
	s.asks(shareWait-instant, "")
	s.asks(instant, "A:4-4 B:8-8 C:12-12")
	s.asks(shareWait-instant, "")
	s.asks(instant, "D:2-2 E:3-3 F:6-6")
}

func TestABlockThatIsStillCrossingIsAlsoAskedOfAPartnerThatHasGotIt(t *testing.T) {
	s := returning(t, false)
	s.asks(0, "A:1-1 B:5-5 C:9-9")
	s.answer("B:5-5")
	s.holds("a", 1, 5)
	s.asks(0, "a:1-1")
	s.holds("b", 1, 5)
	s.asks(0, "")
}

func TestAFollowerLeavesTheOceanToItsValidatorsForAWhile(t *testing.T) {
	s := returning(t, true)
	s.asks(0, "")
	s.asks(lateTurn*shareWait-instant, "")
	s.asks(instant, "A:1-1 B:2-2 C:3-3 D:4-4 E:5-5 F:6-6")
}

func TestOverdueRequestsStillCountAgainstThoseThatMayCrossTheOcean(t *testing.T) {
	s := returning(t, false)
	s.step(0)
	s.asks(timing.SyncTimeout, "D:1-1 E:5-5 F:9-9")
	s.asks(shareLinger-timing.SyncTimeout-instant, "")
	s.asks(instant, "G:1-1 H:5-5 A:9-9")
}

func TestAPeerThatDoesNotSendWhatItAnnouncedRestsAndIsBenchedIfItWasSlowToSaySo(t *testing.T) {
	for took, benched := range map[time.Duration]bool{prompt - instant: false, prompt: true} {
		s := returning(t, false)
		s.step(0)
		s.holds("a", 2)
		s.asks(0, "a:2-2")
		s.step(took)
		s.answer("a:2-2", empty, func(r *wire.SyncReply) { r.Height = 0 })
		s.asks(0, "")
		s.holds("b", 2)
		if s.asks(0, "b:2-2"); s.hasFailed(&server{name: "a"}) != benched {
			t.Errorf("after %s it is benched: %t", took, !benched)
		}
	}
}

func TestAPeerThatHasDeclinedGetsFirstRequestsButNoSecondOne(t *testing.T) {
	s := returning(t, false)
	s.step(0)
	s.holds("a", 2)
	s.asks(0, "a:2-2")
	s.answer("a:2-2", empty, func(r *wire.SyncReply) { r.Height = 0 })
	s.holds("b", 2, 3)
	s.asks(timing.SyncBeat, "b:2-2")
	s.holds("a", 2, 3)
	s.asks(0, "a:3-3")
	s.answer("a:3-3", empty, func(r *wire.SyncReply) { r.Height = 0 })
	s.asks(2*timing.SyncBeat, "")
}

func TestWhereRepliesAreSlowARequestIsWaitedForLonger(t *testing.T) {
	for mean, wait := range map[time.Duration]time.Duration{0: timing.SyncTimeout, 2 * time.Second: 4 * time.Second, time.Hour: shareLinger} {
		s := returning(t, true)
		s.pipeline.sharedTime = mean
		s.holds("a", 1)
		s.holds("b", 1)
		asked := s.step(0)
		if s.step(wait - instant); s.pipeline.requests[0].overdue {
			t.Errorf("with a mean of %s, %s is overdue before %s", mean, asked, wait)
		}
		if s.step(instant); !s.pipeline.requests[0].overdue {
			t.Errorf("with a mean of %s, %s is not overdue after %s", mean, asked, wait)
		}
	}
}

func TestANodeSharesOnlyMiddlingBlocksAndOnlyWithPeersThatAreBehindToo(t *testing.T) {
	for name, change := range map[string]func(*script){
		"small blocks":       func(s *script) { s.Sharer.blockBytes = minSharedBytes - 1 },
		"large blocks":       func(s *script) { s.Sharer.blockBytes = maxSharedBytes + 1 },
		"it is near the tip": func(s *script) { s.moveTo(12 - timing.MaxLag) },
		"the others are": func(s *script) {
			for _, name := range "abc" {
				s.Hint((&server{name: string(name)}).key(), 12-timing.MaxLag, s.now)
			}
		},
	} {
		s := returning(t, false)
		change(s)
		if s.step(0); len(s.pipeline.requests) == 0 || slices.ContainsFunc(s.pipeline.requests, func(r *request) bool { return r.shared }) {
			t.Errorf("%s: it shares, or asks for nothing", name)
		}
	}
}

func TestHoweverManyPeersOfferBlocksThoseUnderWayFitTwiceTheWindow(t *testing.T) {
	s := returning(t, true)
	s.certify(40)
	s.Sharer.blockBytes = minSharedBytes
	for i := range 90 {
		s.AddPeer(s.peer(fmt.Sprint("f", i), 40).key(), 0)
	}
	if asked := len(strings.Fields(s.step(0))); asked != 2*windowBytes/heavy.MaxBlockBytes() {
		t.Errorf("it asked for %d blocks", asked)
	}
}

func TestBlocksThatWaitForAGapAreAnnouncedAndServed(t *testing.T) {
	s := newServing(t, chain.PublicKey{9})
	behind, ahead := s.follower(1), s.follower(2)
	s.syncer.AddPeer(behind.Key, 0)
	s.syncer.AddPeer(ahead.Key, 0)
	s.syncer.Hint(ahead.Key, 7, s.host.Now())
	s.syncer.pipeline.chunks = []chunk{{span: span{6, 7}, blocks: tiny.blocks[5:7]}}
	for _, after := range []time.Duration{0, 2*timing.SyncBeat - instant} {
		s.host.Time, s.syncer.Sharer.hasNews = s.host.Time.Add(after), true
		s.Announce(func() *wire.Heartbeat { return &wire.Heartbeat{Height: 3} })
	}
	told := s.host.Take(behind.Key)
	if len(told) != 1 || !slices.Equal(told[0].(*wire.Heartbeat).Held, chain.Set{0b1100}) || len(s.host.Take(ahead.Key)) > 0 {
		t.Errorf("the peer that is behind was sent %+v, or the other one anything", told)
	}
	s.OnRequest(behind, &wire.SyncRequest{From: 6, Count: 5})
	if reply := s.replies(behind)[0]; len(reply.Blocks) != 2 || reply.Height != 3 || Check(tiny.Charter, reply).err != nil {
		t.Errorf("it serves %+v", reply)
	}
}

func TestFollowersAskTheirValidatorsForDifferentBlocksThatNoNeighbourHas(t *testing.T) {
	asked := map[string]bool{}
	for seed := range uint64(40) {
		s := returning(t, true)
		s.Chooser.Rand = rand.New(rand.NewPCG(seed, 0))
		s.byKey[(&server{name: "a"}).key()].isValidator = true
		s.holds("a", 1, 2, 3, 4, 5)
		s.holds("b", 1, 2)
		asked[s.step(0)] = true
	}
	if got := slices.Sorted(maps.Keys(asked)); !slices.Equal(got, []string{"a:3-3 b:1-1", "a:4-4 b:1-1", "a:5-5 b:1-1"}) {
		t.Errorf("they asked for %q", got)
	}
}

func TestABlockBeyondTheWindowThatNoPartnerBringsIsFetchedByTheNext(t *testing.T) {
	s := returning(t, false)
	s.certify(40)
	s.Sharer.blockBytes = maxSharedBytes // The window ends at 14, and each fetches its own heights up to 24.
	for height := uint64(2); height <= 40; height++ {
		if height != 20 {
			s.pipeline.chunks = append(s.pipeline.chunks, chunk{span: span{height, height}})
		}
	}
	s.asks(0, "A:1-1")
	s.arrive("A:1-1")
	s.asks(shareWait-instant, "")
	s.asks(instant, "A:20-20")
}

func TestTheOneBlockThatAValidatorWaitsForIsAskedOfFurtherPartners(t *testing.T) {
	s := returning(t, false)
	s.asks(0, "A:1-1 B:5-5 C:9-9")
	s.holds("a", 1)
	s.asks(0, "a:1-1")
	s.holds("b", 1)
	s.asks(4*timing.SyncBeat-instant, "")
	s.asks(instant, "b:1-1")
}

func TestAValidatorLeavesTheLineForItsNextBlockOnceItHasNothingElseToAskFor(t *testing.T) {
	s := returning(t, false)
	s.asks(0, "A:1-1 B:5-5 C:9-9")
	s.holds("a", 1)
	s.holds("b", 2, 3)
	s.asks(0, "a:1-1 b:2-2")
	s.holds("c", 1)
	s.asks(4*timing.SyncBeat, "")
	s.answer("b:2-2", func(r *wire.SyncReply) { r.Height = 0 })
	s.asks(0, "b:3-3")
	s.holds("c", 1)
	s.asks(0, "c:1-1")
}

func TestTheValidatorsThatFetchALateBlockDoubleWithEachWait(t *testing.T) {
	for own, waits := range []time.Duration{1: 1, 2, 2, 3, 3, 3, 3, 4} {
		s := newScript(t, heavy)
		for index := range 9 {
			if name := fmt.Sprint("v", index); index != own {
				key := s.peer(name, 0).key()
				s.AddPeer(key, 1)
				s.Sharer.AddPartner(key, index, own)
				s.holds(name)
			}
		}
		s.AddPeer(s.peer("A", 9).key(), peers.FarCost)
		s.certify(9)
		s.pipeline.requests = []*request{{span: span{1, 8}, peer: s.peers[0], answered: true}}
		if waits > 0 {
			s.asks(0, "")
			s.asks(waits*shareWait-instant, "")
		}
		s.asks(instant, "A:9-9")
	}
}

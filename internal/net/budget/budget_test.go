package budget

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

const (
	validators, liars, followers = 120, 39, 96
	tick                         = 10 * time.Millisecond
	// What the liars may cost in each second, at a height a second.
	mostCPU, mostBytes = 55_000, 30e6 / 8
)

var network = chaintest.New(validators)

type frame struct {
	kind wire.Kind
	size int
}

var (
	vote     = frame{wire.KindVotes, 115}
	stripe   = frame{wire.KindStripe, 11_500}
	fullBlob = frame{wire.KindBlob, chain.MaxBlobSize + 8}
	fullPost = frame{wire.KindPost, chain.MaxBlobSize + 400}
	// floods lists what liars may send without end.
	floods = []frame{
		vote, fullBlob, fullPost, stripe, {wire.KindWant, 40}, {wire.KindPost, 300}, {wire.KindOffer, 5000},
		{wire.KindVotes, 3 * liars * 115}, {wire.KindSyncReply, wire.MaxSyncBytes},
	}
)

// scene is a validator's budgets, and the liars that send it as much as it reads.
type scene struct {
	*Budgets
	now      time.Time
	liars    []*liar
	readFrom amount // the liars
}

type liar struct {
	key     chain.PublicKey
	sends   frame
	retryAt time.Time // zero unless a frame has been charged
}

func newScene() *scene { return &scene{Budgets: New(network.Charter), now: time.Unix(1e9, 0)} }

func followerKey(i int) chain.PublicKey { return chain.PublicKey{1, byte(i)} }

// flood has the last validators and all followers but the first send one frame each, or a mix if that is zero.
func (s *scene) flood(f frame) *scene {
	for i := range liars + followers - 1 {
		l := &liar{key: followerKey(1 + i - liars), sends: f}
		if i < liars {
			l.key = network.Validators[validators-1-i].Key
		}
		if f == (frame{}) {
			l.sends = floods[i%len(floods)]
		}
		s.liars = append(s.liars, l)
	}
	return s
}

func (s *scene) pass(d time.Duration) {
	for ; d > 0; d -= tick {
		s.now = s.now.Add(min(d, tick))
		for _, l := range s.liars {
			for !s.now.Before(l.retryAt) {
				if l.retryAt.IsZero() {
					s.Charge(s.now, l.key, l.sends.kind, l.sends.size)
				}
				wait := s.Wait(s.now, l.key)
				if l.retryAt = s.now.Add(wait); wait == 0 {
					l.retryAt, s.readFrom = time.Time{}, s.readFrom.plus(priceOf(l.sends.kind, l.sends.size))
				}
			}
		}
	}
}

func (s *scene) nextHeight(after time.Duration) {
	s.pass(after)
	s.Reached(s.height+1, 0)
}

// takes reports whether so many frames of a key are read without a wait.
func (s *scene) takes(key chain.PublicKey, count int, f frame) bool {
	for range count {
		if s.Charge(s.now, key, f.kind, f.size); s.Wait(s.now, key) > 0 {
			return false
		}
	}
	return true
}

func TestLiarsTogetherStayWithinTheBound(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, f := range append([]frame{{}}, floods...) {
		s := newScene().flood(f)
		for range 60 {
			s.nextHeight(time.Second)
		}
		saved := s.readFrom
		for range 600 {
			s.nextHeight(time.Second)
			for _, l := range s.liars {
				if f == (frame{}) && s.SessionWait(s.now, l.key) == 0 && s.BeginSession(s.now, l.key) {
					s.Proved(s.now, l.key)
					s.Disconnected(s.now, l.key)
					if network.IndexOf(l.key) < 0 { // The handshakes of validators are bounded by their number instead.
						s.readFrom = s.readFrom.plus(handshakePrice)
					}
				}
			}
		}
		rate := s.readFrom.plus(saved.times(-1)).times(1.0 / 600)
		t.Logf("frames of kind %d and %d bytes: %.1f ms and %.1f Mbit a second", f.kind, f.size, rate[cpu]/1e3, rate[link]*8/1e6)
		// The largest frames are paid for over minutes, and each key may have saved up for one.
		if rate[cpu] > mostCPU || rate[link] > mostBytes+float64(len(s.liars)*f.size)/600 {
			t.Error("that is too much")
		}
		if most := float64(60 + savedPeriods); saved[cpu] > most*mostCPU || saved[link] > most*mostBytes {
			t.Errorf("the first minute cost %v", saved)
		}
	}
}

// One validator is the ingress validator of every post, and each proposer asks it for a block's worth of stripes.
func TestNoFloodMakesAnHonestValidatorWait(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const region = validators / 5
	const loopback = 5 * time.Millisecond // No proposer is far, so there are no stripes.
	for _, pace := range []time.Duration{time.Second, time.Second / 3, loopback} {
		for _, f := range append([]frame{{}}, floods...) {
			s, random := newScene().flood(f), rand.New(rand.NewPCG(1, 1))
			var order []int
			for height := range 3 * validators {
				if height%validators == 0 {
					order = random.Perm(validators)
				}
				proposer := order[height%validators]
				s.nextHeight(pace)
				for v := 1; v < validators-liars; v++ {
					sends := func(count int, sent frame) {
						if !s.takes(network.Validators[v].Key, count, sent) {
							t.Fatalf("at a pace of %v, under %v, validator %d waited with %v at height %d", pace, f, v, sent, height)
						}
					}
					sends(3, vote)
					sends(4, frame{wire.KindShard, 3400})
					if v == proposer {
						sends(7, frame{wire.KindPart, 200})
						sends(1, frame{wire.KindSeal, 10_000})
						sends(30, frame{wire.KindWant, 40})
					}
					if proposer == 0 {
						sends(2, frame{wire.KindOffer, 2400})
					}
					if v == 1 && proposer < region && pace != loopback {
						sends(7, stripe)
					}
				}
			}
		}
	}
}

// The follower begins with the flood, and each block takes the blobs that were read from it two heights before.
func TestAFollowerWhosePostsAreCommittedSoonKeepsBlocksFull(t *testing.T) {
	s, charged := newScene().flood(fullPost), false
	var posted [][]chain.BlobRef
	for height := range 300 {
		var refs []chain.BlobRef
		for len(refs) < network.MaxBlobs {
			if !charged {
				s.Charge(s.now, followerKey(0), fullPost.kind, fullPost.size)
			}
			if charged = s.Wait(s.now, followerKey(0)) > 0; charged {
				break
			}
			blob := chaintest.Blob(fmt.Append(nil, height, len(refs)))
			s.Decoded(s.now, followerKey(0), &wire.Post{Blobs: []chain.Blob{blob}})
			s.Decoded(s.now, followerKey(1), &wire.Post{Blobs: []chain.Blob{blob}})
			refs = append(refs, chain.BlobRef{Commitment: blob.Commitment(), Size: chain.MaxBlobSize})
		}
		if charged && height >= 20 {
			t.Fatalf("it waited at height %d", height)
		}
		if posted = append(posted, refs); height >= 2 {
			s.Committed(s.now, posted[height-2])
		}
		s.nextHeight(time.Second)
	}
	if s.accounts[followerKey(1)].credit[wire.KindPost] != nil || len(s.posters) > 2*network.MaxBlobs {
		t.Error("a blob was refunded twice, or not forgotten")
	}
}

func TestAValidatorMaySendShardsInProportionToItsPower(t *testing.T) {
	g := chaintest.New(validators, func(p *chain.Params) { p.Validators[1].Power = 30 }).Charter
	s := &scene{Budgets: New(g), now: time.Unix(1e9, 0)}
	for s.flood(fullBlob); s.height < 100; s.nextHeight(time.Second / 3) {
		if !s.takes(g.Validators[1].Key, 25*4, frame{wire.KindShard, 3400}) {
			t.Fatalf("it waited at height %d", s.height)
		}
	}
}

func TestFollowersThatAllReturnAtOnceAreAllRead(t *testing.T) {
	s := newScene()
	for i := range followers {
		key := followerKey(i)
		if s.Proved(s.now, key); s.SessionWait(s.now, key) > 0 || !s.BeginSession(s.now, key) || !s.takes(key, 2, frame{wire.KindQuorum, 8000}) {
			t.Fatalf("follower %d waited", i)
		}
	}
}

func TestHandshakesThatBeginNoSessionMakeAValidatorWaitButNotForLong(t *testing.T) {
	s, key := newScene(), network.Validators[1].Key
	for range 1000 {
		s.Proved(s.now, key)
	}
	if wait := s.SessionWait(s.now, key); wait == 0 || wait > SessionEvery || !s.takes(key, 20, vote) {
		t.Errorf("it waits for %v, or is then not read", wait)
	}
}

func TestWithoutAFloodAFollowerMaySendEightBlocksAtOnce(t *testing.T) {
	if s := newScene(); !s.takes(followerKey(0), 8*network.MaxBlobs, fullPost) || s.takes(followerKey(0), 8*network.MaxBlobs, fullPost) {
		t.Error("want eight blocks to be read at once, and not sixteen")
	}
}

func TestTheSurplusGoesFirstToWhoeverHasDrawnLeast(t *testing.T) {
	s := newScene().flood(fullPost)
	if s.pass(time.Minute); !s.takes(followerKey(0), 3, fullPost) {
		t.Error("a follower that had sent nothing waited behind those that flood")
	}
}

func TestOnlyAKeyThatHasLatelyWaitedIsThrottled(t *testing.T) {
	s, key := newScene(), followerKey(0)
	if s.takes(key, 8*network.MaxBlobs, fullPost); s.IsThrottled(s.now, key) {
		t.Error("it is throttled within its budget")
	}
	s.Charge(s.now, key, fullPost.kind, 1000*fullPost.size)
	for end := s.now.Add(time.Second); s.now.Before(end); {
		s.now = s.now.Add(s.Wait(s.now, key))
	}
	if !s.IsThrottled(s.now, key) || s.IsThrottled(s.now.Add(time.Minute), key) {
		t.Error("want it throttled after a second of waiting, and not a minute later")
	}
}

func TestAnswersAreFreeAndTheSameFramesUnaskedAreNot(t *testing.T) {
	for request, answer := range map[wire.Message]frame{
		&wire.Want{}:                                      fullBlob,
		&wire.Want{Form: wire.Relayed}:                    {wire.KindPiece, 11_500},
		&wire.Want{Form: wire.Relayed}:                    {wire.KindPiece, 3 * 11_500},
		&wire.Want{Form: wire.Striped}:                    fullBlob,
		&wire.Want{Form: wire.Relayed, Stripes: 14}:       {wire.KindPiece, 14 * 11_500},
		&wire.WantSlice{Row: chain.RowRef{Size: 1 << 20}}: {wire.KindSlice, 2 * wire.SliceBytes},
		&wire.WantNeighbours{}:                            {wire.KindNeighbours, 4000},
		&wire.SyncRequest{}:                               {wire.KindSyncReply, wire.MaxSyncBytes},
		&wire.Follow{Feed: true}:                          fullBlob,
		&wire.Follow{Feed: true}:                          {wire.KindFollowReply, 1000},
		&wire.Progress{Height: 1}:                         {wire.KindVotes, 2 * validators * 115},
		&wire.Progress{Height: 2}:                         {wire.KindQuorum, 8000},
		&wire.RecoveryRequest{}:                           {wire.KindRecoveryResponse, 16_000},
	} {
		s, asked, other := newScene(), network.Validators[1].Key, network.Validators[2].Key
		for range 1000 {
			s.Sent(s.now, request, 40, asked)
		}
		if s.pass(time.Second); !s.takes(asked, 1000, answer) || s.accounts[asked].guarantee[link].Spent(s.now) > 0 {
			t.Errorf("the answer to a %T was charged", request)
		}
		if s.takes(other, 10_000, answer) || s.takes(asked, 1000, stripe) {
			t.Errorf("a %T paid for what it did not ask for", request)
		}
		if s.Disconnected(s.now, asked); s.takes(asked, 10_000, answer) {
			t.Errorf("a %T paid for answers without end", request)
		}
	}
}

func TestClaimingToBeAheadEarnsNoCreditForVotes(t *testing.T) {
	s, key := newScene(), network.Validators[1].Key
	s.Decoded(s.now, key, &wire.Votes{Votes: []chain.Statement{network.SignStatement(network.Keys[1], chain.Position{Height: 2, Step: chain.Open}, chain.Hash{})}})
	if s.Sent(s.now, &wire.Progress{Height: 1}, 40, key); s.accounts[key].credit[wire.KindVotes] != nil {
		t.Error("it earned some")
	}
}

func TestRepairsAndForgeriesAreCharged(t *testing.T) {
	key := network.Validators[1].Key
	for name, cost := range map[string]func(*scene){
		"repairs":   func(s *scene) { s.Sent(s.now, &wire.Quorum{}, 50_000, key) },
		"forgeries": func(s *scene) { s.Banned(s.now, key) },
	} {
		s := newScene()
		for range 100 {
			cost(s)
		}
		if s.Wait(s.now, key) == 0 {
			t.Errorf("%s cost nothing", name)
		}
	}
}

func TestVotesGoFirstWithinTheOrderOfLanesAndSessions(t *testing.T) {
	var in Inbox[string, string]
	kinds := map[byte]wire.Kind{'v': wire.KindVotes, 's': wire.KindShard, 'o': wire.KindOffer, '|': SessionEvent}
	for _, items := range []string{"a ooo", "b ssov", "c s|v", "d vs|", "e s"} {
		for i, kind := range []byte(items[2:]) {
			in.Push(items[:1], kinds[kind], fmt.Sprintf("%c%c%d", items[0], kind, i))
		}
	}
	if dropped := in.DropFrames("d"); len(dropped) != 2 {
		t.Errorf("dropped %v", dropped)
	}
	var got []string
	for item, ok := in.Pop(); ok; item, ok = in.Pop() {
		got = append(got, item)
	}
	want := []string{"bo2", "cs0", "bv3", "c|1", "cv2", "ao0", "es0", "d|2", "bs0", "ao1", "bs1", "ao2"}
	if !slices.Equal(got, want) || !in.IsEmpty() {
		t.Errorf("got %v, want %v", got, want)
	}
}

// Any peer can name contacts, which a follower then dials and asks.
func TestAKeyThatNoHandshakeHasProvedGetsNoAccount(t *testing.T) {
	s, madeUp := newScene(), followerKey(1)
	s.Sent(s.now, &wire.Follow{Feed: true}, 10, madeUp)
	if wait := s.SessionWait(s.now, madeUp); wait != 0 || len(s.accounts) > 0 {
		t.Errorf("it must wait for %v, and there are %d accounts", wait, len(s.accounts))
	}
}

func TestAValidatorPaysForAQuorumsHeadsWhenItAsksForThem(t *testing.T) {
	key := network.Validators[1].Key
	for _, waits := range []time.Duration{0, time.Second} {
		s := newScene()
		for range 200 {
			s.Decoded(s.now, key, &wire.ReadIndexRequest{Waits: waits})
		}
		if mustWait := s.Wait(s.now, key) > 0; mustWait != (waits > 0) {
			t.Errorf("after questions that wait for %v it must wait: %t", waits, mustWait)
		}
	}
}

package queue_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
)

// A validator copies the offers of a rollup's newer posts, and says that they are an hour old. Every third block is empty, as a liar's may be.
func TestFalseAgesOnCopiesHoldNoOlderPostBack(t *testing.T) {
	const honest, other, liar = 0, 1, 2
	for _, claimed := range []time.Duration{0, time.Hour} {
		t.Run(fmt.Sprint("the copies claim ", claimed), func(t *testing.T) {
			f := newFixture(t)
			f.register("rollup", 9*chain.BlobPerSecond/2)
			for range 10 {
				f.block()
			}
			oldest := f.offer(honest, "rollup", 1)
			newer := func(posts int) {
				for range posts {
					signed := f.sign(other, f.newPost("rollup", 1))
					f.add(other, wire.Offered{Signed: signed})
					f.add(liar, wire.Offered{Signed: signed, Waited: claimed})
				}
			}
			f.commit(nil) // A second passes.
			f.commit(nil)
			newer(4)
			passed, overtakers := 0, 0
			for second := range 45 {
				if newer(4); second%3 == 2 {
					f.commit(nil)
					continue
				}
				block := f.block()
				if includes(block, oldest) {
					break
				}
				passed, overtakers = passed+1, overtakers+len(block)
			}
			if passed > 3 {
				t.Errorf("%d honest blocks passed over the oldest post, which is within its share, for %d newer ones", passed, overtakers)
			}
		})
	}
}

// A gateway has a follower's newer posts before the honest ones offer them, and can hand out their bytes.
func TestTheOnlyIngressOfAPostCannotAgeItBeyondItsSignedFirstTry(t *testing.T) {
	for waited, overtakes := range map[time.Duration]bool{0: false, time.Minute: true} {
		f := newFixture(t, "rollup")
		other := f.offer(0, "rollup", 1)
		f.commit(nil)
		for range net.MaxBlobs {
			signed := net.SignTry(net.Keys[1], nil, f.newPost("rollup", 1), f.Tip().Elapsed, chain.TriedAgo(waited))
			f.add(2, wire.Offered{Signed: signed, Waited: time.Hour})
		}
		if includes(picked(f.fetch()), other) == overtakes {
			t.Errorf("posts that were first made %v ago have gone before one of a second ago: %t", waited, !overtakes)
		}
	}
}

func TestACopyCannotMakeAPostYoungerThanItsSignedFirstTry(t *testing.T) {
	f := newFixture(t, "rollup")
	for range net.MaxBlobs {
		f.offer(0, "rollup", 1)
	}
	f.commit(nil)
	oldest := f.newPost("rollup", 1)
	signed := net.SignTry(net.Keys[1], nil, oldest, f.Tip().Elapsed, chain.TriedAgo(time.Minute))
	f.add(3, wire.Offered{Signed: signed, Waited: time.Minute})
	if f.add(2, wire.Offered{Signed: signed}); !includes(picked(f.fetch()), oldest) {
		t.Error("newer posts have taken the oldest one's slot")
	}
}

// All posts have a true, signed first try. The newer ones were signed while no block came, and so are dated by the block before.
func TestTheOnlyIngressOfAPostThatWasSignedInAnOutageCannotAgeIt(t *testing.T) {
	for _, claimed := range []time.Duration{time.Second, time.Hour} {
		f := newFixture(t, "rollup")
		before := f.Tip().Elapsed
		f.Wait(30 * time.Second)
		f.commit(nil)
		oldest := f.newPost("rollup", 1)
		f.add(0, wire.Offered{Signed: net.SignTry(net.Keys[1], nil, oldest, f.Tip().Elapsed, chain.TriedAgo(28*time.Second)), Waited: 28 * time.Second})
		for range net.MaxBlobs {
			f.add(2, wire.Offered{Signed: net.SignTry(net.Keys[1], nil, f.newPost("rollup", 1), before, net.FirstTry(0, 30*time.Second)), Waited: claimed})
		}
		if !includes(picked(f.fetch()), oldest) {
			t.Errorf("their origin claims %v: posts of a second ago have taken the slot of one of 28 s ago", claimed)
		}
	}
}

// This author signs no first try.
func TestTheOnlyIngressOfAPostCannotAgeIt(t *testing.T) {
	bug := known.Open(t, 47, "taken the oldest one's slot")
	f := newFixture(t, "rollup")
	oldest := f.offer(0, "rollup", 1)
	for range net.MaxBlobs {
		f.add(2, wire.Offered{Signed: f.sign(1, f.newPost("rollup", 1)), Waited: time.Hour})
	}
	if !includes(picked(f.fetch()), oldest) {
		bug.Error("newer posts have taken the oldest one's slot")
	}
}

// This is the twin of the test above, and shows why that cannot pass in general. Here the ingress validator is honest: the posts have waited at it
// through an outage, and their client has signed them anew. A liar can send the same offers for posts that are new, at the same times.
func TestPostsThatWereSignedAnewAfterAnOutageKeepTheAgeThatTheirOnlyIngressGives(t *testing.T) {
	f := newFixture(t, "rollup")
	f.Wait(time.Minute)
	f.commit(nil)
	younger := f.offer(0, "rollup", 1)
	f.commit(nil)
	for range net.MaxBlobs {
		f.add(2, wire.Offered{Signed: f.sign(1, f.newPost("rollup", 1)), Waited: time.Minute})
	}
	if picks := picked(f.fetch()); len(picks) != net.MaxBlobs || includes(picks, younger) {
		t.Error("a post from after the outage has taken the slot of one from before it")
	}
}

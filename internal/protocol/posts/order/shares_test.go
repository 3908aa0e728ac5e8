package order_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

func TestBlobsThatAreAboutToBeCommittedHaveTheFirstTokens(t *testing.T) {
	for taken, want := range map[int]string{2*net.MaxBlobs - 1: "ab", 2 * net.MaxBlobs: "bA"} {
		w := newWorld("a", "b")
		posts := []*order.Post{w.post(1, "a", 1, 100*ms), w.post(1, "b", 1, 0)}
		if got := spell(w.Shares().Arrange(posts, w.post(1, "a", taken, 0).Refs...)); got != want {
			t.Errorf("behind %d blobs the order is %s, want %s", taken, got, want)
		}
	}
}

func TestNoAgeLetsTheCommonsOvertakeARegisteredPostThatHasWaitedHalfABlock(t *testing.T) {
	w := newWorld("a", "b")
	w.expect(t, "ca", w.post(1, "commons", 1, 3*time.Second), w.post(1, "a", 1, 499*ms))
	w.expect(t, "bac", w.post(1, "commons", 1, 3*time.Second), w.post(1, "a", 1, 501*ms), w.post(1, "b", 1, 900*ms))
}

func TestFourBlocksOfBacklogDoNotYetCrowdTheCommons(t *testing.T) {
	w := newWorld()
	newest := w.post(9, "b", 1, 0)
	posts := slices.Concat(w.singles(8, 1, "a", time.Second), w.singles(8, 2, "a", time.Second), w.singles(7, 3, "a", time.Second))
	if place := slices.Index(w.Shares().Arrange(append(posts, newest)), newest); place != len(posts) {
		t.Errorf("the newest post is at %d", place)
	}
}

// After an outage, authors with a backlog go oldest first whatever they have had. Otherwise the one that was served goes last.
func TestAnOutageIsOverFourLostSlotsAndItsBacklogLastsAsLongAgain(t *testing.T) {
	for name, c := range map[string]struct {
		gaps []time.Duration // in seconds
		want string
	}{
		"four slots are lost":        {[]time.Duration{5}, "ylo"},
		"five are":                   {[]time.Duration{6}, "loy"},
		"twice three":                {[]time.Duration{4, 4}, "ylo"},
		"the backlog is nearly gone": {[]time.Duration{6, 1, 1, 1, 1}, "loy"},
		"it is gone":                 {[]time.Duration{6, 1, 1, 1, 1, 1}, "ylo"},
	} {
		w := newWorld()
		w.commit(time.Second, w.singles(4, 1, "early", 0)...)
		for _, gap := range c.gaps {
			w.Wait(gap * time.Second)
			w.Shares().Commit(w.Append(w.Header()), nil)
		}
		t.Run(name, func(t *testing.T) {
			w.expect(t, c.want, w.post(2, "young", 1, 50*time.Second), w.post(1, "old", 1, time.Minute), w.post(3, "light", 1, 0))
		})
	}
}

func TestAnAuthorsNewPostStaysBehindItsBacklogFromAnOutage(t *testing.T) {
	w := newWorld()
	w.commit(time.Second)
	w.Wait(time.Minute)
	w.Shares().Commit(w.Append(w.Header()), nil)
	w.expect(t, "on", w.post(1, "new", 1, 0), w.post(1, "old", 1, time.Minute))
}

func TestAHeavyAuthorThatIsAloneInTheCommonsGoesOldestFirst(t *testing.T) {
	w := newWorld()
	w.commit(time.Second, w.post(1, "heavy", 3*net.MaxBlobs+1, 0))
	if got := spell(w.Shares().Arrange([]*order.Post{w.post(1, "heavy", 1, time.Second), w.post(1, "light", 1, 0)})); strings.ToLower(got) != "hl" {
		t.Errorf("the order is %s", got)
	}
}

// afterTwoOutages returns a world in which "a" and "b" have each left 380 s of their share unused, in two outages.
func afterTwoOutages() world {
	w := newWorld("a", "b")
	for _, gap := range []time.Duration{time.Second, 190 * time.Second, 190 * time.Second} {
		w.commit(gap)
	}
	return w
}

// The commons is flooded, and for a long time every third block is a liar's and empty, so that the backlog does not shrink.
func TestAShareCoversTheWholeBacklogOfOutagesInARow(t *testing.T) {
	w := afterTwoOutages()
	for waiting, height := 380, 0; waiting > 0; height++ {
		if waiting > w.Shares().LargestBacklog("a", w.Clock())/chain.MaxBlobSize {
			w.Shares().NoteFlood("a")
		}
		if waiting++; !w.Shares().Has("a", (waiting-1)*chain.MaxBlobSize) {
			t.Fatalf("after %d blocks it has %d tokens for %d blobs", height, w.tokens("a"), waiting)
		}
		var block []*order.Post
		if height%3 != 0 || height > 1500 {
			block = w.Shares().Arrange(slices.Concat(w.singles(min(12, waiting), 1, "a", time.Minute), w.singles(12, 2, "flood", time.Hour)))[:net.MaxBlobs]
		}
		waiting -= strings.Count(spell(block), "a")
		w.commit(time.Second, block...)
	}
	for i := range 100 {
		w.Wait(time.Second)
		h := w.Header()
		h.Proposer = i % len(net.Validators)
		w.Shares().Commit(w.Append(h), nil)
	}
	if w.commit(10 * time.Second); w.tokens("b") > 3*2*net.MaxBlobs {
		t.Errorf("long afterwards a ledger still has %d tokens", w.tokens("b"))
	}
}

func TestTokensFromBeforeTheLastFiveMinutesGoAfterAllOthers(t *testing.T) {
	w := afterTwoOutages()
	w.commit(0, w.post(1, "a", 2*net.MaxBlobs+300, 0))
	w.commit(0, w.post(1, "b", 3*net.MaxBlobs, 0), w.post(1, "commons", 4*net.MaxBlobs, 0))
	w.commit(0, w.post(1, "b", 100, 0)) // Its turn is now later than that of "a".
	w.expect(t, "baC", w.post(1, "commons", 1, time.Hour), w.post(1, "a", 1, time.Minute), w.post(1, "b", 1, 0))
}

// Between two outages every third block is a liar's and empty, so the backlog of a share of 4 does not shrink.
func TestEmptyBlocksAmidABacklogMakeUpNoOutage(t *testing.T) {
	for _, between := range []int{8, 200, 400, 660} {
		w := newWorld()
		w.register("a", 4*newWorld("a").InForce.Reserved())
		w.commit(time.Second)
		w.commit(190 * time.Second)
		waiting := 4 * 190
		for i := range between {
			var block []*order.Post
			if waiting += 4; i%3 != 0 {
				block = w.singles(6, 1, "a", time.Minute)
			}
			waiting -= len(block)
			w.commit(time.Second, block...)
		}
		w.commit(190 * time.Second)
		if waiting += 4 * 190; waiting > w.Shares().LargestBacklog("a", w.Clock())/chain.MaxBlobSize {
			w.Shares().NoteFlood("a")
		}
		if tokens := w.tokens("a"); tokens < waiting {
			t.Errorf("with %d blocks between the outages it has %d tokens for %d blobs", between, tokens, waiting)
		}
	}
}

func TestOlderTokensLapseOnceTheOutagesAreMadeUp(t *testing.T) {
	w := afterTwoOutages()
	w.commit(time.Second, w.post(1, "a", 1, 0))
	for i := range 2000 {
		if w.Wait(time.Second); i%50 == 0 {
			w.Wait(3 * time.Second)
		}
		h := w.Header()
		h.Proposer = i % len(net.Validators)
		w.Shares().Commit(w.Append(h), nil)
	}
	if w.Shares().NoteFlood("a"); !w.Shares().IsFlood("a") {
		t.Errorf("a proved flood keeps %d tokens", w.tokens("a"))
	}
}

func TestARestartChargesANewShareNothingFromBeforeIt(t *testing.T) {
	w := newWorld()
	var headers []*chain.Header
	for range 2 {
		w.Wait(time.Second)
		headers = append(headers, w.Append(w.Header(pool.Refs("rollup", w.NewBlobs(net.MaxBlobs))...)))
	}
	w.register("rollup", chain.BlobPerSecond/20)
	w.Shares().Recall(headers)
	w.expect(t, "rrrooo", append(w.singles(3, 1, "other", time.Second), w.singles(3, 2, "rollup", time.Second)...)...)
}

package pool_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

var (
	net   = chaintest.New(4)
	blobs = []chain.Blob{chaintest.Blob([]byte("one")), chaintest.Blob([]byte("two"))}
	start = time.Unix(1, 0)
)

func TestAPostEndsWhenAllItsBlobsAreCommittedInItsNamespace(t *testing.T) {
	p, tip := pool.New(net.Genesis), net.Anchor()
	var got []chain.Receipt
	post := p.Add("a", blobs, make([]chain.Receipt, 2), start)
	post.Wait(func(receipts []chain.Receipt, _ error) { got = receipts })
	post.Wait(func([]chain.Receipt, error) { t.Error("a forgotten waiter was called") })()
	commit := func(ns chain.Namespace, blobs ...chain.Blob) {
		h := net.Header(tip, ns, blobs...)
		tip = h.Anchor()
		p.Commit(h, h.Time, start)
	}
	commit("b", blobs...)
	if commit("a", blobs[1]); got != nil {
		t.Fatal("answered too early")
	}
	if commit("a", blobs[0]); len(got) != 2 || got[0].Height != 3 || got[1].Height != 2 || p.Blobs() != 0 {
		t.Fatalf("got %+v", got)
	}
}

func TestAnAncientBlockIsNoAnswer(t *testing.T) {
	p, h := pool.New(net.Genesis), net.Header(net.Anchor(), "a", blobs...)
	today := h.Time.Add(500 * time.Hour)
	p.Add("a", blobs, make([]chain.Receipt, 2), start)
	if p.Commit(h, today, start); p.Blobs() != 2 {
		t.Fatal("a post got a receipt that had already expired")
	}
}

// The node is behind. It meets the block only after the same bytes have been posted again, past the window.
func TestABlockMustBeAnAnswerToTheLastWaiterToo(t *testing.T) {
	p, h := pool.New(net.Genesis), net.Header(net.Anchor(), "a", blobs...)
	late := net.RetryWindow() + time.Second
	p.Add("a", blobs, make([]chain.Receipt, 2), start).Renew(make([]chain.Receipt, 2), start.Add(late))
	if p.Commit(h, h.Time.Add(late), start.Add(late)); p.Blobs() != 2 {
		t.Fatal("a post got a receipt from before its retry window")
	}
}

// One request came inside the block's retry window and one after it, both before the node had the block.
func TestEachRequestIsAnsweredByItsOwnRetryWindow(t *testing.T) {
	p, old := pool.New(net.Genesis), net.Header(net.Anchor(), "a", blobs...)
	late := net.RetryWindow() + time.Second
	var inside, after []chain.Receipt
	post := p.Add("a", blobs, make([]chain.Receipt, 2), start)
	post.Wait(func(receipts []chain.Receipt, _ error) { inside = append(inside, receipts...) })
	post.Renew(make([]chain.Receipt, 2), start.Add(late))
	post.Wait(func(receipts []chain.Receipt, _ error) { after = append(after, receipts...) })

	p.Commit(old, old.Time.Add(late), start.Add(late))
	fresh := net.Header(old.Anchor(), "a", blobs...)
	fresh.Time = old.Time.Add(late)
	p.Commit(fresh, fresh.Time, start.Add(late))
	if len(inside) != 2 || inside[0].Height != old.Height || len(after) != 2 || after[0].Height != fresh.Height {
		t.Fatalf("the request inside the window got %+v, and the one after it %+v", inside, after)
	}
}

func TestABatchKeepsItsEarlierReceiptsWhenALaterRequestJoinsIt(t *testing.T) {
	p, old := pool.New(net.Genesis), net.Header(net.Anchor(), "a", blobs[0])
	late := net.RetryWindow() + time.Second
	var got []chain.Receipt
	post := p.Add("a", blobs, []chain.Receipt{net.Receipt(old, 0), {}}, start)
	post.Wait(func(receipts []chain.Receipt, _ error) { got = receipts })
	post.Renew(make([]chain.Receipt, 2), start.Add(late))

	fresh := net.Header(old.Anchor(), "a", blobs...)
	fresh.Time = old.Time.Add(late)
	if p.Commit(fresh, fresh.Time, start.Add(late)); len(got) != 2 || got[0].Height != old.Height || got[1].Height != fresh.Height {
		t.Fatalf("got %+v", got)
	}
}

func TestABlockSealedAfterThePostAnswersItHoweverLateItCommits(t *testing.T) {
	p, h := pool.New(net.Genesis), net.Header(net.Anchor(), "a", blobs...)
	p.Add("a", blobs, make([]chain.Receipt, 2), start)
	late := 2 * net.RetryWindow()
	if p.Commit(h, h.Time.Add(late), start.Add(late)); p.Blobs() != 0 {
		t.Fatal("the post would be committed again and again")
	}
}

func TestAPostThatABlockHadRoomForIsSentAgain(t *testing.T) {
	p, h := pool.New(net.Genesis), net.Header(net.Anchor(), "a")
	post := p.Add("a", blobs, make([]chain.Receipt, 2), start)
	post.Try(net.Validators[0].Key, start)
	post.Attempt.Accepted = true
	later := start.Add(time.Second)
	if p.Commit(h, h.Time.Add(900*time.Millisecond), later); !post.Due().After(later) {
		t.Fatal("due again, though that block was sealed before the post could reach it")
	}
	if p.Commit(h, h.Time, later); post.Due().After(later) {
		t.Fatal("not due again")
	}
}

func TestFullBlocksGiveALostPostAwayOnlyByServingAnotherTwice(t *testing.T) {
	for name, c := range map[string]struct {
		namespaces []chain.Namespace // of one full block after another
		dueAfter   int
	}{
		"a short queue would be through": {[]chain.Namespace{"b", "b", "b", "b"}, 4},
		"a long one takes turns":         {[]chain.Namespace{"b", "c", "d", "e", "f", "g", "b"}, 7},
		"its namespace had a turn":       {[]chain.Namespace{"b", "b", "b", "a", "b", "b", "b", "b"}, 8},
	} {
		p, tip, now := pool.New(net.Genesis), net.Anchor(), start
		post := p.Add("a", blobs[:1], make([]chain.Receipt, 1), start)
		post.Try(net.Validators[0].Key, now)
		post.Attempt.Accepted = true
		for i, ns := range c.namespaces {
			var full []chain.Blob
			for j := range net.MaxBlobs {
				full = append(full, chaintest.Blob([]byte{byte(i), byte(j)}))
			}
			h := net.Header(tip, ns, full...)
			tip, now = h.Anchor(), now.Add(time.Second)
			if p.Commit(h, h.Time, now); post.Due().Before(now) != (i+1 == c.dueAfter) {
				t.Errorf("%s: after block %d the post is due at %v", name, i+1, post.Due())
			}
		}
	}
}

func TestAPostIsNotSentAgainWhileThoseAheadOfItAreCommitted(t *testing.T) {
	ours, other := net.Validators[0].Key, net.Validators[1].Key
	for name, c := range map[string]struct {
		via    chain.PublicKey // of the post that is committed
		handed time.Duration   // after the one that waits
		due    bool
	}{
		"an earlier post at the same validator": {ours, -time.Second, false},
		"a later one":                           {ours, time.Second, true},
		"an earlier one at another":             {other, -time.Second, true},
	} {
		p, full := pool.New(net.Genesis), []chain.Blob{blobs[1]}
		for i := range net.MaxBlobs - 1 {
			full = append(full, chaintest.Blob([]byte{byte(i)}))
		}
		waiting := p.Add("a", blobs[:1], make([]chain.Receipt, 1), start)
		waiting.Try(ours, start)
		waiting.Attempt.Accepted = true
		p.Add("a", blobs[1:], make([]chain.Receipt, 1), start).Try(c.via, start.Add(c.handed))

		h := net.Header(net.Anchor(), "a", full...)
		if p.Commit(h, h.Time, start.Add(15*time.Second)); waiting.Due().Before(start.Add(25*time.Second)) != c.due {
			t.Errorf("with %s committed, the post is due after %v", name, waiting.Due().Sub(start))
		}
	}
}

func TestAValidatorCannotHoldPostsByDeliveringThemSlowly(t *testing.T) {
	p, tip, now := pool.New(net.Genesis), net.Anchor(), start
	var posts []*pool.Post
	for i := range 10 {
		post := p.Add("a", []chain.Blob{chaintest.Blob([]byte{byte(i)})}, make([]chain.Receipt, 1), start)
		post.Try(net.Validators[0].Key, start)
		post.Attempt.Accepted = true
		posts = append(posts, post)
	}
	for i, post := range posts[:2] {
		full := slices.Clone(post.Blobs) // Its own blobs in the same namespace fill the block.
		for j := range net.MaxBlobs - 1 {
			full = append(full, chaintest.Blob([]byte{byte(i), byte(j)}))
		}
		h := net.Header(tip, "a", full...)
		tip, now = h.Anchor(), now.Add(15*time.Second)
		p.Commit(h, h.Time, now)
	}
	if due := posts[9].Due(); p.Blobs() != 8 || due.After(now) {
		t.Errorf("%d posts are left, and the last is due after %v", p.Blobs(), due.Sub(start))
	}
}

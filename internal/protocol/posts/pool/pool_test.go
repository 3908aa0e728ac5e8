package pool_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

var (
	net    = chaintest.New(4)
	blobs  = []chain.Blob{chaintest.Blob([]byte("one")), chaintest.Blob([]byte("two"))}
	start  = time.Unix(1, 0)
	signed = net.Post(0, pool.Refs("a", blobs)...)
)

func TestAPostEndsWhenAllItsBlobsAreCommittedInItsNamespace(t *testing.T) {
	p, tip := pool.New(net.Genesis), net.Anchor()
	var got []chain.Receipt
	post := p.Add(signed, blobs, make([]chain.Receipt, 2), start)
	post.Wait(make([]chain.Receipt, 2), start, pool.Renewable, func(receipts []chain.Receipt, _ error) { got = receipts })
	post.Wait(make([]chain.Receipt, 2), start, pool.Renewable, func([]chain.Receipt, error) { t.Error("a forgotten waiter was called") })()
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
	p.Add(signed, blobs, make([]chain.Receipt, 2), start)
	if p.Commit(h, today, start); p.Blobs() != 2 {
		t.Fatal("a post got a receipt that had already expired")
	}
}

// The node is behind. It meets the block only after the same bytes have been posted again, past the window.
func TestABlockMustBeAnAnswerToTheLastWaiterToo(t *testing.T) {
	p, h := pool.New(net.Genesis), net.Header(net.Anchor(), "a", blobs...)
	late := net.RetryWindow() + time.Second
	p.Add(signed, blobs, make([]chain.Receipt, 2), start).Renew(signed, false, make([]chain.Receipt, 2), start.Add(late))
	if p.Commit(h, h.Time.Add(late), start.Add(late)); p.Blobs() != 2 {
		t.Fatal("a post got a receipt from before its retry window")
	}
}

// One request came inside the block's retry window and one after it, both before the node had the block.
func TestEachRequestIsAnsweredByItsOwnRetryWindow(t *testing.T) {
	p, old := pool.New(net.Genesis), net.Header(net.Anchor(), "a", blobs...)
	late := net.RetryWindow() + time.Second
	var inside, after []chain.Receipt
	post := p.Add(signed, blobs, make([]chain.Receipt, 2), start)
	post.Wait(make([]chain.Receipt, 2), start, pool.Renewable, func(receipts []chain.Receipt, _ error) { inside = append(inside, receipts...) })
	post.Renew(signed, false, make([]chain.Receipt, 2), start.Add(late))
	post.Wait(make([]chain.Receipt, 2), start.Add(late), pool.Renewable, func(receipts []chain.Receipt, _ error) { after = append(after, receipts...) })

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
	post := p.Add(signed, blobs, []chain.Receipt{net.Receipt(old, 0), {}}, start)
	post.Wait([]chain.Receipt{net.Receipt(old, 0), {}}, start, pool.Renewable, func(receipts []chain.Receipt, _ error) { got = receipts })
	post.Renew(signed, false, make([]chain.Receipt, 2), start.Add(late))

	fresh := net.Header(old.Anchor(), "a", blobs...)
	fresh.Time = old.Time.Add(late)
	if p.Commit(fresh, fresh.Time, start.Add(late)); len(got) != 2 || got[0].Height != old.Height || got[1].Height != fresh.Height {
		t.Fatalf("got %+v", got)
	}
}

func TestABlockSealedAfterThePostAnswersItHoweverLateItCommits(t *testing.T) {
	p, h := pool.New(net.Genesis), net.Header(net.Anchor(), "a", blobs...)
	p.Add(signed, blobs, make([]chain.Receipt, 2), start)
	late := 2 * net.RetryWindow()
	if p.Commit(h, h.Time.Add(late), start.Add(late)); p.Blobs() != 0 {
		t.Fatal("the post would be committed again and again")
	}
}

package queue_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

type fixture struct {
	*queue.Queue
	now     time.Time
	missing map[chain.BlobRef]bool
	serial  int
}

func newFixture() *fixture {
	f := &fixture{now: time.Unix(1, 0), missing: map[chain.BlobRef]bool{}}
	f.Queue = queue.New(chaintest.New(4).Genesis, func(ref chain.BlobRef) bool { return !f.missing[ref] })
	return f
}

func (f *fixture) offer(origin int, ns chain.Namespace, blobs int) (refs []chain.BlobRef) {
	for range blobs {
		f.serial++
		refs = append(refs, chaintest.Blob(fmt.Append(nil, f.serial)).Ref(ns))
	}
	f.now = f.now.Add(time.Millisecond)
	f.Add(origin, chain.VerifiedPost{}, refs, f.now)
	return refs
}

func (f *fixture) block() []chain.BlobRef {
	refs := f.Pick(nil, func(*queue.Entry) bool { return true })
	f.now = f.now.Add(time.Second)
	f.Commit(refs, f.now)
	return refs
}

func TestOldestFirstAndBatchesWhole(t *testing.T) {
	f := newFixture()
	a, b, c := f.offer(0, "a", 3), f.offer(1, "b", 5), f.offer(2, "a", 1)
	f.Add(3, chain.VerifiedPost{}, a, f.now) // The same post, retried through another origin.
	for _, want := range [][]chain.BlobRef{slices.Concat(a, c), b, nil} {
		if got := f.block(); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestANewcomerIsServedWithinATurnOfTheFlooders(t *testing.T) {
	f := newFixture()
	for i := range 96 {
		f.offer(0, chain.Namespace(fmt.Sprint("flood", i%8)), 1)
	}
	if f.Admits("flood0", 1, f.now) || !f.Admits("polite", 1, f.now) {
		t.Fatal("a full queue should refuse a flooder and admit a newcomer")
	}
	polite := f.offer(1, "polite", 1)
	if !slices.Contains(append(f.block(), f.block()...), polite[0]) {
		t.Fatal("the newcomer was not in the next two blocks")
	}
}

func TestANamespaceUnderItsShareGoesAheadOfManyFlooders(t *testing.T) {
	f := newFixture()
	for second := range 60 {
		for i := range 40 {
			if ns := chain.Namespace(fmt.Sprint("flood", i)); f.Admits(ns, 1, f.now) {
				f.offer(0, ns, 1)
			}
		}
		if second%10 < 9 {
			f.block()
		} else if polite := f.offer(1, "polite", 1); !slices.Contains(f.block(), polite[0]) {
			t.Fatalf("after %d s, its post was not in the next block", second)
		}
	}
}

func TestOneNamespaceCannotFillTheQueue(t *testing.T) {
	f := newFixture()
	for f.Admits("flood", 1, f.now) {
		f.offer(0, "flood", 1)
	}
	if f.Blobs() != 8*6 {
		t.Fatalf("it has %d blobs waiting", f.Blobs())
	}
}

func TestOffersWithoutBytesLoseTheFront(t *testing.T) {
	f := newFixture()
	for range 100 {
		f.missing[f.offer(3, "a", 1)[0]] = true
	}
	honest := f.offer(1, "a", 1)
	f.missing[honest[0]] = true
	atFront := func() bool {
		f.ExpireOffers(f.now)
		return slices.ContainsFunc(f.Front(f.now), func(e *queue.Entry) bool { return e.Refs[0] == honest[0] })
	}
	if atFront() {
		t.Fatal("at the front before its turn")
	}
	if f.now = f.now.Add(2 * time.Second); !atFront() {
		t.Fatal("still behind offers that brought no bytes")
	}
	if f.Forget(3); f.Blobs() != 1 {
		t.Fatalf("%d blobs are queued after the liar left", f.Blobs())
	}
}

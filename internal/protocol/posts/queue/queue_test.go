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

var net = chaintest.New(40)

// fixture is one validator's queue. Each origin is also the author of its posts.
type fixture struct {
	*queue.Queue
	registry chain.Registry
	shares   *queue.Shares
	now      time.Time
	elapsed  time.Duration
	missing  map[chain.BlobRef]bool
	serial   int
}

// newFixture registers namespaces with half a blob a second each, and gives the commons as much.
func newFixture(registered ...chain.Namespace) *fixture {
	f := &fixture{now: time.Unix(1, 0), missing: map[chain.BlobRef]bool{}, registry: chain.Registry{Commons: chain.CommonsOpen}}
	for _, ns := range registered {
		f.registry = f.registry.With(chain.Registration{Name: ns, Share: chain.BlobPerSecond / 2})
		f.registry.Commons = chain.Commons(chain.BlobPerSecond / 2)
	}
	f.shares = queue.NewShares(net.Genesis, func() *chain.Registry { return &f.registry })
	f.Queue = queue.New(f.shares, func(ref chain.BlobRef) bool { return !f.missing[ref] })
	f.Review(f.now)
	return f
}

func (f *fixture) offer(origin int, ns chain.Namespace, blobs int) []chain.BlobRef {
	return f.add(origin, ns, blobs, false)
}

// promise offers a blob and withholds its bytes.
func (f *fixture) promise(origin int, ns chain.Namespace) []chain.BlobRef {
	return f.add(origin, ns, 1, true)
}

func (f *fixture) add(origin int, ns chain.Namespace, blobs int, missing bool) (refs []chain.BlobRef) {
	for range blobs {
		f.serial++
		ref := chaintest.Blob(fmt.Append(nil, f.serial)).Ref(ns)
		refs, f.missing[ref] = append(refs, ref), missing
	}
	f.Add(origin, signedBy(origin, refs), refs, f.now)
	return refs
}

func signedBy(author int, refs []chain.BlobRef) chain.VerifiedPost {
	post, err := net.Genesis.VerifyPost(net.Genesis.SignPost(net.Keys[author], nil, refs, 0))
	if err != nil {
		panic(err)
	}
	return post
}

func (f *fixture) fits(origin int, ns chain.Namespace) bool {
	return f.Fits(queue.AccountOf(&f.registry, ns, net.Keys[origin].Public()), 1, queue.Plain)
}

// fill offers what there is room for, with a new name for each post if ns is empty.
func (f *fixture) fill(origin int, ns chain.Namespace) {
	for {
		name := ns
		if name == "" {
			name = chain.Namespace(fmt.Sprint("junk", f.serial))
		}
		if !f.fits(origin, name) {
			return
		}
		f.offer(origin, name, 1)
	}
}

func (f *fixture) wait(d time.Duration) {
	for end := f.now.Add(d); f.now.Before(end); f.Review(f.now) {
		f.now = f.now.Add(100 * time.Millisecond)
	}
}

func (f *fixture) block() []chain.BlobRef {
	refs := f.Pick(nil, func(*queue.Entry) bool { return true })
	f.commit(refs)
	return refs
}

func (f *fixture) commit(refs []chain.BlobRef) {
	f.wait(time.Second)
	f.elapsed += time.Second
	f.shares.Commit(&chain.Header{Elapsed: f.elapsed, Blobs: refs})
	f.Commit(refs, f.now)
}

func (f *fixture) atFront(refs []chain.BlobRef) bool {
	return slices.ContainsFunc(f.Front(), func(e *queue.Entry) bool { return e.Refs[0] == refs[0] })
}

func TestOldestFirstAndBatchesWhole(t *testing.T) {
	f := newFixture()
	a, b, c := f.offer(0, "a", 3), f.offer(1, "b", 5), f.offer(2, "a", 1)
	f.Add(3, signedBy(0, a), a, f.now) // The same post, sent again through another origin.
	for _, want := range [][]chain.BlobRef{slices.Concat(a, c), b, nil} {
		if got := f.block(); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestANewcomerIsServedWithinATurnOfTheFlooders(t *testing.T) {
	f := newFixture()
	for i := range 96 {
		f.offer(i%8, "flood", 1)
	}
	if f.fits(0, "flood") || !f.fits(9, "polite") {
		t.Fatal("a full queue should refuse a flooder and admit a newcomer")
	}
	polite := f.offer(9, "polite", 1)
	if !slices.Contains(append(f.block(), f.block()...), polite[0]) {
		t.Fatal("the newcomer was not in the next two blocks")
	}
}

func TestANamespaceThatPostsLittleGoesAheadOfItsAuthorsFloods(t *testing.T) {
	f := newFixture()
	for second := range 60 {
		for range 40 {
			if f.fits(0, "flood") {
				f.offer(0, chain.Namespace(fmt.Sprint("flood", f.serial%40)), 1)
			}
		}
		if second%10 < 9 {
			f.block()
		} else if polite := f.offer(0, "polite", 1); !slices.Contains(f.block(), polite[0]) {
			t.Fatalf("after %d s, its post was not in the next block", second)
		}
	}
}

func TestNewNamesGetAnAuthorNoMoreOfTheCommons(t *testing.T) {
	f := newFixture()
	for second := range 30 {
		f.fill(0, "")
		if !f.fits(1, "polite") {
			t.Fatalf("after %d s the other author has no room", second)
		}
		polite := f.offer(1, "polite", 2)
		if block := f.block(); len(block) < 6 || !slices.Contains(block, polite[0]) {
			t.Fatalf("after %d s the block is %v", second, block)
		}
	}
}

func TestOneAuthorCannotFillTheQueue(t *testing.T) {
	f := newFixture()
	if f.fill(0, ""); f.Blobs() != 8*6 {
		t.Fatalf("it has %d blobs waiting", f.Blobs())
	}
}

func TestAChangeGoesFirstAndThenPostsWithinTheirShare(t *testing.T) {
	f := newFixture("greedy", "modest")
	for range 5 {
		f.fill(0, "")
		f.fill(1, "greedy")
		f.block()
	}
	modest, change := f.offer(2, "modest", 3), f.offer(3, chain.RegistryNamespace, 1)
	if block := f.block(); len(block) < 6 || block[0] != change[0] || !slices.Contains(block, modest[2]) {
		t.Fatalf("the block is %v", block)
	}
}

func TestFloodersGetTheirSharesAndEqualPartsOfTheRest(t *testing.T) {
	f := newFixture("large", "small")
	f.registry = f.registry.With(chain.Registration{Name: "large", Share: 2 * chain.BlobPerSecond})
	got := map[chain.Namespace]int{}
	for second := range 120 {
		f.fill(0, "large")
		f.fill(1, "small")
		for author := 2; author < 12; author++ {
			f.fill(author, "commons")
		}
		for _, ref := range f.block() {
			if second >= 20 {
				got[ref.Namespace]++
			}
		}
	}
	for ns, want := range map[chain.Namespace]int{"large": 300, "small": 150, "commons": 150} {
		if got[ns] < want-8 || got[ns] > want+8 {
			t.Errorf("%s got %d slots of 600, want about %d", ns, got[ns], want)
		}
	}
}

func TestOffersWithoutBytesSpendNoShare(t *testing.T) {
	f := newFixture("victim")
	for range 5 {
		f.fill(0, "")
		f.block()
	}
	for range 30 {
		f.promise(3, "victim")
	}
	f.wait(2 * time.Second)
	burst := slices.Concat(f.offer(1, "victim", 5), f.offer(1, "victim", 5))
	if blocks := append(f.block(), f.block()...); slices.ContainsFunc(burst, func(ref chain.BlobRef) bool { return !slices.Contains(blocks, ref) }) {
		t.Fatalf("the next two blocks are %v", blocks)
	}
}

func TestOffersWithoutBytesLoseTheFront(t *testing.T) {
	f := newFixture("a")
	for range 100 {
		f.promise(3, "a")
	}
	honest := f.promise(1, "a")
	if f.atFront(honest) {
		t.Fatal("at the front before its turn")
	}
	if f.wait(2 * time.Second); !f.atFront(honest) || f.Blobs() != 1 {
		t.Fatalf("%d blobs count after their offers brought no bytes", f.Blobs())
	}
}

func TestAnOriginPaysForOffersThatEndBeforeTheyAreOverdue(t *testing.T) {
	f := newFixture()
	for range 18 {
		f.promise(3, "junk")
	}
	f.wait(time.Second)
	f.Drop(func(*queue.Entry) bool { return true })
	f.wait(time.Second)
	if f.atFront(f.promise(3, "junk")) {
		t.Fatal("it is trusted again at once")
	}
}

func TestTheCommonsTakesNoRoomAtTheFrontFromARegisteredNamespace(t *testing.T) {
	f := newFixture("rollup")
	for liar := range 13 {
		f.add(liar, "junk", 6, true)
		f.promise(liar, chain.RegistryNamespace)
	}
	if burst := slices.Concat(f.offer(20, "rollup", 6), f.offer(20, "rollup", 6), f.offer(20, "rollup", 6)); !f.atFront(burst[12:]) {
		t.Fatal("its third block's worth is not at the front")
	}
}

func TestLiarsThatTakeTurnsCannotKeepAPostFromTheFront(t *testing.T) {
	f := newFixture()
	for liar := range 13 {
		for range 3 {
			f.add(liar, "junk", 6, true)
		}
	}
	honest := f.offer(20, "polite", 1)
	if f.wait(2 * time.Second); !f.atFront(honest) {
		t.Fatal("it is still behind offers that brought no bytes")
	}
}

func TestBytesGivenToOneValidatorAloneLoseItsFront(t *testing.T) {
	f := newFixture("a", "b", "victim")
	for range 2 {
		f.offer(0, "a", 6)
		f.offer(0, "b", 6)
	}
	honest := f.offer(1, "victim", 1)
	if f.atFront(honest) {
		t.Fatal("at the front before its turn")
	}
	f.commit(nil)
	if f.commit(nil); !f.atFront(honest) {
		t.Fatal("still behind posts that no proposer has")
	}
}

// The commons has nearly all of the chain's rate, so each block brings more of its old backlog within its share.
func TestAnOldBacklogDoesNotOvertakeAPostWithinItsShare(t *testing.T) {
	f := newFixture("small")
	f.registry = f.registry.With(chain.Registration{Name: "small", Share: chain.BlobPerSecond / 10})
	f.registry.Commons = chain.CommonsOpen
	flood := func() []chain.BlobRef {
		for origin := range 7 {
			f.fill(origin, "")
		}
		return f.block()
	}
	for range 10 {
		flood()
	}
	post := f.offer(9, "small", 1)
	if !slices.Contains(slices.Concat(flood(), flood(), flood(), flood()), post[0]) {
		t.Fatal("it was not in the next four blocks")
	}
}

func TestFloodingAuthorsGetEqualPartsAndAModestNameAtOneOfThemIsServedSoon(t *testing.T) {
	f := newFixture()
	served, posted := map[chain.Namespace]int{}, map[chain.BlobRef]int{}
	for second := range 140 {
		if second%4 == 0 {
			posted[f.offer(0, "polite", 1)[0]] = second
		}
		for origin := range 7 {
			f.fill(origin, chain.Namespace(fmt.Sprint("flood", origin)))
		}
		for _, ref := range f.block() {
			served[ref.Namespace]++
			if at, ok := posted[ref]; ok && second-at > 3 {
				t.Errorf("the post of second %d waited until second %d", at, second)
			}
		}
	}
	if served["polite"] != len(posted) {
		t.Errorf("%d of %d polite posts were served", served["polite"], len(posted))
	}
	served["flood0"] += served["polite"]
	for origin := range 7 {
		if got := served[chain.Namespace(fmt.Sprint("flood", origin))]; got < 114 || got > 126 {
			t.Errorf("author %d got %d of 840 slots", origin, got)
		}
	}
}

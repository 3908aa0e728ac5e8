package queue_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/poststest"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/registry"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const ms = time.Millisecond

var (
	net      = chaintest.New(40)
	transfer = timing.Transfer(net.Charter)
)

// fixture is one proposer's queue. Each ingress validator is also the author of its posts.
type fixture struct {
	*queue.Queue
	*poststest.World
	t         *testing.T
	far, down chain.Set
	bytes     map[chain.BlobRef]chain.Blob // that ingress validators give when they are asked
	own       map[chain.Hash]chain.Blob
	asks      []queue.Ask // so far
	pools     []*pool.Pool
}

// newFixture registers namespaces with half a blob a second each, and gives the commons as much.
func newFixture(t *testing.T, registered ...chain.Namespace) *fixture {
	f := &fixture{Queue: queue.New(net.Charter), World: poststest.New(net), t: t, bytes: map[chain.BlobRef]chain.Blob{}, own: map[chain.Hash]chain.Blob{}}
	for _, ns := range registered {
		f.register(ns, chain.BlobPerSecond/2)
		f.InForce.Commons = chain.Commons(chain.BlobPerSecond / 2)
	}
	for _, v := range net.Validators {
		f.pools = append(f.pools, pool.New(net.Charter, v.Key))
	}
	return f
}

func (f *fixture) register(ns chain.Namespace, share chain.Rate) {
	registration := chain.Registration{Name: ns, Share: share}
	for _, v := range net.Validators {
		registration.Writers = append(registration.Writers, v.Key)
	}
	f.InForce = f.InForce.With(registration)
}

func (f *fixture) Blob(commitment chain.Hash) (chain.Blob, bool) {
	blob, ok := f.own[commitment]
	return blob, ok
}

func (f *fixture) Link(ingress int) (connected, near bool) {
	return !f.down.Has(ingress), !f.far.Has(ingress)
}

// newPost returns new blobs whose bytes can be had.
func (f *fixture) newPost(ns chain.Namespace, count int) []chain.BlobRef {
	blobs := f.NewBlobs(count)
	for _, blob := range blobs {
		f.bytes[blob.Ref(ns)] = blob
	}
	return pool.Refs(ns, blobs)
}

func (f *fixture) sign(author int, refs []chain.BlobRef) chain.SignedPost {
	return net.SignPost(net.Keys[author], nil, refs, f.Tip().Elapsed)
}

// add offers a post. The next one is a millisecond younger.
func (f *fixture) add(ingress int, post wire.Offered) []chain.BlobRef {
	f.Add(f, ingress, &wire.Offer{Posts: []wire.Offered{post}})
	f.Wait(ms)
	return post.Signed.Refs
}

func (f *fixture) offer(ingress int, ns chain.Namespace, blobs int) []chain.BlobRef {
	return f.add(ingress, wire.Offered{Signed: f.sign(ingress, f.newPost(ns, blobs))})
}

// promise offers blobs, claims that they are old, and withholds their bytes.
func (f *fixture) promise(ingress int, ns chain.Namespace, blobs int) []chain.BlobRef {
	return f.add(ingress, wire.Offered{Signed: f.sign(ingress, pool.Refs(ns, f.NewBlobs(blobs))), Waited: time.Second})
}

// plan plans a block that has named some blobs, and delivers nothing.
func (f *fixture) plan(patient bool, taken ...chain.BlobRef) queue.Plan {
	plan := f.Plan(f, queue.Turn{Height: f.Tip().Height + 1, Room: net.BlockBytes - net.WeightOf(taken), Taken: taken, Patient: patient})
	f.asks = append(f.asks, plan.Asks...)
	return plan
}

// deliver answers the requests for bytes that are not withheld.
func (f *fixture) deliver(asks []queue.Ask) {
	for _, ask := range asks {
		if blob, ok := f.bytes[ask.Ref]; ok {
			f.Deliver(ask.Ingress, blob)
		}
	}
}

// fetch plans and delivers until nothing changes any more, in no time.
func (f *fixture) fetch(taken ...chain.BlobRef) queue.Plan {
	for {
		version, plan := f.Queue.Version(), f.plan(false, taken...)
		if f.deliver(plan.Asks); f.Queue.Version() == version {
			return plan
		}
	}
}

func picked(plan queue.Plan) (refs []chain.BlobRef) {
	for _, pick := range plan.Picks {
		refs = append(refs, pool.Refs(pick.Refs[0].Namespace, pick.Blobs)...)
	}
	return refs
}

// block commits what can be fetched at once.
func (f *fixture) block() []chain.BlobRef {
	f.offerPools()
	plan, authors := f.fetch(), map[chain.BlobRef]chain.PublicKey{}
	for _, pick := range plan.Picks {
		for _, ref := range pick.Refs {
			authors[ref] = pick.Author
		}
	}
	f.commit(authors, picked(plan)...)
	return picked(plan)
}

func (f *fixture) commit(authors map[chain.BlobRef]chain.PublicKey, refs ...chain.BlobRef) {
	f.Time = max(f.Time, f.Tip().Time.Add(time.Second))
	h := f.Append(f.Header(refs...))
	f.Shares().Commit(h, authors)
	f.Commit(h)
	f.EndTurn()
	for ingress, p := range f.pools {
		f.Key = net.Keys[ingress]
		p.Commit(f, h)
		p.Renew(f)
		p.Answers()
	}
}

func (f *fixture) expect(got []chain.BlobRef, want ...[]chain.BlobRef) {
	f.t.Helper()
	if !slices.Equal(got, slices.Concat(want...)) {
		f.t.Fatalf("got %v, want %v", got, want)
	}
}

func includes(refs, some []chain.BlobRef) bool {
	return !slices.ContainsFunc(some, func(ref chain.BlobRef) bool { return !slices.Contains(refs, ref) })
}

func TestOldestFirstAndBatchesWhole(t *testing.T) {
	f := newFixture(t)
	a, b, c := f.offer(0, "a", 3), f.offer(1, "b", 5), f.offer(2, "a", 1)
	f.add(3, wire.Offered{Signed: f.sign(0, a)}) // The same post, sent again through another ingress validator.
	f.expect(f.block(), a, c)
	f.expect(f.block(), b)
	f.expect(f.block())
	if slices.ContainsFunc(f.asks, func(ask queue.Ask) bool { return ask.Ingress == 3 }) || f.Len() != 0 {
		t.Errorf("it asked for %v, and has %d offers left", f.asks, f.Len())
	}
}

func TestAPostIsAsOldAsItsOldestOfferSaysIfItsAuthorOrItsSignatureBearsThatOut(t *testing.T) {
	for name, c := range map[string]struct {
		ingress  int
		signedAt time.Duration
		believed bool
	}{"its author": {1, time.Second, true}, "an old signature": {2, 0, true}, "a copy": {2, time.Second, false}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.Wait(time.Second)
			first, second := f.offer(0, "a", 1), f.newPost("b", 1)
			signed := net.SignPost(net.Keys[1], nil, second, c.signedAt+2*ms)
			f.Wait(ms)
			f.add(3, wire.Offered{Signed: signed})
			if f.add(c.ingress, wire.Offered{Signed: signed, Waited: time.Second}); c.believed {
				first, second = second, first
			}
			f.expect(picked(f.fetch()), first, second)
		})
	}
}

func TestNoBlobIsPickedTwiceForABlock(t *testing.T) {
	f := newFixture(t)
	named, shared := f.offer(0, "a", 2), f.offer(0, "a", 2)
	f.add(1, wire.Offered{Signed: f.sign(1, shared[1:])})
	f.expect(picked(f.fetch(named[0])), shared)
	if len(f.asks) != 2+1 {
		t.Errorf("it asked for %v", f.asks)
	}
}

func TestAnIngressHasRoomForFourBlocksWhichAFirstOfferClears(t *testing.T) {
	f := newFixture(t)
	first := f.offer(0, "a", 1)
	for range 100 {
		f.add(0, wire.Offered{Signed: f.sign(0, first)})
		f.offer(0, "a", 1)
	}
	if f.offer(1, "a", 1); f.Len() != 4*net.MaxBlobs+1 {
		t.Fatalf("it keeps %d offers", f.Len())
	}
	f.Add(f, 0, &wire.Offer{First: true})
	if f.offer(0, "a", 1); f.Len() != 2 {
		t.Fatalf("it keeps %d offers", f.Len())
	}
}

func TestAnOfferMustCountAsCommittedExactlyWhatIs(t *testing.T) {
	f := newFixture(t)
	batch := f.offer(0, "a", 2)
	signed := f.sign(0, batch)
	f.add(1, wire.Offered{Signed: signed, Committed: chain.Set{0b11}})
	f.Forget(0)
	f.add(1, wire.Offered{Signed: signed, Committed: chain.Set{0b01}})
	f.expect(picked(f.fetch()))
	f.commit(nil, batch[0])
	f.add(2, wire.Offered{Signed: signed})
	f.expect(picked(f.fetch()))
	f.add(3, wire.Offered{Signed: signed, Committed: chain.Set{0b01}})
	if f.expect(f.block(), batch[1:]); len(f.asks) != 1 {
		t.Errorf("it asked for %v", f.asks)
	}
}

func TestAFalseSignatureCostsItsIngressAllItsOffersAndThePostNothing(t *testing.T) {
	f := newFixture(t)
	refs := f.newPost("a", 1)
	forged := f.sign(1, refs)
	forged.Signature[0]++
	f.add(0, wire.Offered{Signed: forged})
	f.offer(0, "a", 1)
	f.add(1, wire.Offered{Signed: f.sign(1, refs)})
	plan := f.plan(false)
	if f.deliver(plan.Asks); !slices.Equal(plan.Forgers, []int{0}) || len(plan.Asks) > 0 && plan.Asks[0].Ingress == 0 || f.Len() != 1 {
		t.Fatalf("the plan is %+v", plan)
	}
	f.expect(f.block(), refs)
}

// Bytes are here for all of these, or could be.
func TestAPostThatNoBlockCouldHoldDelaysNoOther(t *testing.T) {
	now := 100 * time.Second
	for name, spoil := range map[string]func(f *fixture, refs []chain.BlobRef) chain.SignedPost{
		"its signature is ending": func(_ *fixture, refs []chain.BlobRef) chain.SignedPost {
			return net.SignPost(net.Keys[0], nil, refs, now-net.PostLifetime()+time.Second)
		},
		"it is dated ahead": func(_ *fixture, refs []chain.BlobRef) chain.SignedPost {
			return net.SignPost(net.Keys[0], nil, refs, now+time.Second)
		},
		"its author is no writer": func(_ *fixture, refs []chain.BlobRef) chain.SignedPost {
			return net.SignPost(chaintest.Key("stranger"), nil, refs, now)
		},
	} {
		for _, here := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := newFixture(t, "rollup", "other")
				f.Wait(now)
				f.commit(nil)
				for ingress := range 13 {
					refs := f.newPost("rollup", 6)
					for _, ref := range refs {
						if here {
							f.own[ref.Commitment] = f.bytes[ref]
						}
					}
					f.add(ingress, wire.Offered{Signed: spoil(f, refs), Waited: time.Hour})
				}
				same, other := f.offer(20, "rollup", 3), f.offer(21, "other", 3)
				if block := f.block(); !includes(block, same) || !includes(block, other) || len(f.asks) != 6 {
					t.Fatalf("it asked for %d blobs, and the block is %v", len(f.asks), block)
				}
			})
		}
	}
}

func TestOffersEndWithTheirSignatures(t *testing.T) {
	f := newFixture(t)
	f.offer(0, "a", 1)
	f.Wait(net.PostLifetime() - time.Second)
	if f.commit(nil); f.Len() != 0 {
		t.Error("it is still kept")
	}
}

func TestABatchGetsItsTurn(t *testing.T) {
	f := newFixture(t, "steady")
	f.register("batch", 0)
	f.register("steady", chain.BlobPerSecond)
	batch := f.offer(0, "batch", 6)
	for range 8 {
		if f.offer(1, "steady", 1); slices.Equal(f.block(), batch) {
			return
		}
	}
	t.Fatal("a single blob in each block has shut it out")
}

func TestJunkChangesCostOneCheckForEachIngressAndDelayNothing(t *testing.T) {
	const liars = 13
	f := newFixture(t)
	junk := func() {
		for liar := range liars {
			for range 3 {
				f.Verdicts[f.offer(liar, chain.RegistryNamespace, 1)[0].Commitment] = registry.ErrRefused
			}
		}
	}
	junk()
	post, change := f.offer(20, "a", 5), f.offer(21, chain.RegistryNamespace, 1)
	f.deliver(f.plan(true).Asks)
	f.expect(picked(f.plan(true)), change, post)
	for range 5 {
		junk()
		f.fetch(change...)
	}
	if f.Checks != liars+1 || len(f.asks) != liars+6 {
		t.Errorf("it made %d checks, and asked for %d blobs", f.Checks, len(f.asks))
	}
	f.commit(nil, post...)
	f.Forget(21)
	f.expect(f.offer(0, chain.RegistryNamespace, 1), f.block()) // The next turn holds nothing against an ingress validator.
}

func TestAChangeIsAskedForHoweverFullTheWindowAndABlockHasOnlyOne(t *testing.T) {
	f := newFixture(t)
	for liar := range 13 {
		f.promise(liar, "junk", 6)
		f.promise(liar, chain.RegistryNamespace, 1)
	}
	f.fetch()
	first := f.offer(20, chain.RegistryNamespace, 1)
	f.offer(21, chain.RegistryNamespace, 1)
	f.expect(picked(f.fetch()), first)
	f.expect(picked(f.fetch(first...)))
}

// The batch lists the blob too, but was signed while that was still a repeat, so it is no signature for it.
func TestAPlanHasASignatureForEachBlobThatIsNotSpentOnIt(t *testing.T) {
	f := newFixture(t, "rollup")
	refs := f.newPost("rollup", 2)
	f.commit(nil, refs[0])
	f.Wait(net.RetryWindow() - time.Second)
	f.commit(nil)
	f.add(0, wire.Offered{Signed: f.sign(0, refs), Committed: chain.Set{0b01}})
	f.commit(nil)
	again := f.sign(0, refs[:1])
	f.add(0, wire.Offered{Signed: again})
	plan := f.fetch()
	f.expect(picked(plan), refs[1:], refs[:1])
	if signed := plan.Picks[1].Signed.Signed(); signed.Signature != again.Signature {
		t.Fatalf("its row would have the post %v", signed)
	}
}

func TestAnOfferReplacesOnlyTheSamePostOrAnotherChange(t *testing.T) {
	f := newFixture(t, "a")
	post := f.offer(0, "a", 1)
	f.add(0, wire.Offered{Signed: f.sign(0, post)})
	f.add(0, wire.Offered{Signed: net.SignPost(chaintest.Key("no writer"), nil, post, 0)})
	junk := f.offer(0, chain.RegistryNamespace, 1)
	f.Verdicts[junk[0].Commitment] = registry.ErrRefused
	later := f.offer(0, "a", 1)
	if f.fetch(); f.Len() != 3 {
		t.Errorf("it keeps %d offers", f.Len())
	}
	f.expect(f.block(), post, later)
}

func TestAPostOfARevokedWriterIsNeitherAskedForNorPicked(t *testing.T) {
	for _, share := range []chain.Rate{0, chain.BlobPerSecond} {
		f := newFixture(t)
		f.register("a", share)
		here := f.offer(0, "a", 6)
		for _, ref := range here {
			f.own[ref.Commitment] = f.bytes[ref]
		}
		f.offer(0, "a", 6)
		honest := f.offer(1, "a", 6)
		f.InForce = f.InForce.Revoking(net.Validators[0].Key)
		if f.expect(f.block(), honest); len(f.asks) != 6 {
			t.Errorf("it asked for %d blobs", len(f.asks))
		}
	}
}

// The liar has the bytes of a real post, and offers them first with a signature of its own making.
func TestAForgedCopyOfAnOfferNeverReachesARow(t *testing.T) {
	f := newFixture(t)
	refs := f.newPost("a", 1)
	f.own[refs[0].Commitment] = f.bytes[refs[0]]
	good := f.sign(1, refs)
	forged := good
	forged.Signature[0]++
	f.add(0, wire.Offered{Signed: forged})
	f.add(1, wire.Offered{Signed: good})
	if picks := f.plan(false).Picks; len(picks) != 1 || picks[0].Signed.Signed().Signature != good.Signature {
		t.Errorf("it picks %v", picks)
	}
}

// Their signatures are true, so they stay in the queue.
func TestPostsThatAreDatedAheadSpendNoTokenOfANamespace(t *testing.T) {
	f := newFixture(t, "rollup")
	for ingress := range 2 {
		f.add(ingress, wire.Offered{Signed: net.SignPost(net.Keys[0], nil, f.newPost("rollup", 6), time.Minute)})
	}
	post := f.offer(2, "rollup", 1)
	junk := f.offer(3, "junk", 5)
	f.offer(3, "junk", 1)
	for ref, blob := range f.bytes {
		f.own[ref.Commitment] = blob
	}
	f.expect(f.block(), post, junk)
}

func TestThePostThatUsesUpABlocksBytesIsItsLast(t *testing.T) {
	for left, want := range map[int]int{0: 0, 1: 2, net.MaxBlockBytes(): 4} {
		f := newFixture(t)
		f.offer(0, "demo", 2)
		f.offer(1, "demo", 2)
		turn := queue.Turn{Height: f.Tip().Height + 1, Room: net.BlockBytes, Spent: net.MaxBlockBytes() - left}
		asks := f.Plan(f, turn).Asks
		if f.deliver(asks); len(asks) != want || len(picked(f.Plan(f, turn))) != want {
			t.Errorf("with %d bytes left it asks for %d blobs and picks %d, not %d", left, len(asks), len(picked(f.Plan(f, turn))), want)
		}
	}
}

func TestAnOverloadedProposerAsksAFarIngressForWholeBlobsAndWaitsLonger(t *testing.T) {
	f := newFixture(t)
	f.far.Add(0)
	f.offer(0, "demo", 1)
	turn := queue.Turn{Height: f.Tip().Height + 1, Room: net.BlockBytes}
	for range 5 {
		turn.Slowness.Observe(time.Second)
	}
	if plan := f.Plan(f, turn); len(plan.Asks) != 1 || plan.Asks[0].Form != wire.Whole || plan.Overdue.Sub(f.Now()) != 2*transfer {
		t.Errorf("it asks %+v, and waits %s", plan.Asks, plan.Overdue.Sub(f.Now()))
	}
}

// The forgery is the last of a long backlog, so it is not checked for a token, a slot or a request.
func TestAForgedOfferCostsANamespaceNoTokenFromAnOutage(t *testing.T) {
	f := newFixture(t, "rollup")
	f.register("unshared", 0)
	f.commit(nil)
	f.Wait(2 * time.Minute)
	f.commit(nil)
	for range 3 {
		f.commit(nil, f.newPost("rollup", net.MaxBlobs)...)
	}
	var backlog []chain.BlobRef
	for range 3 * net.MaxBlobs {
		backlog = append(backlog, f.offer(0, "rollup", 1)...)
	}
	forged := f.sign(0, f.newPost("rollup", 1))
	forged.Signature[0]++
	f.add(2, wire.Offered{Signed: forged})
	for range net.MaxBlobs {
		f.offer(1, "unshared", 1)
	}
	f.expectAsks(strings.TrimSpace(strings.Repeat("whole0 ", net.MaxBlobs))) // Later plans no longer have the forgery.
	f.deliver(f.asks)
	f.expect(picked(f.fetch()), backlog[:net.MaxBlobs])
}

// A turn that may be late leaves its room to the posts that will still be valid then. See bug 12800.
func TestALateTurnTakesNoPostThatMayEndBeforeIt(t *testing.T) {
	f := newFixture(t)
	ending := f.offer(0, "a", 1)
	f.Wait(net.PostLifetime() - 3*time.Second)
	fresh := f.newPost("b", 1)
	f.add(1, wire.Offered{Signed: net.SignPost(net.Keys[1], nil, fresh, net.ElapsedAt(f.Tip(), f.Clock()))})
	f.expect(picked(f.fetch()), ending, fresh)
	next := queue.Turn{Height: 2, Room: net.BlockBytes}
	f.expect(picked(f.Plan(f, next)), ending, fresh)
	for range 10 {
		next.Slowness.Observe(5 * time.Second)
	}
	f.expect(picked(f.Plan(f, next)), fresh)
}

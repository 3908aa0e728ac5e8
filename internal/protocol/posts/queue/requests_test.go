package queue_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
	"github.com/barge-chain/barge/internal/protocol/registry"
)

// expectAsks checks whom a new plan asks for a blob, and in which form.
func (f *fixture) expectAsks(want string) queue.Plan {
	f.t.Helper()
	plan := f.plan(false)
	var got []string
	for _, ask := range plan.Asks {
		got = append(got, fmt.Sprint(map[wire.Form]string{wire.Whole: "whole", wire.Striped: "striped"}[ask.Form], ask.Ingress))
	}
	if strings.Join(got, " ") != want {
		f.t.Fatalf("it asks for %v, want %q", got, want)
	}
	return plan
}

func TestTheEarliestIngressIsAskedFirstAndNoneTwiceInOneForm(t *testing.T) {
	f := newFixture(t)
	f.far, f.down = chain.Set{0b11010}, chain.Set{0b00001}
	signed := f.sign(0, f.newPost("a", 1))
	for _, ingress := range []int{0, 3, 1, 2, 4} {
		f.add(ingress, wire.Offered{Signed: signed, Pushes: ingress != 1})
	}
	// Each ingress validator that is late has three more asked. The one that has failed comes last.
	for _, asks := range []string{"striped3", "whole1 whole2 whole4", "whole3"} {
		if due := f.expectAsks(asks).Overdue; due.Sub(f.Now()) != transfer {
			t.Fatalf("%s is due in %v", asks, due.Sub(f.Now()))
		}
		f.Wait(transfer - ms)
		f.expectAsks("")
		f.Time = f.Time.Add(2 * ms)
	}
	if f.Wait(10 * time.Second); !f.expectAsks("").Overdue.IsZero() {
		t.Error("it waits for something")
	}
	f.deliver(f.asks[:1])
	f.expect(picked(f.plan(false)), signed.Refs)
}

func TestAReservedPostThatHasBeenCopiedIsRequestedFromSeveralIngressesAtOnce(t *testing.T) {
	for ingresses, asks := range map[int][]string{
		3: {"striped0", "whole1 whole2 whole0"},
		5: {"striped0 striped2 striped4 whole1"},
	} {
		f := newFixture(t, "rollup")
		f.far = chain.Set{0b11111}
		signed := f.sign(0, f.newPost("rollup", 1))
		for ingress := range ingresses {
			f.add(ingress, wire.Offered{Signed: signed, Pushes: ingress%2 == 0})
		}
		for _, want := range asks {
			f.expectAsks(want)
			f.Wait(transfer + ms)
		}
	}
}

func TestABacklogOfReservedPostsIsHardlyFetchedTwice(t *testing.T) {
	for posts, want := range map[int]int{net.MaxBlobs: 4 * net.MaxBlobs, net.MaxBlobs + 1: net.MaxBlobs + 3} {
		f := newFixture(t, "rollup")
		for range posts {
			signed := f.sign(0, f.newPost("rollup", 1))
			for ingress := range 5 {
				f.add(ingress, wire.Offered{Signed: signed})
			}
		}
		if asks := len(f.plan(false).Asks); asks != want {
			t.Errorf("for %d posts it made %d requests", posts, asks)
		}
	}
}

func TestABlockWithARollupsPostWaitsForNoOtherKind(t *testing.T) {
	f := newFixture(t, "rollup")
	f.promise(1, "junk", 1)
	if !f.plan(true).Awaits {
		t.Error("an empty block does not wait for the commons")
	}
	named := f.newPost("rollup", 1)
	if f.plan(true, named...).Awaits {
		t.Error("a block that has named a rollup's post waits for the commons")
	}
	if f.promise(2, "rollup", 1); !f.plan(true, named...).Awaits {
		t.Error("it does not wait for the rollup")
	}
}

func TestTheIngressThatPushesIsAskedBeforeAnEarlierOne(t *testing.T) {
	f := newFixture(t)
	f.far = chain.Set{0b110}
	signed := f.sign(1, f.newPost("a", 1))
	f.add(1, wire.Offered{Signed: signed})
	f.add(2, wire.Offered{Signed: signed, Pushes: true})
	f.expectAsks("striped2")
}

func TestOnlyTheMissingBlobsAreAskedForAndOnlyThoseAreTaken(t *testing.T) {
	f := newFixture(t)
	batch := f.offer(1, "a", 3)
	f.own[batch[0].Commitment] = f.bytes[batch[0]]
	if f.Deliver(1, f.bytes[batch[1]]) {
		t.Error("it took a blob before it had asked")
	}
	f.expectAsks("whole1 whole1")
	if f.Deliver(1, chaintest.Blob([]byte("junk"))) || !f.Deliver(2, f.bytes[batch[1]]) {
		t.Error("it should take what it has asked for, from anybody, and nothing else")
	}
	f.expect(picked(f.expectAsks("")))
	f.deliver(f.asks)
	f.expect(picked(f.expectAsks("")), batch)
}

func TestBytesOfAnotherSizeThanWasSignedAreNotPicked(t *testing.T) {
	f := newFixture(t)
	refs := f.newPost("a", 1)
	f.own[refs[0].Commitment] = f.bytes[refs[0]]
	refs[0].Size++
	f.add(0, wire.Offered{Signed: f.sign(0, refs)})
	f.expect(f.block())
}

func TestAPatientProposerKeepsTheSlotsOfBytesThatAreOnTheirWay(t *testing.T) {
	f := newFixture(t)
	here, small := f.offer(1, "a", 3), f.offer(1, "a", 2)
	f.fetch()
	f.promise(0, "a", 4)
	for _, step := range []struct {
		wait            time.Duration
		patient, awaits bool
		picks           []chain.BlobRef
	}{{0, true, true, small}, {0, false, false, slices.Concat(here, small)}, {transfer + ms, true, false, slices.Concat(here, small)}} {
		f.Wait(step.wait)
		plan := f.plan(step.patient)
		if f.expect(picked(plan), step.picks); plan.Awaits != step.awaits {
			t.Errorf("%+v: it awaits bytes: %t", step, plan.Awaits)
		}
	}
}

func TestNothingIsAskedForThatTheBlockHasNoRoomFor(t *testing.T) {
	f := newFixture(t)
	for ingress := range 20 {
		f.offer(ingress, "a", 1)
	}
	if f.fetch(); len(f.asks) != net.MaxBlobs {
		t.Fatalf("it asked for %d blobs", len(f.asks))
	}
}

// Nobody is late yet, and ever older posts arrive.
func TestTheWindowIsABlockForEachIngressAndTwoForAll(t *testing.T) {
	for ingresses, want := range map[int]int{1: net.MaxBlobs, 20: 2 * net.MaxBlobs} {
		f := newFixture(t)
		for i := range 20 {
			f.add(i%ingresses, wire.Offered{Signed: f.sign(0, f.newPost("a", 1)), Waited: time.Duration(i) * 10 * ms})
			f.plan(false)
		}
		if len(f.asks) != want {
			t.Errorf("%d origins were asked for %d blobs", ingresses, len(f.asks))
		}
	}
}

func TestTimeAloneGetsNoIngressAskedForMoreThanABlock(t *testing.T) {
	f := newFixture(t)
	for ingress := range net.Validators {
		for range 4 * net.MaxBlobs {
			f.offer(ingress, "a", 1)
		}
	}
	for range 200 {
		f.plan(false)
		f.Wait(250 * ms)
	}
	asked := map[int]int{}
	for _, ask := range f.asks {
		if asked[ask.Ingress]++; asked[ask.Ingress] > net.MaxBlobs {
			t.Fatalf("origin %d owes more than a block", ask.Ingress)
		}
	}
}

func TestALateIngressIsAskedAgainOnceItDeliversOrInTheNextTurn(t *testing.T) {
	f := newFixture(t)
	slow := f.bytes[f.offer(1, "a", 1)[0]]
	f.expectAsks("whole1")
	f.Wait(transfer + ms)
	f.offer(1, "a", 1)
	f.expectAsks("")
	f.Deliver(1, slow)
	f.expectAsks("whole1")

	f.Wait(transfer + ms)
	f.offer(1, "a", 1)
	f.expectAsks("")
	f.EndTurn()
	f.expectAsks("whole1 whole1 whole1")
}

// The liar gets its second post asked for just before its first becomes overdue.
func TestALateIngressesOtherRequestsHoldNoPostBack(t *testing.T) {
	f := newFixture(t)
	f.promise(0, "a", 1)
	f.expectAsks("whole0")
	f.Wait(transfer - 10*ms)
	signed := f.sign(1, f.newPost("a", 1))
	f.add(0, wire.Offered{Signed: signed})
	f.add(1, wire.Offered{Signed: signed})
	f.expectAsks("whole0")
	f.Wait(10 * ms)
	f.expectAsks("whole1")
}

func TestACommitEndsTheRequestsForItsBlobs(t *testing.T) {
	f := newFixture(t)
	refs := f.offer(1, "a", 6)
	f.plan(false)
	f.Commit(f.Append(f.Header(refs...)))
	f.offer(1, "a", 1)
	f.expectAsks("whole1")
}

func TestOffersWithoutBytesSpendNoShare(t *testing.T) {
	f := newFixture(t, "victim")
	for range 5 {
		f.fill(0, "")
		f.block()
	}
	for range 30 {
		f.promise(3, "victim", 1)
	}
	burst := slices.Concat(f.offer(1, "victim", 5), f.offer(1, "victim", 5))
	var blocks []chain.BlobRef
	for range 2 {
		f.waitOut(1)
		blocks = append(blocks, f.block()...)
	}
	if !includes(blocks, burst) {
		t.Fatalf("the next two blocks are %v", blocks)
	}
}

// waitOut lets requests become overdue so many times.
func (f *fixture) waitOut(transfers int) {
	for range transfers {
		f.fetch()
		f.Wait(transfer + ms)
	}
}

func TestOffersWithoutBytesCostOneWaitHoweverManyTheyAre(t *testing.T) {
	f := newFixture(t, "a")
	for range 100 {
		f.promise(3, "a", 1)
	}
	honest := f.offer(1, "a", 6)
	f.waitOut(1)
	f.expect(picked(f.fetch()), honest)
}

func TestAnIngressPaysForOffersThatEndBeforeTheyAreOverdue(t *testing.T) {
	f := newFixture(t)
	f.promise(3, "junk", 6)
	f.plan(false)
	f.Wait(transfer / 2)
	f.Forget(3)
	f.promise(3, "junk", 1)
	f.expectAsks("")
	f.Wait(transfer)
	f.expectAsks("")
}

func TestTheCommonsTakesNoRoomInTheWindowFromARegisteredNamespace(t *testing.T) {
	f := newFixture(t, "rollup")
	for liar := range 13 {
		f.add(liar, wire.Offered{Signed: f.sign(liar, f.newPost("junk", 6)), Waited: time.Duration(liar+1) * 100 * ms})
		f.promise(liar, chain.RegistryNamespace, 1)
		f.plan(false)
	}
	burst := f.offer(20, "rollup", 6)
	f.expect(picked(f.fetch()), burst)
}

func TestLiarsThatTakeTurnsCannotKeepAPostFromBeingAskedFor(t *testing.T) {
	for _, size := range []int{1, 6} {
		f := newFixture(t)
		for liar := range 13 {
			for range 3 {
				f.promise(liar, "junk", size)
			}
		}
		honest := f.offer(20, "polite", 1)
		f.waitOut(2)
		f.expect(picked(f.fetch()), honest)
	}
}

func TestEachLateIngressHasOnlyAFewMoreAsked(t *testing.T) {
	f := newFixture(t)
	for ingress := range net.Validators {
		f.promise(ingress, "junk", 6)
		f.promise(ingress, "junk", 6)
	}
	f.waitOut(1)
	if first, second := len(f.asks), len(f.plan(false).Asks); first != 6 || second != 3*6 || f.plan(false).Asks != nil {
		t.Errorf("it asked for %d blobs, and after one late origin for %d", first, second)
	}
}

// Ever older posts overtake those that were fetched.
func TestOnlyTheForemostPostsBytesAreKept(t *testing.T) {
	f := newFixture(t)
	overtake := func(ingress, blobs int) []chain.BlobRef {
		return f.add(ingress, wire.Offered{Signed: f.sign(0, f.newPost("a", blobs)), Waited: time.Duration(ingress) * 50 * ms})
	}
	for ingress := range 38 {
		overtake(ingress, 1)
		f.fetch()
	}
	batch := overtake(39, 2)
	f.deliver(f.plan(false).Asks[:1])
	f.plan(false)
	f.Deliver(39, f.bytes[batch[1]])
	if plan := f.plan(false); !includes(picked(plan), batch) {
		t.Fatal("the first blob of a batch was dropped while the second was on its way")
	}
	kept := 0
	for {
		refs := picked(f.plan(false))
		if kept += len(refs); refs == nil {
			break
		}
		f.Commit(f.Append(f.Header(refs...)))
	}
	if kept != 3*net.MaxBlobs {
		t.Errorf("it had kept %d blobs", kept)
	}
}

func TestRegisteredNamespacesHaveAWindowOfTheirOwn(t *testing.T) {
	names := []chain.Namespace{"a", "b", "c", "d"}
	for older, want := range map[time.Duration]int{0: net.MaxBlobs, 10 * ms: 2 * net.MaxBlobs} {
		f := newFixture(t, names...)
		for i := range 30 {
			f.add(i, wire.Offered{Signed: f.sign(0, f.newPost(names[i%4], 1)), Waited: time.Duration(i) * older})
			f.plan(false)
		}
		if len(f.asks) != want {
			t.Errorf("with each post %v older than the last, it asked for %d blobs", older, len(f.asks))
		}
		f.offer(30, chain.RegistryNamespace, 1)
		f.expectAsks("whole30")
	}
}

func TestTheNextPlanIsDueWithTheOldestRequest(t *testing.T) {
	f := newFixture(t)
	f.offer(0, "a", 1)
	first := f.expectAsks("whole0").Overdue
	f.offer(1, "a", 1)
	if due := f.expectAsks("whole1").Overdue; due != first {
		t.Errorf("it is due %v later", due.Sub(first))
	}
}

// The liars copy the offer, and claim its place before the honest ingress validator's has arrived.
func TestAfterAFailedRequestSeveralIngressesAreAskedByLot(t *testing.T) {
	var asked chain.Set
	for lot := range uint64(20) {
		f := newFixture(t)
		signed := f.sign(0, f.newPost("a", 1))
		for ingress := range 14 {
			f.add(ingress, wire.Offered{Signed: signed})
		}
		f.expectAsks("whole0")
		f.Wait(transfer + ms)
		asks := f.Plan(f, queue.Turn{Room: chain.MaxBlobSize, Lot: lot * 0x9e3779b97f4a7c15}).Asks
		if len(asks) != 3 {
			t.Fatalf("it asked %v", asks)
		}
		for _, ask := range asks {
			asked.Add(ask.Ingress)
		}
	}
	if asked.Len() != 13 {
		t.Errorf("the lot fell only on %v", slices.Collect(asked.All()))
	}
}

func TestAnIngressThatHasFailedIsAskedLastInLaterTurns(t *testing.T) {
	f := newFixture(t)
	f.promise(0, "a", 1)
	f.waitOut(1)
	f.plan(false)
	f.Forget(0)
	f.EndTurn()
	signed := f.sign(0, f.newPost("a", 1))
	f.add(0, wire.Offered{Signed: signed})
	f.add(1, wire.Offered{Signed: signed})
	f.expectAsks("whole1")
}

func TestAnOverdueRequestHoldsNoSlotAlthoughItsIngressHasDeliveredAnother(t *testing.T) {
	f := newFixture(t)
	f.promise(0, "a", 5)
	slow := f.offer(0, "a", 1)
	f.plan(false)
	f.Wait(transfer + ms)
	f.plan(false)
	f.Deliver(0, f.bytes[slow[0]])
	honest := f.offer(1, "a", 5)
	f.deliver(f.plan(true).Asks)
	f.expect(picked(f.plan(true)), slow, honest)
}

func TestJunkThatIsHereTakesNoRoomFromThePostsToAskFor(t *testing.T) {
	f := newFixture(t)
	change := f.offer(0, chain.RegistryNamespace, 1)[0]
	f.own[change.Commitment], f.Verdicts[change.Commitment] = f.bytes[change], registry.ErrRefused
	f.offer(1, "a", 6)
	if asks := f.plan(false).Asks; len(asks) != 6 {
		t.Errorf("it asked for %v", asks)
	}
}

func TestBytesThatAreHereKeepTheirSlotsWhenTheirIngressIsLate(t *testing.T) {
	f := newFixture(t)
	f.offer(0, "a", 5)
	f.promise(0, "a", 1)
	f.waitOut(1)
	f.offer(1, "a", 2)
	f.expectAsks("")
}

func TestALateIngressesOtherRequestsHoldNoSlots(t *testing.T) {
	f := newFixture(t)
	f.promise(0, "a", 1)
	f.plan(false)
	f.Wait(transfer - 10*ms)
	f.promise(0, "a", 5)
	f.plan(false)
	if f.Wait(10 * ms); f.plan(true).Awaits {
		t.Fail()
	}
}

func TestAnIngressIsNoLongerLateOnceItDeliversAlthoughAnotherRequestIsOverdue(t *testing.T) {
	f := newFixture(t)
	slow := f.bytes[f.offer(1, "a", 1)[0]]
	f.promise(1, "a", 1)
	f.expectAsks("whole1 whole1")
	f.Wait(transfer + ms)
	f.offer(1, "a", 1)
	f.expectAsks("")
	f.Deliver(1, slow)
	f.expectAsks("whole1")
}

func TestOnlyADeliveryOnTimeClearsAnIngressOfDistrust(t *testing.T) {
	for onTime, want := range map[bool]string{false: "whole1", true: "whole0"} {
		f := newFixture(t)
		f.offer(0, "a", 1)
		asks := f.plan(false).Asks
		f.Wait(transfer + ms)
		f.plan(false)
		if f.deliver(asks); onTime {
			f.offer(0, "a", 1)
			f.fetch()
		}
		signed := f.sign(0, f.newPost("a", 1))
		f.add(0, wire.Offered{Signed: signed})
		f.add(1, wire.Offered{Signed: signed})
		f.expectAsks(want)
	}
}

func TestOneIngressIsAskedForAChangeHoweverManyOfferIt(t *testing.T) {
	f := newFixture(t)
	signed := f.sign(0, f.newPost(chain.RegistryNamespace, 1))
	for ingress := range 5 {
		f.add(ingress, wire.Offered{Signed: signed})
	}
	f.expectAsks("whole0")
}

func TestALateIngressHasNoOtherPostFetchedTwice(t *testing.T) {
	f := newFixture(t)
	f.promise(0, "a", 1)
	f.waitOut(1)
	signed := f.sign(1, f.newPost("a", 1))
	for ingress := 1; ingress <= 3; ingress++ {
		f.add(ingress, wire.Offered{Signed: signed})
	}
	f.expectAsks("whole1")
}

// They come through the relays, so it is not the ingress validator's own link that they depend on.
func TestALateIngressesStripesAreAwaitedUntilTheyAreOverdue(t *testing.T) {
	f := newFixture(t)
	f.far = chain.Set{0b1}
	f.promise(0, "a", 1)
	f.expectAsks("striped0")
	f.Forget(0)
	f.Wait(transfer - 10*ms)
	signed := f.sign(1, f.newPost("a", 1))
	f.add(0, wire.Offered{Signed: signed})
	f.add(1, wire.Offered{Signed: signed})
	f.expectAsks("striped0")
	f.Wait(10 * ms)
	f.expectAsks("")
}

func TestAReservedPostWhoseRequestHasFailedIsRequestedFromSeveralIngressesAtOnce(t *testing.T) {
	f := newFixture(t, "rollup")
	signed := f.sign(0, f.newPost("rollup", 1))
	f.add(0, wire.Offered{Signed: signed})
	f.expectAsks("whole0")
	f.Wait(transfer + ms)
	for ingress := 10; ingress < 13; ingress++ { // These take the places that stand in for the late ingress validator.
		f.promise(ingress, "rollup", 1)
	}
	f.plan(false)
	for ingress := 1; ingress <= 3; ingress++ {
		f.add(ingress, wire.Offered{Signed: signed})
	}
	if asks := f.plan(false).Asks; len(asks) != 3 {
		t.Errorf("it asks for %v", asks)
	}
}

// Such a post takes no token, so the order does not look at its signature.
func TestAPostBeyondItsShareThatIsDatedAheadIsNeitherAskedForNorPicked(t *testing.T) {
	f := newFixture(t)
	f.register("unshared", 0)
	here, elsewhere := f.newPost("unshared", 1), f.newPost("unshared", 1)
	f.own[here[0].Commitment] = f.bytes[here[0]]
	for _, refs := range [][]chain.BlobRef{here, elsewhere} {
		f.add(0, wire.Offered{Signed: net.SignPost(net.Keys[0], nil, refs, time.Second)})
	}
	f.expect(picked(f.expectAsks("")))
}

func TestABlockWithARollupsPostWaitsForABatchWhoseTurnItIs(t *testing.T) {
	f := newFixture(t, "rollup")
	f.promise(1, "batch", net.MaxBlobs)
	turns := 0
	for range 8 {
		post := f.newPost("rollup", 1)
		f.add(2, wire.Offered{Signed: f.sign(2, post)})
		f.own[post[0].Commitment] = f.bytes[post[0]]
		if plan := f.plan(true); plan.Awaits && len(plan.Picks) == 0 {
			turns++
		}
		f.commit(nil, post...)
	}
	if turns != 1 {
		t.Errorf("%d of eight blocks kept their room for the batch", turns)
	}
}

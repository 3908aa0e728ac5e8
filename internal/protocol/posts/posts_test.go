package posts_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/blobs/blobstest"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/posts"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/proposers"
	"github.com/barge-chain/barge/internal/protocol/registry"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

const ms = time.Millisecond

// net has the namespace "rollup", to which all validators may write.
var net = chaintest.New(16, func(p *chain.Params) {
	rollup := chain.Registration{Name: "rollup", Share: chain.BlobPerSecond}
	for _, v := range p.Validators {
		rollup.Writers = append(rollup.Writers, v.Key)
	}
	p.FirstRegistry = p.FirstRegistry.With(rollup)
})

func proposerOf(height uint64, round int) int {
	return proposers.New(net.Charter).Order(height).Proposer(round)
}

// bystander has no turn in the first rounds and heights.
var bystander = func() (v int) {
	for slices.Contains([]int{proposerOf(1, 0), proposerOf(1, 1), proposerOf(1, 2), proposerOf(2, 0), proposerOf(2, 1), proposerOf(3, 0)}, v) {
		v++
	}
	return v
}()

func oneRegion(int) string     { return "" }
func ownRegions(v int) string  { return fmt.Sprint(v) }
func sorted(some ...int) []int { return slices.Sorted(slices.Values(some)) }

// node is a validator with all of the package's parts, a follower's among them.
type node struct {
	*blobstest.Node
	*posts.Intake
	inventory *blobs.Inventory
	striper   *blobs.Striper
	fetcher   *posts.Fetcher
	offerer   *posts.Offerer
	serial    int
}

func newNode(t *testing.T, self int, region func(int) string) *node {
	return newNodeOf(t, net, self, region)
}

func newNodeOf(t *testing.T, net *chaintest.Network, self int, region func(int) string) *node {
	n := &node{Node: blobstest.New(t, net, self, region)}
	n.Intake = posts.NewIntake(n.Env, n.Heights, net.Keys[self], nil)
	n.RecallOutages()
	n.inventory = blobs.NewInventory(n.Env, n.Heights, n.Intake, func(time.Time) {})
	n.fetcher, n.striper = posts.NewFetcher(n.Intake, n.Validators, n.inventory)
	n.offerer = posts.NewOfferer(n.Intake, n.Validators, n.striper, n.fetcher)
	return n
}

func (n *node) newBlobs(count int) (blobs []chain.Blob) {
	for range count {
		n.serial++
		blobs = append(blobs, chaintest.Blob(fmt.Append(nil, n.serial)))
	}
	return blobs
}

// request is what a client has been told.
type request struct {
	blobs    []chain.Blob
	receipts []chain.Receipt
	err      error
	forget   func()
}

func (r *request) done(receipts []chain.Receipt, err error) { r.receipts, r.err = receipts, err }

func (n *node) post(ns chain.Namespace, blobs ...chain.Blob) *request {
	return n.submit(pool.Request{Namespace: ns, Blobs: blobs})
}

func (n *node) submit(post pool.Request) *request {
	r := &request{blobs: post.Blobs}
	r.forget = n.Submit(post, r.done)
	return r
}

// commit takes a block some time from now, as a replica does.
func (n *node) commit(after time.Duration, ns chain.Namespace, blobs ...chain.Blob) {
	n.Wait(after)
	h := n.Commit(ns, blobs...)
	n.TipMoved(pending.ByStream, after)
	n.fetcher.Committed(h)
	n.Committed(h, nil)
	n.RenewSignatures()
}

func TestAClientIsToldOnceUnlessItHasGivenUp(t *testing.T) {
	n := newNode(t, 0, oneRegion)
	first := n.post("a", n.newBlobs(2)...)
	again, gone := n.post("a", first.blobs...), n.post("a", n.newBlobs(1)...)
	gone.forget()
	if _, here := n.Blob(gone.blobs[0].Commitment()); !here || n.Events(host.Posted) != 3 {
		t.Fatalf("it has reported %d blobs as posted", n.Events(host.Posted))
	}
	n.Committed(n.Commit("a", first.blobs...), nil)
	if len(first.receipts) != 2 {
		t.Fatal("the commit did not answer it")
	}
	if repeat := n.post("a", first.blobs...); !slices.Equal(again.receipts, first.receipts) || !slices.Equal(repeat.receipts, first.receipts) {
		t.Errorf("the three requests got %v, %v and %v", first, again, repeat)
	}
	signed := &request{blobs: n.newBlobs(1)}
	n.Submit(pool.SignedRequest(net.Post(0, pool.Refs("a", signed.blobs)...), signed.blobs), signed.done)
	if n.commit(net.PostLifetime()+ms, "a"); !errors.Is(signed.err, pool.ErrSignatureEnded) || gone.err != nil || n.Blobs() != 0 {
		t.Errorf("a signed post ended with %v, one that was given up with %v, and %d blobs are left", signed.err, gone.err, n.Blobs())
	}
}

func TestWhyANodeTakesNoPost(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(n *node)
		blobs   int
		want    error
	}{
		"it is far behind":    {func(n *node) { n.Highest = 100 }, 1, pool.ErrUnavailable},
		"its disk has failed": {func(n *node) { n.Env.Check(errors.New("failed")) }, 1, pool.ErrUnavailable},
		"it has no blobs":     {func(*node) {}, 0, pool.ErrInvalid},
		"no block could fit":  {func(*node) {}, 7, pool.ErrInvalid},
	} {
		n := newNode(t, 0, oneRegion)
		if c.prepare(n); !errors.Is(n.post("a", n.newBlobs(c.blobs)...).err, c.want) {
			t.Errorf("%s: the post was not refused so", name)
		}
	}
}

func TestAFastForwardEndsTheRequestsAtOnce(t *testing.T) {
	n := newNode(t, 0, oneRegion)
	r := n.post("a", n.newBlobs(1)...)
	if n.TipMoved(pending.ByFastForward, 0); !errors.Is(r.err, pool.ErrUnavailable) {
		t.Errorf("it ended with %v", r.err)
	}
}

func TestAChangeIsJudgedByItsBytesAndItsRetryGetsItsReceipt(t *testing.T) {
	n := newNode(t, 0, oneRegion)
	change := func(revoked byte) chain.Blob {
		return chaintest.Blob(net.SignRegistry(net.OperatorKey, net.FirstRegistry.Revoking(chain.PublicKey{revoked})).Append(nil))
	}
	junk, first, rival := n.post(chain.RegistryNamespace, n.newBlobs(1)...), n.post(chain.RegistryNamespace, change(1)), n.post(chain.RegistryNamespace, change(2))
	n.commit(time.Second, chain.RegistryNamespace, change(1))
	retry := n.post(chain.RegistryNamespace, change(1))
	if !errors.Is(junk.err, registry.ErrRefused) || !errors.Is(rival.err, registry.ErrRefused) || first.receipts == nil || !slices.Equal(retry.receipts, first.receipts) {
		t.Errorf("junk got %v, the change %v, its rival %v and its retry %v", junk.err, first, rival.err, retry)
	}
	if n.commit(net.RetryWindow(), "a"); !errors.Is(n.post(chain.RegistryNamespace, change(1)).err, registry.ErrRefused) {
		t.Error("it could be committed again after its retry window")
	}
}

func TestAStaleTipGivesNoReceiptFromBeforeTheRetryWindow(t *testing.T) {
	n := newNode(t, 0, oneRegion)
	blobs := n.newBlobs(1)
	n.commit(time.Second, "a", blobs...)
	if n.Wait(net.RetryWindow()); n.post("a", blobs...).receipts != nil {
		t.Fail()
	}
}

// The node's clock is two hours ahead of the blocks' dates.
func TestOnlyASteadyStreamOfBlocksShowsThatTheClockIsAhead(t *testing.T) {
	stale := timing.StaleAfter(time.Second)
	for name, c := range map[string]struct {
		how            pending.Arrival
		gap, live, now time.Duration
		highest        uint64
		believed       bool
		blocks         int
	}{
		"blocks keep coming":                {pending.ByStream, stale, stale + ms, stale, 0, true, 5},
		"a stall has ended with old blocks": {pending.ByStream, stale, stale + ms, stale, 0, false, 2},
		"not for long enough":               {pending.ByStream, stale, stale, 0, 0, false, 5},
		"the last was fetched":              {pending.BySync, 0, time.Minute, 0, 0, false, 5},
		"it came after silence":             {pending.ByStream, stale + ms, time.Minute, 0, 0, false, 5},
		"they have stopped":                 {pending.ByStream, 0, time.Minute, stale + ms, 0, false, 5},
		"it knows of later ones":            {pending.ByStream, 0, time.Minute, 0, 10, false, 5},
	} {
		n := newNode(t, 0, oneRegion)
		n.commit(time.Second, "a")
		n.Wait(2 * time.Hour)
		n.TipMoved(pending.BySync, 0)
		now := n.Host.Time
		for range c.blocks {
			n.Host.Time = n.Heights.Tip().Time.Add(time.Second)
			n.Committed(n.Commit("a"), nil)
		}
		n.Host.Time = now
		n.Wait(c.live)
		n.Heights.NoteCommit()
		n.TipMoved(c.how, c.gap)
		n.Highest = c.highest
		n.Wait(c.now)
		if got := n.Intake.Clock(); (got == n.Heights.Tip().Time.Add(c.now)) != c.believed {
			t.Errorf("%s: its time is %v", name, got)
		}
	}
}

func TestAGatewayRefusesWhatItHasNoRoomForAndTakesNoForgery(t *testing.T) {
	n := newNode(t, 0, oneRegion)
	hand := func(spoil byte) error {
		blobs := n.newBlobs(6)
		signed := net.SignPost(net.Keys[1], nil, pool.Refs("a", blobs), 0)
		signed.Signature[0] += spoil
		return n.OnPost(n.Validators.Get(1), &wire.Post{Signed: signed, Blobs: blobs})
	}
	if hand(1) == nil {
		t.Error("it took a forged post")
	}
	for range 11 {
		n.Must(hand(0))
	}
	if blobstest.ExpectSent[*wire.Refusal](n.Node, 1); n.Events(host.Posted) != 60 {
		t.Errorf("it has reported %d blobs as posted", n.Events(host.Posted))
	}
}

// gateways is a follower's choice of gateways.
type gateways struct {
	lag       int
	keys      []chain.PublicKey
	distrusts int
	redraws   int
	failed    []chain.PublicKey
}

func (s *gateways) Disfavour(hasFailed func(chain.PublicKey) bool, _ time.Time) {
	s.failed = slices.DeleteFunc(slices.Clone(s.keys), func(key chain.PublicKey) bool { return !hasFailed(key) })
}

func (s *gateways) Lag(time.Time, uint64) int                  { return s.lag }
func (s *gateways) Outlets(time.Time) ([]chain.PublicKey, int) { return s.keys, 1 }
func (s *gateways) Distrust(time.Time)                         { s.distrusts++ }

func (s *gateways) Redraw(time.Time) { s.redraws++ }

func (s *gateways) choose(validators ...int) {
	s.keys = nil
	for _, v := range validators {
		s.keys = append(s.keys, net.Validators[v].Key)
	}
}

func newFollower(t *testing.T) (n *node, f *posts.Forwarder, s *gateways, forward func(after time.Duration, want ...int)) {
	n, s = newNode(t, 0, oneRegion), &gateways{}
	s.choose(1, 2, 3)
	f = posts.NewForwarder(n.Intake, s)
	return n, f, s, func(after time.Duration, want ...int) {
		t.Helper()
		n.Wait(after)
		f.Forward()
		blobstest.ExpectSent[*wire.Post](n.Node, want...)
	}
}

func TestAFollowerHandsAPostToEachGatewayAsSoonAsItIsDue(t *testing.T) {
	n, f, s, forward := newFollower(t)
	forward(0)
	n.post("a", n.newBlobs(1)...)
	forward(0, 1)
	n.ExpectWake(timing.BackupAfter)
	forward(timing.BackupAfter, 2, 3)
	n.ExpectWake(timing.IdleTick)
	s.choose(1, 2, 4)
	forward(0, 4)
	f.Disconnected(n.Validators.Get(2))
	forward(0, 2)

	ahead := n.newBlobs(1)
	n.Submit(pool.SignedRequest(net.Post(time.Second, pool.Refs("a", ahead)...), ahead), func([]chain.Receipt, error) {})
	forward(0)
	forward(time.Second, 1)
}

func TestALateFollowerHandsOverABlocksWorthMoreForEachThatItLacks(t *testing.T) {
	n, f, s, _ := newFollower(t)
	s.choose(1)
	for range 8 * net.MaxBlobs {
		n.post("rollup", n.newBlobs(1)...)
	}
	for _, c := range []struct{ lag, blocks int }{{0, 4}, {2, 2}, {1, 0}} {
		s.lag = c.lag
		n.Wait(timing.IdleTick)
		if handed := n.forwardOnCredit(f); len(handed) != c.blocks*net.MaxBlobs {
			t.Errorf("%d blocks behind, it has handed over %d posts more", c.lag, len(handed))
		}
	}
}

func TestAFollowerDistrustsItsGatewaysIfBlocksPassAPostByOrAllRefuseIt(t *testing.T) {
	n, f, s, forward := newFollower(t)
	r := n.post("a", n.newBlobs(1)...)
	forward(0, 1)
	forward(time.Second, 2, 3)
	for i, want := range []int{0, 1, 1, 1} {
		if n.commit(time.Second, "a"); i == 3 {
			n.Highest = 100 // The blocks that it lacks may have the post.
		}
		if forward(0); s.distrusts != want {
			t.Fatalf("after %d blocks it has doubted %d times", i+1, s.distrusts)
		}
	}
	f.Disconnected(n.Validators.Get(1))
	f.Forward()
	m := blobstest.ExpectSent[*wire.Post](n.Node, 1)[0]
	for gateway := 1; gateway <= 3; gateway++ {
		f.OnRefusal(n.Validators.Get(gateway), &wire.Refusal{ID: order.ID(m.Signed.Author, m.Signed.Refs)})
	}
	if s.distrusts != 2 || !errors.Is(r.err, pool.ErrTurnedAway) {
		t.Errorf("it has doubted %d times, and the client got %v", s.distrusts, r.err)
	}
}

func TestAFollowerThatGivesUpAnothersPostRefusesItInTurn(t *testing.T) {
	n, f, _, forward := newFollower(t)
	sender, blobs := n.Validators.Get(4), n.newBlobs(1)
	signed := net.Post(n.Heights.Tip().Elapsed, pool.Refs("a", blobs)...).Signed()
	n.Must(n.OnPost(sender, &wire.Post{Signed: signed, Blobs: blobs}))
	forward(0, 1)
	forward(time.Second, 2, 3)
	refusal := &wire.Refusal{ID: order.ID(signed.Author, signed.Refs)}
	for gateway := 1; gateway <= 3; gateway++ {
		blobstest.ExpectSent[*wire.Refusal](n.Node)
		f.OnRefusal(n.Validators.Get(gateway), refusal)
	}
	if sent := blobstest.ExpectSent[*wire.Refusal](n.Node, 4); *sent[0] != *refusal {
		t.Error("it has refused another post")
	}
}

func TestANodeThatJumpsRefusesThePostsThatItHadTakenOn(t *testing.T) {
	n := newNode(t, 0, oneRegion)
	blobs := n.newBlobs(1)
	signed := net.Post(n.Heights.Tip().Elapsed, pool.Refs("a", blobs)...).Signed()
	n.Must(n.OnPost(n.Validators.Get(4), &wire.Post{Signed: signed, Blobs: blobs}))
	n.TipMoved(pending.ByFastForward, time.Hour)
	if sent := blobstest.ExpectSent[*wire.Refusal](n.Node, 4); sent[0].ID != order.ID(signed.Author, signed.Refs) {
		t.Error("it has refused another post")
	}
}

func TestAGatewayTakesTheRestOfABatch(t *testing.T) {
	n := newNode(t, 0, oneRegion)
	batch := n.newBlobs(2)
	n.commit(time.Second, "a", batch[0])
	if n.Must(n.OnPost(&peers.Peer{}, &wire.Post{Signed: net.Post(0, pool.Refs("a", batch)...).Signed(), Blobs: batch[1:]})); n.Blobs() != 1 {
		t.Fail()
	}
}

func TestAChangeThatHasBeenReplacedGetsNoReceipt(t *testing.T) {
	n, inForce := newNode(t, 0, oneRegion), &net.FirstRegistry
	var changes []chain.Blob
	for i := range byte(2) {
		inForce = net.SignRegistry(net.OperatorKey, inForce.Revoking(chain.PublicKey{i}))
		changes = append(changes, chaintest.Blob(inForce.Append(nil)))
		n.commit(time.Second, chain.RegistryNamespace, changes[i])
		for n.Heights.Registry().Sequence < inForce.Sequence {
			n.commit(time.Second, "a")
		}
	}
	if r := n.post(chain.RegistryNamespace, changes[0]); !errors.Is(r.err, registry.ErrRefused) {
		t.Errorf("it got %v", r)
	}
}

func TestAClockThatIsOnlyALittleAheadOfTheBlocksIsBelieved(t *testing.T) {
	n := newNode(t, 0, oneRegion)
	n.commit(time.Second, "a")
	n.Wait(5 * time.Second)
	if n.Heights.NoteCommit(); n.Intake.Clock() != n.Env.Clock() {
		t.Fail()
	}
}

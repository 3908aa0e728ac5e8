package posts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// nextProposer returns the proposer of height 2, once the stream of height 1 is full.
func nextProposer(t *testing.T) *node {
	n := newNode(t, proposerOf(2, 0), oneRegion)
	n.Name(n.Heights.Current(), chaintest.Row("b", n.newBlobs(net.MaxBlobs)...))
	return n
}

// ready has so many posts offered whose bytes are here.
func (n *node) ready(count int) (blobs []chain.Blob) {
	for range count {
		blobs = append(blobs, n.offered(bystander))
		n.inventory.ReceiveRow(chaintest.Row("a", blobs[len(blobs)-1]))
		n.Wait(ms)
	}
	return blobs
}

// spreadTwoAhead returns a next proposer that has spread two posts, and has been offered a block's worth more.
func spreadTwoAhead(t *testing.T) (n *node, spread, others []chain.Blob) {
	n = nextProposer(t)
	spread = n.ready(2)
	if picks := n.fetcher.Prepare(); !slices.Equal(pool.Refs("a", n.fetcher.SpreadAhead(n.Heights.Next().Number(), picks)), pool.Refs("a", spread)) {
		t.Fatalf("it picks %v", picks)
	}
	return n, spread, n.ready(net.MaxBlobs)
}

func areSpread(picks []queue.Pick) int {
	return len(slices.DeleteFunc(slices.Clone(picks), func(pick queue.Pick) bool { return !pick.IsSpread }))
}

func TestPostsThatWereSpreadAheadAreNamedFirstAndOnce(t *testing.T) {
	n, spread, others := spreadTwoAhead(t)
	if picks := n.fetcher.Prepare(); len(picks) != 4 {
		t.Fatalf("it would add %d blobs", len(picks))
	}
	n.commit(time.Second, "b")
	picks, _ := n.fetcher.Plan(nil, false)
	named, _ := n.fetcher.Name(picks[:2])
	if len(picks) != net.MaxBlobs || areSpread(picks) != 2 || !slices.Equal(named, pool.Refs("a", spread)) {
		t.Fatalf("it picks %d posts, and first %v", len(picks), named)
	}
	n.ready(1)
	picks, _ = n.fetcher.Plan(named, false)
	if rest, _ := n.fetcher.Name(picks); !slices.Equal(rest, pool.Refs("a", others[:4])) {
		t.Errorf("it goes on with %v", rest)
	}
}

// Validators relay only a block's worth in a round.
func TestASlotStaysSpentIfTheParentTakesThePostThatWasSpreadForIt(t *testing.T) {
	n, spread, others := spreadTwoAhead(t)
	n.commit(time.Second, "a", spread[0])
	n.expectPicks(slices.Concat(spread[1:], others[:4])...)
}

func TestNothingWasSpreadForALaterRoundOrHeight(t *testing.T) {
	for name, move := range map[string]func(*node){
		"round":  func(n *node) { n.Heights.Current().Streams().MoveTo(1) },
		"height": func(n *node) { n.commit(time.Second, "b") },
	} {
		n, _, _ := spreadTwoAhead(t)
		n.commit(time.Second, "b")
		move(n)
		if picks, _ := n.fetcher.Plan(nil, false); len(picks) != net.MaxBlobs || areSpread(picks) > 0 {
			t.Errorf("in a later %s it picks %d posts, and takes %d for spread", name, len(picks), areSpread(picks))
		}
	}
}

func TestNothingIsSpreadAheadOfAChangeToTheRegistry(t *testing.T) {
	n := nextProposer(t)
	change := chaintest.Blob(net.SignRegistry(net.OperatorKey, net.FirstRegistry.Revoking(chain.PublicKey{1})).Append(nil))
	n.ready(1)
	n.inventory.ReceiveRow(chaintest.Row("a", change))
	n.offered(bystander, func(post *wire.Offered) { post.Signed = net.Post(0, change.Ref(chain.RegistryNamespace)).Signed() })
	if picks := n.fetcher.Prepare(); picks != nil {
		t.Errorf("it picks %v", picks)
	}
}

func TestWhatWasFetchedForTheNextHeightOutlivesALostRoundOfThisOne(t *testing.T) {
	n := nextProposer(t)
	blob := n.offered(bystander)
	n.fetcher.Prepare()
	n.fetcher.Inbox.OnBlob(bystander, blob)
	n.Heights.Current().Streams().MoveTo(1)
	if n.fetcher.Prepare(); n.fetcher.Inbox.Bytes() != blob.Size() {
		t.Errorf("it keeps %d bytes", n.fetcher.Inbox.Bytes())
	}
}

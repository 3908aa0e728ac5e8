package pool_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/posts/order"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/protocol/posts/poststest"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

var gateways = []chain.PublicKey{{0}, {1}, {2}}

// expectHandovers checks who is handed posts now, when two gateways are near. A backup is in brackets.
func (n *node) expectHandovers(want string) (again time.Time) {
	n.t.Helper()
	handovers, again := n.HandOver(n, gateways, 2, 0)
	var got []string
	for _, h := range handovers {
		format := "%d"
		if h.Message.Backup {
			format = "(%d)"
		}
		got = append(got, fmt.Sprintf(format, h.To[0]))
	}
	if strings.Join(got, " ") != want {
		n.t.Fatalf("it handed posts to %v, want %q", got, want)
	}
	return again
}

// handed returns a node whose one post all gateways have.
func handed(t *testing.T) (*node, pool.Client) {
	n := newNode(t)
	client := n.post("a", blobs...)
	n.expectHandovers("0")
	n.Wait(timing.BackupAfter)
	n.expectHandovers("(1) (2)")
	return n, client
}

// No answer of a gateway is awaited, so none can keep the post from the others.
func TestEveryGatewayIsSentAPostOnceWhateverTheyAnswer(t *testing.T) {
	for _, refuses := range []bool{false, true} {
		n := newNode(t)
		n.post("a", blobs...)
		if again := n.expectHandovers("0"); again.Sub(n.Now()) != timing.BackupAfter {
			t.Fatalf("the backups are due in %v", again.Sub(n.Now()))
		}
		for _, key := range gateways {
			if refuses {
				n.refused(order.ID(n.Key.Public(), refs), key, gateways)
			}
		}
		n.Wait(timing.BackupAfter - ms)
		n.expectHandovers("")
		n.Wait(ms)
		n.expectHandovers("(1) (2)")
		for range 30 {
			if n.block(); !n.expectHandovers("").IsZero() {
				t.Fatal("it has set a timer")
			}
		}
	}
}

func TestABurstIsDealtOutAmongTheNearGateways(t *testing.T) {
	n := newNode(t)
	n.post("a", n.NewBlobs(2)...)
	first := n.expectHandovers("0")
	n.Wait(10 * ms)
	for range 3 {
		n.post("a", n.NewBlobs(1)...)
	}
	if again := n.expectHandovers("1 1 0"); again != first {
		t.Errorf("the first post's backups are put off by %v", again.Sub(first))
	}
}

func TestAPostWaitsForAGatewayAndTakesAFarOneIfNeedBe(t *testing.T) {
	n := newNode(t)
	n.post("a", blobs...)
	n.HandOver(n, nil, 0, 0)
	n.Wait(time.Second)
	if h, _ := n.HandOver(n, gateways[2:], 0, 0); len(h) != 1 || h[0].Message.Backup || h[0].Message.Waited != time.Second {
		t.Fatalf("it handed over %+v", h)
	}
}

func TestOnlyTheForemostPostsAreHandedOver(t *testing.T) {
	n := newNode(t)
	all := n.NewBlobs(4*net.MaxBlobs + 5)
	for _, blob := range all {
		n.post("a", blob)
	}
	if handovers, _ := n.HandOver(n, gateways[:1], 1, 0); len(handovers) != 4*net.MaxBlobs {
		t.Fatalf("it handed over %d posts", len(handovers))
	}
	n.block(pool.Refs("a", all[:2])...)
	if handovers, _ := n.HandOver(n, gateways[:1], 1, 0); len(handovers) != 2 {
		t.Fatalf("a commit of two posts made room for %d", len(handovers))
	}
}

func TestAPostThatNoBlockCouldUseHoldsNoPlace(t *testing.T) {
	n := newNode(t)
	n.postSigned(writer, time.Second, "rollup", blobs...)
	n.expectNothingToSend()
	n.Wait(time.Second)
	n.only()
	n.Wait(net.PostLifetime() - time.Second)
	n.expectNothingToSend()
}

func TestAPostIsHandedOverAgainOnlyToThoseWhoMayHaveLostIt(t *testing.T) {
	n, _ := handed(t)
	n.Disconnected(gateways[1])
	n.expectHandovers("(1)")
	n.post("a", blobs...)
	n.expectHandovers("")
	n.block(refs[0])
	n.expectHandovers("0")
	n.blockAfter(net.PostLifetime())
	n.expectHandovers("0")
}

func TestGatewaysGetARetrysSignatureOnceTheirsIsEnding(t *testing.T) {
	n, _ := handed(t)
	n.blockAfter(net.PostLifetime() / 2)
	n.post("a", blobs...)
	n.expectHandovers("")
	n.blockAfter(net.PostLifetime() / 2)
	n.expectHandovers("1")
	n.expectHandovers("")
}

func TestARowOfBarelyNewerSignaturesGetsNoBytesSentAgain(t *testing.T) {
	n := newNode(t)
	n.postSigned(writer, 0, "rollup", blobs...)
	n.HandOver(n, gateways[:1], 1, 0)
	n.blockAfter(net.PostLifetime() - 4*time.Second)
	for i := range 10 {
		n.postSigned(writer, time.Duration(i)*ms, "rollup", blobs...)
		if sent, _ := n.HandOver(n, gateways[:1], 1, 0); len(sent) > 0 {
			t.Fatalf("signature %d was handed over", i)
		}
	}
}

func TestAPostIsGivenUpOnlyWhenAllGatewaysRefuseIt(t *testing.T) {
	n, client := handed(t)
	id := order.ID(n.Key.Public(), refs)
	if n.refused(id, gateways[0], gateways) || n.refused(id, gateways[1], gateways) ||
		n.refused(id, chain.PublicKey{9}, gateways) || n.refused(order.ID(n.Key.Public(), refs[:1]), gateways[2], gateways) {
		t.Fatal("two refusals were enough, with a stranger's or one of another post")
	}
	n.expect(client)
	if !n.refused(id, gateways[2], gateways) {
		t.Fatal("three were not")
	}
	n.expectError(client, pool.ErrTurnedAway)
	n.expectBlobs(0)
}

func TestBlocksThatPassAPostOverHaveItsGatewaysDistrusted(t *testing.T) {
	for name, c := range map[string]struct{ others, blocks int }{
		"empty blocks":             {0, 2},
		"blocks with just enough":  {net.MaxBlobs - 2, 2},
		"blocks that have no room": {net.MaxBlobs - 1, 4},
	} {
		n, _ := handed(t)
		n.blockAfter(2*timing.Transfer(net.Charter) - timing.BackupAfter - ms) // The post could not have reached this one.
		for i := 1; i <= 2*c.blocks; i++ {
			if n.block(pool.Refs("b", n.NewBlobs(c.others))...); n.Buried() != (i%c.blocks == 0) {
				t.Errorf("%s: wrong after %d of them", name, i)
			}
		}
	}
}

func TestNoGatewayIsDistrustedForAPostThatWaitsItsTurn(t *testing.T) {
	n := newNode(t)
	var own []chain.BlobRef
	for _, blob := range n.NewBlobs(5 * net.MaxBlobs) {
		n.post("a", blob)
		own = append(own, blob.Ref("a"))
	}
	for _, ref := range own {
		n.HandOver(n, gateways, 1, 0)
		if n.block(slices.Concat([]chain.BlobRef{ref}, pool.Refs("b", n.NewBlobs(net.MaxBlobs-1)))...); n.Buried() {
			t.Fatal("full blocks that served older posts raised a doubt")
		}
	}
	n.postSigned(writer, n.Tip().Elapsed+10*time.Second, "rollup", blobs...)
	for range 5 {
		n.HandOver(n, gateways, 1, 0)
		if n.block(); n.Buried() {
			t.Fatal("a post that has not left raised a doubt")
		}
	}
}

func TestABatchIsHandedOverAgainWhenARequestNeedsMoreOfIt(t *testing.T) {
	n := newNode(t)
	n.block(refs[0])
	n.blockAfter(net.RetryWindow() - time.Second)
	n.post("a", blobs...)
	n.expectHandovers("0")
	n.block()
	n.post("a", blobs...)
	if n.expectHandovers("0"); len(n.only().Refs) != 2 {
		t.Error("it does not send the blob whose retry window has ended")
	}
}

func TestTheNextBackupsAreDueWithThePostThatLeftFirstWhateverItsPlace(t *testing.T) {
	n := newNode(t)
	n.post("a", blobs[0])
	due := n.expectHandovers("0")
	n.Wait(10 * ms)
	n.post(chain.RegistryNamespace, blobs[1])
	if again := n.expectHandovers("1"); !again.Equal(due) {
		t.Errorf("they are due %v later", again.Sub(due))
	}
}

// newLargeNode is on a chain that allows larger blocks than the network is known to carry.
func newLargeNode(t *testing.T) (n *node, full []chain.Blob) {
	large := chaintest.New(4, func(p *chain.Params) { p.MaxBlobs = 60 })
	n = newNode(t)
	n.World = poststest.New(large)
	n.Pool = pool.New(large.Charter, n.Key.Public())
	for i := range byte(30) {
		full = append(full, chaintest.Blob(slices.Repeat([]byte{i}, chain.MaxBlobSize)))
	}
	return n, full
}

func TestABlocksWorthOfPostsIsWhatTheNetworkCarriesInAnInterval(t *testing.T) {
	n, full := newLargeNode(t)
	for _, blob := range full {
		n.post("a", blob)
	}
	if got := len(n.Foremost(n, 1)); got*chain.MaxBlobSize != n.Shares().IntervalsWorth() {
		t.Errorf("it is %d blobs", got)
	}
}

func TestABlockThatIsAsLargeAsTheNetworkCarriesHadNoRoomForAPost(t *testing.T) {
	n, full := newLargeNode(t)
	n.post("a", blobs[0])
	n.HandOver(n, gateways, 1, 0)
	n.block()
	n.Wait(time.Second)
	for i := range 4 {
		if n.blockAfter(2*time.Second, pool.Refs("b", full[6*i:6*i+6])...); n.Buried() != (i == 3) {
			t.Errorf("wrong after %d of them", i+1)
		}
	}
}

// refused reports whether all the gateways have refused a post, now that one more has.
func (n *node) refused(id chain.Hash, from chain.PublicKey, gateways []chain.PublicKey) bool {
	byAll, _ := n.Refused(n, id, from, gateways)
	return byAll
}

// Other followers have filled the gateway with the same backlog.
func TestAPostWithinItsShareOutlastsAGatewayThatIsFullOfItsNamespace(t *testing.T) {
	n, gateway, gateways := newRichNode(t), newRichNode(t), []chain.PublicKey{net.Keys[1].Public()}
	var others []chain.BlobRef
	for _, blob := range gateway.NewBlobs(200) {
		others = append(others, blob.Ref("rollup"))
		gateway.adopt(n.Signed(writer, n.Tip().Elapsed, others[len(others)-1:]), wire.Post{Blobs: []chain.Blob{blob}})
	}
	client := n.postSigned(writer, n.Tip().Elapsed, "rollup", blobs[0])
	handOver := func() *wire.Refusal {
		handed, _ := n.HandOver(n, gateways, 1, 0)
		if len(handed) != 1 {
			t.Fatalf("%d posts are handed over", len(handed))
		}
		signed, _ := net.VerifyPost(handed[0].Message.Signed)
		return gateway.adopt(signed, *handed[0].Message)
	}
	if refusal := handOver(); refusal == nil || !n.refused(refusal.ID, gateways[0], gateways) {
		t.Fatal("the gateway had room")
	}
	n.block(others[:net.MaxBlobs]...)
	gateway.block(others[:net.MaxBlobs]...)
	if n.expect(client); handOver() != nil {
		t.Error("the block has made no room")
	}
}

func TestAGatewayThatIsCatchingUpRefusesAPost(t *testing.T) {
	n := newNode(t)
	n.CatchingUp = true
	refusal := n.Adopt(n, gateways[0], n.Signed(n.Key, 0, refs), &wire.Post{Blobs: blobs})
	if refusal == nil || refusal.ID != order.ID(n.Key.Public(), refs) {
		t.Errorf("it has not taken the post, and answers %v", refusal)
	}
}

func TestAGatewayThatIsHoursBehindRefusesAPostToo(t *testing.T) {
	n := newNode(t)
	n.CatchingUp = true
	n.Time = n.Time.Add(3 * time.Hour)
	refusal := n.Adopt(n, gateways[0], n.Signed(n.Key, 3*time.Hour, refs), &wire.Post{Blobs: blobs})
	if refusal == nil || refusal.ID != order.ID(n.Key.Public(), refs) {
		t.Errorf("it has not taken the post, and answers %v", refusal)
	}
}

package api_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/storage/store"
)

// join has a node that has been cut off take the last block as its base.
func join(n *apitest.Network, node *apitest.Node) {
	blocks := n.Blocks()
	for _, b := range blocks[:len(blocks)-1] {
		must(0, node.Store.Backfill([]chain.Outline{b.Header().Outline()}))
	}
	must(0, node.Store.Base(blocks[len(blocks)-1]))
	node.Heal()
}

// narrowing ends windows before its store does, as a real node's clock can.
type narrowing struct {
	api.Backend
	first uint64
}

func (b *narrowing) FirstInWindow() uint64 { return b.first }

func TestAFillingNodeCallsNoBlobExpiredForItsOlderCopy(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		var backend narrowing
		ctx, data := t.Context(), append(full(1), 2)
		other, node := n.Add(), n.Add(func(c *api.Config) { backend.Backend, c.Backend = c.Backend, &backend })
		node.CutOff(client.Syncing)
		old := must(other.Post(ctx, "a", data[:9]))
		time.Sleep(2 * time.Second)
		must(other.Post(ctx, "b", data[:9]))
		time.Sleep(2 * time.Second)
		join(n, node)
		must(0, node.Store.Put(n.Blocks()[old.Height-1]))
		backend.first = old.Height + 1
		if got, err := node.Blob(ctx, old.Commitment); !bytes.Equal(got, data[:9]) {
			t.Errorf("the newer copy is not fetched: %v", err)
		}
	})
}

func TestAFillingNodeKeepsTheBytesOfARepeatThatItOwes(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		other, node := n.Add(), n.Add()
		node.CutOff(client.Syncing)
		saved := must(other.Post(t.Context(), "a", []byte("x")))
		time.Sleep(2 * time.Second)
		join(n, node)
		if again := must(node.Post(t.Context(), "a", []byte("x"))); again != saved {
			t.Fatalf("the receipt %+v has become %+v", saved, again)
		}
		if _, err := node.Store.Blob(saved.Height, saved.Index); err != nil {
			t.Errorf("it has given a receipt, and has not kept the bytes: %v", err)
		}
	})
}

func TestAKeeperCallsARecordExpiredOnceNoContactHasItsBlock(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, keeper := t.Context(), n.Add(), n.Add(keepingAnHour)
		keeper.CutOff(client.Syncing)
		epoch := must(node.OpenEpoch(ctx, "a")).Epoch
		must(node.PostRecord(ctx, "a", epoch, 1, []byte("x")))
		edge := uint64(len(n.Blocks())) + 1
		time.Sleep(2 * retention)
		for _, b := range n.Blocks()[:edge-1] {
			must(0, keeper.Store.Backfill([]chain.Outline{b.Header().Outline().Expired()}))
		}
		must(0, keeper.Store.FastForward(n.Blocks()[edge-1]))
		must(0, keeper.Store.KeepPositions(must(node.Store.Positions(node.Store.Bounds().Tip.Height))))
		keeper.Heal()
		for search, status := range map[string]int{"a contact may have them": http.StatusServiceUnavailable, "": http.StatusGone} {
			keeper.SetOlder(&client.Older{Through: edge - 1, Newest: edge - 1, Search: search})
			ask(keeper, "GET /v1/namespaces/a/records/1", nil).want(t, status)
			ask(keeper, "GET /v1/namespaces/a/records?from=1", nil).want(t, status)
			ask(keeper, "POST /v1/namespaces/a/records?epoch=1&number=1", []byte("x")).want(t, status)
		}
	}, apitest.Ordered("a"))
}

func TestAKeeperServesABlobThatIsSetAsideThoughItCannotPlaceItsBlock(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, keeper := n.Add(), n.Add(keepingAnHour)
		keeper.CutOff(client.Syncing)
		saved := must(node.Post(t.Context(), "forgotten", []byte("only")))
		must(0, keeper.FS.MkdirAll("store/blobs/unclaimed", 0o700))
		must(0, vfs.CopyAcrossFS(node.FS, "store/blobs/0000000001.seg", keeper.FS, "store/blobs/unclaimed/0000000001.seg"))
		time.Sleep(2 * retention)
		for _, b := range n.Blocks()[:saved.Height] {
			must(0, keeper.Store.Backfill([]chain.Outline{b.Header().Outline().Expired()}))
		}
		must(0, keeper.Store.FastForward(n.Blocks()[saved.Height]))
		keeper.Heal()
		keeper.SetOlder(&client.Older{Through: saved.Height, Newest: saved.Height, Search: "its blobs are set aside"})
		request := "GET /v1/blobs/" + saved.Commitment.String()
		ask(keeper, request, nil).want(t, http.StatusServiceUnavailable)
		for adoption := must(keeper.Store.Adoption()); !adoption.Done(); {
			must(adoption.Step())
		}
		if answer := ask(keeper, request, nil).want(t, http.StatusOK); string(answer.body) != "only" || keeper.Store.Standing(saved.Height) != store.Skipped {
			t.Errorf("it serves %q, of a block that stands at %d", answer.body, keeper.Store.Standing(saved.Height))
		}
	})
}

// cutOffEarly is a lagging follower's headers, once no peer gives it their blobs.
type cutOffEarly struct{ api.Early }

func (cutOffEarly) Fetch(...store.Placement) <-chan chain.Blob { return nil }

func TestALaggingFollowerServesItsOwnCopyOfABlobThatWasPostedAgain(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, other := t.Context(), n.Add()
		saved := must(other.Post(ctx, "a", []byte("x")))
		node, fed := n.AddLagging(func(c *api.Config) { c.Early = cutOffEarly{c.Early} }), n.AddLagging()
		must(other.Post(ctx, "b", []byte("x")))
		atOnce(t, "the read", func() { ask(node, "GET /v1/blobs/"+saved.Commitment.String(), nil).want(t, http.StatusOK) })

		time.Sleep(2 * retention)
		must(other.Post(ctx, "c", []byte("x")))
		ask(fed, "GET /v1/blobs/"+saved.Commitment.String(), nil).want(t, http.StatusOK) // Its own copy has expired, and must not hide the new one.
	})
}

package api_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

var unknown = chain.Sum([]byte("never posted"))

func TestAnyNodeReturnsWhatWasPosted(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, a, b := t.Context(), n.Add(), n.Add()
		r := must(a.Post(ctx, "demo", full(1)))
		if !bytes.Equal(must(b.Blob(ctx, r.Commitment)), full(1)) || !bytes.Equal(must(b.BlobAt(ctx, r.Height, r.Index)), full(1)) {
			t.Error("other bytes came back")
		}
		for _, block := range []client.Block{must(b.Latest(ctx)), must(b.Block(ctx, r.Height))} {
			if got := n.Receipt(must(block.Verify(must(b.Genesis(ctx)))).Header(), r.Index); got != r {
				t.Errorf("the block gives %+v, and the post gave %+v", got, r)
			}
		}
		if s := must(b.Status(ctx)); s.Height != r.Height || s.Hash != r.BlockHash || s.EarliestHeight != 1 {
			t.Errorf("status %+v", s)
		}
		if got := must(b.Receipt(ctx, r.Commitment)); got != r {
			t.Errorf("receipt %+v, want %+v", got, r)
		}
		wantCode(t, "an index past the end", errOf(b.BlobAt(ctx, r.Height, 1)), client.ErrNotFound)
	})
}

// Blocks with fresh dates go on coming, as they seem to after a pause of the machine, but the node stays some behind.
func TestNotFoundWaitsUntilTheNodeHasAllThatWasCommittedBeforeTheRead(t *testing.T) {
	const lag = 3
	for _, leaf := range []string{"", "/receipt"} {
		run(t, func(t *testing.T, n *apitest.Network) {
			prompt, late := n.Add(), n.Add()
			late.CutOff(client.Live)
			late.SetClock(-lag*time.Second, 0)
			time.Sleep((lag - 1) * time.Second)
			saved := must(prompt.Post(t.Context(), "a", []byte("new")))
			var feed sync.WaitGroup
			feed.Go(func() {
				for _, b := range n.Blocks() {
					time.Sleep(time.Second)
					late.Deliver(b)
				}
			})
			feed.Go(func() {
				if a := ask(late, "GET /v1/blobs/"+saved.Commitment.String()+leaf, nil); a.StatusCode != http.StatusOK {
					t.Errorf("a saved blob got %s", a.body)
				}
			})
			a := ask(late, "GET /v1/blobs/"+unknown.String()+leaf, nil)
			if tip := late.Store.Bounds().Tip.Height; a.StatusCode != http.StatusNotFound || tip != saved.Height {
				t.Errorf("with the tip at %d, and %d committed before the read: %s", tip, saved.Height, a.body)
			}
			feed.Wait()
		})
	}
}

func TestNotFoundComesWhateverTheClockBoundAndTheInterval(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ask(n.Add(), "GET /v1/blobs/"+unknown.String(), nil).want(t, http.StatusNotFound)
	}, func(p *chain.Params) {
		p.ClockBound.Duration, p.BlockInterval.Duration, p.Retention.Duration = time.Minute, time.Hour, time.Hour
	})
}

func TestANodeThatStartsOnAnOldDiskServesNoBlobPastItsDate(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.Post(t.Context(), "a", []byte("old")))
		node.CutOff(client.Stalled)
		node.Restart()
		must(node.Blob(t.Context(), r.Commitment))
		time.Sleep(2 * retention)
		node.Restart()
		wantCode(t, "by hash", errOf(node.Blob(t.Context(), r.Commitment)), client.ErrUnavailable)
		wantCode(t, "by place", errOf(node.BlobAt(t.Context(), r.Height, 0)), client.ErrUnavailable)
		time.AfterFunc(time.Second, node.Heal)
		wantCode(t, "once it has caught up", errOf(node.BlobAt(t.Context(), r.Height, 0)), client.ErrExpired)
	})
}

// endingRebuild is a backend whose store already has its range again.
type endingRebuild struct{ api.Backend }

func (endingRebuild) Status() client.Status { return client.Status{Rebuild: &client.Rebuild{}} }

func TestAStatusWithARebuildHasNoRange(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.Backend = endingRebuild{c.Backend} })
		time.Sleep(2 * retention)
		if s := must(node.Status(t.Context())); s.Height != 0 || s.EarliestHeight != 1 || s.Hash != n.Hash() {
			t.Errorf("the status is %+v", s)
		}
	})
}

func TestANodeThatRebuildsItsIndexAnswersNoRead(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		r := must(n.Add().Post(t.Context(), "a", []byte("x")))
		node := n.Add(func(c *api.Config) { c.Backend = endingRebuild{c.Backend} })
		time.Sleep(2 * time.Second)
		for _, request := range []string{
			"HEAD /v1/events?from=1", "HEAD /v1/events?from=100", "GET /v1/blocks/1", "GET /v1/namespaces/a/blobs?from=1&to=1",
			fmt.Sprint("GET /v1/blobs/", r.Commitment), fmt.Sprintf("GET /v1/blocks/%d/blobs/0", r.Height),
		} {
			if got := ask(node, request, nil); got.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("%s got %d", request, got.StatusCode)
			}
		}
		for _, malformed := range []string{"GET /v1/blobs/xyz", "GET /v1/blocks/x", "GET /v1/events?from=x"} {
			ask(node, malformed, nil).want(t, http.StatusBadRequest)
		}
	})
}

func TestALaggingNodeNeverDeniesAReceipt(t *testing.T) {
	for _, belief := range []client.State{client.Live, client.Syncing, client.Stalled} {
		run(t, func(t *testing.T, n *apitest.Network) {
			ctx, ahead, behind := t.Context(), n.Add(), n.Add()
			old := must(ahead.Post(ctx, "a", []byte("twice")))
			behind.CutOff(belief)
			r := must(ahead.Post(ctx, "a", []byte("new")))
			must(ahead.Post(ctx, "b", []byte("twice")))
			for what, err := range map[string]error{
				"by hash":            errOf(behind.Blob(ctx, r.Commitment)),
				"by place":           errOf(behind.BlobAt(ctx, r.Height, 0)),
				"its block":          errOf(behind.Block(ctx, r.Height)),
				"its receipt":        errOf(behind.Receipt(ctx, r.Commitment)),
				"a replaced receipt": errOf(behind.Receipt(ctx, old.Commitment)),
				"a list":             errOf(behind.List(ctx, "a", 1, r.Height)),
			} {
				wantCode(t, string(belief)+", "+what, err, client.ErrUnavailable)
			}
		})
	}
}

func TestAReadWaitsForWhatIsAboutToArrive(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, ahead, behind := t.Context(), n.Add(), n.Add()
		must(ahead.Post(ctx, "a", []byte("twice")))
		behind.CutOff(client.Live)
		r := must(ahead.Post(ctx, "b", []byte("twice")))
		fresh := must(ahead.Post(ctx, "b", []byte("new")))
		time.AfterFunc(time.Second, behind.Heal)
		var reads sync.WaitGroup
		reads.Go(func() { must(behind.Blob(ctx, fresh.Commitment)) })
		reads.Go(func() { must(behind.BlobAt(ctx, fresh.Height, 0)) })
		if got := must(behind.Receipt(ctx, r.Commitment)); got != r {
			t.Errorf("the stale receipt %+v", got)
		}
		reads.Wait()

		start := time.Now()
		wantCode(t, "a far height", errOf(behind.Block(ctx, 1000)), client.ErrUnavailable)
		if time.Since(start) > 0 {
			t.Error("waited for a far height")
		}
	})
}

// An eager chain can make hundreds of blocks before a node that lags by a second knows that it does.
func TestALiveNodeWaitsForAReceiptHoweverManyHeightsItLags(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, ahead, behind := t.Context(), n.Add(), n.Add()
		must(ahead.Post(ctx, "a", []byte("first")))
		behind.CutOff(client.Live)
		time.Sleep(40 * time.Second)
		r := must(ahead.Post(ctx, "a", []byte("fresh")))
		time.AfterFunc(time.Second, behind.Heal)
		if got, err := behind.BlobAt(ctx, r.Height, r.Index); string(got) != "fresh" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestAStalledNodeSaysOnlyWhatCannotBeStale(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, archive := t.Context(), n.Add(), n.Add(func(c *api.Config) { c.Archive = true })
		r := must(node.Post(ctx, "a", []byte("x")))
		node.CutOff(client.Stalled)
		archive.CutOff(client.Stalled)
		must(node.Blob(ctx, r.Commitment))
		node.AllowStale = true
		must(node.List(ctx, "a", 1, r.Height))
		ask(node, "GET /livez", nil).want(t, http.StatusOK)
		for _, path := range []string{"/readyz", "/v1/blocks/latest", "/v1/namespaces/a/blobs", "/v1/events"} {
			if a := ask(node, "GET "+path+"?stale=true", nil).want(t, http.StatusServiceUnavailable); !bytes.Contains(a.body, []byte("stalled")) {
				t.Errorf("%s gives no reason: %s", path, a.body)
			}
		}
		time.Sleep(time.Until(r.ExpiresAt.Std()) + time.Millisecond)
		wantCode(t, "by hash, past expires_at", errOf(node.Blob(ctx, r.Commitment)), client.ErrUnavailable)
		wantCode(t, "by place, past expires_at", errOf(node.BlobAt(ctx, r.Height, 0)), client.ErrUnavailable)
		must(node.Block(ctx, r.Height))
		must(archive.Blob(ctx, r.Commitment))
	})
}

func TestAStalledNodeGivesNoPayloadsReceipt(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.PostPayload(t.Context(), "a", []byte("x")))
		node.CutOff(client.Stalled)
		wantCode(t, "the receipt", errOf(node.PayloadReceipt(t.Context(), r.Commitment)), client.ErrUnavailable)
	})
}

func TestANodeThatIsBehindGivesNoStaleReceiptOfAPayload(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, behind := t.Context(), n.Add(), n.Add(func(c *api.Config) { c.Archive = true })
		r := must(node.PostPayload(ctx, "a", []byte("x")))
		time.Sleep(2 * retention)
		behind.CutOff(client.Live)
		again := must(node.PostPayload(ctx, "a", []byte("x")))
		time.AfterFunc(time.Second, behind.Heal)
		if got := must(behind.PayloadReceipt(ctx, r.Commitment)); got.Height != again.Height {
			t.Errorf("the receipt names block %d, and the manifest is in %d too", got.Height, again.Height)
		}
		ask(behind, "GET /v1/payloads/"+r.Commitment.String()+"/receipt?copy=some", nil).want(t, http.StatusBadRequest)
	})
}

func TestExpiry(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, other := t.Context(), n.Add(), n.Add()
		r := must(node.Post(ctx, "a", []byte("x")))
		time.Sleep(time.Until(r.ExpiresAt.Std()))
		must(node.Blob(ctx, r.Commitment))
		time.Sleep(margin + 3*time.Second)
		if b := node.Store.Bounds(); b.Kept > r.Height {
			t.Fatalf("the bytes must still be on disk, for peers: %+v", b)
		}
		next, stop := iter.Pull2(node.Events(ctx, r.Height, ""))
		defer stop()
		_, errEvents, _ := next()
		for what, err := range map[string]error{
			"by hash":  errOf(node.Blob(ctx, r.Commitment)),
			"receipt":  errOf(node.Receipt(ctx, r.Commitment)),
			"by place": errOf(node.BlobAt(ctx, r.Height, 0)),
			"block":    errOf(node.Block(ctx, r.Height)),
			"list":     errOf(node.List(ctx, "a", r.Height, 0)),
			"old list": errOf(node.List(ctx, "a", 0, r.Height)),
			"events":   errEvents,
		} {
			if p, ok := errors.AsType[*client.Problem](err); !ok || p.Code != client.ErrExpired || p.EarliestHeight <= r.Height {
				t.Errorf("%s: %v", what, err)
			}
		}
		if page := must(node.List(ctx, "a", 0, 0)); len(page.Receipts) != 0 {
			t.Errorf("the window lists %+v", page)
		}

		// The same bytes come back, and a node that has not heard must not call them expired.
		node.CutOff(client.Live)
		must(other.Post(ctx, "b", []byte("x")))
		wantCode(t, "posted again elsewhere", errOf(node.Blob(ctx, r.Commitment)), client.ErrUnavailable)
		node.Heal()
		must(node.Blob(ctx, r.Commitment))
	})
}

func TestCachesKeepABlobUntilItExpires(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.Post(t.Context(), "a", []byte("x")))
		time.Sleep(5 * time.Second)
		for _, path := range []string{"/v1/blobs/" + r.Commitment.String(), "/v1/blocks/1/blobs/0", "/v1/blocks/1"} {
			a := ask(node, "GET "+path, nil).want(t, http.StatusOK)
			if got := a.Header.Get("Cache-Control"); !strings.Contains(got, "public, max-age=15,") {
				t.Errorf("%s: %s", path, got)
			}
			if tag := a.Header.Get("ETag"); strings.Contains(path, "blobs") {
				ask(node, "GET "+path, nil, "If-None-Match", tag).want(t, http.StatusNotModified)
			}
		}
		for _, path := range []string{"/v1/blobs/" + r.Commitment.String() + "/receipt", "/v1/blocks/latest", "/v1/status", "/v1/namespaces/a/blobs"} {
			if got := ask(node, "GET "+path, nil).want(t, http.StatusOK).Header.Get("Cache-Control"); got != "no-store" {
				t.Errorf("%s: %s", path, got)
			}
		}
	})
}

func TestAKeeperCallsABlockThatItSkippedExpiredOnlyOnceNoContactHasIt(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, keeper := t.Context(), n.Add(), n.Add(func(c *api.Config) { c.Keep = time.Hour })
		held := must(keeper.Post(ctx, "a", []byte("twice")))
		keeper.CutOff(client.Syncing)
		must(node.Post(ctx, "b", []byte("twice")))
		filled, lost := must(node.Post(ctx, "a", []byte("filled"))), must(node.Post(ctx, "a", []byte("lost")))
		time.Sleep(2 * retention)
		blocks, edge := n.Blocks(), lost.Height+2
		for _, b := range blocks[:edge-1] {
			must(0, keeper.Store.Backfill(chaintest.Outlines([]*chain.Header{b.Header()})))
		}
		must(0, keeper.Store.FastForward(blocks[edge-1]))
		keeper.Heal()
		answers := func(r chain.Receipt, status int) {
			t.Helper()
			block := fmt.Sprint("GET /v1/blocks/", r.Height)
			for _, request := range []string{block, block + "/blobs/0", "GET /v1/blobs/" + r.Commitment.String()} {
				ask(keeper, request, nil).want(t, status)
			}
		}
		for _, older := range []*client.Older{nil, {Through: edge - 1, Search: "its twin may have them"}, {Through: held.Height}} {
			keeper.SetOlder(older)
			answers(held, http.StatusOK)
			answers(filled, http.StatusServiceUnavailable)
		}
		must(0, keeper.Store.Put(blocks[filled.Height-1]))
		keeper.SetOlder(&client.Older{Through: edge - 1, Newest: edge - 1})
		answers(held, http.StatusOK)
		answers(filled, http.StatusOK)
		answers(lost, http.StatusGone)

		lists := func(want int) {
			t.Helper()
			if page := must(keeper.List(ctx, "a", 0, 0)); len(page.Receipts) != want {
				t.Errorf("it lists %d blobs, not %d", len(page.Receipts), want)
			}
		}
		lists(0)
		must(0, keeper.Store.Put(blocks[:edge]...))
		keeper.SetOlder(nil)
		lists(3)
	})
}

// jump has a keeper that was cut off skip all blocks before an edge.
func jump(n *apitest.Network, keeper *apitest.Node, edge uint64) {
	time.Sleep(2 * retention)
	blocks := n.Blocks()
	for _, b := range blocks[:edge-1] {
		must(0, keeper.Store.Backfill(chaintest.Outlines([]*chain.Header{b.Header()})))
	}
	must(0, keeper.Store.FastForward(blocks[edge-1]))
	keeper.Heal()
}

func TestAKeeperServesAPayloadWhoseManifestWasPostedAgainInABlockThatItSkipped(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, keeper := t.Context(), n.Add(), n.Add(func(c *api.Config) { c.Keep = time.Hour })
		payload := must(keeper.PostPayload(ctx, "a", slices.Concat(full(1), full(2))))
		manifest := must(node.Blob(ctx, payload.Commitment))
		keeper.CutOff(client.Syncing)
		time.Sleep(2 * retention)
		again := must(node.Post(ctx, "a", manifest))
		if again.Height <= keeper.Store.Bounds().Tip.Height {
			t.Fatal("the manifest was not committed again")
		}
		jump(n, keeper, again.Height+2)
		keeper.SetOlder(&client.Older{Through: again.Height + 1, Newest: again.Height + 1})
		for _, rest := range []string{"", "/receipt?copy=any"} {
			ask(keeper, "GET /v1/payloads/"+payload.Commitment.String()+rest, nil).want(t, http.StatusOK)
		}
	})
}

func TestAKeeperLeavesOutNoBlockThatItHoldsOrStillLooksFor(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node, keeper := t.Context(), n.Add(), n.Add(func(c *api.Config) { c.Keep = time.Hour })
		keeper.CutOff(client.Syncing)
		lost, filled := must(node.Post(ctx, "a", []byte("lost"))), must(node.Post(ctx, "a", []byte("filled")))
		edge := filled.Height + 2
		jump(n, keeper, edge)

		keeper.SetOlder(&client.Older{Through: edge - 1, Newest: edge - 1, Search: "its twin may have them"})
		if page := must(keeper.List(ctx, "a", 0, 0)); len(page.Receipts) != 2 {
			t.Errorf("it lists %d blobs of 2", len(page.Receipts))
		}
		ask(keeper, fmt.Sprint("GET /v1/events?from=", lost.Height), nil).want(t, http.StatusServiceUnavailable)

		must(0, keeper.Store.Put(n.Blocks()[lost.Height:edge]...))
		keeper.SetOlder(&client.Older{Through: edge - 1, Newest: lost.Height})
		if p, ok := errors.AsType[*client.Problem](errOf(keeper.Blob(ctx, lost.Commitment))); !ok || p.EarliestHeight != lost.Height+1 {
			t.Errorf("it serves from %d on, and says %+v", lost.Height+1, p)
		}
	})
}

func TestDamagedBytesAreRepairedAndNeverServed(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		r := must(node.Post(ctx, "a", full(1)))
		must(node.Blob(ctx, r.Commitment)) // Having been right once must not vouch for them.
		segments := slices.DeleteFunc(must(node.FS.List("store/blobs")), func(name string) bool { return !strings.HasSuffix(name, ".seg") })
		file := must(node.FS.OpenReadWrite("store/blobs/"+segments[0], vfs.WriteCategoryUnspecified))
		must(file.WriteAt([]byte("rot"), 1000))
		file.Close()

		node.CutOff(client.Live)
		wantCode(t, "with no peer to repair from", errOf(node.Blob(ctx, r.Commitment)), client.ErrUnavailable)
		time.AfterFunc(time.Second, node.Heal)
		if !bytes.Equal(must(node.Blob(ctx, r.Commitment)), full(1)) {
			t.Error("other bytes came back")
		}
	})
}

func TestPagesHoldWholeBlocksAndLeaveNothingOut(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		var want, got []chain.Receipt
		for block := range 5 {
			var blobs [][]byte
			for i := range 240 {
				blobs = append(blobs, fmt.Append(nil, block, i))
			}
			want = append(want, must(node.PostBatch(ctx, "a", blobs...))...)
			must(node.Post(ctx, "b", blobs[0]))
		}
		first := must(node.List(ctx, "a", 0, 0))
		last := must(node.List(ctx, "a", first.Next, 0))
		got = append(first.Receipts, last.Receipts...)
		if !slices.Equal(got, want) || first.Through+1 != first.Next || last.Next != 0 || last.Through != 10 {
			t.Errorf("%d of %d receipts; pages through %d and %d", len(got), len(want), first.Through, last.Through)
		}
		if page := must(node.List(ctx, "a", 3, 3)); !slices.Equal(page.Receipts, want[240:480]) {
			t.Errorf("one height lists %d receipts", len(page.Receipts))
		}
	}, func(p *chain.Params) { p.MaxBlobs = 240 })
}

func TestEventsResumeWithNoGap(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		must(node.Post(ctx, "a", []byte("x")))
		must(node.Post(ctx, "b", []byte("x")))
		must(node.Latest(ctx)) // It now has a quorum's word.
		node.CutOff(client.Stalled)
		time.AfterFunc(16*time.Second, node.Heal) // Long enough for a keep-alive.
		height := uint64(1)
		for block, err := range node.Events(ctx, 1, "b") {
			if err != nil || block.Height != height || (len(block.Blobs) == 1) != (height == 2) {
				t.Fatalf("event %d is %+v, %v", height, block, err)
			}
			if height++; height > 100 { // Past every timeout of the server.
				break
			}
		}

		if id := firstEvent(node, "from=1", "97"); id != 98 {
			t.Errorf("resumed at %d", id)
		}
	})
}

func TestEventsFromZeroSkipNothing(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		time.Sleep(3 * time.Second)
		got := []int{firstEvent(node, "from=0", ""), firstEvent(node, "", "0"), firstEvent(node, "from=", "")}
		if want := []int{1, 1, 4}; !slices.Equal(got, want) {
			t.Errorf("streams began at %v, want %v", got, want)
		}
	})
}

func firstEvent(node *apitest.Node, query, lastID string) (id int) {
	req := must(http.NewRequest("GET", node.URL+"/v1/events?"+query, nil))
	req.Header.Set("Last-Event-ID", lastID)
	resp := must(node.HTTP.Do(req))
	defer resp.Body.Close()
	must(fmt.Fscanf(resp.Body, "id: %d", &id))
	return id
}

func TestAStreamIsResumedOnlyAfterABlockOfTheChain(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		time.Sleep(3 * time.Second)
		resume := func(id string) (status int, next string) {
			req := must(http.NewRequest("GET", node.URL+"/v1/events", nil))
			req.Header.Set("Last-Event-ID", id)
			resp := must(node.HTTP.Do(req))
			defer resp.Body.Close()
			_, _ = fmt.Fscanf(resp.Body, "id: %s", &next)
			return resp.StatusCode, next
		}
		_, id := resume("0")
		for height := 2; height < 7; height++ { // The last ones are still to come.
			if _, id = resume(id); id != fmt.Sprint(height, "-", must(node.Block(t.Context(), uint64(height))).Hash) {
				t.Fatalf("event %d has the id %q", height, id)
			}
		}
		for _, c := range []struct {
			id   string
			want int
		}{
			{"1-" + unknown.String(), http.StatusConflict},
			{"5-" + unknown.String(), http.StatusConflict},
			{"6-" + unknown.String(), http.StatusConflict}, // the tip
			{"9-" + unknown.String(), http.StatusConflict},
			{"1-x", http.StatusBadRequest},
			{"-" + unknown.String(), http.StatusBadRequest},
		} {
			if status, next := resume(c.id); status != c.want || next != "" {
				t.Errorf("after %s: status %d, and the event %q", c.id, status, next)
			}
		}
	})
}

func TestOnlyACurrentNodeTellsAListenerThatIsAheadThatItsBlockIsGivenUp(t *testing.T) {
	for _, belief := range []client.State{client.Live, client.Syncing, client.Stalled} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, behind := n.Add(), n.Add()
			behind.CutOff(belief)
			r := must(node.Post(t.Context(), "a", []byte("x")))
			resume := func(height uint64, want int) {
				t.Helper()
				req := must(http.NewRequest("GET", behind.URL+"/v1/events", nil))
				req.Header.Set("Last-Event-ID", fmt.Sprint(height, "-", r.BlockHash))
				resp := must(behind.HTTP.Do(req))
				if resp.Body.Close(); resp.StatusCode != want {
					t.Errorf("after block %d: status %d, want %d", height, resp.StatusCode, want)
				}
			}
			resume(r.Height, http.StatusServiceUnavailable)
			behind.Heal()
			resume(r.Height, http.StatusOK)
			resume(r.Height+100_000, http.StatusConflict)
		})
	}
}

func TestCachesKeepWhatAHeightNamesOnlyForSeconds(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.Post(t.Context(), "a", []byte("x")))
		for _, path := range []string{"/v1/blocks/1", "/v1/blocks/1/blobs/0", "/v1/blobs/" + r.Commitment.String()} {
			got := ask(node, "GET "+path, nil).want(t, http.StatusOK).Header.Get("Cache-Control")
			if brief := got == "public, max-age=15, must-revalidate"; brief != strings.Contains(path, "blocks") {
				t.Errorf("%s: %s", path, got)
			}
		}
	})
}

func TestCachesKeepWhatAPointerNamesOnlyForSeconds(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for _, size := range []int{1, chain.MaxBlobSize + 1} {
			get := fmt.Sprintf("GET /altda/a/get/0x%x", ask(node, "POST /altda/a/put", make([]byte, size)).want(t, http.StatusOK).body)
			first := ask(node, get, nil).want(t, http.StatusOK).Header
			again := ask(node, get, nil, "If-None-Match", first.Get("ETag")).want(t, http.StatusNotModified).Header
			for _, got := range []string{first.Get("Cache-Control"), again.Get("Cache-Control")} {
				if !strings.HasSuffix(got, ", must-revalidate") || !strings.Contains(got, "max-age=15,") {
					t.Errorf("a frame of %d bytes: %s", size, got)
				}
			}
		}
	})
}

func TestAStreamEndsRatherThanSkipExpiredBlocks(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		time.Sleep(2 * time.Second)
		node.CutOff(client.Stalled)
		time.AfterFunc(2*retention, node.Heal)
		for block, err := range node.Events(t.Context(), 1, "") {
			if err == nil && block.Height > 2 {
				t.Fatalf("went from block 2 to %d", block.Height)
			}
		}
	})
}

func TestMalformedReadsAreInvalidAndNeverNotFound(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for _, request := range []string{
			"GET /v1/blobs/abc", "GET /v1/blobs/", "GET /v1/blobs/" + strings.Repeat("g", 64) + "/receipt",
			"GET /v1/blocks/0", "GET /v1/blocks/-1", "GET /v1/blocks/18446744073709551615", "GET /v1/blocks/1/blobs/x",
			"GET /v1/namespaces/A/blobs", "GET /v1/namespaces/a/blobs?from=3&to=2", "GET /v1/namespaces/a/blobs?to=x",
			"GET /v1/events?from=x", "GET /v1/events?namespace=_", "DELETE /v1/status", "GET /debug/pprof/",
			"GET /get/0x0162", "GET /altda/get/0x0162", "GET /altda/a/get/0x00" + unknown.String(), "GET /altda/a/get/0xzz",
		} {
			ask(node, request, nil).want(t, http.StatusBadRequest)
		}
	})
}

func TestADoubledSlashIsAnsweredAndNotRedirected(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for request, status := range map[string]int{"POST /v1/namespaces//blobs": http.StatusBadRequest, "POST /altda/a//put": http.StatusOK} {
			if ask(node, request, []byte("x")).want(t, status).Request.Response != nil {
				t.Errorf("%s was redirected", request)
			}
		}
	})
}

// The blocks are dated up to ten seconds ahead, which is how they look to a slow clock.
func TestASlowClockDoesNotLetALaggingNodeDenyAReceipt(t *testing.T) {
	for _, belief := range []client.State{client.Live, client.Syncing, client.Stalled} {
		t.Run(string(belief), func(t *testing.T) {
			run(t, func(t *testing.T, n *apitest.Network) {
				ctx, node := t.Context(), n.Add()
				node.CutOff(belief)
				twice, fresh := chaintest.Blob([]byte("twice")), chaintest.Blob([]byte("new"))
				blocks := []chain.Block{n.Block(n.Anchor(), "a", twice)}
				for range 9 {
					blocks = append(blocks, n.Block(blocks[len(blocks)-1].Header().Anchor(), "a"))
				}
				must(0, node.Store.Commit(blocks...))
				n.Block(blocks[9].Header().Anchor(), "b", twice, fresh) // The others commit this one.
				wantCode(t, string(belief)+", by hash", errOf(node.Blob(ctx, fresh.Commitment())), client.ErrUnavailable)
				wantCode(t, string(belief)+", a replaced receipt", errOf(node.Receipt(ctx, twice.Commitment())), client.ErrUnavailable)
			})
		})
	}
}

func TestAMalformedQueryIsRefusedAndNotDropped(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		for _, request := range []string{"HEAD /v1/events?from=1;x", "GET /v1/namespaces/a/blobs?to=%zz", "POST /nitro/a?fallback_after=5m;"} {
			if a := ask(node, request, nil); a.StatusCode != http.StatusBadRequest {
				t.Errorf("%s got %s", request, a.Status)
			}
		}
	})
}

func TestARepeatedPostRepairsItsDamagedBlob(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		ctx, node := t.Context(), n.Add()
		r := must(node.Post(ctx, "a", full(1)))
		file := must(node.FS.OpenReadWrite("store/blobs/0000000001.seg", vfs.WriteCategoryUnspecified))
		must(file.WriteAt([]byte("rot"), 1000))
		file.Close()
		if _, err := node.Store.Blob(r.Height, r.Index); err == nil {
			t.Fatal("the blob is not damaged")
		}
		again := must(node.Post(ctx, "a", full(1)))
		if _, err := node.Store.Blob(r.Height, r.Index); err != nil || again != r {
			t.Errorf("it has given the receipt %+v for a blob that gives %v", again, err)
		}
	})
}

func TestHeadersComeDownwardInPagesAlsoOnceTheyHaveExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New(func(p *chain.Params) { p.Retention.Duration = time.Minute })
		defer n.Close()
		node := n.Add()
		time.Sleep(1000*time.Second + time.Second/2)
		read := func(query string) (status int, page []byte) {
			resp, err := n.HTTP.Get(node.URL + "/v1/blocks/" + query)
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			page, _ = io.ReadAll(resp.Body)
			return resp.StatusCode, page
		}
		for next := 1000; next >= 3; {
			status, page := read(fmt.Sprintf("%d/headers?from=3", next))
			if status != http.StatusOK || len(page) == 0 || len(page) > chain.MaxBlobSize+1024 {
				t.Fatalf("from %d down: %d, with %d bytes", next, status, len(page))
			}
			for ok := true; len(page) > 0; next-- {
				want := n.Blocks()[next-1].Header().Append(nil)
				if page, ok = bytes.CutPrefix(page, append(binary.BigEndian.AppendUint32(nil, uint32(len(want))), want...)); !ok || next < 3 {
					t.Fatalf("header %d is wrong, or was not asked for", next)
				}
			}
		}
		for query, want := range map[string]int{"1/headers": 200, "0/headers": 400, "5/headers?from=6": 400, "5/headers?from=x": 400, "2000/headers": 503} {
			if status, _ := read(query); status != want {
				t.Errorf("%s got %d, not %d", query, status, want)
			}
		}
	})
}

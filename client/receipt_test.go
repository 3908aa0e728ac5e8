package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestASkippedBlobHasAPathAndNoReceipt(t *testing.T) {
	n := chaintest.New(4)
	blobs := []chain.Blob{chaintest.Blob([]byte("skipped")), chaintest.Blob([]byte("kept"))}
	refs, draft := []chain.BlobRef{blobs[0].Ref("a"), blobs[1].Ref("a")}, *n.Header(n.Anchor(), "a")
	draft.SetRows([]*chain.Row{chain.NewRow(refs, blobs, nil)}, nil)
	paths := n.Extend(n.Anchor(), draft).Paths()
	draft.SetRows([]*chain.Row{chain.NewRow(refs, blobs, nil)}, chain.Set{1})
	h := n.Extend(n.Anchor(), draft)

	var shown client.Block
	must(0, json.Unmarshal(must(json.Marshal(client.NewSection(n.Genesis, n.Commit(h, blobs[1]).Proof(), chain.NewSections(h.Blobs).Of("a")))), &shown))
	section := must(shown.VerifySection(n.Genesis, "a"))
	kept := client.Proven{Receipt: n.Receipt(h, 0), Path: new(paths.Of(1))}
	if err := kept.Verify(n.Genesis, section.Header()); err != nil || len(section.Proof.Blobs) != 1 {
		t.Fatalf("the section lists %+v, and the blob that is kept: %v", section.Proof.Blobs, err)
	}
	skipped := client.Proven{Receipt: kept.Receipt, Path: new(paths.Of(0))}
	if skipped.BlobRef = refs[0]; !errors.Is(skipped.Verify(n.Genesis, section.Header()), chain.ErrSkipped) {
		t.Error("the skipped blob's receipt is believed")
	}
	if kept.Index = 1; kept.Verify(n.Genesis, section.Header()) == nil {
		t.Error("an index that counts the skipped blob is believed")
	}
	if _, err := shown.Verify(n.Genesis); err == nil {
		t.Error("a section passes for a whole block")
	}
	if shown.Skips = nil; errOf(shown.VerifySection(n.Genesis, "a")) == nil {
		t.Error("a block without its skips is believed")
	}
}

// runCrowded has a chain whose blocks can hold thousands of blobs, and a function that fills the next with another namespace's.
func runCrowded(t *testing.T, test func(ctx context.Context, n *apitest.Network, node *apitest.Node, crowd func() []chain.Receipt)) {
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New(func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 4096, 64<<20 })
		defer awaitRenewals()
		defer n.Close()
		node := n.Add()
		time.Sleep(time.Second / 2)
		test(t.Context(), n, node, func() []chain.Receipt {
			blobs := make([][]byte, 1500)
			for i := range blobs {
				blobs[i] = randomBytes(8)
			}
			return must(node.PostBatch(t.Context(), "crowd", blobs...))
		})
	})
}

type countedBody struct {
	io.ReadCloser
	bytes *atomic.Int64
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes.Add(int64(n))
	return n, err
}

func TestNoCallReadsALargeBlockThatItHasNotAskedFor(t *testing.T) {
	runCrowded(t, func(ctx context.Context, n *apitest.Network, node *apitest.Node, crowd func() []chain.Receipt) {
		var received, blocks atomic.Int64
		fresh := func() *client.Client {
			return connect(n, func(r *http.Request) (*http.Response, error) {
				resp, err := n.HTTP.Transport.RoundTrip(r)
				if err == nil {
					resp.Body = countedBody{resp.Body, &received}
				}
				if r.URL.Path == "/v1/blocks/1" {
					blocks.Add(1)
				}
				return resp, err
			}, node)
		}
		var posts sync.WaitGroup
		var payload chain.PayloadReceipt
		c := fresh()
		posts.Go(func() { crowd() })
		posts.Go(func() { payload = must(c.PostPayload(ctx, "a", []byte("a payload"))) })
		for i := range 5 {
			posts.Go(func() { must(c.Post(ctx, "a", fmt.Append(nil, i))) })
		}
		if posts.Wait(); blocks.Load() != 1 || len(n.Blocks()[0].Blobs()) != 1507 {
			t.Errorf("the posts asked for their block %d times, which has %d blobs", blocks.Load(), len(n.Blocks()[0].Blobs()))
		}
		r := must(fresh().Receipt(ctx, chain.Sum([]byte("0"))))
		must(fresh().GetAt(ctx, r.Height, r.Index))
		must(fresh().GetPayload(ctx, payload.Commitment))
		must(fresh().PayloadReceipt(ctx, payload.Commitment))
		followed := 0
		for blob, err := range fresh().Follow(ctx, "a", 1) {
			if followed++; must(blob, err).Height != 1 || followed == 7 {
				break
			}
		}
		whole := len(must(json.Marshal(must(node.Block(ctx, 1)))))
		if followed != 7 || received.Load() > int64(whole/3) {
			t.Errorf("it followed %d blobs, and all calls read %d bytes of a block of %d", followed, received.Load(), whole)
		}
	})
}

func TestAPageHasAWholeBlockHoweverLarge(t *testing.T) {
	runCrowded(t, func(ctx context.Context, _ *apitest.Network, node *apitest.Node, crowd func() []chain.Receipt) {
		first, second := crowd(), crowd()
		for from, want := range [][]chain.Receipt{first, second} {
			page := must(node.List(ctx, "crowd", uint64(from+1), 2))
			if fmt.Sprint(page.Receipts) != fmt.Sprint(want) || page.Through != want[0].Height || page.Next != []uint64{2, 0}[from] {
				t.Errorf("page %d has %d receipts through %d, and next is %d", from, len(page.Receipts), page.Through, page.Next)
			}
		}
	})
}

func TestNoNodeCanLeaveABlobOutOfASection(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest := n.Add(), n.Add()
		var posts sync.WaitGroup
		for _, ns := range []chain.Namespace{"a", "b", "c"} {
			posts.Go(func() { must(honest.Post(ctx, ns, []byte("x"))) })
		}
		posts.Wait()
		for _, other := range []string{"namespace=a", "namespace=bb", "blobs=none"} {
			lied := false
			c := connect(n, func(r *http.Request) (*http.Response, error) {
				if strings.Contains(r.URL.RawQuery, "namespace=b") {
					lied, r.URL.RawQuery = true, other
				}
				return n.HTTP.Transport.RoundTrip(r)
			}, liar, honest)
			if got := must(c.Section(ctx, "b", 1)).Proof.Blobs; !lied || len(got) != 1 || got[0].Namespace != "b" {
				t.Errorf("given the block with %s, it lists %+v", other, got)
			}
		}
	})
}

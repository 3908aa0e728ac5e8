package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// runBehind gives a test a node whose chain has so many blocks with two blobs of namespace "a" and one of "b", and the first's in order.
func runBehind(t *testing.T, blocks int, test func(context.Context, *apitest.Network, *apitest.Node, []client.Blob)) {
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New()
		defer awaitRenewals()
		defer n.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		node := n.Add()
		var saved []client.Blob
		for i := range blocks {
			data := [][]byte{fmt.Append(nil, "first ", i), fmt.Append(nil, "second ", i)}
			go func() { _, _ = node.Post(ctx, "b", data[0]) }()
			for j, r := range must(node.PostBatch(ctx, "a", data...)) {
				saved = append(saved, client.Blob{Receipt: r, Data: data[j]})
			}
		}
		test(ctx, n, node, saved)
	})
}

// wantFollowed fails unless a client follows exactly some blobs.
func wantFollowed(ctx context.Context, t *testing.T, c *client.Client, saved []client.Blob) {
	t.Helper()
	for blob, err := range c.Follow(ctx, "a", 1) {
		if err != nil || blob.Receipt != saved[0].Receipt || !bytes.Equal(blob.Data, saved[0].Data) {
			t.Fatalf("in place of %q of block %d it yields %q: %v", saved[0].Data, saved[0].Height, blob.Data, err)
		} else if saved = saved[1:]; len(saved) == 0 {
			return
		}
	}
}

func TestFollowCatchesUpAt500BlocksASecondFrom50msAway(t *testing.T) {
	const blocks = 1000
	runBehind(t, blocks, func(ctx context.Context, n *apitest.Network, node *apitest.Node, saved []client.Blob) {
		began := time.Now()
		wantFollowed(ctx, t, connect(n, func(r *http.Request) (*http.Response, error) {
			sleep(r.Context(), 50*time.Millisecond)
			return n.HTTP.Transport.RoundTrip(r)
		}, node), saved)
		if took := time.Since(began); took > blocks*time.Second/500 {
			t.Errorf("%d blocks have taken %v", blocks, took)
		}
	})
}

// countingBody adds up what is read.
type countingBody struct {
	io.ReadCloser
	total *atomic.Int64
}

func (b countingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.total.Add(int64(n))
	return n, err
}

func TestFollowDownloadsUnder1500BytesABlockAmong120Validators(t *testing.T) {
	const blocks = 600
	synctest.Test(t, func(t *testing.T) {
		n := apitest.NewOf(120)
		defer awaitRenewals()
		defer n.Close()
		node := n.Add()
		time.Sleep(time.Second / 2)
		var saved []client.Blob
		for i := range blocks {
			data := fmt.Append(nil, i)
			saved = append(saved, client.Blob{Receipt: must(node.Post(t.Context(), "a", data)), Data: data})
		}
		var total atomic.Int64
		wantFollowed(t.Context(), t, connect(n, func(r *http.Request) (*http.Response, error) {
			resp, err := n.HTTP.Transport.RoundTrip(r)
			if err == nil {
				resp.Body = countingBody{resp.Body, &total}
			}
			return resp, err
		}, node), saved)
		if t.Logf("%d bytes a block", total.Load()/blocks); total.Load() > 1500*blocks {
			t.Error("that is too many")
		}
	})
}

// The node is honest in all but its pages, so each blob must come all the same.
func TestNoFalsePageHidesOrChangesABlob(t *testing.T) {
	runBehind(t, 60, func(ctx context.Context, n *apitest.Network, node *apitest.Node, saved []client.Blob) {
		other := n.Blocks()[9].Header()
		shorter := *other
		shorter.Blobs = slices.DeleteFunc(slices.Clone(other.Blobs), func(ref chain.BlobRef) bool { return ref.Namespace == "a" })
		shorter.Sections = chain.SectionsRoot(shorter.Blobs)
		for name, lie := range map[string]func(parts [][]byte) [][]byte{
			"an empty section":   func(p [][]byte) [][]byte { p[3] = chain.Section{}.Append(nil); return p },
			"another's section":  func(p [][]byte) [][]byte { p[3] = p[5]; return p },
			"a block left out":   func(p [][]byte) [][]byte { return slices.Delete(p, 2, 4) },
			"the first left out": func(p [][]byte) [][]byte { return p[2:] },
			"a block twice":      func(p [][]byte) [][]byte { p[2], p[3] = p[0], p[1]; return p },
			"no last block":      func(p [][]byte) [][]byte { return p[:len(p)-1] },
			"nothing":            func([][]byte) [][]byte { return nil },
			"a header that fits its false section": func(p [][]byte) [][]byte {
				p[16], p[17] = shorter.Brief().Append(nil), chain.NewSections(shorter.Blobs).Of("a").Append(nil)
				return p
			},
			"a false certificate": func(p [][]byte) [][]byte {
				p[len(p)-1] = bytes.Replace(p[len(p)-1], []byte(`"certificate":{"round":0`), []byte(`"certificate":{"round":1`), 1)
				return p
			},
		} {
			var pages atomic.Int32
			wantFollowed(ctx, t, connect(n, func(r *http.Request) (*http.Response, error) {
				resp, err := n.HTTP.Transport.RoundTrip(r)
				if err != nil || path.Base(r.URL.Path) != "sections" {
					return resp, err
				}
				defer resp.Body.Close()
				pages.Add(1)
				var parts [][]byte
				for data := must(io.ReadAll(resp.Body)); len(data) > 0; {
					end := 4 + binary.BigEndian.Uint32(data)
					parts, data = append(parts, data[4:end]), data[end:]
				}
				var page []byte
				for _, part := range lie(parts) {
					page = append(binary.BigEndian.AppendUint32(page, uint32(len(part))), part...)
				}
				return reply(r, http.StatusOK, string(page))
			}, node), saved)
			if pages.Load() != 1 {
				t.Errorf("%s: it has asked for %d pages, where the first was false", name, pages.Load())
			}
		}
	})
}

func TestFollowReadsFromANodeThatHasNeitherPagesNorSeveral(t *testing.T) {
	runBehind(t, 40, func(ctx context.Context, n *apitest.Network, node *apitest.Node, saved []client.Blob) {
		wantFollowed(ctx, t, connect(n, func(r *http.Request) (*http.Response, error) {
			if path.Base(r.URL.Path) == "sections" || strings.HasPrefix(r.URL.Path, "/v1/blobs/of/") {
				return reply(r, http.StatusBadRequest, `{"code":"invalid"}`)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, node), saved)
	})
}

// The caller pauses while many blobs of the branch have been read ahead, by pages.
func TestFollowYieldsNothingThatItHadReadAheadOfAnOrder(t *testing.T) {
	runGiveUps(t, func(_ context.Context, t *testing.T, b *branches, order func()) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		var lost []chain.Receipt
		for i := range 50 {
			lost = append(lost, must(b.nodes["a"][0].Post(ctx, "a", fmt.Append(nil, i))))
		}
		isOrdered := false
		for blob, err := range b.connect(nil).Follow(ctx, "a", lost[0].Height) {
			if isOrdered && !errors.Is(err, client.ErrGivenUp) || !isOrdered && err != nil {
				t.Errorf("it yields %q, %v", blob.Data, err)
			} else if blob.Receipt == lost[10] {
				time.Sleep(time.Second)
				order()
				isOrdered = true
				time.Sleep(20 * time.Second)
			}
		}
	})
}

package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/proxy/archive"
)

// These tests are of the routes by which package client reads a proxy's archive.

func TestAFrozenNodeHidesNoNamespacesBlob(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		r := must(w.links[0].node.Load().Post(w.t.Context(), "b", []byte("in the second namespace")))
		w.prune()
		w.fail(frozen, 2)
		p.want(200, "in the second namespace", p.do("GET", fmt.Sprint("/v1/blobs/", r.Commitment), nil))
	})
}

func TestAProofIsRelayedPastABadNode(t *testing.T) {
	for name, f := range map[string]fault{"dead": dead, "frozen": frozen} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				p := w.start()
				w.fail(f, 1)
				for range 12 {
					if a := p.do("GET", "/v1/blocks/3/headers?toward=1", nil); a.code != http.StatusOK || a.took > time.Second {
						w.t.Fatalf("got %v", a)
					}
				}
			})
		})
	}
}

func TestAMadeUpHeightHoldsUpNoRead(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		r := w.post([]byte("expired"))
		w.prune()
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if strings.HasSuffix(r.URL.Path, "/receipt") {
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(fmt.Sprintf(`{"height":%d}`, uint64(math.MaxUint64))))}, nil
			}
			return honest()
		}, 0)
		p.want(200, "expired", p.do("GET", fmt.Sprint("/v1/blobs/", r.Commitment), nil))
		if _, err := p.archives["a"].Blob(w.t.Context(), math.MaxUint64, chain.Hash{1}); !errors.Is(err, archive.ErrLacks) {
			w.t.Errorf("the archive says: %v", err)
		}
	})
}

func TestAProxyAmongTheArchivesHoldsUpNoReceipt(t *testing.T) {
	for name, nodes := range map[string][]string{"one node": {"http://0"}, "one of three is dead": {"http://0", "http://1", "http://2"}} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				r := w.post([]byte("old"))
				time.Sleep(w.Charter.LongestRetryWindow() + time.Minute)
				p := w.start()
				w.fail(dead, 2)
				c := must(client.New(client.Config{Genesis: w.Genesis.Copy(), Nodes: nodes, Archives: []string{"http://localhost"}, HTTP: &http.Client{Transport: viaProxy{w, p}}}))
				ctx, cancel := context.WithTimeout(w.t.Context(), 30*time.Second)
				defer cancel()
				if got, err := c.Receipt(ctx, r.Commitment); got != r {
					w.t.Errorf("the receipt is %+v: %v", got, err)
				}
				if _, err := c.Receipt(ctx, chain.Hash{1}); !errors.Is(err, client.ErrNotFound) {
					w.t.Errorf("a blob that never was: %v", err)
				}
			}, func(p *chain.Params) { p.Retention.Duration, p.BlockInterval.Duration = 3*time.Hour, 10*time.Second })
		})
	}
}

func TestAnOldBlockOfAnArchiveIsProvedByItsOwnSegment(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		time.Sleep(8 * time.Minute)
		var highest atomic.Uint64 // from which headers are read
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			var height uint64
			if _, err := fmt.Sscanf(r.URL.Path, "/v1/blocks/%d/headers", &height); err == nil {
				highest.Store(max(highest.Load(), height))
			}
			return honest()
		}, 0, 1, 2)
		c := must(client.New(client.Config{Genesis: w.Genesis.Copy(), Nodes: []string{"http://0"}, Archives: []string{"http://localhost"}, HTTP: &http.Client{Transport: viaProxy{w, p}}}))
		ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
		defer cancel()
		if _, err := c.Section(ctx, "a", 100); err != nil || highest.Load() == 0 || highest.Load() > 127 {
			w.t.Errorf("it reads the headers from %d down: %v", highest.Load(), err)
		}
	})
}

func TestAnArchivedBlobIsFoundByItsCommitmentInAStall(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		r := w.post([]byte("expired"))
		w.prune()
		w.Halt(time.Hour)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		time.Sleep(time.Minute)
		p.want(200, "expired", p.do("GET", fmt.Sprint("/v1/blobs/", r.Commitment), nil))
	})
}

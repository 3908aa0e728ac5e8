package proxy

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/fair"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

// slowReader takes an answer at 2 Mbit/s.
type slowReader struct{ http.ResponseWriter }

func (slowReader) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * 4 * time.Microsecond)
	return len(data), nil
}

func TestTwoSlowReadersFailNoOtherRequest(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		small, large := p.put(7), p.put(chain.MaxPayloadSize)
		certificateOf(w.nitroAt(p))
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 2 {
			readers.Go(func() {
				p.serve.ServeHTTP(slowReader{httptest.NewRecorder()}, httptest.NewRequest("GET", fmt.Sprintf("/altda/a/get/%#x", large.pointer), nil))
			})
			time.Sleep(time.Second)
		}
		check(t, p.serves(small))
		before := len(w.Blocks())
		a := w.nitroAt(p)("store", fmt.Sprintf("%#x", randomBytes(200_001)), "0x0")
		isCommitted := slices.ContainsFunc(w.Blocks()[before:], func(b chain.Block) bool { return len(b.Header().Blobs) > 0 })
		if isCommitted && a.has(`"overloaded"`) == nil {
			t.Errorf("a committed batch is refused: %v", a)
		}
	}, chaintest.WithBLSKeys)
}

func TestALateUploadMayBeTriedAgain(t *testing.T) {
	run(t, func(w *world) {
		late := func(r *http.Request) { r.Body = io.NopCloser(iotest.ErrReader(os.ErrDeadlineExceeded)) }
		if a := w.start().do("POST", "/altda/a/put", []byte("x"), late); a.code != http.StatusTooManyRequests {
			t.Errorf("a late upload gets %v", a)
		}
	})
}

func TestAHeightThatANodeHasJustConfirmedIsNotFromTheFuture(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(time.Second / 2) // The proxy then looks at the chain between two blocks.
		p := w.start()
		p.want(200, `"result":null`, p.getAll(int(w.post([]byte("x")).Height)))
	})
}

func TestAnArchiveNodeThatFillsAGapGetsNoToken(t *testing.T) {
	run(t, func(w *world) {
		const token = "the-rollups-token"
		var hasLeaked atomic.Bool
		w.links[2].node.Store(w.Add(func(c *api.Config) { c.Archive = true }))
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			hasLeaked.CompareAndSwap(false, strings.Contains(r.Header.Get("Authorization"), token))
			return honest()
		}, 2)
		w.fail(dead, 0, 1)
		w.start(func(c *Config) {
			c.Client.Token, c.Client.PlainTokens, c.TestNetwork = token, true, true
			c.Client.Nodes, c.Client.Archives = c.Client.Nodes[:2], c.Client.Nodes[2:]
		}).do("POST", "/altda/a/put", []byte("x"))
		if hasLeaked.Load() {
			t.Error("the archive node was sent the token")
		}
	})
}

func TestANodeCannotRedirectAPostToAnotherServer(t *testing.T) {
	var reached atomic.Bool
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Store(true) }))
	defer other.Close()
	liar := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer liar.Close()
	p := must(New(Config{
		Client:     client.Config{Genesis: chaintest.New(1).Genesis, Nodes: []string{liar.URL}},
		Namespaces: []chain.Namespace{"a"}, Archive: must(objects.Open(t.TempDir())), Logger: slog.New(slog.DiscardHandler),
	}))
	for who, via := range map[string]*http.Client{"a client": nil, "a proxy": p.cfg.Client.HTTP} {
		if _, err := (client.Node{URL: liar.URL, HTTP: via}).Post(t.Context(), "a", []byte("x")); err == nil {
			t.Errorf("%s got a receipt", who)
		}
		if reached.Swap(false) {
			t.Errorf("%s followed a redirect to another server", who)
		}
	}
}

func TestAStalledUploadLeavesOthersTheirMemory(t *testing.T) {
	for declared, other := range map[int64]int{-1: 3 * chain.MaxBlobSize, chain.MaxPayloadSize: 100} {
		t.Run(fmt.Sprint(declared), func(t *testing.T) {
			run(t, func(w *world) {
				p := w.start()
				rest, sender := io.Pipe()
				var upload sync.WaitGroup
				defer upload.Wait()
				defer sender.Close()
				upload.Go(func() {
					p.do("POST", "/celestia/a", nil, func(r *http.Request) {
						r.ContentLength, r.Body = declared, io.NopCloser(io.MultiReader(strings.NewReader(strings.Repeat(" ", 1<<20)), rest))
					})
				})
				time.Sleep(time.Second)
				p.put(other)
			})
		})
	}
}

func TestAFrameIsServedInPartsWhileThereIsNoRoomForAllOfIt(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		f := p.put((2*firstReads+1)*chain.MaxBlobSize + 5)
		must(p.wholeFrames.take(w.t.Context(), p.wholeFrames.size))
		check(t, p.serves(f))
		p.answers.Take(fair.Client{}, answerBytes-chain.MaxBlobSize, nil)
		check(t, p.serves(f))
	})
}

func TestABatchThatWasCommittedIsNeverCalledOverloaded(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		certificateOf(w.nitroAt(p))
		must(p.wholeFrames.take(w.t.Context(), p.wholeFrames.size))
		p.answers.Take(fair.Client{}, answerBytes, nil)
		check(t, w.nitroAt(p)("store", fmt.Sprintf("%#x", randomBytes(200_001)), "0x0").has(`"unavailable"`))
	}, chaintest.WithBLSKeys)
}

func TestAbandonedReadsOfNearHeightsAreBoundedAtTheNodes(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		pointer := p.put(100).pointer
		var waiting atomic.Int32
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if height, _ := strconv.Atoi(strings.TrimPrefix(r.URL.Path, "/v1/blocks/")); height < 256 {
				return honest()
			}
			waiting.Add(1)
			<-r.Context().Done()
			return nil, r.Context().Err()
		}, 0, 1, 2)
		for i := range uint16(4 * maxAttempts) {
			binary.BigEndian.PutUint16(pointer[len(pointer)-34:], 256+i) // The height comes before the commitment.
			ctx, hangUp := context.WithTimeout(w.t.Context(), 100*time.Microsecond)
			p.do("GET", fmt.Sprintf("/altda/a/get/%#x", pointer), nil, func(r *http.Request) { *r = *r.WithContext(ctx) })
			hangUp()
		}
		if n := waiting.Load(); n == 0 || n > maxAttempts {
			t.Errorf("%d reads wait at the nodes", n)
		}
		time.Sleep(time.Minute)
	})
}

func TestLargeUploadsOfUnknownLengthDoNotWaitForEachOther(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for range 3 {
			uploads.Go(func() {
				body := &chargedBody{proxy: p.Proxy, ctx: w.t.Context(), cost: chain.MaxBlobSize}
				defer body.release()
				for ; body.held < p.posts.size/2; time.Sleep(time.Millisecond) {
					if err := body.reserve(); err != nil {
						w.t.Errorf("after %d bytes: %v", body.held, err)
						return
					}
				}
			})
		}
	})
}

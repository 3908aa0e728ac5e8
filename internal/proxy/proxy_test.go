package proxy

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

func TestAProxyAndANodeGiveTheSamePointersAndBytes(t *testing.T) {
	run(t, func(w *world) {
		p, node := w.start(), w.links[1].node.Load()
		for _, size := range []int{1, chain.MaxBlobSize, chain.MaxBlobSize + 1, chain.MaxPayloadSize} {
			f := p.put(size)
			p.wantFrames(time.Second, f)
			response := must(node.HTTP.Post(node.URL+"/altda/a/put", "", bytes.NewReader(f.data)))
			if pointer := must(io.ReadAll(response.Body)); !bytes.Equal(pointer, f.pointer) {
				t.Errorf("for %d bytes a node gives %x, and the proxy %x", size, pointer, f.pointer)
			}
			response.Body.Close()
		}
	})
}

func TestAKeySignsTheProxysPosts(t *testing.T) {
	run(t, func(w *world) {
		key := chaintest.Key("writer")
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if author := r.Header.Get(client.HeaderAuthor); r.Method == "POST" && author != key.Public().String() {
				t.Errorf("a post's author is %q", author)
			}
			return honest()
		}, 0, 1, 2)
		registry := &chain.Registry{Namespaces: []chain.Registration{{Name: "a", Writers: []chain.PublicKey{key.Public()}}}}
		for i := range w.links {
			w.links[i].node.Load().Enforce(registry)
		}
		p := w.start(func(c *Config) { c.Client.Key, c.TestNetwork = &key, true })
		p.wantFrames(time.Second, p.putSome()...)
		p.want(403, key.Public().String(), p.do("POST", "/altda/b/put", []byte("x")))
	})
}

func TestAFailedOrLyingNodeCostsUnderThreeSeconds(t *testing.T) {
	faults := map[string]fault{
		"dead": dead, "frozen": frozen, "garbling": garbling,
		"not found": refusing(client.ErrNotFound), "expired": refusing(client.ErrExpired), "forbidden": refusing(client.ErrForbidden),
	}
	for name, f := range faults {
		t.Run(name+", a put", func(t *testing.T) {
			run(t, func(w *world) {
				p := w.start()
				w.fail(f, 0)
				began := time.Now()
				frames := []frame{p.put(1000)}
				if took := time.Since(began); took > 3*time.Second {
					t.Errorf("it takes %v", took)
				}
				frames = append(frames, p.putSome()...)
				w.prune()
				p.wantFrames(0, frames...)
				p.wantWhole(w.Network)
			})
		})
		t.Run(name+", a get", func(t *testing.T) {
			run(t, func(w *world) {
				w.store.isDown.Store(true)
				p := w.start()
				frames := p.putSome()
				w.fail(f, 0)
				p.wantFrames(3*time.Second-1, frames[2])
				p.wantFrames(0, frames...)
			})
		})
	}
}

// The node's status keeps up with the chain, but it takes no post, and its stream has gone silent.
func TestAPostDoesNotWaitForTheArchivesStreamAtANodeThatTheProxyHasLeft(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		p.put(1000)
		time.Sleep(time.Second / 2)
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if r.Method == http.MethodPost || r.URL.Path == "/v1/events" {
				return frozen(r, honest)
			}
			return honest()
		}, 0)
		const usual = time.Second / 2 // until the next block
		a := p.do("POST", "/altda/a/put", randomBytes(1000))
		if p.want(200, "", a); a.took-usual > 2500*time.Millisecond {
			t.Errorf("it takes %v", a.took)
		}
	})
}

func TestIfAllNodesLieTheAnswerIsUnavailableAndHasNoWordOfTheirs(t *testing.T) {
	for name, f := range map[string]fault{"garbling": garbling, "not found": refusing(client.ErrNotFound), "expired": refusing(client.ErrExpired), "too large": refusing(client.ErrTooLarge)} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				w.store.isDown.Store(true)
				p := w.start()
				frames := p.putSome()
				w.fail(f, 0, 1, 2)
				p.wantUnavailable("cannot be used", frames...)
				for _, call := range []string{
					fmt.Sprintf(`"daprovider_recoverPayload","params":["0x1","0x","0x%080d%x"]`, 0, frames[0].pointer),
					`"daprovider_store","params":["0x0102","0x0"]`,
				} {
					a := p.do("POST", "/nitro/a", []byte(`{"jsonrpc":"2.0","id":1,"method":`+call+`}`))
					if p.want(200, `"code":"unavailable"`, a); bytes.Contains(a.body, []byte("validation failed")) {
						t.Errorf("Nitro is told %v", a)
					}
				}
			})
		})
	}
}

func TestOnlyAHeaderProvesThatThereIsNoSuchFrame(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		real := p.put(100)
		unknown, future := frame{pointer: slices.Clone(real.pointer)}, frame{pointer: slices.Clone(real.pointer)}
		unknown.pointer[len(unknown.pointer)-1]++
		future.pointer[len(future.pointer)-35]++ // The height comes before the commitment.
		p.want(404, "", p.get(unknown))
		p.want(400, "another chain or namespace", p.do("GET", fmt.Sprintf("/altda/b/get/%x", real.pointer), nil))
		p.wantUnavailable("does not have it yet", future)
		p.want(400, "does not serve", p.do("GET", fmt.Sprintf("/altda/c/get/%x", real.pointer), nil))
		p.want(400, "no such route", p.do("GET", fmt.Sprintf("/a/get/%x", real.pointer), nil))
		w.prune()
		p.want(404, "", p.get(unknown))
		p.stop()
		w.store.isDown.Store(true)
		w.start().wantUnavailable("", unknown)
	})
}

func TestInAStallAPutIsSlowToFailAndAsksForAFallbackOnlyIfTheURLDoes(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		frames := p.putSome()
		p.want(200, "ok", p.do("GET", "/readyz", nil))
		w.Halt(time.Minute)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		for stalled := time.Now(); time.Since(stalled) < 50*time.Second; {
			plain, optional := p.do("POST", "/altda/a/put", []byte("x")), p.do("POST", "/altda/a/fallback_after/30s/put", []byte("x"))
			since := time.Since(stalled)
			if plain.code != 504 || plain.took < time.Second || plain.took > 10*time.Second || since < 30*time.Second && optional.code != 504 || since > 35*time.Second && optional.code != 503 {
				t.Errorf("after %v a put gets %v, and one that may fall back %v", since, plain, optional)
			}
		}
		p.want(503, "new block", p.do("GET", "/readyz", nil))
		p.wantFrames(0, frames...)
		time.Sleep(10 * time.Second)
		for i := range w.links {
			w.links[i].node.Load().Heal()
		}
		p.put(10)
		time.Sleep(10 * time.Second)
		p.want(200, "ok", p.do("GET", "/readyz", nil))
		p.wantWhole(w.Network)
	})
}

func TestWhoMayPost(t *testing.T) {
	run(t, func(w *world) {
		post := func(p *running, adjust func(*http.Request)) answer {
			return p.do("POST", "/altda/a/put", []byte("x"), adjust)
		}
		plain := func(*http.Request) {}
		p := w.start()
		f := p.put(10)
		p.want(403, "loopback", post(p, func(r *http.Request) { r.Host = "rebound.example" }))
		p.want(403, "origin", post(p, func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") }))
		p.address = &net.TCPAddr{IP: net.IPv4zero}
		p.want(403, "loopback", post(p, plain))
		p.stop()

		p = w.start(func(c *Config) { c.PostToken = "secret" })
		p.want(401, "token", post(p, plain))
		p.want(401, "token", post(p, func(r *http.Request) { r.SetBasicAuth("batcher", "guess") }))
		p.want(200, "", post(p, func(r *http.Request) { r.SetBasicAuth("batcher", "secret") }))
		p.want(200, "", post(p, func(r *http.Request) { r.Header.Set("Authorization", "Bearer secret") }))
		p.wantFrames(0, f)
	})
}

func TestBadUploadsAreRefusedAndGiveTheirMemoryBack(t *testing.T) {
	run(t, func(w *world) {
		p, tooMuch := w.start(), make([]byte, chain.MaxPayloadSize+1)
		chunked := func(r *http.Request) { r.ContentLength = -1 }
		for range 3 {
			p.want(400, "", p.do("POST", "/altda/a/put", nil, chunked))
			p.want(413, "", p.do("POST", "/altda/a/put", tooMuch))
			p.want(413, "", p.do("POST", "/altda/a/put", tooMuch, chunked))
			p.want(400, "Content-Encoding", p.do("POST", "/altda/a/put", []byte("x"), func(r *http.Request) { r.Header.Set("Content-Encoding", "gzip") }))
		}
		if !p.posts.bytes.TryAcquire(int64(p.posts.size)) {
			t.Error("memory is still taken")
		}
	})
}

func TestPostsBeyondTheBudgetWaitOrAreRefused(t *testing.T) {
	run(t, func(w *world) {
		p, codes := w.start(), make([]int, 3)
		var puts sync.WaitGroup
		for i := range codes {
			puts.Go(func() {
				codes[i] = p.do("POST", "/altda/a/put", randomBytes(chain.MaxPayloadSize)).code
			})
		}
		puts.Wait()
		if slices.Sort(codes); !slices.Equal(codes, []int{200, 200, 429}) {
			t.Errorf("three of the largest payloads get %v", codes)
		}
	})
}

func TestMetricsAndTheReportSayWhereTheGapsAre(t *testing.T) {
	run(t, func(w *world) {
		time.Sleep(6 * retention)
		p := w.start()
		p.put(10)
		var reports map[string]struct{ Gaps []struct{ From, To int } }
		must(0, json.Unmarshal(p.do("GET", "/v1/archive", nil).body, &reports))
		gaps := reports["a"].Gaps
		if len(gaps) != 1 || gaps[0].From != 1 || gaps[0].To < 290 || gaps[0].To > 302 {
			t.Fatalf("the gaps are %v", gaps)
		}
		page := p.do("GET", "/metrics", nil)
		p.want(200, fmt.Sprintf("barge_proxy_archive_missing_heights{namespace=\"a\"} %d\n", gaps[0].To), page)
		p.want(200, "barge_proxy_archive_up{namespace=\"b\"} 1\n", page)
		p.want(200, "barge_proxy_requests_total{code=\"200\",route=\"POST /altda/{namespace}/put\"} 1\n", page)
		p.want(200, "ok", p.do("GET", "/readyz", nil))
	})
}

func TestCelestiasReaderFindsEachHeightAtOnceAndAfterPruning(t *testing.T) {
	run(t, func(w *world) {
		p, ns := w.start(), make([]byte, 29)
		call := func(method string, params ...any) answer {
			return p.do("POST", "/celestia/a", must(json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params})))
		}
		posted := map[uint64]string{}
		for _, size := range []int{10, 3 * chain.MaxBlobSize} {
			data := bytes.Repeat([]byte("x"), size)
			var submitted struct{ Result uint64 }
			must(0, json.Unmarshal(call("blob.Submit", []any{map[string]any{"namespace": ns, "data": data}}, nil).body, &submitted))
			posted[submitted.Result] = string(must(json.Marshal(data)))
			p.want(200, posted[submitted.Result], call("blob.GetAll", submitted.Result, [][]byte{ns}))
		}
		w.prune()
		for height := range uint64(20) {
			p.want(200, cmp.Or(posted[height], `"result":null`), call("blob.GetAll", height, [][]byte{ns}))
		}
		p.want(200, "from the future", call("blob.GetAll", 1000, [][]byte{ns}))
	})
}

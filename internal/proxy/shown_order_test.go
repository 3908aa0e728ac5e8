package proxy

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
)

// waitingWith is a node that has an order, and no block of its era.
func waitingWith(o chain.Order) fault {
	return func(r *http.Request, _ func() (*http.Response, error)) (*http.Response, error) {
		w := httptest.NewRecorder()
		if r.URL.Path == "/v1/status" {
			w.Write(must(json.Marshal(client.Status{State: client.Stalled, Order: o})))
		} else {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusServiceUnavailable)
			w.Write(must(json.Marshal(client.Problem{Code: client.ErrUnavailable})))
		}
		response := w.Result()
		response.Request = r
		return response, nil
	}
}

// orderAtTip returns an unsigned order that keeps all blocks so far.
func (w *world) orderAtTip() chain.Order {
	blocks := w.Blocks()
	last := blocks[len(blocks)-1]
	return chain.Order{Era: 1000, Height: last.Header().Height, Hash: last.Hash()}
}

func TestAnOrderThatTheChainRefusesDoesNotStopAProxy(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start()
		time.Sleep(3 * time.Second)
		order := w.SignOrder(w.OperatorKey, w.orderAtTip())
		certificate := certificateOf(w.nitroAt(p))
		w.fail(waitingWith(order), 0)
		time.Sleep(15 * time.Second)
		p.wantFrames(time.Second, p.put(100))
		w.fail(dead, 0, 1, 2)
		time.Sleep(15 * time.Second)
		p.want(200, batchAsRead, w.nitroAt(p.stale()).recover(certificate))
	})
}

func TestAProxyServesOnlyWhatAnUnsignedOrderKeepsWhileTheChainWaits(t *testing.T) {
	for _, spreadsFor := range []time.Duration{0, 20 * time.Second} {
		t.Run(spreadsFor.String(), func(t *testing.T) {
			runAttested(t, func(w *world) {
				p := w.start()
				kept := certificateOf(w.nitroAt(p))
				time.Sleep(5 * time.Second)
				order := w.orderAtTip()
				time.Sleep(5 * time.Second)
				check(t, p.getAll(int(order.Height)+1).has(`"result"`))

				w.fail(waitingWith(order), 0)
				time.Sleep(spreadsFor)
				w.fail(dead, 1, 2)
				time.Sleep(5*time.Second + spreadsFor/2)
				if a := p.stale().getAll(int(order.Height) + 1); a.has(`"result"`) == nil {
					t.Errorf("it serves a height that was given up: %v", a)
				}
				p.want(200, batchAsRead, w.nitroAt(p.stale()).recover(kept))
			})
		})
	}
}

func TestAnOrderThatOneNodeMakesUpStopsNoReadInAStall(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start()
		time.Sleep(3 * time.Second)
		order := w.orderAtTip()
		certificate := certificateOf(w.nitroAt(p))
		w.Halt(time.Hour)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		w.fail(waitingWith(order), 0)
		time.Sleep(30 * time.Second)
		p.want(200, batchAsRead, w.nitroAt(p.stale()).recover(certificate))
	})
}

// afterALieInAnOutage reads a batch with every node down. The last to die has shown a made-up order, and then the given one.
func (w *world) afterALieInAnOutage(then func(lie chain.Order) chain.Order, adjust ...func(*Config)) answer {
	p := w.start(adjust...)
	time.Sleep(3 * time.Second)
	lie := w.orderAtTip()
	certificate := certificateOf(w.nitroAt(p))
	time.Sleep(5 * time.Second)
	w.fail(dead, 1, 2)
	for _, shown := range []chain.Order{{}, lie, then(lie)} {
		w.fail(waitingWith(shown), 0)
		time.Sleep(15 * time.Second)
	}
	w.fail(dead, 0)
	time.Sleep(20 * time.Second)
	return w.nitroAt(p.stale()).recover(certificate)
}

func TestAnOrderThatItsNodeNoLongerShowsStopsNoRead(t *testing.T) {
	runAttested(t, func(w *world) {
		check(t, w.afterALieInAnOutage(func(chain.Order) chain.Order { return chain.Order{} }).has(batchAsRead))
	})
}

func TestAnOrderThatTheLastNodeMakesUpStopsNoRead(t *testing.T) {
	bug := known.Open(t, 7501, "a quorum's word")
	runAttested(t, func(w *world) {
		if a := w.afterALieInAnOutage(func(lie chain.Order) chain.Order { return lie }); a.has(batchAsRead) != nil {
			bug.Errorf("the batch is withheld: %s", a.body)
		}
	})
}

func TestAProxyLogsTheNodeAndTheOrderThatHoldAReadBack(t *testing.T) {
	var log bytes.Buffer
	t.Cleanup(func() { // The proxy has stopped by then.
		if want := "http://0 has shown an order (era 1000, last kept block"; !strings.Contains(log.String(), want) {
			t.Errorf("its log lacks %q", want)
		}
	})
	runAttested(t, func(w *world) {
		w.afterALieInAnOutage(func(lie chain.Order) chain.Order { return lie }, func(c *Config) { c.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	})
}

// wantNewProxyUnharmedBy starts a proxy that hears first from a node with a refused order, and edits the blocks of that node.
func (w *world) wantNewProxyUnharmedBy(edit func(*client.Block)) {
	time.Sleep(3 * time.Second)
	refused := w.SignOrder(w.OperatorKey, w.orderAtTip())
	w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
		if r.URL.Path == "/v1/status" {
			return waitingWith(refused)(r, honest)
		}
		response, err := honest()
		if err == nil && r.URL.Path == "/v1/blocks/latest" {
			var b client.Block
			check(w.t, json.NewDecoder(response.Body).Decode(&b))
			edit(&b)
			response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(must(json.Marshal(b)))), -1
		}
		return response, err
	}, 0)
	w.fail(dead, 1, 2)
	p := w.start()
	w.fail(nil, 0, 1, 2)
	time.Sleep(30 * time.Second)
	if a := p.do("POST", "/altda/a/put", randomBytes(100)); a.code != http.StatusOK {
		w.t.Errorf("the proxy is stuck: %v", a)
	}
}

func TestARefusedSecondOrderDoesNotStopANewProxy(t *testing.T) {
	runAttested(t, func(w *world) {
		time.Sleep(3 * time.Second)
		w.Enter(500)
		w.wantNewProxyUnharmedBy(func(*client.Block) {})
	})
}

func TestAFalseCertificateDoesNotBearARefusedOrderOut(t *testing.T) {
	runAttested(t, func(w *world) {
		w.wantNewProxyUnharmedBy(func(b *client.Block) { b.Certificate.Era = w.orderAtTip().Era })
	})
}

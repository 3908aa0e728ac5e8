package proxy

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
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
		p.want(200, batchAsRead, w.nitroAt(p).recover(certificate))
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
				if a := p.getAll(int(order.Height) + 1); a.has(`"result"`) == nil {
					t.Errorf("it serves a height that was given up: %v", a)
				}
				p.want(200, batchAsRead, w.nitroAt(p).recover(kept))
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
		p.want(200, batchAsRead, w.nitroAt(p).recover(certificate))
	})
}

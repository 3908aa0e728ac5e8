package proxy

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAProxyWhoseNodesLagSeesTheChainMove(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		for i := range w.links {
			w.links[i].node.Store(w.AddLagging())
		}
		time.Sleep(40 * time.Second)
		if height, _ := p.watch.last(); p.watch.stalledFor() > 0 || int(height)+3 < len(w.Blocks()) {
			w.t.Errorf("at height %d, the proxy has seen %d, and a stall of %v", len(w.Blocks()), height, p.watch.stalledFor())
		}
		if r := p.reports()["a"]; int(r.Through+r.Behind)+25 < len(w.Blocks()) {
			w.t.Errorf("at height %d, the proxy reports %+v", len(w.Blocks()), r)
		}
		if a := p.do("POST", "/nitro/a?fallback_after=20s", rpcCall("daprovider_store", "0x01", "0x0")); a.has("fallback") == nil {
			w.t.Errorf("the chain is healthy, and Nitro gets %v", a)
		}
	}, chaintest.WithBLSKeys)
}

func TestNitroGetsItsPointerThoughAQuorumsWordIsSlow(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		p.want(200, aPointer, p.storeWithoutAScope())
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
				time.Sleep(7 * time.Second)
			}
			return atLookups(frozen)(r, honest)
		}, 0, 1, 2)
		p.want(200, aPointer, p.storeWithoutAScope())
	}, chaintest.WithBLSKeys)
}

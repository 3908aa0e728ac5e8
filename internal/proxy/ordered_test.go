package proxy

import (
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func (w *world) wantNoBatch(p *running, certificate string) {
	w.t.Helper()
	for _, p := range []*running{p.stale(), p} {
		if a := w.nitroAt(p).recover(certificate); a.has(batchAsRead) == nil {
			w.t.Errorf("it serves a batch that was given up: %v", a)
		}
	}
}

func TestAProxyServesNoGivenUpBatchBeforeTheNewErasFirstBlock(t *testing.T) {
	runAttested(t, func(w *world) {
		kept := w.rival()
		kept.Halt(time.Hour)
		p := w.start()
		certificate := certificateOf(w.nitroAt(p))
		w.moveTo(kept)
		for i := range w.links {
			w.links[i].node.Load().Stall()
		}
		time.Sleep(5 * time.Second)
		w.wantNoBatch(p, certificate)
		if a := p.stale().getAll(2); a.has(`"result"`) == nil {
			w.t.Errorf("it serves a Celestia height that was given up: %v", a)
		}
	})
}

func TestAProxyThatCannotVerifyAnOrderServesNoGivenUpBatch(t *testing.T) {
	runAttested(t, func(w *world) {
		first, kept := w.Network, w.rival()
		kept.OperatorKey = chaintest.Key("unknown")
		p := w.start()
		certificate := certificateOf(w.nitroAt(p))
		w.moveTo(kept)
		time.Sleep(15 * time.Second)
		w.wantNoBatch(p, certificate)

		w.moveTo(first) // So it was a forgery.
		time.Sleep(15 * time.Second)
		w.fail(dead, 0, 1, 2)
		time.Sleep(15 * time.Second)
		p.want(200, batchAsRead, w.nitroAt(p.stale()).recover(certificate))
	})
}

func TestAProxyThatWasDownDuringAnOrderAsksItsNodesFirst(t *testing.T) {
	runAttested(t, func(w *world) {
		kept := w.rival()
		p := w.start()
		certificate := certificateOf(w.nitroAt(p))
		p.stop()
		w.moveTo(kept)
		time.Sleep(15 * time.Second)
		w.fail(func(_ *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			time.Sleep(100 * time.Millisecond)
			return honest()
		}, 0, 1, 2)
		w.wantNoBatch(p, certificate) // Its watch has stood still, as in a pause or before a start.
	})
}

func TestAProxyThatCannotFetchANewErasChartersServesNoGivenUpBatch(t *testing.T) {
	runAttested(t, func(w *world) {
		kept, heir := w.rival(), chaintest.Key("heir")
		kept.Amend(func(m *chain.Motion) { m.Appoint(kept.SignConsent(heir, kept.Anchor())) })
		kept.OperatorKey = heir
		kept.Enter(2000)
		p := w.start()
		certificate := certificateOf(w.nitroAt(p))
		w.moveTo(kept)
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/charter/links" {
				return dead(r, honest)
			}
			return honest()
		}, 0, 1, 2)
		time.Sleep(15 * time.Second)
		w.wantNoBatch(p, certificate)
	})
}

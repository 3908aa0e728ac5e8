package proxy

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
)

const aPointer, anAttestedCertificate = `"0x0162`, `"0x014241`

func (p *running) storeWithoutAScope() answer {
	return p.do("POST", "/nitro/a", []byte(`{"id":1,"method":"daprovider_store","params":["0x01","0x0"]}`))
}

func declare(w *world) {
	must(w.links[0].node.Load().Post(w.t.Context(), "a", []byte(nitro.Declaration)))
}

func atLookups(f fault) fault {
	return func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
		if r.URL.Query().Has("namespace") && strings.Contains(r.URL.Path, "receipt") {
			return f(r, honest)
		}
		return honest()
	}
}

func TestNitroGetsNoPointerWhileNothingRulesTheDeclarationOut(t *testing.T) {
	run(t, func(w *world) {
		declare(w)
		w.prune()
		w.fail(atLookups(refusing(client.ErrOverloaded)), 0, 1, 2)
		p := w.start()
		p.want(200, "Too few nodes", p.storeWithoutAScope())
		w.fail(atLookups(refusing(client.ErrNotFound)), 0)
		p.want(200, "Too few nodes", p.storeWithoutAScope())
	}, chaintest.WithBLSKeys)
}

func TestNoNodeCanMakeUpTheDeclaration(t *testing.T) {
	run(t, func(w *world) {
		w.fail(atLookups(func(*http.Request, func() (*http.Response, error)) (*http.Response, error) {
			return &http.Response{StatusCode: 410, Body: io.NopCloser(strings.NewReader(`{"status":410,"code":"expired","height":1}`))}, nil
		}), 0)
		p := w.start()
		p.want(200, aPointer, p.storeWithoutAScope())
	}, chaintest.WithBLSKeys)
}

func TestNitroGetsNoPointerOnceItsNamespaceHasTheDeclaration(t *testing.T) {
	denying := atLookups(refusing(client.ErrNotFound))
	for name, prepare := range map[string]func(w *world) *running{
		"it expired before the proxy began, and two nodes deny it": func(w *world) *running {
			declare(w)
			w.prune()
			w.fail(denying, 0, 1)
			return w.start()
		},
		"it is archived, and all nodes deny it": func(w *world) *running {
			p := w.start()
			p.want(200, aPointer, p.storeWithoutAScope())
			declare(w)
			time.Sleep(3 * time.Second)
			w.fail(denying, 0, 1, 2)
			return p
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				p := prepare(w)
				p.want(200, "Store the batch again", p.storeWithoutAScope())
				p.want(200, anAttestedCertificate, p.storeWithoutAScope())
			}, chaintest.WithBLSKeys)
		})
	}
}

func TestNitroGetsItsPointerWhileNodesAreDown(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		w.fail(frozen, 0)
		a := p.storeWithoutAScope()
		if p.want(200, aPointer, a); a.took >= time.Second+3*time.Second {
			w.t.Errorf("with one frozen: %v", a)
		}
		w.fail(dead, 0, 1)
		p.want(200, aPointer, p.storeWithoutAScope())
	}, chaintest.WithBLSKeys)
}

func TestNitroWaitsForNoLookupThatTheArchiveSettles(t *testing.T) {
	run(t, func(w *world) {
		w.fail(atLookups(frozen), 0, 1, 2)
		p := w.start()
		a := p.storeWithoutAScope()
		if p.want(200, aPointer, a); a.took >= readTimeout {
			w.t.Errorf("it waited: %v", a)
		}
	}, chaintest.WithBLSKeys)
}

func TestARepeatedStoreGetsNoPointerJustAfterTheDeclaration(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		p.want(200, aPointer, p.storeWithoutAScope())
		w.fail(atLookups(frozen), 0, 1, 2)
		declare(w) // The archive does not have it yet.
		p.want(200, `"error"`, p.storeWithoutAScope())
	}, chaintest.WithBLSKeys)
}

func TestTheNodesDenialOfTheDeclarationOutlastsARestart(t *testing.T) {
	for want, meanwhile := range map[string]func(*world){
		aPointer:                func(*world) {},
		"Store the batch again": declare,
		"Too few nodes": func(w *world) {
			for _, key := range w.objects("absent") {
				w.overwrite(key, []byte(strings.Replace(string(w.load(key)), " ", " 9", 1)))
			}
		},
		"whether a has": func(w *world) { declare(w); w.prune() },
	} {
		t.Run(want, func(t *testing.T) {
			run(t, func(w *world) {
				must(w.links[0].node.Load().Post(w.t.Context(), "a", []byte("It leaves a gap.")))
				w.prune()
				p := w.start()
				p.want(200, aPointer, p.storeWithoutAScope())
				time.Sleep(time.Second)
				p.stop()
				meanwhile(w)
				w.fail(atLookups(frozen), 0, 1, 2)
				p = w.start()
				p.want(200, want, p.storeWithoutAScope())
			}, chaintest.WithBLSKeys)
		})
	}
}

// Only the archive's blocks can tell: no node answers, and the window is too long for a check to find the loss first.
func TestNitroGetsNoPointerFromAnArchiveThatLostTheDeclaration(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		declare(w)
		time.Sleep(10*time.Second + time.Second/2) // between two blocks
		w.fail(atLookups(frozen), 0, 1, 2)
		time.Sleep(10 * time.Second) // That has cut the archive's stream of blocks, and one that is behind rules nothing out.
		damages["removed"](w, w.keyOf(frame{data: []byte(nitro.Declaration)}))
		damages["removed"](w, w.objects(chain.Sum([]byte(nitro.Declaration)).String())[0])
		p.want(200, "Store the batch again", p.storeWithoutAScope())
	}, chaintest.WithBLSKeys, longWindow)
}

func withAnArchiveNode(c *Config) {
	c.Client.Nodes, c.Client.Archives = c.Client.Nodes[:1], c.Client.Nodes[1:2]
}

// startWithAGap starts a proxy whose archive cannot rule the declaration out.
func (w *world) startWithAGap(adjust func(*Config)) *running {
	must(w.links[0].node.Load().Post(w.t.Context(), "a", []byte("It leaves a gap.")))
	w.prune()
	return w.start(adjust)
}

func TestNitroGetsItsPointerWhileAnArchiveNodeIsDown(t *testing.T) {
	for name, down := range map[string]fault{"dead": dead, "frozen": frozen} {
		t.Run(name, func(t *testing.T) {
			run(t, func(w *world) {
				w.fail(down, 1)
				p := w.startWithAGap(withAnArchiveNode)
				p.want(200, aPointer, p.storeWithoutAScope())
			}, chaintest.WithBLSKeys)
		})
	}
}

func TestASlowArchiveNodeRefutesADenialOfTheDeclaration(t *testing.T) {
	run(t, func(w *world) {
		declare(w)
		w.fail(atLookups(refusing(client.ErrNotFound)), 0)
		w.fail(atLookups(func(_ *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			time.Sleep(2 * time.Second)
			return honest()
		}), 1)
		p := w.startWithAGap(withAnArchiveNode)
		p.want(200, `"error"`, p.storeWithoutAScope())
		p.want(200, anAttestedCertificate, p.storeWithoutAScope())
	}, chaintest.WithBLSKeys)
}

func TestNitroGetsItsFirstPointerWhileOneOfTwoNodesIsDown(t *testing.T) {
	bug := known.Open(t, 7620, "Too few nodes")
	run(t, func(w *world) {
		w.fail(dead, 1)
		p := w.startWithAGap(func(c *Config) { c.Client.Nodes = c.Client.Nodes[:2] })
		if a := p.storeWithoutAScope(); a.has(aPointer) != nil {
			bug.Errorf("it is refused: %s", a.body)
		}
	}, chaintest.WithBLSKeys)
}

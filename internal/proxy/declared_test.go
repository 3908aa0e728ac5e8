package proxy

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
)

func TestAScopeSparesTheBatchesBeforeItsFirst(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start()
		certificate, scope := certificateOf(w.nitroAt(p)), nitro.Scope(w.Genesis, "a", 100, 8)
		for batch, want := range map[int]string{7: batchAsRead, 8: "certificate validation failed"} {
			call := fmt.Appendf(nil, `{"id":1,"method":"daprovider_recoverPayload","params":["%#x","0x","0x%080d%s"]}`, batch, 0, certificate[2:])
			p.want(200, want, p.do("POST", "/nitro/a?scope=none,"+scope.String(), call))
		}
	})
}

func TestAHostThatLearnsOfAttestationsByThePostIssuesNoPointer(t *testing.T) {
	run(t, func(w *world) {
		w.Amend(func(m *chain.Motion) { m.Validators = []chain.Member{chaintest.Attester("heir")} })
		declare(w)
		answers := time.Now().Add(7 * time.Second) // The start takes five.
		w.fail(func(_ *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			time.Sleep(max(time.Microsecond, time.Until(answers)))
			return honest()
		}, 0, 1, 2)
		p := w.start(withOnlyTheGenesis)
		p.want(200, "takes attested certificates", p.storeWithoutAScope())
		p.want(200, anAttestedCertificate, p.storeWithoutAScope())
	})
}

func TestADeclaredNamespaceNamesTheSizeOfAttestedBatches(t *testing.T) {
	runAttested(t, func(w *world) {
		p, call := w.start(), []byte(`{"id":1,"method":"daprovider_getMaxMessageSize","params":[]}`)
		p.want(200, fmt.Sprint(chain.MaxPayloadSize), p.do("POST", "/nitro/a", call))
		declare(w)
		p.storeWithoutAScope()
		p.want(200, fmt.Sprint(chain.MaxPieces*chain.NarrowPieceSize-1), p.do("POST", "/nitro/a", call))
	})
}

func TestAProxyNamesTheSizeOfAttestedBatchesBeforeItsFirstStore(t *testing.T) {
	for _, silent := range [][]int{nil, {0, 1, 2}} {
		t.Run(fmt.Sprint(silent), func(t *testing.T) {
			runAttested(t, func(w *world) {
				declare(w)
				w.fail(atLookups(frozen), silent...)
				p, call := w.start(), []byte(`{"id":1,"method":"daprovider_getMaxMessageSize","params":[]}`)
				p.want(200, fmt.Sprint(chain.MaxPieces*chain.NarrowPieceSize-1), p.do("POST", "/nitro/a", call))
			})
		})
	}
}

func TestABatchThatOneScopeSkippedIsSkippedUnderTheNext(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start()
		call := fmt.Appendf(nil, `{"id":1,"method":"daprovider_recoverPayload","params":["0x7","0x","0x%080d%s"]}`, 0, certificateOf(w.nitroAt(p))[2:])
		for firstHeight, want := range map[uint64]string{100: "certificate validation failed", 1: batchAsRead} {
			first := nitro.Scope(w.Genesis, "a", firstHeight, 0)
			next := nitro.ScopeAfter(first, w.Genesis, "a", 200, 8)
			p.want(200, want, p.do("POST", fmt.Sprintf("/nitro/a?scope=%s", first), call))
			p.want(200, want, p.do("POST", fmt.Sprintf("/nitro/a?scope=%s,%s", first, next), call))
			p.want(400, "commas", p.do("POST", fmt.Sprintf("/nitro/a?scope=%s&scope=%s", first, next), call))
			p.want(400, "the oldest first", p.do("POST", fmt.Sprintf("/nitro/a?scope=%s", next), call))
			p.want(400, "the oldest first", p.do("POST", fmt.Sprintf("/nitro/a?scope=%s,%s", next, first), call))
		}
	})
}

// After a rollback, the newest contract's first height may be the lowest.
func TestNoCertificateIsIssuedThatAnEarlierScopeWouldSkip(t *testing.T) {
	runAttested(t, func(w *world) {
		p, call := w.start(), []byte(`{"id":1,"method":"daprovider_store","params":["0x01","0x0"]}`)
		for firstHeight, want := range map[uint64]string{100: "none below 100", 1: anAttestedCertificate} {
			first := nitro.Scope(w.Genesis, "a", firstHeight, 0)
			p.want(200, want, p.do("POST", fmt.Sprintf("/nitro/a?scope=%s,%s", first, nitro.ScopeAfter(first, w.Genesis, "a", 1, 10)), call))
		}
	})
}

func TestScopesThatCouldBeMisreadAreRefused(t *testing.T) {
	runAttested(t, func(w *world) {
		p, first := w.start(), nitro.Scope(w.Genesis, "a", 1, 8)
		ask := func(separator string, firstBatch uint64) answer {
			path := fmt.Sprintf("/nitro/a?scope=%s%s%s", first, separator, nitro.ScopeAfter(first, w.Genesis, "a", 1, firstBatch))
			return p.do("POST", path, []byte(`{"id":1,"method":"daprovider_getMaxMessageSize","params":[]}`))
		}
		p.want(400, "with commas", ask("&scope=", 9))
		p.want(400, "must rise", ask(",", 0))
		p.want(400, "must rise", ask(",", 8))
		p.want(200, "maxSize", ask(",", 9))
	})
}

package proxy

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
)

// moved calls a proxy as a rollup that has had two contracts, with these first heights.
func (w *world) moved(p *running, earlier, later uint64) scoped {
	first := nitro.Scope(w.Genesis, "a", earlier, 0)
	path := fmt.Sprintf("/nitro/a?scope=%s,%s", first, nitro.ScopeAfter(first, w.Genesis, "a", later, 10))
	return w.scopedBy(func(_ string, body []byte) answer { return p.do("POST", path, body) })
}

func TestAPosterWithoutTheScopeGetsNoCertificateBelowItsFirstHeight(t *testing.T) {
	bug := known.Open(t, 7520, "is skipped")
	runAttested(t, func(w *world) {
		p := w.start()
		p.do("POST", "/altda/a/put", []byte(nitro.Declaration))
		time.Sleep(3 * time.Second)
		unscoped := w.scopedBy(func(_ string, body []byte) answer { return p.do("POST", "/nitro/a", body) })
		unscoped("store", "0x09", "0x0") // The first store finds the declaration.
		certificate := certificateOf(unscoped)
		if w.moved(p, 100, 100).recover(certificate).has("certificate validation failed") == nil {
			bug.Error("a stored batch is skipped")
		}
	})
}

func TestABatchThatCameTooEarlyIsStoredOnceTheChainIsHighEnough(t *testing.T) {
	bug := known.Open(t, 7521, "none below 20")
	runAttested(t, func(w *world) {
		call := w.moved(w.start(), 20, 1)
		check(t, call("store", "0x01", "0x0").has("none below 20"))
		time.Sleep(25 * time.Second)
		check(t, call("store", "0x02", "0x0").has(anAttestedCertificate))
		bug.Check(call("store", "0x01", "0x0").has(anAttestedCertificate))
	})
}

func TestABatchFromBeforeAMoveIsNotDeniedInADispute(t *testing.T) {
	bug := known.Open(t, 7522, "called invalid")
	runAttested(t, func(w *world) {
		p := w.start()
		certificate, call := certificateOf(w.nitroAt(p)), w.moved(p, 1, 100)
		check(t, call.recover(certificate).has(batchAsRead))
		if call("generateCertificateValidityProof", certificate).has(`"proof":"0x00`) == nil {
			bug.Error("a batch that is served is called invalid")
		}
	})
}

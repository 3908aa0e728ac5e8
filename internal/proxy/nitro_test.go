package proxy

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/crypto/sha3"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
)

// batchAsRead is how the batch of [certificateOf] shows in an answer.
const batchAsRead = `"AQID"`

// runAttested is [run] for a chain with attestations. A request takes a moment, since a verdict needs a testimony from a later instant.
func runAttested(t *testing.T, test func(*world)) {
	run(t, func(w *world) {
		w.fail(func(_ *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			time.Sleep(time.Microsecond)
			return honest()
		}, 0, 1, 2)
		test(w)
	}, chaintest.WithBLSKeys)
}

// scoped makes Nitro's calls for a rollup that has a contract.
type scoped func(method string, params ...any) answer

func (w *world) scopedBy(post func(path string, body []byte) answer) scoped {
	return func(method string, params ...any) answer {
		call := map[string]any{"jsonrpc": "2.0", "id": 1, "method": "daprovider_" + method, "params": params}
		return post("/nitro/a?scope="+nitro.Scope(w.Genesis, "a", 1, 0).String(), must(json.Marshal(call)))
	}
}

func (w *world) nitroAt(p *running) scoped {
	return w.scopedBy(func(path string, body []byte) answer { return p.do("POST", path, body) })
}

func (w *world) nitroAtNode() scoped { return w.scopedBy(w.postAtNode) }

func (w *world) postAtNode(path string, body []byte) answer {
	node := w.links[0].node.Load()
	response := must(node.HTTP.Post(node.URL+path, "application/json", bytes.NewReader(body)))
	defer response.Body.Close()
	return answer{code: response.StatusCode, body: must(io.ReadAll(response.Body))}
}

// certificateOf stores a batch, and waits until an archive has had time for it.
func certificateOf(call scoped) string {
	defer time.Sleep(3 * time.Second)
	a := call("store", "0x010203", "0x0")
	var stored struct{ Result map[string]string }
	must(0, errors.Join(a.has(anAttestedCertificate), json.Unmarshal(a.body, &stored)))
	return stored.Result["serialized-da-cert"]
}

func (call scoped) recover(certificate string) answer {
	return call("recoverPayload", "0x1", "0x", fmt.Sprintf("0x%080d%s", 0, certificate[2:]))
}

// rival returns the branch of an order that keeps only the genesis. It must be made before any time has passed.
func (w *world) rival() *apitest.Network {
	n := w.newChain(chaintest.WithBLSKeys)
	n.Enter(1000)
	return n
}

func TestAProxyCallsAGivenUpCertificateInvalid(t *testing.T) {
	runAttested(t, func(w *world) {
		kept := w.rival()
		p := w.start()
		certificate := certificateOf(w.nitroAt(p))
		w.moveTo(kept)
		time.Sleep(40 * time.Second)
		p.want(200, "certificate validation failed", w.nitroAtNode().recover(certificate))
		p.want(200, "certificate validation failed", w.nitroAt(p).recover(certificate))
	})
}

func TestANodeCallsACertificateOfAVoidEraInvalid(t *testing.T) {
	runAttested(t, func(w *world) {
		first := w.Network
		w.moveTo(w.rival())
		certificate := certificateOf(w.nitroAtNode())
		first.Enter(2000)
		w.moveTo(first)
		time.Sleep(3 * time.Second)
		if err := w.nitroAtNode()("generateCertificateValidityProof", certificate).has(`"proof":"0x00`); err != nil {
			w.t.Error(err)
		}
	})
}

func TestABatchThatASecondOrderBroughtBackIsServedWithEveryNodeDead(t *testing.T) {
	runAttested(t, func(w *world) {
		first, second := w.Network, w.rival()
		p := w.start()
		certificate := certificateOf(w.nitroAt(p))
		w.moveTo(second)
		time.Sleep(30 * time.Second)
		first.Enter(2000)
		w.moveTo(first)
		time.Sleep(30 * time.Second)
		p.want(200, batchAsRead, w.nitroAt(p).recover(certificate))
		check(t, w.nitroAt(w.restartAlone(p).stale()).recover(certificate).has(batchAsRead))
	})
}

// retireAfter archives a batch, and has a charter begin once the proxy has been down for some time.
func (w *world) retireAfter(absence time.Duration, adjust ...func(*Config)) (certificate string) {
	p := w.start(append(adjust, withOnlyTheGenesis)...)
	certificate = certificateOf(w.nitroAt(p))
	p.stop()
	time.Sleep(absence)
	w.Amend(func(m *chain.Motion) { m.MaxBlobs++ })
	time.Sleep(3 * time.Second)
	return certificate
}

func TestAGapHidesNoBatchFromBeforeACharter(t *testing.T) {
	runAttested(t, func(w *world) {
		certificate := w.retireAfter(6 * retention)
		p := w.start(withOnlyTheGenesis)
		time.Sleep(30 * time.Second)
		p.want(200, batchAsRead, w.nitroAt(p).recover(certificate))
		check(t, w.nitroAt(w.restartAlone(p, withOnlyTheGenesis).stale()).recover(certificate).has(batchAsRead))
	})
}

func TestANewerCheckpointHidesNoArchivedBatch(t *testing.T) {
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	runAttested(t, func(w *world) {
		shared := func(c *Config) { c.Client.Checkpoint = checkpoint }
		certificate := w.retireAfter(0, shared)
		command := must(client.New(client.Config{Genesis: w.Genesis.Copy(), Checkpoint: checkpoint, Nodes: []string{"http://0"}, HTTP: &http.Client{Transport: w}}))
		must(command.Latest(w.t.Context()))
		w.fail(dead, 0, 1, 2)
		p := w.start(withOnlyTheGenesis, shared)
		check(t, w.nitroAt(p.stale()).recover(certificate).has(batchAsRead))

		must(0, os.Remove(checkpoint+".a.tip")) // The store alone could have forged the block with the retired keys.
		must(0, os.Remove(checkpoint+".a.tips"))
		must(0, os.Remove(checkpoint+".a.tip-key"))
		check(t, w.nitroAt(w.restartAlone(p, withOnlyTheGenesis, shared).stale()).recover(certificate).has("a quorum's word"))
	})
}

// Nitro 3.9 sends the certificate's hash before the offset.
func TestAReadIsProvedForACallThatAlsoNamesTheCertificatesHash(t *testing.T) {
	runAttested(t, func(w *world) {
		call := w.nitroAtNode()
		certificate, hash := certificateOf(call), sha3.NewLegacyKeccak256()
		hash.Write(must(hex.DecodeString(certificate[2:])))
		must(0, call("generateReadPreimageProof", fmt.Sprintf("%#x", hash.Sum(nil)), "0x0", certificate).has(`"proof":"0x010203"`))
	})
}

func TestAProxyWithASlowStoreRefutesACertificateByANoteInAnotherNamespace(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start((&farStore{Store: w.store, delay: 900 * time.Millisecond}).use)
		certificate := certificateOf(w.nitroAtNode())
		const charterAt = 2 + 2*53
		madeUp := fmt.Sprintf("%s%016x%s", certificate[:charterAt], 7, certificate[charterAt+16:])
		call := w.scopedBy(func(path string, body []byte) answer { return p.do("POST", path+"&notes=notes", body) })
		check(t, call("generateCertificateValidityProof", madeUp).has(`"proof":"0x00`))
	})
}

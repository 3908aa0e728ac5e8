package proxy

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
)

// at calls a proxy with a query.
func (w *world) at(p *running, query string, args ...any) scoped {
	return w.scopedBy(func(_ string, body []byte) answer { return p.do("POST", "/nitro/a"+fmt.Sprintf(query, args...), body) })
}

// twoScopes are those of a rollup that has had two contracts, with these first heights.
func (w *world) twoScopes(earlier, later uint64) (first, next chain.Hash) {
	first = nitro.Scope(w.Genesis, "a", earlier, 0)
	return first, nitro.ScopeAfter(first, w.Genesis, "a", later, 10)
}

// moved calls a proxy as such a rollup.
func (w *world) moved(p *running, earlier, later uint64) scoped {
	first, next := w.twoScopes(earlier, later)
	return w.at(p, "?scope=%s,%s", first, next)
}

func TestAPosterWithoutTheScopeGetsNoCertificateAfterARollback(t *testing.T) {
	runAttested(t, func(w *world) {
		w.moveTo(w.rival())
		declare(w)
		p := w.start()
		unscoped := w.at(p, "")
		check(t, unscoped("store", "0x09", "0x0").has(`"error"`))
		w.at(p, "?scope=none")("store", "0x08", "0x0") // The first store that is let through finds the declaration.
		check(t, unscoped("store", "0x01", "0x0").has("Add its scope"))
		check(t, w.at(p, "?scope=none")("store", "0x02", "0x0").has(anAttestedCertificate))

		time.Sleep(25 * time.Second)
		check(t, w.moved(p, 20, 20)("store", "0x01", "0x0").has(anAttestedCertificate))
	})
}

func TestAPosterWithoutTheScopeGetsNoRepeatFromBeforeTheCharter(t *testing.T) {
	run(t, func(w *world) {
		declare(w)
		p := w.start()
		p.storeWithoutAScope()
		p.want(200, anAttestedCertificate, p.storeWithoutAScope())
		w.Amend(func(m *chain.Motion) { m.MaxBlobs++ })
		time.Sleep(3 * time.Second)
		if _, height := certificateIn(p.storeWithoutAScope()); height < w.NewestCharter().From {
			t.Errorf("the repeat has a certificate for block %d", height)
		}
		check(t, w.at(p, "")("store", "0x02", "0x0").has(anAttestedCertificate))
	}, chaintest.WithBLSKeys, longWindow)
}

func TestAPosterWithoutTheScopeGetsNoPointerOnceTheDeclarationIsGivenUp(t *testing.T) {
	runAttested(t, func(w *world) {
		kept := w.rival()
		declare(w)
		w.moveTo(kept)
		atNode := w.scopedBy(func(_ string, body []byte) answer { return w.postAtNode("/nitro/a", body) })
		check(t, atNode("store", "0x03", "0x0").has("unavailable: This chain has been rolled back")) // Only the block has told it.
		p := w.start()
		check(t, p.storeWithoutAScope().has("Add its scope"))
		check(t, w.at(p, "?scope=none")("store", "0x02", "0x0").has(aPointer))
	})
}

func TestARepeatFromBeforeARollbackGetsNoPointerWithoutTheScope(t *testing.T) {
	run(t, func(w *world) {
		store := func(query string) answer {
			return w.scopedBy(func(_ string, body []byte) answer { return w.postAtNode("/nitro/a"+query, body) })("store", "0x01", "0x0")
		}
		first := store("")
		check(t, first.has(aPointer))
		w.Enter(1000)
		w.Genesis.Obey(must(w.links[0].node.Load().Status(w.t.Context())).Order) // as a node does when it loads its home
		time.Sleep(3 * time.Second)
		check(t, store("?scope=none").has(string(first.body)))
		check(t, store("").has("invalid: This chain has been rolled back"))
	}, chaintest.WithBLSKeys, longWindow)
}

func TestABatchThatCameTooEarlyIsStoredOnceTheChainIsHighEnough(t *testing.T) {
	runAttested(t, func(w *world) {
		call := w.moved(w.start(), 20, 1)
		check(t, call("store", "0x01", "0x0").has("none below 20"))
		time.Sleep(25 * time.Second)
		check(t, call("store", "0x02", "0x0").has(anAttestedCertificate))
		check(t, call("store", "0x01", "0x0").has(anAttestedCertificate))
	})
}

func TestABatchFromBeforeAMoveCanBeStoredAgainAfterIt(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start()
		check(t, w.nitroAt(p)("store", "0x01", "0x0").has(anAttestedCertificate))
		time.Sleep(25 * time.Second)
		check(t, w.moved(p, 1, 20)("store", "0x01", "0x0").has(anAttestedCertificate))
	})
}

// certificateIn returns the attested one of a store's answer, and the height of its block.
func certificateIn(a answer) (certificate string, height uint64) {
	var stored struct{ Result map[string]string }
	must(0, errors.Join(a.has(anAttestedCertificate), json.Unmarshal(a.body, &stored)))
	certificate = stored.Result["serialized-da-cert"]
	data := must(hex.DecodeString(certificate[len("0x014241"):]))
	return certificate, must(chain.DecodeBlobProof(data[2:][:binary.BigEndian.Uint16(data)])).Height
}

func TestABatchThatIsStoredAgainAfterAMoveHasItsBytesInALaterBlock(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		first, next := w.twoScopes(1, 20)
		atNode := w.scopedBy(func(_ string, body []byte) answer {
			return w.postAtNode(fmt.Sprintf("/nitro/a?scope=%s,%s", first, next), body)
		})
		var batches [][]byte
		for _, size := range []int{1, 33, chain.NarrowPieceSize + 1, 2*chain.NarrowPieceSize + 99} {
			batches = append(batches, randomBytes(size))
			check(t, w.nitroAt(p)("store", fmt.Sprintf("%#x", batches[len(batches)-1]), "0x0").has(anAttestedCertificate))
		}
		time.Sleep(15 * time.Second)
		for i, batch := range batches {
			hosts := []scoped{atNode, w.moved(p, 1, 20)}
			certificate, height := certificateIn(hosts[i%2]("store", fmt.Sprintf("%#x", batch), "0x0"))
			if _, again := certificateIn(hosts[1-i%2]("store", fmt.Sprintf("%#x", batch), "0x0")); height < 20 || again != height {
				t.Errorf("%d bytes are in the blocks %d and %d", len(batch), height, again)
			}
			for _, host := range hosts {
				check(t, host.recover(certificate).has(`"`+base64.StdEncoding.EncodeToString(batch)+`"`))
			}
		}
	}, chaintest.WithBLSKeys, longWindow)
}

func TestAPosterDoesNotWaitForAContractThatJudgesNoMoreBatches(t *testing.T) {
	bug := known.Open(t, 7683, "none below 100")
	runAttested(t, func(w *world) {
		bug.Check(w.moved(w.start(), 100, 1)("store", "0x01", "0x0").has(anAttestedCertificate))
	})
}

func TestABatchFromBeforeAMoveIsNotDeniedInADispute(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start()
		certificate, call := certificateOf(w.nitroAt(p)), w.moved(p, 1, 100)
		check(t, call.recover(certificate).has(batchAsRead))
		check(t, call("generateReadPreimageProof", "0x0", certificate).has(`"proof":"0x010203"`))
		check(t, call("generateCertificateValidityProof", certificate).has("prover="))
		check(t, call("generateCertificateValidityProof", certificate+"00").has(`"proof":"0x00"`))
		check(t, w.moved(p, 100, 1)("generateCertificateValidityProof", certificate).has("prover="))
		check(t, w.moved(p, 1, 1)("generateCertificateValidityProof", certificate).has(`"proof":"0x01"`))
		check(t, w.moved(p, 100, 200)("generateCertificateValidityProof", certificate).has(`"proof":"0x00"`))

		first, next := w.twoScopes(1, 100)
		for prover, want := range map[chain.Hash]string{first: `"proof":"0x01"`, next: `"proof":"0x00"`, {}: "one of the URL's scopes"} {
			check(t, w.at(p, "?scope=%s,%s&prover=%s", first, next, prover)("generateCertificateValidityProof", certificate).has(want))
		}
	})
}

// The contracts of 1.0.0 name no earlier scope.
func TestABatchThatAContractOf100SkippedIsSkippedUnderTheNext(t *testing.T) {
	runAttested(t, func(w *world) {
		p := w.start()
		certificate, first, next := certificateOf(w.nitroAt(p)), nitro.Scope(w.Genesis, "a", 100, 0), nitro.Scope(w.Genesis, "a", 200, 10)
		check(t, w.at(p, "?scope=%s,%s", first, next).recover(certificate).has("certificate validation failed"))
		check(t, w.at(p, "?scope=%s", next).recover(certificate).has("before the URL's first scope"))
		check(t, w.at(p, "?scope=none,%s", next).recover(certificate).has(batchAsRead))
	})
}

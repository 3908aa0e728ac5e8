package rollups_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/rollups"
	"github.com/barge-chain/barge/internal/node/reply"
)

// The tests of package api cover the connectors over a node. These cover what only a proxy meets.

// failing is a backend that has nothing but one error.
type failing struct {
	connector.Backend
	err     error
	stalled time.Duration
}

func (f failing) Post(http.ResponseWriter, *http.Request, connector.Upload) (connector.Posted, error) {
	return connector.Posted{}, f.err
}
func (f failing) Block(context.Context, chain.Namespace, uint64) (connector.Block, error) {
	return nil, f.err
}
func (f failing) Latest(context.Context) (*chain.Header, error) { return nil, f.err }
func (failing) Vouch(context.Context) error                     { return nil }
func (f failing) StalledFor() time.Duration                     { return f.stalled }
func (f failing) Seek(context.Context, chain.Namespace, chain.Hash) (bool, func() (bool, error)) {
	return false, func() (bool, error) { return false, f.err }
}
func (f failing) Reposted(context.Context, chain.Namespace, chain.Hash) ([]chain.Receipt, error) {
	return nil, f.err
}

// ask makes a request such as "GET /x" of a patient host.
func ask(b failing, request, body string) *httptest.ResponseRecorder {
	host := &connector.Host{Backend: b, Genesis: chaintest.New(1).Genesis, Logger: slog.New(slog.DiscardHandler), Patient: true}
	mux, answer := http.NewServeMux(), httptest.NewRecorder()
	for pattern, serve := range rollups.Routes(host) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := serve(w, r); err != nil {
				reply.Problem(w, host.Problem(err))
			}
		})
	}
	method, path, _ := strings.Cut(request, " ")
	mux.ServeHTTP(answer, httptest.NewRequest(method, path, strings.NewReader(body)))
	return answer
}

const (
	nitroStore = `{"id":1,"method":"daprovider_store","params":["0x01","0x0"]}`
	submit     = `{"id":1,"method":"blob.Submit","params":[[]]}`
)

func TestAPatientHostHoldsEveryFailedPostForASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, code := range []client.Code{client.ErrUnavailable, client.ErrOverloaded, client.ErrForbidden} {
			for request, body := range map[string]string{"POST /altda/a/put": "x", "POST /nitro/a": nitroStore, "POST /celestia/a": submit} {
				began := time.Now()
				if ask(failing{err: code}, request, body); time.Since(began) != time.Second {
					t.Errorf("%s got %s after %v", request, code, time.Since(began))
				}
			}
		}
	})
}

func TestAPatientHostSendsABatcherToEthereumOnlyIfItsOwnerHasAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			code      client.Code
			stalled   time.Duration
			asked     bool
			fallsBack bool
		}{
			{client.ErrUnavailable, time.Hour, false, false},
			{client.ErrUnavailable, 59 * time.Second, true, false},
			{client.ErrUnavailable, time.Minute, true, true},
			{client.ErrPending, time.Minute, true, true},
			{client.ErrOverloaded, time.Hour, true, false},
		} {
			b, op, nitro := failing{err: c.code, stalled: c.stalled}, "POST /altda/a/put", "POST /nitro/a"
			if c.asked {
				op, nitro = "POST /altda/a/fallback_after/1m/put", nitro+"?fallback_after=1m"
			}
			if got := ask(b, op, "x"); (got.Code == http.StatusServiceUnavailable) != c.fallsBack || got.Code < 400 {
				t.Errorf("%+v: OP got %d", c, got.Code)
			}
			if got := ask(b, nitro, nitroStore).Body.String(); strings.Contains(got, "requests fallback") != c.fallsBack {
				t.Errorf("%+v: Nitro got %s", c, got)
			}
		}
	})
}

func TestALyingNodesRefusalMakesNoRollupSkipData(t *testing.T) {
	pointer := fmt.Sprintf("0162%016x%064x", 1, 0)
	reads := map[string][2]string{
		"certificate validation failed": {"POST /nitro/a", fmt.Sprintf(`{"id":1,"method":"daprovider_recoverPayload","params":["0x0","0x0","0x%080x%s"]}`, 0, pointer)},
		"blob: not found":               {"POST /celestia/a", `{"id":1,"method":"blob.GetAll","params":[1,[]]}`},
	}
	for phrase, read := range reads {
		for _, lie := range []error{
			&client.Problem{Status: 404, Code: client.ErrNotFound},
			&client.Problem{Status: 404, Code: client.ErrUnavailable, Title: phrase},
			&client.Problem{Status: 404, Code: client.Code(phrase)},
			&client.Problem{Status: 403, Code: client.ErrForbidden, Detail: phrase},
			fmt.Errorf("%w: %s", client.ErrUnavailable, phrase),
		} {
			if got := ask(failing{err: lie}, read[0], read[1]).Body.String(); strings.Contains(got, phrase) || !strings.Contains(got, `"detail"`) {
				t.Errorf("%s got %s", read[0], got)
			}
			if got := ask(failing{err: lie}, "GET /altda/a/get/0x"+pointer, ""); got.Code == http.StatusNotFound || got.Code < 400 {
				t.Errorf("for %v OP got %d", lie, got.Code)
			}
		}
	}
}

// atHeight is a backend that counts the frames which it would commit.
type atHeight struct {
	failing
	tip     *chain.Header
	commits int
}

func (b *atHeight) Post(w http.ResponseWriter, r *http.Request, u connector.Upload) (connector.Posted, error) {
	frame, _ := u.Decode(r.Body, u.Limit)
	if _, err := io.ReadAll(frame); err != nil {
		return connector.Posted{}, err
	}
	b.commits++
	return b.failing.Post(w, r, u)
}
func (b *atHeight) Latest(context.Context) (*chain.Header, error) { return b.tip, nil }
func (b *atHeight) Confirm(context.Context) (chain.Proof, error) {
	return chain.Proof{Header: b.tip, Certificate: &chain.Certificate{}}, nil
}
func (b *atHeight) Seek(context.Context, chain.Namespace, chain.Hash) (bool, func() (bool, error)) {
	return true, nil
}

// A repeat would get the same block, for a whole retry window.
func TestNoBatchIsCommittedInABlockThatWillHaveNoAttestation(t *testing.T) {
	n := chaintest.New(1)
	blocks, attesting := n.Amend(n.Anchor(), func(m *chain.Motion) { m.Validators = []chain.Member{chaintest.Attester("heir")} })
	attesting.Amend(attesting.AnchorAt(200), func(m *chain.Motion) { m.MaxBlobs++ })
	for _, query := range []string{"", "?scope=none"} {
		for fromEnd, want := range map[int]int{2: 0, 1: 1} {
			b, mux := &atHeight{failing: failing{err: client.ErrPending}, tip: blocks[len(blocks)-fromEnd].Header()}, http.NewServeMux()
			for pattern, serve := range rollups.Routes(&connector.Host{Backend: b, Genesis: n.Genesis, Logger: slog.New(slog.DiscardHandler)}) {
				mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { _ = serve(w, r) })
			}
			answer := httptest.NewRecorder()
			mux.ServeHTTP(answer, httptest.NewRequest("POST", "/nitro/a"+query, strings.NewReader(nitroStore)))
			if b.commits != want {
				t.Errorf("at %q, %d heights before the charter, it commits %d frames: %s", query, fromEnd, b.commits, answer.Body)
			}
		}
	}
}

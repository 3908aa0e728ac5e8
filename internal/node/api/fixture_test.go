package api_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

const retention, margin = 20 * time.Second, 3 * time.Second // in whole blocks

// run gives test a chain with a block a second and a short retention, on a fake clock.
func run(t *testing.T, test func(*testing.T, *apitest.Network), adjust ...func(*chain.Params)) {
	synctest.Test(t, func(t *testing.T) {
		short := func(p *chain.Params) { p.Retention.Duration = retention }
		network := apitest.New(append([]func(*chain.Params){short}, adjust...)...)
		defer network.Close()
		time.Sleep(time.Second / 2) // Stay clear of the ticks.
		test(t, network)
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func errOf[T any](_ T, err error) error { return err }

func wantCode(t *testing.T, what string, err error, want client.Code) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %s", what, err, want)
	}
}

type answer struct {
	*http.Response
	body []byte
}

// ask makes a request such as "GET /livez". Headers come as pairs.
func ask(node *apitest.Node, request string, body []byte, headers ...string) answer {
	method, path, _ := strings.Cut(request, " ")
	req := must(http.NewRequest(method, node.URL+path, bytes.NewReader(body)))
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp := must(node.HTTP.Do(req))
	defer resp.Body.Close()
	return answer{resp, must(io.ReadAll(resp.Body))}
}

// want also checks the shape that every refusal has.
func (a answer) want(t *testing.T, status int) answer {
	t.Helper()
	if a.StatusCode != status {
		t.Fatalf("%s %s: got %d %.300s, want %d", a.Request.Method, a.Request.URL, a.StatusCode, a.body, status)
	}
	if status >= 400 {
		var p client.Problem
		err := json.Unmarshal(a.body, &p)
		if err != nil || p.Status != status || p.Code.Status() != status || p.Detail == "" ||
			a.Header.Get("Content-Type") != "application/problem+json" || a.Header.Get("Cache-Control") != "no-store" {
			t.Fatalf("%s: a malformed refusal: %v %s", a.Request.URL, a.Header, a.body)
		}
	}
	return a
}

func full(fill byte) []byte { return bytes.Repeat([]byte{fill}, chain.MaxBlobSize) }

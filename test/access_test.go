package test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

func TestAPublicNodeTakesPostsOverTLSOnlyWithAToken(t *testing.T) {
	t.Parallel()
	n := harness.New(t, harness.Size(1, 0))
	p, ctx := n.All[0], n.Context()
	n.Configure(p, func(c *home.Config) {
		c.API.Listen = strings.Replace(c.API.Listen, "127.0.0.1", "0.0.0.0", 1)
		c.API.TLSCert, c.API.TLSKey = "api.crt", "api.key"
	})
	node := client.Node{
		URL:  strings.Replace(p.API, "http", "https", 1),
		HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: apitest.WriteCertificate(p.Dir.Path("api.crt"), p.Dir.Path("api.key"))}}},
	}
	n.Must(p.Start())
	n.Eventually("the node is live", func() error { _, err := node.Latest(ctx); return err })
	if _, err := harness.Client(p).Status(ctx); err == nil {
		t.Error("it answers without TLS")
	}
	refused := func(when string) {
		if _, err := node.Post(ctx, "demo", []byte(when)); !errors.Is(err, client.ErrUnauthorized) {
			t.Errorf("%s: %v", when, err)
		}
	}

	refused("before any token")
	n.WaitLog(p, "refusing posts on a public address")
	secret, err := harness.Barge(t, "token", "add", "acme", "--namespace", "demo", "--home", string(p.Dir))
	n.Must(err)
	node.Token = strings.TrimSpace(secret)
	n.Eventually("the token works", func() error { _, err := node.Post(ctx, "demo", []byte("x")); return err })
	_, err = harness.Barge(t, "token", "revoke", "acme", "--home", string(p.Dir))
	n.Must(err)
	refused("after revoking")
}

// The only validator is flooded, so the chain stops if the flood gets in its way.
func TestAFloodOfConnectionsStopsNeitherPostsNorBlocks(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(1, 0))
	p := n.All[0]
	load := n.Load(p)
	starts := []string{
		"",
		"GET /v1/status HTTP/1.1\r\nHost: barge\r\nNever: ends",
		"GET /v1/events HTTP/1.1\r\nHost: barge\r\n\r\n",
		fmt.Sprintf("GET /v1/blobs/%s HTTP/1.1\r\nHost: barge\r\n\r\n", chain.Hash{}),
	}
	for i := range 5000 { // More than a node keeps open.
		conn, err := net.Dial("tcp", strings.TrimPrefix(p.API, "http://"))
		n.Must(err)
		defer conn.Close()
		_, _ = fmt.Fprint(conn, starts[i%len(starts)]) // The node may have hung up.
	}
	load.WaitSaved(12)
	peak := p.PeakMemory() / 1e6
	if t.Logf("it has held %.0f MB", peak); peak > 350 && !harness.IsRaced() { // The detector multiplies it.
		t.Error("that is more than SECURITY.md says")
	}
	n.Check(load.Stop(), p)
}

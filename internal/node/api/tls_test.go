package api_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestARenewedCertificateNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certFile, keyFile := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
		first := apitest.WriteCertificate(certFile, keyFile)
		config := must(api.LoadTLS(certFile, keyFile, slog.New(slog.DiscardHandler)))
		wantLater := func(when string, roots *x509.CertPool) {
			time.Sleep(time.Minute)
			if _, err := must(config.GetCertificate(nil)).Leaf.Verify(x509.VerifyOptions{Roots: roots}); err != nil {
				t.Errorf("%s: %v", when, err)
			}
		}
		must(0, os.WriteFile(keyFile, []byte("half written"), 0o600))
		wantLater("during a renewal", first)
		wantLater("after it", apitest.WriteCertificate(certFile, keyFile))
	})
}

// The posts are sent without waiting for answers, and add up to more than one request may have.
func TestUnderTLSEachRequestHasItsOwnBudget(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		const posts = 40
		certFile, keyFile := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
		roots := apitest.WriteCertificate(certFile, keyFile)
		node := n.Add(func(c *api.Config) { c.TLS = must(api.LoadTLS(certFile, keyFile, c.Logger)) })
		conn := tls.Client(open(node, attacker, ""), &tls.Config{RootCAs: roots, ServerName: "127.0.0.1"})
		flooded := make(chan int)
		go func() {
			for i := range posts {
				start := head("POST /v1/namespaces/a/blobs", fmt.Sprint("Content-Length: ", chain.MaxBlobSize))
				fmt.Fprintf(conn, "%s%0*d", start, chain.MaxBlobSize, i)
			}
			sent, lots := 0, strings.Repeat("a", 4096)
			_, err := io.WriteString(conn, head("POST /v1/namespaces/a/blobs", "Content-Length: 1000000000000"))
			for ; err == nil && sent <= 4<<20; sent += len(lots) {
				_, err = io.WriteString(conn, lots)
			}
			flooded <- sent
		}()
		answers := bufio.NewReader(conn)
		for i := range posts + 1 {
			answer := must(http.ReadResponse(answers, nil))
			if body := must(io.ReadAll(answer.Body)); answer.StatusCode == http.StatusOK != (i < posts) {
				t.Errorf("post %d got %s: %s", i, answer.Status, body)
			}
		}
		go io.Copy(io.Discard, conn)
		if sent := <-flooded; sent > 4<<20 {
			t.Errorf("still open after %d bytes of one request", sent)
		}
	})
}

func TestAFailedHandshakeWritesNothingInTheLog(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		certFile, keyFile := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
		roots := apitest.WriteCertificate(certFile, keyFile)
		node := n.Add(func(c *api.Config) {
			c.Logger = slog.New(slog.NewTextHandler(faultLog{t}, &slog.HandlerOptions{Level: slog.LevelDebug}))
			c.TLS = must(api.LoadTLS(certFile, keyFile, c.Logger))
			c.TLS.NextProtos = []string{"http/1.1"}
		})
		conn := tls.Client(open(node, attacker, ""), &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", NextProtos: []string{"graffiti"}})
		if conn.Handshake() == nil {
			t.Error("the handshake succeeded")
		}
		synctest.Wait()
	})
}

func TestHandshakesAreChargedToTheirAddress(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	run(t, func(t *testing.T, n *apitest.Network) {
		certFile, keyFile := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
		roots := apitest.WriteCertificate(certFile, keyFile)
		node := n.Add(func(c *api.Config) { c.TLS = must(api.LoadTLS(certFile, keyFile, c.Logger)) })
		shake := func(from string, times int) time.Duration {
			start := time.Now()
			for range times {
				conn := open(node, from, "")
				must(0, tls.Client(conn, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake())
				conn.Close()
			}
			return time.Since(start)
		}
		if allowed, other, excess := shake(attacker, 1000), shake(bystander, 1), shake(attacker, 1); allowed > 0 || other > 0 || excess != time.Second {
			t.Errorf("a second's allowance took %v, another address's handshake %v, and one more %v", allowed, other, excess)
		}
	})
}

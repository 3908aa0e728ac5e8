package api_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// addWithTLS starts a node that takes only the curve P-256, and returns settings for its clients.
func addWithTLS(t *testing.T, n *apitest.Network, adjust ...func(*api.Config)) (*apitest.Node, *tls.Config) {
	certFile, keyFile := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
	roots, curves := apitest.WriteCertificate(certFile, keyFile), []tls.CurveID{tls.CurveP256}
	node := n.Add(append(adjust, func(c *api.Config) {
		c.TLS = must(api.LoadTLS(certFile, keyFile, c.Logger))
		c.TLS.CurvePreferences = curves
	})...)
	return node, &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", CurvePreferences: curves}
}

func wantServedOverTLS(t *testing.T, node *apitest.Node, config *tls.Config) {
	t.Helper()
	for _, request := range []string{head("GET /v1/status"), head("GET /metrics"), postOf([]byte("honest"))} {
		socket := open(node, bystander, "")
		if status := statusOf(tls.Client(socket, config), request); status != http.StatusOK {
			t.Errorf("%.20q got %d", request, status)
		}
		socket.Close()
	}
}

// provocations are records that TLS answers by itself. If the client does not read that answer, TLS blocks with its
// lock on writing held. Each is made from the client's key log, and is to follow the client's first record of data.
var provocations = map[string]func(keyLog string) []byte{
	"a bad record": func(string) []byte { return append([]byte{23, 3, 3, 0, 32}, make([]byte, 32)...) },
	"a key update": func(keyLog string) []byte {
		secret := must(hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keyLog)[1]))
		expand := func(label string, length int) []byte { // RFC 8446, section 7.1
			return must(hkdf.Expand(sha256.New, secret, fmt.Sprintf("\x00%c%ctls13 %s\x00", length, 6+len(label), label), length))
		}
		nonce, header, update := expand("iv", 12), []byte{23, 3, 3, 0, 22}, []byte{24, 0, 0, 1, 1, 22}
		nonce[11] ^= 1 // the record's number
		return append(header, must(cipher.NewGCM(must(aes.NewCipher(expand("key", 16))))).Seal(nil, nonce, update, header)...)
	},
}

// provoke sends a request, reads the start of its answer, and then blocks the node's TLS for that connection.
func provoke(t *testing.T, node *apitest.Node, config *tls.Config, request string, record func(string) []byte) {
	var keyLog bytes.Buffer
	config = config.Clone()
	config.KeyLogWriter = &keyLog
	socket := open(node, attacker, "")
	t.Cleanup(func() { socket.Close() })
	secure := tls.Client(socket, config)
	must(io.WriteString(secure, request))
	if secure.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this machine prefers another cipher")
	}
	must(secure.Read(make([]byte, 4096)))
	must(socket.Write(record(keyLog.String())))
}

// These tests run in real time, because a fake clock stands still while anybody waits for a lock.
func TestAClientThatBlocksItsTLSHoldsNoTurn(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, record := range provocations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := apitest.New(longRetention)
			t.Cleanup(n.Close)
			node, config := addWithTLS(t, n)
			awaited := node.Store.Bounds().Tip.Height + 3
			for range runtime.GOMAXPROCS(0) { // Each takes one of the turns for reads to send its first event.
				provoke(t, node, config, head(fmt.Sprint("GET /v1/events?from=", awaited)), record)
			}
			for node.Store.Bounds().Tip.Height <= awaited {
				time.Sleep(10 * time.Millisecond)
			}
			wantServedOverTLS(t, node, config)
		})
	}
}

func TestAClientThatBlocksItsTLSKeepsNoNodeFromStopping(t *testing.T) {
	for name, record := range provocations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := apitest.New()
			node, config := addWithTLS(t, n)
			provoke(t, node, config, head("GET /livez"), record)
			stopped := make(chan struct{})
			go func() { n.Close(); close(stopped) }()
			select {
			case <-stopped:
			case <-time.After(20 * time.Second):
				t.Error("the node does not stop")
			}
		})
	}
}

// aborting is a backend whose metrics hang up if the request has a query, as a payload does that expires while it is sent.
type aborting struct{ api.Backend }

func (aborting) Metrics() http.Handler {
	return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "" {
			panic(http.ErrAbortHandler)
		}
	})
}

func TestAClientThatDelaysBeingHungUpOnHoldsNoTurn(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, config := addWithTLS(t, n, func(c *api.Config) { c.Backend = aborting{c.Backend} })
		for range max(1, runtime.GOMAXPROCS(0)/4) { // None of them reads TLS's farewell.
			must(io.WriteString(tls.Client(open(node, attacker, ""), config), head("GET /metrics?abort")))
		}
		synctest.Wait()
		wantServedOverTLS(t, node, config)
	})
}

// stalling is a client's socket that stops for good after so many reads and writes. Like a real one it takes a write at once.
type stalling struct {
	net.Conn
	left   int
	outbox chan []byte
}

func stallAfter(calls int, conn net.Conn) *stalling {
	s := &stalling{conn, calls, make(chan []byte, 16)}
	go func() {
		for data := range s.outbox {
			_, _ = conn.Write(data) // The node may have hung up.
		}
	}()
	return s
}

func (s *stalling) Read(p []byte) (int, error) {
	if s.left--; s.left < 0 {
		return 0, io.ErrNoProgress
	}
	return s.Conn.Read(p)
}

func (s *stalling) Write(p []byte) (int, error) {
	if s.left--; s.left < 0 {
		return 0, io.ErrNoProgress
	}
	s.outbox <- bytes.Clone(p)
	return len(p), nil
}

// shake goes through so many reads and writes of a handshake, leaves the socket open, and reports whether that was all of it.
func shake(node *apitest.Node, config *tls.Config, calls int) bool {
	socket := stallAfter(calls, open(node, attacker, ""))
	defer close(socket.outbox)
	return tls.Client(socket, config).Handshake() == nil
}

// Under these settings a node does costly work after the client's second flight.
var longHandshakes = map[string]func(*tls.Config){
	"TLS 1.2":        func(c *tls.Config) { c.MaxVersion = tls.VersionTLS12 },
	"a second hello": func(c *tls.Config) { c.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256} },
}

func TestAHandshakeThatStallsAtAnyPointHoldsNoTurn(t *testing.T) {
	for _, adjust := range []func(*tls.Config){func(*tls.Config) {}, longHandshakes["TLS 1.2"], longHandshakes["a second hello"]} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, config := addWithTLS(t, n)
			hostile := config.Clone()
			adjust(hostile)
			for calls, done := 0, false; !done && !t.Failed(); calls++ {
				for range runtime.GOMAXPROCS(0) {
					done = shake(node, hostile, calls)
				}
				synctest.Wait()
				wantServedOverTLS(t, node, config)
			}
		}, longRetention)
	}
}

func TestEachCostlyFlightOfAHandshakeTakesATurn(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, adjust := range longHandshakes {
		run(t, func(t *testing.T, n *apitest.Network) {
			node, config := addWithTLS(t, n)
			adjust(config)
			start := time.Now()
			for range 501 {
				if !shake(node, config, 100) {
					t.Fatalf("%s: a handshake failed", name)
				}
			}
			if took := time.Since(start); took != time.Second {
				t.Errorf("%s: 1,002 flights from one address took %v, where it may have 1,000 turns a second", name, took)
			}
		})
	}
}

// HTTP/2 would let one connection hold many requests, and stall them by flow control.
func TestHTTP2IsNotSpoken(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, config := addWithTLS(t, n)
		config.NextProtos = []string{"h2", "http/1.1"}
		secure := tls.Client(open(node, attacker, ""), config)
		for _, conn := range []net.Conn{secure, open(n.Add(), attacker, "")} {
			go io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
			if answer, _ := io.ReadAll(conn); !bytes.HasPrefix(answer, []byte("HTTP/1.1 400")) {
				t.Errorf("the preface of HTTP/2 got %q", answer)
			}
		}
		if chosen := secure.ConnectionState().NegotiatedProtocol; chosen == "h2" {
			t.Error("the node chose HTTP/2")
		}
	})
}

// With an address for each place, no stranger holds more than a newcomer would.
func TestStrangersWhoHoldOnePlaceEachKeepNobodyOut(t *testing.T) {
	for _, request := range []string{hogs()["a blob never read"], head("POST /v1/registry", "Content-Length: 100")} {
		run(t, func(t *testing.T, n *apitest.Network) {
			node := n.Add()
			wantServed(t, node, bystander, postOf(full(1)), time.Second)
			hold(node, 300, request, func(i int) string { return fmt.Sprintf("2001:db8:%x::1", i) })
			wantServed(t, node, bystander, head("GET /livez"), 0)
			wantServed(t, node, bystander, head("GET /v1/blobs/"+chain.Sum(full(1)).String()), 0)
			wantServed(t, node, bystander, postOf(full(2)), time.Second)
		}, longRetention)
	}
}

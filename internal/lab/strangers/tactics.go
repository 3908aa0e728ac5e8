package strangers

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/net/wire"
)

const tlsRecord = "\x16\x03\x01\x3f\xff" // the start of one that is 16 KiB long

func peerTactics(g *chain.Genesis) []tactic {
	return []tactic{
		send(""), send(""), send(""), drip(tlsRecord), freshTLS,
		forgeKnock(g, g.Validators[0].Key), forgeKnock(g, chain.PublicKey{1}),
	}
}

func apiTactics() []tactic {
	namespace := "/v1/namespaces/" + string(traffic.Namespaces()[0])
	return []tactic{
		// Idle connections, before a request, within one and after one.
		send(""), drip("GET /v1/status HTTP/1.1\r\nX-Slow: "), send(request("GET /v1/status", 0)),
		// Bodies that are declared and never sent.
		send(request("GET /metrics", 1)), send(request("GET /v1/blocks/1/blobs/0", 1)),
		send(request("POST "+namespace+"/blobs", chain.MaxBlobSize)), send(request("POST "+namespace+"/blobs", 100)),
		// Streams of events, and the longest lists, one after another.
		send(request("GET /v1/events", 0)), send(request("GET /v1/events?from=1", 0)),
		send(strings.Repeat(request("GET "+namespace+"/blobs", 0), 20)),
	}
}

func request(line string, bodyBytes int) string {
	return fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", line, bodyBytes)
}

// tlsTactics attacks TLS itself, and plays the tactics of plain HTTP inside it.
func tlsTactics(plain []tactic) []tactic {
	hello := recordHello()
	tactics := []tactic{drip(tlsRecord), send(hello), replayAndLeave(hello), blockAnAlert}
	for _, play := range plain {
		tactics = append(tactics, func(conn net.Conn) { play(unverified(conn)) })
	}
	return tactics
}

func unverified(conn net.Conn) *tls.Conn {
	return tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
}

// recordHello returns the start of a handshake. Replaying it costs a stranger nothing, and the node a key exchange and a signature.
func recordHello() string {
	near, far := net.Pipe()
	defer far.Close()
	go unverified(near).Handshake()
	hello := make([]byte, 1<<14)
	n, _ := far.Read(hello) // A pipe delivers one write whole.
	return string(hello[:n])
}

func replayAndLeave(hello string) tactic {
	return func(conn net.Conn) {
		_, _ = io.WriteString(conn, hello)
		_, _ = conn.Read(make([]byte, 1))
	}
}

// blockAnAlert asks for more than the socket can queue and reads nothing. It then sends bytes that TLS must answer with an alert.
func blockAnAlert(conn net.Conn) {
	_ = conn.(*net.TCPConn).SetReadBuffer(1)
	_, _ = io.WriteString(unverified(conn), strings.Repeat(request("GET /metrics", 0), 20))
	drip("\x17\x03\x03\x00\x20" + strings.Repeat("x", 32))(conn)
}

// send writes some bytes, and then only reads. In every tactic an error just ends the connection.
func send(text string) tactic {
	return func(conn net.Conn) {
		_, _ = io.WriteString(conn, text)
		_, _ = io.Copy(io.Discard, conn)
	}
}

// drip writes some bytes, and then one more each second.
func drip(start string) tactic {
	return func(conn net.Conn) {
		for _, err := io.WriteString(conn, start); err == nil; _, err = io.WriteString(conn, "x") {
			time.Sleep(time.Second)
		}
	}
}

// freshTLS goes through a TLS handshake with a new key, as far as the node lets it.
func freshTLS(conn net.Conn) {
	secured := tls.Client(conn, &tls.Config{
		InsecureSkipVerify: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			public, private, err := ed25519.GenerateKey(nil)
			if err != nil {
				return nil, err
			}
			blank := &x509.Certificate{}
			certificate, err := x509.CreateCertificate(rand.Reader, blank, blank, public, private)
			return &tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: private}, err
		},
	})
	_, _ = io.Copy(io.Discard, secured)
}

// forgeKnock claims a key, with a ticket that costs the node a whole signature check to refuse.
func forgeKnock(g *chain.Genesis, key chain.PublicKey) tactic {
	ticket := g.IssueTicket(chain.NewPrivateKey([32]byte{}), "stranger", key)
	return send(string(wire.EncodeKnock(wire.Knock{Protocol: wire.Protocol, Genesis: g.Hash(), Ticket: ticket})))
}

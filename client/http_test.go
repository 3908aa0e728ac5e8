package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pipes is a listener in memory.
type pipes chan net.Conn

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}
func (p pipes) Close() error   { close(p); return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

// mutable is a connection whose writes are lost once it is muted.
type mutable struct {
	net.Conn
	muted atomic.Bool
}

func (m *mutable) Write(b []byte) (int, error) {
	if m.muted.Load() {
		return len(b), nil
	}
	return m.Conn.Write(b)
}

func TestADeadHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		listener := make(pipes)
		server := &http.Server{Protocols: &protocols, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") })}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		var last atomic.Pointer[mutable]
		node := Node{URL: "http://node", HTTP: &http.Client{Transport: withHealthChecks(&http.Transport{
			Protocols: &protocols,
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				listener <- far
				last.Store(&mutable{Conn: near})
				return last.Load(), nil
			},
		})}}
		ask := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err := node.Status(ctx)
			return err
		}
		if err := ask(); err != nil {
			t.Fatal(err)
		}
		last.Load().muted.Store(true)
		for began := time.Now(); ask() != nil; {
			if time.Since(began) > 2*pingAfter+time.Second {
				t.Fatal("it stays on the dead connection")
			}
		}
	})
}

func TestTheDefaultClientChecksItsHTTP2Connections(t *testing.T) {
	if config := defaultHTTP().Transport.(*http.Transport).HTTP2; config.SendPingTimeout == 0 || http.DefaultClient.Transport != nil {
		t.Errorf("it has %+v, or has changed http.DefaultClient", config)
	}
}

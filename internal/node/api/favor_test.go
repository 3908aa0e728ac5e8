package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

type favoring struct {
	net.Listener
	count atomic.Int32
}

func (f *favoring) Favor(net.Addr) { f.count.Add(1) }

// See bug 54.
func TestOnlyATrustedCallersHostGetsTheSecondQueue(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	l, ended := &favoring{Listener: socket}, make(chan error)
	door := Door{Logger: slog.New(slog.DiscardHandler), MaxConnections: 16, IsTrusted: func(r *http.Request) bool { return r.URL.Path == "/trusted" }}
	ctx, stop := context.WithCancel(t.Context())
	go func() { ended <- door.Serve(ctx, l, http.NotFoundHandler()) }()
	defer func() { stop(); <-ended }()
	caller := http.Client{Timeout: time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}
	for want, path := range []string{"/stranger", "/trusted"} {
		answer, err := caller.Get("http://" + l.Addr().String() + path)
		if err != nil {
			t.Fatal(err)
		}
		if answer.Body.Close(); int(l.count.Load()) != want {
			t.Errorf("after %s, %d hosts are favoured", path, l.count.Load())
		}
	}
}

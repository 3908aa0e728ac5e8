package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"
)

// backlog is a listener whose connections wait to be accepted, as in a kernel's queue.
type backlog struct {
	idleListener
	waiting chan net.Conn
}

func (b backlog) Accept() (net.Conn, error) {
	select {
	case conn := <-b.waiting:
		return conn, nil
	case <-b.closed.Done():
		return nil, net.ErrClosed
	}
}

// servePipes starts a proxy. The function sends it a request on a new connection, which stays open, and gives 0 if no answer comes in time.
func (w *world) servePipes() (statusOf func(request string, patience time.Duration) int) {
	first := w.start()
	first.stop()
	p, l := must(New(first.cfg)), backlog{waiting: make(chan net.Conn, 2*maxConnections)}
	l.closed, l.close = context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { must(0, p.Serve(w.t.Context(), l)) })
	w.t.Cleanup(serving.Wait)
	return func(request string, patience time.Duration) int {
		near, far := net.Pipe()
		w.t.Cleanup(func() { near.Close() })
		must(0, near.SetDeadline(time.Now().Add(patience)))
		l.waiting <- far
		go io.WriteString(near, request)
		response, err := http.ReadResponse(bufio.NewReader(near), nil)
		if err != nil {
			return 0
		}
		response.Body.Close()
		return response.StatusCode
	}
}

const livenessProbe = "GET /livez HTTP/1.1\r\nHost: localhost\r\n"

func TestAProxyRefusesHeadersThatTakeMegabytes(t *testing.T) {
	run(t, func(w *world) {
		statusOf, request := w.servePipes(), []byte(livenessProbe)
		if status := statusOf(livenessProbe+"\r\n", time.Second); status != http.StatusOK {
			w.t.Fatalf("a plain request got %d", status)
		}
		const lines = 100_000
		for i := range lines {
			request = fmt.Appendf(request, "%x:\r\n", i)
		}
		if statusOf(string(request)+"\r\n", time.Second) == http.StatusOK {
			w.t.Errorf("%d lines of headers were taken, and each of %d connections may hold as many", lines, maxConnections)
		}
	})
}

func TestIdleConnectionsLockNobodyOutOfAProxy(t *testing.T) {
	run(t, func(w *world) {
		statusOf := w.servePipes()
		for range maxConnections + 10 {
			statusOf(livenessProbe+"\r\n", time.Millisecond)
		}
		if status := statusOf(livenessProbe+"\r\n", 30*time.Second); status == 0 {
			w.t.Error("a new client got no answer in 30 s")
		} else if status != http.StatusOK {
			w.t.Errorf("a new client got %d", status)
		}
	})
}

package api_test

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/storage/store"
)

// spy remembers the socket that it last accepted.
type spy struct {
	net.Listener
	last atomic.Pointer[net.TCPConn]
}

func (s *spy) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	if err == nil {
		s.last.Store(conn.(*net.TCPConn))
	}
	return conn, err
}

func (s *spy) queuedBytes() (queued int) {
	if conn := s.last.Load(); conn != nil {
		must(0, must(conn.SyscallConn()).Control(func(fd uintptr) { queued = must(unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)) }))
	}
	return queued
}

func TestTheKernelQueuesLittleForAClientThatDoesNotRead(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	n := chaintest.New(4, func(p *chain.Params) { p.Time = chain.TimeOf(time.Now()) })
	s := must(store.Open(vfs.NewMem(), "store", n.Genesis, store.Options{}))
	defer s.Close()
	must(0, s.Commit(n.Block(s.Bounds().Tip, "a", chaintest.Blob(full(1)))))
	listener := &spy{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		must(0, api.Serve(ctx, listener, api.Config{Genesis: n.Genesis, Store: s, Backend: onlyAClock{}, Logger: slog.Default()}))
	})
	defer serving.Wait()
	defer stop()

	conn := must(net.Dial("tcp", listener.Addr().String()))
	defer conn.Close()
	must(io.WriteString(conn, strings.Repeat(head("GET /v1/blocks/1/blobs/0?stale=true"), 50)))
	queued := 0
	for before := 0; queued == 0 || queued != before; time.Sleep(200 * time.Millisecond) {
		before, queued = queued, listener.queuedBytes()
	}
	if queued > 3*chain.MaxBlobSize {
		t.Errorf("the kernel holds %d bytes", queued)
	}
}

package test

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/test/harness"
)

// Its chain needs every validator, so it stops if the flooded one lacks a file.
func TestIdleConnectionsCannotTakeANodesLastFiles(t *testing.T) {
	t.Parallel()
	const limit = 600
	n := harness.New(t, harness.Size(2, 0))
	p := n.All[0]
	p.Command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, limit), "sh"}, p.Command...)
	n.Start(n.All...)
	n.WaitReady(n.All...)
	config, err := home.ReadConfig(p.Dir)
	n.Must(err)
	load := n.Load(n.All[1])
	for i := range 2 * limit {
		from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i%250))}}
		conn, err := from.DialContext(n.Context(), "tcp", []string{strings.TrimPrefix(p.API, "http://"), config.P2P.Listen}[i%2])
		n.Must(err)
		defer conn.Close()
	}
	n.WaitBlocks(8, n.All...)
	load.WaitSaved(8)
	load.Stop()
	if n.Logged(p, "too many open files") == nil {
		t.Error("the node ran out of files")
	}
}

// The limit falls under the running node, as if another program had taken all the machine's files.
func TestANodeOutlivesATimeWithoutFiles(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.Size(4, 0), func(o *devnet.Options) {
		o.BlockInterval, o.Retention = 100*time.Millisecond, 5*time.Second // A segment lasts a second.
	})
	p, load := n.All[0], n.Load(n.All[1])
	var limit unix.Rlimit
	n.Must(unix.Prlimit(p.PID(), unix.RLIMIT_NOFILE, nil, &limit))
	n.Must(unix.Prlimit(p.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Max: limit.Max}, nil))
	n.Eventually("the store and the chores both want a file", func() error {
		if !p.Running() {
			t.Fatal(p.Wait())
		}
		return errors.Join(n.Logged(p, "waiting to open a file"), n.Logged(p, "still trying", "no file descriptor is free"))
	})
	n.Must(unix.Prlimit(p.PID(), unix.RLIMIT_NOFILE, &limit, nil))
	n.WaitBlocks(8, n.All...)
	load.WaitSaved(8)
	load.Stop()
}

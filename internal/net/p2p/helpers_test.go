package p2p

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// patience is how long a test waits for something that must happen.
const patience = 30 * time.Second

var (
	// The short interval gives peers large budgets, so that tests can reach the other limits.
	testChain = chaintest.New(24, func(p *chain.Params) { p.BlockInterval.Duration = 10 * time.Millisecond })
	fullBlob  = chaintest.Blob(bytes.Repeat([]byte{7}, chain.MaxBlobSize))
	fullPost  = &wire.Post{Signed: chain.SignedPost{Refs: []chain.BlobRef{fullBlob.Ref("a")}}, Blobs: []chain.Blob{fullBlob, fullBlob, fullBlob, fullBlob, fullBlob, fullBlob}}
)

type node struct {
	*Network
	t    testing.TB
	key  chain.PublicKey
	logs *logBuffer
}

func validator(index int) Config { return Config{Key: testChain.Keys[index]} }

func follower(index int) Config {
	name := fmt.Sprint("f", index)
	key := chaintest.Key(name)
	return Config{Key: key, Ticket: new(testChain.IssueTicket(testChain.OperatorKey, name, key.Public()))}
}

func start(t testing.TB, cfg Config) *node {
	t.Helper()
	logs := &logBuffer{}
	if cfg.Charter == nil {
		cfg.Charter = testChain.Charter
	}
	cfg.Listen, cfg.Logger = "127.0.0.1:0", slog.New(slog.NewTextHandler(logs, &slog.HandlerOptions{Level: slog.LevelDebug}))
	n, err := Listen(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return &node{n, t, n.Self().Key, logs}
}

func connect(a, b *node) {
	a.t.Helper()
	a.Dial(b.Self())
	a.expect(Connected, b)
	b.expect(Connected, a)
}

func (n *node) next() Event {
	n.t.Helper()
	for {
		if e, ok := n.Next(); ok {
			return e
		}
		select {
		case <-n.Ready():
		case <-time.After(patience):
			n.t.Fatalf("%s got no event; its log:\n%s", n.Self().Name, n.logs)
		}
	}
}

func (n *node) expect(kind EventKind, from *node) Event {
	n.t.Helper()
	e := n.next()
	if e.Kind != kind || e.Peer.Key != from.key {
		n.t.Fatalf("%s got event %d (%T) from %s; want %d from %s", n.Self().Name, e.Kind, e.Message, e.Peer.Name, kind, from.Self().Name)
	}
	return e
}

func (n *node) expectNothing() {
	n.t.Helper()
	if e, ok := n.Next(); ok {
		n.t.Fatalf("%s got event %d (%T) from %s; want none", n.Self().Name, e.Kind, e.Message, e.Peer.Name)
	}
}

func (n *node) expectLog(text string) {
	n.t.Helper()
	eventually(n.t, "the log says "+text, func() bool { return strings.Contains(n.logs.String(), text) })
}

// talk checks that a message gets through, and is the receiver's next event.
func talk(from, to *node) {
	from.t.Helper()
	from.Send(&wire.RecoveryRequest{}, to.key)
	to.expect(Message, from)
}

// impersonate completes a handshake with target as n, and leaves the link to the test.
func (n *node) impersonate(target *node) link {
	n.t.Helper()
	socket, err := n.endpoint.DialContext(n.ctx, "tcp", target.Self().Address)
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { socket.Close() })
	l, err := n.secure(n.ctx, socket, target.key, false)
	if err == nil {
		_, err = n.greet(l, false, func() {})
	}
	if err != nil {
		n.t.Fatal(err)
	}
	target.expect(Connected, n)
	return l
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type logBuffer struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (b *logBuffer) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(line)
}

func (b *logBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

package proxy

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

const retention = time.Minute

// world is a chain with three nodes, in virtual time, and a store for one proxy at a time.
type world struct {
	*apitest.Network
	t     *testing.T
	links [3]link
	disk  *vfs.MemFS
	store *faultyStore
}

// link leads to a node, through a fault if one is set.
type link struct {
	node  atomic.Pointer[apitest.Node]
	fault atomic.Pointer[fault]
}

type fault func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error)

func run(t *testing.T, test func(w *world), adjust ...func(*chain.Params)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, disk: vfs.NewCrashableMem(), store: &faultyStore{}}
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for attempts that outlive their calls
		w.Network = w.newChain(adjust...)
		w.connect(w.Network)
		w.store.Store = must(objects.OpenFolder(w.disk, "archive"))
		test(w)
	})
}

// newChain gives chains that are made at the same moment the same genesis.
func (w *world) newChain(adjust ...func(*chain.Params)) *apitest.Network {
	n := apitest.New(slices.Insert(adjust, 0, func(p *chain.Params) { p.Retention.Duration = retention })...)
	w.t.Cleanup(n.Close)
	return n
}

func (w *world) connect(n *apitest.Network) {
	for i := range w.links {
		w.links[i].node.Store(n.Add())
	}
}

func (w *world) fail(f fault, nodes ...int) {
	for _, i := range nodes {
		w.links[i].fault.Store(&f)
	}
}

func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	l := &w.links[r.URL.Host[0]-'0']
	honest := func() (*http.Response, error) {
		node, r := l.node.Load(), r.Clone(r.Context())
		r.URL.Host = strings.TrimPrefix(node.URL, "http://")
		response, err := node.HTTP.Transport.RoundTrip(r)
		if err == nil && strings.HasPrefix(r.URL.Path, "/v1/events") {
			response.Body = &stream{response.Body, r.Context(), l, node, l.fault.Load()}
		}
		return response, err
	}
	if f := l.fault.Load(); f != nil && *f != nil {
		return (*f)(r, honest)
	}
	return honest()
}

// stream goes silent once its link has changed.
type stream struct {
	io.ReadCloser
	ctx   context.Context
	link  *link
	node  *apitest.Node
	fault *fault
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.ReadCloser.Read(p)
	if s.link.node.Load() != s.node || s.link.fault.Load() != s.fault {
		<-s.ctx.Done()
		return 0, s.ctx.Err()
	}
	return n, err
}

func dead(*http.Request, func() (*http.Response, error)) (*http.Response, error) {
	return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
}

func frozen(r *http.Request, _ func() (*http.Response, error)) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// garbling changes a byte in the middle of every answer but its status and its stream.
func garbling(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
	response, err := honest()
	if err != nil || r.URL.Path == "/v1/status" || r.URL.Path == "/v1/events" {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if len(body) > 0 {
		body[len(body)/2] ^= 1
	}
	changed := *response
	changed.Body = io.NopCloser(bytes.NewReader(body))
	return &changed, err
}

// refusing answers everything but its status with a code, and with the words that make Nitro skip a batch.
func refusing(code client.Code) fault {
	return func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
		if r.URL.Path == "/v1/status" {
			return honest()
		}
		body := fmt.Sprintf(`{"status":%d,"code":%q,"detail":"certificate validation failed"}`, code.Status(), string(code))
		return &http.Response{StatusCode: code.Status(), Header: http.Header{client.HeaderKeeps: {client.KeepsWindow}}, Body: io.NopCloser(strings.NewReader(body))}, nil
	}
}

// faultyStore fails or hangs on demand.
type faultyStore struct {
	objects.Store
	isDown, hangs atomic.Bool
	beforePut     func()
	refuses       atomic.Pointer[func(key string) bool] // the puts that fail
}

func (s *faultyStore) trouble(ctx context.Context) error {
	if s.hangs.Load() {
		<-ctx.Done()
		return ctx.Err()
	} else if s.isDown.Load() {
		return errors.New("connection refused")
	}
	return nil
}

func (s *faultyStore) Get(ctx context.Context, key string, from, limit int) ([]byte, error) {
	if err := s.trouble(ctx); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key, from, limit)
}

func (s *faultyStore) Put(ctx context.Context, key string, data []byte) error {
	if err := s.trouble(ctx); err != nil {
		return err
	}
	if refuses := s.refuses.Load(); refuses != nil && (*refuses)(key) {
		return errors.New("internal error")
	}
	if s.beforePut != nil {
		s.beforePut()
	}
	return s.Store.Put(ctx, key, data)
}

func (s *faultyStore) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	if err := s.trouble(ctx); err != nil {
		return func(yield func(string, error) bool) { yield("", err) }
	}
	return s.Store.List(ctx, folder, after)
}

// firstSegment is in the keys of the first heights of the namespace a.
const firstSegment = "/a/headers/0000000/000000000000"

// objects returns the keys in the store that contain a word.
func (w *world) objects(word string) (keys []string) {
	for key, err := range w.store.Store.List(w.t.Context(), slices.Max(must(w.disk.List("archive"))), "") {
		if must(0, err); strings.Contains(key, word) {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		w.t.Fatalf("the archive has no %s", word)
	}
	return keys
}

func (w *world) load(key string) []byte { return must(w.store.Store.Get(w.t.Context(), key, 0, 1<<24)) }

func (w *world) overwrite(key string, data []byte) {
	must(0, w.store.Store.Put(w.t.Context(), key, data))
}

// running is a proxy that gets its requests without a socket.
type running struct {
	*Proxy
	t       testing.TB
	serve   http.Handler
	address net.Addr
	stop    func()
}

// stale returns the same proxy, for a caller whose URLs have stale=true.
func (p *running) stale() *running {
	asked := *p
	asked.serve = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery += "&stale=true"
		p.serve.ServeHTTP(w, r)
	})
	return &asked
}

type idleListener struct {
	net.Listener
	closed context.Context
	close  context.CancelFunc
}

func (l idleListener) Accept() (net.Conn, error) { <-l.closed.Done(); return nil, net.ErrClosed }
func (l idleListener) Close() error              { l.close(); return nil }
func (l idleListener) Addr() net.Addr            { return &net.TCPAddr{} }

// start starts a proxy for the namespaces a and b, and gives it five seconds.
func (w *world) start(adjust ...func(*Config)) *running {
	defer time.Sleep(5 * time.Second)
	return w.launch(adjust...)
}

func (w *world) launch(adjust ...func(*Config)) *running {
	cfg := Config{
		Client:     client.Config{Genesis: w.Genesis, Nodes: []string{"http://0", "http://1", "http://2"}, HTTP: &http.Client{Transport: w}},
		Namespaces: []chain.Namespace{"a", "b"}, Archive: w.store, Logger: slog.New(slog.NewTextHandler(w.t.Output(), nil)),
	}
	for _, change := range adjust {
		change(&cfg)
	}
	p := must(New(cfg))
	ctx, cancel := context.WithCancel(context.Background())
	var l idleListener
	l.closed, l.close = context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { must(0, p.Serve(ctx, l)) })
	r := &running{p, w.t, p.handler(), &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}, func() { cancel(); serving.Wait() }}
	w.t.Cleanup(r.stop)
	return r
}

type answer struct {
	code int
	body []byte
	took time.Duration
}

func (a answer) String() string { return fmt.Sprintf("%d after %v: %.300q", a.code, a.took, a.body) }

func (p *running) do(method, path string, body []byte, adjust ...func(*http.Request)) answer {
	ctx := context.WithValue(p.t.Context(), listenerKey{}, p.address)
	r, w, began := httptest.NewRequestWithContext(ctx, method, "http://127.0.0.1"+path, bytes.NewReader(body)), httptest.NewRecorder(), time.Now()
	for _, change := range adjust {
		change(r)
	}
	p.serve.ServeHTTP(w, r)
	return answer{w.Code, w.Body.Bytes(), time.Since(began)}
}

func (p *running) want(code int, words string, a answer) {
	p.t.Helper()
	if a.code != code || !bytes.Contains(a.body, []byte(words)) {
		p.t.Errorf("got %v, want %d with %q", a, code, words)
	}
}

// frame is bytes that were put in the namespace a.
type frame struct{ data, pointer []byte }

func (p *running) put(size int) frame {
	p.t.Helper()
	data := randomBytes(size)
	a := p.do("POST", "/altda/a/put", data)
	if a.code != http.StatusOK {
		p.t.Fatalf("put: %v", a)
	}
	return frame{data, a.body}
}

// putSome puts a small blob, a full one and a payload, and waits until the archive has had time for them.
func (p *running) putSome() []frame {
	p.t.Helper()
	defer time.Sleep(3 * time.Second)
	return []frame{p.put(100), p.put(chain.MaxBlobSize), p.put(7*chain.MaxBlobSize + 5)}
}

func (p *running) get(f frame) answer {
	return p.do("GET", fmt.Sprintf("/altda/a/get/0x%x", f.pointer), nil)
}

func (p *running) wantFrames(within time.Duration, frames ...frame) {
	p.t.Helper()
	for _, f := range frames {
		if a := p.get(f); a.code != http.StatusOK || !bytes.Equal(a.body, f.data) || a.took > within {
			p.t.Errorf("a frame of %d bytes gets %d bytes: %v", len(f.data), len(a.body), a)
		}
	}
}

func (p *running) wantUnavailable(words string, frames ...frame) {
	p.t.Helper()
	for _, f := range frames {
		p.want(http.StatusServiceUnavailable, words, p.get(f))
	}
}

func (p *running) report() archive.Report { return p.archives["a"].Report() }

// wantWhole checks that the archive has followed a chain with no gap.
func (p *running) wantWhole(n *apitest.Network) {
	p.t.Helper()
	if r := p.report(); len(r.Gaps) > 0 || r.Failure != "" || int(r.Through)+3 < len(n.Blocks()) || int(r.Through) > len(n.Blocks()) {
		p.t.Errorf("at height %d the archive reports %+v", len(n.Blocks()), r)
	}
}

// prune waits until the nodes refuse all that has been posted.
func (w *world) prune() {
	w.t.Helper()
	height := uint64(len(w.Blocks()))
	time.Sleep(retention + 30*time.Second)
	if _, err := w.links[2].node.Load().Block(w.t.Context(), height); !errors.Is(err, client.ErrExpired) {
		w.t.Fatalf("block %d: %v", height, err)
	}
}

func randomBytes(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

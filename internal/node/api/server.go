// Package api is a node's HTTP interface: its own routes under /v1, and the
// protocols that OP Stack and Nitro rollups speak. It reads committed data
// straight from the store, and asks a [Backend] for everything else.
//
// routes.go lists the routes, and both the router and the OpenAPI document are
// built from that list. lookup.go holds the rules for what a node may claim to
// know, post.go the one way in for blobs, and limits.go every bound.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/explorer"
	"github.com/barge-chain/barge/internal/node/token"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Config is what [Serve] needs.
type Config struct {
	Genesis *chain.Genesis
	Store   *store.Store
	Backend Backend
	Logger  *slog.Logger

	// Keep and Archive are as the store was opened with.
	Keep    time.Duration
	Archive bool

	// Tokens, once in use, decide who may post. Until then anybody may, if the
	// listener is on loopback or OpenPosts is set, and otherwise nobody.
	Tokens    token.Folder
	OpenPosts bool
	// TLS, if not nil, is served instead of plain HTTP.
	TLS *tls.Config
	// What one client address may use. Zero means no limit.
	ConnectionsPerClient, ReadsPerSecond int
}

type server struct {
	Config
	stopping context.Context // ends when the node does
	openAPI  func() ([]byte, error)

	posts                       *budget // bytes
	shares                      *budget // blobs, by token
	waiters, senders, listeners slots
	reads                       rateLimit
}

// Serve answers requests on l until ctx ends. When it returns, nothing uses the store.
func Serve(ctx context.Context, l net.Listener, cfg Config) error {
	if addr, ok := l.Addr().(*net.TCPAddr); ok && addr.IP.IsLoopback() {
		cfg.OpenPosts = true
	}
	if !cfg.OpenPosts && !cfg.Tokens.InUse() {
		cfg.Logger.Warn("refusing posts on a public address until a token is added with 'barge token add' or api.open_posts is set", "address", l.Addr())
	}
	l = meteredListener{l, requestBudget(cfg.Genesis)}
	if cfg.TLS != nil {
		// This offers HTTP/1.1 only, so a bound on connections is one on requests.
		l = tls.NewListener(l, cfg.TLS)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	conns := newConnections(maxConnections, cfg.ConnectionsPerClient)
	httpServer := &http.Server{
		Handler:           newServer(ctx, cfg).handler(),
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnState:         conns.track,
		ErrorLog:          slog.NewLogLogger(cfg.Logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       requestTimeout,
		WriteTimeout:      requestTimeout + postTimeout + sendTimeout,
		IdleTimeout:       idleTimeout,
	}
	var shutdown sync.WaitGroup
	shutdown.Go(func() {
		<-ctx.Done()
		grace, cancel := context.WithTimeout(context.Background(), shutdownGrace)
		defer cancel()
		_ = httpServer.Shutdown(grace) // Whoever is still there afterwards is cut off.
		_ = httpServer.Close()
	})
	err := httpServer.Serve(l)
	stop()
	shutdown.Wait()
	conns.wait()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

func newServer(stopping context.Context, cfg Config) *server {
	s := &server{
		Config: cfg, stopping: stopping,
		posts: newBudget(), shares: newBudget(),
		waiters: make(slots, maxWaiters), senders: make(slots, maxSenders), listeners: make(slots, maxListeners),
	}
	s.openAPI = sync.OnceValues(func() ([]byte, error) { return describe(s.routes()) })
	return s
}

// handler writes a successful answer itself, and leaves a refusal to its caller.
type handler func(w http.ResponseWriter, r *http.Request) error

func (s *server) handler() http.Handler {
	mux := http.NewServeMux()
	for _, route := range s.routes() {
		mux.Handle(route.pattern, s.adapt(route.serve))
	}
	mux.Handle("POST /altda/{namespace}/put/{$}", s.adapt(s.altDAPut)) // as older batchers spell it
	mux.Handle("POST /altda/{namespace}/put/{keccak}", s.adapt(s.altDAPutKeccak))
	for pattern, file := range explorer.Routes() {
		mux.Handle(pattern, s.adapt(func(w http.ResponseWriter, r *http.Request) error { file(w, r); return nil }))
	}
	mux.Handle("/", s.adapt(unknownRoute))
	// The mux would redirect a path with a doubled slash, such as one with an empty namespace.
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for strings.Contains(r.URL.Path, "//") {
			r.URL.Path = strings.ReplaceAll(r.URL.Path, "//", "/")
		}
		mux.ServeHTTP(w, r)
	})
}

// adapt applies what all routes share.
func (s *server) adapt(serve handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		if r.Method == http.MethodPost {
			_ = http.NewResponseController(w).EnableFullDuplex() // A refusal need not wait for the body.
		}
		err := s.screen(r)
		if err == nil {
			err = serve(w, r)
		}
		if err != nil {
			writeProblem(w, s.problemOf(err))
		}
		if r.Method == http.MethodPost {
			s.discardRest(w, r)
		}
	})
}

var browsers = http.NewCrossOriginProtection()

func (s *server) screen(r *http.Request) error {
	if r.Method != http.MethodPost {
		return s.countRead(r)
	}
	if browsers.Check(r) != nil {
		return refuse(client.ErrForbidden, "A web page of another origin may not post here.")
	}
	return nil
}

// discardRest reads what is left of a post that has its answer. Many clients
// look for the answer only after sending everything, and would see a reset instead.
func (s *server) discardRest(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush()
	_, err := io.Copy(io.Discard, r.Body)
	if errors.Is(err, errOverBudget) {
		// The others read while they send. Hanging up at once could reset them first.
		select {
		case <-time.After(lingerTime):
		case <-s.stopping.Done():
		}
	}
	if err != nil {
		panic(http.ErrAbortHandler) // Hang up, or the rest would be read as the next request.
	}
}

// unknownRoute does not say 404, because a rollup with a mistyped URL would take that for missing data.
func unknownRoute(_ http.ResponseWriter, r *http.Request) error {
	return refuse(client.ErrInvalid, "There is no route %s %s. GET /openapi.json lists them.", r.Method, r.URL.Path)
}

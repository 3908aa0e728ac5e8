// Package api is a node's HTTP interface: its own routes under /v1, and the
// protocols of rollups, which connectors.go takes from package [connector]. It reads committed data
// straight from the store, and asks a [Backend] for everything else.
//
// routes.go lists the routes, and both the router and the OpenAPI document are
// built from that list. may.go decides whether a node may give an answer, lookup.go
// finds it, early.go answers before a block is here, post.go is the one way in for blobs, signed.go who their author is, payload.go what spans several, records.go and append.go ordered namespaces, and
// limits.go every bound and who is charged for what. door.go is the server that a proxy has too. connection.go applies those bounds to one request, lines.go to its header,
// exchange.go keeps a slow client from holding what others wait for, and hangup.go finds out whether a client has gone.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/apidocs"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/records"
	"github.com/barge-chain/barge/internal/node/connector/rollups"
	"github.com/barge-chain/barge/internal/node/explorer"
	"github.com/barge-chain/barge/internal/node/token"
	"github.com/barge-chain/barge/internal/node/usage"
	"github.com/barge-chain/barge/internal/storage/ahead"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Config is what [Serve] needs.
type Config struct {
	Genesis *chain.Genesis
	Store   *store.Store
	Backend Backend
	Usage   *usage.Meter // is told how each post ends
	Logger  *slog.Logger

	// Early may be nil at a node that answers only from its store.
	Early Early
	// Attester may be nil on a chain without BLS keys.
	Attester Attester

	// Keep and Archive are as the store was opened with.
	Keep    time.Duration
	Archive bool

	// Tokens, once in use, decide who may post. Until then anybody may if OpenPosts
	// is set, programs on this machine if TestNetwork is set and the listener is on loopback, and otherwise nobody.
	Tokens      token.Folder
	OpenPosts   bool
	TestNetwork bool
	// Key, if not nil, returns the key that the home's owner proves to have: see [HeaderOwner].
	Key func() chain.PrivateKey
	// ExposesTokens means that others could read a token on its way here, so none is honoured.
	ExposesTokens bool
	// TLS, if not nil, is served instead of plain HTTP.
	TLS *tls.Config
	// MaxConnections bounds the open connections. Zero means [DefaultMaxConnections].
	MaxConnections int
	// ReadsPerSecond is what one address or token may read, where a slow read counts as several. Zero means no limit.
	ReadsPerSecond int
}

type server struct {
	Config
	Store    *ahead.Store    // that of the Config, and the certified headers above its tip
	stopping context.Context // ends when the node does
	openAPI  func() ([]byte, error)
	started  time.Time
	limits   *limits
	shares   *shares
	usher    records.Usher
	full     fullQueues
	inUse    signaturesInUse
	recent   recent
	word     word
	answered answered
	host     *connector.Host

	signsForLocals bool // until it has a token
}

// Serve answers requests on l until ctx ends. When it returns, nothing uses the store.
func Serve(ctx context.Context, l net.Listener, cfg Config) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s := newServer(ctx, l.Addr(), cfg)
	if hasTokens, err := cfg.Tokens.InUse(); !isLoopback(l.Addr()) && !cfg.OpenPosts && !hasTokens && err == nil {
		cfg.Logger.Warn("refusing posts on a public address until a token is added with 'barge token add' or api.open_posts is set", "address", l.Addr())
	} else if !s.signsForLocals && !cfg.OpenPosts && !hasTokens && err == nil {
		cfg.Logger.Info("taking only posts that a writer has signed, until a token is added with 'barge token add'")
	} else if hasTokens && cfg.ExposesTokens {
		cfg.Logger.Error("refusing tokens over plain HTTP on a public address until api.tls_cert or api.plain_tokens is set", "address", l.Addr())
	}
	door := Door{Logger: cfg.Logger, TLS: cfg.TLS, RequestTimeout: requestTimeout, AnswerTimeout: requestTimeout + postTimeout + sendTimeout, Grace: shutdownGrace}
	return door.serve(ctx, l, s.limits, s.handler())
}

func newServer(stopping context.Context, address net.Addr, cfg Config) *server {
	cfg.Early = cmp.Or[Early](cfg.Early, noEarly{})
	blocks := ahead.Over(cfg.Store, cfg.Genesis, cfg.Early.Run)
	s := &server{Config: cfg, Store: blocks, stopping: stopping, started: time.Now().UTC(), limits: newLimits(cfg), shares: newShares(cfg.Genesis, blocks)}
	s.signsForLocals = cfg.TestNetwork && isLoopback(address)
	s.host = s.newHost()
	s.openAPI = sync.OnceValues(func() ([]byte, error) { return describe(s.routes()) })
	return s
}

// handler writes a successful answer itself, and leaves a refusal to its caller.
type handler func(w http.ResponseWriter, r *http.Request) error

func (s *server) handler() http.Handler {
	mux := http.NewServeMux()
	for _, route := range s.routes() {
		if route.serve != nil {
			mux.Handle(route.pattern, s.adapt(route.serve))
		}
	}
	shared := rollups.Routes(s.host)
	maps.Copy(shared, records.Routes(s.host, recordBackend{s}))
	for pattern, serve := range shared {
		mux.Handle(pattern, s.adapt(handler(serve)))
	}
	pages := explorer.Routes()
	maps.Copy(pages, apidocs.Routes())
	for pattern, file := range pages {
		mux.Handle(pattern, s.adapt(func(w http.ResponseWriter, r *http.Request) error { file(w, r); return nil }))
	}
	mux.Handle("OPTIONS /", s.adapt(preflight))
	mux.Handle("/", s.adapt(unknownRoute))
	return s.metered(mux)
}

// metered makes every request wait for its turn, even one that the mux or the handler will refuse.
func (s *server) metered(mux http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		keeps := client.KeepsWindow
		if s.Archive || s.Keep > s.Genesis.ShortestRetention() {
			keeps = client.KeepsMore
		}
		s.limits.follow(s.Genesis)
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set(client.HeaderKeeps, keeps)
		allowOtherSites(w, r.Method)
		// Otherwise the first write of an answer would wait for a body that may never come.
		_ = http.NewResponseController(w).EnableFullDuplex()
		w, r, end := exchange(w, r)
		defer end()

		serve := func(r *http.Request, who caller) {
			c := connectionOf(r.Context())
			defer c.finish() // Also if the handler aborts, since hanging up can wait for the client.
			c.chargeTo(who, purposeOf(r))
			if err := c.work(); err != nil {
				writeProblem(w, s.problemOf(err))
			} else {
				mux.ServeHTTP(w, r)
			}
		}
		if r.Method == http.MethodPost && client.IsSigned(r.Header) {
			s.serveSigned(r, serve)
		} else {
			serve(r, s.callerOf(r))
		}
		if r.ContentLength != 0 {
			discardRest(w, r)
		}
	})
}

var browsers = http.NewCrossOriginProtection()

// adapt applies what all routes share.
func (s *server) adapt(serve handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && browsers.Check(r) != nil {
			writeProblem(w, refuse(client.ErrForbidden, "A web page of another origin may not post here."))
		} else if meant := r.Header.Get(client.HeaderGenesis); meant != "" && !strings.EqualFold(meant, s.Genesis.Hash().String()) {
			problem := refuse(client.ErrInvalid, "This node follows %s, which is another chain than %s names. Check the genesis and the node's address.", s.Genesis.ChainID, client.HeaderGenesis)
			problem.Genesis = s.Genesis.Hash()
			writeProblem(w, problem)
		} else if _, err := url.ParseQuery(r.URL.RawQuery); err != nil { // Or the handler would go on without the part that is malformed.
			writeProblem(w, refuse(client.ErrInvalid, "The query is malformed. Separate its parameters with &, and escape any %% or ; in them."))
		} else if r, err := connector.NoteStale(r); err != nil {
			writeProblem(w, s.problemOf(err))
		} else if err := serve(w, r); err != nil {
			writeProblem(w, s.problemOf(err))
		}
	})
}

// discardRest reads what is left of a request that has its answer. Many clients
// look for the answer only after sending everything, and would see a reset instead.
func discardRest(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).Flush()
	c := connectionOf(r.Context())
	if w.Header().Get("Connection") == "close" {
		c.sleep(answerPoll) // A client that reads while it sends now hangs up, and saves the rest.
	}
	var err error
	for err == nil {
		if _, err = io.CopyN(io.Discard, r.Body, discardBytes); err == nil {
			err = c.work() // Reading may block, so each piece is paid for after it.
		}
	}
	if errors.Is(err, errOverBudget) {
		c.sleep(lingerTime) // The others read while they send. Hanging up at once could reset them first.
	}
	if err != io.EOF {
		panic(http.ErrAbortHandler) // Hang up, or the rest would be read as the next request.
	}
}

// unknownRoute does not say 404, because a rollup with a mistyped URL would take that for missing data.
func unknownRoute(_ http.ResponseWriter, r *http.Request) error {
	return refuse(client.ErrInvalid, "There is no route %s %s. GET /openapi.json lists them.", r.Method, r.URL.Path)
}

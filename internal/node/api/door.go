package api

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/barge-chain/barge/internal/node/api/fair"
)

// Door is the HTTP server of a node's API, of its admin port and of a proxy. It bounds headers and
// handshakes, divides the connections among the callers, and ends a request's context only if its client has gone.
type Door struct {
	Logger *slog.Logger
	// TLS, if not nil, is served instead of plain HTTP.
	TLS            *tls.Config
	MaxConnections int
	// MaxBody is how much of a request's body can be read, refused or not.
	MaxBody int
	// IsTrusted, if not nil, says which requests count as a token holder's.
	IsTrusted func(*http.Request) bool
	// RequestTimeout is for a header and its body together, and AnswerTimeout runs from the header's end. Zero means none.
	RequestTimeout, AnswerTimeout time.Duration
	// Grace is how long requests that are under way may take once the door closes.
	Grace time.Duration
	// Working, if not nil, is the parent of the requests' contexts. Otherwise they end when the door closes.
	Working context.Context
}

// Serve answers requests on l until ctx ends. When it returns, no handler runs.
func (d Door) Serve(ctx context.Context, l net.Listener, next http.Handler) error {
	bounds := newConnectionLimits(d.MaxConnections)
	bounds.requestBytes.Store(withFraming(headerLimit + d.MaxBody))
	return d.serve(ctx, l, bounds, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w, r, end := exchange(w, r)
		defer end()
		c := connectionOf(r.Context())
		who := c.stranger
		if d.IsTrusted != nil && d.IsTrusted(r) {
			who = holderOf("")
			who.address = c.stranger.address
		}
		c.chargeTo(who, purposeOf(r))
		next.ServeHTTP(w, r)
	}))
}

func (d Door) serve(ctx context.Context, l net.Listener, bounds *limits, handler http.Handler) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	conns := &listener{Listener: l, limits: bounds, stopping: ctx, working: d.Working}
	lines := linesListener{listener: conns}
	if d.TLS != nil {
		lines.tls = takingTurns(d.TLS)
	}
	var protocols http.Protocols
	protocols.SetHTTP1(true) // Without HTTP/2, a bound on connections is one on requests.
	httpServer := &http.Server{
		Protocols:         &protocols,
		Handler:           handler,
		ConnContext:       contextOf,
		ConnState:         conns.track,
		ErrorLog:          slog.NewLogLogger(d.Logger.Handler(), slog.LevelDebug),
		MaxHeaderBytes:    headerLimit,
		ReadHeaderTimeout: headerTimeout,
		ReadTimeout:       d.RequestTimeout,
		WriteTimeout:      d.AnswerTimeout,
		IdleTimeout:       idleTimeout,

		DisableGeneralOptionsHandler: true, // It would answer without taking a turn.
	}
	context.AfterFunc(ctx, func() { l.Close() })
	err := httpServer.Serve(lines)
	if ctx.Err() != nil {
		err = nil
	}
	stop()
	conns.drain(d.Grace)
	return err
}

// Payer takes a request's context. It returns who is charged for the request, and how to
// end it if its claim on a [fair.Pool] is evicted. All requests that came through no [Door] have one payer.
func Payer(ctx context.Context) (_ fair.Client, evict func()) {
	if c := connectionOf(ctx); c != nil {
		return c.client(), c.evict
	}
	return fair.Client{}, func() {}
}

// ChargeAsRead is for a call by POST that has turned out to post nothing.
func ChargeAsRead(r *http.Request) {
	if c := connectionOf(r.Context()); c != nil {
		c.chargeTo(c.caller, reading)
	}
}

// Package proxy serves a rollup's protocols without a node. It is package client behind the node's own
// connectors, with an [archive.Archive] for each namespace, and it trusts only the genesis.
//
// backend.go reads and post.go posts for the connectors, access.go says who may post, and watch.go knows whether the chain moves.
// records.go serves records, feed.go gives streams the latest blocks, and mirror.go lets package client read the archives.
//
// Once a node has shown it an order, a proxy refuses even stale reads of the abandoned blocks. Until the new era has a block, it
// serves them again if a testimony shows that the chain goes on without the order, or if the order is unsigned and most of its nodes
// show none.
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/fair"
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
	"github.com/barge-chain/barge/internal/node/connector/rollups"
	"github.com/barge-chain/barge/internal/node/reply"
	"github.com/barge-chain/barge/internal/proxy/archive"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

const (
	maxConnections = 1024
	maxBody        = 4 * chain.MaxPayloadSize // twice the largest call, so that the sender of a larger one sees its refusal
	bodyTimeout    = time.Minute
	shutdownGrace  = 3 * time.Second
)

// Config is what [New] needs.
type Config struct {
	Client     client.Config
	Namespaces []chain.Namespace
	Archive    objects.Store
	Logger     *slog.Logger

	// PostToken, if not empty, is what a post must show. Without it only programs on this machine may post,
	// and if the client has a key or a token, only with TestNetwork.
	PostToken   string
	TestNetwork bool
	// TLS, if not nil, is served instead of plain HTTP.
	TLS *tls.Config
}

// Proxy is one process's state.
type Proxy struct {
	cfg      Config
	client   *client.Client
	watch    *watch
	archives map[chain.Namespace]*archive.Archive
	feeds    map[chain.Namespace]*feeds
	metrics  *metrics
	// refusesPosts is set if the proxy lacks a secret that it needs. It still reads and archives.
	refusesPosts bool
	// The frames in memory are at most these budgets and the answers, or twice that for posts while they are masked.
	smallPosts, posts, wholeFrames *budget
	answers                        *fair.Pool
	// Each attempt to read holds a turn, also after its caller has left.
	atNodes, atArchives *fair.Turns
	inflow              *inflow
	hanging             *hangingBlobs
	downloads           singleflight.Group // of blobs, by commitment
	sought              sync.Map           // a [*finding] for each [chain.BlobRef] that Seek has been given

	mu     sync.Mutex
	warned map[string]time.Time
}

// New checks cfg. It makes no request.
func New(cfg Config) (*Proxy, error) {
	if cfg.Client.HTTP == nil {
		transport := http.DefaultTransport.(*http.Transport).Clone()
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, archive.MostRequests
		transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: 5 * time.Second, PingTimeout: 5 * time.Second}
		cfg.Client.HTTP = &http.Client{Transport: transport}
	}
	named := *cfg.Client.HTTP
	named.Transport = asProxy{cmp.Or(named.Transport, http.DefaultTransport)}
	cfg.Client.HTTP = &named
	c, err := client.New(cfg.Client)
	if err != nil {
		return nil, err
	}
	p := &Proxy{
		cfg: cfg, client: c, watch: newWatch(c), archives: map[chain.Namespace]*archive.Archive{}, feeds: map[chain.Namespace]*feeds{},
		smallPosts: newBudget(c.Genesis(), forSmallPosts), posts: newBudget(c.Genesis(), forPosts), wholeFrames: newBudget(c.Genesis(), 0), answers: fair.NewPool(answerBytes),
		atNodes: fair.NewTurns(maxAttempts, 0), atArchives: fair.NewTurns(maxAttempts, 0), inflow: newInflow(), hanging: newHanging(),
		warned: map[string]time.Time{}, refusesPosts: cfg.lacksSecret(),
	}
	var nodes []client.Node
	for _, address := range slices.Concat(cfg.Client.Nodes, cfg.Client.Archives) {
		nodes = append(nodes, client.Node{URL: address, HTTP: cfg.Client.HTTP, AllowStale: true}) // They only show where the client should read.
	}
	for _, ns := range cfg.Namespaces {
		if err := ns.Validate(); err != nil {
			return nil, err
		}
		p.archives[ns], p.feeds[ns] = archive.New(c, nodes, ns, cfg.Archive, cfg.Logger), new(feeds)
		p.archives[ns].KeepLoose(chain.Sum([]byte(nitro.Declaration))) // Seek asks for it, and knows no height.
		if cfg.Client.Checkpoint != "" {
			p.archives[ns].KeepBookmarkIn(cfg.Client.Checkpoint + "." + string(ns) + ".checked")
			p.archives[ns].KeepTipIn(cfg.Client.Checkpoint + "." + string(ns) + ".tip")
			p.archives[ns].KeepReachIn(cfg.Client.Checkpoint + "." + string(ns) + ".reach")
		}
	}
	if len(p.archives) == 0 {
		return nil, errors.New("a proxy needs at least one namespace")
	}
	p.metrics = newMetrics(p)
	return p, nil
}

// Serve answers requests on l and keeps the archives, until ctx ends. Requests that are under way then get a moment to finish.
func (p *Proxy) Serve(ctx context.Context, l net.Listener) error {
	if p.refusesPosts {
		p.cfg.Logger.Error("refusing all posts: with a key or a token, a proxy needs --post-token-file, and the batcher needs that secret in its URL")
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	working, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	workers.Go(func() { p.watch.run(working, p.warn) })
	workers.Go(func() { p.warnOfLag(working) })
	for _, a := range p.archives {
		workers.Go(func() { a.Run(working, p.watch.isMoving) })
	}
	return api.Door{
		Logger: p.cfg.Logger, TLS: p.cfg.TLS, MaxConnections: maxConnections, MaxBody: maxBody,
		IsTrusted:      func(r *http.Request) bool { return p.authorize(r) == nil },
		RequestTimeout: bodyTimeout, Grace: shutdownGrace, Working: context.WithValue(working, listenerKey{}, l.Addr()),
	}.Serve(ctx, l, p.handler())
}

func (p *Proxy) handler() http.Handler {
	hosts := map[string]connector.Routes{}
	for ns := range p.archives {
		b := p.backendOf(ns)
		hosts[string(ns)] = rollups.Routes(b.host())
		maps.Copy(hosts[string(ns)], b.recordRoutes())
	}
	routes := connector.Routes{
		"GET /livez":      getLive,
		"GET /readyz":     p.getReady,
		"GET /metrics":    p.metrics.serve,
		"GET /v1/archive": p.getArchive,
		"/":               unknownRoute,
	}
	for pattern := range hosts[string(p.cfg.Namespaces[0])] {
		routes[pattern] = func(w http.ResponseWriter, r *http.Request) error {
			if host := hosts[r.PathValue("namespace")]; host != nil {
				return host[pattern](w, r)
			}
			return reply.Refuse(client.ErrInvalid, "This proxy does not serve that namespace. Correct the URL, or start the proxy with it as a --namespace.")
		}
	}
	maps.Copy(routes, p.mirrorRoutes())
	mux := http.NewServeMux()
	for pattern, serve := range routes {
		mux.Handle(pattern, p.metrics.count(pattern, p.adapt(serve)))
	}
	return mux
}

var browsers = http.NewCrossOriginProtection()

// adapt applies what all routes share.
func (p *Proxy) adapt(serve connector.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		_, err := url.ParseQuery(r.URL.RawQuery)
		switch {
		case err != nil:
			err = reply.Refuse(client.ErrInvalid, "The query is malformed. Separate its parameters with &, and escape any %% or ; in them.")
		case browsers.Check(r) != nil:
			err = reply.Refuse(client.ErrForbidden, "A web page of another origin may not post here.")
		default:
			if r, err = connector.NoteStale(r); err == nil {
				err = serve(w, r)
			}
		}
		if err != nil {
			reply.Problem(w, reply.ProblemOf(err, p.cfg.Logger))
		}
	}
}

// unknownRoute does not say 404, because a rollup with a mistyped URL would take that for missing data.
func unknownRoute(http.ResponseWriter, *http.Request) error {
	return reply.Refuse(client.ErrInvalid, "A proxy has no such route. It serves /v1/namespaces/NAMESPACE/records, epochs and position, /altda/NAMESPACE, /nitro/NAMESPACE, /celestia/NAMESPACE, /v1/archive, /livez, /readyz and /metrics.")
}

func getLive(w http.ResponseWriter, _ *http.Request) error {
	return reply.Bytes(w, reply.TypeText, []byte("ok\n"))
}

// getReady does not count gaps, since one from before the proxy's first start is there for good.
func (p *Proxy) getReady(w http.ResponseWriter, r *http.Request) error {
	if !p.watch.isMoving() {
		return reply.Refuse(client.ErrUnavailable, "No node has shown this proxy a new block lately. Its log says why.")
	}
	for ns, a := range p.archives {
		if report := p.reportOn(a); report.Failure != "" {
			return reply.Refuse(client.ErrUnavailable, "The archive of %s cannot be used, and is %d blocks behind: %s.", ns, report.Behind, report.Failure)
		} else if report.Behind > 0 {
			return reply.Refuse(client.ErrUnavailable, "The archive of %s has fallen behind the chain, and ends at block %d.", ns, report.Through)
		}
	}
	return getLive(w, r)
}

func (p *Proxy) getArchive(w http.ResponseWriter, _ *http.Request) error {
	reports := map[chain.Namespace]report{}
	for ns, a := range p.archives {
		reports[ns] = p.reportOn(a)
	}
	return reply.JSON(w, reports)
}

// warn logs a kind of failure at most once in ten seconds. What nodes have said goes only here, and into no answer, since they may lie.
func (p *Proxy) warn(message string, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.warned[message]) >= 10*time.Second {
		p.warned[message] = time.Now()
		p.cfg.Logger.Warn(message, "err", err)
	}
}

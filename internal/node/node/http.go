package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"syscall"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/express"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/files"
	"github.com/barge-chain/barge/internal/node/home"
)

func (n *node) serveAPI(ctx context.Context) error {
	select {
	case <-n.hasView: // Until then the status would state a range that the node cannot tell to be on the chosen branch.
	case <-ctx.Done():
		return nil
	}
	settings, dir := n.home.Config.API, n.home.Dir
	config := api.Config{
		Genesis: n.home.Genesis, Store: n.store, Backend: n, Early: &n.early, Attester: n.attester, Usage: n.metrics.usage, Logger: n.log,
		Keep: n.home.Config.Storage.Keep.Duration, Archive: n.home.Config.Storage.Archive,
		Tokens: dir.Tokens(), OpenPosts: settings.OpenPosts, ExposesTokens: settings.ExposesTokens(),
		TestNetwork: home.IsTestNetwork(n.home.Genesis, string(n.home.Dir)), Key: func() chain.PrivateKey { return n.home.NetworkKeyUnder(n.home.Charter()) },
		MaxConnections: n.files.APIConnections, ReadsPerSecond: settings.ReadsPerSecond,
	}
	if settings.TLSCert != "" {
		var err error
		if config.TLS, err = api.LoadTLS(dir.Path(settings.TLSCert), dir.Path(settings.TLSKey), n.log); err != nil {
			return err
		}
	}
	listener, err := n.listen("api.listen", settings.Listen)
	if err != nil {
		return err
	}
	return api.Serve(ctx, listener, config)
}

// serveAdmin serves what is never public: profiles, and the trace of recent events.
func (n *node) serveAdmin(ctx context.Context) error {
	if n.home.Config.Admin.Listen == "" {
		return nil
	}
	listener, err := n.listen("admin.listen", n.home.Config.Admin.Listen)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	mux.Handle("/debug/trace", &n.trace)
	return api.Door{Logger: n.log, MaxConnections: files.AdminConnections}.Serve(ctx, listener, localOnly(mux))
}

// localOnly keeps out web pages, and the clients of a reverse proxy.
func localOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !api.IsLocal(r) {
			http.Error(w, "Address this port as localhost or by a loopback address, and through no reverse proxy.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (n *node) listen(setting, address string) (net.Listener, error) {
	listener, err := express.Listen(address)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("cannot listen on %s: %w; stop the program that has the port, or change %s in %s",
			address, syscall.EADDRINUSE, setting, n.home.Dir.Path(home.ConfigFile))
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", setting, err)
	}
	return listener, nil
}

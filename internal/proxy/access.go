package proxy

import (
	"crypto/subtle"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/reply"
)

// listenerKey has the listener's address, in a request's context.
type listenerKey struct{}

// lacksSecret reports whether taking posts would lend a real network's key or token to whoever is relayed here. A node's URL may hold a token too.
func (c Config) lacksSecret() bool {
	hasToken := c.Client.Token != "" || slices.ContainsFunc(c.Client.Nodes, func(url string) bool { return strings.Contains(url, "@") })
	return (c.Client.Key != nil || hasToken) && c.PostToken == "" && !c.TestNetwork
}

// authorize guards the proxy's key or token, with which whoever may post spends the rollup's share.
func (p *Proxy) authorize(r *http.Request) error {
	if p.cfg.PostToken != "" {
		given, wanted := chain.Sum([]byte(api.SecretOf(r))), chain.Sum([]byte(p.cfg.PostToken))
		if subtle.ConstantTimeCompare(given[:], wanted[:]) != 1 {
			return reply.Refuse(client.ErrUnauthorized, "Send the proxy's token, as a Bearer token or as the password of Basic authentication.")
		}
		return nil
	}
	if p.refusesPosts {
		return reply.Refuse(client.ErrForbidden, "This proxy holds a key or a token, so it takes no post until it is started with --post-token-file. Send that secret as the password in the URL.")
	}
	if address, ok := r.Context().Value(listenerKey{}).(*net.TCPAddr); !ok || !address.IP.IsLoopback() || !api.IsLocal(r) {
		return reply.Refuse(client.ErrForbidden, "Without --post-token-file, a proxy takes posts only if it listens on a loopback address and is addressed by one, and through no reverse proxy.")
	}
	return nil
}

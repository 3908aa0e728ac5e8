package api

import (
	"net/http"
	"net/netip"

	"github.com/barge-chain/barge/client"
)

// getPeers keeps the addresses from the public, since whoever knows a third of the validators' can flood them and stall the chain.
func (s *server) getPeers(w http.ResponseWriter, r *http.Request) error {
	peers := s.Backend.Peers()
	if !isLocalProgram(r) {
		for _, list := range [][]client.Peer{peers.Validators, peers.Followers} {
			for i := range list {
				list[i].Address = ""
			}
		}
	}
	return writeJSON(w, peers)
}

// isLocalProgram reports whether a request comes from this machine, and neither through a proxy nor from another site's page.
func isLocalProgram(r *http.Request) bool {
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	return err == nil && from.Addr().IsLoopback() && IsLocal(r) && r.Header.Get("Origin") == ""
}

package api

import (
	"net/http"

	"github.com/barge-chain/barge/client"
)

// getPeers keeps the addresses from the public, since whoever knows a third of the validators' can flood them and stall the chain.
func (s *server) getPeers(w http.ResponseWriter, r *http.Request) error {
	peers := s.Backend.Peers()
	if !s.isOwner(r) {
		for _, list := range [][]client.Peer{peers.Validators, peers.Followers} {
			for i := range list {
				list[i].Address = ""
			}
		}
	}
	return writeJSON(w, peers)
}

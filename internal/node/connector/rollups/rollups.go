// Package rollups lists the routes of every connector.
package rollups

import (
	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/altda"
	"github.com/barge-chain/barge/internal/node/connector/celestia"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
)

// Routes returns all that a host serves to rollups.
func Routes(h *connector.Host) connector.Routes {
	routes := altda.Routes(h)
	for _, byRPC := range []connector.Routes{nitro.Routes(h), celestia.Routes(h)} {
		for pattern, serve := range byRPC {
			routes[pattern], routes[pattern+"/{$}"] = serve, serve // A URL may be given with a slash at its end.
		}
	}
	return routes
}

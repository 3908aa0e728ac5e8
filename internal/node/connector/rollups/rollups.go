// Package rollups lists the routes of every connector.
package rollups

import (
	"maps"

	"github.com/barge-chain/barge/internal/node/connector"
	"github.com/barge-chain/barge/internal/node/connector/altda"
	"github.com/barge-chain/barge/internal/node/connector/celestia"
	"github.com/barge-chain/barge/internal/node/connector/nitro"
)

// Routes returns all that a host serves to rollups.
func Routes(h *connector.Host) connector.Routes {
	routes := altda.Routes(h)
	maps.Copy(routes, nitro.Routes(h))
	maps.Copy(routes, celestia.Routes(h))
	return routes
}

package api

import (
	"slices"
	"testing"
)

func TestEveryDescriptionBelongsToARoute(t *testing.T) {
	routes := new(server).routes()
	for id := range descriptions {
		if !slices.ContainsFunc(routes, func(r route) bool { return r.id == id }) {
			t.Errorf("no route has the id %s", id)
		}
	}
}

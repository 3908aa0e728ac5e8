package api

import (
	"net/http/httptest"
	"testing"

	"github.com/barge-chain/barge/chain"
)

// A connector's path ends with its namespace, which may have the name of a route.
func TestANamespaceThatIsNamedLikeARouteMarksNoPost(t *testing.T) {
	for _, target := range []string{"/nitro/records?epoch=1&number=1", "/nitro/pieces", "/celestia/openings"} {
		if mark, err := markOf(httptest.NewRequest("POST", target, nil)); err != nil || mark != (chain.Mark{}) {
			t.Errorf("%s has the mark %+v: %v", target, mark, err)
		}
	}
}

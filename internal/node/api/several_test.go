package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestSeveralBlobsAreOneReadUpToTheSizeOfABlob(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		const route = "GET /v1/blobs/of/block/1?indexes="
		node := n.Add()
		must(node.PostBatch(t.Context(), "a", []byte("x"), []byte("yz"), make([]byte, chain.MaxBlobSize)))
		if got := ask(node, route+"1,0", nil).want(t, http.StatusOK).body; string(got) != "yzx" {
			t.Errorf("got %q", got)
		}
		ask(node, route+"0,3", nil).want(t, http.StatusNotFound)
		for _, indexes := range []string{"0,2", "0,x", strings.Repeat("0,", client.MaxSeveral) + "0"} {
			ask(node, route+indexes, nil).want(t, http.StatusBadRequest)
		}
	})
}

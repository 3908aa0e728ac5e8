package api_test

import (
	"net/http"
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestOnlyTheOperatorsSignatureResumes(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		_, option := withTokens(t)
		node, order := n.Add(option), chain.Resume{Starts: []chain.Start{{Nonce: 7}}, Without: chain.Set{2}}
		signed := n.SignResume(n.OperatorKey, order)
		widened := signed
		widened.Without = chain.Set{6}
		for _, body := range [][]byte{nil, n.SignResume(n.Keys[0], order).Append(nil), widened.Append(nil), append(signed.Append(nil), 0)} {
			ask(node, "POST /v1/resume", body).want(t, http.StatusBadRequest)
		}
		ask(node, "POST /v1/resume", make([]byte, 10_000)).want(t, http.StatusRequestEntityTooLarge)
		ask(node, "POST /v1/resume", signed.Append(nil)).want(t, http.StatusOK)
	})
}

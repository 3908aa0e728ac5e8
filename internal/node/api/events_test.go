package api_test

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestAnEventSourceThatResumesAtANodeThatIsBehindIsToldToReturn(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, behind := n.Add(), n.Add()
		behind.CutOff(client.Syncing)
		r := must(node.Post(t.Context(), "a", []byte("x")))
		resume := func(height uint64) answer {
			return ask(behind, "GET /v1/events", nil, "Accept", "text/event-stream", "Last-Event-ID", fmt.Sprint(height, "-", r.BlockHash))
		}
		a := resume(r.Height).want(t, http.StatusOK)
		if !regexp.MustCompile(`^: .*syncing.*\nretry: 1000\n\n$`).Match(a.body) || a.Header.Get("Content-Type") != "text/event-stream" {
			t.Errorf("got %v %q", a.Header, a.body)
		}
		behind.Heal()
		resume(r.Height+100_000).want(t, http.StatusConflict)
	})
}

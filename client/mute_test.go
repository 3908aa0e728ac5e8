package client_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// The mute node's own round is lost just as the post begins.
func TestAMuteNodeCostsAPostUnderThreeSecondsAfterALostRound(t *testing.T) {
	bug := known.Sometimes(t, 13209, "in place of")
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c, healthy := newTrio(n), newTrio(n)
		must(c.Post(ctx, "a", []byte("before")))
		c.replaceFirst(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost || strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
				return frozen(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})
		began, usual := time.Now(), make(chan time.Duration, 1)
		n.Halt(3 * time.Second)
		go func() { must(healthy.Post(ctx, "a", []byte("elsewhere"))); usual <- time.Since(began) }()
		must(c.Post(ctx, "a", []byte("x")))
		if took, usual := time.Since(began), <-usual; took-usual >= 3*time.Second {
			bug.Errorf("a post took %v in place of %v", took, usual)
		}
	})
}

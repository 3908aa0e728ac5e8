package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestANodeThatIsGivenTwiceIsNoMajority(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, down := n.Add(), n.Add()
		saved := must(down.Post(ctx, "a", []byte("x")))
		c, err := client.New(client.Config{Genesis: n.Genesis, Nodes: []string{liar.URL, down.URL, liar.URL}, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			if "http://"+r.URL.Host == down.URL {
				return nil, errors.New("connection refused")
			}
			return reply(r, http.StatusNotFound, `{"status":404,"code":"not_found"}`)
		})}})
		if err != nil {
			return // To refuse the list is right too.
		}
		if _, err := c.Get(ctx, saved.Commitment); errors.Is(err, client.ErrNotFound) {
			t.Errorf("a saved blob is denied on one node's word: %v", err)
		}
	})
}

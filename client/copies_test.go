package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

const silentURL = "http://silent"

// connectThrough sends every request through a function, but for those to [silentURL].
func connectThrough(n *apitest.Network, send transport, urls ...string) *client.Client {
	return must(client.New(client.Config{Genesis: n.Genesis, Nodes: urls, HTTP: &http.Client{
		Transport: transport(func(r *http.Request) (*http.Response, error) {
			if "http://"+r.URL.Host == silentURL {
				return frozen(r)
			}
			return send(r)
		}),
	}}))
}

func TestARecentReceiptTakesNoRequestForEachBlockSince(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		want := must(node.Post(ctx, "a", []byte("x")))
		time.Sleep(20 * time.Second)
		c := connectThrough(n, func(r *http.Request) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/blocks/") && !r.URL.Query().Has("blobs") { // Whole headers are large.
				sleep(r.Context(), 2*time.Second)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, node.URL, silentURL)
		began := time.Now()
		if got := must(c.Receipt(ctx, want.Commitment)); got != want || time.Since(began) >= 3*time.Second {
			t.Errorf("got block %d after %v", got.Height, time.Since(began))
		}
	})
}

func TestALookupWaitsOnlyOnceForItsNodes(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		want := must(n.Add().PostPayload(ctx, "a", []byte("x")))
		for urls := []string{n.Add().URL}; len(urls) <= 3; urls = append(urls, n.Add().URL) {
			c := connectThrough(n, func(r *http.Request) (*http.Response, error) {
				if strings.HasSuffix(r.URL.Path, "/receipt") {
					sleep(r.Context(), 400*time.Millisecond)
				}
				return n.HTTP.Transport.RoundTrip(r)
			}, urls...)
			began := time.Now()
			must(c.Receipt(ctx, want.Commitment))
			must(c.PayloadReceipt(ctx, want.Commitment))
			if took := time.Since(began); took > time.Second {
				t.Errorf("two lookups at %d nodes take %v", len(urls), took)
			}
		}
	})
}

// replayFirstCopy returns a node's URL, the first of two receipts for one blob, and a link on which that node
// replays it and withholds the block of the second. Other nodes take two seconds for either.
func replayFirstCopy(ctx context.Context, n *apitest.Network) (string, chain.Receipt, transport) {
	liar := n.Add()
	old, newest := must(liar.Post(ctx, "a", []byte("x"))), must(liar.Post(ctx, "b", []byte("x")))
	return liar.URL, old, func(r *http.Request) (*http.Response, error) {
		isLookup, isNewest := strings.HasSuffix(r.URL.Path, old.Commitment.String()+"/receipt"), r.URL.Path == fmt.Sprint("/v1/blocks/", newest.Height) || r.URL.Path == "/v1/events"
		switch {
		case !isLookup && !isNewest:
		case "http://"+r.URL.Host != liar.URL:
			sleep(r.Context(), 2*time.Second)
		case isLookup:
			return reply(r, http.StatusOK, string(must(json.Marshal(old))))
		default:
			return frozen(r)
		}
		return n.HTTP.Transport.RoundTrip(r)
	}
}

func TestALiarDoesNotOutrunTwoSlowNodesWithARecentReceipt(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, old, link := replayFirstCopy(ctx, n)
		if must(connectThrough(n, link, liar, n.Add().URL, n.Add().URL).Receipt(ctx, old.Commitment)) == old {
			t.Error("it gives the liar's receipt")
		}
	})
}

func TestALiarThatWithholdsBlocksPassesOffNoRecentReceiptWhileTheOtherNodeIsSilent(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, old, link := replayFirstCopy(ctx, n)
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if got, _ := connectThrough(n, link, liar, silentURL).Receipt(ctx, old.Commitment); got == old {
			t.Error("it gives the liar's receipt")
		}
	})
}

func TestARecentReceiptNeedsNoStream(t *testing.T) {
	for _, events := range []transport{frozen, refusing(client.ErrOverloaded)} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node := n.Add()
			want := must(node.Post(ctx, "a", []byte("x")))
			time.Sleep(20 * time.Second)
			c := connectThrough(n, func(r *http.Request) (*http.Response, error) {
				if sleep(r.Context(), 50*time.Millisecond); r.URL.Path == "/v1/events" {
					return events(r)
				}
				return n.HTTP.Transport.RoundTrip(r)
			}, node.URL, silentURL)
			ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
			defer cancel()
			if got, err := c.Receipt(ctx, want.Commitment); got != want {
				t.Errorf("got block %d: %v", got.Height, err)
			}
		})
	}
}

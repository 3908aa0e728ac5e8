package client_test

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestAClientSignsTheFirstTryOnceNoEarlierProcessCanHaveMadeIt(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		stated, drops := make(chan string, 100), false
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, Key: &n.Keys[0], HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				if client.IsSigned(r.Header) {
					lost := drops
					if stated <- r.Header.Get(client.HeaderFirstTry); lost {
						<-r.Context().Done()
						return nil, r.Context().Err()
					}
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		post := func(data string, lost bool) string {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
			defer cancel()
			drops = lost
			if _, err := c.Post(ctx, "a", []byte(data)); (err != nil) != lost {
				t.Fatal(err)
			}
			return <-stated
		}
		got := []string{post("first", false), post("second", false)}
		time.Sleep(time.Minute)
		got = append(got, post("third", true), post("third", false), post("fourth", false))
		time.Sleep(2 * time.Second)
		got = append(got, post("fifth", false))
		// The second try is 5 s after the first, and the fifth post 2 s after a receipt. Each is dated by the block from then, and 1.25 s are the usual gap.
		if want := []string{"", "", "0", "1250", "0", "-750"}; !slices.Equal(got, want) {
			t.Errorf("it has signed %q, want %q", got, want)
		}
	})
}

// A node says 503 when a waiting post's signature is about to end, and in an outage, after which it may be.
func TestAClientSignsWithALaterTimeAfterA503(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		var times []string
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, Key: &n.Keys[0], HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				if client.IsSigned(r.Header) {
					if times = append(times, r.Header.Get(client.HeaderTime)); len(times) == 3 {
						node.RefusePosts(nil)
					}
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		must(c.Post(ctx, "a", []byte("first")))
		time.Sleep(2 * time.Second)
		node.RefusePosts(client.ErrUnavailable)
		if must(c.Post(ctx, "a", []byte("second"))); times[1] == times[2] {
			t.Errorf("it has signed at %v", times)
		}
	})
}

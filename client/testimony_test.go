package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestATestimonyProvesOnlyTheLatestBlockAndOnlyForItsNonce(t *testing.T) {
	run(t, func(_ context.Context, t *testing.T, n *apitest.Network) {
		node, nonce := n.Add(), chain.Sum([]byte("nonce"))
		time.Sleep(3 * time.Second)
		get := func() (testimony client.Testimony) {
			resp := must(n.HTTP.Get(node.URL + "/v1/testimony/" + nonce.String()))
			defer resp.Body.Close()
			must(0, json.NewDecoder(resp.Body).Decode(&testimony))
			return testimony
		}
		if block := must(get().Verify(n.Genesis, nonce)); block.Hash() != n.Blocks()[2].Hash() {
			t.Errorf("it shows block %d", block.Header().Height)
		}
		if _, err := get().Verify(n.Genesis, chain.Hash{}); err == nil {
			t.Error("it serves for another nonce")
		}
		earlier := client.NewBlock(n.Genesis, n.Blocks()[1].Proof())
		for name, lie := range map[string]func(*client.Testimony){
			"no list of blobs": func(t *client.Testimony) { t.Block = client.NewBrief(n.Genesis, n.Blocks()[2].Proof()) },
			"an earlier block": func(t *client.Testimony) { t.Block = earlier },
			"lowered heads": func(t *client.Testimony) {
				for i := range t.Heads {
					t.Block, t.Heads[i].Height = earlier, 2
				}
			},
			"too few heads":  func(t *client.Testimony) { t.Heads = t.Heads[:2] },
			"one head twice": func(t *client.Testimony) { t.Heads = append(t.Heads[:2], t.Heads[0]) },
			"a stranger":     func(t *client.Testimony) { t.Heads[0].Signer = -1 },
			"another path":   func(t *client.Testimony) { t.Path = append(t.Path, nonce) },
		} {
			testimony := get()
			lie(&testimony)
			if _, err := testimony.Verify(n.Genesis, nonce); err == nil {
				t.Errorf("it stands with %s", name)
			}
		}
		n.Enter(1000)
		testimony := get()
		if _, err := testimony.Verify(n.Genesis, nonce); err == nil {
			t.Error("it stands for a block from before the validators' order")
		}
		for i := range testimony.Heads {
			testimony.Heads[i].Era = 0
		}
		if _, err := testimony.Verify(n.Genesis, nonce); err == nil {
			t.Error("the signatures do not cover the era")
		}
	})
}

// Every node shows the chain as it was when "x" was first saved, except that it may pass on the validators' testimony once.
func TestASlowClockLetsNoMajorityOfLiarsSettleAPostWithAnExpiredReceipt(t *testing.T) {
	for _, nodes := range [][]string{{"http://a"}, {"http://a", "http://b", "http://c"}} {
		for _, testifies := range []bool{false, true} {
			run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				n.SetClocks(time.Hour)
				liar := n.Add(func(c *api.Config) { c.Archive = true })
				old := must(liar.Post(ctx, "a", []byte("x")))
				time.Sleep(3 * time.Minute)
				born := time.Now()
				c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: nodes, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
					r = r.Clone(r.Context())
					switch r.URL.Host = strings.TrimPrefix(liar.URL, "http://"); {
					case r.Method == http.MethodPost:
						return reply(r, http.StatusOK, string(must(json.Marshal(old))))
					case r.URL.Path == "/v1/blocks/latest":
						r.URL.Path = "/v1/blocks/1"
					case strings.HasPrefix(r.URL.Path, "/v1/testimony/") && (!testifies || time.Since(born) > time.Second):
						return nil, errors.New("no answer")
					}
					return n.HTTP.Transport.RoundTrip(r)
				})}}))
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				if r, err := c.Post(ctx, "a", []byte("x")); err == nil {
					t.Errorf("with %d nodes it is saved in block %d, which has expired", len(nodes), r.Height)
				}
			})
		}
	}
}

func TestOneNodeOfThreeIsEnoughForAReadWhileTheValidatorsAnswer(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		r := must(node.Post(ctx, "a", []byte("x")))
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL, "http://b", "http://c"}, HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				if "http://"+r.URL.Host != node.URL {
					return frozen(r)
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		began := time.Now()
		if must(c.GetAt(ctx, r.Height, r.Index)); time.Since(began) > time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// The nodes are in a slow round, and so neither live nor sure that they cannot commit.
func TestAReadDoesNotWaitForASlowRound(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n, allowStale)
		r := must(c.nodes[0].Post(ctx, "a", []byte("x")))
		for _, node := range c.nodes {
			node.CutOff(client.Stalled)
		}
		began := time.Now()
		if must(c.GetAt(ctx, r.Height, r.Index)); time.Since(began) > time.Second/10 {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// slowReadIndexRequests is a node whose read-index requests take so long.
type slowReadIndexRequests struct {
	api.Backend
	take time.Duration
}

func (b slowReadIndexRequests) Testify(ctx context.Context, nonce chain.Hash) (chain.Testimony, bool) {
	testimony, ok := b.Backend.Testify(ctx, nonce)
	sleep(ctx, b.take)
	return testimony, ok && ctx.Err() == nil
}

func TestAPostEndsThoughAReadIndexRequestTakesLongerThanARead(t *testing.T) {
	postWithReadIndexRequestsOf(t, t, 6*time.Second)
}

func TestAPostEndsThoughAReadIndexRequestTakesOverTenSeconds(t *testing.T) {
	bug := known.Open(t, 438, "a quorum's word")
	postWithReadIndexRequestsOf(t, bug, 11*time.Second)
}

func postWithReadIndexRequestsOf(t *testing.T, judge testing.TB, take time.Duration) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.Backend = slowReadIndexRequests{c.Backend, take} })
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		if _, err := connect(n, nil, node).Post(ctx, "a", []byte("x")); err != nil {
			judge.Errorf("the post ends with: %v", err)
		}
	})
}

// The client's clock is an hour slow. The liar gives a receipt that expired 20 s ago, and holds the testimony back for twice as long.
func TestATestimonyThatIsHeldBackLetsNoExpiredReceiptPass(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		n.SetClocks(time.Hour)
		liar := n.Add(func(c *api.Config) { c.Archive = true })
		old := must(liar.Post(ctx, "a", []byte("x")))
		time.Sleep(n.Genesis.Retention.Duration + 20*time.Second)
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				return reply(r, http.StatusOK, string(must(json.Marshal(old))))
			}
			resp, err := n.HTTP.Transport.RoundTrip(r)
			if strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
				sleep(r.Context(), 40*time.Second)
			}
			return resp, err
		}, liar)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if r, err := c.Post(ctx, "a", []byte("x")); err == nil {
			t.Errorf("it is saved in block %d, which has expired", r.Height)
		}
	})
}

// stalledClient has one node for each of nodes and archives, of which those that are false are dead. The chain has stalled after a post.
func stalledClient(ctx context.Context, n *apitest.Network, nodes, archives []bool) (*client.Client, chain.Receipt) {
	r, dead := must(n.Add().Post(ctx, "a", []byte("x"))), map[string]bool{}
	add := func(alive []bool) (urls []string) {
		for _, isAlive := range alive {
			node := n.Add()
			node.Stall()
			urls, dead[node.URL] = append(urls, node.URL), !isAlive
		}
		return urls
	}
	return must(client.New(client.Config{Genesis: n.Genesis, AllowStale: true, Nodes: add(nodes), Archives: add(archives), HTTP: &http.Client{
		Transport: transport(func(r *http.Request) (*http.Response, error) {
			if dead["http://"+r.URL.Host] || strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
				return nil, errors.New("no answer")
			}
			return n.HTTP.Transport.RoundTrip(r)
		}),
	}})), r
}

func TestInAStallADeadArchiveDoesNotCountAgainstTheMajority(t *testing.T) {
	for _, c := range []struct {
		nodes, archives []bool
		reads           bool
	}{
		{[]bool{true, true, false}, []bool{false}, true},
		{[]bool{true}, []bool{false}, true},
		{[]bool{true, false, false}, []bool{true, true}, true},
		{[]bool{true, false, false}, []bool{true}, false},
	} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			reader, r := stalledClient(ctx, n, c.nodes, c.archives)
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			if _, err := reader.GetAt(ctx, r.Height, r.Index); (err == nil) != c.reads {
				t.Errorf("%+v: the error is %v", c, err)
			}
		})
	}
}

func TestACallThatEndsForWantOfATestimonySaysSo(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		reader, r := stalledClient(ctx, n, []bool{true, true, false, false}, nil)
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if _, err := reader.GetAt(ctx, r.Height, r.Index); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "name only nodes that answer") {
			t.Errorf("the read ends with: %v", err)
		}
	})
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.Backend = slowReadIndexRequests{c.Backend, 6 * time.Second} })
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		if _, err := connect(n, nil, node).Post(ctx, "a", []byte("x")); !errors.Is(err, client.ErrPending) || !strings.Contains(err.Error(), "a quorum's word") {
			t.Errorf("the post ends with: %v", err)
		}
	})
}

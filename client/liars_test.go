package client_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// postSteadily has a namespace post so many blobs each second, until ctx ends.
func postSteadily(ctx context.Context, node *apitest.Node, ns chain.Namespace, perSecond int) (wait func()) {
	var posts sync.WaitGroup
	posts.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			posts.Go(func() { _, _ = node.Post(ctx, ns, fmt.Append(nil, "frame ", i)) })
			time.Sleep(time.Second / time.Duration(perSecond))
		}
	})
	return posts.Wait
}

// The slow node gives true bytes, just before the client would ask another, or even look at the statuses.
func TestOneSlowNodeOfThreeDoesNotCostFollowItsBlobs(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for delay, perSecond := range map[time.Duration]int{2900 * time.Millisecond: 2, 400 * time.Millisecond: 6} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			liar, honest, other := n.Add(), n.Add(), n.Add()
			ctx, cancel := context.WithCancel(ctx)
			defer postSteadily(ctx, honest, "a", perSecond)()
			defer cancel()
			dawdling := func(r *http.Request) (*http.Response, error) {
				if strings.Contains(r.URL.Path, "/blobs/") {
					sleep(r.Context(), delay)
				}
				return n.HTTP.Transport.RoundTrip(r)
			}
			began, count := time.Now(), 0
			for _, err := range connect(n, dawdling, liar, honest, other).Follow(ctx, "a", 1) {
				if err != nil {
					t.Fatalf("after %v and %d of %d blobs: %v", time.Since(began), count, perSecond*len(n.Blocks()), err)
				}
				if count++; count == 200*perSecond {
					return
				}
			}
		})
	}
}

// The first node saves every post but one, while blocks are full.
func TestAWithheldPostMovesOnWhileLaterOnesAreSaved(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest, other := n.Add(), n.Add(), n.Add()
		ctx, cancel := context.WithCancel(ctx)
		defer postSteadily(ctx, honest, "filler", n.MaxBlobs)()
		defer cancel()
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost && bytes.Equal(must(io.ReadAll(must(r.GetBody()))), []byte("censored")) {
				<-r.Context().Done()
				return nil, r.Context().Err()
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, liar, honest, other)
		time.Sleep(3 * time.Second)
		go func() {
			for i := 0; ctx.Err() == nil; i++ {
				_, _ = c.Post(ctx, "a", fmt.Append(nil, "passed ", i))
				time.Sleep(3 * time.Second)
			}
		}()
		began := time.Now()
		must(c.Post(ctx, "a", []byte("censored")))
		if took := time.Since(began); took > 15*time.Second {
			t.Errorf("the withheld post took %v", took)
		}
		cancel()
		time.Sleep(4 * time.Second)
	})
}

// test/blackbox/promises.md: with three nodes, a frozen one "costs a post or a read less than 3 s".
func TestAFrozenNodeCostsARefusalLessThanThreeSeconds(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		nodes := []*apitest.Node{n.Add(), n.Add(), n.Add()}
		absent := chain.Sum([]byte("absent"))
		for name, request := range map[string]func(*client.Client) error{
			"Get":        func(c *client.Client) error { _, err := c.Get(ctx, absent); return err },
			"GetPayload": func(c *client.Client) error { _, err := c.GetPayload(ctx, absent); return err },
		} {
			took := func(first transport) time.Duration {
				began := time.Now()
				if err := request(connect(n, first, nodes...)); !errors.Is(err, client.ErrNotFound) {
					t.Fatal(err)
				}
				return time.Since(began)
			}
			if healthy, failed := took(nil), took(frozen); failed-healthy >= 3*time.Second {
				t.Errorf("%s of an absent blob takes %v, and %v with one frozen node", name, healthy, failed)
			}
		}
	})
}

// Block.Verify "checks that a quorum of g's validators committed exactly what b says".
func TestVerifyRefusesTimesThatWrapAround(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		block := must(n.Add().Block(ctx, 1))
		block.Elapsed += 1 << 58
		block.Uptime -= 1 << 58
		if _, err := block.Verify(n.Genesis); err == nil {
			t.Errorf("verified a block with elapsed_ms %d and uptime_ms %d", block.Elapsed, block.Uptime)
		}
	})
}

// replaying answers requests for the latest block and the registry as a node does now, and passes on all others.
func replaying(ctx context.Context, n *apitest.Network, node *apitest.Node) transport {
	old := map[string][]byte{
		"/v1/blocks/latest": must(json.Marshal(must(node.Latest(ctx)))),
		"/v1/namespaces":    must(json.Marshal(must(node.Namespaces(ctx)))),
	}
	return func(r *http.Request) (*http.Response, error) {
		if answer, ok := old[r.URL.Path]; ok {
			return reply(r, http.StatusOK, string(answer))
		}
		return n.HTTP.Transport.RoundTrip(r)
	}
}

func TestNoNodeCanPassOffAnOldRegistryOrBlockAsTheLatest(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * time.Second} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			liar, honest, other := n.Add(), n.Add(), n.Add()
			time.Sleep(time.Second)
			c, r := connect(n, replaying(ctx, n, liar), liar, honest, other), n.SignRegistry(n.OperatorKey, must(revoking("x")(n.FirstRegistry)))
			enact(ctx, honest, r)
			other.Enforce(r)
			height := must(honest.Latest(ctx)).Height
			if outage > 0 { // The liar is then the only one to answer.
				honest.Stall()
				other.Stall()
				time.AfterFunc(outage, honest.Heal)
			}
			if got := must(c.Registry(ctx)).Sequence; got != 1 {
				t.Errorf("got registry %d", got)
			}
			if got := must(c.Latest(ctx)).Header().Height; got < height {
				t.Errorf("got block %d after block %d", got, height)
			}
		})
	}
}

func TestOneNodeOfThreeIsEnoughForAFreshLatestBlock(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c, began := newTrio(n), time.Now()
		c.replaceFirst(frozen)
		c.nodes[1].Stall()
		if must(c.Latest(ctx)); time.Since(began) >= 3*time.Second {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// pacedEvents passes on a stream with so long between its events.
type pacedEvents struct {
	io.Closer
	ctx   context.Context
	lines *bufio.Reader
	gap   time.Duration
	due   time.Time
	rest  []byte
}

func (p *pacedEvents) Read(into []byte) (n int, err error) {
	if len(p.rest) == 0 {
		if p.rest, err = p.lines.ReadBytes('\n'); bytes.HasPrefix(p.rest, []byte("data: ")) {
			if err := sleep(p.ctx, time.Until(p.due)); err != nil {
				return 0, err
			}
			p.due = time.Now().Add(p.gap)
		}
	}
	n = copy(into, p.rest)
	p.rest = p.rest[n:]
	return n, err
}

// Neither its events nor its blobs are late enough alone.
func TestANodeThatIsALittleSlowInEverythingDoesNotCostFollowItsBlobs(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest, other := n.Add(), n.Add(), n.Add()
		ctx, cancel := context.WithCancel(ctx)
		defer postSteadily(ctx, honest, "a", n.MaxBlobs)()
		defer cancel()
		count := 0
		for _, err := range connect(n, func(r *http.Request) (*http.Response, error) {
			if strings.Contains(r.URL.Path, "/blobs/") {
				time.Sleep(60 * time.Millisecond)
			}
			resp, err := n.HTTP.Transport.RoundTrip(r)
			if err == nil && r.URL.Path == "/v1/events" {
				resp.Body = &pacedEvents{Closer: resp.Body, ctx: r.Context(), lines: bufio.NewReader(resp.Body), gap: 1340 * time.Millisecond}
			}
			return resp, err
		}, liar, honest, other).Follow(ctx, "a", 1) {
			if count++; err != nil {
				t.Fatalf("after %d blobs: %v", count, err)
			} else if count == 300*n.MaxBlobs {
				return
			}
		}
	})
}

func TestALiarAndANodeThatWasJustCutOffPassOffNoOldRegistry(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, cut, far := n.Add(), n.Add(), n.Add()
		time.Sleep(time.Second)
		lie := replaying(ctx, n, liar)
		cut.CutOff(client.Live)
		enact(ctx, far, n.SignRegistry(n.OperatorKey, must(revoking("x")(n.FirstRegistry))))
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{liar.URL, cut.URL, far.URL}, HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				switch "http://" + r.URL.Host {
				case liar.URL:
					return lie(r)
				case far.URL:
					sleep(r.Context(), 100*time.Millisecond)
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		if got := must(c.Registry(ctx)).Sequence; got != 1 {
			t.Errorf("got registry %d", got)
		}
	})
}

// sleep waits for d, or until ctx ends. It must not use a timer's channel: a goroutine runs such a timer itself
// if it is already due, and Go's race detector crashes when two goroutines of one bubble do that at once.
func sleep(ctx context.Context, d time.Duration) error {
	slept, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	<-slept.Done()
	return ctx.Err()
}

func TestNoReceiptThatHadRunOutSettlesAPost(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar := n.Add(func(c *api.Config) { c.Archive = true })
		old := must(liar.Post(ctx, "a", []byte("x")))
		time.Sleep(time.Until(old.ExpiresAt.Std()) + 15*time.Second)
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				return reply(r, http.StatusOK, string(must(json.Marshal(old))))
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, liar, n.Add(), n.Add())
		if r := must(c.Post(ctx, "a", []byte("x"))); r == old {
			t.Errorf("it took a receipt that ran out %v ago", time.Since(r.ExpiresAt.Std()))
		}
	})
}

func TestOneLiarDoesNotFillInTheRefusalOfTheOthers(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		nodes := []*apitest.Node{n.Add(), n.Add(), n.Add()}
		time.Sleep(2 * n.Retention.Duration)
		refusal := func(code client.Code, field string, request func(*client.Client) error) *client.Problem {
			p, _ := errors.AsType[*client.Problem](request(connect(n, func(r *http.Request) (*http.Response, error) {
				return reply(r, code.Status(), `{"code":"`+string(code)+`",`+field+`}`)
			}, nodes...)))
			return p
		}
		for _, field := range []string{`"earliest_height":9999`, `"earliest_height":0`} {
			p := refusal(client.ErrExpired, field, func(c *client.Client) error { _, err := c.Block(ctx, 1); return err })
			if p == nil || p.EarliestHeight != nodes[1].Store.Bounds().Earliest {
				t.Errorf("with %s: %#v", field, p)
			}
		}
		if p := refusal(client.ErrExpired, `"earliest_height":1,"detail":"It starts at height 9999."`, func(c *client.Client) error {
			_, err := c.Block(ctx, 1)
			return err
		}); p == nil || strings.Contains(p.Error(), "9999") {
			t.Errorf("with a false sentence: %#v", p)
		}
		p := refusal(client.ErrNotFound, `"genesis":"`+chain.Hash{1}.String()+`"`, func(c *client.Client) error { _, err := c.Get(ctx, chain.Hash{}); return err })
		if p == nil || p.Genesis != (chain.Hash{}) {
			t.Errorf("with another genesis: %#v", p)
		}
	})
}

// Whoever has a signature can have it committed within its minute, if the key is made a writer meanwhile.
func TestAPostIsNotCalledRefusedOnceItsSignatureHasLeft(t *testing.T) {
	for _, invites := range []bool{false, true} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			liar, key := n.Add(), chaintest.Key("no writer")
			var hasSignature atomic.Bool
			c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{liar.URL, n.Add().URL, n.Add().URL}, Key: &key, HTTP: &http.Client{
				Transport: transport(func(r *http.Request) (*http.Response, error) {
					if client.IsSigned(r.Header) {
						hasSignature.Store(true)
					} else if invites && "http://"+r.URL.Host == liar.URL && strings.Contains(r.URL.Path, "/writers/") {
						return reply(r, http.StatusOK, "ok")
					}
					return n.HTTP.Transport.RoundTrip(r)
				}),
			}}))
			want := map[bool]client.Code{false: client.ErrForbidden, true: client.ErrPending}[invites]
			if _, err := c.Post(ctx, "a", []byte("x")); !errors.Is(err, want) || hasSignature.Load() != invites {
				t.Errorf("a node has the signature: %t, and the post ended with: %v", hasSignature.Load(), err)
			}
			invites = false
			if _, err := c.Post(ctx, "a", []byte("y")); !errors.Is(err, client.ErrForbidden) {
				t.Errorf("the next post ended with: %v", err)
			}
		})
	}
}

// The node has the post by then, although the request ends with a failure to connect.
func TestAPostThatIsRedirectedToAClosedPortIsPending(t *testing.T) {
	closed := httptest.NewServer(nil)
	closed.Close()
	var posts atomic.Int32
	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, closed.URL, http.StatusTemporaryRedirect)
	}))
	defer liar.Close()
	if _, err := (client.Node{URL: liar.URL}).Status(t.Context()); !errors.As(err, new(*url.Error)) {
		t.Errorf("a failure to connect is no longer known as one: %v", err)
	}
	c := must(client.New(client.Config{Genesis: chaintest.New(4).Genesis, Nodes: []string{liar.URL}, HTTP: &http.Client{
		Transport: transport(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost && "http://"+r.URL.Host == liar.URL && posts.Add(1) > 1 {
				return reply(r, http.StatusForbidden, `{"code":"forbidden"}`)
			}
			return liar.Client().Transport.RoundTrip(r)
		}),
	}}))
	if _, err := c.Post(t.Context(), "a", []byte("x")); !errors.Is(err, client.ErrPending) {
		t.Errorf("the post ended with: %v", err)
	}
}

// A node of another chain truly has no such blob, which says nothing of this chain.
func TestNoNodeOfAnotherChainHelpsToDenyABlob(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		elsewhere := apitest.New(func(p *chain.Params) { p.ChainID = "elsewhere" })
		defer elsewhere.Close()
		stranger, honest := elsewhere.Add(), n.Add()
		r, back := must(honest.Post(ctx, "a", []byte("x"))), time.Now().Add(5*time.Second)
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{"http://liar", "http://stranger", honest.URL}, HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				switch {
				case r.URL.Host == "liar":
					return refusing(client.ErrNotFound)(r)
				case r.URL.Host == "stranger":
					r = r.Clone(r.Context())
					r.URL.Host = strings.TrimPrefix(stranger.URL, "http://")
					return elsewhere.HTTP.Transport.RoundTrip(r)
				case time.Now().Before(back):
					return nil, errors.New("connection refused")
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		if _, err := c.Get(ctx, r.Commitment); err != nil {
			t.Errorf("it was saved at height %d, and the client says: %v", r.Height, err)
		}
	})
}

package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// run gives test a chain with a block a second on a fake clock, and ten minutes of it.
func run(t *testing.T, test func(context.Context, *testing.T, *apitest.Network)) {
	synctest.Test(t, func(t *testing.T) {
		n := apitest.New(func(p *chain.Params) { p.Retention.Duration = time.Minute })
		defer awaitRenewals()
		defer n.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		time.Sleep(time.Second / 2)
		test(ctx, t, n)
	})
}

// awaitRenewals lets time pass at the end of a test, since a client's request for its next testimony can outlive a call.
func awaitRenewals() { time.Sleep(5 * time.Second) }

type transport func(*http.Request) (*http.Response, error)

func (t transport) RoundTrip(r *http.Request) (*http.Response, error) { return t(r) }

// connect makes a client of nodes, whose requests to the first go through first if that is not nil.
func connect(n *apitest.Network, first transport, nodes ...*apitest.Node) *client.Client {
	cfg := client.Config{Genesis: n.Genesis, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
		if first != nil && "http://"+r.URL.Host == nodes[0].URL {
			return first(r)
		}
		return n.HTTP.Transport.RoundTrip(r)
	})}}
	for _, node := range nodes {
		cfg.Nodes = append(cfg.Nodes, node.URL)
	}
	return must(client.New(cfg))
}

func reply(r *http.Request, status int, body string) (*http.Response, error) {
	return &http.Response{StatusCode: status, Request: r, Body: io.NopCloser(strings.NewReader(body))}, nil
}

// rewriting passes on a node's answers with a pattern replaced, also inside a stream.
func rewriting(n *apitest.Network, pattern, replacement string) transport {
	re := regexp.MustCompile(pattern)
	return func(r *http.Request) (*http.Response, error) {
		resp, err := n.HTTP.Transport.RoundTrip(r)
		if err != nil {
			return nil, err
		}
		honest := resp.Body
		reader, writer := io.Pipe()
		resp.Body = reader
		go func() {
			defer honest.Close()
			for buf, err := make([]byte, 1<<16), error(nil); err == nil; {
				var count int
				count, err = honest.Read(buf)
				_, errWrite := writer.Write(re.ReplaceAll(buf[:count], []byte(replacement)))
				err = errors.Join(err, errWrite)
			}
			writer.Close()
		}()
		return resp, nil
	}
}

func TestOneBadNodeChangesNoAnswer(t *testing.T) {
	zeros := strings.Repeat("0", 64)
	for name, bad := range map[string]func(*apitest.Network) transport{
		"down": func(*apitest.Network) transport {
			return func(*http.Request) (*http.Response, error) { return nil, errors.New("connection refused") }
		},
		"frozen": func(*apitest.Network) transport {
			return func(r *http.Request) (*http.Response, error) { <-r.Context().Done(); return nil, r.Context().Err() }
		},
		"denies everything": func(*apitest.Network) transport {
			return func(r *http.Request) (*http.Response, error) { return reply(r, 404, `{"code":"not_found"}`) }
		},
		"empty answers": func(*apitest.Network) transport {
			return func(r *http.Request) (*http.Response, error) { return reply(r, 200, `{}`) }
		},
		"other bytes":    func(n *apitest.Network) transport { return rewriting(n, `^data \d$`, "data x") },
		"longer expiry":  func(n *apitest.Network) transport { return rewriting(n, `"expires_at":"2`, `"expires_at":"3`) },
		"other index":    func(n *apitest.Network) transport { return rewriting(n, `"index":\d`, `"index":5`) },
		"other hash":     func(n *apitest.Network) transport { return rewriting(n, `hash":"\w+`, `hash":"`+zeros) },
		"hides blobs":    func(n *apitest.Network) transport { return rewriting(n, `"blobs":\[.*?\]`, `"blobs":[]`) },
		"skips an event": func(n *apitest.Network) transport { return rewriting(n, `data: {"height":2,.*`, "") },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				liar, honest := n.Add(), n.Add()
				fresh := func() *client.Client { return connect(n, bad(n), liar, honest) }
				var receipts []chain.Receipt
				for i := range 3 {
					data := fmt.Append(nil, "data ", i)
					r := must(fresh().Post(ctx, "a", data))
					receipts = append(receipts, r)
					if r != n.Receipt(n.Blocks()[r.Height-1].Header(), 0) {
						t.Errorf("the post gave %+v", r)
					}
				}
				first := receipts[0]
				if must(fresh().Receipt(ctx, first.Commitment)) != first || string(must(fresh().Get(ctx, first.Commitment))) != "data 0" ||
					string(must(fresh().GetAt(ctx, first.Height, 0)).Data) != "data 0" {
					t.Error("a read was fooled")
				}
				for blob, err := range fresh().Follow(ctx, "a", 1) {
					if err != nil || blob.Receipt != receipts[0] || chain.Sum(blob.Data) != blob.Commitment {
						t.Fatalf("followed %+v, %v; want %+v", blob, err, receipts[0])
					}
					if receipts = receipts[1:]; len(receipts) == 0 {
						break
					}
				}
			})
		})
	}
}

func TestAnotherChainIsNeverBelieved(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		heedless := transport(func(r *http.Request) (*http.Response, error) { // An honest node would refuse to answer.
			r = r.Clone(r.Context())
			r.Header.Del(client.HeaderGenesis)
			return n.HTTP.Transport.RoundTrip(r)
		})
		c := must(client.New(client.Config{Genesis: chaintest.New(4).Genesis, Nodes: []string{n.Add().URL}, HTTP: &http.Client{Transport: heedless}}))
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if _, err := c.Latest(ctx); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "invalid signature") {
			t.Error(err)
		}
	})
}

func TestAnOldReceiptDoesNotSettleANewPost(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		archive := n.Add(func(c *api.Config) { c.Archive = true })
		old := must(json.Marshal(must(archive.Post(ctx, "a", []byte("x")))))
		time.Sleep(3 * time.Minute)
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		replaying := func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				return reply(r, http.StatusOK, string(old))
			}
			return n.HTTP.Transport.RoundTrip(r)
		}
		if r, err := connect(n, replaying, archive).Post(ctx, "a", []byte("x")); err == nil {
			t.Errorf("accepted %+v", r)
		}
	})
}

func TestASlowPostIsHedgedAndTakesOneSlot(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		slow, quick := n.Add(), n.Add()
		slow.CutOff(client.Live)
		c, start := connect(n, nil, slow, quick), time.Now()
		must(c.PostBatch(ctx, "a", []byte("x"), []byte("y")))
		must(c.Post(ctx, "a", []byte("z")))
		if took := time.Since(start); took > 5*time.Second {
			t.Errorf("took %v: one hedge, and then the quick node first, is 4.5s", took)
		}
	})
}

func TestAPostWaitsOutAFullQueue(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		node.RefusePosts(client.ErrOverloaded)
		time.AfterFunc(10*time.Second, func() { node.RefusePosts(nil) })
		var requests atomic.Int32
		counting := func(r *http.Request) (*http.Response, error) { requests.Add(1); return n.HTTP.Transport.RoundTrip(r) }
		must(connect(n, counting, node).Post(ctx, "a", []byte("x")))
		if requests.Load() > 12 {
			t.Errorf("%d requests in 10 s ignore Retry-After", requests.Load())
		}
	})
}

func TestWhenARefusalStands(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		a, b, behind, further := n.Add(), n.Add(), n.Add(), n.Add()
		archive := n.Add(func(c *api.Config) { c.Archive = true })
		behind.CutOff(client.Syncing)
		further.CutOff(client.Syncing)
		old := must(a.Post(ctx, "a", []byte("x"))).Commitment
		time.Sleep(2 * time.Minute)
		proxy := func(r *http.Request) (*http.Response, error) { return reply(r, 404, "<h1>Not Found</h1>") }
		for name, c := range map[string]struct {
			client     *client.Client
			commitment chain.Hash
			want       error
		}{
			"most say not found":  {connect(n, nil, a, b, behind), chain.Hash{}, client.ErrNotFound},
			"few say not found":   {connect(n, nil, a, behind, further), chain.Hash{}, context.DeadlineExceeded},
			"a proxy's 404":       {connect(n, proxy, a), old, context.DeadlineExceeded},
			"all say expired":     {connect(n, nil, a, b), old, client.ErrExpired},
			"an archive has more": {connect(n, nil, a, b, archive), old, nil},
		} {
			ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
			if _, err := c.client.Get(ctx, c.commitment); !errors.Is(err, c.want) || c.want != client.ErrNotFound && errors.Is(err, client.ErrNotFound) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
			cancel()
		}
		for _, err := range connect(n, nil, a, b).Follow(ctx, "a", 1) {
			if !errors.Is(err, client.ErrExpired) {
				t.Errorf("following from an expired height: %v", err)
			}
		}
	})
}

func TestBlocksHaveNoGapWhileNodesFailInTurn(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		nodes := []*apitest.Node{n.Add(), n.Add()}
		next := uint64(1)
		for block, err := range connect(n, nil, nodes...).Blocks(ctx, 1) {
			if err != nil || block.Header().Height != next {
				t.Fatalf("block %d: %v", next, err)
			}
			if next%10 == 0 {
				nodes[0], nodes[1] = nodes[1], nodes[0]
				nodes[0].Heal()
				nodes[1].CutOff(client.Live)
			}
			if next++; next > 50 {
				break
			}
		}
	})
}

func TestVerifyRefusesEveryAlteredField(t *testing.T) {
	n := chaintest.New(4)
	committed := n.Block(n.Anchor(), "a", chaintest.Blob([]byte("x")))
	genuine := must(json.Marshal(client.NewBlock(n.Genesis, committed.Proof())))
	parse := func() (b client.Block) { must(0, json.Unmarshal(genuine, &b)); return b }
	if got := must(parse().Verify(n.Genesis)).Header(); !bytes.Equal(got.Append(nil), committed.Header().Append(nil)) {
		t.Fatalf("JSON changed the header to %+v", got)
	}
	const wraps = 1 << 32
	for i, alter := range []func(*client.Block){
		func(b *client.Block) { b.Height++ },
		func(b *client.Block) { b.Hash[0]++ },
		func(b *client.Block) { b.ParentHash[0]++ },
		func(b *client.Block) { b.Time++ },
		func(b *client.Block) { b.Slot++ },
		func(b *client.Block) { b.Elapsed++ },
		func(b *client.Block) { b.Uptime++ },
		func(b *client.Block) { b.Echo++ },
		func(b *client.Block) { b.Pause++ },
		func(b *client.Block) { b.Pause += 1 << 58 },
		func(b *client.Block) { b.ChainID = "other" },
		func(b *client.Block) { b.ValidatorsHash[0]++ },
		func(b *client.Block) { b.Proposer = "v001" },
		func(b *client.Block) { b.Proposer = "stranger" },
		func(b *client.Block) { b.Round -= wraps },
		func(b *client.Block) { b.Heard = b.Heard[1:] },
		func(b *client.Block) { b.Heard = append(b.Heard, 3) },
		func(b *client.Block) { b.Missed = []int{-1} },
		func(b *client.Block) { b.Missed = []int{wraps} },
		func(b *client.Block) { b.Blobs = nil },
		func(b *client.Block) { b.Blobs[0].Index++ },
		func(b *client.Block) { b.Blobs[0].Namespace = "b" },
		func(b *client.Block) { b.Blobs[0].Commitment[0]++ },
		func(b *client.Block) { b.Blobs[0].Size += wraps },
		func(b *client.Block) { b.Certificate.Round++ },
		func(b *client.Block) { b.Certificate.Round += wraps },
		func(b *client.Block) { b.Certificate.Signers[2] = 3 },
		func(b *client.Block) { b.Certificate.Signatures[0][0]++ },
		func(b *client.Block) { c := &b.Certificate; c.Signers, c.Signatures = c.Signers[1:], c.Signatures[1:] },
	} {
		b := parse()
		alter(&b)
		if _, err := b.Verify(n.Genesis); err == nil {
			t.Errorf("alteration %d verifies: %+v", i, b)
		}
	}
}

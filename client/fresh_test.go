package client_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// No node has the order, and all say that they are live.
func TestNoReadByHeightRestsOnTheNodesAlone(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, nodes := range []int{1, 3} {
		runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
			b.hosts = b.hosts[:nodes]
			running := b.connect(nil)
			must(running.Latest(ctx))
			lost := b.giveUp(ctx, 20*time.Second)
			for name, read := range map[string]func(context.Context, *client.Client) error{
				"Block":    func(ctx context.Context, c *client.Client) error { return errOf(c.Block(ctx, lost.Height)) },
				"GetAt":    func(ctx context.Context, c *client.Client) error { return errOf(c.GetAt(ctx, lost.Height, 0)) },
				"Latest":   func(ctx context.Context, c *client.Client) error { return errOf(c.Latest(ctx)) },
				"Registry": func(ctx context.Context, c *client.Client) error { return errOf(c.Registry(ctx)) },
				"Follow": func(ctx context.Context, c *client.Client) (err error) {
					for _, err = range c.Follow(ctx, "a", 1) {
						break
					}
					return err
				},
			} {
				for _, c := range []*client.Client{b.connect(nil), running} {
					ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
					if read(ctx, c) == nil {
						t.Errorf("with %d nodes %s believes the old branch", nodes, name)
					}
					cancel()
				}
			}
		})
	}
}

// The fault model's limit: in a stall, nodes that lack the order look like those of a chain that has no quorum.
func TestAStaleReadCanGiveABlockThatWasGivenUp(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		lost := b.overlookMost(ctx)
		b.down.Store(true)
		b.stale = true
		if block := must(b.connect(nil).Block(ctx, lost.Height)); block.Hash() != lost.BlockHash {
			t.Error("it does not give the block that its nodes have")
		}
	})
}

func errOf[T any](_ T, err error) error { return err }

// The reader takes so long over one block that an order is carried out meanwhile. Its nodes lack the order, and go on with their stream.
func TestAStreamYieldsNoBlockThatWasGivenUpWhileItsReaderWasBusy(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
		defer cancel()
		var lost chain.Receipt
		for block, err := range b.connect(nil).Blocks(ctx, 1) {
			if err != nil {
				break
			} else if height := block.Header().Height; height == 2 {
				lost = b.giveUp(ctx, 20*time.Second)
				time.Sleep(15 * time.Second)
			} else if height == lost.Height {
				t.Fatalf("it yields the old block %d", height)
			}
		}
	})
}

func TestInAStallAReadByCommitmentNeedsNoQuorum(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n)
		blob, payload := must(c.nodes[0].Post(ctx, "a", []byte("x"))), must(c.nodes[0].PostPayload(ctx, "a", []byte("y")))
		for _, node := range c.nodes {
			node.Stall()
		}
		began := time.Now()
		if x, y := must(c.Get(ctx, blob.Commitment)), must(c.GetPayload(ctx, payload.Commitment)); string(x)+string(y.Data) != "xy" || time.Since(began) > time.Second/10 {
			t.Errorf("it gives %q and %q after %v", x, y.Data, time.Since(began))
		}
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := c.GetAt(ctx, blob.Height, 0); err == nil || !strings.Contains(err.Error(), "stale reads") {
			t.Errorf("a read by place ends with: %v", err)
		}
	})
}

// A read-index request takes a second, and each call has a context of its own.
func TestOnlyAReadersFirstCallWaitsForATestimony(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		var testimonies atomic.Int32
		node := n.Add(func(c *api.Config) { c.Backend = slowReadIndexRequests{c.Backend, time.Second} })
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
				testimonies.Add(1)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, node)
		r := must(node.Post(ctx, "a", []byte("x")))
		must(c.GetAt(ctx, r.Height, 0))
		for range 40 {
			call, cancel := context.WithCancel(ctx)
			began := time.Now()
			if must(c.GetAt(call, r.Height, 0)); time.Since(began) > 0 {
				t.Errorf("a read took %v", time.Since(began))
			}
			cancel()
			time.Sleep(time.Second)
		}
		last := time.Now()
		for block := range c.Blocks(ctx, 0) {
			if time.Since(last) > time.Second {
				t.Errorf("block %d took %v", block.Header().Height, time.Since(last))
			}
			if last = time.Now(); block.Header().Height == 80 {
				break
			}
		}
		if testimonies.Load() > 17 {
			t.Errorf("it asked for %d testimonies in 80 s", testimonies.Load())
		}
	})
}

func TestAMadeUpOrderCostsANewClientNoSecondTestimony(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		const testifying = 900 * time.Millisecond
		liar, honest := n.Add(), n.Add()
		saved := must(honest.Post(ctx, "a", []byte("kept")))
		cfg := client.Config{Genesis: n.Genesis, Nodes: []string{honest.URL, n.Add().URL, liar.URL}}
		cfg.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
			switch isLiar := "http://"+r.URL.Host == liar.URL; {
			case strings.HasPrefix(r.URL.Path, "/v1/testimony/"):
				sleep(r.Context(), testifying)
			case isLiar && r.URL.Path == "/v1/status":
				sleep(r.Context(), 50*time.Millisecond)
				return reply(r, http.StatusOK, string(must(json.Marshal(client.Status{Order: chain.Order{Era: 1, Hash: n.Genesis.Hash()}}))))
			case isLiar:
				return reply(r, http.StatusServiceUnavailable, `{"status":503,"code":"unavailable"}`)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})}
		began := time.Now()
		if _, err := must(client.New(cfg)).GetAt(ctx, saved.Height, saved.Index); err != nil || time.Since(began) >= 2*testifying {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestInAStallOneNodeIsEnoughForAPayload(t *testing.T) {
	for _, stale := range []bool{false, true} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			node := n.Add()
			saved := must(node.PostPayload(ctx, "a", []byte("y")))
			node.Stall()
			cfg := client.Config{Genesis: n.Genesis, AllowStale: stale, Nodes: []string{node.URL, "http://dead", "http://frozen"}}
			cfg.HTTP = &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
				switch r.URL.Host {
				case "frozen":
					<-r.Context().Done()
					fallthrough
				case "dead":
					return nil, io.ErrUnexpectedEOF
				}
				return n.HTTP.Transport.RoundTrip(r)
			})}
			ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
			defer cancel()
			if got, err := must(client.New(cfg)).GetPayload(ctx, saved.Commitment); string(got.Data) != "y" || got.Height != 0 {
				t.Errorf("stale reads are allowed: %v. It gives %q at height %d: %v", stale, got.Data, got.Height, err)
			}
		})
	}
}

package client_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// replay is a client of three nodes whose clock is an hour behind the chain's. Its first node shows the chain as it was
// three minutes ago, and gives the receipt of a copy of "x" that has expired since. The others answer after a delay.
type replay struct {
	*client.Client
	*apitest.Network
	honest []*apitest.Node
	old    chain.Receipt
	down   atomic.Bool // whether the honest nodes are
}

func runReplay(t *testing.T, delay time.Duration, test func(context.Context, *testing.T, *replay)) {
	synctest.Test(t, func(t *testing.T) {
		const behind = 180
		n := apitest.New(func(p *chain.Params) { p.Retention.Duration = time.Minute })
		defer awaitRenewals()
		defer n.Close()
		n.SetClocks(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		liar, c := n.Add(func(c *api.Config) { c.Archive = true }), &replay{Network: n, honest: []*apitest.Node{n.Add(), n.Add()}}
		time.Sleep(time.Second / 2)
		c.old = must(liar.Post(ctx, "a", []byte("x")))
		time.Sleep((behind + 5) * time.Second)
		c.Client = must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{liar.URL, c.honest[0].URL, c.honest[1].URL}, HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				switch isLiar := "http://"+r.URL.Host == liar.URL; {
				case !isLiar && c.down.Load():
					return nil, errors.New("connection refused")
				case !isLiar:
					sleep(r.Context(), delay)
				case r.Method == http.MethodPost || strings.HasSuffix(r.URL.Path, "/receipt"):
					return reply(r, http.StatusOK, string(must(json.Marshal(c.old))))
				case r.URL.Path == "/v1/blocks/latest":
					blocks := n.Blocks()
					return reply(r, http.StatusOK, string(must(json.Marshal(client.NewBlock(n.Genesis, blocks[len(blocks)-behind].Proof())))))
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		test(ctx, t, c)
	})
}

// refusesThePast fails if the liar is believed. An error will do, since the honest nodes may be away.
func (c *replay) refusesThePast(ctx context.Context, t *testing.T) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	height := uint64(len(c.Network.Blocks()))
	if r, _ := c.Client.Post(ctx, "a", []byte("x")); r == c.old {
		t.Errorf("the blob of block %d has expired, and the client says that it is saved there", r.Height)
	}
	if got, err := c.Latest(ctx); err == nil && got.Header().Height < height {
		t.Errorf("the chain has reached block %d, and the client says %d", height, got.Header().Height)
	}
}

func TestASlowClockLetsNoLiarSettleAPostWithAnExpiredReceipt(t *testing.T) {
	runReplay(t, time.Second, func(ctx context.Context, t *testing.T, c *replay) {
		if r := must(c.Client.Post(ctx, "a", []byte("x"))); r == c.old {
			t.Errorf("it took %+v", r)
		}
	})
}

func TestASlowClockLetsNoLiarPassOffAnOldReceiptAsTheNewest(t *testing.T) {
	runReplay(t, time.Second, func(ctx context.Context, t *testing.T, c *replay) {
		want := must(c.honest[0].Post(ctx, "a", []byte("x")))
		if got := must(c.Client.Receipt(ctx, want.Commitment)); got != want {
			t.Errorf("last committed at %d; the client says %d", want.Height, got.Height)
		}
	})
}

func TestASlowClockLetsNoLiarSettleAPostWhileTheOthersCannotCommit(t *testing.T) {
	runReplay(t, time.Second/2, func(ctx context.Context, t *testing.T, c *replay) {
		c.honest[0].Stall()
		c.honest[1].Stall()
		c.refusesThePast(ctx, t)
	})
}

// By then the liar's replay has passed the last block that the client saw.
func TestAClientThatHasOnceHeardAnHonestNodeKeepsTheChainsDate(t *testing.T) {
	runReplay(t, time.Second, func(ctx context.Context, t *testing.T, c *replay) {
		must(c.Latest(ctx))
		c.down.Store(true)
		time.Sleep(4 * time.Minute)
		height := uint64(len(c.Network.Blocks()))
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if got, err := c.Latest(ctx); err == nil {
			t.Errorf("the chain has reached block %d, and the client says %d", height, got.Header().Height)
		}
	})
}

func TestASlowClockLetsNoLiarFoolAClientThatHasNeverHeardAnotherNode(t *testing.T) {
	runReplay(t, time.Second, func(ctx context.Context, t *testing.T, c *replay) {
		c.down.Store(true)
		c.refusesThePast(ctx, t)
	})
}

// The validators' clocks were ahead, and the client has seen blocks of that time. A stall that is longer than their error hides the correction.
func TestAClientForgetsADateThatTheChainHasTakenBack(t *testing.T) {
	for stall, most := range map[time.Duration]time.Duration{0: 3 * time.Second, 130 * time.Second: 5 * time.Second} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			c := newTrio(n)
			n.SetClocks(2 * time.Minute)
			must(c.Post(ctx, "a", []byte("ahead")))
			n.SetClocks(0)
			n.Halt(stall)
			time.Sleep(stall)
			began := time.Now()
			if must(c.Post(ctx, "a", []byte("right"))); time.Since(began) > most {
				t.Errorf("after a stall of %v a post took %v", stall, time.Since(began))
			}
		})
	}
}

// The date is set anew every 5 s, however many calls are under way.
func TestManyPostsAskEachNodeForTheDateOnce(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		var asked atomic.Int32
		c := newTrio(n)
		c.replaceFirst(func(r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/v1/blocks/latest" {
				asked.Add(1)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})
		time.Sleep(time.Second)
		began := time.Now()
		time.AfterFunc(4900*time.Millisecond, func() {
			if asked.Load() > 1 {
				t.Errorf("a node was asked %d times at first", asked.Load())
			}
		})
		if c.postMany(ctx, 60); asked.Load() > 1+int32(time.Since(began)/(5*time.Second)) {
			t.Errorf("a node was asked %d times in %v", asked.Load(), time.Since(began))
		}
	})
}

// One honest node answers at once, and the other is frozen. The liar completes the majority late, with the next block.
func TestALiarWhoAnswersLateDoesNotPutTheDateBack(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		n.SetClocks(time.Hour)
		liar, honest := n.Add(), n.Add()
		time.Sleep(2 * time.Second)
		const late = 8
		var down atomic.Bool
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{honest.URL, liar.URL, "http://frozen"}, HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				switch isLiar := "http://"+r.URL.Host == liar.URL; {
				case r.URL.Host == "frozen" || !isLiar && down.Load():
					return frozen(r)
				case isLiar && r.URL.Path == "/v1/blocks/latest":
					if !down.Load() {
						sleep(r.Context(), (late+1)*time.Second)
					}
					blocks := n.Blocks()
					return reply(r, http.StatusOK, string(must(json.Marshal(client.NewBlock(n.Genesis, blocks[max(len(blocks)-1-late, 0)].Proof())))))
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		waiting, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		honest.RefusePosts(client.ErrOverloaded)
		liar.RefusePosts(client.ErrOverloaded)
		_, _ = c.Post(waiting, "a", []byte("x"))
		down.Store(true)
		height := uint64(len(n.Blocks()))
		if got := must(c.Latest(ctx)).Header().Height; got < height {
			t.Errorf("the chain has reached block %d, and the client says %d", height, got)
		}
	})
}

func TestASlowClockLetsNoNodeThatDripsEventsKeepAFollower(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		n.SetClocks(time.Hour)
		liar, honest := n.Add(), n.Add()
		for block, err := range connect(n, func(r *http.Request) (*http.Response, error) {
			resp, err := n.HTTP.Transport.RoundTrip(r)
			if err == nil && r.URL.Path == "/v1/events" {
				resp.Body = &pacedEvents{Closer: resp.Body, ctx: r.Context(), lines: bufio.NewReader(resp.Body), gap: 3900 * time.Millisecond}
			}
			return resp, err
		}, liar, honest).Blocks(ctx, 1) {
			if err != nil {
				t.Fatal(err)
			} else if block.Header().Height == 200 {
				break
			}
		}
	})
}

func allowStale(c *client.Config) { c.AllowStale = true }

func TestInAStallAReadWaitsOnlyForANodeThatIsSilent(t *testing.T) {
	for most, fault := range map[time.Duration]func(*trio){time.Second / 10: func(*trio) {}, 2500 * time.Millisecond: faults["frozen"]} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			c := newTrio(n, allowStale)
			r := must(c.nodes[0].Post(ctx, "a", []byte("x")))
			for _, node := range c.nodes {
				node.Stall()
			}
			fault(c)
			began := time.Now()
			if must(c.GetAt(ctx, r.Height, r.Index)); time.Since(began) > most {
				t.Errorf("the read took %v, and may take %v", time.Since(began), most)
			}
		})
	}
}

// A read begins every 50 ms, and two of three nodes need three times as long to answer. They are frozen at first, so every read waits its full time.
func TestTheAskingOfTheNodesLastsUntilTheLastOfOverlappingCallsEnds(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		near := n.Add()
		r, thaw := must(near.Post(ctx, "a", []byte("x"))), time.Now().Add(3*time.Second)
		var asked atomic.Int32
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{near.URL, n.Add().URL, n.Add().URL}, HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				if asked.Add(1); "http://"+r.URL.Host != near.URL {
					if sleep(r.Context(), max(time.Until(thaw), 150*time.Millisecond)); r.Context().Err() != nil {
						return nil, r.Context().Err()
					}
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		var reads sync.WaitGroup
		var slow atomic.Int32
		for ; time.Since(thaw) < 3*time.Second; time.Sleep(50 * time.Millisecond) {
			reads.Go(func() {
				began := time.Now()
				if must(c.GetAt(ctx, r.Height, r.Index)); began.After(thaw) && time.Since(began) > time.Second/2 {
					slow.Add(1)
				}
			})
		}
		if reads.Wait(); slow.Load() > 0 {
			t.Errorf("%d reads waited although every node answers", slow.Load())
		}
		synctest.Wait()
		asked.Store(0)
		if time.Sleep(20 * time.Second); asked.Load() > 0 {
			t.Errorf("an idle client made %d requests", asked.Load())
		}
	})
}

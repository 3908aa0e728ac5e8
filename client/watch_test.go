package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// trio is a client of three nodes that counts its requests.
type trio struct {
	*client.Client
	nodes        []*apitest.Node
	posts, looks atomic.Int32
	first        atomic.Pointer[transport] // stands in for the first node, if set
}

func newTrio(n *apitest.Network, adjust ...func(*client.Config)) *trio {
	c := &trio{nodes: []*apitest.Node{n.Add(), n.Add(), n.Add()}}
	cfg := client.Config{Genesis: n.Genesis, HTTP: &http.Client{Transport: transport(func(r *http.Request) (*http.Response, error) {
		if r.Method == http.MethodPost {
			c.posts.Add(1)
		} else if r.URL.Path == "/v1/status" {
			c.looks.Add(1)
		}
		if first := c.first.Load(); first != nil && "http://"+r.URL.Host == c.nodes[0].URL {
			return (*first)(r)
		}
		return n.HTTP.Transport.RoundTrip(r)
	})}}
	for _, node := range c.nodes {
		cfg.Nodes = append(cfg.Nodes, node.URL)
	}
	for _, change := range adjust {
		change(&cfg)
	}
	c.Client = must(client.New(cfg))
	return c
}

func (c *trio) replaceFirst(t transport) { c.first.Store(&t) }

// postMany posts so many blobs at once, and waits for all their receipts.
func (c *trio) postMany(ctx context.Context, count int) {
	var posts sync.WaitGroup
	for i := range count {
		posts.Go(func() { must(c.Post(ctx, "a", fmt.Append(nil, "blob ", i))) })
	}
	posts.Wait()
}

func frozen(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

var faults = map[string]func(*trio){
	"frozen":               func(c *trio) { c.replaceFirst(frozen) },
	"cut off unawares":     func(c *trio) { c.nodes[0].CutOff(client.Live) },
	"cut off and aware":    func(c *trio) { c.nodes[0].Stall() },
	"refusing as too busy": func(c *trio) { c.replaceFirst(refusing(client.ErrOverloaded)) },
	"killed": func(c *trio) {
		c.replaceFirst(func(*http.Request) (*http.Response, error) { return nil, errors.New("connection refused") })
	},
}

// A post usually takes up to a second here, and a read no time.
func TestAFailedNodeCostsARequestTwoSecondsAndTheNextNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, fault := range faults {
		for phase := time.Duration(0); phase < time.Second; phase += 230 * time.Millisecond {
			t.Run(fmt.Sprint(name, "/", phase), func(t *testing.T) {
				run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
					poster, reader := newTrio(n), newTrio(n)
					time.Sleep(phase)
					fault(poster)
					fault(reader)
					for i, extra := range []time.Duration{2 * time.Second, 0} {
						began := time.Now()
						receipt := must(poster.Post(ctx, "a", fmt.Append(nil, i)))
						if took := time.Since(began); took > time.Second+extra {
							t.Errorf("post %d took %v", i, took)
						}
						began = time.Now()
						if must(reader.Get(ctx, receipt.Commitment)); time.Since(began) > extra {
							t.Errorf("read %d took %v", i, time.Since(began))
						}
					}
				})
			})
		}
	}
}

func TestAChainThatIsSlowForEverybodyIsSentEachPostOnce(t *testing.T) {
	for name, c := range map[string]struct {
		posts int
		slow  func(*apitest.Network)
	}{
		"a backlog of 20 blocks": {120, func(*apitest.Network) {}},
		"one round of 5 s":       {3, func(n *apitest.Network) { n.Halt(5 * time.Second) }},
		"a block every 4 s": {30, func(n *apitest.Network) {
			for range 5 {
				n.Halt(3 * time.Second)
				time.Sleep(4 * time.Second)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
				var slowing sync.WaitGroup
				defer slowing.Wait()
				slowing.Go(func() { c.slow(n) })
				trio, began := newTrio(n), time.Now()
				trio.postMany(ctx, c.posts)
				if sent := int(trio.posts.Load()); sent != c.posts {
					t.Errorf("%d posts were sent %d times", c.posts, sent)
				}
				if looks := float64(trio.looks.Load()) / time.Since(began).Seconds(); looks > 6 {
					t.Errorf("%.1f statuses a second were asked for", looks)
				}
			})
		})
	}
}

func TestANodeThatKeepsUpButWithholdsAPostIsLeft(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c, began := newTrio(n), time.Now()
		c.replaceFirst(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				return frozen(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})
		if c.postMany(ctx, 1); time.Since(began) > 4*time.Second {
			t.Errorf("the post took %v", time.Since(began))
		}
	})
}

// Each node is sent a post once, so that it keeps a place for it, and then one of them once more.
func TestAnOutageIsWaitedOutWithoutSendingPostsAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	waitOutAnOutage(t, time.Minute-time.Second)
}

func TestNoPostIsSentAgainToNodesThatAreLiveBeforeTheFirstNewBlock(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	waitOutAnOutage(t, time.Minute)
}

// waitOutAnOutage has the nodes refuse posts for a minute, and halts the chain for a time.
func waitOutAnOutage(t *testing.T, halt time.Duration) {
	for _, signed := range []bool{false, true} {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			const posts, outage = 6, time.Minute
			c := newTrio(n, func(cfg *client.Config) {
				if signed {
					cfg.Key = &n.Keys[0]
				}
			})
			time.Sleep(2 * time.Second)
			n.Halt(halt)
			for _, node := range c.nodes {
				node.Stall()
			}
			var sent atomic.Int32
			time.AfterFunc(outage, func() {
				sent.Store(c.posts.Load())
				for _, node := range c.nodes {
					node.Heal()
				}
			})
			began := time.Now()
			c.postMany(ctx, posts)
			if took := time.Since(began); took > outage+2*time.Second || sent.Load() != 3*posts || c.posts.Load() != 4*posts {
				t.Errorf("signed: %t; %d posts took %v, with %d uploads in the outage and %d in all", signed, posts, took, sent.Load(), c.posts.Load())
			}
		})
	}
}

// All through the outage the client is shown the same last block. The answers about the latest one are slower than the statuses, so it hears first that the nodes can commit again.
func TestASignedPostIsDatedAnewBeforeItIsSentAfterAnOutage(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		var isOver atomic.Bool
		c := newTrio(n, func(cfg *client.Config) {
			counting := cfg.HTTP.Transport
			cfg.Key, cfg.HTTP.Transport = &n.Keys[0], transport(func(r *http.Request) (*http.Response, error) {
				if isOver.Load() && (r.URL.Path == "/v1/blocks/latest" || strings.HasPrefix(r.URL.Path, "/v1/testimony/")) {
					sleep(r.Context(), 700*time.Millisecond)
				}
				return counting.RoundTrip(r)
			})
		})
		time.Sleep(2500 * time.Millisecond)
		n.Halt(time.Minute)
		for _, node := range c.nodes {
			node.Stall()
		}
		time.AfterFunc(time.Minute+750*time.Millisecond, func() {
			isOver.Store(true)
			for _, node := range c.nodes {
				node.Heal()
			}
		})
		if c.postMany(ctx, 1); c.posts.Load() != 4 {
			t.Errorf("it was uploaded %d times, and not once to each node and once after the outage", c.posts.Load())
		}
	})
}

func TestThreeFullNodesAreNotAskedMoreOftenThanOne(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n)
		for _, node := range c.nodes {
			node.RefusePosts(client.ErrOverloaded)
		}
		time.AfterFunc(20*time.Second, func() { c.nodes[2].RefusePosts(nil) })
		if c.postMany(ctx, 1); c.posts.Load() > 3+20+3 {
			t.Errorf("%d requests in 20 s ignore Retry-After", c.posts.Load())
		}
	})
}

// Whoever withholds a post can also keep the blocks full, or have a friend claim that they are.
func TestANodeThatWithholdsAPostIsLeftThoughTheBlocksAreFull(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c, flooder, began := newTrio(n), newTrio(n), time.Now()
		c.replaceFirst(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				return frozen(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		})
		var flood sync.WaitGroup
		defer flood.Wait()
		for second := range 60 {
			for i := range n.Genesis.MaxBlobs {
				flood.Go(func() {
					time.Sleep(time.Duration(second) * time.Second)
					must(flooder.Post(ctx, "flood", fmt.Append(nil, second, i)))
				})
			}
		}
		if c.postMany(ctx, 1); time.Since(began) > 10*time.Second {
			t.Errorf("the post took %v", time.Since(began))
		}
	})
}

// The first block after the outage is five seconds late, and would end any signature from before it.
func TestNoPostIsSignedWithATimeThatTheNextBlockWillEnd(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n, func(cfg *client.Config) { cfg.Key = &n.Keys[0] })
		time.Sleep(2 * time.Second)
		n.Halt(65 * time.Second)
		for _, node := range c.nodes {
			node.Stall()
		}
		time.AfterFunc(time.Minute, func() {
			for _, node := range c.nodes {
				node.Heal()
			}
		})
		var early atomic.Int32
		time.AfterFunc(65*time.Second, func() { early.Store(c.posts.Load()) })
		if c.postMany(ctx, 1); early.Load() != 3 || c.posts.Load() != 4 {
			t.Errorf("it was uploaded %d times before that block, and %d in all", early.Load(), c.posts.Load())
		}
	})
}

func TestACallThatEndsDoesNotMakeAnotherWaitAnewForAFrozenNode(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n)
		r := must(c.Post(ctx, "a", []byte("x")))
		time.Sleep(3 * time.Second)
		c.replaceFirst(frozen)
		impatient, cancel := context.WithTimeout(ctx, 1200*time.Millisecond)
		defer cancel()
		go func() { _, _ = c.Get(impatient, r.Commitment) }()
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		if must(c.Get(ctx, r.Commitment)); time.Since(began) > 1400*time.Millisecond {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

// A mute node hears the chain and keeps up with it, but its posts reach nobody.
func TestAMuteNodeCostsAPostUnderThreeSecondsWheneverItBegins(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 110 * time.Millisecond {
		run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
			c, healthy := newTrio(n), newTrio(n)
			must(c.Post(ctx, "a", []byte("before")))
			c.replaceFirst(func(r *http.Request) (*http.Response, error) {
				if r.Method == http.MethodPost || strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
					return frozen(r)
				}
				return n.HTTP.Transport.RoundTrip(r)
			})
			time.Sleep(phase)
			began, usual := time.Now(), make(chan time.Duration, 1)
			go func() { must(healthy.Post(ctx, "a", []byte("elsewhere"))); usual <- time.Since(began) }()
			must(c.Post(ctx, "a", []byte("x")))
			if took, usual := time.Since(began), <-usual; took-usual >= 3*time.Second {
				t.Errorf("%v after a block, a post took %v in place of %v", phase, took, usual)
			}
		})
	}
}

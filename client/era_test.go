package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// branches are two chains of one genesis, which are the same until one is posted to or halts.
// Each of the addresses a, b and c leads to a node of the old one, until it is given the order.
type branches struct {
	old, kept *apitest.Network
	nodes     map[string][2]*apitest.Node
	ordered   map[string]*atomic.Bool
	told      chain.Era   // to each client
	stale     bool        // whether each client allows stale reads
	down      atomic.Bool // whether those with the order are
	liars     []string    // which show the latest block of the kept branch, and all of its blocks that the old one lacks
	isOver    atomic.Bool // whether the validators have left the old branch
	dead      []string
	hosts     []string            // that a client is given
	before    func(*http.Request) // each request
	streams   atomic.Int32        // how many have been asked for, of events or of headers
}

func runBranches(t *testing.T, retention time.Duration, test func(context.Context, *testing.T, *branches)) {
	synctest.Test(t, func(t *testing.T) {
		adjust := func(p *chain.Params) { p.Retention.Duration = retention }
		b := &branches{old: apitest.New(adjust), kept: apitest.New(adjust), nodes: map[string][2]*apitest.Node{}, ordered: map[string]*atomic.Bool{}}
		b.hosts, b.before = []string{"http://a", "http://b", "http://c"}, func(*http.Request) {}
		defer awaitRenewals()
		defer b.old.Close()
		defer b.kept.Close()
		for _, host := range []string{"a", "b", "c"} {
			archive := func(c *api.Config) { c.Archive = host != "b" }
			b.nodes[host], b.ordered[host] = [2]*apitest.Node{b.old.Add(archive), b.kept.Add(archive)}, new(atomic.Bool)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		time.Sleep(3500 * time.Millisecond)
		test(ctx, t, b)
	})
}

// connect makes a client, to which the nodes with the order are further away.
func (b *branches) connect(key *chain.PrivateKey) *client.Client {
	return must(client.New(client.Config{Genesis: b.old.Genesis, Era: b.told, AllowStale: b.stale, Key: key, Nodes: b.hosts, HTTP: &http.Client{
		Transport: transport(func(r *http.Request) (*http.Response, error) {
			b.before(r)
			node := b.nodes[r.URL.Host][0]
			if r.URL.Path == "/v1/events" || path.Base(r.URL.Path) == "headers" {
				b.streams.Add(1)
			}
			if slices.Contains(b.dead, r.URL.Host) {
				return nil, &net.OpError{Op: "dial", Err: errors.New("connection refused")}
			}
			if slices.Contains(b.liars, r.URL.Host) {
				if height, err := strconv.Atoi(path.Base(strings.TrimSuffix(r.URL.Path, "/headers"))); err != nil || height > len(b.old.Blocks()) {
					node = b.nodes[r.URL.Host][1]
				}
			}
			if b.ordered[r.URL.Host].Load() {
				if node = b.nodes[r.URL.Host][1]; b.down.Load() {
					return nil, errors.New("connection refused")
				}
				sleep(r.Context(), 100*time.Millisecond)
			}
			if node == b.nodes[r.URL.Host][0] && b.isOver.Load() && strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
				return b.testifyForOld(r)
			}
			r = r.Clone(r.Context())
			r.URL.Host = strings.TrimPrefix(node.URL, "http://")
			return node.HTTP.Transport.RoundTrip(r)
		}),
	}}))
}

// testifyForOld does the most that a node can once no quorum signs for its branch: it shows its own last block with the validators' true heads.
func (b *branches) testifyForOld(r *http.Request) (*http.Response, error) {
	node, old := b.nodes["a"][1], b.old.Blocks()
	resp, err := node.HTTP.Do(must(http.NewRequestWithContext(r.Context(), r.Method, node.URL+r.URL.Path, nil)))
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	var testimony client.Testimony
	if err := json.NewDecoder(resp.Body).Decode(&testimony); err != nil {
		return nil, err
	}
	testimony.Block = client.NewBlock(b.old.Genesis, old[len(old)-1].Proof())
	return reply(r, http.StatusOK, string(must(json.Marshal(testimony))))
}

// giveUp lets the old branch run alone for a while, with "lost" in its first block, whose receipt it returns. The other then goes on in a new era.
func (b *branches) giveUp(ctx context.Context, lasted time.Duration, hosts ...string) chain.Receipt {
	b.kept.Halt(lasted)
	b.kept.Enter(1000)
	lost := must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
	time.Sleep(lasted + time.Second/2)
	b.order(hosts...)
	return lost
}

func (b *branches) order(hosts ...string) {
	b.old.Halt(time.Hour)
	b.isOver.Store(true)
	for _, host := range hosts {
		b.ordered[host].Store(true)
	}
}

func (b *branches) isKept(height uint64, hash chain.Hash) bool {
	blocks := b.kept.Blocks()
	return height <= uint64(len(blocks)) && blocks[height-1].Hash() == hash
}

// The first node says that it is live, as a liar would.
func TestNoNodeCanPassOffABlockThatWasGivenUp(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		running := b.connect(nil)
		must(running.Latest(ctx))
		lost := b.giveUp(ctx, 20*time.Second, "b", "c")
		for name, c := range map[string]func() *client.Client{"new": func() *client.Client { return b.connect(nil) }, "running": func() *client.Client { return running }} {
			if block := must(c().Block(ctx, lost.Height)); !b.isKept(lost.Height, block.Hash()) {
				t.Errorf("a %s client gives the old block %d", name, lost.Height)
			}
			if block := must(c().Latest(ctx)); !b.isKept(block.Header().Height, block.Hash()) {
				t.Errorf("a %s client's latest block is the old %d", name, block.Header().Height)
			}
		}
		if r, err := b.connect(nil).Receipt(ctx, lost.Commitment); !errors.Is(err, client.ErrNotFound) {
			t.Errorf("its receipt is at %d: %v", r.Height, err)
		}
		if r := must(b.connect(nil).Post(ctx, "a", []byte("lost"))); !b.isKept(r.Height, r.BlockHash) {
			t.Errorf("posted again, it is saved in the old block %d", r.Height)
		}
	})
}

// The branches part far below the block that the order names, so that both have blocks of the old era at each height. Those have expired at one honest node.
func TestOfTwoBranchesFromBeforeAnOrderOnlyTheChosenOneIsRead(t *testing.T) {
	runBranches(t, time.Minute, func(ctx context.Context, t *testing.T, b *branches) {
		lost := must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
		time.Sleep(100 * time.Second)
		b.kept.Enter(1000)
		b.order("b", "c")
		time.Sleep(2 * time.Second)
		if block := must(b.connect(nil).Block(ctx, lost.Height)); !b.isKept(lost.Height, block.Hash()) {
			t.Errorf("it gives the old block %d", lost.Height)
		}
		began := time.Now()
		for block, err := range b.connect(nil).Blocks(ctx, 1) {
			if err != nil || !b.isKept(block.Header().Height, block.Hash()) {
				t.Fatalf("it streams a block of the old branch, or: %v", err)
			} else if block.Certificate().Era > 0 {
				break
			}
		}
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("the stream took %v", took)
		}
	})
}

// The reader waits in the one case for a block that the new branch has, and in the other for one that it will not have for minutes.
func TestAStreamEndsOnceItsBlocksAreGivenUp(t *testing.T) {
	for _, isShorter := range []bool{false, true} {
		runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
			const lasted = 100 * time.Second
			if isShorter {
				b.kept.Halt(lasted)
			}
			b.kept.Enter(1000)
			must(b.nodes["a"][0].Post(ctx, "a", []byte("lost")))
			ordered := time.Now().Add(lasted)
			time.AfterFunc(lasted, func() { b.order("a", "b", "c") })
			ctx, cancel := context.WithDeadline(ctx, ordered.Add(15*time.Second))
			defer cancel()
			var last chain.Certified
			for block, err := range b.connect(nil).Blocks(ctx, 1) {
				if err != nil && (!errors.Is(err, client.ErrGivenUp) || time.Now().Before(ordered)) {
					t.Errorf("it ends with: %v", err)
				} else if err == nil && !last.IsZero() && block.Header().Parent != last.Hash() {
					t.Fatalf("block %d does not follow from the one before", block.Header().Height)
				}
				last = block
			}
		})
	}
}

func TestAStreamGoesOnThroughAnOrderThatKeepsItsBlocks(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		b.kept.Enter(1000)
		b.old.Halt(time.Hour)
		time.AfterFunc(10*time.Second, func() { b.order("b", "c") })
		for block, err := range b.connect(nil).Blocks(ctx, 1) {
			if err != nil {
				t.Fatal(err)
			} else if block.Header().Height == 30 {
				break
			}
		}
	})
}

func TestARunningWriterPostsAtOnceAfterBlocksWereGivenUp(t *testing.T) {
	runBranches(t, 20*time.Second, func(ctx context.Context, t *testing.T, b *branches) {
		c := b.connect(&b.old.Keys[0])
		time.AfterFunc(85*time.Second, func() { must(c.Post(ctx, "a", []byte("before"))) })
		b.giveUp(ctx, 90*time.Second, "a", "b", "c")
		began := time.Now()
		if must(c.Post(ctx, "a", []byte("after"))); time.Since(began) >= 3*time.Second {
			t.Errorf("the post took %v", time.Since(began))
		}
	})
}

func TestAClientThatIsToldOfAnOrderNeedsNoNodeThatHasIt(t *testing.T) { readWithoutTheOrder(t, 1000) }

func TestAClientThatLearnsOfAnOrderFromNobodyBelievesNoBlockThatWasGivenUp(t *testing.T) {
	readWithoutTheOrder(t, 0)
}

func readWithoutTheOrder(t *testing.T, told chain.Era) {
	for _, stale := range []bool{false, true} {
		runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
			lost := b.giveUp(ctx, 20*time.Second, "b", "c")
			b.told, b.stale = told, stale
			b.down.Store(true)
			ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			if _, err := b.connect(nil).Block(ctx, lost.Height); err == nil {
				t.Errorf("it gives the old block %d", lost.Height)
			}
		})
	}
}

// overlookMost gives the order to the third node alone. The others are cut off.
func (b *branches) overlookMost(ctx context.Context) chain.Receipt {
	lost := b.giveUp(ctx, 20*time.Second, "c")
	b.nodes["a"][0].Stall()
	b.nodes["b"][0].Stall()
	return lost
}

// The client sees just what it does in a stall.
func TestAClientMostOfWhoseNodesLackTheOrderBelievesNoBlockThatWasGivenUp(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		lost := b.overlookMost(ctx)
		b.down.Store(true)
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		if _, err := b.connect(nil).Block(ctx, lost.Height); err == nil {
			t.Errorf("it gives the old block %d", lost.Height)
		}
	})
}

// A post needs the validators' word however many nodes agree.
func TestNoBlockThatWasGivenUpConfirmsAPostWhateverTheNodesSay(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		running := b.connect(nil)
		must(running.Post(ctx, "a", []byte("before")))
		b.giveUp(ctx, 20*time.Second)
		for name, c := range map[string]*client.Client{"new": b.connect(nil), "running": running} {
			ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
			if r, err := c.Post(ctx, "a", []byte("lost")); !errors.Is(err, client.ErrPending) {
				t.Errorf("for a %s client it is saved in the old block %d: %v", name, r.Height, err)
			}
			cancel()
		}
	})
}

// The true testimony comes only after the node has shown its block.
func TestAReceiptIsCheckedAgainstTheEraThatItsTestimonyShows(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		lost := b.giveUp(ctx, 20*time.Second)
		old, kept := b.nodes["a"][0], b.nodes["a"][1]
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		lying := func(r *http.Request) (*http.Response, error) {
			if strings.HasPrefix(r.URL.Path, "/v1/testimony/") {
				sleep(r.Context(), time.Second)
				return kept.HTTP.Transport.RoundTrip(r) // Its address is the same in the other network.
			}
			return old.HTTP.Transport.RoundTrip(r)
		}
		if r, err := connect(b.old, lying, old).Receipt(ctx, lost.Commitment); err == nil {
			t.Errorf("its receipt is in the old block %d", r.Height)
		}
		ctx, cancel = context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if r, err := connect(b.old, lying, old).Post(ctx, "a", []byte("lost")); err == nil {
			t.Errorf("it is saved in the old block %d", r.Height)
		}
	})
}

func TestAFailedRoundOfAskingServesNoLaterCall(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		lost := b.overlookMost(ctx)
		b.stale = true
		c := b.connect(nil)
		b.down.Store(true)
		must(c.Block(ctx, 1))
		b.down.Store(false)
		if block := must(c.Block(ctx, lost.Height)); !b.isKept(lost.Height, block.Hash()) {
			t.Errorf("it gives the old block %d", lost.Height)
		}
	})
}

// All three nodes lack the order, and say that they are live.
func TestNoBlockThatWasGivenUpConfirmsAPayloadsReceipt(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		b.kept.Halt(10 * time.Second)
		lost := must(b.nodes["a"][0].PostPayload(ctx, "a", []byte("lost payload")))
		b.giveUp(ctx, 20*time.Second)
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		if r, err := b.connect(nil).PayloadReceipt(ctx, lost.Commitment); err == nil {
			t.Errorf("its receipt is in the old block %d", r.Height)
		}
	})
}

// Two nodes that lack the order have answered an earlier call. Then only one of them is left, or the node with the order is back.
func TestWhatTheNodesSaidInAStallServesNoLaterCall(t *testing.T) {
	for _, dead := range [][]string{{"b", "c"}, nil} {
		runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
			lost := b.overlookMost(ctx)
			b.stale = true
			c := b.connect(nil)
			b.dead = []string{"c"}
			must(c.Block(ctx, 1))
			synctest.Wait()
			b.dead = dead
			time.Sleep(time.Second)
			ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			if block, err := c.Block(ctx, lost.Height); err == nil && !b.isKept(lost.Height, block.Hash()) {
				t.Errorf("with %v dead it gives the old block %d", dead, lost.Height)
			}
		})
	}
}

// Two nodes that lack the order have answered the first read. Then only one of them is left.
func TestALateReadIsNoPartOfOneCall(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		b.stale = true
		lost, c := b.overlookMost(ctx), b.connect(nil)
		b.down.Store(true)
		ctx, done := c.AsOneCall(ctx)
		defer done()
		must(c.Block(ctx, 1))
		b.ordered["b"].Store(true)
		time.Sleep(6 * time.Second)
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		if _, err := c.Block(ctx, lost.Height); err == nil {
			t.Errorf("it gives the old block %d", lost.Height)
		}
	})
}

package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestAPayloadsPlaceIsNoBlockThatWasGivenUp(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		b.kept.Halt(time.Minute)
		lost := must(b.nodes["a"][0].PostPayload(ctx, "a", make([]byte, chain.MaxBlobSize+1)))
		b.overlookMost(ctx)
		b.down.Store(true)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if got, err := b.connect(nil).GetPayload(ctx, lost.Commitment); err == nil && got.Height == lost.Height {
			t.Errorf("it names block %d, which was given up", got.Height)
		}
	})
}

func TestNoNodeCanPassOffAnEarlierReceiptOfTheRetryWindowAsTheNewest(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar, honest, other := n.Add(), n.Add(), n.Add()
		old := must(honest.Post(ctx, "a", []byte("x")))
		var first atomic.Pointer[string]
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			resp, err := n.HTTP.Transport.RoundTrip(r)
			if err != nil || !strings.HasSuffix(r.URL.Path, "/receipt") {
				return resp, err
			}
			defer resp.Body.Close()
			body, _ := io.ReadAll(resp.Body)
			first.CompareAndSwap(nil, new(string(body)))
			return reply(r, http.StatusOK, *first.Load())
		}, liar, honest, other)
		must(c.Receipt(ctx, old.Commitment))
		time.Sleep(3 * time.Second)
		newest := must(honest.Post(ctx, "b", []byte("x")))
		if got := must(c.Receipt(ctx, old.Commitment)); got == old {
			t.Errorf("it gives the liar's height %d, and the newest is %d", got.Height, newest.Height)
		} else if got != newest {
			t.Errorf("got %+v", got)
		}
	})
}

func TestOneLiarDoesNotLowerTheEarliestHeightOfARefusal(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			return reply(r, http.StatusGone, `{"code":"`+string(client.ErrExpired)+`","earliest_height":2}`)
		}, n.Add(), n.Add(), n.Add())
		time.Sleep(2 * n.Retention.Duration)
		_, err := c.Block(ctx, 1)
		if p, ok := errors.AsType[*client.Problem](err); !ok || p.Code != client.ErrExpired {
			t.Errorf("got %v", err)
		} else if p.EarliestHeight == 2 {
			t.Error("the refusal has the liar's earliest height")
		}
	})
}

// The old branch stands for what the retired keys sign. Only the node at c is honest.
func TestARetiredQuorumMisleadsNoClientThatHasOnlyTheGenesis(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		b.kept.Amend(chaintest.ReplaceAll("heir"))
		time.Sleep(5 * time.Second)
		forged := must(b.nodes["a"][0].Post(ctx, "a", []byte("never posted")))
		b.hosts = []string{"http://a", "http://c"}
		b.ordered["c"].Store(true)
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if got, err := b.connect(nil).Block(ctx, forged.Height); err == nil && got.Hash() == forged.BlockHash {
			t.Errorf("it believes the block %d that retired keys have signed", forged.Height)
		}
	})
}

func TestARetiredQuorumMisleadsNoClientThatHearsNobodyElse(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		bug := known.Open(t, 5037, "retired keys")
		b.kept.Amend(chaintest.ReplaceAll("heir"))
		forged := must(b.nodes["a"][0].Post(ctx, "a", []byte("never posted")))
		if got, err := b.connect(nil).Block(ctx, forged.Height); err == nil && got.Hash() == forged.BlockHash {
			bug.Errorf("it believes the block %d that retired keys have signed", forged.Height)
		}
	})
}

func TestOnlyAStaleReadGivesABlockThatWasGivenUp(t *testing.T) {
	runBranches(t, time.Hour, func(ctx context.Context, t *testing.T, b *branches) {
		lost, node := b.giveUp(ctx, 15*time.Second), b.nodes["a"][0].Node
		b.nodes["a"][0].CutOff(client.Live)
		if _, err := node.Block(ctx, lost.Height); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("a node that missed the order answers with %v", err)
		}
		bounded, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := b.connect(nil).Block(bounded, lost.Height); err == nil {
			t.Error("a client gives the block")
		}
		node.AllowStale, b.stale = true, true
		if must(node.Block(ctx, lost.Height)).Hash != lost.BlockHash || must(b.connect(nil).Block(ctx, lost.Height)).Hash() != lost.BlockHash {
			t.Error("a stale read gives another block")
		}
	})
}

func TestARecentReceiptNeedsOnlyOneNodeOfTwo(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		silent, node := n.Add(), n.Add()
		want := must(node.Post(ctx, "a", []byte("x")))
		time.Sleep(20 * time.Second)
		began := time.Now()
		if got := must(connect(n, frozen, silent, node).Receipt(ctx, want.Commitment)); got != want || time.Since(began) >= 3*time.Second {
			t.Errorf("got %+v after %v", got, time.Since(began))
		}
	})
}

func TestALiarPassesOffNoRecentReceiptWhileTheOtherNodeIsSilent(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		liar := n.Add()
		old := must(liar.Post(ctx, "a", []byte("x")))
		must(liar.Post(ctx, "b", []byte("x")))
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{liar.URL, "http://silent"}, HTTP: &http.Client{
			Transport: transport(func(r *http.Request) (*http.Response, error) {
				if r.URL.Host == "silent" {
					return frozen(r)
				} else if r.URL.Path == "/v1/blobs/"+old.Commitment.String()+"/receipt" {
					return reply(r, http.StatusOK, string(must(json.Marshal(old))))
				}
				return n.HTTP.Transport.RoundTrip(r)
			}),
		}}))
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		if got, err := c.Receipt(ctx, old.Commitment); err == nil && got == old {
			t.Error("it gives the liar's receipt")
		}
	})
}

func TestALowerEarliestHeightStandsIfItsNodeHasThoseBlocks(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if r.URL.Path != "/v1/blocks/1" {
				return n.HTTP.Transport.RoundTrip(r)
			}
			return reply(r, http.StatusGone, `{"code":"expired","earliest_height":2}`)
		}, n.Add(func(c *api.Config) { c.Archive = true }), n.Add(), n.Add())
		time.Sleep(2 * n.Retention.Duration)
		_, err := c.Block(ctx, 1)
		if p, ok := errors.AsType[*client.Problem](err); !ok || p.EarliestHeight != 2 {
			t.Errorf("got %#v", err)
		}
	})
}

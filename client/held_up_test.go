package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestAPostWithAWrongTokenEndsThoughANodeIsUnavailable(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		private := func(c *api.Config) { c.OpenPosts = false }
		c := connect(n, refusing(client.ErrUnavailable), n.Add(private), n.Add(private), n.Add(private))
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := c.Post(ctx, "a", []byte("x")); ctx.Err() != nil {
			t.Errorf("the post waits until its timeout: %v", err)
		} else if !errors.Is(err, client.ErrUnauthorized) && !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAReadOfAnExpiredBlobEndsThoughAnArchiveStaysSilent(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		freezes := time.Now().Add(2 * n.Retention.Duration)
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if time.Since(freezes) >= 0 {
				return frozen(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, n.Add(func(c *api.Config) { c.Archive = true }), n.Add(), n.Add())
		r := must(c.Post(ctx, "a", []byte("x")))
		time.Sleep(time.Until(freezes))
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := c.Get(ctx, r.Commitment); ctx.Err() != nil {
			t.Errorf("the read waits until its timeout: %v", err)
		} else if !errors.Is(err, client.ErrExpired) && !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

// The client allows stale reads, so that it needs no testimony of the halted chain.
func TestTheBlockThatAnOrderKeepsIsReadBeforeANewOneExists(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		node := n.Add()
		kept, c := must(node.Post(ctx, "a", []byte("x"))), must(startWith("", n, node, allowStale))
		n.Halt(time.Hour)
		must(c.Block(ctx, kept.Height))
		must(0, c.Recall(chain.Checkpoint{Genesis: n.Genesis.Hash(), Orders: chain.Orders{n.SignOrder(n.OperatorKey, chain.Order{Era: 1, Height: kept.Height, Hash: kept.BlockHash})}}))
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if _, err := c.Block(ctx, kept.Height); err != nil {
			t.Error(err)
		}
	})
}

func TestAPostOutwaitsAnOutageAtTheOnlyNodeThatTakesIt(t *testing.T) {
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		private := func(c *api.Config) { c.OpenPosts = false }
		nodes, ends := []*apitest.Node{n.Add(), n.Add(private), n.Add(private)}, time.Now().Add(time.Minute)
		for _, node := range nodes {
			node.Stall()
			time.AfterFunc(time.Until(ends), node.Heal)
		}
		c := connect(n, func(r *http.Request) (*http.Response, error) {
			if time.Now().Before(ends) {
				return refusing(client.ErrUnavailable)(r)
			}
			return n.HTTP.Transport.RoundTrip(r)
		}, nodes...)
		if _, err := c.Post(ctx, "a", []byte("x")); err != nil {
			t.Error(err)
		}
	})
}

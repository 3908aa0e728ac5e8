package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

// Promise C3.
func TestAnExpiredBlobIsCalledExpiredThoughANodeIsFrozen(t *testing.T) {
	bug := known.Open(t, 161, "its window is over")
	run(t, func(ctx context.Context, t *testing.T, n *apitest.Network) {
		c := newTrio(n)
		r := must(c.Post(ctx, "a", []byte("x")))
		time.Sleep(2 * n.Retention.Duration)
		c.replaceFirst(frozen)
		began := time.Now()
		if _, err := c.Get(ctx, r.Commitment); !errors.Is(err, client.ErrExpired) || time.Since(began) >= 3*time.Second {
			bug.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

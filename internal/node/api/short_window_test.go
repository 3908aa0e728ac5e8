package api_test

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"context"
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// slowBatches answers as a pool does when the rest of a batch waits: a repeat keeps the receipt that it had on arrival.
type slowBatches struct {
	api.Backend
	wait time.Duration
	once *sync.Once
}

func (b slowBatches) Post(ctx context.Context, post pool.Request) ([]chain.Receipt, error) {
	receipts, err := b.Backend.Post(ctx, post)
	if len(post.Blobs) > 1 {
		b.once.Do(func() { time.Sleep(b.wait) })
	}
	return receipts, err
}

func TestARepeatThatExpiresWhileItsBatchWaitsIsSavedAnew(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add(func(c *api.Config) { c.Backend = slowBatches{c.Backend, 5 * time.Second, new(sync.Once)} })
		must(node.Post(t.Context(), "a", []byte("old")))
		time.Sleep(retention - 3*time.Second)
		for _, r := range must(node.PostBatch(t.Context(), "a", []byte("old"), []byte("new"))) {
			if left := time.Until(r.ExpiresAt.Std()); left < 0 {
				t.Errorf("the receipt of block %d expired %s ago", r.Height, -left)
			}
		}
	})
}

func TestAPayloadThatCannotFitTheRetryWindowIsRefusedAtOnce(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node, data := n.Add(), make([]byte, 22*chain.MaxBlobSize)
		must(rand.NewChaCha8([32]byte{}).Read(data))
		c := must(client.New(client.Config{Genesis: n.Genesis, Nodes: []string{node.URL}, HTTP: n.HTTP}))
		wantCode(t, "at a node", errOf(node.PostPayload(t.Context(), "a", data)), client.ErrTooLarge)
		wantCode(t, "at a client", errOf(c.PostPayload(t.Context(), "a", data)), client.ErrTooLarge)
		for _, b := range n.Blocks() {
			if len(b.Blobs()) > 0 {
				t.Fatal("its pieces have taken slots")
			}
		}
		must(node.PostPayload(t.Context(), "a", data[:17*chain.MaxBlobSize]))
		must(node.PostPayload(t.Context(), "a", make([]byte, len(data)))) // Its pieces are all the same.
	}, func(p *chain.Params) { p.MaxBlobs = 1 })
}

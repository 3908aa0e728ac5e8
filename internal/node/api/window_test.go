package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/ages"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/storage/store"
)

// aging ends windows by its own clock, as a real node does.
type aging struct {
	api.Backend
	store *store.Store
	watch *ages.Watch
}

func (a *aging) follow(g *chain.Genesis, s *store.Store) {
	header := func(height uint64) (*chain.Header, error) {
		b, err := s.Brief(height)
		return b.Header(), err
	}
	forget := func([]byte) error { return nil }
	a.store, a.watch = s, ages.New(g, header, s.Bounds().Tip, nil, forget, ages.Reading{Monotonic: time.Now()})
}

func (a *aging) FirstInWindow() uint64 { return a.watch.Earliest() }

func (a *aging) ReviewWindow(context.Context) {
	b := a.store.Bounds()
	must(0, a.watch.Tend(b.Tip, b.Earliest, ages.Reading{Monotonic: time.Now()}))
}

// The chain stalls just before the window ends. The read comes after the next block, and before the node's timer has reviewed the window.
func TestAnExpiredBlobDoesNotComeBackWithTheFirstBlockAfterAStall(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		var backend aging
		node := n.Add(func(c *api.Config) { backend.Backend, c.Backend = c.Backend, &backend })
		backend.follow(n.Genesis, node.Store)
		receipt := must(node.Post(t.Context(), "a", []byte("old")))
		time.Sleep(time.Second / 2)
		for range retention/time.Second - 1 {
			time.Sleep(time.Second)
			backend.ReviewWindow(t.Context())
		}
		must(node.Blob(t.Context(), receipt.Commitment))

		const stall = 15 * time.Second
		n.Halt(stall)
		node.CutOff(client.Stalled)
		time.Sleep(stall)
		wantCode(t, "in the stall", errOf(node.Blob(t.Context(), receipt.Commitment)), client.ErrUnavailable)
		time.Sleep(time.Second)
		node.Heal()
		if b := node.Store.Bounds(); b.Earliest > receipt.Height {
			t.Fatalf("the headers alone have ended the window: %+v", b)
		}
		wantCode(t, "after it", errOf(node.Blob(t.Context(), receipt.Commitment)), client.ErrExpired)
	})
}

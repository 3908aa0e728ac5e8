package apitest

import (
	"context"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
	"github.com/barge-chain/barge/internal/storage/ahead"
	"github.com/barge-chain/barge/internal/storage/store"
)

// AddLagging starts a follower that gets every certified header at once, and no further block until it is healed.
// It says that it is syncing, unless [Node.CutOff] says otherwise. It also starts that follower's gateway.
func (n *Network) AddLagging(adjust ...func(*api.Config)) *Node {
	l := &lagging{gateway: backend{n.Add()}}
	node := n.Add(append([]func(*api.Config){func(c *api.Config) { l.backend, c.Backend, c.Early = c.Backend.(backend), l, l }}, adjust...)...)
	node.CutOff(client.Syncing)
	return node
}

// lagging is the backend of such a follower.
type lagging struct {
	backend
	gateway backend
}

func (l *lagging) Post(ctx context.Context, post pool.Request) ([]chain.Receipt, error) {
	return l.gateway.Post(ctx, post)
}

func (l *lagging) Confirm() <-chan struct{} { return l.gateway.Confirm() }

func (l *lagging) Testify(ctx context.Context, nonce chain.Hash) (chain.Testimony, bool) {
	return l.gateway.Testify(ctx, nonce)
}

func (l *lagging) Status() client.Status {
	status := l.backend.Status()
	if status.State == client.Syncing {
		status.CertifiedHeight = uint64(len(l.network.Blocks()))
	}
	return status
}

func (l *lagging) Run() (run ahead.Run) {
	tip := l.Store.Bounds().Tip.Height
	for _, b := range l.network.Blocks()[tip:] {
		run = run.With(b.Certified)
	}
	return run
}

func (l *lagging) NextHeader() <-chan struct{} { return l.gateway.NextCommit() }

func (*lagging) Seek(uint64) {}

func (l *lagging) Fetch(places ...store.Placement) <-chan chain.Blob {
	first := make(chan chain.Blob, 1)
	first <- l.network.Blocks()[places[0].Height-1].Blobs()[places[0].Index]
	return first
}

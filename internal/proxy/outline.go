package proxy

import (
	"context"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/node/connector"
)

// outline is a [connector.Outline] of a block that has expired, and is not in the archive.
type outline struct {
	header *chain.Header
	traces []chain.Trace
	of     backend
}

func (b backend) outline(ctx context.Context, height uint64) (connector.Outline, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*readTimeout)
	defer cancel()
	if b.watch.isFarBelow(height) {
		return nil, b.readFailure(height)
	}
	header, traces, err := b.client.TracesAt(ctx, height)
	if err != nil {
		b.warn("a read of an expired header has failed", err)
		return nil, b.readFailure(height)
	}
	return outline{header, traces, b}, nil
}

func (o outline) Header() *chain.Header { return o.header }

// Find can only rule a blob out, since a trace does not give its size.
func (o outline) Find(ref chain.BlobRef) (_ chain.Receipt, _ bool, err error) {
	if slices.Contains(o.traces, chain.TraceOf(ref)) {
		err = o.of.readFailure(o.header.Height)
	}
	return chain.Receipt{}, false, err
}

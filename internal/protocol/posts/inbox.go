package posts

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/posts/queue"
)

// Inbox takes the offers and the bytes that ingress validators send to this one, and puts each in the queue of its turn.
type Inbox struct {
	world  queueWorld
	queue  *queue.Queue // of the turn that is being planned, and of the offers that name no height
	coming *prefetcher
	strays strays
	waste  waste
}

func (in *Inbox) queues() []*queue.Queue { return append(in.coming.queues(), in.queue) }

// Offers returns how many offers are kept.
func (in *Inbox) Offers() (offers int) {
	for _, q := range in.queues() {
		offers += q.Len()
	}
	return offers
}

// Bytes returns the size of the blobs that are kept.
func (in *Inbox) Bytes() (bytes int) {
	for _, q := range in.queues() {
		bytes += q.Bytes()
	}
	return bytes
}

// IsAwaited reports whether posts wait for a later turn than ours at a height.
func (in *Inbox) IsAwaited(height uint64) bool {
	return in.coming.turns[height] != nil && in.coming.turns[height].isAwaited
}

// OnOffer takes an ingress validator's offer.
func (in *Inbox) OnOffer(ingress int, m *wire.Offer) {
	if m.Height != 0 {
		in.coming.onOffer(ingress, m)
	} else {
		in.strays.note(ingress, m)
		in.queue.Add(in.world, ingress, m)
	}
}

// OnBlob takes a blob from an ingress validator, if it was asked for.
func (in *Inbox) OnBlob(ingress int, blob chain.Blob) {
	for _, q := range in.queues() {
		if q.Deliver(ingress, blob) {
			in.world.heights.Notify(host.Fetched, blob.Commitment())
			in.world.env.WakeAt(in.world.env.Now())
		}
	}
}

// Disconnected forgets an ingress validator's offers.
func (in *Inbox) Disconnected(p *peers.Peer) {
	for _, q := range in.queues() {
		q.Forget(p.Index())
	}
}

// committed drops the offers that a block has made void.
func (in *Inbox) committed(h *chain.Header) {
	in.queue.Commit(h)
	in.strays.committed()
	in.coming.committed(h)
	in.waste.note(in.world.env.Charter, h)
}

func (in *Inbox) reset() {
	in.queue = queue.New(in.world.env.Charter)
	clear(in.coming.turns)
}

package replica

import (
	"errors"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

const heartbeatEvery = time.Second

func (r *Replica) heartbeat() *wire.Heartbeat {
	return &wire.Heartbeat{Height: r.tip.Height, Lineage: r.role.lineage()}
}

// sendHeartbeats announces each commit, and otherwise shows that we are alive.
// Two validators need none: their votes say as much.
func (r *Replica) sendHeartbeats() {
	if !r.reached(r.heartbeatAt) {
		return
	}
	r.heartbeatAt = r.host.Now().Add(heartbeatEvery)
	var to []chain.PublicKey
	for _, p := range r.peers {
		if !r.isValidator() || !p.isValidator() {
			to = append(to, p.Key)
		}
	}
	r.host.Send(r.heartbeat(), to...)
}

func (r *Replica) onFollow(p *peer, m *wire.Follow) error {
	if p.isValidator() {
		return errors.New("a validator asked to be fed")
	}
	// A new child is sent the current blobs, so each request may cost us a block.
	if m.Feed && !p.follows.take(r.host.Now(), time.Second, 2) || m.Peek && !r.mayAnswer(p) {
		return nil
	}
	r.fed = supply{}
	if reply := r.children.Request(p.Contact, m, r.role.lineage()); reply != nil {
		r.host.Send(reply, p.Key)
		r.host.Send(r.heartbeat(), p.Key)
	}
	return nil
}

// feedChildren passes on what is new of the current stream and its blobs.
func (r *Replica) feedChildren() {
	if !r.hasChanged(&r.fed) {
		return
	}
	if s := r.now.streams.Current(); r.now.decision == nil {
		r.feed(r.now.number, s.Messages(), r.gatherSome(s.Refs()))
	} else {
		r.feed(r.now.number, []wire.Message{r.now.decision.message}, r.gatherSome(r.now.decision.Header().Blobs))
	}
}

func (r *Replica) feed(height uint64, messages []wire.Message, blobs []chain.Blob) {
	for _, m := range messages {
		if to := r.children.Lacking(height, m); len(to) > 0 {
			r.host.Send(m, to...)
		}
	}
	for _, blob := range blobs {
		if to := r.children.Lacking(height, blob.Commitment()); len(to) > 0 {
			r.host.Send(&wire.Blob{Blob: blob}, to...)
		}
	}
}

package replica

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/rota"
)

// arrival is how the tip came to move.
type arrival int

const (
	byStream arrival = iota
	bySync
	byRebase
)

// commitDecision commits the current height if it is decided and every blob is here.
func (r *Replica) commitDecision() bool {
	d := r.now.decision
	if d == nil || r.err != nil {
		return false
	}
	blobs, complete := r.gather(d.Header().Blobs)
	if !complete {
		return false
	}
	block, err := d.Fill(blobs)
	return r.ok(err) && r.commit(byStream, block)
}

// commit is the one way forward, for consensus and sync alike.
func (r *Replica) commit(how arrival, blocks ...chain.Block) bool {
	for _, b := range blocks {
		// Followers check everything themselves, so they need not wait for our disk.
		// An old block they fetch by themselves, so it would reach them twice.
		if how == bySync && b.Header().Height+1 >= r.syncer.Progress().Target {
			r.feed(b.Header().Height, []wire.Message{&wire.Quorum{Proof: b.Proof()}}, b.Blobs())
		}
		r.children.NextHeight()
	}
	if !r.ok(r.store.Commit(blocks...)) {
		return false
	}
	last := blocks[len(blocks)-1]
	r.tip, r.tipProof = last.Header().Anchor(), new(last.Proof())
	if r.now = r.next; r.now.number != r.tip.Height+1 {
		r.now = newHeight(r.tip.Height + 1)
	}
	r.next = newHeight(r.tip.Height + 2)
	for _, b := range blocks {
		r.rota.Add(b.Header())
	}
	r.settle(how, blocks...)
	return true
}

// rebase is the one exception: it crosses heights that have expired.
func (r *Replica) rebase(b chain.Block) bool {
	if !r.ok(r.store.Rebase(b)) {
		return false
	}
	if r.anchor(); r.err != nil {
		return false
	}
	r.host.Notify(Event{Kind: Rebased, Height: r.tip.Height, Hash: r.tip.Hash})
	r.settle(byRebase, b)
	return true
}

// anchor takes the replica's place in the chain from the store's tip, and from nothing else.
func (r *Replica) anchor() {
	r.tip, r.rota = r.store.Bounds().Tip, rota.New(r.genesis)
	r.now, r.next = newHeight(r.tip.Height+1), newHeight(r.tip.Height+2)
	for number := r.now.number - min(r.tip.Height, uint64(r.rota.Depth())); number <= r.tip.Height; number++ {
		header, err := r.store.Header(number)
		if !r.ok(err) {
			return
		}
		r.rota.Add(header)
	}
	if r.tip.Height > 0 {
		proof, err := r.store.Proof(r.tip.Height)
		r.ok(err)
		r.tipProof = &proof
	}
}

// settle tells everyone who waits that blocks are durable. Only here is a post ever called saved.
func (r *Replica) settle(how arrival, blocks ...chain.Block) {
	usualGap := 2*r.genesis.BlockInterval.Duration + 2*time.Second
	if r.host.Now().Sub(r.committedAt) > max(r.halfWindow(), usualGap) {
		r.resumedAt = r.host.Now()
	}
	r.committedAt, r.heartbeatAt = r.host.Now(), time.Time{}
	if how == byRebase {
		// A post may be owed the receipt of a block that we crossed, which we cannot give.
		for _, post := range slices.Clone(r.pool.Posts()) {
			r.pool.Fail(post, ErrUnavailable)
		}
	}
	for _, b := range blocks {
		h := b.Header()
		r.host.Notify(Event{Kind: Committed, Height: h.Height, Round: b.Certificate().Round, Hash: b.Hash(), Header: h})
		r.pool.Commit(h, r.host.Clock(), r.committedAt)
		r.role.committed(h)
	}
	r.pool.Recheck(r.earlierReceipt)
	r.role.moved(how)
	r.receivePostponed()
	r.hold.Sweep(r.tipProof.Header.Blobs, r.ranks(), r.committedAt)
}

package replica

import (
	"errors"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/catchup"
	"github.com/barge-chain/barge/internal/storage/store"
)

// Repair fetches again a committed block whose bytes are damaged on disk.
func (r *Replica) Repair(height uint64) { r.syncer.Repair(height) }

// inspect repairs a block if it turns out to be damaged. Damage comes in runs,
// so each repair inspects its neighbours, and one read mends a whole lost file.
func (r *Replica) inspect(height uint64) {
	r.host.Background(func() func() {
		if _, err := r.store.Blobs(height); !errors.Is(err, store.ErrDamaged) {
			return nil
		}
		return func() { r.Repair(height) }
	})
}

// behind reports whether a certificate proves that we lack more than the current height.
func (r *Replica) behind() bool { return r.syncer.Progress().Target > r.now.number }

// shortLag is how many heights behind a node carries on as usual. One slow fsync
// puts it a few behind, and it has made them up before a client could retry.
const shortLag = 8

func (r *Replica) farBehind() bool { return r.syncer.Progress().Target > r.tip.Height+shortLag }

// catchUp does what the syncer asks, and reports whether the tip moved.
func (r *Replica) catchUp() (moved bool) {
	if r.err != nil {
		return false
	}
	acts := r.syncer.Step(r.host.Now(), r.tip)
	for _, request := range acts.Requests {
		r.host.Send(request.Message, request.To)
	}
	for _, ban := range acts.Bans {
		r.host.Ban(ban.Peer, ban.Reason)
	}
	if len(acts.Backfill) > 0 && !r.backfill(acts.Backfill) {
		return false
	}
	if acts.Rebase != nil {
		moved = r.rebase(*acts.Rebase)
	}
	if len(acts.Commit) > 0 && r.err == nil && r.commit(bySync, acts.Commit...) {
		r.host.Notify(Event{Kind: Synced, Height: r.tip.Height, Hash: r.tip.Hash})
		moved = true
	}
	for _, b := range acts.Repairs {
		if r.ok(r.store.Repair(b)) {
			r.host.Notify(Event{Kind: BlockRepaired, Height: b.Header().Height, Hash: b.Hash()})
			r.inspect(b.Header().Height - 1)
			r.inspect(b.Header().Height + 1)
		}
	}
	return moved || !acts.Wake.IsZero() && r.reached(acts.Wake)
}

// backfill stores linked headers, and lets the syncer skip those stored before a crash.
func (r *Replica) backfill(headers []*chain.Header) bool {
	if !r.ok(r.store.Backfill(headers)) {
		return false
	}
	link, _, err := r.store.Missing(headers[0])
	r.syncer.Backfilled(link.Height, link.Hash)
	return r.ok(err)
}

func (r *Replica) onSyncReply(p *peer, m *wire.SyncReply) {
	if !r.syncer.Expects(p.Key, m) {
		return
	}
	r.host.Background(func() func() {
		checked := catchup.Check(r.genesis, m)
		return func() { r.syncer.Receive(p.Key, checked, r.host.Now()) }
	})
}

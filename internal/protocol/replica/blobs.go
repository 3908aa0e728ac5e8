package replica

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/cargo"
)

func (r *Replica) onBlob(blob chain.Blob) {
	if _, ok := r.hold.Get(blob.Commitment()); !ok {
		r.hold.Put(blob)
		r.gained, r.receivedAt = r.gained+1, r.host.Now()
		if slices.ContainsFunc(r.now.refs(), func(ref chain.BlobRef) bool { return ref.Matches(blob) }) {
			r.syncer.Fed(r.host.Now())
		}
		r.notify(Received, blob.Commitment())
	}
}

// blob finds an uncommitted blob in memory.
func (r *Replica) blob(commitment chain.Hash) (chain.Blob, bool) {
	if blob, ok := r.hold.Get(commitment); ok {
		return blob, true
	}
	return r.pool.Blob(commitment)
}

func (r *Replica) holds(ref chain.BlobRef) bool {
	blob, ok := r.blob(ref.Commitment)
	return ok && ref.Matches(blob)
}

// gather returns the blobs of a stream or header, and whether all are here.
func (r *Replica) gather(refs []chain.BlobRef) (blobs []chain.Blob, complete bool) {
	blobs = r.gatherSome(refs)
	return blobs, len(blobs) == len(refs)
}

// gatherSome also looks among what was staged before a restart, and moves what
// it finds into the hold, where its rank protects it.
func (r *Replica) gatherSome(refs []chain.BlobRef) (blobs []chain.Blob) {
	for _, ref := range refs {
		blob, ok := r.hold.Get(ref.Commitment)
		if !ok {
			if blob, ok = r.pool.Blob(ref.Commitment); !ok {
				blob, ok = r.store.Staged(ref.Commitment)
			}
			if ok {
				r.hold.Put(blob)
				r.hold.Trim(r.ranks)
			}
		}
		if ok && ref.Matches(blob) {
			blobs = append(blobs, blob)
		}
	}
	return blobs
}

// ranks lists the blobs that are needed. Those of the current, decided, valid
// and locked blocks have rank zero and fit the budget, so no flood evicts them.
func (r *Replica) ranks() cargo.Ranks {
	ranks := cargo.Ranks{}
	r.role.rank(ranks)
	for _, h := range []*height{r.now, r.next} {
		ranks.Pin(h.streams.Current().Refs())
		if h.decision != nil {
			ranks.Pin(h.decision.Header().Blobs)
		}
	}
	return ranks
}

// supply sums up what there is to feed and to stage. Both take a look at every
// blob of the block, and most calls of Advance come after a vote or a shard.
type supply struct {
	height          *height
	round, messages int
	decided         bool
	gained          uint64
}

// hasChanged brings a supply up to date, and reports whether it was not.
func (r *Replica) hasChanged(seen *supply) bool {
	before := *seen
	*seen = supply{r.now, r.now.streams.Round(), r.now.streams.Current().Added(), r.now.decision != nil, r.gained}
	return *seen != before
}

// stageEarly writes the current stream's blobs as they arrive and syncs them in
// the background, so that the precommit and the commit find them durable.
func (r *Replica) stageEarly() {
	if !r.hasChanged(&r.staged) {
		return
	}
	var fresh []chain.Blob
	for _, blob := range r.gatherSome(r.now.streams.Current().Refs()) {
		if !r.now.staged[blob.Commitment()] {
			r.now.staged[blob.Commitment()] = true
			fresh = append(fresh, blob)
		}
	}
	if len(fresh) > 0 && r.ok(r.store.Stage(fresh...)) {
		r.host.Background(func() func() {
			if err := r.store.Sync(); err != nil {
				return func() { r.ok(err) }
			}
			return nil
		})
	}
}

// makeDurable returns once some blobs would survive a power cut.
func (r *Replica) makeDurable(blobs []chain.Blob) bool {
	return r.ok(r.store.Stage(blobs...)) && r.ok(r.store.Sync())
}

// moveToRound leaves the current round, and lets the disk drop its blobs unless they are still needed.
func (r *Replica) moveToRound(round int, keep ...chain.BlobRef) {
	r.now.streams.MoveTo(round)
	clear(r.now.staged)
	var commitments []chain.Hash
	for _, ref := range append(keep, r.now.streams.Current().Refs()...) {
		commitments = append(commitments, ref.Commitment)
	}
	r.ok(r.store.Unstage(commitments))
}

package catchup

import (
	"sort"

	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/storage/store"
)

// heightsPerNote bounds one write to the store's record of damage.
const heightsPerNote = 256

// recorder keeps the [backlog] in step with the store's record of damage, which is what says whether the node is whole.
// Whatever is on record is fetched, and whatever a reader has found damaged or the peers have denied goes on record.
type recorder struct {
	env      *host.Env
	syncer   *Syncer
	seen     *store.Damage
	recorded heights // what that has
	isBusy   bool
}

// news is what the backlog has for the recorder.
type news struct {
	unrecorded heights // damage that the store may not know of
	hasDropped bool    // A block has left the list that may still be on record.
}

// tend is told whether all that peers have sent has been stored.
func (r *recorder) tend(isStored bool) {
	b := r.syncer.backlog
	if r.followChanges(); r.isBusy {
		return
	}
	if found := b.news.unrecorded.take(heightsPerNote); len(found) > 0 {
		r.note(func() error {
			for _, height := range found {
				if err := r.env.Store.NoteDamage(height); err != nil {
					return err
				}
			}
			return nil
		})
	} else if b.inquiry.hasNews && isStored {
		lost := b.inquiry.newlyLost(r.env.Self.Key, r.recorded, r.windowStart)
		b.inquiry.hasNews = false // If the record changes, that is news again.
		if some := lost.take(heightsPerNote); len(some) > 0 {
			r.env.Logger.Error("no peer can give some blocks, which count as lost until one does", "first", some[0], "count", len(some))
			r.note(func() error { return r.env.Store.NoteLost(some) })
		}
	}
}

// windowStart returns the first height that the store keeps and that has not provably expired.
func (r *recorder) windowStart() uint64 {
	b := r.env.Store.Bounds()
	return b.Kept + uint64(sort.Search(int(max(b.Tip.Height, b.Kept)-b.Kept), func(i int) bool {
		child, err := r.env.Store.Brief(b.Linked(b.Kept + uint64(i) + 1))
		return err != nil || !r.env.Charter.Expired(child.Anchor(), b.Tip)
	}))
}

// followChanges lists what is on record for a repair, unless it is listed or on its way to the disk.
func (r *recorder) followChanges() {
	b, damage := r.syncer.backlog, r.env.Store.Damage()
	if damage == r.seen && !b.news.hasDropped {
		return
	}
	r.seen, b.news.hasDropped = damage, false
	var recorded heights
	wereLost := b.inquiry.lost
	b.inquiry.lost, b.inquiry.hasNews = nil, true
	for _, run := range damage.Within(store.Span{Low: r.env.Store.Bounds().Kept, High: endless}) {
		if recorded.add(span{run.Low, run.High}); run.IsLost {
			b.inquiry.lost.add(span{run.Low, run.High})
		}
	}
	b.gaps = b.gaps.without(recorded) // The store holds those now.
	r.recorded, b.news.unrecorded = recorded, b.news.unrecorded.without(recorded.without(b.inquiry.lost))
	b.damaged = b.damaged.without(wereLost.without(b.inquiry.lost)) // Those that have got worse are listed anew, so that every peer is asked again.
	for _, run := range recorded.without(b.damaged).without(b.storing.heights) {
		b.listRepair(run)
	}
}

func (r *recorder) note(write func() error) {
	r.isBusy = true
	r.env.Background(func() func() {
		err := write()
		return func() {
			r.isBusy, r.syncer.clock.changed = false, true
			if err != nil { // If the store has failed, the replica learns that from the store itself.
				r.env.Logger.Warn("cannot record that some blocks are damaged", "error", err)
			}
		}
	})
}

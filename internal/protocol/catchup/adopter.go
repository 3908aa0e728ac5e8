package catchup

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// adopter fills gaps from what a rebuild has set aside, while peers are asked too. It tells the backlog which blocks stay in doubt.
// With cold folders it makes another pass when files turn up there, and when more blocks are damaged.
type adopter struct {
	env    *host.Env
	syncer *Syncer

	newest   *store.Adoption // It covers all that an earlier one does.
	reviewAt time.Time       // zero until that is done, and during a review

	isLooking bool    // for such files
	finds     uint64  // of the store, before the newest pass
	tried     heights // the damaged blocks that it covers
}

func (d *adopter) begin(a *store.Adoption) {
	if b := d.syncer.backlog; a != nil {
		if d.finds, b.unread = a.Finds, nil; a.Partial {
			b.unread.add(b.older)
		}
	}
	if a.Done() {
		return
	}
	d.newest, d.reviewAt = a, time.Time{}
	d.syncer.backlog.adoptions++
	d.step(a)
}

func (d *adopter) step(a *store.Adoption) {
	d.env.Background(func() func() {
		held, err := a.Step()
		return func() {
			if err != nil {
				d.giveUp(err)
			}
			for _, height := range held {
				d.syncer.shelved(height, true)
				d.tried.add(span{height, height})
			}
			for _, height := range a.Repaired {
				d.syncer.backlog.repaired(height)
				d.tried.remove(span{height, height})
			}
			if a.Done() {
				d.review(a, func() { d.syncer.backlog.adoptions-- })
			} else {
				d.step(a)
			}
		}
	})
}

// tend looks at the blocks in doubt again, since those that the node has got meanwhile may account for their blobs.
func (d *adopter) tend() {
	d.look()
	if !d.reviewAt.IsZero() && d.syncer.backlog.hasGapIn(d.syncer.backlog.unplaced, 1) && d.env.DueOrWake(d.reviewAt) {
		d.reviewAt = time.Time{}
		d.review(d.newest, func() {})
	}
}

// look begins a pass if one may now bring something.
func (d *adopter) look() {
	s, b := d.env.Store, d.syncer.backlog
	if !s.HasCold() || d.isLooking || b.adoptions > 0 || s.Bounds().Unlinked.High > 0 {
		return
	}
	finds, lacksAny := s.ColdFinds(), len(b.damaged) > 0 || b.listed && len(b.gaps) > 0
	if !lacksAny || finds == d.finds && b.damaged.outside(d.tried) == 0 {
		return
	}
	d.isLooking, d.finds, d.tried = true, finds, slices.Clone(b.damaged)
	var damaged []store.Span
	for _, run := range b.damaged {
		damaged = append(damaged, store.Span{Low: run.first, High: run.last})
	}
	d.env.Background(func() func() {
		a, err := s.Adoption(damaged...)
		return func() {
			if d.isLooking = false; err != nil {
				d.giveUp(err)
				return
			} else if a == nil && d.finds == finds {
				b.unread = nil
			}
			d.begin(a)
		}
	})
}

func (d *adopter) review(a *store.Adoption, then func()) {
	d.env.Background(func() func() {
		unplaced, err := a.Unplaced()
		return func() {
			if b := d.syncer.backlog; err != nil {
				d.giveUp(err)
			} else if a == d.newest {
				b.unplaced = nil
				for _, height := range unplaced {
					b.unplaced.add(span{height, height})
				}
				d.reviewAt = d.env.Now().Add(timing.Probe + time.Duration(len(unplaced))*10*time.Millisecond) // Each costs a lookup.
			}
			then()
		}
	})
}

// giveUp leaves every older block in doubt. If the store has failed, the replica learns that from the store itself.
func (d *adopter) giveUp(err error) {
	d.env.Logger.Warn("cannot use some blobs that were set aside, and tries again at the next start, or when a cold disk is back", "error", err)
	d.syncer.backlog.unread.add(d.syncer.backlog.older)
}

package catchup

import (
	"time"

	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// adopter fills gaps from what a rebuild has set aside, while peers are asked too. It tells the backlog which blocks stay in doubt.
type adopter struct {
	env    *host.Env
	syncer *Syncer

	newest   *store.Adoption // It covers all that an earlier one does.
	reviewAt time.Time       // zero until that is done, and during a review
}

func (d *adopter) begin(a *store.Adoption) {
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
	if !d.reviewAt.IsZero() && d.syncer.backlog.hasGapIn(d.syncer.backlog.unplaced, 1) && d.env.DueOrWake(d.reviewAt) {
		d.reviewAt = time.Time{}
		d.review(d.newest, func() {})
	}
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
	d.env.Logger.Warn("cannot use some blobs that were set aside, and tries again at the next start", "error", err)
	d.syncer.backlog.unread.add(d.syncer.backlog.older)
}

package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/proxy/objects"
)

const (
	progressName = "/" + objects.ProgressName
	maxProgress  = 16 << 20
)

// progress says which heights are complete: the store has the block that the chain of an era has there, and the namespace's section and blobs.
type progress struct {
	Era     chain.Era  `json:"era"`
	Through uint64     `json:"through"` // the last height that was stored, whether or not it is complete
	Held    heights    `json:"held"`
	First   uint64     `json:"first"`           // the lowest height that was ever held, or saved in a stall. The checksum leaves it out, as in earlier releases
	Start   uint64     `json:"start,omitempty"` // the same, but for empty heights that were only found or fetched after they had expired
	Sum     chain.Hash `json:"checksum"`
}

func (p progress) gaps() heights { return p.Held.gaps(p.Through) }

func (p progress) checksum() chain.Hash {
	return chain.Sum(fmt.Appendf(nil, "%d %d %v", p.Era, p.Through, p.Held))
}

func (p progress) encode() []byte {
	p.Sum = p.checksum()
	data, _ := json.Marshal(p) // Numbers always encode.
	return append(data, '\n')
}

// noteDamage makes a gap, which no repair that is under way will close.
func (a *Archive) noteDamage(lost Range, key string) {
	if a.lose(lost) {
		a.log.Error("an object of the archive is missing or damaged", "object", key, "heights", lost)
	}
}

// loadProgress starts from nothing if the object is missing or damaged. All that the store has is then a gap, until it has been rechecked.
func (a *Archive) loadProgress(ctx context.Context) error {
	w := <-a.writer
	defer func() { a.writer <- w }()
	if err := a.recognize(ctx, &w.progress); err != nil {
		return err
	}
	if a.bookmark.path != "" {
		if err := a.recognize(ctx, &w.stamp); err != nil && !errors.Is(err, errUnreadable) {
			return err
		}
	}
	var saved progress
	if data := w.progress.stored; json.Unmarshal(data, &saved) == nil && saved.Sum == saved.checksum() {
		saved.Start = cmp.Or(saved.Start, saved.First) // Earlier releases lack it.
		a.assume(func(p *progress) { *p = saved })
		a.resume(&w.stamp)
	} else if data != nil {
		a.log.Error("the archive's progress is damaged, so all of it is checked again", "object", w.progress.key)
	}
	return nil
}

// verify makes sure of the store. It comes before a part is written, since a store that has none is known by that.
// A look that has ended while it waited will do, so callers do not queue for a request each.
func (a *Archive) verify(ctx context.Context) error {
	began := time.Now()
	w := <-a.writer
	defer func() { a.writer <- w }()
	if w.progress.seenAt.After(began) && !w.progress.wasReplaced && !w.stamp.wasReplaced {
		return nil
	}
	return a.recognize(ctx, &w.progress)
}

// update makes a change unless that is nil, and saves the progress. Only one runs at a time.
// Some buckets refuse two puts of a key in a second, so it may leave the saving of a change to [Archive.saveChanges].
func (a *Archive) update(ctx context.Context, change func() error) (err error) {
	w := <-a.writer
	defer func() { a.writer <- w }()
	if change != nil {
		err = change()
	}
	if err == nil && (change == nil || time.Since(w.progress.putAt) >= saveAfter) {
		err = a.rewrite(ctx, &w.progress, a.snapshot().encode())
	}
	if err == nil && time.Since(w.stamp.putAt) >= stampEvery {
		err = a.restamp(ctx, &w.stamp)
	}
	if err == nil || errors.Is(err, errUnreadable) { // One object makes the archive unusable if it stands in the way of a save.
		a.setFailure(err)
	}
	return err
}

// saveChanges saves the progress whenever it has changed outside an update, until ctx ends: a new gap at once, and anything else soon.
// So damage is remembered although no block comes.
func (a *Archive) saveChanges(ctx context.Context) {
	for isUrgent := false; ctx.Err() == nil; {
		_, newGap := a.watchGaps()
		w := <-a.writer
		isDue := (isUrgent || time.Since(w.progress.putAt) >= saveAfter) && !bytes.Equal(w.progress.stored, a.snapshot().encode())
		if a.writer <- w; isDue {
			_ = a.update(ctx, nil) // A failure shows in the report.
		}
		isUrgent = sleep(ctx, firstPause, newGap)
	}
}

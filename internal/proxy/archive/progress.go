package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

const maxProgress = 16 << 20

// progress says which heights are complete: the store has the block that the chain of an era has there, and its blobs of the namespace.
type progress struct {
	Era     chain.Era  `json:"era"`
	Through uint64     `json:"through"` // the last height that was stored, whether or not it is complete
	Held    heights    `json:"held"`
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

// written is what the store's progress can be, if it is the same store and only this process writes to it.
type written struct {
	stored      []byte // as last read or put
	attempted   []byte // by the last put, which may have landed although it failed
	wasReplaced bool   // by anything else, since the store was last usable
}

var errOtherStore = errors.New("it has none of the objects that this proxy put there, so it is not the store that was opened; bring that back, or restart the proxy")

func (a *Archive) progressKey() string { return a.root + "/progress.json" }

// noteDamage makes a gap, which no repair that is under way will close.
func (a *Archive) noteDamage(lost Range, key string) {
	if a.lose(lost) {
		a.log.Error("an object of the archive is missing or damaged", "object", key, "heights", lost)
	}
}

// loadProgress starts from nothing if the object is missing or damaged. All that the store has is then a gap, until it has been rechecked.
func (a *Archive) loadProgress(ctx context.Context) (err error) {
	w := <-a.writer
	defer func() { a.writer <- w }()
	if w.stored, err = a.get(ctx, a.progressKey(), maxProgress); err != nil {
		return err
	}
	w.attempted = w.stored
	var saved progress
	if json.Unmarshal(w.stored, &saved) == nil && saved.Sum == saved.checksum() {
		a.assume(func(p *progress) { *p = saved })
	} else if w.stored != nil {
		a.log.Error("the archive's progress is damaged, so all of it is checked again", "object", a.progressKey())
	}
	return nil
}

// update makes sure of the store, makes a change unless that is nil, and saves the progress. Only one runs at a time.
func (a *Archive) update(ctx context.Context, change func() error) error {
	w := <-a.writer
	defer func() { a.writer <- w }()
	err := a.recognize(ctx, w)
	if err == nil && change != nil {
		err = change()
	}
	if err != nil {
		return err
	}
	w.attempted = a.snapshot().encode()
	if err := a.put(ctx, a.progressKey(), w.attempted); err != nil {
		return err
	}
	w.stored = w.attempted
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failure = nil
	return nil
}

// recognize compares the store's progress with what was last written. If they differ, an older copy may have been
// put in the store's place, so all of it is doubted. A store that has no segment either is another one, and is not used.
func (a *Archive) recognize(ctx context.Context, w *written) error {
	found, err := a.get(ctx, a.progressKey(), maxProgress)
	if err != nil {
		return err
	}
	if !bytes.Equal(found, w.stored) && !bytes.Equal(found, w.attempted) {
		w.wasReplaced = true
		if a.snapshot().Through > 0 {
			err = a.request(ctx, func(ctx context.Context) error {
				for _, err := range a.store.List(ctx, a.root+"/headers", "") {
					return err
				}
				return errOtherStore
			})
		}
		if err != nil {
			return err
		}
	}
	if w.wasReplaced {
		a.log.Error("the archive's progress was not what this proxy wrote, so all of it is checked again", "object", a.progressKey())
		a.doubt(everyHeight)
	}
	w.stored, w.wasReplaced = found, false
	return nil
}

// saveChanges saves the progress whenever it has changed outside an update, until ctx ends: a new gap at once, and anything else soon.
// So damage is remembered although no block comes.
func (a *Archive) saveChanges(ctx context.Context) {
	for ctx.Err() == nil {
		_, newGap := a.watchGaps()
		w := <-a.writer
		isSaved := bytes.Equal(w.stored, a.snapshot().encode())
		if a.writer <- w; !isSaved {
			_ = a.update(ctx, nil) // A failure shows in the report.
		}
		sleep(ctx, firstPause, newGap)
	}
}

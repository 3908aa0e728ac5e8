package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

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

func (a *Archive) progressKey() string { return a.root + "/progress.json" }

func (a *Archive) snapshot() progress {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.progress
}

// watchGaps also returns a channel that is closed when another appears.
func (a *Archive) watchGaps() (heights, <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.progress.gaps(), a.newGap
}

// change wakes the workers that fill gaps, if it makes one.
func (a *Archive) change(change func(*progress)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.progress.gaps()
	change(&a.progress)
	if slices.ContainsFunc(a.progress.gaps(), func(gap Range) bool { return !before.hasAll(gap) }) {
		close(a.newGap)
		a.newGap = make(chan struct{})
	}
}

func (a *Archive) noteDamage(lost Range, key string) {
	a.log.Error("an object of the archive is missing or damaged", "object", key, "heights", lost)
	a.change(func(p *progress) {
		p.Held = p.Held.without(lost)
		a.damaged++
	})
}

// loadProgress starts from nothing if the object is missing or damaged. All that the store has is then a gap, until it has been rechecked.
func (a *Archive) loadProgress(ctx context.Context) error {
	data, err := a.get(ctx, a.progressKey(), maxProgress)
	if err != nil {
		return err
	}
	var saved progress
	if json.Unmarshal(data, &saved) == nil && saved.Sum == saved.checksum() {
		a.change(func(p *progress) { *p = saved })
	} else if data != nil {
		a.log.Error("the archive's progress is damaged, so all of it is checked again", "object", a.progressKey())
	}
	return a.saveProgress(ctx)
}

// saveProgress needs the mutex for writing, once workers run.
func (a *Archive) saveProgress(ctx context.Context) error {
	p := a.snapshot()
	p.Sum = p.checksum()
	data, _ := json.Marshal(p) // Numbers always encode.
	if err := a.put(ctx, a.progressKey(), append(data, '\n')); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.failure = nil
	return nil
}

// enter moves the progress to a later era, in which the heights above the last kept block are no longer complete. Their objects stay.
func (a *Archive) enter(ctx context.Context, era chain.Era) error {
	a.writing.Lock()
	defer a.writing.Unlock()
	before := a.snapshot()
	if era <= before.Era {
		return nil
	}
	last, err := a.lastKept(ctx, before.Held)
	if err != nil {
		return err
	}
	if last < before.Held.top() {
		a.log.Warn("the operator has given up blocks, which the archive keeps beside the new ones", "heights", Range{last + 1, before.Held.top()})
	}
	a.change(func(p *progress) {
		p.Era, p.Through, p.Held = era, last, p.Held.without(Range{last + 1, math.MaxUint64})
	})
	return a.saveProgress(ctx)
}

// lastKept returns the highest of some heights whose stored block is still on the chain, or zero.
func (a *Archive) lastKept(ctx context.Context, held heights) (uint64, error) {
	for _, r := range slices.Backward(held) {
		for height := r.To; height >= r.From; height-- {
			if _, err := a.Block(ctx, height); !errors.Is(err, ErrLacks) {
				return height, err
			}
		}
	}
	return 0, nil
}

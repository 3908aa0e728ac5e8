package indexdb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"

	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
)

// DamagedRun is consecutive blocks that await a repair.
type DamagedRun struct {
	Span
	// IsLost says that every peer has said that it cannot give them either.
	IsLost bool
}

// Damage is all the records of [TagDamaged], as runs in order. It is never changed: a batch that changes the records replaces it.
type Damage struct{ Runs []DamagedRun }

// Within returns the parts of the runs that lie in a span.
func (d *Damage) Within(heights Span) (runs []DamagedRun) {
	for _, r := range d.Runs[d.index(heights.Low):] {
		if r.Low, r.High = max(r.Low, heights.Low), min(r.High, heights.High); r.Low > r.High {
			break
		}
		runs = append(runs, r)
	}
	return runs
}

// Has reports whether a block is on record.
func (d *Damage) Has(height uint64) bool { return d.overlaps(Span{height, height}) }

// IsLost reports whether it is on record as lost.
func (d *Damage) IsLost(height uint64) bool { return d.Has(height) && d.Runs[d.index(height)].IsLost }

// Count returns how many blocks from a height on are lost, and how many others are on record.
func (d *Damage) Count(from uint64) (lost, others uint64) {
	for _, r := range d.Runs[d.index(from):] {
		if n := r.High + 1 - max(r.Low, from); r.IsLost {
			lost += n
		} else {
			others += n
		}
	}
	return lost, others
}

// index returns the place of the first run that does not end below a height.
func (d *Damage) index(height uint64) int {
	return sort.Search(len(d.Runs), func(i int) bool { return d.Runs[i].High >= height })
}

func (d *Damage) overlaps(heights Span) bool {
	i := d.index(heights.Low)
	return i < len(d.Runs) && d.Runs[i].Low <= heights.High
}

// damageChange sets the records of a run, or deletes them.
type damageChange struct {
	DamagedRun
	deletes bool
}

// with returns the damage after some changes, which is d itself if they delete nothing and set nothing.
func (d *Damage) with(changes []damageChange) *Damage {
	next := d
	for _, c := range changes {
		if c.deletes && !next.overlaps(c.Span) {
			continue
		} else if next == d {
			next = &Damage{slices.Clone(d.Runs)}
		}
		next.apply(c)
	}
	return next
}

func (d *Damage) apply(c damageChange) {
	from := d.index(max(c.Low, 1) - 1) // The neighbours are taken too, so that they can be joined.
	to := from
	for to < len(d.Runs) && d.Runs[to].Low <= c.High+1 {
		to++
	}
	var pieces []DamagedRun
	add := func(r DamagedRun) {
		if last := len(pieces) - 1; last >= 0 && pieces[last].High+1 == r.Low && pieces[last].IsLost == r.IsLost {
			pieces[last].High = r.High
		} else {
			pieces = append(pieces, r)
		}
	}
	if from < to && d.Runs[from].Low < c.Low {
		add(DamagedRun{Span{d.Runs[from].Low, c.Low - 1}, d.Runs[from].IsLost})
	}
	if !c.deletes {
		add(c.DamagedRun)
	}
	if from < to && d.Runs[to-1].High > c.High {
		add(DamagedRun{Span{c.High + 1, d.Runs[to-1].High}, d.Runs[to-1].IsLost})
	}
	d.Runs = slices.Replace(d.Runs, from, to, pieces...)
}

// SetDamaged records that a block which is held awaits a repair.
func (b *Batch) SetDamaged(height uint64) {
	b.Set(Key(TagDamaged, height), nil)
	b.damage = append(b.damage, damageChange{DamagedRun: DamagedRun{Span: Span{height, height}}})
}

// owedMark is the record of such a block if it was owed, and only a part of it has come. No count is encoded so.
var owedMark = []byte{0x80}

// SetOwed must follow [Batch.SetUncertified]. It records that the store has never had the rest of the block.
func (b *Batch) SetOwed(height uint64) { b.Set(Key(TagDamaged, height), owedMark) }

// Owed returns the blocks from a height on that have that record, in order.
func (x *Index) Owed(from uint64) (heights []uint64, _ error) {
	err := x.eachDamaged(from, func(height uint64, record []byte) {
		if bytes.Equal(record, owedMark) {
			heights = append(heights, height)
		}
	})
	return heights, err
}

// SetLost records that no peer can repair it, and how many of its blobs are sound.
func (b *Batch) SetLost(height uint64, sound int) {
	b.Set(Key(TagDamaged, height), binary.AppendUvarint(nil, uint64(sound)))
	b.damage = append(b.damage, damageChange{DamagedRun: DamagedRun{Span{height, height}, true}})
}

// SoundWhenLost returns that count, or zero if the block is not lost.
func (x *Index) SoundWhenLost(height uint64) (int, error) {
	count, err := Get(x, Key(TagDamaged, height), func(data []byte) (int, error) {
		count, _ := binary.Uvarint(data)
		return int(count), nil
	}, func() error { return folder.ErrNotFound })
	if errors.Is(err, folder.ErrNotFound) {
		return 0, nil
	}
	return count, err
}

// Damage returns the records as of the last batch. It does not touch the disk.
func (x *Index) Damage() *Damage { return x.damage.Load() }

// LoadDamage must follow [Index.Open].
func (x *Index) LoadDamage() error {
	d := new(Damage)
	err := x.eachDamaged(0, func(height uint64, record []byte) {
		d.apply(damageChange{DamagedRun: DamagedRun{Span{height, height}, len(record) > 0 && !bytes.Equal(record, owedMark)}})
	})
	x.damage.Store(d)
	return err
}

func (x *Index) eachDamaged(from uint64, visit func(height uint64, record []byte)) error {
	iter, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: Key(TagDamaged, from), UpperBound: Key(TagDamaged+1, 0)})
	if err != nil {
		return x.Explain(err)
	}
	for iter.First(); iter.Valid(); iter.Next() {
		visit(binary.BigEndian.Uint64(iter.Key()[1:]), iter.Value())
	}
	return x.Explain(iter.Close())
}

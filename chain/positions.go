package chain

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// NamespacePosition is how far an ordered namespace has come. It is zero before the first opening.
type NamespacePosition struct {
	Epoch Epoch
	Last  uint64 // the number of the last record
}

// Next returns the number that the next record must have.
func (p NamespacePosition) Next() uint64 { return p.Last + 1 }

// Why no block of this era can have a record or an opening.
var (
	ErrFenced      = errors.New("a later appender or a rollback has ended the epoch")
	ErrNumberTaken = errors.New("the number has a record already")
)

// Judge says whether a record or an opening may be committed right after p, in an era. Pools, proposers and voters all go by it.
// One that is not ready waits for those before it, unless there is an error: then it never will be.
func (p NamespacePosition) Judge(m Mark, era Era) (ready bool, never error) {
	switch {
	case m.IsOpening() && (m.Replaces < p.Epoch || m.Epoch < m.Replaces.Next(era)):
		return false, ErrFenced
	case m.IsOpening():
		return m.Replaces == p.Epoch && m.Epoch == p.Epoch.Next(era), nil
	case m.Epoch < max(p.Epoch, firstEpoch(era)):
		return false, ErrFenced
	case m.Number <= p.Last:
		return false, ErrNumberTaken
	}
	return m.Epoch == p.Epoch && m.Number == p.Next(), nil
}

// After returns the position once a record or an opening has been committed.
func (p NamespacePosition) After(m Mark) NamespacePosition {
	return NamespacePosition{m.Epoch, max(p.Last, m.Number)}
}

// before is the inverse of [NamespacePosition.After].
func (p NamespacePosition) before(m Mark) NamespacePosition {
	if m.IsOpening() {
		return NamespacePosition{m.Replaces, p.Last}
	}
	return NamespacePosition{p.Epoch, m.Number - 1}
}

// MaxOrdered is how many namespaces can be ordered. Their positions then fit in a blob.
const MaxOrdered = 2048

// Positions has the position of each namespace that has had an opening, as of one block. The header names it by its hash,
// so it is its own proof: see [Brief.CheckPositions]. It is never changed. The zero value is that of a new chain.
type Positions struct {
	entries []namedPosition // ordered by name
	blob    Blob
}

type namedPosition struct {
	name Namespace
	NamespacePosition
}

const positionsTag = "barge/1/positions\x00"

func newPositions(entries []namedPosition) Positions {
	if len(entries) == 0 {
		return Positions{}
	}
	b := binary.BigEndian.AppendUint16([]byte(positionsTag), uint16(len(entries)))
	for _, e := range entries {
		b = appendInt64s(appendName(b, string(e.name)), int64(e.Epoch), int64(e.Last))
	}
	return Positions{entries, Blob{data: b, commitment: Sum(b)}}
}

// Blob returns the encoding, which is empty for the zero value:
//
//	"barge/1/positions" 0x00 | count u16 | by rising name: length u8, name, epoch u64, last number u64
func (p Positions) Blob() Blob { return p.blob }

// Hash returns what [Header.Positions] says of p: the SHA-256 of its encoding, or zero for the zero value.
func (p Positions) Hash() Hash { return p.blob.commitment }

// DecodePositions is the inverse of [Positions.Blob]. The result does not refer to data.
func DecodePositions(data []byte) (Positions, error) {
	if len(data) == 0 {
		return Positions{}, nil
	}
	return decode(data, "positions", func(r *reader) Positions {
		r.require(string(r.bytes(len(positionsTag))) == positionsTag)
		var last Namespace
		entries := readList(r, int(r.uint16()), func(r *reader) namedPosition {
			e := namedPosition{Namespace(r.name()), NamespacePosition{Epoch(r.uint64()), r.uint64()}}
			r.require(e.name > last && e.Epoch > 0)
			last = e.name
			return e
		})
		r.require(len(entries) >= 1 && len(entries) <= MaxOrdered)
		return newPositions(entries)
	})
}

// CheckPositions returns an error unless p is the positions after the block.
func (b *Brief) CheckPositions(p Positions) error {
	if p.Hash() != b.Positions {
		return fmt.Errorf("the positions are not those of header %d", b.Height)
	}
	return nil
}

// Of returns the position of a namespace.
func (p Positions) Of(ns Namespace) NamespacePosition {
	if i, found := slices.BinarySearchFunc(p.entries, ns, func(e namedPosition, ns Namespace) int { return cmp.Compare(e.name, ns) }); found {
		return p.entries[i].NamespacePosition
	}
	return NamespacePosition{}
}

// All yields the namespaces that have had an opening, by name.
func (p Positions) All() iter.Seq2[Namespace, NamespacePosition] {
	return func(yield func(Namespace, NamespacePosition) bool) {
		for _, e := range p.entries {
			if !yield(e.name, e.NamespacePosition) {
				return
			}
		}
	}
}

// After returns the positions after a block that commits some blobs, if p is those of its parent. It judges none of them.
func (p Positions) After(committed []BlobRef) Positions {
	return p.moved(slices.All(committed), NamespacePosition.After)
}

// Before is the inverse of [Positions.After].
func (p Positions) Before(committed []BlobRef) Positions {
	return p.moved(slices.Backward(committed), NamespacePosition.before)
}

func (p Positions) moved(refs iter.Seq2[int, BlobRef], step func(NamespacePosition, Mark) NamespacePosition) Positions {
	var all map[Namespace]NamespacePosition
	for _, ref := range refs {
		if !ref.IsOrdered() {
			continue
		}
		if all == nil {
			all = maps.Collect(p.All())
		}
		all[ref.Namespace] = step(all[ref.Namespace], ref.Mark)
	}
	if all == nil {
		return p
	}
	var entries []namedPosition
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if all[name].Epoch > 0 {
			entries = append(entries, namedPosition{name, all[name]})
		}
	}
	return newPositions(entries)
}

// Cursor follows the positions through blobs that are not committed yet. A nil one is good for all blobs but records and openings.
type Cursor struct {
	start Positions
	era   Era
	moved map[Namespace]NamespacePosition
}

// Cursor returns one that stands at p, for the blocks of an era.
func (p Positions) Cursor(era Era) *Cursor { return &Cursor{start: p, era: era} }

// Clone returns a cursor that stands where c does, and moves by itself.
func (c *Cursor) Clone() *Cursor {
	if c == nil {
		return nil
	}
	return &Cursor{c.start, c.era, maps.Clone(c.moved)}
}

// At returns where c stands in a namespace.
func (c *Cursor) At(ns Namespace) NamespacePosition {
	if p, hasMoved := c.moved[ns]; hasMoved {
		return p
	}
	return c.start.Of(ns)
}

// Judge is [NamespacePosition.Judge] where c stands. A blob that is neither a record nor an opening is always ready.
func (c *Cursor) Judge(ref BlobRef) (ready bool, never error) {
	if !ref.IsOrdered() {
		return true, nil
	}
	return c.At(ref.Namespace).Judge(ref.Mark, c.era)
}

// Take reports whether a blob is ready, and then moves c past it.
func (c *Cursor) Take(ref BlobRef) (ready bool) {
	if ready, _ = c.Judge(ref); ready && ref.IsOrdered() {
		if c.moved == nil {
			c.moved = map[Namespace]NamespacePosition{}
		}
		c.moved[ref.Namespace] = c.At(ref.Namespace).After(ref.Mark)
	}
	return ready
}

package store

import (
	"cmp"
	"errors"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// Placement is where a blob was committed, and the date and elapsed time of that block.
type Placement struct {
	Height  uint64
	Index   int
	Time    chain.Time
	Elapsed time.Duration
	Doubted time.Duration // by how much its receipt's date is before Time
}

// PlacementIn returns the place of one of a header's blobs.
func PlacementIn[H chain.Header | chain.Brief](header *H, index int) Placement {
	h := chain.Header(*header)
	return Placement{h.Height, index, h.Time, h.Elapsed, h.Time.Sub(h.ReceiptDate())}
}

// ReceiptDate returns the date that the blob's receipt counts its window from.
func (p Placement) ReceiptDate() chain.Time { return p.Time.Add(-p.Doubted) }

// query is for the blobs that have some of the fields of a reference.
type query struct {
	ref                        chain.BlobRef
	trace                      chain.Trace
	bytes, namespace, manifest bool // which fields count
}

func byBytes(c chain.Hash) query {
	return query{ref: chain.BlobRef{Commitment: c}, trace: chain.Trace(c), bytes: true}
}

func byPost(ref chain.BlobRef, marked bool) query {
	return query{ref, chain.TraceOf(ref), true, true, marked}
}

func (q query) matches(ref chain.BlobRef) bool {
	return (!q.bytes || ref.Commitment == q.ref.Commitment) && (!q.namespace || ref.Namespace == q.ref.Namespace) && (!q.manifest || ref.Manifest == q.ref.Manifest)
}

func (q query) mayMatch(t chain.Trace) bool {
	const name, mark = chain.TraceKeySize, indexdb.TraceSize - 1
	if !q.manifest {
		t[mark] = t[mark]&^1 | q.trace[mark]&1
	}
	return (!q.bytes || [name]byte(t[:]) == [name]byte(q.trace[:])) && (!q.namespace || [indexdb.TraceSize - name]byte(t[name:]) == [indexdb.TraceSize - name]byte(q.trace[name:]))
}

// placements returns the blobs of a committed block that match. If the one that a hint names does, that is the last, and is returned alone.
func (s *Store) placements(height uint64, hinted int, q query) (found []Placement, err error) {
	b, err := s.ledger.Brief(height)
	if errors.Is(err, ErrUnlinked) { // The hint may be of another branch.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if hinted != indexdb.NoIndex && hinted < b.Count() {
		found, err = s.matching(b, hinted, hinted+1, q)
	}
	if len(found) > 0 || err != nil {
		return found, err
	}
	return s.matching(b, 0, b.Count(), q)
}

// matching goes by the traces. Before version 3 no tails complete their commitments, so while a block has its references, it compares those too.
func (s *Store) matching(b *chain.Brief, from, to int, q query) (found []Placement, err error) {
	if h := s.ledger.LastHeaders.Find(b.Height); h != nil && s.ledger.Pruned(b.Height) == nil {
		for i := from; i < to; i++ {
			if q.matches(h.Blobs[i]) {
				found = append(found, PlacementIn(b, i))
			}
		}
		return found, nil
	}
	traces, tails, err := s.index.Traces(b, from, to)
	for i, t := range traces {
		if !q.mayMatch(t) || q.bytes && tails != nil && tails[i] != chain.TailOf(q.ref.Commitment) {
			continue
		}
		if q.bytes {
			if ref, err := s.ledger.Ref(b, from+i); err == nil && !q.matches(ref) {
				continue
			} else if err != nil && !IsAbsent(err) && !errors.Is(err, ErrDamaged) {
				return nil, err
			}
		}
		found = append(found, PlacementIn(b, from+i))
	}
	return found, err
}

// copies visits the hints for some bytes from a height down, for as long as visit asks for more.
func (s *Store) copies(q query, through uint64, visit func(height uint64, index int) (more bool, err error)) error {
	if !q.namespace {
		return s.index.Hints(indexdb.CommitmentTopic(q.trace), through, visit)
	}
	more := true
	err := s.index.Hints(indexdb.PostTopic(q.trace), through, func(height uint64, index int) (_ bool, err error) {
		more, err = visit(height, index)
		return more, err
	})
	if err != nil || !more || through == 0 {
		return err
	}
	if begins, err := s.beginsUnversioned(); !begins {
		return err
	}
	return s.index.Hints(indexdb.PostTopic9(q.ref), through, visit)
}

// Newest finds the last block that holds some bytes, even if it has expired. It fails with [ErrUnlinked] if that may be one whose header or hints are missing.
func (s *Store) Newest(c chain.Hash) (Placement, bool, error) { return s.newest(byBytes(c), anyHeight) }

// NewestIn is [Store.Newest] within one namespace.
func (s *Store) NewestIn(ns chain.Namespace, c chain.Hash) (Placement, bool, error) {
	return s.newest(byPost(chain.BlobRef{Namespace: ns, Commitment: c}, false), anyHeight)
}

// NewestOf is [Store.NewestIn] up to a height, and tells a manifest from a plain blob with the same bytes.
func (s *Store) NewestOf(ref chain.BlobRef, through uint64) (Placement, bool, error) {
	return s.newest(byPost(ref, true), through)
}

const anyHeight = 1<<64 - 1

func (s *Store) newest(q query, through uint64) (Placement, bool, error) {
	before := s.Bounds().Debt         // It may shrink during the search, and a new base may add to it.
	if before.Unhinted.Has(through) { // A pointer names its block, and so needs no hint.
		if found, err := read(s, func() ([]Placement, error) { return s.placements(through, indexdb.NoIndex, q) }); err != nil {
			return Placement{}, false, err
		} else if len(found) > 0 {
			return found[len(found)-1], true, nil
		}
	}
	place, found, err := s.newestLinked(q, through)
	if err == nil && (before.HidesAny(place.Height, through) || s.Bounds().HidesAny(place.Height, through)) {
		return Placement{}, false, ErrUnlinked
	}
	return place, found, err
}

// newestLinked looks only at the blocks whose headers and hints are held.
func (s *Store) newestLinked(q query, through uint64) (Placement, bool, error) {
	found, err := read(s, func() (found []Placement, err error) {
		err = s.copies(q, min(through, s.Bounds().Tip.Height), func(height uint64, index int) (bool, error) {
			found, err = s.placements(height, index, q)
			return len(found) == 0, err
		})
		return found, err
	})
	if err != nil || len(found) == 0 {
		return Placement{}, false, err
	}
	return found[len(found)-1], true, nil
}

// Copy is [Store.Newest] for a reader of the bytes. If their last block is an older one that is not whole, an earlier one inside the window may be held.
func (s *Store) Copy(c chain.Hash) (Placement, bool, error) { return s.heldCopy(byBytes(c)) }

// CopyIn is [Store.Copy] within one namespace.
func (s *Store) CopyIn(ns chain.Namespace, c chain.Hash) (Placement, bool, error) {
	return s.heldCopy(byPost(chain.BlobRef{Namespace: ns, Commitment: c}, false))
}

// CopyOf is [Store.CopyIn] that tells a manifest from a plain blob with the same bytes.
func (s *Store) CopyOf(ref chain.BlobRef) (Placement, bool, error) {
	return s.heldCopy(byPost(ref, true))
}

func (s *Store) heldCopy(q query) (Placement, bool, error) {
	place, found, err := s.newest(q, anyHeight)
	if !found || place.Height > s.Bounds().Older.High {
		return place, found, err
	}
	held, err := read(s, func() (held []Placement, err error) {
		err = s.copies(q, place.Height, func(height uint64, index int) (bool, error) {
			if height < s.Bounds().Oldest() {
				return false, nil
			}
			if first, err := s.ledger.FirstHeld(height); err != nil || first > height {
				return err == nil, err
			}
			copies, err := s.placements(height, index, q)
			if err != nil || len(copies) == 0 {
				return err == nil, err
			}
			last := copies[len(copies)-1]
			missing, err := s.awaitsRepair(last)
			if !missing || len(held) == 0 {
				held = []Placement{last}
			}
			return missing, err
		})
		return held, err
	})
	return append(held, place)[0], err == nil, err
}

// awaitsRepair reports whether a blob's block is on record as damaged, and the blob itself cannot be read.
func (s *Store) awaitsRepair(p Placement) (bool, error) {
	if !s.Damage().Has(p.Height) {
		return false, nil
	}
	_, err := s.placed(p)
	if Repairable(err) || IsAbsent(err) {
		return true, nil
	}
	return false, err
}

// List returns up to limit blobs of a namespace in chain order, expired ones
// too, from one place up to and including the block at toHeight.
func (s *Store) List(ns chain.Namespace, fromHeight uint64, fromIndex int, toHeight uint64, limit int) ([]Placement, error) {
	q := byPost(chain.BlobRef{Namespace: ns}, false)
	q.bytes = false
	return read(s, func() (list []Placement, err error) {
		toHeight = min(toHeight, s.Bounds().Tip.Height)
		visit := func(height uint64, _ int) (bool, error) {
			if height > toHeight {
				return false, nil
			}
			found, err := s.placements(height, indexdb.NoIndex, q)
			for _, p := range found {
				if len(list) < limit && (height > fromHeight || p.Index >= fromIndex) {
					list = append(list, p)
				}
			}
			return len(list) < limit, err
		}
		switch before := s.Bounds().Debt; {
		case fromHeight == toHeight && before.Unhinted.Has(toHeight): // One block needs no hint.
			_, err = visit(toHeight, indexdb.NoIndex)
		case before.HidesAny(fromHeight, toHeight):
			return nil, ErrUnlinked
		default:
			err = s.index.Hints(indexdb.NamespaceTopic(q.trace), fromHeight, visit)
		}
		return list, cmp.Or(err, s.ledger.RequireHeaders(fromHeight, toHeight))
	})
}

// Traces returns those of all the blobs of any block from 1 to the tip.
func (s *Store) Traces(height uint64) ([]chain.Trace, error) {
	return withBrief(s, height, func(b *chain.Brief) ([]chain.Trace, error) {
		traces, _, err := s.index.Traces(b, 0, b.Count())
		return traces, err
	})
}

// beginsUnversioned reports whether the chain, which has a block, may have any header of version 0.
func (s *Store) beginsUnversioned() (bool, error) {
	first := s.first.Load()
	if first == nil && s.Bounds().Unlinked.Has(1) {
		return true, nil
	} else if first == nil {
		var err error
		if first, err = s.index.Brief(1); err != nil {
			return false, err
		}
		s.first.Store(first)
	}
	return first.Version == 0, nil
}

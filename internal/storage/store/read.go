package store

import (
	"errors"
	"fmt"
	"time"

	"github.com/barge-chain/barge/chain"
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
func PlacementIn(h *chain.Header, index int) Placement {
	return Placement{h.Height, index, h.Time, h.Elapsed, h.Time.Sub(h.ReceiptDate())}
}

// ReceiptDate returns the date that the blob's receipt counts its window from.
func (p Placement) ReceiptDate() chain.Time { return p.Time.Add(-p.Doubted) }

// Header returns any header from 1 to the tip. Headers are kept for good.
// During a rebuild it returns those that are linked to the last commit so far, since a peer's rebuild may wait for one.
func (s *Store) Header(height uint64) (*chain.Header, error) {
	return read(s, func() (*chain.Header, error) {
		if r := s.rebuild.Load(); r != nil && r.hasLinked(height) {
			return s.index.header(height)
		}
		return s.header(height)
	})
}

// Proof returns a header with its certificate, or [ErrPruned] below [Bounds.Kept].
// It fails with [ErrDamaged] if a rebuild found no copy of the certificate.
func (s *Store) Proof(height uint64) (chain.Proof, error) {
	return read(s, func() (chain.Proof, error) { return s.proof(height) })
}

// LastCommit returns the proof of the highest block that this node has committed, or nil if there is none.
// Unlike [Store.Bounds], it knows that block while the index is being rebuilt.
func (s *Store) LastCommit() (*chain.Proof, error) {
	return read(s, func() (*chain.Proof, error) {
		st := s.current.Load()
		height := max(st.Tip.Height, st.Rebuild.Goal.Tip.Height)
		if height == 0 {
			return nil, nil
		}
		header, err := s.index.header(height)
		if err != nil {
			return nil, err
		}
		certificate, err := getKept(s, tagCertificate, height, chain.DecodeCertificate)
		if err != nil {
			return nil, err
		}
		return &chain.Proof{Header: header, Certificate: certificate}, nil
	})
}

// Blob returns one blob of a block, checked against the header. It fails with
// [ErrPruned] below [Bounds.Kept], and with [ErrDamaged] if the bytes are bad.
func (s *Store) Blob(height uint64, index int) (chain.Blob, error) {
	return read(s, func() (chain.Blob, error) { return s.placed(Placement{Height: height, Index: index}) })
}

func (s *Store) placed(p Placement) (chain.Blob, error) {
	h, at, err := s.locate(p.Height, p.Index)
	if err != nil {
		return chain.Blob{}, err
	}
	return s.blob(h, p.Index, at)
}

func (s *Store) locate(height uint64, index int) (*chain.Header, location, error) {
	h, err := s.header(height)
	if err != nil {
		return nil, location{}, err
	}
	if index < 0 || index >= len(h.Blobs) {
		return nil, location{}, fmt.Errorf("blob %d of block %d: %w", index, height, ErrNotFound)
	}
	places, err := s.places(h)
	if err != nil {
		return nil, location{}, err
	}
	return h, places[index], nil
}

// Blobs is [Store.Blob] for all the blobs of a block, in order.
func (s *Store) Blobs(height uint64) ([]chain.Blob, error) {
	return read(s, func() ([]chain.Blob, error) {
		h, err := s.header(height)
		if err != nil {
			return nil, err
		}
		return s.blobs(h)
	})
}

// Newest finds the last block that holds some bytes, even if it has expired.
func (s *Store) Newest(c chain.Hash) (Placement, bool, error) {
	return s.newest(commitmentTopic(c), func(ref chain.BlobRef) bool { return ref.Commitment == c })
}

// Copy is [Store.Newest] for a reader of the bytes. If their last block is an older one that is not whole, an earlier one inside the window may be held.
func (s *Store) Copy(c chain.Hash) (Placement, bool, error) {
	return s.heldCopy(commitmentTopic(c), func(ref chain.BlobRef) bool { return ref.Commitment == c })
}

// CopyIn is [Store.Copy] within one namespace.
func (s *Store) CopyIn(ns chain.Namespace, c chain.Hash) (Placement, bool, error) {
	return s.heldCopy(postTopic(ns, c), chain.BlobRef{Namespace: ns, Commitment: c}.Repeats)
}

func (s *Store) heldCopy(t topic, matches func(chain.BlobRef) bool) (Placement, bool, error) {
	place, found, err := s.newest(t, matches)
	if !found || place.Height > s.Bounds().Older.High {
		return place, found, err
	}
	held, err := read(s, func() (held []Placement, err error) {
		err = s.index.hints(t, place.Height, func(height uint64) (bool, error) {
			if height < s.Bounds().Oldest() {
				return false, nil
			}
			if first, err := s.firstHeld(height); err != nil || first > height {
				return err == nil, err
			}
			copies, err := s.placements(height, matches)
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
	damage, err := s.recordedDamage(Span{p.Height, p.Height})
	if len(damage) == 0 {
		return false, err
	}
	if _, err = s.placed(p); Repairable(err) || errors.Is(err, ErrPruned) {
		return true, nil
	}
	return false, err
}

// NewestIn is [Store.Newest] within one namespace.
func (s *Store) NewestIn(ns chain.Namespace, c chain.Hash) (Placement, bool, error) {
	return s.newest(postTopic(ns, c), chain.BlobRef{Namespace: ns, Commitment: c}.Repeats)
}

func (s *Store) newest(t topic, matches func(chain.BlobRef) bool) (Placement, bool, error) {
	found, err := read(s, func() (found []Placement, err error) {
		err = s.index.hints(t, s.Bounds().Tip.Height, func(height uint64) (bool, error) {
			found, err = s.placements(height, matches)
			return len(found) == 0, err
		})
		return found, err
	})
	if err != nil || len(found) == 0 {
		return Placement{}, false, err
	}
	return found[len(found)-1], true, nil
}

// List returns up to limit blobs of a namespace in chain order, expired ones
// too, from one place up to and including the block at toHeight.
func (s *Store) List(ns chain.Namespace, fromHeight uint64, fromIndex int, toHeight uint64, limit int) ([]Placement, error) {
	return read(s, func() (list []Placement, err error) {
		toHeight = min(toHeight, s.Bounds().Tip.Height)
		err = s.index.hints(namespaceTopic(ns), fromHeight, func(height uint64) (bool, error) {
			if height > toHeight {
				return false, nil
			}
			found, err := s.placements(height, func(ref chain.BlobRef) bool { return ref.Namespace == ns })
			for _, p := range found {
				if len(list) < limit && (height > fromHeight || p.Index >= fromIndex) {
					list = append(list, p)
				}
			}
			return len(list) < limit, err
		})
		return list, err
	})
}

func (s *Store) placements(height uint64, matches func(chain.BlobRef) bool) ([]Placement, error) {
	h, err := s.header(height)
	if err != nil {
		return nil, err
	}
	var found []Placement
	for i, ref := range h.Blobs {
		if matches(ref) {
			found = append(found, PlacementIn(h, i))
		}
	}
	return found, nil
}

func (s *Store) header(height uint64) (*chain.Header, error) {
	if height == 0 || height > s.Bounds().Tip.Height {
		return nil, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	return s.index.header(height)
}

func (s *Store) proof(height uint64) (chain.Proof, error) {
	h, err := s.header(height)
	if err != nil {
		return chain.Proof{}, err
	}
	c, err := getKept(s, tagCertificate, height, func(data []byte) (*chain.Certificate, error) {
		if len(data) == 0 {
			return nil, nil
		}
		return chain.DecodeCertificate(data)
	})
	if err != nil {
		return chain.Proof{}, err
	}
	if c == nil {
		return chain.Proof{}, fmt.Errorf("the certificate of block %d: %w, and lost with an earlier index", height, ErrDamaged)
	}
	return chain.Proof{Header: h, Certificate: c}, nil
}

func (s *Store) layout(height uint64) (layout, error) {
	return getKept(s, tagLayout, height, decodeLayout)
}

// places returns where each blob of a committed header is.
func (s *Store) places(h *chain.Header) ([]location, error) {
	l, err := s.layout(h.Height)
	if err == nil && len(l.Blobs) != len(h.Blobs) {
		err = s.fuse.corrupt(fmt.Errorf("the layout of block %d does not fit its header", h.Height))
	}
	return l.Blobs, err
}

func (s *Store) blobs(h *chain.Header) ([]chain.Blob, error) {
	places, err := s.places(h)
	if err != nil {
		return nil, err
	}
	blobs := make([]chain.Blob, len(places))
	for i, at := range places {
		if blobs[i], err = s.blob(h, i, at); err != nil {
			return nil, err
		}
	}
	return blobs, nil
}

func (s *Store) blob(h *chain.Header, index int, at location) (chain.Blob, error) {
	b, err := s.segments.read(at, h.Blobs[index], NoWait)
	if err == nil {
		return b, nil
	}
	if pruned := s.pruned(h.Height); errors.Is(err, ErrDamaged) && pruned != nil {
		return chain.Blob{}, pruned
	}
	return chain.Blob{}, fmt.Errorf("blob %d of block %d: %w", index, h.Height, err)
}

// getKept reads a record that goes when its block is pruned.
func getKept[T any](s *Store, tag byte, height uint64, decode func([]byte) (T, error)) (T, error) {
	if err := s.pruned(height); err != nil {
		var zero T
		return zero, err
	}
	return get(s.index, key(tag, height), decode, func() error { return s.absent(height) })
}

// pruned fails if a block has been given up. Kept moves before anything is
// deleted, so a read that finds something missing asks again, and only then
// calls it damage.
func (s *Store) pruned(height uint64) error {
	if height < s.Bounds().Kept {
		return fmt.Errorf("block %d: %w", height, ErrPruned)
	}
	return nil
}

package store

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Audit is [Store.Holdings] for a copy, which may have damage that its node has yet to find. It reads and checks the blobs of every
// block that has one in a file for which isProved is false, or that may be on record only for its certificate. It also returns the names of the files that it has thereby proved.
func (s *Store) Audit(ctx context.Context, isProved func(name string) bool) (_ Holdings, proved []string, _ error) {
	nameOf := func(segment uint64) string {
		return path.Join(blobsFolder, s.fuse.FS.PathBase(s.segments.Path(segment)))
	}
	isSound, floor := map[uint64]bool{}, uint64(0)
	held, err := s.holdings(func(height uint64, l segfile.Layout, isDamaged bool) (bool, error) {
		if isDamaged {
			isDamaged = !s.lacksOnlyCertificate(height)
		} else if slices.ContainsFunc(l.Runs, func(r segfile.Run) bool { return !isProved(nameOf(r.At.Segment)) }) {
			h, err := s.ledger.Header(height)
			if err == nil {
				err = s.checkRows(h)
			}
			if isDamaged = errors.Is(err, ErrDamaged); err != nil && !isDamaged && !IsAbsent(err) {
				return false, err
			}
		}
		for _, r := range l.Runs {
			was, isKnown := isSound[r.At.Segment]
			isSound[r.At.Segment] = !isDamaged && (was || !isKnown)
		}
		floor = l.Floor
		return isDamaged, ctx.Err()
	})
	for segment, isSound := range isSound {
		if isSound && (segment < floor || segment >= segfile.FirstShelf) { // Any other may have staged blobs of later blocks.
			proved = append(proved, nameOf(segment))
		}
	}
	return held, proved, err
}

// lacksOnlyCertificate reads the blobs of a block that has no certificate. The record of damage does not say what a block lacks.
func (s *Store) lacksOnlyCertificate(height uint64) bool {
	if _, err := s.ledger.Certificate(height); !errors.Is(err, ErrDamaged) {
		return false
	}
	h, err := s.ledger.Header(height)
	return err == nil && s.checkRows(h) == nil
}

// HasBlobs reports whether a file of a store is one of those that [Store.Audit] reads.
func HasBlobs(name string) bool {
	_, isSegment := segmentOf(name)
	return isSegment
}

// FirstKeptBy returns the first height that the store would still hold if it had always been run with some options.
// That is below [Bounds.Kept] if it has been pruned under a shorter window.
func (s *Store) FirstKeptBy(o Options) (uint64, error) {
	b := s.Bounds()
	switch {
	case o.Archive:
		return min(1, b.Kept), nil
	case o.Keep == 0:
		return b.Kept, nil
	}
	windowFor := func(retention time.Duration) time.Duration { return max(o.Keep, retention) }
	return read(s, func() (uint64, error) {
		return firstNot(1, b.Kept, func(height uint64) (bool, error) {
			next, err := s.index.Brief(b.Linked(height + 1))
			return err == nil && s.genesis.WindowLeftBy(windowFor, next.Anchor(), b.Tip) < 0, err
		})
	})
}

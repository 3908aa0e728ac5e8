package store

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/cold"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// A write below the tip holds the lock that commits need, so it must not touch a cold disk. When it comes to one, it returns what it
// wants done there. That is done with no lock held, and the write begins again and finds it done. The headers and the layouts fix each
// record's place and bytes, so it does no harm to write one early, or twice.

// coldFirst is that request.
type coldFirst struct {
	places  []segfile.Location
	records []segfile.Record
	check   *chain.Header // of a block whose blobs must be read
}

func (*coldFirst) Error() string { return "a cold folder must be used first" }

// Is gives the answer of a call that must not wait.
func (*coldFirst) Is(target error) bool { return target == ErrOffline }

// AwaitReserve is [Store.SettleReserve] for a caller that can wait for a cold disk. That one fails with [ErrOffline] instead.
func (s *Store) AwaitReserve() error { return s.withCold(s.SettleReserve) }

// doneCold is what has been done for the writes that are under way. Each result counts until a cold file is next found missing.
type doneCold struct {
	written sync.Map // from a segfile.Location to the count of losses before the write
	read    sync.Map // from a height to a coldRead
}

type coldRead struct {
	whole  bool
	losses uint64
}

// withCold runs a write until it wants nothing more of the cold disks.
func (s *Store) withCold(write func() error) error {
	var done []*coldFirst
	defer func() {
		for _, first := range done {
			s.doneCold.forget(first)
		}
	}()
	for {
		err := write()
		first, wanted := errors.AsType[*coldFirst](err)
		if !wanted {
			return err
		}
		done = append(done, first)
		if err := s.doCold(first); err != nil {
			return err
		}
	}
}

func (d *doneCold) forget(first *coldFirst) {
	for _, at := range first.places {
		d.written.Delete(at)
	}
	if first.check != nil {
		d.read.Delete(first.check.Height)
	}
}

func (s *Store) doCold(first *coldFirst) error {
	losses, _ := s.segments.Cold.Losses()
	if h := first.check; h != nil {
		_, err := read(s, func() (none struct{}, err error) {
			if _, err = s.blobs(h.Height, 0, h.Blobs); err == nil {
				err = s.syncFiles(h, true)
			}
			return none, err
		})
		if errors.Is(err, ErrOffline) {
			return err
		}
		s.doneCold.read.Store(h.Height, coldRead{err == nil, losses})
	}
	pieces := map[uint64][]cold.Piece{}
	for i, at := range first.places { // Records that follow each other take one write.
		list := pieces[at.Segment]
		if last := len(list) - 1; last < 0 || list[last].Offset+int64(len(list[last].Data)) != int64(at.Offset) || len(list[last].Data) > segfile.GatherDirect {
			list = append(list, cold.Piece{Offset: int64(at.Offset)})
		}
		last := &list[len(list)-1]
		last.Data, pieces[at.Segment] = append(append(last.Data, first.records[i].Head[:]...), first.records[i].Body...), list
	}
	var failure error // Each file is tried, since a write also ends its claim.
	for _, n := range slices.Sorted(maps.Keys(pieces)) {
		failure = errors.Join(failure, s.segments.Cold.Write(n, pieces[n]))
	}
	for i := 0; i < len(first.places) && failure == nil; i++ {
		s.doneCold.written.Store(first.places[i], losses)
	}
	return failure
}

// leaveCold returns those of some records that belong on the fast disk, once the others have been written.
func (s *Store) leaveCold(places []segfile.Location, records []segfile.Record) (hot []segfile.Location, itsRecords []segfile.Record, err error) {
	if !s.HasCold() {
		return places, records, nil
	}
	first, isCold := &coldFirst{}, map[uint64]bool{}
	losses, _ := s.segments.Cold.Losses()
	for i, at := range places {
		if _, known := isCold[at.Segment]; !known {
			if isCold[at.Segment], err = s.segments.Cold.Claim(at.Segment, s.coldEdges); err != nil {
				return nil, nil, err
			}
		}
		if !isCold[at.Segment] {
			hot, itsRecords = append(hot, at), append(itsRecords, records[i])
		} else if when, _ := s.doneCold.written.Load(at); when != losses {
			first.places, first.records = append(first.places, at), append(first.records, records[i])
		}
	}
	if len(first.places) > 0 {
		return nil, nil, first
	}
	return hot, itsRecords, nil
}

// isWhole reports whether every blob of a block can be read, for a write.
func (s *Store) isWhole(h *chain.Header) (bool, error) {
	places, _ := s.ledger.Places(h.Height, 0, h.Blobs) // The read meets the same failure.
	if !slices.ContainsFunc(places, func(at segfile.Location) bool { return s.segments.IsCold(at.Segment) }) {
		_, err := s.blobs(h.Height, 0, h.Blobs)
		return err == nil, nil
	}
	losses, _ := s.segments.Cold.Losses()
	if found, ok := s.doneCold.read.Load(h.Height); ok && found.(coldRead).losses == losses {
		return found.(coldRead).whole, nil
	}
	return false, &coldFirst{check: h}
}

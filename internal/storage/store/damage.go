package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"

	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/sectors"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// A block that is found damaged stays on record in the index until it is repaired or pruned. Nothing else may show the damage
// to a start, since a segment that is partly repaired can have its full length. So the record must outlast the index too, and a
// file beside the segments has a copy. That may name blocks which have been repaired since:
//
//	any number of (low u64 | high u64) | CRC-32C of all that u32
const damageFile = "damaged"

type (
	// Damage is the blocks that are on record as awaiting a repair.
	Damage = indexdb.Damage
	// DamagedRun is some of them.
	DamagedRun = indexdb.DamagedRun
)

// Damage does not touch the disk. It returns the same pointer until the record changes.
func (s *Store) Damage() *Damage { return s.index.Damage() }

// NoteDamage reads a block, and puts it on record if it is damaged, or back among the damaged ones if it was lost and has got worse. It may wait for a cold disk.
func (s *Store) NoteDamage(height uint64) error {
	if s.Damage().Has(height) {
		return s.reviewLost([]uint64{height})
	}
	_, err := read(s, func() (none struct{}, _ error) {
		proof, err := s.ledger.Proof(height)
		if err != nil {
			return none, err
		}
		return none, s.checkRows(proof.Header)
	})
	if !Repairable(err) { // The next read or scrub tries again.
		return s.Err()
	}
	return s.write(&s.writing, func() error {
		beside, err := s.shortAround(height)
		if err != nil {
			return err
		}
		return s.recordDamage(append(beside, height))
	})
}

// shortAround returns the blocks near one whose file is missing or cut short, that have the same fate. It returns none for a block whose file is not.
// They must go on record before that one is repaired, which may give the file its full length.
func (s *Store) shortAround(height uint64) ([]uint64, error) {
	v := &survey{store: s, sizes: map[uint64]int64{}}
	err := s.index.Layouts(Span{Low: height, High: height}, v.checkBlobs)
	if err == nil && len(v.withoutBlob) > 0 {
		bounds := s.Bounds()
		v.withoutBlob = nil
		err = s.index.Layouts(Span{Low: max(bounds.Kept, height-min(height, heightsPerSurvey)), High: min(bounds.Tip.Height, height+heightsPerSurvey)}, v.checkBlobs)
	}
	if Repairable(err) { // The disk cannot tell a file's length, and writing it anew may cure that.
		err = nil
	}
	return v.withoutBlob, err
}

// recordDamage puts blocks that are held on record, unless they are already.
func (s *Store) recordDamage(heights []uint64) error {
	damage, changes := s.Damage(), s.index.NewBatch()
	runs := spansOf(damage.Runs)
	for _, height := range heights {
		if damage.Has(height) || s.ledger.Pruned(height) != nil {
			continue
		}
		if last := len(runs) - 1; last >= 0 && runs[last].High+1 == height {
			runs[last].High = height
		} else {
			runs = append(runs, Span{Low: height, High: height})
		}
		changes.SetDamaged(height)
	}
	if changes.Changes.Empty() {
		return nil
	}
	if err := s.copyDamage(runs); err != nil {
		return err
	}
	return s.ledger.Apply(changes, *s.ledger.State())
}

func spansOf(runs []DamagedRun) (spans []Span) {
	for _, r := range runs {
		spans = append(spans, r.Span)
	}
	return spans
}

func (s *Store) damagePath() string { return s.fuse.FS.PathJoin(s.segments.Dir, damageFile) }

// copyDamage durably replaces the file.
func (s *Store) copyDamage(runs []Span) error {
	if s.copiedDamage = 0; len(runs) == 0 {
		return s.fuse.WriteFailed(folder.RemoveIfExists(s.fuse.FS, s.damagePath())) // If it comes back, it names too many.
	}
	for _, r := range runs {
		s.copiedDamage += r.High + 1 - r.Low
	}
	data, _ := binary.Append(nil, binary.BigEndian, runs) // It fails only for types of no fixed size.
	file, err := durable.Replace(s.fuse.FS, s.damagePath(), binary.BigEndian.AppendUint32(data, crc32.Checksum(data, folder.Castagnoli)))
	if err == nil {
		err = file.Close()
	}
	return s.fuse.WriteFailed(err)
}

// trimDamage follows a repair. It writes the file again each time that half of its blocks are whole.
func (s *Store) trimDamage() error {
	damage := s.Damage()
	lost, others := damage.Count(0)
	if s.copiedDamage = max(s.copiedDamage, lost+others); lost+others > s.copiedDamage/2 {
		return nil
	}
	return s.copyDamage(spansOf(damage.Runs))
}

// restoreDamage adds the file's blocks to the last batch of a rebuild. If the file is damaged too, any block may be.
func (s *Store) restoreDamage(changes *indexdb.Batch, bounds Bounds) error {
	data, _, err := sectors.ReadFile(s.fuse.FS, s.damagePath()) // A bad sector fails the checksum.
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return s.fuse.ReadFailed(err)
	}
	runs := make([]Span, len(data)/binary.Size(Span{}))
	n, _ := binary.Decode(data, binary.BigEndian, runs) // It is long enough.
	if len(data) != n+crc32.Size || binary.BigEndian.Uint32(data[n:]) != crc32.Checksum(data[:n], folder.Castagnoli) {
		runs = []Span{{Low: bounds.Kept, High: bounds.Tip.Height}}
	}
	for _, r := range runs {
		err := s.index.Layouts(Span{Low: max(r.Low, bounds.Kept), High: min(r.High, bounds.Tip.Height)}, func(height uint64, l segfile.Layout) error {
			if len(l.Runs) > 0 {
				changes.SetDamaged(height)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

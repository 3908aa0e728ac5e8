package salvage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"os"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// The segments may have the bytes of blocks that a keeper does not hold: those that had expired before it became one, and repeats
// of those below its first. Once the catalog is lost, an [Adoption] would take them for blocks that have lost their certificates.
// So a file beside the segments names a block up to which they hold none. Such blocks may be on shelves,
// where an empty one leaves no trace, so it also says from which height they have been fetched, and which runs of later jumps have not.
//
//	height u64 | hash 32 | fetched u64 | any number of (low u64 | high u64) | CRC-32C of all that u32
const expiredFile = "expired"

type expiredNote struct {
	firstJump
	Skipped []indexdb.Span // in later jumps, and never held
}

func (n expiredNote) hasSkipped(height uint64) bool {
	return slices.ContainsFunc(n.Skipped, func(run indexdb.Span) bool { return run.Has(height) })
}

type firstJump struct {
	Height  uint64
	Hash    chain.Hash
	Fetched uint64 // no block below this is held
}

func (s *Salvager) ExpiredPath() string { return s.Fuse.FS.PathJoin(s.Segments.Dir, expiredFile) }

// readExpired returns the zero note if the file is missing or damaged.
func (s *Salvager) readExpired() (note expiredNote, _ error) {
	data, err := durable.ReadFile(s.Fuse.FS, s.ExpiredPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return note, s.Fuse.ReadFailed(err)
	}
	n, err := binary.Decode(data, binary.BigEndian, &note.firstJump)
	note.Skipped = make([]indexdb.Span, len(data[n:])/binary.Size(indexdb.Span{}))
	_, _ = binary.Decode(data[n:], binary.BigEndian, note.Skipped) // It is long enough.
	if err != nil || !bytes.Equal(data, note.encode()) {
		return expiredNote{}, nil
	}
	return note, nil
}

func (n expiredNote) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, n.firstJump) // It fails only for types of no fixed size.
	data, _ = binary.Append(data, binary.BigEndian, n.Skipped)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, folder.Castagnoli))
}

func (s *Salvager) writeExpired(note expiredNote) error {
	file, err := durable.Replace(s.Fuse.FS, s.ExpiredPath(), note.encode())
	if err == nil {
		s.expired, err = note, file.Close()
	}
	return s.Fuse.WriteFailed(err)
}

// ownExpired returns no first jump if the file names no block of this chain.
func (s *Salvager) ownExpired() (expiredNote, error) {
	note, err := s.readExpired()
	if note.Height == 0 || note.Height > s.Ledger.Bounds().Tip.Height {
		return expiredNote{Skipped: note.Skipped}, err
	}
	if b, err := s.Index.Brief(note.Height); err != nil || b.Hash() != note.Hash {
		return expiredNote{Skipped: note.Skipped}, err
	}
	return note, nil
}

// HasSetAside reports whether a rebuild has left blobs that no index describes. It needs no lock.
func (s *Salvager) HasSetAside() (bool, error) {
	for _, parent := range []string{s.Segments.Dir, s.Fuse.Dir} {
		if _, err := s.Fuse.FS.Stat(s.Fuse.FS.PathJoin(parent, UnclaimedDir)); err == nil {
			return true, nil
		} else if !errors.Is(err, os.ErrNotExist) {
			return false, s.Fuse.ReadFailed(err)
		}
	}
	return false, nil
}

// NoteExpired writes the file. It does not if anything has been set aside, since those blocks were lost and not given up.
func (s *Salvager) NoteExpired(through uint64) error {
	if found, err := s.HasSetAside(); found || err != nil {
		return err
	}
	if noted, err := s.ownExpired(); err != nil || noted.Height >= through {
		return err
	}
	b, err := s.Index.Brief(through)
	if err != nil {
		return err
	}
	return s.writeExpired(expiredNote{firstJump{through, b.Hash(), through + 1}, s.expired.Skipped})
}

// NoteSkipped follows a later jump of a keeper. Like [Salvager.NoteExpired], it does nothing if anything has been set aside, or may be on a cold disk.
func (s *Salvager) NoteSkipped(run indexdb.Span) error {
	cold := s.Segments.Cold.Aside()
	if found, err := s.HasSetAside(); found || err != nil || run.Low > run.High || cold.Partial || len(cold.Unused) > 0 {
		return err
	}
	return s.writeExpired(expiredNote{s.expired.firstJump, append(s.skippedWithout(run), run)})
}

// disownSkipped forgets the run that has a block whose blobs have turned up. The store may have held all of it, before its fast disk was put back.
func (s *Salvager) disownSkipped(height uint64) error {
	if !s.expired.hasSkipped(height) {
		return nil
	}
	return s.writeExpired(expiredNote{s.expired.firstJump, slices.DeleteFunc(slices.Clone(s.expired.Skipped), func(run indexdb.Span) bool { return run.Has(height) })})
}

// skippedWithout ends each run that some blocks are in just below them. Gaps are filled upwards, so one write does for a whole run.
func (s *Salvager) skippedWithout(blocks indexdb.Span) (runs []indexdb.Span) {
	for _, run := range s.expired.Skipped {
		if run.Overlaps(blocks.Low, blocks.High) {
			run.High = blocks.Low - 1
		}
		if run.Low <= run.High {
			runs = append(runs, run)
		}
	}
	return runs
}

// NoteFetched must come before some older blocks are held.
func (s *Salvager) NoteFetched(low, high uint64) error {
	next := expiredNote{s.expired.firstJump, s.skippedWithout(indexdb.Span{Low: low, High: high})}
	if low >= next.Fetched && slices.Equal(next.Skipped, s.expired.Skipped) {
		return nil
	}
	next.Fetched = min(next.Fetched, low)
	return s.writeExpired(next)
}

// DisownExpired must come before a block goes into the segments. It changes or removes the file if that would no longer be true.
func (s *Salvager) DisownExpired(height uint64) error {
	if height > s.expired.Height {
		return s.NoteFetched(height, math.MaxUint64)
	}
	if err := errors.Join(folder.RemoveIfExists(s.Fuse.FS, s.ExpiredPath()), durable.SyncDir(s.Fuse.FS, s.Segments.Dir)); err != nil {
		return s.Fuse.WriteFailed(err)
	}
	s.expired = expiredNote{}
	return nil
}

// LoadExpired must come before the first write.
func (s *Salvager) LoadExpired() (err error) {
	s.expired, err = s.readExpired()
	return err
}

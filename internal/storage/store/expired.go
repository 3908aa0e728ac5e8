package store

import (
	"encoding/binary"
	"errors"
	"os"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// The segments may have the bytes of blocks that a keeper does not hold: those that had expired before it became one, and repeats
// of those below its first. Once the catalog is lost, an [Adoption] would take them for blocks that have lost their certificates.
// So a file beside the segments names a block up to which they hold none. Such blocks may be on shelves.
//
//	height u64 | hash 32
const expiredFile = "expired"

func (s *Store) expiredPath() string { return s.fuse.fs.PathJoin(s.segments.dir, expiredFile) }

// readExpired returns what the file says, or nothing if it is missing or cut short.
func (s *Store) readExpired() (Link, error) {
	data, err := durable.ReadFile(s.fuse.fs, s.expiredPath())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return Link{}, s.fuse.readFailed(err)
	} else if len(data) != 8+len(chain.Hash{}) {
		return Link{}, nil
	}
	return Link{Height: binary.BigEndian.Uint64(data), Hash: chain.Hash(data[8:])}, nil
}

// expiredThrough returns that height, or zero if the file names no block of this chain.
func (s *Store) expiredThrough() (uint64, error) {
	noted, err := s.readExpired()
	if noted.Height == 0 || noted.Height > s.Bounds().Tip.Height {
		return 0, err
	}
	if b, err := s.index.brief(noted.Height); err != nil || b.Hash() != noted.Hash {
		return 0, err
	}
	return noted.Height, nil
}

// noteExpired writes the file. It does not if anything has been set aside, since those blocks were lost and not given up.
func (s *Store) noteExpired(through uint64) error {
	for _, parent := range []string{s.segments.dir, s.fuse.dir} {
		if _, err := s.fuse.fs.Stat(s.fuse.fs.PathJoin(parent, unclaimedDir)); err == nil {
			return nil
		} else if !errors.Is(err, os.ErrNotExist) {
			return s.fuse.readFailed(err)
		}
	}
	if noted, err := s.expiredThrough(); err != nil || noted >= through {
		return err
	}
	b, err := s.index.brief(through)
	if err != nil {
		return err
	}
	hash := b.Hash()
	file, err := durable.Replace(s.fuse.fs, s.expiredPath(), append(binary.BigEndian.AppendUint64(nil, through), hash[:]...))
	if err == nil {
		s.expired, err = through, file.Close()
	}
	return s.fuse.writeFailed(err)
}

// disownExpired must come before a block goes into the segments. It removes the file if that would no longer be true.
func (s *Store) disownExpired(height uint64) error {
	if height > s.expired {
		return nil
	}
	if err := errors.Join(removeIfExists(s.fuse.fs, s.expiredPath()), durable.SyncDir(s.fuse.fs, s.segments.dir)); err != nil {
		return s.fuse.writeFailed(err)
	}
	s.expired = 0
	return nil
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// An [Adoption] finds blobs by their bytes, and so meets blocks that the store did not hold when it lost its index: those whose
// blobs were posted again, and those that had expired while their segments stayed. Neither kind has lost anything.

// errNoName means that only the name of a namespace keeps a block from being placed. Any later block may bring that.
var errNoName = fmt.Errorf("%w, and a namespace is forgotten", errNoRefs)

// doubt is what the files have of a block that cannot be placed.
type doubt struct {
	blobs    []chain.Hash
	nameless bool
}

// Unplaced returns the blocks, in order, that the store may have held and of which it has blobs only in the files, or that only lack a name.
// They can become fewer as the store gets more blocks.
func (a *Adoption) Unplaced() ([]uint64, error) {
	return read(a.store, func() ([]uint64, error) {
		expired, err := a.store.expiredThrough()
		if err != nil {
			return nil, err
		}
		for height, d := range a.unplaced {
			for ; len(d.blobs) > 0 && height > expired; d.blobs = d.blobs[1:] {
				if held, err := a.store.holdsCopy(d.blobs[0]); err != nil {
					return nil, err
				} else if !held {
					break
				}
			}
			if a.unplaced[height] = d; height <= expired || len(d.blobs) == 0 && !d.nameless {
				delete(a.unplaced, height)
			}
		}
		return slices.Sorted(maps.Keys(a.unplaced)), nil
	})
}

// holdsCopy reports whether a block that is held has some bytes.
func (s *Store) holdsCopy(c chain.Hash) (held bool, err error) {
	bounds := s.Bounds()
	err = s.copies(byBytes(c), bounds.Tip.Height, func(height uint64, _ int) (bool, error) {
		if _, err := s.layout(height); err == nil {
			h, err := s.header(height)
			held = err == nil && slices.ContainsFunc(h.Blobs, func(ref chain.BlobRef) bool { return ref.Commitment == c })
		}
		return !held && height > bounds.Kept, s.fuse.err()
	})
	return held, err
}

// expiredFile, beside the segments, names the last block that had been given up when the window was raised:
//
//	height u64 | hash 32
const expiredFile = "expired"

func (s *Store) expiredPath() string { return s.fuse.fs.PathJoin(s.segments.dir, expiredFile) }

// expiredThrough returns that height. It is zero if the file is missing or damaged, or names no block of this chain.
func (s *Store) expiredThrough() (uint64, error) {
	data, err := durable.ReadFile(s.fuse.fs, s.expiredPath())
	if err != nil || len(data) != 8+len(chain.Hash{}) { // To do without only keeps more blocks in doubt.
		return 0, nil
	}
	height := binary.BigEndian.Uint64(data)
	if height == 0 || height > s.Bounds().Tip.Height {
		return 0, nil
	}
	if b, err := s.index.brief(height); err != nil || b.Hash() != chain.Hash(data[8:]) {
		return 0, err
	}
	return height, nil
}

// noteExpired writes that file. It does not if anything has been set aside, since those blocks were lost and not given up.
func (s *Store) noteExpired(through uint64) error {
	for _, parent := range []string{s.segments.dir, s.fuse.dir} {
		if _, err := s.fuse.fs.Stat(s.fuse.fs.PathJoin(parent, unclaimedDir)); !errors.Is(err, os.ErrNotExist) {
			return nil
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
		err = file.Close()
	}
	return s.fuse.writeFailed(err)
}

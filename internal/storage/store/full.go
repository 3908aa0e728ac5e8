package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// The spare file holds nothing but room. A file system that copies on write needs some even to overwrite the label with a [labelfile.Cut].
const spareFile, spareBytes = "spare", 1 << 20

var errNoRecord = errors.New("no blob was deleted, since the shorter window cannot be recorded: first free a little room on this disk")

func (s *Store) labelSpare() string { return s.fuse.FS.PathJoin(s.fuse.Dir, spareFile) }

// keepSpare makes that file if this store's window could be shortened, and another if it can make room by moving segments.
func (s *Store) keepSpare() (err error) {
	if s.keepsMore() {
		err = s.makeSpare(s.labelSpare())
	}
	if err == nil && len(s.options.Cold.Paths) > 0 {
		err = s.makeSpare(s.coldSpare())
	}
	return err
}

// makeSpare does without on a disk that has no room.
func (s *Store) makeSpare(path string) error {
	fs := s.fuse.FS
	if info, err := fs.Stat(path); diskerr.Is(err) {
		return s.fuse.ReadFailed(err)
	} else if err == nil && info.Size() == spareBytes {
		return nil
	}
	noise := make([]byte, spareBytes) // Zeros would take no room on a disk that compresses.
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var file vfs.File
	err := durable.MkdirAll(fs, fs.PathDir(path))
	if err == nil {
		file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		if _, err = file.Write(noise); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close(), durable.SyncDir(fs, fs.PathDir(path)))
	}
	if err != nil && errors.Is(diskerr.Explain(err), diskerr.ErrFull) {
		err = folder.RemoveIfExists(fs, path)
	}
	return s.fuse.WriteFailed(err)
}

// spend reports whether it has freed a spare file's room, which takes a sync.
func (s *Store) spend(path string) bool {
	return s.fuse.FS.Remove(path) == nil && durable.SyncDir(s.fuse.FS, s.fuse.FS.PathDir(path)) == nil
}

// pruneAtStart gives up what has expired under the options of this start,
// without waiting for a commit, for which a full disk would have no room.
func (s *Store) pruneAtStart() error {
	if err := s.expireNow(*s.ledger.State()); err != nil {
		return err
	}
	return s.prune()
}

// expireNow writes a state, less what has expired at its tip.
func (s *Store) expireNow(next indexdb.State) error {
	if err := awaitingCharters(s.expire(&next.Bounds, s.index.Brief)); err != nil {
		return err
	}
	if next.Bounds != s.Bounds() {
		if err := s.ledger.Apply(s.index.NewBatch(), next); err != nil {
			return err
		}
		if err := s.catalog.CopyEntry(next.Tip.Height); err != nil {
			return err
		}
	}
	// A rebuild takes its bounds from the tip's entry, so that must be durable before any blob goes.
	return s.catalog.Sync()
}

// makeRoom unlinks the segments that have expired, in a store that cannot be opened
// for writing. It reports whether there were any. It goes by the index if that is
// whole, and otherwise by the catalog.
//
// Only here and in a rebuild are blobs removed before the index says so, and the label or the tally says it meanwhile: see [labelfile.Cut].
func makeRoom(fs vfs.FS, dir string, g *chain.Genesis, options Options) (freed bool, err error) {
	freed, err = newStore(fs, dir, g, options).pruneByIndex()
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrRebuilding) {
		return newStore(fs, dir, g, options).pruneByCatalog()
	}
	return freed, err
}

func (s *Store) pruneByIndex() (freed bool, err error) {
	if err := s.load(true); err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	bounds := s.Bounds()
	if err := s.expire(&bounds, s.index.Brief); err != nil || bounds.Tip.Height == 0 {
		return false, awaitingCharters(err)
	}
	l, err := s.ledger.FirstLayout(bounds.Kept)
	if err != nil {
		return false, err
	}
	if freed, err = s.unlinkExpired(bounds, l); freed || err != nil {
		return freed, err
	}
	return s.moveForRoom(), nil
}

// pruneByCatalog needs no index. It leaves the catalog's own files alone, because they may have the last copies of their headers.
func (s *Store) pruneByCatalog() (freed bool, err error) {
	_, bounds, err := s.boundsByCatalog()
	if err != nil || bounds.Tip.Height == 0 {
		return false, awaitingCharters(err)
	}
	first, err := s.catalog.Read(bounds.Kept)
	if err != nil {
		return false, err
	} else if first == nil {
		return s.unlinkExpired(bounds, segfile.Layout{}) // Only shelves can go.
	}
	return s.unlinkExpired(bounds, first.Layout)
}

// boundsByCatalog returns the bounds of the catalog's last entry, and what these options leave of them. Both are zero if it has none.
func (s *Store) boundsByCatalog() (held, left Bounds, err error) {
	top, err := s.catalog.Last(0)
	if top == nil {
		return held, left, err
	}
	held = top.Bounds()
	left = held
	err = s.expire(&left, func(height uint64) (*chain.Brief, error) {
		e, err := s.catalog.First(height)
		return cmp.Or(e, top).Header.Brief(), err
	})
	return held, left, err
}

// unlinkExpired removes the segments below those of the first block that is kept, and reports whether there were any.
func (s *Store) unlinkExpired(bounds Bounds, first segfile.Layout) (freed bool, err error) {
	refusal := s.noteCut(bounds.Tip.Hash)
	if errors.Is(refusal, diskerr.ErrFull) && s.spend(s.labelSpare()) {
		refusal = s.noteCut(bounds.Tip.Hash)
	}
	if errors.Is(refusal, diskerr.ErrFull) {
		marked, failure := s.labels.MarkTally(s.cut)
		if failure == nil && !marked && s.options.Shorten { // Any other start deletes only what the store has already given up.
			return false, fmt.Errorf("%w: %w", errNoRecord, refusal)
		}
		defer func() { err = errors.Join(err, s.noteCut(bounds.Tip.Hash)) }()
		refusal = failure
	}
	if refusal != nil {
		return false, refusal
	}
	if freed, err = s.segments.RemoveShelves(bounds.Kept); err != nil {
		return false, err
	}
	numbers, err := s.segments.List()
	numbers = slices.DeleteFunc(numbers, s.segments.IsCold)
	if err != nil || len(numbers) == 0 || numbers[0] >= first.Floor {
		return freed, err
	}
	s.options.Logger.Warn("deleting the blobs that have expired, to make room for the index", "below_height", bounds.Kept)
	return true, s.segments.Remove(numbers[0], first.Floor)
}

// Folders returns the folders of the store in dir that grow with the chain. Each may be on a file system of its own.
func Folders(fs vfs.FS, dir string) []string {
	return []string{dir, fs.PathJoin(dir, "blobs"), fs.PathJoin(dir, "index"), fs.PathJoin(dir, hdrfile.HeadersDir)}
}

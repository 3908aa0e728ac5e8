package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/cold"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// UsualHot is how long a block stays on the fast disk, unless [Options.Hot] says otherwise.
const UsualHot = time.Hour

type (
	// ColdOptions name the slower disks.
	ColdOptions = cold.Options
	// ColdFolder is what the fast disk says of one folder on such a disk.
	ColdFolder = cold.Record
	// ColdStatus is how one such disk is doing.
	ColdStatus = cold.Status
	// ColdState is that in a word.
	ColdState = cold.State
)

// ColdOK is the state of a disk that answers and has room.
const ColdOK = cold.OK

// ColdStates lists them all.
var ColdStates = cold.States

// ErrNoColdFolder is why [DeclareLost] refuses an ID.
var ErrNoColdFolder = cold.ErrNoFolder

// ColdFolders returns those of the store in dir. It reads only the fast disk, and may run beside a node.
// Files move only from blobs/ to these, so whoever reads blobs/ first misses none.
func ColdFolders(fs vfs.FS, dir string) ([]ColdFolder, error) {
	return cold.Records(fs, fs.PathJoin(dir, "blobs"))
}

// ErrColdRefused says that a folder can be read, but is an old or partial copy, another store's, or inside this one.
var ErrColdRefused = cold.ErrRefused

// ProbeCold returns why the store in dir could not use one of its cold folders now, with the window of its last start.
// It reads from the device itself, and may hang with that.
func ProbeCold(fs vfs.FS, dir string, f ColdFolder) error {
	window := labelfile.ForGood
	if l, err := (labelfile.Labels{Fuse: &folder.Fuse{FS: fs, Dir: dir}}).Read(); err == nil && l != nil { // Otherwise the next start writes the label.
		window = l.Window
	}
	return cold.Probe(fs, fs.PathJoin(dir, "blobs"), f, window)
}

func (s *Store) coldWindows() cold.Windows {
	own := s.ownLabel().Window
	if !s.keepsMore() {
		return cold.Windows{Own: own}
	}
	return cold.Windows{Own: own, Stamped: own}
}

// PlaceCold gives some segments and shelves of a closed store their place at a cold path. It returns the folder into which the caller must copy them.
func PlaceCold(fs vfs.FS, dir, path string, names []string) (string, error) {
	return cold.Place(fs, fs.PathJoin(dir, "blobs"), path, names)
}

// DeclareLost gives up the cold folder that has an ID, so that its blocks count as damaged. The store may be open in another process.
// Its path gets no new folder, unless its disk has been replaced.
func DeclareLost(fs vfs.FS, dir, id string, replaced bool) error {
	return cold.DeclareLost(fs, fs.PathJoin(dir, "blobs"), id, replaced)
}

// HasCold reports whether the store has any cold folder. If so, a call that reads or puts an old blob may wait for a slow disk, or fail with [ErrOffline].
func (s *Store) HasCold() bool { return s.segments.Cold.InUse() }

// ColdPaths returns the paths of the cold disks, including those that are no longer configured and still have blobs.
func (s *Store) ColdPaths() []string { return s.segments.Cold.Paths() }

// ColdStatus does not touch any disk.
func (s *Store) ColdStatus() []ColdStatus { return s.segments.Cold.Status() }

// HasSilentCold reports whether any blobs lie on a cold disk that is not known to give them, or whose loss is not yet on record. It touches no disk.
func (s *Store) HasSilentCold() bool {
	return slices.ContainsFunc(s.ColdStatus(), func(d ColdStatus) bool { return d.Files > 0 && !d.State.Answers() })
}

// HeedColdLosses makes [Store.ColdStatus] show at once what [DeclareLost] has declared. It reads only the fast disk.
func (s *Store) HeedColdLosses() { s.segments.Cold.Heed() }

// ColdMoved returns how many bytes have moved to cold folders since the store was opened.
func (s *Store) ColdMoved() int64 { return s.segments.Cold.Moved() }

// ColdWaiting returns how many files are old enough for a cold folder, and still on the fast disk.
func (s *Store) ColdWaiting() (int, error) {
	if len(s.options.Cold.Paths) == 0 {
		return 0, nil
	}
	edges, err := read(s, s.coldEdges)
	if err != nil {
		return 0, err
	}
	waiting, err := s.segments.Cold.Waiting(edges)
	return len(waiting), err
}

// ColdLosses counts how often blocks have been recorded as damaged because their cold files are gone. [Store.Survey] lists them.
func (s *Store) ColdLosses() uint64 {
	_, recorded := s.segments.Cold.Losses()
	return recorded
}

// ColdFinds changes when a new [Store.Adoption] may bring more from the cold disks than the last. It touches no disk.
func (s *Store) ColdFinds() uint64 { return s.segments.Cold.Finds() }

// StopCold ends every wait for a cold disk, for good.
func (s *Store) StopCold() { s.segments.Cold.Stop() }

// TendCold looks after one of [Store.ColdPaths]: it finds what is lost, prunes, and moves a file there. It reports whether it has moved one.
// Call it again at once if so, and otherwise in about a second. No other call waits for it, not even one for another path.
func (s *Store) TendCold(path string) (moved bool, err error) {
	if err := s.Err(); err != nil {
		return false, err
	} else if s.rebuild.Load() != nil {
		return s.segments.Cold.Tend(path, cold.Keeper{Rebuilding: true, Edges: func() (cold.Edges, error) { return cold.Edges{}, ErrRebuilding }})
	}
	return s.segments.Cold.Tend(path, cold.Keeper{
		Edges: func() (cold.Edges, error) { return read(s, s.coldEdges) },
		Exclude: func(f func()) error {
			return s.write(&s.filling, func() error {
				s.writing.Lock()
				defer s.writing.Unlock()
				f()
				return nil
			})
		},
		RecordLosses: func() (err error) {
			for from := uint64(1); from > 0 && err == nil; {
				_, from, err = s.Survey(from)
			}
			return err
		},
	})
}

// movesForRoom is how many files a start on a full disk moves to each cold one. The node moves the rest as it runs.
const movesForRoom = 8

// coldSpare is the spare file on the volume of the markers.
func (s *Store) coldSpare() string {
	return s.fuse.FS.PathJoin(s.segments.Dir, cold.RecordsDir, spareFile)
}

// moveForRoom is for a store that could be loaded only to be read. It reports whether it has moved anything.
func (s *Store) moveForRoom() (freed bool) {
	if len(s.ColdPaths()) == 0 || !s.labelInPlace() {
		return false
	}
	if waiting, _ := s.ColdWaiting(); waiting > 0 {
		s.spend(s.coldSpare()) // On XFS even a marker needs room.
	}
	for _, path := range s.ColdPaths() {
		for range movesForRoom {
			moved, _ := s.segments.Cold.Tend(path, cold.Keeper{ // If it fails, the full disk is what the operator must hear of.
				Edges:   s.coldEdges,
				Exclude: func(f func()) error { f(); return nil },
			})
			if freed = freed || moved; !moved {
				break
			}
		}
	}
	return freed
}

func (s *Store) coldEdges() (e cold.Edges, err error) {
	st := s.ledger.State()
	if st.Tip.Height == 0 {
		return e, nil
	}
	young, err := s.firstWithin(cmp.Or(s.options.Hot, UsualHot))
	if err != nil {
		return e, err
	}
	kept, errKept := s.ledger.FirstLayout(st.Kept)
	hot, errHot := s.ledger.FirstLayout(young)
	return cold.Edges{
		Expired: cold.Edge{Segment: kept.Floor, Shelf: st.Kept / segfile.HeightsPerShelf},
		Aged:    cold.Edge{Segment: hot.Floor, Shelf: young / segfile.HeightsPerShelf},
		Sealed:  st.Staging.Segment,
	}, errors.Join(errKept, errHot)
}

// FirstWithin returns the first height from [Bounds.Kept] on whose block is no older than some time at the tip.
func (s *Store) FirstWithin(age time.Duration) (uint64, error) {
	return read(s, func() (uint64, error) { return s.firstWithin(age) })
}

func (s *Store) firstWithin(age time.Duration) (uint64, error) {
	bounds := s.Bounds()
	return firstNot(bounds.Kept, bounds.Tip.Height, func(height uint64) (bool, error) {
		b, err := s.index.Brief(bounds.Linked(height))
		return err == nil && bounds.Tip.Elapsed-b.Elapsed > age, err
	})
}

// isCold reports whether a blob is known to lie in a cold folder.
func (s *Store) isCold(p Placement) bool {
	if !s.HasCold() {
		return false
	}
	at, err := read(s, func() (segfile.Location, error) {
		_, at, err := s.locate(p.Height, p.Index)
		return at, err
	})
	return err == nil && s.segments.IsCold(at.Segment)
}

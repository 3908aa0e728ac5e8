package store

import (
	"archive/tar"
	"bufio"
	"cmp"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/barge-chain/barge/chain"
)

// adoptedAtOnce is how many bytes of blobs an [Adoption] gathers before it stores them.
const adoptedAtOnce = 16 << 20

// Adoption is one pass over what a rebuild has set aside: see unclaimed.go. Once the node has jumped, it has
// the headers that say which of those blobs were committed. Their blocks are then held, without certificates.
type Adoption struct {
	store   *Store
	files   []string
	next    int                           // of the files
	tables  map[int]map[chain.Hash][]byte // of the files around that one, by root; a restart may have divided a block
	shelves []uint64                      // that are still to be looked at
}

// Adoption returns nil if nothing has been set aside.
func (s *Store) Adoption() (*Adoption, error) {
	a, fs, found := &Adoption{store: s, tables: map[int]map[chain.Hash][]byte{}}, s.fuse.fs, false
	for _, parent := range []string{s.segments.dir, s.fuse.dir} {
		names, err := fs.List(fs.PathJoin(parent, unclaimedDir))
		if found = found || err == nil; err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, s.fuse.readFailed(err)
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasSuffix(name, segmentSuffix) || strings.HasSuffix(name, packSuffix) {
				a.files = append(a.files, fs.PathJoin(parent, unclaimedDir, name))
			} else if strings.HasSuffix(name, unreadSuffix) { // It may read better by now. It must not come between neighbours.
				a.files = slices.Insert(a.files, 0, fs.PathJoin(parent, unclaimedDir, name))
			}
		}
	}
	if !found {
		return nil, nil
	}
	var err error
	if a.shelves, err = listNumbered(fs, s.segments.dir, shelfSuffix); err != nil {
		return nil, s.fuse.readFailed(err)
	}
	return a, nil
}

// Done reports whether no step is left.
func (a *Adoption) Done() bool { return a == nil || a.next == len(a.files) && len(a.shelves) == 0 }

// Step reads one file, and returns the skipped blocks that are now held, wholly or in part. If it fails, the next goes on with another file.
func (a *Adoption) Step() (held []uint64, err error) {
	if a.next < len(a.files) {
		a.next++
		return a.adoptFile(a.next - 1)
	}
	number := a.shelves[0]
	a.shelves = a.shelves[1:]
	return a.adoptShelf(number)
}

func (a *Adoption) adoptFile(i int) (held []uint64, err error) {
	s, gathered, size := a.store, map[uint64][]chain.Blob{}, 0
	flush := func() error {
		for _, height := range slices.Sorted(maps.Keys(gathered)) {
			if taken, err := a.offer(i, height, gathered[height]); err != nil {
				return err
			} else if taken {
				held = append(held, height)
			}
		}
		clear(gathered)
		size = 0
		return nil
	}
	delete(a.tables, i-2)
	err = s.segments.scanAside(a.files[i], func(r record) error {
		if r.isTable() {
			return nil
		}
		heights, err := read(s, func() ([]uint64, error) { return s.wanting(r.blob.Commitment()) })
		for _, height := range heights {
			gathered[height], size = append(gathered[height], r.blob), size+r.size()
		}
		if err != nil || size < adoptedAtOnce {
			return err
		}
		return flush()
	})
	err = cmp.Or(err, flush())
	return held, err
}

// wanting returns the older blocks that have committed some bytes, and are skipped or have no certificate.
func (s *Store) wanting(c chain.Hash) (heights []uint64, err error) {
	bounds := s.Bounds()
	err = s.copies(byBytes(c), bounds.Older.High, func(height uint64, _ int) (bool, error) {
		if _, err := s.certificate(height); errors.Is(err, ErrSkipped) || errors.Is(err, ErrDamaged) {
			heights = append(heights, height)
		}
		return height > bounds.Kept, s.fuse.err()
	})
	return heights, err
}

// offer stores blobs of the i-th file, and reports whether their block was skipped until now.
func (a *Adoption) offer(i int, height uint64, blobs []chain.Blob) (taken bool, err error) {
	s := a.store
	o, err := s.Outline(height, true)
	h := o.Whole()
	if err == nil && h == nil {
		h, err = completeByTables(o.Brief, func(root chain.Hash) ([]byte, error) { return a.table(i, root) })
	}
	if errors.Is(err, errNoRefs) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if taken, err = s.Shelve(h, blobs); !taken && err == nil {
		_, err = s.RepairBlobs(height, blobs)
	}
	return taken, err
}

// table looks in the i-th file and its neighbours.
func (a *Adoption) table(i int, root chain.Hash) ([]byte, error) {
	for _, i := range []int{i, max(i-1, 0), min(i+1, len(a.files)-1)} {
		if a.tables[i] == nil {
			tables := map[chain.Hash][]byte{}
			err := a.store.segments.scanAside(a.files[i], func(r record) error {
				if r.isTable() {
					tables[r.row.Root] = r.table()
				}
				return nil
			})
			if err != nil {
				return nil, err
			}
			a.tables[i] = tables
		}
		if table := a.tables[i][root]; table != nil {
			return table, nil
		}
	}
	return nil, nil
}

// adoptShelf takes the skipped blocks whose blobs are still in their places.
func (a *Adoption) adoptShelf(number uint64) (held []uint64, err error) {
	s, l := a.store, locator{store: a.store}
	for height := max(1, number*heightsPerShelf); err == nil && height/heightsPerShelf == number && height <= s.Bounds().Older.High; height++ {
		err = s.write(&s.writing, func() error {
			if own, err := s.lacking(height); own == nil {
				return err
			}
			changes := s.index.newBatch()
			h, err := l.header(changes, height)
			if errors.Is(err, errNoRefs) {
				return nil
			} else if err != nil {
				return err
			}
			places, there, err := l.onShelf(h)
			if !slices.Contains(there, true) {
				return err
			}
			held = append(held, height)
			return s.holdOlder(changes, h, places)
		})
	}
	return held, err
}

// scanAside visits the records of a file that has been set aside, as far as they can be told apart.
func (s *segments) scanAside(path string, visit func(record) error) error {
	if !strings.HasSuffix(path, packSuffix) {
		return s.scanFile(path, location{}, func(_ location, r record) error { return visit(r) })
	}
	file, err := s.fs.Open(path)
	if err != nil {
		return s.fuse.readFailed(err)
	}
	defer file.Close()
	buffered := bufio.NewReaderSize(file, gatherBuffered)
	for packed := tar.NewReader(buffered); ; {
		entry, err := packed.Next()
		var data []byte
		if err == nil {
			data, err = io.ReadAll(io.LimitReader(packed, 2*chain.MaxRowSize))
		}
		switch {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, tar.ErrHeader):
			if _, err := buffered.Peek(1); errors.Is(err, io.EOF) {
				return nil
			}
			packed = tar.NewReader(buffered) // It goes on after the damage.
		case err != nil:
			return s.fuse.readFailed(err)
		default:
			if r, intact := unpack(entry.Name, data); intact {
				if err := visit(r); err != nil {
					return err
				}
			}
		}
	}
}

// unpack is the inverse of [segments.pack] for one entry.
func unpack(name string, data []byte) (r record, intact bool) {
	if strings.HasSuffix(name, tableSuffix) {
		return decodeRecord(data)
	}
	b, err := chain.NewBlob(data)
	return recordsOf(b)[0], err == nil
}

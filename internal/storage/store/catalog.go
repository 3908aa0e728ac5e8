package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

const (
	catalogSuffix  = ".cat"
	entriesPerFile = 1024
)

// catalog is a second copy of what the index says about each block that is
// held. It lies beside the segments, and a lost index is rebuilt from it.
//
// An entry is written after its block's commit is durable, so it proves that
// this node committed the block. It is durable before any reader sees that commit,
// and [Open] writes it again if a crash came in between.
//
// All heights of a file have slots of one size, so damage to one entry hides no
// other, and an entry can be repaired in place. See slots.go.
type catalog struct {
	fs   vfs.FS
	dir  string
	fuse *fuse
	seed uint32 // of the checksums, so that another chain's entries fail them, and another format's

	old         sync.Map // the numbers of the files of format 9; see [catalog.list]
	oldSlotSize int

	// Only the store's writer uses these.
	file   vfs.File
	number uint64 // of file
	tail   int64  // where the next entry goes on in it

	syncing sync.Mutex // held across an fsync, which writes do not wait for
	oldest  uint64     // no file has a lower number; guarded by syncing

	mu      sync.Mutex
	dirty   []uint64 // the files with unsynced entries
	unnamed bool     // the name of one of them may not be durable
	written uint64   // the last height that was given an entry
	synced  uint64   // the entries through this height are durable
}

// entry describes one committed block. Earliest, Kept and Older are the store's bounds
// with that block as the tip.
type entry struct {
	chain.Proof
	layout         layout
	Earliest, Kept uint64
	Older          Span
}

func (e *entry) bounds() Bounds { return Bounds{e.Header.Anchor(), e.Earliest, e.Kept, e.Older} }

// isSkipped reports whether the entry is kept only for its header: see [Store.disownEntries]. Any other names an end, since segments count from 1.
func (e *entry) isSkipped() bool { return e.layout.End == location{} }

func newEntry(proof chain.Proof, l layout, b Bounds) *entry {
	b = b.upTo(proof.Header.Anchor())
	return &entry{proof, l, b.Earliest, b.Kept, b.Older}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func newCatalog(fs vfs.FS, dir string, fuse *fuse, g *chain.Genesis) *catalog {
	genesis := g.Hash()
	return &catalog{fs: fs, dir: dir, fuse: fuse, seed: crc32.Checksum(append(genesis[:], recordsName...), castagnoli), oldSlotSize: slotSize9(g)}
}

// entryHead is the start of an entry. The header, the certificate and the layout follow it.
type entryHead struct {
	Checksum       uint32 // of all that follows it
	Earliest, Kept uint64
	Older          Span
	Sizes          [3]uint32
}

const entryHeadSize = 48

func (c *catalog) encode(e *entry) []byte {
	header, certificate, places := e.Header.Append(nil), e.Certificate.Append(nil), e.layout.encode()
	head := entryHead{0, e.Earliest, e.Kept, e.Older, [3]uint32{uint32(len(header)), uint32(len(certificate)), uint32(len(places))}}
	data, _ := binary.Append(nil, binary.BigEndian, head) // It fails only for types of no fixed size.
	data = slices.Concat(data, header, certificate, places)
	binary.BigEndian.PutUint32(data, crc32.Update(c.seed, castagnoli, data[4:]))
	return data
}

// decode returns nil unless a slot starts with an intact entry.
func (c *catalog) decode(slot []byte) *entry {
	var head entryHead
	end, err := binary.Decode(slot, binary.BigEndian, &head)
	if err != nil {
		return nil
	}
	var parts [3][]byte
	for i, size := range head.Sizes {
		if int64(size) > int64(len(slot)-end) {
			return nil
		}
		parts[i], end = slot[end:end+int(size)], end+int(size)
	}
	if head.Checksum != crc32.Update(c.seed, castagnoli, slot[4:end]) {
		return nil
	}
	header, errHeader := chain.DecodeHeader(parts[0])
	certificate, errCertificate := chain.DecodeCertificate(parts[1])
	places, errLayout := decodeLayout(parts[2])
	if errors.Join(errHeader, errCertificate, errLayout) != nil {
		return nil
	}
	return &entry{chain.Proof{Header: header, Certificate: certificate}, places, head.Earliest, head.Kept, head.Older}
}

// read returns the entry of a height, or nil if it is missing or damaged.
func (c *catalog) read(height uint64) (*entry, error) {
	entries, err := c.readFrom(height, height, 1)
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

// readFrom is [catalog.read] for a run of heights, which it ends once it has read some bytes. To decode an entry takes several hashes for each blob, so all cores do that.
func (c *catalog) readFrom(first, last uint64, most int) ([]*entry, error) {
	var encoded [][]byte
	for height := first; height <= last && most > 0; height++ {
		var data []byte
		err := c.withFile(height/entriesPerFile, func(file vfs.File) (err error) {
			data, _, err = c.readEntry(file, height)
			return err
		})
		if diskerr.Is(err) {
			return nil, err
		}
		if encoded, most = append(encoded, data), most-len(data); len(data) == 0 {
			break
		}
	}
	entries := make([]*entry, len(encoded))
	var decoders sync.WaitGroup
	for i, data := range encoded {
		decode := func() {
			if e := c.decode(data); e != nil && e.Header.Height == first+uint64(i) {
				entries[i] = e
			}
		}
		if i < len(encoded)-1 && len(data) > 16<<10 {
			decoders.Go(decode)
		} else {
			decode()
		}
	}
	decoders.Wait()
	return entries, nil
}

// entries yields the intact entries from a height on, and each read that fails. It goes by the files, since years of blocks may have been skipped.
func (c *catalog) entries(from uint64) iter.Seq2[*entry, error] {
	return func(yield func(*entry, error) bool) {
		numbers, err := c.list()
		if err != nil {
			yield(nil, c.fuse.readFailed(err))
			return
		}
		for _, n := range numbers {
			if n < from/entriesPerFile {
				continue
			}
			present, err := c.present(n, true)
			if err != nil && !yield(nil, err) {
				return
			}
			for height := max(from, n*entriesPerFile); err == nil && height < (n+1)*entriesPerFile; height++ {
				if !present[height%entriesPerFile] {
					continue
				} else if e, err := c.read(height); (e != nil || err != nil) && !yield(e, err) {
					return
				}
			}
		}
	}
}

// first returns the lowest intact entry from a height on, or nil if there is none.
func (c *catalog) first(from uint64) (*entry, error) {
	for e, err := range c.entries(from) {
		return e, err
	}
	return nil, nil
}

// last returns the highest intact entry above a height, or nil if there is none.
func (c *catalog) last(above uint64) (*entry, error) {
	numbers, err := c.list()
	if err != nil {
		return nil, c.fuse.readFailed(err)
	}
	for _, n := range slices.Backward(numbers) {
		if n < above/entriesPerFile {
			break
		}
		present, err := c.present(n, true)
		if err != nil {
			return nil, err
		}
		for height := (n+1)*entriesPerFile - 1; height >= n*entriesPerFile && height > above; height-- {
			if !present[height%entriesPerFile] {
				continue
			} else if e, err := c.read(height); e != nil || err != nil {
				return e, err
			}
		}
	}
	return nil, nil
}

// checkTip fails if the index ends before the catalog does. It has then lost
// its last batches, or was restored from a backup without the blobs.
func (c *catalog) checkTip(tip uint64) error {
	e, err := c.last(tip)
	if e != nil {
		return c.fuse.corrupt(fmt.Errorf("it ends at block %d, but block %d was committed", tip, e.Header.Height))
	}
	return err
}

// resume notes the height through which an earlier run made the entries durable.
func (c *catalog) resume(synced uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.synced, c.written = synced, 0
}

// add puts an entry in its slot, without an fsync.
func (c *catalog) add(e *entry) error { return c.put(e, false) }

// write is [catalog.add] where there may be one already. If that has the same size, the new one takes its place
// in the tail too, so that to write an entry again as it is cannot tear it.
func (c *catalog) write(e *entry) error { return c.put(e, true) }

func (c *catalog) put(e *entry, replaces bool) (err error) {
	height, data := e.Header.Height, c.encode(e)
	opened := !c.isOpen(height / entriesPerFile)
	if opened {
		if err := c.open(height / entriesPerFile); err != nil {
			return err
		}
	}
	at := c.tail
	if replaces {
		if at, err = c.placeOf(height, len(data)); err != nil {
			return c.fuse.readFailed(err)
		}
	}
	if err := c.writeEntry(height, data, at); err != nil {
		return c.fuse.writeFailed(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.dirty, c.number) {
		c.dirty = append(c.dirty, c.number)
	}
	c.written, c.unnamed = max(c.written, height), c.unnamed || opened
	return nil
}

func (c *catalog) isOpen(number uint64) bool { return c.file != nil && c.number == number }

func (c *catalog) open(number uint64) error {
	if err := c.closeFile(); err != nil {
		return err
	}
	file, err := c.fs.OpenReadWrite(c.path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return c.fuse.writeFailed(err)
	}
	c.file, c.number = file, number
	info, err := file.Stat()
	if err != nil {
		return c.fuse.writeFailed(err)
	}
	c.tail = max(info.Size(), int64(entriesPerFile*c.slotOf(number)))
	return nil
}

// close syncs the entries, unless the store has failed and must change nothing more.
func (c *catalog) close() error {
	if err := c.closeFile(); err != nil || c.fuse.err() != nil {
		return err
	}
	return c.sync()
}

func (c *catalog) closeFile() error {
	file := c.file
	if c.file = nil; file == nil {
		return nil
	}
	return c.fuse.writeFailed(file.Close())
}

// syncedThrough returns the height through which the entries are known to be durable.
func (c *catalog) syncedThrough() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.synced
}

// sync makes all the entries written so far durable.
func (c *catalog) sync() error {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	c.mu.Lock()
	dirty, unnamed, written := c.dirty, c.unnamed, c.written
	c.dirty, c.unnamed = nil, false
	c.mu.Unlock()

	for _, n := range dirty {
		if n >= c.oldest {
			if err := changeFile(c.fs, c.path(n), vfs.File.SyncData); err != nil {
				return c.fuse.writeFailed(err)
			}
		}
	}
	if unnamed {
		if err := durable.SyncDir(c.fs, c.dir); err != nil {
			return c.fuse.writeFailed(err)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.synced = max(c.synced, written)
	return nil
}

// prune unlinks the files that have entries only below a height.
func (c *catalog) prune(kept uint64) error {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	if kept/entriesPerFile <= c.oldest {
		return nil
	}
	numbers, err := c.list()
	if err != nil {
		return c.fuse.readFailed(err)
	}
	c.oldest = kept / entriesPerFile
	for _, n := range numbers {
		if n >= c.oldest {
			break
		}
		if err := c.fs.Remove(c.path(n)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return c.fuse.writeFailed(err)
		}
	}
	return nil
}

// unprune lets the files that were unlinked be written again.
func (c *catalog) unprune() {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	c.oldest = 0
}

// SyncCatalog makes the entries that were repaired durable, without waiting for the next commit.
func (s *Store) SyncCatalog() error { return s.write(&s.pruning, s.catalog.sync) }

// copyEntry writes the entry of a block from what the index holds of it. A block
// that has been pruned or skipped, or whose certificate is lost, gets none.
func (s *Store) copyEntry(height uint64) error {
	e, err := s.entryOf(height)
	if e == nil {
		return err
	}
	return s.insertEntry(e)
}

// insertEntry writes an entry below the tip. Before the first in a file, it writes the others that the file has lost.
// The survey goes by the length of a file and by its last entry, so this one could hide from it that they are missing.
func (s *Store) insertEntry(e *entry) error {
	number, st := e.Header.Height/entriesPerFile, s.current.Load()
	if s.catalog.isOpen(number) {
		return s.catalog.write(e)
	}
	present, err := s.catalog.present(number, false)
	if err != nil {
		return err
	}
	for height := max(number*entriesPerFile, st.Kept); height < (number+1)*entriesPerFile && height <= max(st.Cataloged, e.Header.Height); height++ {
		if present[height%entriesPerFile] || height == e.Header.Height {
			continue
		}
		lost, err := s.entryOf(height)
		if lost != nil {
			err = s.catalog.add(lost)
		}
		if err != nil {
			return err
		}
	}
	return s.catalog.write(e)
}

func (s *Store) entryOf(height uint64) (*entry, error) {
	proof, err := s.proof(height)
	if errors.Is(err, ErrPruned) || errors.Is(err, ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	l, err := s.layout(height)
	if err != nil {
		return nil, err
	}
	return newEntry(proof, l, s.Bounds()), nil
}

// checkEntry fails with [ErrDamaged] if a block lacks an entry that was once durable.
func (s *Store) checkEntry(height uint64) error {
	if height > s.current.Load().Cataloged {
		return nil
	}
	if e, err := s.catalog.read(height); e != nil || err != nil {
		return err
	}
	return cmp.Or(s.pruned(height), fmt.Errorf("the entry of block %d in %s: %w", height, s.catalog.path(height/entriesPerFile), ErrDamaged))
}

// RepairCatalog writes a block's entry in the catalog again if it is damaged or
// missing. The index has all that an entry needs, so this takes no peer.
func (s *Store) RepairCatalog(height uint64) error {
	return s.write(&s.writing, func() error { return s.repairEntry(height) })
}

func (s *Store) repairEntry(height uint64) error {
	e, unread := s.catalog.read(height)
	if e != nil && !e.isSkipped() || unread != nil && !Repairable(unread) {
		return unread
	}
	// The file that is open may no longer be the one under its name.
	if err := s.catalog.closeFile(); err != nil {
		return err
	}
	if unread == nil {
		return s.copyEntry(height)
	}
	// An entry that the disk cannot read is written again too, which may repair its sector.
	e, err := s.entryOf(height)
	if e == nil {
		return err
	}
	return s.catalog.add(e)
}

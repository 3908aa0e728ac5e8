// Package catfile is the catalog, from which a lost index is rebuilt.
package catfile

import (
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
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

const (
	CatalogSuffix  = ".cat"
	EntriesPerFile = 1024
)

// Catalog is a second copy of what the index says about each block that is
// held. It lies beside the segments, and a lost index is rebuilt from it.
//
// An entry is written after its block's commit is durable, so it proves that
// this node committed the block. It is durable before any reader sees that commit,
// and [store.Open] writes it again if a crash came in between.
//
// All heights of a file have slots of one size, so damage to one entry hides no
// other, and an entry can be repaired in place. See slots.go.
type Catalog struct {
	FS     vfs.FS
	Dir    string
	fuse   *folder.Fuse
	index  *indexdb.Index
	ledger *ledger.Ledger
	Seed   uint32 // of the checksums, so that another chain's entries fail them, and another format's

	Old         sync.Map // the numbers of the files of format 9; see [Catalog.List]
	OldSlotSize int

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

// Entry describes one committed block. Earliest, Kept and Older are the store's bounds
// with that block as the tip.
type Entry struct {
	chain.Proof
	Layout         segfile.Layout
	Earliest, Kept uint64
	Older          indexdb.Span
}

func (e *Entry) Bounds() indexdb.Bounds {
	return indexdb.Bounds{Tip: e.Header.Anchor(), Earliest: e.Earliest, Kept: e.Kept, Older: e.Older}
}

// IsSkipped reports whether the entry is kept only for its header: see [Catalog.DisownEntries]. Any other names an end, since segments count from 1.
func (e *Entry) IsSkipped() bool { return e.Layout.End == segfile.Location{} }

func NewEntry(proof chain.Proof, l segfile.Layout, b indexdb.Bounds) *Entry {
	b = b.UpTo(proof.Header.Anchor())
	return &Entry{proof, l, b.Earliest, b.Kept, b.Older}
}

// New returns the one that lies in a folder, and repeats what a ledger has.
func New(dir string, l *ledger.Ledger) *Catalog {
	genesis := l.Genesis.Hash()
	return &Catalog{
		FS: l.Fuse.FS, Dir: dir, fuse: l.Fuse, index: l.Index, ledger: l,
		Seed: crc32.Checksum(append(genesis[:], folder.RecordsName...), folder.Castagnoli), OldSlotSize: SlotSize9(l.Genesis),
	}
}

// entryHead is the start of an entry. The header, the certificate and the layout follow it.
type entryHead struct {
	Checksum       uint32 // of all that follows it
	Earliest, Kept uint64
	Older          indexdb.Span
	Sizes          [3]uint32
}

const entryHeadSize = 48

func (c *Catalog) encode(e *Entry) []byte {
	header, certificate, places := e.Header.Append(nil), e.Certificate.Append(nil), e.Layout.Encode()
	head := entryHead{0, e.Earliest, e.Kept, e.Older, [3]uint32{uint32(len(header)), uint32(len(certificate)), uint32(len(places))}}
	data, _ := binary.Append(nil, binary.BigEndian, head) // It fails only for types of no fixed size.
	data = slices.Concat(data, header, certificate, places)
	binary.BigEndian.PutUint32(data, crc32.Update(c.Seed, folder.Castagnoli, data[4:]))
	return data
}

// decode returns nil unless a slot starts with an intact entry.
func (c *Catalog) decode(slot []byte) *Entry {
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
	if head.Checksum != crc32.Update(c.Seed, folder.Castagnoli, slot[4:end]) {
		return nil
	}
	header, errHeader := chain.DecodeHeader(parts[0])
	certificate, errCertificate := chain.DecodeCertificate(parts[1])
	places, errLayout := segfile.DecodeLayout(parts[2])
	if errors.Join(errHeader, errCertificate, errLayout) != nil {
		return nil
	}
	return &Entry{chain.Proof{Header: header, Certificate: certificate}, places, head.Earliest, head.Kept, head.Older}
}

// Read returns the entry of a height, or nil if it is missing or damaged.
func (c *Catalog) Read(height uint64) (*Entry, error) {
	entries, err := c.ReadFrom(height, height, 1)
	if err != nil {
		return nil, err
	}
	return entries[0], nil
}

// ReadFrom is [Catalog.Read] for a run of heights, which it ends once it has read some bytes. To decode an entry takes several hashes for each blob, so all cores do that.
func (c *Catalog) ReadFrom(first, last uint64, most int) ([]*Entry, error) {
	var encoded [][]byte
	for height := first; height <= last && most > 0; height++ {
		var data []byte
		err := c.withFile(height/EntriesPerFile, func(file vfs.File) (err error) {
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
	entries := make([]*Entry, len(encoded))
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

// Entries yields the intact entries from a height on, and each read that fails. It goes by the files, since years of blocks may have been skipped.
func (c *Catalog) Entries(from uint64) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		numbers, err := c.List()
		if err != nil {
			yield(nil, c.fuse.ReadFailed(err))
			return
		}
		for _, n := range numbers {
			if n < from/EntriesPerFile {
				continue
			}
			present, err := c.Present(n, true)
			if err != nil && !yield(nil, err) {
				return
			}
			for height := max(from, n*EntriesPerFile); err == nil && height < (n+1)*EntriesPerFile; height++ {
				if !present[height%EntriesPerFile] {
					continue
				} else if e, err := c.Read(height); (e != nil || err != nil) && !yield(e, err) {
					return
				}
			}
		}
	}
}

// First returns the lowest intact entry from a height on, or nil if there is none.
func (c *Catalog) First(from uint64) (*Entry, error) {
	for e, err := range c.Entries(from) {
		return e, err
	}
	return nil, nil
}

// Last returns the highest intact entry above a height, or nil if there is none.
func (c *Catalog) Last(above uint64) (*Entry, error) {
	numbers, err := c.List()
	if err != nil {
		return nil, c.fuse.ReadFailed(err)
	}
	for _, n := range slices.Backward(numbers) {
		if n < above/EntriesPerFile {
			break
		}
		present, err := c.Present(n, true)
		if err != nil {
			return nil, err
		}
		for height := (n+1)*EntriesPerFile - 1; height >= n*EntriesPerFile && height > above; height-- {
			if !present[height%EntriesPerFile] {
				continue
			} else if e, err := c.Read(height); e != nil || err != nil {
				return e, err
			}
		}
	}
	return nil, nil
}

// CheckTip fails if the index ends before the catalog does. It has then lost
// its last batches, or was restored from a backup without the blobs.
func (c *Catalog) CheckTip(tip uint64) error {
	e, err := c.Last(tip)
	if e != nil {
		return c.fuse.Corrupt(fmt.Errorf("it ends at block %d, but block %d was committed", tip, e.Header.Height))
	}
	return err
}

// Resume notes the height through which an earlier run made the entries durable.
func (c *Catalog) Resume(synced uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.synced, c.written = synced, 0
}

// Add puts an entry in its slot, without an fsync.
func (c *Catalog) Add(e *Entry) error { return c.put(e, false) }

// Write is [Catalog.Add] where there may be one already. If that has the same size, the new one takes its place
// in the tail too, so that to write an entry again as it is cannot tear it.
func (c *Catalog) Write(e *Entry) error { return c.put(e, true) }

func (c *Catalog) put(e *Entry, replaces bool) (err error) {
	height, data := e.Header.Height, c.encode(e)
	opened := !c.isOpen(height / EntriesPerFile)
	if opened {
		if err := c.open(height / EntriesPerFile); err != nil {
			return err
		}
	}
	at := c.tail
	if replaces {
		if at, err = c.placeOf(height, len(data)); err != nil {
			return c.fuse.ReadFailed(err)
		}
	}
	if err := c.writeEntry(height, data, at); err != nil {
		return c.fuse.WriteFailed(err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.dirty, c.number) {
		c.dirty = append(c.dirty, c.number)
	}
	c.written, c.unnamed = max(c.written, height), c.unnamed || opened
	return nil
}

func (c *Catalog) isOpen(number uint64) bool { return c.file != nil && c.number == number }

func (c *Catalog) open(number uint64) error {
	if err := c.CloseFile(); err != nil {
		return err
	}
	file, err := c.FS.OpenReadWrite(c.Path(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return c.fuse.WriteFailed(err)
	}
	c.file, c.number = file, number
	info, err := file.Stat()
	if err != nil {
		return c.fuse.WriteFailed(err)
	}
	c.tail = max(info.Size(), int64(EntriesPerFile*c.SlotOf(number)))
	return nil
}

// Close syncs the entries, unless the store has failed and must change nothing more.
func (c *Catalog) Close() error {
	if err := c.CloseFile(); err != nil || c.fuse.Err() != nil {
		return err
	}
	return c.Sync()
}

func (c *Catalog) CloseFile() error {
	file := c.file
	if c.file = nil; file == nil {
		return nil
	}
	return c.fuse.WriteFailed(file.Close())
}

// SyncedThrough returns the height through which the entries are known to be durable.
func (c *Catalog) SyncedThrough() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.synced
}

// Sync makes all the entries written so far durable.
func (c *Catalog) Sync() error {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	c.mu.Lock()
	dirty, unnamed, written := c.dirty, c.unnamed, c.written
	c.dirty, c.unnamed = nil, false
	c.mu.Unlock()

	for _, n := range dirty {
		if n >= c.oldest {
			if err := folder.ChangeFile(c.FS, c.Path(n), vfs.File.SyncData); err != nil {
				return c.fuse.WriteFailed(err)
			}
		}
	}
	if unnamed {
		if err := durable.SyncDir(c.FS, c.Dir); err != nil {
			return c.fuse.WriteFailed(err)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.synced = max(c.synced, written)
	return nil
}

// Prune unlinks the files that have entries only below a height.
func (c *Catalog) Prune(kept uint64) error {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	if kept/EntriesPerFile <= c.oldest {
		return nil
	}
	numbers, err := c.List()
	if err != nil {
		return c.fuse.ReadFailed(err)
	}
	c.oldest = kept / EntriesPerFile
	for _, n := range numbers {
		if n >= c.oldest {
			break
		}
		if err := c.FS.Remove(c.Path(n)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return c.fuse.WriteFailed(err)
		}
	}
	return nil
}

// Unprune lets the files that were unlinked be written again.
func (c *Catalog) Unprune() {
	c.syncing.Lock()
	defer c.syncing.Unlock()
	c.oldest = 0
}

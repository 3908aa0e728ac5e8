// Package hdrfile is the files that keep a second copy of every header.
package hdrfile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
)

// Every header has a copy outside the index, for good: at first in the catalog, and then in a
// file of headers. One fault can take the index of every node, and then no peer has them.
//
// File n has the heights of the catalog's file n, each as size u32 | outline. It needs no
// checksum, since a rebuild takes a header only if its child names its hash.
const (
	HeadersDir = "headers"
	// HeadersSuffix marks the files that stay. They have briefs and traces.
	HeadersSuffix = ".hdr"
	// RefsSuffix marks the same with whole headers, which goes with its blocks. By it a rebuild finds the blobs of a block whose entry is damaged.
	RefsSuffix = ".refs"
	// DraftSuffix marks one that is unfinished. The catalog has no entry for a height that was skipped, and a file waits for its last height.
	DraftSuffix = ".draft"
	// headerFilesPerCall bounds the time of one [store.Store.Prune]. After a fast-forward there may be years to copy.
	headerFilesPerCall = 8
)

// BlobsPerStep bounds the memory of one step of a rebuild.
const BlobsPerStep = 128 << 10

// Files writes and reads those files. One caller at a time may write or prune.
type Files struct {
	fuse    *folder.Fuse
	index   *indexdb.Index
	ledger  *ledger.Ledger
	catalog *catfile.Catalog

	Next    uint64   // all below this one exist
	found   []uint64 // at the start
	scanned bool
	Filed   atomic.Uint64 // a copy of next, which each commit records
	oldest  uint64        // no file of whole headers has a lower number
}

// New returns those of a ledger's blocks.
func New(l *ledger.Ledger, c *catfile.Catalog) *Files {
	return &Files{fuse: l.Fuse, index: l.Index, ledger: l, catalog: c}
}

// Forget has the files looked at afresh, since some have been removed.
func (h *Files) Forget() {
	h.Next, h.found, h.scanned, h.oldest = 0, nil, false, 0
	h.Filed.Store(0)
}

// Filled returns how many files the committed heights fill.
func (h *Files) Filled() uint64 { return (h.ledger.Bounds().Tip.Height + 1) / catfile.EntriesPerFile }

func (h *Files) Dir() string { return h.fuse.FS.PathJoin(h.fuse.Dir, HeadersDir) }

func (h *Files) Path(number uint64, suffix string) string {
	return folder.NumberedPath(h.fuse.FS, h.Dir(), number, suffix)
}

func (h *Files) listHeaderFiles(suffix string) ([]uint64, error) {
	numbers, err := folder.ListNumbered(h.fuse.FS, h.Dir(), suffix)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, h.fuse.ReadFailed(err)
	}
	return numbers, nil
}

// Copy writes some of the missing files whose heights are all committed. It stops before the first header that the store lacks.
func (h *Files) Copy() (err error) {
	whole := h.Filled()
	if unlinked := h.ledger.Bounds().Unlinked; unlinked.High > 0 {
		whole = min(whole, unlinked.Low/catfile.EntriesPerFile)
	}
	if h.Next < whole && !h.scanned {
		if h.found, err = h.listHeaderFiles(HeadersSuffix); err != nil {
			return err
		}
		h.scanned = true
	}
	for written := 0; h.Next < whole && written < headerFilesPerCall; h.Next++ {
		if _, exists := slices.BinarySearch(h.found, h.Next); exists {
			continue
		}
		if err := h.Write(h.Next); err != nil {
			return err
		}
		written++
	}
	h.Filed.Store(h.Next)
	return nil
}

// HasAnyFrom reports whether a finished file has a height or a later one.
func (h *Files) HasAnyFrom(height uint64) (bool, error) {
	numbers, err := h.listHeaderFiles(HeadersSuffix)
	return len(numbers) > 0 && numbers[len(numbers)-1] >= height/catfile.EntriesPerFile, err
}

// PruneRefs unlinks the files of whole headers that have only heights below one.
func (h *Files) PruneRefs(kept uint64) error {
	if kept/catfile.EntriesPerFile == h.oldest {
		return nil
	}
	numbers, err := h.listHeaderFiles(RefsSuffix)
	for _, n := range numbers {
		if err == nil && n < kept/catfile.EntriesPerFile {
			err = h.fuse.WriteFailed(folder.RemoveIfExists(h.fuse.FS, h.Path(n, RefsSuffix)))
		}
	}
	if err == nil {
		h.oldest = kept / catfile.EntriesPerFile
	}
	return err
}

// Write writes the files of heights that are all committed, and then removes their draft.
func (h *Files) Write(number uint64) error {
	end := (number + 1) * catfile.EntriesPerFile
	last, err := h.index.Brief(end - 1)
	if err != nil {
		return err
	}
	held, err := h.ledger.FirstHeld(max(number*catfile.EntriesPerFile, h.ledger.Bounds().Kept))
	if err == nil && last.Version > 0 && held < end {
		err = h.WriteBelow(end, number, RefsSuffix)
	} else if err == nil {
		err = h.fuse.WriteFailed(folder.RemoveIfExists(h.fuse.FS, h.Path(number, RefsSuffix)))
	}
	if err == nil {
		err = h.WriteBelow(end, number, HeadersSuffix)
	}
	if err != nil {
		return err
	}
	return h.fuse.WriteFailed(folder.RemoveIfExists(h.fuse.FS, h.Path(number, DraftSuffix)))
}

// WriteBelow durably replaces a file with those of its headers that are below a height.
func (h *Files) WriteBelow(end, number uint64, suffix string) error {
	const gather = 1 << 20
	if err := durable.MkdirAll(h.fuse.FS, h.Dir()); err != nil {
		return h.fuse.WriteFailed(err)
	}
	var unread error
	file, err := durable.ReplaceWith(h.fuse.FS, h.Path(number, suffix), func(file vfs.File) error {
		var data []byte
		for height := max(1, number*catfile.EntriesPerFile); height < min(end, (number+1)*catfile.EntriesPerFile); height++ {
			var o chain.Outline
			if o, unread = h.index.Outline(height, suffix != HeadersSuffix); unread != nil {
				return unread
			}
			start := len(data)
			data = o.Append(append(data, 0, 0, 0, 0))
			if binary.BigEndian.PutUint32(data[start:], uint32(len(data)-start-4)); len(data) >= gather {
				if _, err := file.Write(data); err != nil {
					return err
				}
				data = data[:0]
			}
		}
		_, err := file.Write(data)
		return err
	})
	if unread != nil {
		return unread
	} else if err == nil {
		err = file.Close()
	}
	return h.fuse.WriteFailed(err)
}

// headerFile reads one header at a time, since a file may have hundreds of megabytes.
type headerFile struct {
	file   vfs.File // nil if it is missing
	fuse   *folder.Fuse
	first  uint64
	starts []int64 // of the records that can be told apart, and the end of the last
}

func (h *Files) openHeaders(number uint64, suffix string) (*headerFile, error) {
	f := &headerFile{fuse: h.fuse, first: max(1, number*catfile.EntriesPerFile), starts: []int64{0}}
	file, err := h.fuse.FS.Open(h.Path(number, suffix))
	if errors.Is(err, os.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return nil, h.fuse.ReadFailed(err)
	}
	f.file = file
	var size [4]byte
	for at := int64(0); len(f.starts) <= catfile.EntriesPerFile; f.starts = append(f.starts, at) {
		if _, err := file.ReadAt(size[:], at); errors.Is(err, io.EOF) || err == nil && binary.BigEndian.Uint32(size[:]) > catfile.MaxEntrySize {
			break
		} else if err != nil {
			f.close()
			return nil, h.fuse.ReadFailed(err)
		}
		at += 4 + int64(binary.BigEndian.Uint32(size[:]))
	}
	return f, nil
}

func (f *headerFile) close() {
	if f.file != nil {
		_ = f.file.Close() // It has only read.
	}
}

// find reports whether the file has an intact copy of a header.
func (f *headerFile) find(want indexdb.Link) (chain.Outline, bool, error) {
	i := want.Height - f.first
	if i+1 >= uint64(len(f.starts)) {
		return chain.Outline{}, false, nil
	}
	data := make([]byte, f.starts[i+1]-f.starts[i]-4)
	if n, err := f.file.ReadAt(data, f.starts[i]+4); n < len(data) && !errors.Is(err, io.EOF) {
		return chain.Outline{}, false, f.fuse.ReadFailed(err)
	}
	o, err := chain.DecodeOutline(data)
	return o, err == nil && o.Hash() == want.Hash, nil
}

// Check checks the files that end with a height, by the hashes that lead down from the index's header.
// The pruner writes them some time after their last commit, so a missing file is damage only if it is known to have been written.
func (h *Files) Check(height uint64) error {
	if (height+1)%catfile.EntriesPerFile != 0 || h.ledger.RequireHeaders(height+1-catfile.EntriesPerFile, height) != nil {
		return nil
	}
	return cmp.Or(h.CheckFile(height/catfile.EntriesPerFile, HeadersSuffix), h.CheckFile(height/catfile.EntriesPerFile, RefsSuffix))
}

// CheckFile checks one of them.
func (h *Files) CheckFile(number uint64, suffix string) error {
	last, err := h.index.Brief((number+1)*catfile.EntriesPerFile - 1)
	if err != nil {
		return err
	}
	copies, err := h.openHeaders(number, suffix)
	if err != nil {
		return err
	}
	defer copies.close()
	if copies.file == nil && (suffix == RefsSuffix && !h.mustHaveRefs(last) || number >= h.ledger.State().Filed) {
		return nil
	}
	for want := (indexdb.Link{Height: last.Height, Hash: last.Hash()}); want.Height >= copies.first; {
		o, found, err := copies.find(want)
		if !found {
			return cmp.Or(err, fmt.Errorf("the copy of header %d in %s: %w", want.Height, h.Path(number, suffix), folder.ErrDamaged))
		}
		want = indexdb.Link{Height: want.Height - 1, Hash: o.Parent}
	}
	return nil
}

// mustHaveRefs reports whether the file that ends with a block was written with its whole headers, and is still needed.
// It may not have been for blocks that were fetched later, nor by a release that came before version 4.
func (h *Files) mustHaveRefs(last *chain.Brief) bool {
	b := h.ledger.Bounds()
	return last.Version >= chain.Version4 && last.Height >= b.Earliest && last.Height > b.Older.High
}

// Linked returns the copies that lead down from a link, highest first, as far as they are intact, in one file and one step's work.
func (h *Files) Linked(want indexdb.Link) (headers []chain.Outline, err error) {
	number := want.Height / catfile.EntriesPerFile
	var files []*headerFile
	for _, suffix := range []string{RefsSuffix, DraftSuffix, HeadersSuffix} {
		f, err := h.openHeaders(number, suffix)
		if err != nil {
			return nil, err
		}
		defer f.close()
		files = append(files, f)
	}
	for blobs := 0; want.Height > 0 && want.Height/catfile.EntriesPerFile == number && blobs < BlobsPerStep; {
		o, found, err := h.ownHeader(files, want)
		if !found {
			return headers, err
		}
		headers, want, blobs = append(headers, o), indexdb.Link{Height: want.Height - 1, Hash: o.Parent}, blobs+o.Count()
	}
	return headers, nil
}

// ownHeader takes the first copy, unless the block is to be held and its entry has more of it.
func (h *Files) ownHeader(files []*headerFile, want indexdb.Link) (o chain.Outline, found bool, err error) {
	for i := 0; i < len(files) && !found && err == nil; i++ {
		o, found, err = files[i].find(want)
	}
	if err != nil || found && (o.Whole() != nil || want.Height < max(h.ledger.State().Rebuild.Goal.Kept, h.ledger.Bounds().Kept)) {
		return o, found, err
	}
	e, err := h.catalog.Read(want.Height)
	if e != nil && e.Header.Hash() == want.Hash {
		return e.Header.Outline(), true, nil
	}
	return o, found && err == nil, err
}

// CheckDraft checks that each header after the last whole file has a copy outside the index.
// That of a block with a certificate is its entry. [store.Store.Check] looks after those, and after the index's own headers.
func (h *Files) CheckDraft() error {
	tip := h.ledger.Bounds().Tip
	number := (tip.Height + 1) / catfile.EntriesPerFile
	copies, err := h.openHeaders(number, DraftSuffix)
	if err != nil {
		return err
	}
	defer copies.close()
	for want := (indexdb.Link{Height: tip.Height, Hash: tip.Hash}); want.Height >= copies.first; {
		b, err := h.index.Brief(want.Height)
		if errors.Is(err, folder.ErrCorrupt) || err == nil && b.Hash() != want.Hash {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := h.ledger.Certificate(want.Height); folder.IsAbsent(err) || errors.Is(err, folder.ErrDamaged) {
			if _, found, err := h.ownHeader([]*headerFile{copies}, want); !found {
				return cmp.Or(err, fmt.Errorf("the copy of header %d in %s: %w", want.Height, h.Path(number, DraftSuffix), folder.ErrDamaged))
			}
		}
		want = indexdb.Link{Height: want.Height - 1, Hash: b.Parent}
	}
	return nil
}

package store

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
)

// Every header has a copy outside the index, for good: at first in the catalog, and then in a
// file of headers. One fault can take the index of every node, and then no peer has them.
//
// File n has the heights of the catalog's file n, each as size u32 | outline. It needs no
// checksum, since a rebuild takes a header only if its child names its hash.
const (
	headersDir = "headers"
	// headersSuffix marks the files that stay. They have briefs and traces.
	headersSuffix = ".hdr"
	// refsSuffix marks the same with whole headers, which goes with its blocks. By it a rebuild finds the blobs of a block whose entry is damaged.
	refsSuffix = ".refs"
	// draftSuffix marks one that is unfinished. The catalog has no entry for a height that was skipped, and a file waits for its last height.
	draftSuffix = ".draft"
	// headerFilesPerCall bounds the time of one [Store.Prune]. After a fast-forward there may be years to copy.
	headerFilesPerCall = 8
)

// headerFiles is what the pruner knows of those files.
type headerFiles struct {
	next    uint64   // all below this one exist
	found   []uint64 // at the start
	scanned bool
	filed   atomic.Uint64 // a copy of next, which each commit records
	oldest  uint64        // no file of whole headers has a lower number
}

func (s *Store) headersPath() string { return s.fuse.fs.PathJoin(s.fuse.dir, headersDir) }

func (s *Store) headerFilePath(number uint64, suffix string) string {
	return numberedPath(s.fuse.fs, s.headersPath(), number, suffix)
}

func (s *Store) listHeaderFiles(suffix string) ([]uint64, error) {
	numbers, err := listNumbered(s.fuse.fs, s.headersPath(), suffix)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, s.fuse.readFailed(err)
	}
	return numbers, nil
}

// copyHeaders writes some of the missing files whose heights are all committed.
func (s *Store) copyHeaders() (err error) {
	files, whole := &s.headerFiles, s.HeaderFiles()
	if files.next < whole && !files.scanned {
		if files.found, err = s.listHeaderFiles(headersSuffix); err != nil {
			return err
		}
		files.scanned = true
	}
	for written := 0; files.next < whole && written < headerFilesPerCall; files.next++ {
		if _, exists := slices.BinarySearch(files.found, files.next); exists {
			continue
		}
		if err := s.writeHeaders(files.next); err != nil {
			return err
		}
		written++
	}
	files.filed.Store(files.next)
	return nil
}

// pruneRefs unlinks the files of whole headers that have only heights below one.
func (s *Store) pruneRefs(kept uint64) error {
	if kept/entriesPerFile == s.headerFiles.oldest {
		return nil
	}
	numbers, err := s.listHeaderFiles(refsSuffix)
	for _, n := range numbers {
		if err == nil && n < kept/entriesPerFile {
			err = s.fuse.writeFailed(removeIfExists(s.fuse.fs, s.headerFilePath(n, refsSuffix)))
		}
	}
	if err == nil {
		s.headerFiles.oldest = kept / entriesPerFile
	}
	return err
}

// writeHeaders writes the files of heights that are all committed, and then removes their draft.
func (s *Store) writeHeaders(number uint64) error {
	end := (number + 1) * entriesPerFile
	last, err := s.index.brief(end - 1)
	if err != nil {
		return err
	}
	held, err := s.firstHeld(max(number*entriesPerFile, s.Bounds().Kept))
	if err == nil && last.Version > 0 && held < end {
		err = s.writeHeadersBelow(end, number, refsSuffix)
	} else if err == nil {
		err = s.fuse.writeFailed(removeIfExists(s.fuse.fs, s.headerFilePath(number, refsSuffix)))
	}
	if err == nil {
		err = s.writeHeadersBelow(end, number, headersSuffix)
	}
	if err != nil {
		return err
	}
	return s.fuse.writeFailed(removeIfExists(s.fuse.fs, s.headerFilePath(number, draftSuffix)))
}

// writeHeadersBelow durably replaces a file with those of its headers that are below a height.
func (s *Store) writeHeadersBelow(end, number uint64, suffix string) error {
	const gather = 1 << 20
	if err := durable.MkdirAll(s.fuse.fs, s.headersPath()); err != nil {
		return s.fuse.writeFailed(err)
	}
	var unread error
	file, err := durable.ReplaceWith(s.fuse.fs, s.headerFilePath(number, suffix), func(file vfs.File) error {
		var data []byte
		for height := max(1, number*entriesPerFile); height < min(end, (number+1)*entriesPerFile); height++ {
			var o chain.Outline
			if o, unread = s.index.outline(height, suffix != headersSuffix); unread != nil {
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
	return s.fuse.writeFailed(err)
}

// headerFile reads one header at a time, since a file may have hundreds of megabytes.
type headerFile struct {
	file   vfs.File // nil if it is missing
	fuse   *fuse
	first  uint64
	starts []int64 // of the records that can be told apart, and the end of the last
}

func (s *Store) openHeaders(number uint64, suffix string) (*headerFile, error) {
	f := &headerFile{fuse: s.fuse, first: max(1, number*entriesPerFile), starts: []int64{0}}
	file, err := s.fuse.fs.Open(s.headerFilePath(number, suffix))
	if errors.Is(err, os.ErrNotExist) {
		return f, nil
	} else if err != nil {
		return nil, s.fuse.readFailed(err)
	}
	f.file = file
	var size [4]byte
	for at := int64(0); len(f.starts) <= entriesPerFile; f.starts = append(f.starts, at) {
		if _, err := file.ReadAt(size[:], at); errors.Is(err, io.EOF) || err == nil && binary.BigEndian.Uint32(size[:]) > maxEntrySize {
			break
		} else if err != nil {
			f.close()
			return nil, s.fuse.readFailed(err)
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
func (f *headerFile) find(want Link) (chain.Outline, bool, error) {
	i := want.Height - f.first
	if i+1 >= uint64(len(f.starts)) {
		return chain.Outline{}, false, nil
	}
	data := make([]byte, f.starts[i+1]-f.starts[i]-4)
	if n, err := f.file.ReadAt(data, f.starts[i]+4); n < len(data) && !errors.Is(err, io.EOF) {
		return chain.Outline{}, false, f.fuse.readFailed(err)
	}
	o, err := chain.DecodeOutline(data)
	return o, err == nil && o.Hash() == want.Hash, nil
}

// checkHeaders checks the files that end with a height, by the hashes that lead down from the index's header.
// The pruner writes them some time after their last commit, so a missing file is damage only if it is known to have been written.
func (s *Store) checkHeaders(height uint64) error {
	if (height+1)%entriesPerFile != 0 {
		return nil
	}
	last, err := s.index.brief(height)
	if err != nil {
		return err
	}
	return cmp.Or(s.checkHeaderFile(last, headersSuffix), s.checkHeaderFile(last, refsSuffix))
}

func (s *Store) checkHeaderFile(last *chain.Brief, suffix string) error {
	number := last.Height / entriesPerFile
	copies, err := s.openHeaders(number, suffix)
	if err != nil {
		return err
	}
	defer copies.close()
	if copies.file == nil && (suffix == refsSuffix || number >= s.current.Load().Filed) {
		return nil
	}
	for want := (Link{last.Height, last.Hash()}); want.Height >= copies.first; {
		o, found, err := copies.find(want)
		if !found {
			return cmp.Or(err, fmt.Errorf("the copy of header %d in %s: %w", want.Height, s.headerFilePath(number, suffix), ErrDamaged))
		}
		want = Link{want.Height - 1, o.Parent}
	}
	return nil
}

// HeaderFiles returns how many files of headers the committed heights fill.
func (s *Store) HeaderFiles() uint64 { return (s.Bounds().Tip.Height + 1) / entriesPerFile }

// RepairHeaders checks one of those files, and writes it again from the index if it is damaged or cannot be read.
// The number after the last stands for the draft.
func (s *Store) RepairHeaders(number uint64) (repaired bool, err error) {
	if number == s.HeaderFiles() {
		return s.repairDraft()
	}
	err = s.write(&s.pruning, func() error {
		if s.rebuild.Load() != nil || number >= s.HeaderFiles() {
			return nil
		}
		if err := s.checkHeaders((number+1)*entriesPerFile - 1); !Repairable(err) {
			return err
		}
		repaired = true
		return s.writeHeaders(number)
	})
	return repaired && err == nil, err
}

// ownHeaders returns the copies that lead down from a link, highest first, as far as they are intact, in one file and one step's work.
func (s *Store) ownHeaders(want Link) (headers []chain.Outline, err error) {
	number := want.Height / entriesPerFile
	var files []*headerFile
	for _, suffix := range []string{refsSuffix, draftSuffix, headersSuffix} {
		f, err := s.openHeaders(number, suffix)
		if err != nil {
			return nil, err
		}
		defer f.close()
		files = append(files, f)
	}
	for blobs := 0; want.Height > 0 && want.Height/entriesPerFile == number && blobs < blobsPerStep; {
		o, found, err := s.ownHeader(files, want)
		if !found {
			return headers, err
		}
		headers, want, blobs = append(headers, o), Link{want.Height - 1, o.Parent}, blobs+o.Count()
	}
	return headers, nil
}

// ownHeader takes the first copy, unless the block is to be held and its entry has more of it.
func (s *Store) ownHeader(files []*headerFile, want Link) (o chain.Outline, found bool, err error) {
	for i := 0; i < len(files) && !found && err == nil; i++ {
		o, found, err = files[i].find(want)
	}
	if err != nil || found && (o.Whole() != nil || want.Height < s.current.Load().Rebuild.Goal.Kept) {
		return o, found, err
	}
	e, err := s.catalog.read(want.Height)
	if e != nil && e.Header.Hash() == want.Hash {
		return e.Header.Outline(), true, nil
	}
	return o, found && err == nil, err
}

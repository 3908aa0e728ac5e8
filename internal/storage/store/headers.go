package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// Every header has a copy outside the index, for good: at first in the catalog, and then in a
// file of headers. One fault can take the index of every node, and then no peer has them.
//
// File n has the heights of the catalog's file n, each as size u32 | header. It needs no
// checksum, since a rebuild takes a header only if its child names its hash.
//
// The catalog has no entry for a height that was skipped, and file n waits for its last height.
// Until then its draft, which has the same form, holds those headers.
const (
	headersDir    = "headers"
	headersSuffix = ".hdr"
	draftSuffix   = ".draft"
	// headerFilesPerCall bounds the time of one [Store.Prune]. After a rebase there may be years to copy.
	headerFilesPerCall = 8
)

// headerFiles is what the pruner knows of those files.
type headerFiles struct {
	next    uint64   // all below this one exist
	found   []uint64 // at the start
	scanned bool
	filed   atomic.Uint64 // a copy of next, which each commit records
}

func (s *Store) headersPath() string { return s.fuse.fs.PathJoin(s.fuse.dir, headersDir) }

// copyHeaders writes some of the missing files whose heights are all committed.
func (s *Store) copyHeaders() (err error) {
	files, whole := &s.headerFiles, s.HeaderFiles()
	if files.next < whole && !files.scanned {
		if files.found, err = listNumbered(s.fuse.fs, s.headersPath(), headersSuffix); err != nil && !errors.Is(err, os.ErrNotExist) {
			return s.fuse.readFailed(err)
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

// writeHeaders writes a file whose heights are all committed, and then removes its draft.
func (s *Store) writeHeaders(number uint64) error {
	if err := s.writeHeadersBelow((number+1)*entriesPerFile, number, headersSuffix); err != nil {
		return err
	}
	return s.fuse.writeFailed(removeIfExists(s.fuse.fs, numberedPath(s.fuse.fs, s.headersPath(), number, draftSuffix)))
}

// writeHeadersBelow durably replaces a file or its draft with those of its headers that are below a height.
func (s *Store) writeHeadersBelow(end, number uint64, suffix string) error {
	var data []byte
	for height := max(1, number*entriesPerFile); height < min(end, (number+1)*entriesPerFile); height++ {
		h, err := s.index.header(height)
		if err != nil {
			return err
		}
		encoded := h.Append(nil)
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(encoded))), encoded...)
	}
	if err := durable.MkdirAll(s.fuse.fs, s.headersPath()); err != nil {
		return s.fuse.writeFailed(err)
	}
	file, err := durable.Replace(s.fuse.fs, numberedPath(s.fuse.fs, s.headersPath(), number, suffix), data)
	if err == nil {
		err = file.Close()
	}
	return s.fuse.writeFailed(err)
}

// readHeaders returns what can be decoded of a file or its draft, by hash.
func (s *Store) readHeaders(number uint64, suffix string) (map[chain.Hash]*chain.Header, error) {
	data, err := durable.ReadFile(s.fuse.fs, numberedPath(s.fuse.fs, s.headersPath(), number, suffix))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, s.fuse.readFailed(err)
	}
	headers := map[chain.Hash]*chain.Header{}
	for len(data) > 4 && int64(binary.BigEndian.Uint32(data)) <= int64(len(data)-4) {
		end := 4 + binary.BigEndian.Uint32(data)
		if h, err := chain.DecodeHeader(data[4:end]); err == nil {
			headers[h.Hash()] = h
		}
		data = data[end:]
	}
	return headers, nil
}

// checkHeaders checks the file that ends with a height, by the hashes that lead down from the index's header.
// The pruner writes each some time after its last commit, so a missing file is damage only if it is known to have been written.
func (s *Store) checkHeaders(height uint64) error {
	if (height+1)%entriesPerFile != 0 {
		return nil
	}
	number := height / entriesPerFile
	path := numberedPath(s.fuse.fs, s.headersPath(), number, headersSuffix)
	if _, err := s.fuse.fs.Stat(path); errors.Is(err, os.ErrNotExist) && number >= s.current.Load().Filed {
		return nil
	}
	last, err := s.index.header(height)
	if err != nil {
		return err
	}
	copies, err := s.readHeaders(number, headersSuffix)
	if err != nil {
		return err
	}
	for hash := last.Hash(); height >= max(1, number*entriesPerFile); height-- {
		h := copies[hash]
		if h == nil {
			return fmt.Errorf("the copy of header %d in %s: %w", height, path, ErrDamaged)
		}
		hash = h.Parent
	}
	return nil
}

// HeaderFiles returns how many files of headers the committed heights fill.
func (s *Store) HeaderFiles() uint64 { return (s.Bounds().Tip.Height + 1) / entriesPerFile }

// MendHeaders checks one of those files, and writes it again from the index if it is damaged or cannot be read.
func (s *Store) MendHeaders(number uint64) (mended bool, err error) {
	err = s.write(&s.pruning, func() error {
		if s.rebuild.Load() != nil || number >= s.HeaderFiles() {
			return nil
		}
		if err := s.checkHeaders((number+1)*entriesPerFile - 1); !Repairable(err) {
			return err
		}
		mended = true
		return s.writeHeaders(number)
	})
	return mended && err == nil, err
}

// ownHeaders returns the copies that lead down from a link, highest first, as far as they are intact and in one file.
func (s *Store) ownHeaders(want Link) (headers []*chain.Header, err error) {
	number := want.Height / entriesPerFile
	copies, err := s.readHeaders(number, headersSuffix)
	if err == nil && copies[want.Hash] == nil {
		copies, err = s.readHeaders(number, draftSuffix)
	}
	for err == nil && want.Height > 0 && want.Height/entriesPerFile == number {
		h := copies[want.Hash]
		if h == nil {
			var e *entry
			if e, err = s.catalog.read(want.Height); e == nil || e.Header.Hash() != want.Hash {
				break
			}
			h = e.Header
		}
		headers, want = append(headers, h), Link{h.Height - 1, h.Parent}
	}
	return headers, err
}

package store

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// Once the index is lost, nothing shows whether the blobs after the catalog's last entry were only staged, or were
// committed and have lost their entries too. They count as staged, and the next commit frees them. So a store that
// may have the only copies first saves them in a tar file, each under its commitment. Only the operator removes one.
const unclaimedDir = "unclaimed"

// saveUnclaimed durably copies the intact blobs from a location on. The file is named after them, so it replaces none that has others.
func (s *Store) saveUnclaimed(from location) error {
	if !s.mayHaveOnlyCopies() {
		return nil
	}
	count, sum := 0, sha256.New()
	err := s.segments.blobsFrom(from, func(b chain.Blob) error {
		count++
		_, err := fmt.Fprint(sum, b.Commitment())
		return err
	})
	if err != nil || count == 0 {
		return err
	}
	fs := s.fuse.fs
	path := fs.PathJoin(s.fuse.dir, unclaimedDir, fmt.Sprintf("%.8x.tar", sum.Sum(nil)))
	if err := durable.MkdirAll(fs, fs.PathDir(path)); err != nil {
		return s.fuse.writeFailed(err)
	}
	file, err := durable.ReplaceWith(fs, path, func(file vfs.File) error { return s.segments.pack(from, file) })
	if err != nil {
		return s.fuse.writeFailed(err)
	}
	s.options.Logger.Warn("saved the blobs that no catalog file describes: keep them until this node has caught up and lacks no older block", "file", path, "blobs", count)
	return cmp.Or(s.fuse.writeFailed(file.Close()), s.saveDiscardedIndex())
}

// mayHaveOnlyCopies is false if, under any charters, the store's peers keep all that it does.
func (s *Store) mayHaveOnlyCopies() bool { return s.ownLabel().Window > s.genesis.RetryWindow() }

// saveDiscardedIndex is for a rebuild that lacks entries of the catalog. The index that was set aside may have the only copy of their certificates.
func (s *Store) saveDiscardedIndex() error {
	fs := s.fuse.fs
	discarded, folder := fs.PathJoin(s.fuse.dir, damagedIndex), fs.PathJoin(s.fuse.dir, unclaimedDir)
	if _, err := fs.Stat(discarded); errors.Is(err, os.ErrNotExist) || !s.mayHaveOnlyCopies() {
		return nil
	}
	if err := durable.MkdirAll(fs, folder); err != nil {
		return s.fuse.writeFailed(err)
	}
	taken, err := fs.List(folder)
	if err != nil {
		return s.fuse.readFailed(err)
	}
	name := damagedIndex
	for n := 2; slices.Contains(taken, name); n++ {
		name = fmt.Sprint(damagedIndex, n)
	}
	return s.fuse.writeFailed(cmp.Or(fs.Rename(discarded, fs.PathJoin(folder, name)), durable.SyncDir(fs, folder), durable.SyncDir(fs, s.fuse.dir)))
}

// pack writes the blobs from a location on as a tar file.
func (s *segments) pack(from location, file vfs.File) error {
	buffered := bufio.NewWriterSize(file, gatherBuffered)
	out := tar.NewWriter(buffered)
	err := s.blobsFrom(from, func(b chain.Blob) error {
		err := out.WriteHeader(&tar.Header{Name: b.Commitment().String(), Mode: 0o644, Size: int64(len(b.Bytes()))})
		if err == nil {
			_, err = out.Write(bytes.Clone(b.Bytes())) // A vfs.File may change what it is given.
		}
		return err
	})
	return cmp.Or(err, out.Close(), buffered.Flush())
}

// blobsFrom visits the intact blobs of all segments, from a location on.
func (s *segments) blobsFrom(from location, visit func(chain.Blob) error) error {
	numbers, err := s.list()
	if err != nil {
		return err
	}
	for _, start := range startsFrom(from, numbers) {
		err := s.scan(start, func(_ location, r record) error {
			if r.isTable() {
				return nil
			}
			return visit(r.blob)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

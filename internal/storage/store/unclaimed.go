package store

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"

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
	if s.ownLabel().Window <= s.genesis.RetryWindow() { // Under any charters, its peers keep all that it does.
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
	return s.fuse.writeFailed(file.Close())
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

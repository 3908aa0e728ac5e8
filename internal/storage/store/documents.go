package store

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// A document is a blob that the node needs long after its window: a registry.
// Each is a file named by its hash, beside the index and the segments, so that
// neither pruning, a rebase nor the loss of the index touches it. Only the
// operator can add one, and none is ever removed.
const documentsDir = "documents"

// Document returns the document that has a hash. It reports false if the file is
// missing, unreadable or damaged, since [Store.KeepDocument] is the cure for all three.
func (s *Store) Document(hash chain.Hash) (chain.Blob, bool) {
	fs := s.fuse.fs
	data, err := durable.ReadFile(fs, fs.PathJoin(s.fuse.dir, documentsDir, hash.String()))
	if err != nil {
		return chain.Blob{}, false
	}
	blob, err := chain.NewBlob(data)
	if err != nil || blob.Commitment() != hash {
		return chain.Blob{}, false
	}
	return blob, true
}

// KeepDocument durably stores a document whose block this store does not have.
// [Store.Commit] and [Store.Rebase] keep those of their own blocks.
func (s *Store) KeepDocument(document chain.Blob) error {
	return s.write(&s.writing, func() error { return s.keepDocument(document) })
}

// keepDocumentsOf must come before the block's commit, so that no crash leaves a tip without its documents.
func (s *Store) keepDocumentsOf(b chain.Block) error {
	for i, ref := range b.Header().Blobs {
		if ref.IsRegistry() {
			return s.keepDocument(b.Blobs()[i])
		}
	}
	return nil
}

func (s *Store) keepDocument(document chain.Blob) error {
	fs := s.fuse.fs
	dir := fs.PathJoin(s.fuse.dir, documentsDir)
	if err := durable.MkdirAll(fs, dir); err != nil {
		return s.fuse.writeFailed(err)
	}
	file, err := durable.Replace(fs, fs.PathJoin(dir, document.Commitment().String()), document.Bytes())
	if err == nil {
		err = file.Close()
	}
	return s.fuse.writeFailed(err)
}

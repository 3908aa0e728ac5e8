package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/durable"
)

// A document is a blob that the node needs long after its window: a registry.
// Each is a file named by its hash, beside the index and the segments, so that
// neither pruning, a fast-forward nor the loss of the index touches it. Only the
// operator can add one, and none is ever removed.
const documentsDir = "documents"

// Document returns the document that has a hash. If its file is missing, unreadable or damaged, it is written
// again from the block that carried it. If that is not held either, Document reports false, and [Store.KeepDocument] is the cure.
//
// It never waits for a cold disk, and leaves a block that lies there to [Store.RepairDocuments].
func (s *Store) Document(hash chain.Hash) (chain.Blob, bool) { return s.document(hash, false) }

func (s *Store) document(hash chain.Hash, mayWait bool) (chain.Blob, bool) {
	if blob, err := s.readDocument(hash); err == nil {
		return blob, true
	}
	place, found, _ := s.NewestIn(chain.RegistryNamespace, hash) // The caller learns of a failed store from [Store.Err].
	if !found || !mayWait && s.isCold(place) {
		return chain.Blob{}, false
	}
	blob, err := s.Blob(place.Height, place.Index)
	return blob, err == nil && s.KeepDocument(blob) == nil
}

// documentCopies are the documents that [Store.RepairDocuments] found when it last looked.
type documentCopies struct {
	mu    sync.Mutex
	blobs map[chain.Hash]chain.Blob
}

// RepairDocuments writes again any document or positions that the tip needs and whose file has been lost or damaged.
// A running node never reads those files, so otherwise it would miss one only at its next start, when no node may have the bytes.
func (s *Store) RepairDocuments() error {
	s.documents.mu.Lock()
	defer s.documents.mu.Unlock()
	copies := map[chain.Hash]chain.Blob{}
	for _, hash := range s.Bounds().Tip.Registry.Following().Hashes() {
		if hash == s.genesis.FirstRegistry.Hash() {
			continue
		}
		blob, found := s.document(hash, true)
		if !found {
			if blob, found = s.documents.blobs[hash]; !found {
				continue // The node is asking its peers for it.
			}
			if err := s.KeepDocument(blob); err != nil {
				return err
			}
		}
		copies[hash] = blob
	}
	s.documents.blobs = copies
	if s.Bounds().Tip.Version < chain.Version3 {
		return nil
	}
	return s.repairPositions()
}

func (s *Store) readDocument(hash chain.Hash) (chain.Blob, error) {
	path := s.documentPath(hash)
	data, err := durable.ReadFile(s.fuse.FS, path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return chain.Blob{}, s.fuse.ReadFailed(err)
	}
	blob, err := chain.NewBlob(data)
	if err != nil || blob.Commitment() != hash {
		return chain.Blob{}, fmt.Errorf("the registry in %s is missing or %w", path, ErrDamaged)
	}
	return blob, nil
}

// spareDocument returns the bytes of a registry that is damaged in its block, if its file has them.
func (s *Store) spareDocument(ref chain.BlobRef, own Placement) (chain.Blob, bool) {
	if ref.Namespace != chain.RegistryNamespace {
		return chain.Blob{}, false
	}
	if _, err := s.placed(own); !Repairable(err) {
		return chain.Blob{}, false
	}
	document, err := s.readDocument(ref.Commitment)
	return document, err == nil
}

// checkDocuments checks those that the height above a tip needs. The first registry is in the genesis.
func (s *Store) checkDocuments(tip chain.Anchor) error {
	for _, hash := range tip.Registry.Following().Hashes() {
		if _, err := s.readDocument(hash); err != nil && hash != s.genesis.FirstRegistry.Hash() && !s.awaitsDocument(hash) {
			return err
		}
	}
	return nil
}

// AwaitsDocuments reports whether the store has yet to get one that the height above its tip needs. That is no damage.
func (s *Store) AwaitsDocuments() bool {
	return slices.ContainsFunc(s.Bounds().Tip.Registry.Following().Hashes(), s.awaitsDocument)
}

// awaitsDocument reports whether a document has no file, and need never have had one: only a commit writes that with the block, and this store has jumped over it.
func (s *Store) awaitsDocument(hash chain.Hash) bool {
	if _, err := s.fuse.FS.Stat(s.documentPath(hash)); !errors.Is(err, os.ErrNotExist) || hash == s.genesis.FirstRegistry.Hash() {
		return false
	}
	place, found, err := s.NewestIn(chain.RegistryNamespace, hash)
	return found && place.Height <= s.Bounds().Older.High || IsUnfetched(err)
}

// checkReplacedDocuments checks the files of those that were in force earlier in the window, since an order can bring any back.
// A node that has jumped may not have fetched one yet, so a missing file is no damage.
func (s *Store) checkReplacedDocuments(bounds Bounds) error {
	for height := max(bounds.Earliest, bounds.Unlinked.High+1); height <= bounds.Tip.Height; {
		above := func(height uint64) (chain.Hash, error) {
			b, err := s.index.Brief(height)
			if err != nil {
				return chain.Hash{}, err
			}
			return b.Registry.Following().InForce, nil
		}
		hash, err := above(height)
		if err != nil {
			return err
		}
		if _, err := s.fuse.FS.Stat(s.documentPath(hash)); err == nil {
			if _, err := s.readDocument(hash); err != nil {
				return err
			}
		} else if !errors.Is(err, os.ErrNotExist) {
			return s.fuse.ReadFailed(err)
		}
		height, err = firstNot(height+1, bounds.Tip.Height+1, func(height uint64) (bool, error) { // No registry is in force twice.
			later, err := above(height)
			return later == hash, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) documentPath(hash chain.Hash) string {
	return s.fuse.FS.PathJoin(s.fuse.Dir, documentsDir, hash.String())
}

// KeepDocument durably stores a document whose block this store does not have.
// [Store.Commit] and [Store.FastForward] keep those of their own blocks.
func (s *Store) KeepDocument(document chain.Blob) error {
	return s.write(&s.writing, func() error { return s.keepDocument(document) })
}

// keepDocumentsOf must come before the block's commit, so that no crash leaves a tip without its documents.
func (s *Store) keepDocumentsOf(h *chain.Header, blobs []chain.Blob) error {
	for i, ref := range h.Blobs {
		if ref.Namespace == chain.RegistryNamespace {
			return s.keepDocument(blobs[i])
		}
	}
	return nil
}

func (s *Store) keepDocument(document chain.Blob) error {
	fs := s.fuse.FS
	dir := fs.PathJoin(s.fuse.Dir, documentsDir)
	if err := durable.MkdirAll(fs, dir); err != nil {
		return s.fuse.WriteFailed(err)
	}
	file, err := durable.Replace(fs, fs.PathJoin(dir, document.Commitment().String()), document.Bytes())
	if err == nil {
		err = file.Close()
	}
	return s.fuse.WriteFailed(err)
}

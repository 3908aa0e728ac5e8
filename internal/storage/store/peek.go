package store

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Buffer has room for any blob that [Store.Peek] reads.
type Buffer [segfile.RecordHeadSize + chain.MaxBlobSize]byte

// Peek is [Store.Blob] for a server. The bytes are in buf, and what has lately
// been checked with SHA-256 is checked again by a much cheaper fingerprint.
func (s *Store) Peek(height uint64, index int, buf *Buffer) (data []byte, commitment chain.Hash, err error) {
	data, err = read(s, func() ([]byte, error) {
		ref, at, err := s.locate(height, index)
		if err != nil {
			b, err := s.looseOr(height, index, err)
			commitment = b.Commitment()
			return b.Bytes(), err
		}
		record := buf[:segfile.RecordHeadSize+ref.Size]
		commitment = ref.Commitment
		if s.segments.ReadAt(record, at, NoWait) == nil && checked.matches(ref, record) {
			return record[segfile.RecordHeadSize:], nil
		}
		b, err := s.blob(height, index, ref, at) // The usual way knows what to call the fault.
		return b.Bytes(), err
	})
	return data, commitment, err
}

// fingerprints remembers which records matched which commitments. The hash is
// keyed at random and carries 64 bits through up to 2¹⁰ steps, so damage passes
// for a checked record about once in 2⁵⁴ times. It is no defence against forgery.
type fingerprints struct {
	slots [1 << 16]atomic.Uint64 // by the commitment's first bytes; a newcomer overwrites
}

// What they say is true of any store, so one process needs just one table.
var (
	checked         fingerprints
	fingerprintSeed = maphash.MakeSeed()
)

func (f *fingerprints) matches(ref chain.BlobRef, record []byte) bool {
	type pair struct {
		commitment chain.Hash
		record     uint64
	}
	fingerprint := maphash.Comparable(fingerprintSeed, pair{ref.Commitment, maphash.Bytes(fingerprintSeed, record)})
	slot := &f.slots[binary.BigEndian.Uint16(ref.Commitment[:])]
	if slot.Load() == fingerprint {
		return true
	}
	if r, ok := segfile.DecodeRecord(record); !ok || !ref.Matches(r.Blob) {
		return false
	}
	slot.Store(fingerprint)
	return true
}

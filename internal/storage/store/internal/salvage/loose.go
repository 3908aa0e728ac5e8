package salvage

import (
	"github.com/barge-chain/barge/chain"
)

// A block that cannot be placed has no references, so it gives no receipt and no proof. Its traces still say which
// bytes it has committed, and those are served from where an [Adoption] has found them.

type looseKey [chain.TraceKeySize]byte

// loosePlace is where a blob's bytes lie in a file that has been set aside.
type loosePlace struct {
	path   string
	offset int64
	size   int
}

func (s *Salvager) noteLoose(b chain.Blob, path string, offset int64) {
	commitment := b.Commitment()
	s.loose.Store(looseKey(commitment[:]), loosePlace{path, offset, b.Size()})
	s.hasLoose.Store(true)
}

// Loose returns a blob of such a block, if the file still has it. It needs no lock.
func (s *Salvager) Loose(height uint64, index int) (_ chain.Blob, found bool) {
	if !s.hasLoose.Load() {
		return chain.Blob{}, false
	}
	o, err := s.Index.Outline(height, false)
	if err != nil || index < 0 || index >= len(o.BlobTraces()) {
		return chain.Blob{}, false
	}
	key := looseKey(o.BlobTraces()[index][:])
	noted, isNoted := s.loose.Load(key)
	if !isNoted {
		return chain.Blob{}, false
	}
	at := noted.(loosePlace)
	file, err := s.Segments.Cold.OpenPath(at.path)
	if err != nil {
		return chain.Blob{}, false
	}
	defer file.Close()
	data := make([]byte, at.size)
	_, _ = file.ReadAt(data, at.offset) // The hash shows a failure.
	b, err := chain.NewBlob(data)
	commitment := b.Commitment()
	return b, err == nil && looseKey(commitment[:]) == key
}

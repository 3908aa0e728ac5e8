package celestia

import (
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// mostSpoilt is how many packs are remembered. A sequencer repeats its call within seconds.
const mostSpoilt = 256

// spoilt are the packs whose pieces were committed too far apart for readers to count them. A repeat would reuse those pieces, and fail alike.
type spoilt struct {
	mu    sync.Mutex
	packs []chain.Hash
}

func (s *spoilt) add(pack chain.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs = append(s.packs[max(0, len(s.packs)+1-mostSpoilt):], pack)
}

func (s *spoilt) has(pack chain.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.packs, pack)
}

// avoid pads a pack until it is not spoilt in a namespace, and returns it with its name. Readers ignore the padding, which changes the mask and so every piece.
func (s *spoilt) avoid(ns chain.Namespace, pack []byte) ([]byte, chain.Hash) {
	for ; len(pack) > chain.MaxBlobSize && len(pack) < chain.MaxPayloadSize; pack = append(pack, 0) {
		sum := chain.Sum(pack)
		if name := chain.Sum(append(sum[:], ns...)); !s.has(name) {
			return pack, name
		}
	}
	return pack, chain.Hash{}
}

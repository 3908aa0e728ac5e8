package proxy

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/barge-chain/barge/chain"
)

// searchRecord finds a record in the blocks from low through high, by bisection: numbers rise with heights. If it is likely to be recent, it tries the newest blocks first.
// next returns the namespace's receipts in the first block of a range that has any, or none. It may pass over blocks that the archive lacks.
func searchRecord(number, low, high uint64, isRecent bool, next func(from, to uint64) ([]chain.Receipt, error)) (_ chain.Receipt, found bool, _ error) {
	isBefore := func(r chain.Receipt) bool { return !r.IsMarked() || r.IsRecord() && r.Number < number } // No plain blob follows a record.
	span := high
	if isRecent {
		span = 1
	}
	for ; 0 < low && low <= high; span = min(8*span, high+1) {
		middle := high - min(span, (high-low+1)/2)
		receipts, err := next(middle, high)
		for err == nil && len(receipts) > 0 && !slices.ContainsFunc(receipts, tellsPlace) {
			from := receipts[0].Height + 1
			if receipts = nil; from <= high {
				receipts, err = next(from, high)
			}
		}
		switch i := slices.IndexFunc(receipts, func(r chain.Receipt) bool { return r.Number == number }); {
		case err != nil:
			return chain.Receipt{}, false, err
		case i >= 0:
			return receipts[i], true, nil
		case slices.ContainsFunc(receipts, isBefore):
			low = receipts[0].Height + 1
		default:
			high = middle - 1
		}
	}
	return chain.Receipt{}, false, nil
}

// tellsPlace reports whether a blob shows on which side of it a record is.
func tellsPlace(r chain.Receipt) bool { return r.IsRecord() || !r.IsMarked() }

// mostSeen bounds [seenNumbers]. One search adds about 20.
const mostSeen = 4096

// seenNumbers are the blocks with records that searches have read in one era.
type seenNumbers struct {
	mu     sync.Mutex
	era    chain.Era
	blocks []seenBlock // by height
}

type seenBlock struct{ height, first, last uint64 }

// add takes the namespace's receipts in one block.
func (s *seenNumbers) add(era chain.Era, receipts []chain.Receipt) {
	var block seenBlock
	for _, r := range receipts {
		if r.IsRecord() {
			block = seenBlock{r.Height, cmp.Or(block.first, r.Number), r.Number}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if block.height == 0 || era < s.era {
		return
	} else if era > s.era {
		s.era, s.blocks = era, nil
	} else if len(s.blocks) >= mostSeen {
		i := rand.N(len(s.blocks))
		s.blocks = slices.Delete(s.blocks, i, i+1)
	}
	if i, found := slices.BinarySearchFunc(s.blocks, block, func(a, b seenBlock) int { return cmp.Compare(a.height, b.height) }); !found {
		s.blocks = slices.Insert(s.blocks, i, block)
	}
}

// around returns the heights, up to one, that can have a record.
func (s *seenNumbers) around(era chain.Era, number, through uint64) (low, high uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	low, high = 1, through
	if era != s.era {
		return low, high
	}
	i, _ := slices.BinarySearchFunc(s.blocks, number, func(b seenBlock, number uint64) int { return cmp.Compare(b.last, number) })
	if i > 0 {
		low = s.blocks[i-1].height + 1
	}
	if i < len(s.blocks) && s.blocks[i].first <= number {
		low, high = s.blocks[i].height, min(high, s.blocks[i].height)
	} else if i < len(s.blocks) {
		high = min(high, s.blocks[i].height-1)
	}
	return low, high
}

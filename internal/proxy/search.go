package proxy

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// searchRecord finds a record in the blocks from low through high, by bisection: numbers rise with heights. It tries the newest blocks first.
// next returns the namespace's receipts in the first block of a range that has any, or none. It may pass over blocks that the archive lacks.
func searchRecord(number, low, high uint64, next func(from, to uint64) ([]chain.Receipt, error)) (_ chain.Receipt, found bool, _ error) {
	isBefore := func(r chain.Receipt) bool { return !r.IsMarked() || r.IsRecord() && r.Number < number } // No plain blob follows a record.
	for span := uint64(1); 0 < low && low <= high; span = min(8*span, high+1) {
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

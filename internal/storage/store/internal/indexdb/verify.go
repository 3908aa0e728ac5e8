package indexdb

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/barge-chain/barge/chain"
)

// maxRuns bounds the memory of [HintSums] to 512 KiB. A year's run is then 482 heights.
const maxRuns = 1 << 16

// HintSums holds, for each run of heights, the sum of the hashes of the
// hints that the index has for it. A sum does not depend on the order of its
// terms. The hash is keyed at random, so two different sets of hints have the
// same sum about once in 2⁶⁴ times.
type HintSums struct {
	seed maphash.Seed
	End  uint64 // the height after the tip
	Run  uint64 // heights in each
	sums []uint64
}

func NewHintSums(end uint64) *HintSums {
	const minRun = 16 // Each run costs a seek.
	run := max(minRun, end/maxRuns+1)
	return &HintSums{maphash.MakeSeed(), end, run, make([]uint64, end/run+1)}
}

func (h *HintSums) OfRun(height uint64) *uint64 { return &h.sums[(height-1)/h.Run] }

// OfHeader returns the sum of the hints that a header must have.
func (h *HintSums) OfHeader(o chain.Outline) (sum uint64) {
	for _, t := range HintsOf(o.Brief, o.BlobTraces()) {
		sum += maphash.Bytes(h.seed, t.Hint(o.Height))
	}
	return sum
}

// Scan adds up all hints of committed heights.
func (h *HintSums) Scan(x *Index) error {
	for _, tag := range []byte{TagNamespace, TagPost, TagCommitment} {
		iter, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{tag}, UpperBound: []byte{tag + 1}})
		if err != nil {
			return x.Explain(err)
		}
		for iter.First(); iter.Valid(); iter.Next() {
			hint := iter.Key()
			_, _ = iter.ValueAndErr() // It may lie in a block of its own. Close reports a failure.
			if len(hint) != PrefixSize+8 {
				continue // It is missed in the sum of the height that it was for.
			}
			if height := (Topic{Tag: tag}).order(binary.BigEndian.Uint64(hint[PrefixSize:])); height > 0 && height < h.End {
				*h.OfRun(height) += maphash.Bytes(h.seed, hint)
			}
		}
		if err := iter.Close(); err != nil {
			return x.Explain(err)
		}
	}
	return nil
}

// ReadFilters makes a lookup at both ends of every table. That reads its bloom
// filter, which the node's lookups depend on and a scan never touches.
func (x *Index) ReadFilters() error {
	levels, err := x.DB.SSTables()
	if err != nil {
		return x.Explain(err)
	}
	for _, table := range slices.Concat(levels...) {
		for _, end := range [][]byte{table.Smallest.UserKey, table.Largest.UserKey} {
			iter, err := x.DB.NewIter(nil)
			if err == nil {
				iter.SeekPrefixGE(end)
				err = iter.Close()
			}
			if err != nil {
				return x.Explain(err)
			}
		}
	}
	return nil
}

// Tables returns the names of the files of the tables that are in use.
func (x *Index) Tables() (names []string, _ error) {
	levels, err := x.DB.SSTables()
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+".sst")
	}
	return names, x.Explain(err)
}

// CheckTable reads all of one, and compares each of its checksums.
func (x *Index) CheckTable(name string) error {
	file, err := x.Fuse.FS.Open(x.Fuse.FS.PathJoin(x.path(), name))
	if err != nil {
		return x.Explain(err)
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return x.Explain(errors.Join(err, file.Close()))
	}
	options := x.Options(x.Fuse.FS, true)
	options.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return x.Explain(errors.Join(err, readable.Close()))
	}
	return x.Explain(errors.Join(table.ValidateBlockChecksums(), table.Close()))
}

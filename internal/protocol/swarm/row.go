package swarm

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
)

// row is what a node has of one row. Its table comes with the first slice, and says which blobs each slice has.
type row struct {
	ref       chain.RowRef
	height    uint64    // that last named it
	place     int       // among that height's rows
	decidedAt time.Time // when its block was; zero until then
	movedAt   time.Time // the same, or when a slice came since
	sharedAt  time.Time // the same, but for those that a gateway has seeded, if blocks are large

	have   wire.Slices
	table  []byte
	refs   []chain.BlobRef
	starts []int        // the first blob of each slice, and last the number of blobs
	blobs  []chain.Blob // zero where they are missing
	whole  *chain.Row

	overdueAt []time.Time // by slice, when the last request for it is
	seeds     []seed      // by slice
	sent      map[chain.PublicKey]wire.Slices
}

func newRow(ref chain.RowRef) *row {
	count := wire.SlicesOf(ref)
	return &row{ref: ref, overdueAt: make([]time.Time, count), seeds: make([]seed, count), sent: map[chain.PublicKey]wire.Slices{}}
}

// sliceSize returns the mean size of a row's slices.
func sliceSize(ref chain.RowRef) int { return ref.Size / wire.SlicesOf(ref) }

// compare puts rows in the order in which followers ask for them.
func (r *row) compare(other *row) int {
	return cmp.Or(cmp.Compare(r.height, other.height), cmp.Compare(r.place, other.place))
}

func (r *row) missing() wire.Slices { return wire.AllSlices(r.ref) &^ r.have }

func (r *row) slice(index int) []chain.Blob { return r.blobs[r.starts[index]:r.starts[index+1]] }

// cut divides the blobs' bytes evenly, and gives each blob to the slice that has its middle.
func (r *row) cut(table []byte, refs []chain.BlobRef) {
	count, total, offset := wire.SlicesOf(r.ref), chain.SizeOf(refs), 0
	r.table, r.refs, r.starts = table, refs, make([]int, count+1)
	for _, ref := range refs {
		r.starts[(offset+ref.Size/2)*count/total+1]++
		offset += ref.Size
	}
	for i := range count {
		r.starts[i+1] += r.starts[i]
	}
}

// fill takes the whole row, and returns the slices that are new.
func (r *row) fill(whole *chain.Row) (gained wire.Slices) {
	r.cut(whole.Table(), whole.Refs())
	gained, r.have, r.blobs, r.whole = r.missing(), wire.AllSlices(r.ref), whole.Blobs(), whole
	return gained
}

var errFalseSlice = errors.New("a slice does not match its row")

// add verifies a slice, and returns it as a set if it is new.
func (r *row) add(s *wire.Slice) (gained wire.Slices, err error) {
	if r.table == nil {
		refs, err := r.ref.BlobsIn(s.Table)
		if err != nil {
			return 0, errFalseSlice
		}
		r.cut(s.Table, refs)
		r.blobs = make([]chain.Blob, len(refs))
	}
	if s.Table != nil && !slices.Equal(s.Table, r.table) || !slices.EqualFunc(r.refs[r.starts[s.Index]:r.starts[s.Index+1]], s.Blobs, chain.BlobRef.Matches) {
		return 0, errFalseSlice
	}
	if r.have.Has(s.Index) {
		return 0, nil
	}
	return 1 << s.Index, r.put(s.Index, s.Blobs)
}

func (r *row) put(index int, blobs []chain.Blob) (err error) {
	copy(r.slice(index), blobs)
	if r.have |= 1 << index; r.missing() == 0 {
		next := -1
		r.whole, err = chain.JoinRow(r.table, func(chain.BlobRef) (chain.Blob, bool) { next++; return r.blobs[next], true })
	}
	return err
}

// addPosted takes the missing slices whose blobs have all been posted at this node, and returns them. The table must be here.
func (r *row) addPosted(posted blobs.Posted) (gained wire.Slices, err error) {
	for i := range wire.SlicesOf(r.ref) {
		var found []chain.Blob
		for _, ref := range r.refs[r.starts[i]:r.starts[i+1]] {
			blob, isHere := posted.Blob(ref.Commitment)
			if !isHere || !ref.Matches(blob) {
				break
			}
			found = append(found, blob)
		}
		if !r.have.Has(i) && len(found) > 0 && len(found) == len(r.slice(i)) {
			gained, err = gained|1<<i, r.put(i, found)
		}
	}
	return gained, err
}

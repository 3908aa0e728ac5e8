package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
	"github.com/barge-chain/barge/internal/storage/durable"
)

const maxOpenTables = 256

// memtableBytes has room for a few dozen of a charter's blocks. The cache is six times as large, and memtables are charged to it.
func memtableBytes(ch *chain.Charter) int { return min(max(ch.MaxBlobs<<12, 1<<20), 16<<20) }

// MaxOpenFiles is how many descriptors a store needs for its tables, logs,
// compactions and active segment. Each read in progress may hold one more.
const MaxOpenFiles = maxOpenTables + 32

// maxSublevels bounds how many tables of level 0 a read may have to consult.
const maxSublevels = 24

// comparer orders keys bytewise.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = recordsName
	c.Split = func(key []byte) int { return min(len(key), prefixSize) }
	return &c
}()

// index is Pebble, with its failures turned into errors.
type index struct {
	db          *pebble.DB
	fuse        *fuse
	marker      *marker
	decodeState func([]byte) (*state, error)
	memtable    int
	flushed     atomic.Bool // since the last commit
}

func newIndex(fs vfs.FS, dir string, fuse *fuse, g *chain.Genesis) *index {
	return &index{fuse: fuse, marker: &marker{fs: fs, path: fs.PathJoin(dir, "witness")}, decodeState: decodeState, memtable: memtableBytes(g.NewestCharter())}
}

func openIndex(fs vfs.FS, dir string, fuse *fuse, g *chain.Genesis, readOnly bool) (*index, error) {
	path := fs.PathJoin(dir, "index")
	if !readOnly {
		if err := durable.MkdirAll(fs, path); err != nil {
			return nil, fuse.writeFailed(err)
		}
	}
	x := newIndex(fs, dir, fuse, g)
	var err error
	if !readOnly {
		err = flushLog(path, x.options(fs, readOnly))
	}
	if err == nil {
		x.db, err = pebble.Open(path, x.options(fs, readOnly))
	}
	if err != nil {
		return nil, x.explain(err)
	}
	return x, nil
}

// flushLog leaves the next Open nothing to replay. Pebble's Open flushes what it
// replays, and then waits for any compaction that this sets off, which can take seconds.
func flushLog(path string, o *pebble.Options) error {
	o.DisableAutomaticCompactions = true
	db, err := pebble.Open(path, o)
	if err != nil {
		return err
	}
	return db.Close()
}

func (x *index) options(fs vfs.FS, readOnly bool) *pebble.Options {
	o := &pebble.Options{
		FS: fusedFS{fs, x.fuse}, ReadOnly: readOnly, Comparer: comparer, Logger: pebbleLogger{x.fuse},
		// It tells a damaged log from a torn one, and checksums a table's footer too.
		FormatMajorVersion:  pebble.FormatTableFormatV6,
		MemTableSize:        uint64(x.memtable),
		CacheSize:           6 * int64(x.memtable),
		MaxOpenFiles:        maxOpenTables,
		MaxManifestFileSize: 1 << 20, // It is replayed at every start.
		// Hints come at random, so every few flushes rewrite all of the first level.
		LBaseMaxBytes:         4 * int64(x.memtable),
		L0StopWritesThreshold: math.MaxInt32, // See awaitCompactions.
		EventListener: &pebble.EventListener{
			FlushEnd:        func(pebble.FlushInfo) { x.flushed.Store(true) },
			BackgroundError: x.backgroundError,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = x.fuse.corrupt(fmt.Errorf("%s: %w", info.Path, info.Details))
			},
		},
	}
	if readOnly {
		o.FS = lockless{o.FS}
	}
	o.Experimental.FileCacheShards = 1
	// A filter is read whole. Those of the deeper levels would not stay in the
	// cache, and cost more to read than the lookup that they save.
	o.Levels[0].FilterPolicy, o.Levels[1].FilterPolicy = bloom.FilterPolicy(10), pebble.NoFilterPolicy
	return o
}

// backgroundError fails the store where Pebble would retry for ever. Only a
// lack of descriptors or memory can be expected to pass by itself.
func (x *index) backgroundError(err error) {
	if errors.Is(err, pebble.ErrCancelledCompaction) {
		return
	}
	if err = x.explain(err); errors.Is(err, diskerr.ErrNoFiles) || errors.Is(err, diskerr.ErrNoMemory) {
		x.fuse.logger.Warn("the store's index will try again", "error", err)
		return
	}
	_ = x.fuse.blow(err) // The store asks the fuse.
}

// awaitCompactions holds a writer back while compactions are far behind. Pebble
// can do that itself, but would never let go if they then began to fail.
func (x *index) awaitCompactions() {
	if !x.flushed.Swap(false) {
		return
	}
	for x.fuse.err() == nil && x.db.Metrics().Levels[0].Sublevels >= maxSublevels {
		time.Sleep(10 * time.Millisecond)
	}
}

func (x *index) close() error {
	return errors.Join(x.marker.close(), x.db.Close())
}

// explain turns an error of Pebble's into one of the store's.
func (x *index) explain(err error) error {
	switch {
	case err == nil:
		return nil
	case isOtherFormat(err):
		err = fmt.Errorf("%w: %w", diskerr.ErrFormat, err)
	}
	return x.fuse.corrupt(err)
}

// isOtherFormat reports whether Pebble refused an index for its own version or
// for that of our [comparer]. Pebble has only words for these, so a test pins them.
// Neither comes from damage: one is in a file's name, and the other under a checksum.
func isOtherFormat(err error) bool {
	return strings.Contains(err.Error(), "format major version") || strings.Contains(err.Error(), "comparer name from file")
}

// get decodes the value of a key that must exist, unless excused says otherwise.
func get[T any](x *index, key []byte, decode func([]byte) (T, error), excused func() error) (value T, err error) {
	data, closer, err := x.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) && excused != nil {
		if err := excused(); err != nil {
			return value, err
		}
	}
	if err == nil {
		value, err = decode(data)
		err = errors.Join(err, closer.Close())
	}
	if err != nil {
		return value, x.explain(fmt.Errorf("record %c/%d: %w", key[0], binary.BigEndian.Uint64(key[1:]), err))
	}
	return value, nil
}

// hints visits the heights and indexes hinted for a topic, in its order, for as long as visit asks for more.
func (x *index) hints(t topic, from uint64, visit func(height uint64, index int) (more bool, err error)) error {
	iter, err := x.db.NewIter(nil)
	if err != nil {
		return x.explain(err)
	}
	for more := iter.SeekPrefixGE(t.hint(from)); more; more = more && iter.Next() {
		index := noIndex
		if n, size := binary.Uvarint(iter.Value()); size > 0 && n < chain.MaxBlobsPerBlock {
			index = int(n)
		}
		if more, err = visit(t.order(binary.BigEndian.Uint64(iter.Key()[prefixSize:])), index); err != nil {
			return errors.Join(err, iter.Close())
		}
	}
	return x.explain(iter.Close())
}

// heights visits the heights from some height on that have a record of a tag, for as long as visit asks for more.
func (x *index) heights(tag byte, from uint64, visit func(height uint64) (more bool)) error {
	iter, err := x.db.NewIter(&pebble.IterOptions{LowerBound: key(tag, from), UpperBound: key(tag+1, 0)})
	if err != nil {
		return x.explain(err)
	}
	for more := iter.First(); more; {
		more = visit(binary.BigEndian.Uint64(iter.Key()[1:])) && iter.Next()
	}
	return x.explain(iter.Close())
}

// lastHeight returns the highest height up to some height that has a record of a tag, or zero if none has.
func (x *index) lastHeight(tag byte, through uint64) (height uint64, err error) {
	iter, err := x.db.NewIter(&pebble.IterOptions{LowerBound: key(tag, 0), UpperBound: key(tag, through+1)})
	if err != nil {
		return 0, x.explain(err)
	}
	if iter.Last() {
		height = binary.BigEndian.Uint64(iter.Key()[1:])
	}
	return height, x.explain(iter.Close())
}

// layouts visits the layouts of a run of heights, which costs far less than looking up each.
func (x *index) layouts(within Span, visit func(height uint64, l layout) error) error {
	iter, err := x.db.NewIter(&pebble.IterOptions{LowerBound: key(tagLayout, within.Low), UpperBound: key(tagLayout, max(within.Low, within.High+1))})
	if err != nil {
		return x.explain(err)
	}
	for iter.First(); iter.Valid(); iter.Next() {
		l, err := decodeLayout(iter.Value())
		if err = x.explain(err); err == nil {
			err = visit(binary.BigEndian.Uint64(iter.Key()[1:]), l)
		}
		if err != nil {
			return errors.Join(err, iter.Close())
		}
	}
	return x.explain(iter.Close())
}

// loadState returns nil for a new index.
//
// Pebble takes some damage to its log or manifest for a torn write, and silently
// drops a run of batches. So the first batch leaves a state record 0 for good,
// and every batch replaces the record of the one before. If the first batches
// are lost, so is record 0; lost ones in the middle leave a record too many;
// and lost ones at the end are known from the sequence marker.
func (x *index) loadState() (st *state, err error) {
	iter, err := x.db.NewIter(&pebble.IterOptions{LowerBound: key(tagState, 0), UpperBound: key(tagState+1, 0)})
	if err != nil {
		return nil, x.explain(err)
	}
	var records []uint64
	for iter.First(); iter.Valid() && err == nil; iter.Next() {
		records = append(records, binary.BigEndian.Uint64(iter.Key()[1:]))
		st, err = x.decodeState(iter.Value())
	}
	switch err = errors.Join(err, iter.Close()); {
	case err != nil:
	case len(records) == 0:
		err = x.marker.check(0)
	case len(records) == 2 && records[0] == 0:
		err = x.marker.check(st.Sequence)
	default:
		err = fmt.Errorf("batches are lost, leaving the state records %v", records)
	}
	return st, cmp.Or(x.fuse.err(), x.explain(err))
}

// batch collects changes. Pebble's methods for them fail only on an indexed
// batch, which this is not.
type batch struct{ changes *pebble.Batch }

func (x *index) newBatch() *batch { return &batch{x.db.NewBatch()} }

func (b *batch) set(key, value []byte) { _ = b.changes.Set(key, value, nil) }

// setBlock adds all that the index holds of a block that is kept.
func (b *batch) setBlock(proof chain.Proof, l layout) {
	b.setOutline(proof.Header.Outline())
	b.set(key(tagCertificate, proof.Header.Height), proof.Certificate.Append(nil))
	b.set(key(tagLayout, proof.Header.Height), l.encode())
}

// setUncertified records a block that is held without its certificate, and so awaits a repair.
func (b *batch) setUncertified(height uint64, l layout) {
	b.set(key(tagLayout, height), l.encode())
	b.set(key(tagCertificate, height), nil)
	b.set(key(tagDamaged, height), nil)
}

// deleteTag removes all of a tag's records.
func (b *batch) deleteTag(tag byte) { _ = b.changes.DeleteRange(key(tag, 0), key(tag+1, 0), nil) }

// deleteHeights removes a tag's records for the heights in [from, to).
func (b *batch) deleteHeights(tag byte, from, to uint64) {
	const few = 16 // Range deletions slow every read until they are flushed.
	if to-from > few {
		_ = b.changes.DeleteRange(key(tag, from), key(tag, to), nil)
		return
	}
	for height := from; height < to; height++ {
		_ = b.changes.Delete(key(tag, height), nil)
	}
}

// commit writes b and the state after it, with one fsync.
func (x *index) commit(b *batch, next *state) error {
	x.awaitCompactions()
	if next.Sequence == 1 {
		b.set(key(tagState, 0), next.encode())
	} else {
		_ = b.changes.SingleDelete(key(tagState, next.Sequence-1), nil)
	}
	b.set(key(tagState, next.Sequence), next.encode())
	if err := errors.Join(b.changes.Commit(pebble.Sync), b.changes.Close()); err != nil {
		return x.fuse.writeFailed(err)
	}
	if err := x.fuse.err(); err != nil {
		return err
	}
	return x.fuse.writeFailed(x.marker.note(next.Sequence))
}

type pebbleLogger struct{ fuse *fuse }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.fuse.logger.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	if l.fuse.err() == nil {
		l.fuse.logger.Error("pebble: " + fmt.Sprintf(format, args...))
	}
}

// Fatalf must not return. With failed writes and corruption dealt with
// elsewhere, what is left is Pebble's own broken invariants.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	panic(l.fuse.corrupt(fmt.Errorf(format, args...)))
}

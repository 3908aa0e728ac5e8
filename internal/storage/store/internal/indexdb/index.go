// Package indexdb is a store's index: Pebble, its keys, and the state that each batch replaces.
// It reads and writes records as they are. Package ledger says which of them count.
package indexdb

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
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

const maxOpenTables = 256

// memtableBytes has room for a few dozen of a charter's blocks. The cache is six times as large, and memtables are charged to it.
func memtableBytes(ch *chain.Charter) int { return min(max(ch.MaxBlobs<<12, 1<<20), 16<<20) }

// MaxOpenFiles is how many descriptors a store needs for its tables, logs,
// compactions and active segment. Each read in progress may hold one more.
const MaxOpenFiles = maxOpenTables + 32

// MaxSublevels bounds how many tables of level 0 a read may have to consult.
const MaxSublevels = 24

// Comparer orders keys bytewise.
var Comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = folder.RecordsName
	c.Split = func(key []byte) int { return min(len(key), PrefixSize) }
	return &c
}()

// Index is Pebble, with its failures turned into errors.
type Index struct {
	DB          *pebble.DB
	Fuse        *folder.Fuse
	marker      *marker
	decodeState func([]byte) (*State, error)
	memtable    int
	flushed     atomic.Bool // since the last commit
	damage      atomic.Pointer[Damage]
}

// New returns that of the store that a fuse guards. It has yet to be opened.
func New(f *folder.Fuse, g *chain.Genesis) *Index {
	x := &Index{Fuse: f, marker: &marker{fs: f.FS, path: f.FS.PathJoin(f.Dir, WitnessFile)}, memtable: memtableBytes(g.NewestCharter())}
	x.damage.Store(new(Damage))
	return x
}

func (x *Index) path() string { return x.Fuse.FS.PathJoin(x.Fuse.Dir, "index") }

// Open opens the index, and creates it unless it is only to be read.
func (x *Index) Open(readOnly bool) (err error) {
	fs := x.Fuse.FS
	if !readOnly {
		if err := durable.MkdirAll(fs, x.path()); err != nil {
			return x.Fuse.WriteFailed(err)
		}
		err = flushLog(x.path(), x.Options(fs, readOnly))
	}
	if x.decodeState = DecodeState; err == nil {
		x.DB, err = pebble.Open(x.path(), x.Options(fs, readOnly))
	}
	return x.Explain(err)
}

// OpenEarlier opens for reading an index whose files have another name for their records, and another state.
func (x *Index) OpenEarlier(name string, decode func([]byte) (*State, error)) (err error) {
	o, named := x.Options(x.Fuse.FS, true), *Comparer
	named.Name, o.Comparer, x.decodeState = name, &named, decode
	x.DB, err = pebble.Open(x.path(), o)
	return err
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

func (x *Index) Options(fs vfs.FS, readOnly bool) *pebble.Options {
	o := &pebble.Options{
		FS: fusedFS{fs, x.Fuse}, ReadOnly: readOnly, Comparer: Comparer, Logger: PebbleLogger{x.Fuse},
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
			BackgroundError: x.BackgroundError,
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = x.Fuse.Corrupt(fmt.Errorf("%s: %w", info.Path, info.Details))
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

// BackgroundError fails the store where Pebble would retry for ever. Only a
// lack of descriptors or memory can be expected to pass by itself.
func (x *Index) BackgroundError(err error) {
	if errors.Is(err, pebble.ErrCancelledCompaction) {
		return
	}
	if err = x.Explain(err); errors.Is(err, diskerr.ErrNoFiles) || errors.Is(err, diskerr.ErrNoMemory) {
		x.Fuse.Logger.Warn("the store's index will try again", "error", err)
		return
	}
	_ = x.Fuse.Blow(err) // The store asks the fuse.
}

// awaitCompactions holds a writer back while compactions are far behind. Pebble
// can do that itself, but would never let go if they then began to fail.
func (x *Index) awaitCompactions() {
	if !x.flushed.Swap(false) {
		return
	}
	for x.Fuse.Err() == nil && x.DB.Metrics().Levels[0].Sublevels >= MaxSublevels {
		time.Sleep(10 * time.Millisecond)
	}
}

// HasSlack is false long before a writer would be held back.
func (x *Index) HasSlack() bool { return x.DB.Metrics().Levels[0].Sublevels < MaxSublevels/2 }

func (x *Index) Close() error {
	return errors.Join(x.marker.close(), x.DB.Close())
}

// Explain turns an error of Pebble's into one of the store's.
func (x *Index) Explain(err error) error {
	switch {
	case err == nil:
		return nil
	case isOtherFormat(err):
		err = fmt.Errorf("%w: %w", diskerr.ErrFormat, err)
	}
	return x.Fuse.Corrupt(err)
}

// isOtherFormat reports whether Pebble refused an index for its own version or
// for that of our [Comparer]. Pebble has only words for these, so a test pins them.
// Neither comes from damage: one is in a file's name, and the other under a checksum.
func isOtherFormat(err error) bool {
	return strings.Contains(err.Error(), "format major version") || strings.Contains(err.Error(), "comparer name from file")
}

// Get decodes the value of a key that must exist, unless excused says otherwise.
func Get[T any](x *Index, key []byte, decode func([]byte) (T, error), excused func() error) (value T, err error) {
	data, closer, err := x.DB.Get(key)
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
		return value, x.Explain(fmt.Errorf("record %c/%d: %w", key[0], binary.BigEndian.Uint64(key[1:]), err))
	}
	return value, nil
}

// Heights visits the heights from some height on that have a record of a tag, for as long as visit asks for more.
func (x *Index) Heights(tag byte, from uint64, visit func(height uint64) (more bool)) error {
	iter, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: Key(tag, from), UpperBound: Key(tag+1, 0)})
	if err != nil {
		return x.Explain(err)
	}
	for more := iter.First(); more; {
		more = visit(binary.BigEndian.Uint64(iter.Key()[1:])) && iter.Next()
	}
	return x.Explain(iter.Close())
}

// LastHeight returns the highest height up to some height that has a record of a tag, or zero if none has.
func (x *Index) LastHeight(tag byte, through uint64) (height uint64, err error) {
	iter, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: Key(tag, 0), UpperBound: Key(tag, through+1)})
	if err != nil {
		return 0, x.Explain(err)
	}
	if iter.Last() {
		height = binary.BigEndian.Uint64(iter.Key()[1:])
	}
	return height, x.Explain(iter.Close())
}

// LastWithout returns the highest height of a span that has no record of a tag, or zero if all have one.
func (x *Index) LastWithout(tag byte, within Span) (uint64, error) {
	iter, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: Key(tag, within.Low), UpperBound: Key(tag, max(within.Low, within.High+1))})
	if err != nil {
		return 0, x.Explain(err)
	}
	height := within.High
	for more := iter.Last(); more && binary.BigEndian.Uint64(iter.Key()[1:]) == height; more = iter.Prev() {
		height--
	}
	if height < within.Low {
		height = 0
	}
	return height, x.Explain(iter.Close())
}

// Layouts visits the layouts of a run of heights, which costs far less than looking up each.
func (x *Index) Layouts(within Span, visit func(height uint64, l segfile.Layout) error) error {
	iter, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: Key(TagLayout, within.Low), UpperBound: Key(TagLayout, max(within.Low, within.High+1))})
	if err != nil {
		return x.Explain(err)
	}
	for iter.First(); iter.Valid(); iter.Next() {
		l, err := segfile.DecodeLayout(iter.Value())
		if err = x.Explain(err); err == nil {
			err = visit(binary.BigEndian.Uint64(iter.Key()[1:]), l)
		}
		if err != nil {
			return errors.Join(err, iter.Close())
		}
	}
	return x.Explain(iter.Close())
}

// LoadState returns nil for a new index.
//
// Pebble takes some damage to its log or manifest for a torn write, and silently
// drops a run of batches. So the first batch leaves a state record 0 for good,
// and every batch replaces the record of the one before. If the first batches
// are lost, so is record 0; lost ones in the middle leave a record too many;
// and lost ones at the end are known from the sequence marker.
func (x *Index) LoadState() (st *State, err error) {
	iter, err := x.DB.NewIter(&pebble.IterOptions{LowerBound: Key(TagState, 0), UpperBound: Key(TagState+1, 0)})
	if err != nil {
		return nil, x.Explain(err)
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
	return st, cmp.Or(x.Fuse.Err(), x.Explain(err))
}

// Batch collects changes. Pebble's methods for them fail only on an indexed
// batch, which this is not.
type Batch struct {
	Changes *pebble.Batch
	damage  []damageChange
}

func (x *Index) NewBatch() *Batch { return &Batch{Changes: x.DB.NewBatch()} }

func (b *Batch) Set(key, value []byte) { _ = b.Changes.Set(key, value, nil) }

// SetBlock adds all that the index holds of a block that is kept.
func (b *Batch) SetBlock(proof chain.Proof, l segfile.Layout) {
	b.SetOutline(proof.Header.Outline())
	b.SetCertified(proof, l)
}

// SetCertified records that a block is held. The index must have its header and references.
func (b *Batch) SetCertified(proof chain.Proof, l segfile.Layout) {
	b.Set(Key(TagCertificate, proof.Header.Height), proof.Certificate.Append(nil))
	b.Set(Key(TagLayout, proof.Header.Height), l.Encode())
}

// SetUncertified records a block that is held without its certificate, and so awaits a repair.
func (b *Batch) SetUncertified(height uint64, l segfile.Layout) {
	b.Set(Key(TagLayout, height), l.Encode())
	b.Set(Key(TagCertificate, height), nil)
	b.SetDamaged(height)
}

// DeleteTag removes all of a tag's records.
func (b *Batch) DeleteTag(tag byte) { _ = b.Changes.DeleteRange(Key(tag, 0), Key(tag+1, 0), nil) }

// DeleteHeights removes a tag's records for the heights in [from, to).
func (b *Batch) DeleteHeights(tag byte, from, to uint64) {
	if tag == TagDamaged && from < to {
		b.damage = append(b.damage, damageChange{DamagedRun{Span: Span{from, to - 1}}, true})
	}
	const few = 16 // Range deletions slow every read until they are flushed.
	if to-from > few {
		_ = b.Changes.DeleteRange(Key(tag, from), Key(tag, to), nil)
		return
	}
	for height := from; height < to; height++ {
		_ = b.Changes.Delete(Key(tag, height), nil)
	}
}

// Commit writes b and the state after it, with one fsync.
func (x *Index) Commit(b *Batch, next *State) error {
	x.awaitCompactions()
	if next.Sequence == 1 {
		b.Set(Key(TagState, 0), next.Encode())
	} else {
		_ = b.Changes.SingleDelete(Key(TagState, next.Sequence-1), nil)
	}
	b.Set(Key(TagState, next.Sequence), next.Encode())
	if err := errors.Join(b.Changes.Commit(pebble.Sync), b.Changes.Close()); err != nil {
		return x.Fuse.WriteFailed(err)
	}
	if err := x.Fuse.Err(); err != nil {
		return err
	}
	x.damage.Store(x.Damage().with(b.damage))
	return x.Fuse.WriteFailed(x.marker.note(next.Sequence))
}

type PebbleLogger struct{ Fuse *folder.Fuse }

func (l PebbleLogger) Infof(format string, args ...any) {
	l.Fuse.Logger.Debug("pebble: " + fmt.Sprintf(format, args...))
}

func (l PebbleLogger) Errorf(format string, args ...any) {
	if l.Fuse.Err() == nil {
		l.Fuse.Logger.Error("pebble: " + fmt.Sprintf(format, args...))
	}
}

// Fatalf must not return. With failed writes and corruption dealt with
// elsewhere, what is left is Pebble's own broken invariants.
func (l PebbleLogger) Fatalf(format string, args ...any) {
	panic(l.Fuse.Corrupt(fmt.Errorf(format, args...)))
}

// These folders lie beside the index, or inside it if that has a volume of its own.
const (
	DamagedIndex = "index.damaged"
	UnusedIndex  = "index.unused"
)

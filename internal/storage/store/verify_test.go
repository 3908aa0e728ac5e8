package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// checkEach returns the heights of a closed store that fail [Store.Check], the
// slow check that Verify must be as strict as.
func (c *history) checkEach(fs vfs.FS) (damaged []uint64, err error) {
	s := newStore(fs, testDir, c.Genesis, Options{})
	if err := s.load(true); err != nil {
		return nil, err
	}
	defer s.Close()
	for height := uint64(1); height <= s.Bounds().Tip.Height; height++ {
		if s.Check(height) != nil {
			damaged = append(damaged, height)
		}
	}
	return damaged, nil
}

// expiredStore returns a closed store in which all but an empty tip has
// expired. One of its two tables holds only hints, so no read of a header opens it.
func expiredStore(t *testing.T, tip uint64) (*history, *vfs.MemFS) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Backfill(c.expired(1, tip-1)), s.FastForward(c.add(0)), s.index.DB.Flush(), s.Close()))
	options := s.index.Options(fs, false)
	options.DisableAutomaticCompactions = true // Only a table of level 0 has a filter.
	db, err := pebble.Open(testDir+"/index", options)
	ok(t, err)
	for _, h := range c.headers(1, tip) {
		for _, ref := range h.Blobs {
			ok(t, db.Set(indexdb.CommitmentTopic(chain.TraceOf(ref)).Hint(h.Height), nil, nil))
		}
	}
	ok(t, errors.Join(db.Flush(), db.Close()))
	return c, fs
}

// The records are wrong under good checksums, as bad memory would leave them.
func TestVerifyNamesEachWrongRecordOfAnExpiredHeight(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, sound := expiredStore(t, 40)
	for _, h := range c.headers(1, 39) {
		other := *h
		other.Round++
		harms := map[string]func(*indexdb.Batch){
			"a lost header":      func(b *indexdb.Batch) { b.DeleteHeights(indexdb.TagHeader, h.Height, h.Height+1) },
			"another header":     func(b *indexdb.Batch) { b.Set(indexdb.Key(indexdb.TagHeader, h.Height), other.Brief().Append(nil)) },
			"a malformed header": func(b *indexdb.Batch) { b.Set(indexdb.Key(indexdb.TagHeader, h.Height), []byte{1}) },
			"a stray hint":       func(b *indexdb.Batch) { b.Set(indexdb.NamespaceTopic(chain.Trace{}).Hint(h.Height), nil) },
		}
		if len(h.Blobs) > 0 {
			harms["lost traces"] = func(b *indexdb.Batch) { ok(t, b.Changes.Delete(indexdb.PartKey(indexdb.TagTraces, h.Height, 0), nil)) }
			harms["other traces"] = func(b *indexdb.Batch) {
				b.Set(indexdb.PartKey(indexdb.TagTraces, h.Height, 0), make([]byte, indexdb.TraceSize*len(h.Blobs)))
			}
		}
		for _, topic := range indexdb.HintsOf(h.Brief(), h.BlobTraces()) {
			lose := func(b *indexdb.Batch) { ok(t, b.Changes.Delete(topic.Hint(h.Height), nil)) }
			harms["a lost hint "+string(topic.Tag)] = lose
			harms["a moved hint "+string(topic.Tag)] = func(b *indexdb.Batch) {
				lose(b)
				b.Set(indexdb.CommitmentTopic(chain.Trace(h.Hash())).Hint(h.Height), nil)
			}
		}
		for name, harm := range harms {
			fs := copyOf(sound, c)
			s := c.open(t, fs, Options{})
			changes := s.index.NewBatch()
			harm(changes)
			ok(t, errors.Join(s.ledger.Apply(changes, *s.ledger.State()), s.Close()))
			want, err := c.checkEach(fs)
			damaged, verdict := c.verify(fs)
			ok(t, errors.Join(err, verdict))
			if got := slices.Sorted(maps.Keys(damaged)); !slices.Equal(got, want) || (len(got) == 0) != (name == "a stray hint") {
				t.Errorf("%s at %d: Verify finds %v, and Check %v", name, h.Height, got, want)
			}
		}
	}
}

func TestVerifyNoticesEveryFlippedBitThatALookupWould(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, sound := expiredStore(t, 20)
	noticed := 0
	for path := range files(t, sound, testDir, ".sst") {
		original := contents(t, sound, path)
		for at := 0; at < len(original); at += 1 + len(original)/60 {
			fs, flipped := copyOf(sound, c), bytes.Clone(original)
			flipped[at] ^= 1
			rewrite(t, fs, path, flipped)
			if want, err := c.checkEach(fs); err == nil && len(want) == 0 {
				continue
			}
			if damaged, err := c.verify(fs); err == nil && len(damaged) == 0 {
				t.Errorf("Verify does not notice byte %d of %d in %s", at, len(original), path)
			}
			noticed++
		}
	}
	if noticed == 0 {
		t.Error("no flip did any harm")
	}
}

// Its speed on a long chain comes from reading an index that is larger than
// the cache in order. Lookups would read most blocks many times.
func TestVerifyReadsExpiredHeightsInOrder(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	const heights = 30_000
	p, fs := newProducer(), vfs.NewMem()
	s, err := Open(fs, testDir, p.Genesis, Options{})
	ok(t, err)
	p.expire(t, s, heights)
	ok(t, s.Close())
	var reads atomic.Int64
	counted := errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))
	ok(t, Verify(counted, testDir, p.Genesis, func(_ uint64, _ Bounds, damage error) { ok(t, damage) }))
	if blocks := bytesIn(t, fs, testDir, ".sst") / 4096; reads.Load() > 4*blocks {
		t.Errorf("%d reads for about %d blocks of the index", reads.Load(), blocks)
	}
}

func TestAMissingFileOfWholeHeadersIsDamageUntilItIsWrittenAgain(t *testing.T) {
	c, fs := newHistory(1), vfs.NewCrashableMem()
	c.Network = chaintest.New(1, func(p *chain.Params) { p.FirstVersion, p.Retention.Duration = chain.Version4, time.Hour })
	for range catfile.EntriesPerFile {
		c.add(0)
	}
	s := c.open(t, fs, Options{})
	ok(t, errors.Join(s.Commit(c.blocks[1:]...), s.Prune(), s.Commit(c.add(0)), s.Close(), fs.Remove(s.headerFiles.Path(0, hdrfile.RefsSuffix))))
	if damaged, err := c.verify(fs); len(damaged) != 1 || err != nil {
		t.Fatal(damaged, err)
	}
	s = c.open(t, fs, Options{})
	ok(t, errors.Join(errorOf(s.RepairHeaders(0)), s.Close()))
	if damaged, err := c.verify(fs); len(damaged) > 0 || err != nil {
		t.Fatal(damaged, err)
	}
}

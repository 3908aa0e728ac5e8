package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

func errorOf[T any](_ T, err error) error { return err }

// sixBlocks returns a store in which each block has one blob.
func sixBlocks(t *testing.T, fs vfs.FS) (*history, *Store) {
	c := newHistory(1)
	s := c.open(t, fs, Options{})
	for range 6 {
		ok(t, s.Commit(c.add(0, c.blob(100))))
	}
	return c, s
}

func TestEveryCallThatNeedsALostRecordSaysThatTheIndexIsCorrupt(t *testing.T) {
	type call = func(*history, *Store) error
	var (
		check      call = func(_ *history, s *Store) error { return s.Check(6) }
		lastCommit call = func(_ *history, s *Store) error { return errorOf(s.LastCommit()) }
		proof      call = func(_ *history, s *Store) error { return errorOf(s.Proof(6)) }
		blob       call = func(_ *history, s *Store) error { return errorOf(s.Blob(6, 0)) }
		blobs      call = func(_ *history, s *Store) error { return errorOf(s.Blobs(6)) }
		list       call = func(_ *history, s *Store) error { return errorOf(s.List("a", 0, 0, 6, 10)) }
		repair     call = func(c *history, s *Store) error { return s.Repair(c.blocks[6]) }
		copyEntry  call = func(_ *history, s *Store) error { return s.catalog.CopyEntry(6) }
		prune      call = func(_ *history, s *Store) error { return s.Prune() }
		peek       call = func(_ *history, s *Store) error { _, _, err := s.Peek(6, 0, new(Buffer)); return err }
		survey     call = func(_ *history, s *Store) error { _, _, err := s.Survey(1); return err }
		newest     call = func(c *history, s *Store) error {
			_, _, err := s.Newest(c.blocks[6].Blobs()[0].Commitment())
			return err
		}
	)
	for lost, calls := range map[string][]call{
		string(indexdb.Key(indexdb.TagHeader, 6)):      {check, lastCommit, proof, blob, blobs, list, repair, copyEntry, peek, newest},
		string(indexdb.Key(indexdb.TagHeader, 5)):      {check},
		string(indexdb.Key(indexdb.TagCertificate, 6)): {check, lastCommit, proof, repair, copyEntry},
		string(indexdb.Key(indexdb.TagLayout, 6)):      {check, blob, blobs, repair, copyEntry, peek, survey},
		string(indexdb.PartKey(indexdb.TagRefs, 6, 0)): {check, lastCommit, proof, blob, blobs, repair, copyEntry, peek, newest},
		string(indexdb.Key(indexdb.TagLayout, 1)):      {prune},
	} {
		for i, call := range calls {
			c, s := sixBlocks(t, vfs.NewMem())
			ok(t, s.index.DB.Delete([]byte(lost), nil))
			s.ledger.LastHeaders.Clear()
			if err := call(c, s); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "record "+lost[:1]) {
				t.Errorf("without the record %q, call %d gave %v", lost, i, err)
			}
		}
	}
}

func TestARecordThatDoesNotFitTheRestIsCorrupt(t *testing.T) {
	c, s := sixBlocks(t, vfs.NewMem())
	rival := c.Header(c.anchor(5), "a")
	ok(t, s.index.DB.Set(indexdb.Key(indexdb.TagHeader, 6), rival.Append(nil), nil))
	if err := s.Check(6); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "not the tip") {
		t.Errorf("another child of block 5 as the tip gave %v", err)
	}
	_, s = sixBlocks(t, vfs.NewMem())
	ok(t, s.index.DB.Set(indexdb.Key(indexdb.TagLayout, 6), segfile.Layout{}.Encode(), nil))
	fails(t, errorOf(s.Blob(6, 0)), ErrCorrupt)
}

func TestAnIndexThatHasLostBatchesIsCorrupt(t *testing.T) {
	for name, lose := range map[string]func(db *pebble.DB, last uint64, st *indexdb.State) error{
		"the first": func(db *pebble.DB, _ uint64, _ *indexdb.State) error {
			return db.Delete(indexdb.Key(indexdb.TagState, 0), nil)
		},
		"in the middle": func(db *pebble.DB, _ uint64, st *indexdb.State) error {
			return db.Set(indexdb.Key(indexdb.TagState, 2), st.Encode(), nil)
		},
		"at the start and in the middle": func(db *pebble.DB, _ uint64, st *indexdb.State) error {
			return errors.Join(db.Delete(indexdb.Key(indexdb.TagState, 0), nil), db.Set(indexdb.Key(indexdb.TagState, 2), st.Encode(), nil))
		},
		"the last": func(db *pebble.DB, last uint64, st *indexdb.State) error {
			st.Sequence--
			return errors.Join(db.Delete(indexdb.Key(indexdb.TagState, last), nil), db.Set(indexdb.Key(indexdb.TagState, last-1), st.Encode(), nil))
		},
		"all": func(db *pebble.DB, _ uint64, _ *indexdb.State) error {
			return db.DeleteRange(indexdb.Key(indexdb.TagState, 0), indexdb.Key(indexdb.TagState+1, 0), nil)
		},
		"part of one": func(db *pebble.DB, last uint64, _ *indexdb.State) error {
			return db.Set(indexdb.Key(indexdb.TagState, last), []byte{1}, nil)
		},
	} {
		_, s := sixBlocks(t, vfs.NewMem())
		st := *s.ledger.State()
		ok(t, lose(s.index.DB, st.Sequence, &st))
		if _, err := s.index.LoadState(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("having lost %s: %v", name, err)
		}
	}
}

func (s *Store) heightsWith(t *testing.T, tag byte) (heights []uint64) {
	ok(t, s.index.Heights(tag, 0, func(height uint64) bool { heights = append(heights, height); return true }))
	return heights
}

func TestRecordsAreDeletedByHeightOrByTag(t *testing.T) {
	s := newHistory(1).open(t, vfs.NewMem(), Options{})
	changes := s.index.NewBatch()
	for height := range uint64(40) {
		changes.Set(indexdb.Key(indexdb.TagLayout, height), nil)
		changes.Set(indexdb.Key(indexdb.TagRecord, height), nil)
	}
	changes.DeleteHeights(indexdb.TagLayout, 1, 3)
	changes.DeleteHeights(indexdb.TagLayout, 4, 39)
	changes.DeleteTag(indexdb.TagRecord)
	ok(t, s.ledger.Apply(changes, *s.ledger.State()))
	if layouts, records := s.heightsWith(t, indexdb.TagLayout), s.heightsWith(t, indexdb.TagRecord); !slices.Equal(layouts, []uint64{0, 3, 39}) || records != nil {
		t.Errorf("%v and %v are left", layouts, records)
	}
}

func TestOnlyAShortageThatMayPassLetsTheIndexTryAgain(t *testing.T) {
	for err, fatal := range map[error]bool{pebble.ErrCancelledCompaction: false, syscall.EMFILE: false, syscall.ENOMEM: false, syscall.EIO: true} {
		s := newHistory(1).open(t, vfs.NewMem(), Options{})
		if s.index.BackgroundError(err); (s.Err() != nil) != fatal {
			t.Errorf("after %v the store says %v", err, s.Err())
		}
	}
}

func TestABlockHasOnlyItsOwnBlobs(t *testing.T) {
	c, s := sixBlocks(t, vfs.NewMem())
	for _, index := range []int{-1, 1} {
		fails(t, errorOf(s.Blob(1, index)), ErrNotFound)
		_, _, err := s.Peek(1, index, new(Buffer))
		fails(t, err, ErrNotFound)
	}
	for range 2 { // The second time it is known by its fingerprint.
		buffer, want := new(Buffer), c.blocks[2].Blobs()[0]
		data, commitment, err := s.Peek(2, 0, buffer)
		if ok(t, err); !slices.Equal(data, want.Bytes()) || commitment != want.Commitment() || &data[0] != &buffer[segfile.RecordHeadSize] {
			t.Error("the blob is not in the buffer, with its commitment")
		}
	}
}

func TestAListBeginsAtTheBlobThatItIsAskedFor(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	ok(t, s.Commit(c.add(0, c.garbage(5)...)))
	if list, err := s.List("a", 1, 2, 1, 10); err != nil || len(list) != 2 || list[0].Index != 2 {
		t.Errorf("got %v, %v", list, err)
	}
}

func TestNoCallTakesAnEmptyBlockOrHeadersThatAreNotARun(t *testing.T) {
	c, s := sixBlocks(t, vfs.NewMem())
	fails(t, s.FastForward(chain.Block{}), errNoBlock)
	fails(t, s.Repair(chain.Block{}), errNoBlock)
	fails(t, s.Repair(c.span(7, 7)...), ErrNotFound)

	rival, skipping := *c.Header(c.anchor(6), "rival", c.blob(8)), *c.headers(8, 8)[0]
	skipping.Height++
	fails(t, s.Backfill(chaintest.Outlines([]*chain.Header{&rival, c.headers(8, 8)[0]})), nil)
	fails(t, s.Backfill(chaintest.Outlines([]*chain.Header{c.headers(7, 7)[0], &skipping})), nil)
	ok(t, s.Backfill(nil))
	ok(t, s.Backfill(chaintest.Outlines([]*chain.Header{c.Header(c.anchor(5), "rival", c.blob(8))})))
	c.agrees(t, s)
	if text := (&UnlinkedError{Header: rival.Brief()}).Error(); !strings.Contains(text, "header 7") || !strings.Contains(text, "block 6") {
		t.Error(text)
	}
}

func TestBackfilledRunsJoinOnlyWhereTheyLink(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	backfill := func(headers []*chain.Header, want ...Span) {
		t.Helper()
		ok(t, s.Backfill(chaintest.Outlines(headers)))
		spans := s.ledger.State().Backfilled
		if got := slices.DeleteFunc(spans[:], func(sp Span) bool { return sp.High == 0 }); !slices.Equal(got, want) {
			t.Fatalf("the runs are %v, not %v", got, want)
		}
	}
	backfill(c.headers(9, 9), Span{Low: 9, High: 9})
	backfill(c.headers(5, 6), Span{Low: 5, High: 6}, Span{Low: 9, High: 9})
	backfill(c.headers(7, 8), Span{Low: 5, High: 9})
	backfill([]*chain.Header{c.Header(c.anchor(7), "rival", c.blob(8))}, Span{Low: 5, High: 8}, Span{Low: 9, High: 9})
	if link, missing, err := s.Missing(c.headers(10, 10)[0].Brief()); err != nil || !missing || link.Height != 8 {
		t.Errorf("got %+v, %t, %v", link, missing, err)
	}
	for _, height := range []uint64{7, 5} {
		ok(t, s.index.DB.Delete(indexdb.Key(indexdb.TagHeader, height), nil))
		fails(t, errorOf(read(s, func() (bool, error) { _, _, err := s.ledger.Missing(c.headers(8, 8)[0].Brief()); return false, err })), ErrCorrupt)
		fails(t, errorOf(s.ledger.SpansWith(s.ledger.State(), c.headers(8, 8)[0].Brief(), c.headers(8, 8)[0].Brief())), ErrCorrupt)
	}
}

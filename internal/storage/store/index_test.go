package store

import (
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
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
		copyEntry  call = func(_ *history, s *Store) error { return s.copyEntry(6) }
		prune      call = func(_ *history, s *Store) error { return s.Prune() }
		peek       call = func(_ *history, s *Store) error { _, _, err := s.Peek(6, 0, new(Buffer)); return err }
		survey     call = func(_ *history, s *Store) error { _, _, err := s.Survey(1); return err }
		newest     call = func(c *history, s *Store) error {
			_, _, err := s.Newest(c.blocks[6].Blobs()[0].Commitment())
			return err
		}
	)
	for lost, calls := range map[string][]call{
		string(key(tagHeader, 6)):      {check, lastCommit, proof, blob, blobs, list, repair, copyEntry, peek, newest},
		string(key(tagHeader, 5)):      {check},
		string(key(tagCertificate, 6)): {check, lastCommit, proof, repair, copyEntry},
		string(key(tagLayout, 6)):      {check, blob, blobs, repair, copyEntry, peek, survey},
		string(partKey(tagRefs, 6, 0)): {check, lastCommit, proof, blob, blobs, repair, copyEntry, peek, newest},
		string(key(tagLayout, 1)):      {prune},
	} {
		for i, call := range calls {
			c, s := sixBlocks(t, vfs.NewMem())
			ok(t, s.index.db.Delete([]byte(lost), nil))
			s.lastHeaders.clear()
			if err := call(c, s); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "record "+lost[:1]) {
				t.Errorf("without the record %q, call %d gave %v", lost, i, err)
			}
		}
	}
}

func TestARecordThatDoesNotFitTheRestIsCorrupt(t *testing.T) {
	c, s := sixBlocks(t, vfs.NewMem())
	rival := c.Header(c.anchor(5), "a")
	ok(t, s.index.db.Set(key(tagHeader, 6), rival.Append(nil), nil))
	if err := s.Check(6); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "not the tip") {
		t.Errorf("another child of block 5 as the tip gave %v", err)
	}
	_, s = sixBlocks(t, vfs.NewMem())
	ok(t, s.index.db.Set(key(tagLayout, 6), layout{}.encode(), nil))
	fails(t, errorOf(s.Blob(6, 0)), ErrCorrupt)
}

func TestAnIndexThatHasLostBatchesIsCorrupt(t *testing.T) {
	for name, lose := range map[string]func(db *pebble.DB, last uint64, st *state) error{
		"the first":     func(db *pebble.DB, _ uint64, _ *state) error { return db.Delete(key(tagState, 0), nil) },
		"in the middle": func(db *pebble.DB, _ uint64, st *state) error { return db.Set(key(tagState, 2), st.encode(), nil) },
		"at the start and in the middle": func(db *pebble.DB, _ uint64, st *state) error {
			return errors.Join(db.Delete(key(tagState, 0), nil), db.Set(key(tagState, 2), st.encode(), nil))
		},
		"the last": func(db *pebble.DB, last uint64, st *state) error {
			st.Sequence--
			return errors.Join(db.Delete(key(tagState, last), nil), db.Set(key(tagState, last-1), st.encode(), nil))
		},
		"all": func(db *pebble.DB, _ uint64, _ *state) error {
			return db.DeleteRange(key(tagState, 0), key(tagState+1, 0), nil)
		},
		"part of one": func(db *pebble.DB, last uint64, _ *state) error { return db.Set(key(tagState, last), []byte{1}, nil) },
	} {
		_, s := sixBlocks(t, vfs.NewMem())
		st := *s.current.Load()
		ok(t, lose(s.index.db, st.Sequence, &st))
		if _, err := s.index.loadState(); !errors.Is(err, ErrCorrupt) {
			t.Errorf("having lost %s: %v", name, err)
		}
	}
}

func (s *Store) heightsWith(t *testing.T, tag byte) (heights []uint64) {
	ok(t, s.index.heights(tag, 0, func(height uint64) bool { heights = append(heights, height); return true }))
	return heights
}

func TestRecordsAreDeletedByHeightOrByTag(t *testing.T) {
	s := newHistory(1).open(t, vfs.NewMem(), Options{})
	changes := s.index.newBatch()
	for height := range uint64(40) {
		changes.set(key(tagLayout, height), nil)
		changes.set(key(tagRecord, height), nil)
	}
	changes.deleteHeights(tagLayout, 1, 3)
	changes.deleteHeights(tagLayout, 4, 39)
	changes.deleteTag(tagRecord)
	ok(t, s.apply(changes, *s.current.Load()))
	if layouts, records := s.heightsWith(t, tagLayout), s.heightsWith(t, tagRecord); !slices.Equal(layouts, []uint64{0, 3, 39}) || records != nil {
		t.Errorf("%v and %v are left", layouts, records)
	}
}

func TestOnlyAShortageThatMayPassLetsTheIndexTryAgain(t *testing.T) {
	for err, fatal := range map[error]bool{pebble.ErrCancelledCompaction: false, syscall.EMFILE: false, syscall.ENOMEM: false, syscall.EIO: true} {
		s := newHistory(1).open(t, vfs.NewMem(), Options{})
		if s.index.backgroundError(err); (s.Err() != nil) != fatal {
			t.Errorf("after %v the store says %v", err, s.Err())
		}
	}
}

func TestOnlyTheFirstFailureIsLogged(t *testing.T) {
	var log strings.Builder
	f := &fuse{logger: slog.New(slog.NewTextHandler(&log, nil))}
	pebbleLogger{f}.Errorf("a warning")
	_, _ = f.blow(errors.New("the cause")), f.blow(errors.New("an effect"))
	pebbleLogger{f}.Errorf("an effect")
	if got := log.String(); !strings.Contains(got, "a warning") || !strings.Contains(got, "the cause") || strings.Contains(got, "an effect") {
		t.Error(got)
	}
}

func TestTheNameOfAManifestIsSyncedBeforeItsMarkerIsMade(t *testing.T) {
	for name, want := range map[string]int{"marker.manifest.000001.MANIFEST-000001": 1, "000002.log": 0} {
		syncs := 0
		counting := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isSync(op) {
				syncs++
			}
			return nil
		}))
		if ok(t, errorOf(fusedFS{counting, &fuse{}}.Create("/"+name, vfs.WriteCategoryUnspecified))); syncs != want {
			t.Errorf("creating %s took %d syncs", name, syncs)
		}
	}
}

func TestALockThatIsHeldIsNotTakenForAFailingDisk(t *testing.T) {
	for cause, held := range map[error]bool{syscall.EAGAIN: true, errors.New("locked"): true, os.ErrPermission: false} {
		refusing := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return cause }))
		_, err := fusedFS{refusing, &fuse{logger: slog.New(slog.DiscardHandler)}}.Lock("LOCK")
		if errors.Is(err, ErrWrite) == held || strings.Contains(err.Error(), "stop the node that uses it") != held {
			t.Errorf("%v gave %v", cause, err)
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
		if ok(t, err); !slices.Equal(data, want.Bytes()) || commitment != want.Commitment() || &data[0] != &buffer[recordHeadSize] {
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
	if text := (&UnlinkedError{rival.Brief()}).Error(); !strings.Contains(text, "header 7") || !strings.Contains(text, "block 6") {
		t.Error(text)
	}
}

func TestBackfilledRunsJoinOnlyWhereTheyLink(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	backfill := func(headers []*chain.Header, want ...Span) {
		t.Helper()
		ok(t, s.Backfill(chaintest.Outlines(headers)))
		spans := s.current.Load().Backfilled
		if got := slices.DeleteFunc(spans[:], func(sp Span) bool { return sp.High == 0 }); !slices.Equal(got, want) {
			t.Fatalf("the runs are %v, not %v", got, want)
		}
	}
	backfill(c.headers(9, 9), Span{9, 9})
	backfill(c.headers(5, 6), Span{5, 6}, Span{9, 9})
	backfill(c.headers(7, 8), Span{5, 9})
	backfill([]*chain.Header{c.Header(c.anchor(7), "rival", c.blob(8))}, Span{5, 8}, Span{9, 9})
	if link, missing, err := s.Missing(c.headers(10, 10)[0].Brief()); err != nil || !missing || link.Height != 8 {
		t.Errorf("got %+v, %t, %v", link, missing, err)
	}
	for _, height := range []uint64{7, 5} {
		ok(t, s.index.db.Delete(key(tagHeader, height), nil))
		fails(t, errorOf(read(s, func() (bool, error) { _, _, err := s.missing(c.headers(8, 8)[0].Brief()); return false, err })), ErrCorrupt)
		fails(t, errorOf(s.spansWith(s.current.Load(), c.headers(8, 8)[0].Brief(), c.headers(8, 8)[0].Brief())), ErrCorrupt)
	}
}

package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
)

// Earlier releases refuse a store by the first name. Their index and catalog cannot be read without the second.
func TestTheNameOfTheFormat(t *testing.T) {
	if folder.Format != "barge.store.11" || indexdb.Comparer.Name != "barge.store.9" {
		t.Errorf("the format is called %q, and the index %q", folder.Format, indexdb.Comparer.Name)
	}
}

func TestAnEntryThatIsCutShortOrInAnotherSlotIsMissing(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	c.commitTo(t, s, 2)
	whole, slot := contents(t, fs, s.catalog.Path(0)), catfile.SlotSize
	for _, cut := range []int{1, 30, (len(whole)-catfile.EntriesPerFile*slot)/2 - 100} {
		rewrite(t, fs, s.catalog.Path(0), whole[:len(whole)-cut])
		if e, err := s.catalog.Last(0); err != nil || e.Header.Height != 1 {
			t.Errorf("with %d bytes cut off, the last entry is %+v: %v", cut, e, err)
		}
	}
	rewrite(t, fs, s.catalog.Path(0), slices.Concat(whole[:2*slot], whole[slot:2*slot], whole[3*slot:]))
	if e, err := s.catalog.Read(2); e != nil || err != nil {
		t.Errorf("the entry of block 1 passed for that of block 2: %v", err)
	}
}

func TestTheLastEntryMayBeTheFirstOfItsFile(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	proof := c.span(1, 1)[0].Proof()
	header := *proof.Header
	header.Height, proof.Header = 2*catfile.EntriesPerFile, &header
	ok(t, s.catalog.Write(&catfile.Entry{Proof: proof}))
	if e, err := s.catalog.Last(0); err != nil || e == nil || e.Header.Height != header.Height {
		t.Errorf("got %+v, %v", e, err)
	}
}

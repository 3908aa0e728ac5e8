package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

func TestLocationsAreOrderedBySegmentAndThenOffset(t *testing.T) {
	ordered := []location{{1, 5}, {1, 6}, {2, 0}}
	for i, a := range ordered {
		for j, b := range ordered {
			if a.before(b) != (i < j) {
				t.Errorf("%v is before %v: %t", a, b, i >= j)
			}
		}
	}
}

func TestALayoutHasOneEncodingAndNoMoreBlobsThanABlock(t *testing.T) {
	largest := layout{Floor: 1, End: location{2, 300}, Runs: slices.Repeat([]run{{location{2, 200}, 1, 9}}, chain.MaxBlobsPerBlock)}.encode()
	if l, err := decodeLayout(largest); err != nil || len(l.Runs) != chain.MaxBlobsPerBlock {
		t.Errorf("the largest layout has %d runs: %v", len(l.Runs), err)
	}
	for _, data := range [][]byte{
		nil, {1, 2}, {1, 2, 3, 4}, {1, 2, 0x83, 0}, {1, 2, 0x80}, bytes.Repeat([]byte{0xff}, 11),
		withRuns, {0x80, 0, 1, 2, 3}, {0x80, 0, 1, 2, 3, 0x80, 0}, append(largest, 1, 1, 1, 1),
	} {
		if _, err := decodeLayout(data); err == nil {
			t.Errorf("%x was decoded", data)
		}
	}
}

// Earlier releases refuse a store by the first name. Their index and catalog cannot be read without the second.
func TestTheNameOfTheFormat(t *testing.T) {
	if format != "barge.store.10" || comparer.Name != "barge.store.9" {
		t.Errorf("the format is called %q, and the index %q", format, comparer.Name)
	}
}

func TestAnEntryThatIsCutShortOrInAnotherSlotIsMissing(t *testing.T) {
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, Options{})
	c.commitTo(t, s, 2)
	whole, slot := contents(t, fs, s.catalog.path(0)), slotSize
	for _, cut := range []int{1, 30, (len(whole)-entriesPerFile*slot)/2 - 100} {
		rewrite(t, fs, s.catalog.path(0), whole[:len(whole)-cut])
		if e, err := s.catalog.last(0); err != nil || e.Header.Height != 1 {
			t.Errorf("with %d bytes cut off, the last entry is %+v: %v", cut, e, err)
		}
	}
	rewrite(t, fs, s.catalog.path(0), slices.Concat(whole[:2*slot], whole[slot:2*slot], whole[3*slot:]))
	if e, err := s.catalog.read(2); e != nil || err != nil {
		t.Errorf("the entry of block 1 passed for that of block 2: %v", err)
	}
}

func TestTheLastEntryMayBeTheFirstOfItsFile(t *testing.T) {
	c := newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	proof := c.span(1, 1)[0].Proof()
	header := *proof.Header
	header.Height, proof.Header = 2*entriesPerFile, &header
	ok(t, s.catalog.write(&entry{Proof: proof}))
	if e, err := s.catalog.last(0); err != nil || e == nil || e.Header.Height != header.Height {
		t.Errorf("got %+v, %v", e, err)
	}
}

func TestTheMarkerObjectsOnlyWithAWholeNoteOfALaterBatch(t *testing.T) {
	fs := vfs.NewMem()
	w := &marker{fs: fs, path: "witness"}
	ok(t, w.check(0))
	ok(t, w.note(5))
	ok(t, w.close())
	ok(t, w.check(5))
	fails(t, w.check(4), nil)
	note := contents(t, fs, w.path)
	rewrite(t, fs, w.path, note[:15])
	ok(t, w.check(4))
	note[0]++
	rewrite(t, fs, w.path, note)
	ok(t, w.check(4))
}

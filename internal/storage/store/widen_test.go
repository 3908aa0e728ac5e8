package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestARaisedWindowCountsWhatWasGivenUpAsSkipped(t *testing.T) {
	for _, options := range []Options{{Archive: true}, {Keep: 1100 * time.Second}} {
		c, fs := newHistory(1), vfs.NewCrashableMem()
		s := c.open(t, fs, Options{})
		ok(t, errors.Join(s.Commit(c.span(1, 1199)...), s.Commit(c.span(1200, 1200)...), s.Prune(), s.Widen()))
		before := s.Bounds()
		if ok(t, s.Close()); before.Older != (Span{}) {
			t.Fatalf("with the chain's window its bounds are %+v", before)
		}

		s = c.open(t, fs, options)
		ok(t, s.Widen())
		after := s.Bounds()
		gaps, _, err := s.Gaps(1)
		if ok(t, err); after.Earliest != before.Earliest || (after.Oldest() == 1) != options.Archive || after.Oldest() > 100 ||
			len(gaps) != 1 || gaps[0] != (Span{after.Oldest(), before.Kept - 1}) {
			t.Fatalf("from %+v it has gone to %+v, with the gaps %v", before, after, gaps)
		}
		ok(t, errors.Join(s.Fill(c.span(gaps[0].Low, gaps[0].High)...), s.Prune(), s.Widen()))
		for _, loseIndex := range []bool{false, true} {
			disk := fs.CrashClone(vfs.CrashCloneCfg{})
			if loseIndex {
				ok(t, DiscardIndex(disk, testDir))
			}
			s, _ := c.rebuilt(t, disk, options)
			if s.Bounds() != after {
				t.Fatalf("after a power cut its bounds are %+v, not %+v", s.Bounds(), after)
			}
			for height := after.Oldest(); height <= 1200; height++ {
				ok(t, s.Check(height))
				_, err := s.Blobs(height)
				ok(t, err)
			}
		}
	}
}

package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

func surveyed(t *testing.T, s *Store) (heights []uint64) {
	t.Helper()
	runs, next, err := s.Survey(1)
	if ok(t, err); next != 0 {
		t.Fatalf("the survey is to go on at %d", next)
	}
	for _, run := range runs {
		for height := run.Low; height <= run.High; height++ {
			heights = append(heights, height)
		}
	}
	return heights
}

func TestASurveyReportsExactlyTheDamagedBlocksUntilTheyAreRepaired(t *testing.T) {
	c := newHistory(5)
	fs, _ := c.filled(t, smallArchive, 80)
	spoilEntries(t, c, fs, 70, 71, 75)
	short := folder.NumberedPath(fs, testDir+"/blobs", 1, segfile.SegmentSuffix)
	rewrite(t, fs, short, contents(t, fs, short)[:2000])
	ok(t, errors.Join(fs.Remove(folder.NumberedPath(fs, testDir+"/blobs", 3, segfile.SegmentSuffix)), DiscardIndex(fs, testDir)))
	s, _ := c.rebuilt(t, fs, smallArchive)
	var damaged []uint64
	for height := uint64(1); height <= 80; height++ {
		if s.Check(height) != nil {
			damaged = append(damaged, height)
		}
	}
	if len(damaged) < 6 {
		t.Fatalf("only %v are damaged", damaged)
	}
	// Repairing from the top gives the segments their full length while they still have holes.
	for left := len(damaged); ; left-- {
		if got := surveyed(t, s); !slices.Equal(got, damaged[:left]) {
			t.Fatalf("the survey reports %v, not %v", got, damaged[:left])
		}
		if left == 0 {
			break
		}
		ok(t, errors.Join(s.Repair(c.blocks[damaged[left-1]]), s.Close()))
		s = c.open(t, fs, smallArchive)
	}
	c.agrees(t, s)
}

func TestASurveyGoesOnWhereItStopped(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c := newHistory(1)
	for range heightsPerSurvey + 1 {
		c.add(0)
	}
	s := c.open(t, vfs.NewMem(), smallArchive)
	ok(t, s.Commit(c.blocks[1:]...))
	ok(t, s.recordDamage([]uint64{heightsPerSurvey, heightsPerSurvey + 1}))
	for from, want := uint64(1), uint64(heightsPerSurvey); want <= heightsPerSurvey+1; want++ {
		runs, next, err := s.Survey(from)
		if ok(t, err); !slices.Equal(runs, []Span{{Low: want, High: want}}) || (next == 0) != (from > 1) {
			t.Fatalf("from %d it reports %v, and goes on at %d", from, runs, next)
		}
		from = next
	}
}

func TestNoLaterEntryHidesThatACatalogFileWasLost(t *testing.T) {
	t.Parallel()
	const tip = catfile.EntriesPerFile + 50
	c, fs := newHistory(1), vfs.NewMem()
	s := c.open(t, fs, smallArchive)
	ok(t, errors.Join(s.Commit(c.span(1, tip-1)...), s.SyncCatalog(), s.Commit(c.span(tip, tip)...), s.Close()))
	ok(t, errors.Join(fs.Remove(s.catalog.Path(0)), fs.Remove(s.catalog.Path(1))))
	s = c.open(t, fs, smallArchive) // It writes the tip's entry,
	ok(t, s.RepairCatalog(500))     // and the scrub may come before the survey.
	surveyed(t, s)
	for height := uint64(1); height <= tip; height++ {
		ok(t, s.catalog.CheckEntry(height))
	}
}

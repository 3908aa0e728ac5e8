package store

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/storage/store/internal/labelfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// Promise D7. A store deletes a block once the headers say that it has expired.
func TestBlobsLeaveTheDiskAboutTwoHoursPastTheWindow(t *testing.T) {
	bug := known.Open(t, 1001, "past its window")
	const window = 18 * 24 * time.Hour
	n := chaintest.New(1, func(p *chain.Params) { p.Retention.Duration = window })
	next := n.AnchorAt(1)
	tip := next
	for !n.Expired(next, tip) { // Every block comes on time.
		tip.Height++
		tip.Time = tip.Time.Add(time.Second)
		tip.Elapsed += time.Second
		tip.Uptime += time.Second
	}
	if late := tip.Time.Sub(next.Time) - window; late > 2*time.Hour {
		bug.Errorf("with no fault, a block may be deleted only %s past its window", late)
	}
}

// Promises D5 and D7. Empty blocks take room too, so such a disk fills although posts are refused.
func TestStorageLevelsOffAfterOneBlockFromTheFuture(t *testing.T) {
	bug, c := known.Open(t, 7183, "nothing has expired"), newHistory(1)
	s := c.open(t, vfs.NewMem(), Options{})
	const year = 365 * 24 * time.Hour
	ok(t, s.Commit(c.add(year), c.add(-year)))
	for range 10 * c.Retention.Duration / c.BlockInterval.Duration {
		ok(t, s.Commit(c.add(0)))
	}
	if s.Bounds().Kept == 1 {
		bug.Errorf("after ten windows nothing has expired, and the pause lasts another %s", s.Bounds().Tip.Pause)
	}
}

func TestAnArchiveIsPrunedOnADiskThatAllowsOnlyDeletionsThoughItHasNoTally(t *testing.T) {
	bug, c := known.Open(t, 7184, "first free a little room"), newHistory(1)
	fs, _ := c.filled(t, Options{Archive: true, SegmentBytes: 1}, 100)
	ok(t, fs.RemoveAll(testDir+"/"+labelfile.TallyDir))
	held := len(files(t, fs, testDir, segfile.SegmentSuffix))
	_, err := Open(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})), testDir, c.Genesis, Options{Shorten: true})
	if len(files(t, fs, testDir, segfile.SegmentSuffix)) == held {
		bug.Errorf("nothing was freed: %v", err)
	}
}

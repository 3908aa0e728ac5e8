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

// checkLevelsOff dates the first blocks a year ahead, each with blobs of some sizes. Empty blocks take room too, so a pause fills the disk although posts are refused.
func checkLevelsOff(t *testing.T, bug testing.TB, version chain.Version, misdated int, sizes ...int) {
	c := newHistory(1)
	c.Network = chaintest.New(1, func(p *chain.Params) { p.FirstVersion, p.Retention.Duration = version, testRetention })
	s := c.open(t, vfs.NewMem(), Options{})
	const year = 365 * 24 * time.Hour
	for i, late := 1, year; i <= misdated; i, late = i+1, 0 {
		var blobs []chain.Blob
		for _, size := range sizes {
			blobs = append(blobs, c.blob(size))
		}
		ok(t, s.Commit(c.add(late, blobs...)))
	}
	ok(t, s.Commit(c.add(-year)))
	for range 10 * c.Retention.Duration / c.BlockInterval.Duration {
		ok(t, s.Commit(c.add(0)))
	}
	if s.Bounds().Kept == 1 || s.Bounds().Tip.Pause > 0 {
		bug.Errorf("after ten windows nothing has expired since block %d, and the pause lasts another %s", s.Bounds().Kept, s.Bounds().Tip.Pause)
	}
}

// Promises D5 and D7.
func TestStorageLevelsOffAfterEmptyBlocksFromTheFuture(t *testing.T) {
	checkLevelsOff(t, t, chain.CurrentVersion, 1)
	checkLevelsOff(t, t, chain.CurrentVersion, int(testRetention/time.Second))
}

func TestStorageLevelsOffAfterOneBlobFromTheFuture(t *testing.T) {
	checkLevelsOff(t, known.Open(t, 7183, "nothing has expired"), chain.CurrentVersion, 1, 100)
}

func TestStorageLevelsOffAfterAnEmptyBlockFromTheFutureAtVersion3(t *testing.T) {
	checkLevelsOff(t, known.Open(t, 7183, "nothing has expired"), chain.Version3, 1)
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

package store

import (
	"crypto/rand"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// At each height two failed rounds leave as much as the block has, in blobs that are large, or smaller than a page.
func TestFailedRoundsTakeNoDiskSpaceOnceTheirHeightIsCommitted(t *testing.T) {
	for _, size := range []int{chain.MaxBlobSize, 3000} {
		n := chaintest.New(1, func(p *chain.Params) { p.MaxBlobs, p.BlockBytes = 255, 255*chain.MaxBlobSize })
		s, err := Open(vfs.Default, t.TempDir(), n.Genesis, Options{})
		ok(t, err)
		stage := func() (blobs []chain.Blob) {
			for range 600_000 / size {
				data := make([]byte, size)
				rand.Read(data)
				blobs = append(blobs, chaintest.Blob(data))
			}
			_, err := s.stage(segfile.RecordsOf(blobs...))
			ok(t, err)
			return blobs
		}
		var committed []chain.Hash
		for range 4 {
			_, blobs, _ := stage(), stage(), stage()
			ok(t, s.Commit(n.Block(s.Bounds().Tip, "a", blobs...)))
			for _, b := range blobs {
				committed = append(committed, b.Commitment())
			}
		}

		var stat syscall.Stat_t
		ok(t, syscall.Stat(s.segments.Path(1), &stat))
		if ratio := float64(stat.Blocks*512) / float64(len(committed)*size); ratio > 1.1 {
			t.Errorf("blobs of %d bytes take %.2f times their size", size, ratio)
		}
		var found []chain.Hash
		ok(t, s.segments.Scan(segfile.Location{Segment: 1}, func(_ segfile.Location, r segfile.Record) error {
			found = append(found, r.Blob.Commitment())
			return nil
		}))
		if slices.ContainsFunc(committed, func(c chain.Hash) bool { return !slices.Contains(found, c) }) {
			t.Errorf("a search by content finds %d of %d blobs", len(found), len(committed))
		}
		ok(t, s.Close())
	}
}

package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/known"
)

func TestALongerRetentionLengthensTheRetryWindow(t *testing.T) {
	bug, c := known.Open(t, 2806, "counts as new"), newHistory(1)
	c.setRetention(432 * time.Hour)
	c.grow(c.NewestCharter().From)
	h := c.add(0, c.blob(100)).Header()
	s := c.open(t, vfs.NewMem(), Options{})
	c.commitTo(t, s, h.Height+25)
	_, found, err := s.Repeat(h.Blobs[0], s.Bounds().Tip.Elapsed)
	if ok(t, err); !found {
		bug.Error("a blob that is posted again after 25 s counts as new")
	}
}

package store

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/internal/storage/diskerr"
)

func TestNothingIsPrunedByChartersThatCannotBeKept(t *testing.T) {
	c, _ := raisedRetention()
	c.setRetention(2 * time.Hour)
	c.grow(c.height() + 3)
	fs, _ := c.stored(t, Options{Archive: true})
	g := c.Copy()
	fails(t, Shorten(fs, testDir, g, Options{KeepCharters: func() error {
		if g.NewestCharter().Number > 0 {
			return diskerr.ErrFull
		}
		return nil
	}}), diskerr.ErrFull)

	g = c.Copy()
	var kept uint64
	s, err := Open(fs, testDir, g, Options{Archive: true, KeepCharters: func() error { kept = g.NewestCharter().Number; return nil }})
	ok(t, err)
	defer s.Close()
	if kept != 2 || s.Bounds().Kept != 1 {
		t.Errorf("%d charters are kept, and the blocks from %d", kept, s.Bounds().Kept)
	}
}

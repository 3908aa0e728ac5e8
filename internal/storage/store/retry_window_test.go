package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
)

// Under version 1 it must not, since stored blocks may have such repeats.
func TestALongerRetentionLengthensTheRetryWindow(t *testing.T) {
	for _, version := range []chain.Version{1, chain.MovingWindowVersion} {
		c := newHistory(1)
		before := c.add(0, c.blob(100)).Header()
		blocks, next := c.Amend(c.anchor(c.height()), func(m *chain.Motion) { m.Retention.Duration, m.Version, m.Release = 432*time.Hour, version, "v2" })
		c.Network, c.blocks = next, append(c.blocks, blocks...)
		c.grow(c.NewestCharter().From)
		h := c.add(0, c.blob(100)).Header()
		s := c.open(t, vfs.NewMem(), Options{})
		c.commitTo(t, s, h.Height+100)
		for _, age := range []time.Duration{25 * time.Second, time.Hour - 1, time.Hour} {
			_, found, err := s.Repeat(h.Blobs[0], h.Elapsed+age)
			if ok(t, err); found != (version > 1 && age < time.Hour) {
				t.Errorf("under version %d a blob that is posted again after %s is a repeat: %t", version, age, found)
			}
		}
		if _, found, err := s.Repeat(before.Blobs[0], h.Elapsed); found || err != nil {
			t.Errorf("a blob of the short retention, which has expired, is a repeat: %t, %v", found, err)
		}
	}
}

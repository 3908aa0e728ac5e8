package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// Three have precommitted block 5, which only the fourth has committed. Their stores are then put back to block 3.
func TestAValidatorWhoseStoreHasLostABlockSignsNoHeadBelowItsLastPrecommit(t *testing.T) {
	const holder = 3
	w := running(t)
	backups := []*vfs.MemFS{w.backup(0), w.backup(1), w.backup(2)}
	w.await("block 4", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) == 4 })
	w.tap = func(_, to int, m wire.Message) wire.Message {
		if to != holder && (bringsCommits(m) || carries(m, func(s chain.Statement) bool { return s.Step == chain.Precommit })) {
			return nil
		}
		return m
	}
	w.await("block 5 at the holder", func() bool { return w.tip(holder) == 5 })
	w.tap = passAll
	for id, backup := range backups {
		w.restoreData(id, backup)
	}
	w.connect(0, 1, 2)

	var confirmedAt uint64
	w.machines[0].do(func(r *replica.Replica) {
		r.Confirm(chain.Hash{1}, time.Minute, func(chain.Testimony) { confirmedAt = w.tip(0) })
	})
	if w.await("a testimony", func() bool { return confirmedAt > 0 }); confirmedAt < 5 {
		t.Errorf("a node with %d blocks was told that it has them all", confirmedAt)
	}
}

package mesh

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/known"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

func TestALockWhoseBlobsAllHaveLostNeedsNoOperator(t *testing.T) {
	bug, w := known.Open(t, 7000, "stalls"), running(t)
	w.blackout(0, everybody...)
	var backups [4]*vfs.MemFS
	for id, n := range w.machines {
		backups[id] = w.backup(id)
		n.do(func(r *replica.Replica) {
			r.Post("demo", []chain.Blob{chaintest.Blob([]byte("lost"))}, func([]chain.Receipt, error) {})
		})
	}
	var locked chain.Set
	w.tap = func(from, _ int, m wire.Message) wire.Message {
		for _, s := range wire.Statements(m) {
			if s.Step == chain.Precommit && s.Height == 4 && !s.Digest.IsZero() {
				locked.Add(from)
				return nil
			}
		}
		return m
	}
	w.await("all are locked", func() bool { return locked.Len() == 4 })
	w.blackout(time.Second)
	for id, backup := range backups {
		w.restoreData(id, backup)
	}
	w.tap = passAll
	w.connect(everybody...)
	goesOn := func() bool { return w.tip(0) > 3 }
	if !w.until(time.Minute, goesOn) {
		bug.Error("a quorum has every committed block, and the chain stalls")
	}
	for id := range w.machines {
		w.recover(id)
	}
	if !w.until(time.Minute, goesOn) {
		bug.Error("it still stalls after all are told to recover")
	}
}

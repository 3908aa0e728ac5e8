package catchup

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/storage/store"
)

func TestARunningNodeRepairsItsBlocksFromAColdFolderThatTurnsUp(t *testing.T) {
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	h, disk := newHistory(12, time.Hour, 1, 100), vfs.NewMem()
	env, host := hosttest.New(t, h.Network, chain.PublicKey{1})
	s, err := store.Open(disk, "store", h.Genesis, store.Options{SegmentBytes: 1, Hot: 1, Cold: store.ColdOptions{Paths: []string{"/hdd"}}})
	must(err, disk.MkdirAll("/hdd", 0o700))
	defer s.Close()
	for _, b := range h.blocks {
		must(s.Commit(b))
	}
	env.Store = s
	m := NewRepairer(env, New(h.Charter, false, 0, 0))
	run := func() {
		for range 2 * len(h.blocks) {
			_, err := s.TendCold("/hdd")
			must(err)
			m.Tend()
			host.FinishBackground()
		}
	}
	run()
	folders, err := store.ColdFolders(disk, "store")
	must(err, disk.Rename("/hdd", "/away"), disk.MkdirAll("/hdd", 0o700), store.DeclareLost(disk, "store", folders[0].ID, true))
	if run(); s.Wholeness().Damaged == 0 {
		t.Fatal("it has lost nothing")
	}
	must(disk.Rename("/away/"+folders[0].ID, folders[0].Dir))
	if run(); !s.Wholeness().IsWhole() || len(m.syncer.backlog.damaged) > 0 {
		t.Errorf("it is %s, and would fetch %v", s.Wholeness().Reason(), m.syncer.backlog.damaged)
	}
}

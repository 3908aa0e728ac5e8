package catchup

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/protocol/host/hosttest"
	"github.com/barge-chain/barge/internal/protocol/timing"
	"github.com/barge-chain/barge/internal/storage/store"
)

// What is set aside has one of the two blobs of block 1, which comes again in a block that the node gets only afterwards.
func TestASearchEndsOnceALaterBlockAccountsForWhatIsSetAside(t *testing.T) {
	h, disk := newHistory(0, time.Second, 0, 0), vfs.NewMem()
	env, host := hosttest.New(t, h.Network, chain.PublicKey{1})
	must := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	repeated := chaintest.Blob([]byte("repeated"))
	s, err := store.Open(disk, "other", h.Genesis, store.Options{})
	must(err, disk.MkdirAll("store/blobs/unclaimed", 0o700))
	must(s.Commit(h.Block(s.Bounds().Tip, "demo", repeated)), s.Close(), vfs.Copy(disk, "other/blobs/0000000001.seg", "store/blobs/unclaimed/0000000001.seg"))
	s, err = store.Open(disk, "store", h.Genesis, store.Options{})
	must(err, s.Commit(h.Block(s.Bounds().Tip, "demo", repeated, chaintest.Blob([]byte("other")))))
	for s.Bounds().Kept < 100 {
		must(s.Commit(h.Block(s.Bounds().Tip, "demo")))
	}
	must(s.Close())
	s, err = store.Open(disk, "store", h.Genesis, store.Options{Archive: true})
	must(err)
	defer s.Close()
	env.Store = s
	m := NewRepairer(env, New(h.Charter, true, 0, 0))
	NewScout(m.syncer, chain.PublicKey{}, nil, nil)
	for _, searches := range []bool{true, true, false} {
		if !searches {
			must(s.Commit(h.Block(s.Bounds().Tip, "demo", repeated)))
		}
		host.Time = host.Time.Add(2 * timing.Probe)
		for m.Tend(); host.RunBackground(); {
		}
		m.syncer.clock.now = host.Now()
		told := m.syncer.backlog.hasUnplaced(1)
		if older := m.syncer.Progress().Older; older.Missing == 0 || (older.Search != "") != searches || told != searches {
			t.Errorf("its older blocks are %+v, and it keeps its twins waiting: %t", older, told)
		}
	}
}

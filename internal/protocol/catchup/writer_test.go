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

// The second base needs none of the headers around the first, so the blocks that wait for the writer lose their places.
func TestBlocksThatWereOnTheirWayAtASecondBaseAreFetchedAgain(t *testing.T) {
	t.Parallel()
	const first, second, owed = 4300, 8600, 4290
	h := newHistory(second, 3*time.Hour, 0, 0)
	env, host := hosttest.New(t, h.Network, chain.PublicKey{1})
	s, err := store.Open(vfs.NewMem(), "store", h.Genesis, store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	takeBase := func(lowest, base int) {
		var headers []chain.Outline
		for _, b := range h.blocks[lowest-1 : base-1] {
			headers = append(headers, b.Header().Outline())
		}
		if err := errors.Join(s.Backfill(headers), s.Base(h.blocks[base-1])); err != nil {
			t.Fatal(err)
		}
	}
	env.Store = s
	m := NewRepairer(env, New(h.Charter, false, 0, 0))
	takeBase(100, first)
	for m.Tend(); host.RunBackground(); {
	}
	m.syncer.backlog.take(&peer{}, h.blocks[owed-1])
	m.Fill(m.syncer.out.Older, nil)
	write := host.Work
	host.Work = nil
	takeBase(first+100, second)
	for m.Tend(); host.RunBackground(); {
	}
	for host.Work = write; host.RunBackground(); {
	}
	if len(write) == 0 || !m.syncer.backlog.gaps.has(owed) || env.Err() != nil {
		t.Errorf("the block is not among the gaps %v: %v", m.syncer.backlog.gaps, env.Err())
	}
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store"
)

func TestSeedsWithColdFolders(t *testing.T) {
	count := max(*seedCount/10, 20)
	if testing.Short() {
		count = 8
	}
	ranges := []uint64{0, 0, 0, charterSeeds, 0, 0, 0}
	s := runSeeds(t, count, func(i uint64) uint64 { return ranges[i%uint64(len(ranges))] + coldSeeds + *firstSeed + i })
	for _, kind := range []string{"moved", "a fault in the chore", "a read was put off", "unmounted", "full", "lost", "a loss was recorded"} {
		if t.Logf("%d of %d runs reached %q", s.reached["cold: "+kind], s.runs, kind); s.reached["cold: "+kind] == 0 && count >= 20 {
			t.Error("that is too few")
		}
	}
}

func TestACharterCountsNoNewcomerWhoseColdDisksAreAway(t *testing.T) {
	t.Parallel()
	s := plain(1, 4, 1)
	s.version, s.hot, s.segmentBytes, s.reforms = chain.CurrentVersion, 1, 512, []string{"one replaced"}
	stage(t, s, func(w *world) {
		newcomer := w.nodes[4]
		w.await(time.Minute, func() error {
			hasFiles := func(disk store.ColdStatus) bool { return disk.Files > 0 }
			return unless(newcomer.up() && slices.ContainsFunc(newcomer.process.store.ColdStatus(), hasFiles), "nothing moves")
		})
		w.clients.quiet = true
		newcomer.cold.troubled, newcomer.cold.troubles = true, map[string]string{coldPaths[0]: "unmounted", coldPaths[1]: "unmounted"}
		w.run(5 * time.Second)
		w.assembly.convene(s.reforms[0])
		if w.run(time.Minute); w.chain.NewestCharter().Number > 0 {
			t.Error("the charter is announced, and the newcomer cannot read its older blobs")
		}
		newcomer.cold.troubles = nil
		w.await(2*time.Minute, func() error { return unless(w.chain.NewestCharter().Number > 0, "no charter is announced") })
		w.calm()
	})
}

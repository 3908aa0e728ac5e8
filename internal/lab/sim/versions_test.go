package sim

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// It plays a part of each range of seeds, at version 1 and version 3.
func TestSeedsAtEarlierVersions(t *testing.T) {
	count := max(*seedCount/4, 20)
	if testing.Short() {
		count = 10
	}
	ranges := []uint64{0, charterSeeds, 0, 0, signerSeeds, 0, 0, hardCharterSeeds, 0, 0, 0}
	// Seeds with the same remainder have the same kind of fault, so the version changes with every third.
	runSeeds(t, count, func(i uint64) uint64 { return ranges[i%uint64(len(ranges))] + i/3%2*version3Seeds + *firstSeed + i })
}

// A header does not show the mark of a blob that it skips, but 5fd37a32 could not decode its row. Version 4 shows that nothing else is wrong with it.
func TestNoRowWithAMarkIsCommittedBeforeVersion4(t *testing.T) {
	t.Parallel()
	marked := chaintest.Row("log", chaintest.Blob([]byte("a record")).AsRecord(1, 1))
	for _, version := range []chain.Version{chain.Version3, chain.Version4} {
		s := plain(1, 4, 0)
		s.version, s.liars[1] = version, []string{}
		stage(t, s, func(w *world) {
			w.nodes[1].liar.script = func(l *liar, m wire.Message) wire.Message {
				return l.reseal(m, func(h *chain.Header) {
					l.carry(h, chain.Set{1}, marked)
					w.coverage["a marked row was proposed"]++
				})
			}
			w.run(time.Minute)
			isCommitted := false
			for _, h := range w.witness.headers {
				isCommitted = isCommitted || h != nil && len(h.Rows) == 1 && h.Rows[0] == marked.Ref()
			}
			if isCommitted != (version == chain.Version4) {
				t.Errorf("under version %d, the row was committed: %v", version, isCommitted)
			}
		}, "a marked row was proposed")
	}
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// It plays a part of each range of seeds with [currentSeeds].
func TestSeedsAtTheCurrentVersion(t *testing.T) {
	count := max(*seedCount/4, 20)
	if testing.Short() {
		count = 10
	}
	ranges := []uint64{0, charterSeeds, 0, 0, signerSeeds, 0, 0, hardCharterSeeds, 0, 0, 0}
	s := playRuns(t, count, func(i uint64) (string, Result) {
		seed := ranges[i%uint64(len(ranges))] + currentSeeds + *firstSeed + i
		var first, last *chain.Header
		result := play(draw(seed), nil, func(w *world) {
			w.stormAndCalm()
			first, last = w.witness.headers[1], w.witness.headers[w.witness.height]
		})
		if result.Err == nil {
			if first.Version < last.Version {
				result.Coverage["the version was raised"]++
			}
			if last.Outlived > 1 {
				result.Coverage["a header called blocks outlived"]++
			}
		}
		return fmt.Sprint("seed ", seed), result
	})
	for _, kind := range []string{"the version was raised", "a header called blocks outlived"} {
		if t.Logf("in %d of %d runs %s", s.reached[kind], s.runs, kind); s.reached[kind] == 0 && count >= 100 {
			t.Error("that is too few")
		}
	}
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

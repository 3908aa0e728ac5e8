package forks

import (
	"testing"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

func TestAForkThatWasSettledBeforeTheErasStaysSettled(t *testing.T) {
	n := chaintest.New(4)
	main, other := branch(n, 0), branch(n, 3)
	for _, c := range []struct {
		version chain.Version
		height  int
		isFork  bool
	}{{0, 3, false}, {0, 4, false}, {0, 5, true}, {chain.CurrentVersion, 4, true}} {
		w, rival := &watch{ledger: stored(main[1:6]), settled: 4}, other[c.height].Proof()
		rival.Header = chaintest.InVersion(c.version, rival.Header)
		rival.Certificate = n.Certificate(rival.Header, 0, chain.Precommit)
		if w.disputes(rival) != c.isFork || w.doubts(rival) == c.isFork {
			t.Errorf("%+v: it disputes: %t, and doubts: %t", c, w.disputes(rival), w.doubts(rival))
		}
	}
}

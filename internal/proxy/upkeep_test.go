package proxy

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/client"
)

func TestAFrameIsTooLargeOnlyIfTheChainCanNeverCarryIt(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		p.want(413, "Send smaller", p.do("POST", "/altda/a/put", randomBytes(70*chain.MaxBlobSize)))
		w.fail(refusing(client.ErrTooLarge), 0, 1, 2)
		p.want(504, "", p.do("POST", "/altda/a/put", randomBytes(2*chain.MaxBlobSize)))
	}, func(p *chain.Params) { p.MaxBlobs = 1 })
}

func TestPostsGoOnWhileTheArchiveSeeksTheEndOfADeepRollback(t *testing.T) {
	run(t, func(w *world) {
		kept := w.newChain()
		kept.Enter(1000)
		p := w.start((&farStore{Store: w.store, delay: 500 * time.Millisecond}).use)
		p.put(100)
		kept.Halt(15 * time.Minute)
		time.Sleep(15 * time.Minute)
		w.moveTo(kept)
		time.Sleep(15 * time.Second)
		w.putEachBlock(p, 10, 8*time.Second)
		time.Sleep(2 * time.Minute)
		if r := p.report(); len(r.Gaps) > 0 || r.Damaged > 0 || r.Through < 100 || int(r.Through) > len(kept.Blocks()) {
			t.Errorf("the archive reports %+v", r)
		}
	})
}

func TestARunningProxyMendsTheCharterInItsArchive(t *testing.T) {
	run(t, func(w *world) {
		p := w.start(withOnlyTheGenesis)
		w.Amend(chaintest.ReplaceAll("n"))
		time.Sleep(20 * time.Second)
		f := p.put(100)
		for _, key := range w.objects("/charters/") {
			w.overwrite(key, []byte("damaged"))
		}
		w.prune()
		check(t, w.restartAlone(p, withOnlyTheGenesis).serves(f))
	})
}

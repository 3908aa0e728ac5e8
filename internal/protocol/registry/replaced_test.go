package registry_test

import (
	"errors"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
	"github.com/barge-chain/barge/internal/net/wire"
)

// The node jumps over the block of one registry, and has passed the next before any peer answers.
func TestANodeThatHasJumpedCanReturnToAnyBlockOfItsWindow(t *testing.T) {
	var blocks []chain.Block
	var headers []*chain.Header
	for tip := network.Anchor(); tip.Height < 30; tip = headers[tip.Height].Anchor() {
		b := network.Block(tip, "")
		if tip.Height%20 == 0 {
			b = network.Block(tip, chain.RegistryNamespace, numbered(1+tip.Height/20))
		}
		blocks, headers = append(blocks, b), append(headers, b.Header())
	}
	for _, restarts := range []bool{false, true} {
		old, k := newKeeper(t), newKeeper(t)
		s := k.env.Store
		err := errors.Join(old.env.Store.Commit(blocks...), s.Backfill(chaintest.Outlines(headers[:9])), s.FastForward(blocks[9]))
		for _, b := range blocks[10:] {
			if !restarts {
				k.Follow(s.Bounds().Tip)
			}
			err = errors.Join(err, s.Commit(b))
		}
		if err != nil {
			t.Fatal(err)
		}
		old.Follow(s.Bounds().Tip)
		k.Follow(s.Bounds().Tip)
		asker, asked := old.follower(1), k.follower(2)
		wantsIn := func(d time.Duration) []wire.Message {
			for range d / time.Second {
				k.host.Time = k.host.Time.Add(time.Second)
				k.Fetch(k.table.All())
			}
			return k.host.Take(asked.Key)
		}
		if wants := len(wantsIn(time.Hour)); wants > 100 {
			t.Errorf("it asks a silent peer %d times in an hour", wants)
		}
		for _, m := range wantsIn(time.Minute) {
			old.OnWant(asker, m.(*wire.Want))
		}
		for _, m := range old.host.Take(asker.Key) {
			k.OnBlob(m.(*wire.Blob).Blob)
		}
		if len(wantsIn(time.Hour)) > 0 || k.Latest().Sequence != 2 {
			t.Errorf("it goes on asking, or goes by registry %d", k.Latest().Sequence)
		}
		if err := s.Rewind(15); err != nil {
			t.Fatal(err)
		}
		if k.Follow(s.Bounds().Tip); !k.IsCurrent() {
			t.Errorf("restarts: %v: after a rewind it lacks the registry, and cannot vote", restarts)
		}
	}
}

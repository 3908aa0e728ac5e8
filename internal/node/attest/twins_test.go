package attest

import (
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/net/wire"
)

func TestAKeeperIsCopyingUntilItsTwinHasAnsweredForEveryPage(t *testing.T) {
	w := attestedWorld(t)
	const old = 300
	holder := wire.Contact{Key: w.nodes[0].Key, Name: w.nodes[0].name}
	keeper := w.add("keeper", w.add("empty"))
	keeper.sweeper.twins = []*twin{{Contact: holder}}
	runUntil := func(isDone func(progress string) bool) {
		t.Helper()
		for ticks := 0; !isDone(keeper.sweeper.progress()); ticks++ {
			w.commit(1)
			if w.run(1); ticks > 400 {
				t.Fatalf("it is copying %q", keeper.sweeper.progress())
			}
		}
	}
	runUntil(func(progress string) bool { return strings.Contains(progress, "its contact v000") })

	keeper.Connected(holder)
	w.nodes[0].Connected(wire.Contact{Key: keeper.Key})
	runUntil(func(progress string) bool { return progress == "" })
	if copied := len(keeper.read(1, old)); copied != old || keeper.Slots.IsWaiting(old) {
		t.Errorf("it is done with %d of %d attestations, or has not written them", copied, old)
	}
}

package mesh

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// One validator has lost its disk and sits out. Another restarts at some height of that, and needs its answer, since one of its links stays down.
func TestAValidatorThatSitsOutHoldsUpNoneThatRestartsBesideABrokenLink(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, restart := range []bool{true, false} {
		for at := uint64(3); at < 9; at++ {
			t.Run(fmt.Sprint(restart, at), func(t *testing.T) {
				const x, v, y, z = 0, 1, 2, 3
				w := running(t)
				w.restore(x, vfs.NewCrashableMem())
				w.connect(0, 1, 2, 3)
				w.run(100 * time.Millisecond)
				w.await("height", func() bool { return min(w.tip(0), w.tip(1), w.tip(2), w.tip(3)) >= at })
				if restart {
					w.restore(v, w.backup(v))
				}
				w.cut(v, y)
				w.connect(x, v, z)
				w.expectBlock(z, at+4)
			})
		}
	}
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/chain/chaintest"
)

// test/blackbox/promises.md: "After a minute's outage at 3 blobs a second, no client that returns to its node every 2 s waits 10 s longer than the outage".
//
// Here some share is reserved, for rollups that post nothing. Nobody lies or floods,
// the machines are endlessly fast, and every client returns to its own node 2 s after any error.
func TestAnIdleShareDoesNotProlongTheBacklogOfTheCommons(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const outage, rate, seconds = time.Minute, 3, 120
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", 1+seed), func(t *testing.T) {
			t.Parallel()
			s := plain(1+seed, 7, 1)
			s.shares = true
			stage(t, s, func(w *world) {
				w.clients.quiet = true
				for _, f := range w.nodes[7:] {
					f.contacts = w.nodes[0].contacts
				}
				w.run(5 * time.Second)
				w.cutSilently(outage, w.nodes[:3])
				saved, longest := 0, time.Duration(0)
				for i := range rate * seconds {
					blobs, began, p := []chain.Blob{chaintest.Blob(w.fate.bytes(200))}, w.now, w.nodes[7].process
					var try func()
					try = func() {
						p.do(func() {
							p.replica.Post(chain.Namespace(fmt.Sprint("rollup-", i%10)), blobs, func(_ []chain.Receipt, err error) {
								if err != nil {
									w.after(2*time.Second, try)
								} else {
									saved, longest = saved+1, max(longest, w.now-began)
								}
							})
						})
					}
					try()
					w.run(time.Second / rate)
				}
				w.until("all are saved", func() bool { return saved == rate*seconds })
				if t.Logf("the longest wait was %v", longest.Round(100*time.Millisecond)); longest > outage+10*time.Second {
					t.Fail()
				}
			})
		})
	}
}

package proxy

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api/apitest"
)

func TestAPostWaitsForTheArchiveAndForNoBlockOfALaggingNode(t *testing.T) {
	run(t, func(w *world) {
		p := w.start()
		p.put(1000)
		for i := range w.links {
			w.links[i].node.Store(w.AddLagging())
		}
		var frames []frame
		for _, size := range []int{1000, 2 * chain.MaxBlobSize} {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1900 * time.Millisecond))) // The next block is 100 ms away.
			began := time.Now()
			if frames = append(frames, p.put(size)); time.Since(began) > 500*time.Millisecond {
				t.Errorf("%d bytes took %v", size, time.Since(began))
			}
		}
		w.fail(dead, 0, 1, 2)
		p.wantFrames(5*time.Second, frames...)
	})
}

func TestARecordThatAPostHasSavedIsServedWithEveryNodeDead(t *testing.T) {
	run(t, func(w *world) {
		ctx, p := w.t.Context(), w.start()
		epoch := must(p.asNode().OpenEpoch(ctx, "a")).Epoch
		for i := range w.links {
			w.links[i].node.Store(w.AddLagging())
		}
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if r.URL.Path == "/v1/events" {
				return frozen(r, honest)
			}
			return honest()
		}, 0, 1, 2)
		time.Sleep(40 * time.Second)
		r := must(p.asNode().PostRecord(ctx, "a", epoch, 1, []byte("confirmed")))
		time.Sleep(3 * time.Second)
		last := must(p.asNode().PostRecord(ctx, "a", epoch, 2, []byte("the last")))
		w.fail(dead, 0, 1, 2)
		for _, when := range []string{"before a restart", "after it"} {
			if through := p.report().Through; through+1 >= r.Height {
				w.t.Fatalf("%s, the archive has followed the chain to %d", when, through)
			}
			p.want(200, "confirmed", p.stale().do("GET", "/v1/namespaces/a/records/1", nil))
			events := first(2, listen(w, p.stale().asNode(), "a/records?from=1", ""))
			wantEvents(w, events, []client.RecordReceipt{r, last}, [][]byte{[]byte("confirmed"), []byte("the last")})
			p = w.restartAlone(p)
		}
	}, apitest.Ordered("a"))
}

func TestARecordThatAPostHasSavedBesideAnothersIsServedAfterAKill(t *testing.T) {
	run(t, func(w *world) {
		ctx, p, node := w.t.Context(), w.start(), w.links[0].node.Load()
		epoch := must(p.asNode().OpenEpoch(ctx, "a")).Epoch
		time.Sleep(time.Second / 2)
		w.Halt(3 * time.Second) // The archive then ends just below the records' block.
		time.Sleep(2 * time.Second)
		w.fail(func(r *http.Request, honest func() (*http.Response, error)) (*http.Response, error) {
			if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/blobs/") {
				return dead(r, honest)
			}
			return honest()
		}, 0, 1, 2)
		other := begin(func() client.RecordReceipt { return must(node.PostRecord(ctx, "a", epoch, 2, []byte("another's"))) })
		r := must(p.asNode().PostRecord(ctx, "a", epoch, 1, []byte("confirmed")))
		p = w.restartAlone(p)
		if gaps := p.report().Gaps; other().Height != r.Height || len(gaps) != 1 || gaps[0].From != r.Height {
			w.t.Fatalf("the records are at the heights %d and %d, and the gaps are %v", r.Height, other().Height, gaps)
		}
		p.want(200, "confirmed", p.stale().do("GET", "/v1/namespaces/a/records/1", nil))
	}, apitest.Ordered("a"))
}

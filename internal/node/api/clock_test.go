package api_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/protocol/clock"
	"github.com/barge-chain/barge/internal/protocol/posts/pool"
)

// onlyAClock is all the backend that serving a stored blob needs.
type onlyAClock struct{ api.Backend }

func (onlyAClock) Clock() clock.Reading { return clock.Reading{Time: chain.TimeOf(time.Now())} }

// dripFed is a follower whose upstream feeds it old blocks at the chain's pace. It then takes its
// own clock to be ahead, and answers a post with the receipt that those blocks have for the same bytes.
type dripFed struct {
	api.Backend
	old *atomic.Pointer[chain.Receipt]
}

func (d dripFed) Post(ctx context.Context, post pool.Request) ([]chain.Receipt, error) {
	if old := d.old.Load(); old != nil {
		return []chain.Receipt{*old}, nil
	}
	return d.Backend.Post(ctx, post)
}

func TestANodeThatIsFedOldBlocksGivesNoReceiptThatHasRunOut(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		var old atomic.Pointer[chain.Receipt]
		fed := n.Add(func(c *api.Config) { c.Backend = dripFed{c.Backend, &old} })
		old.Store(new(must(fed.Post(t.Context(), "a", []byte("x")))))
		fed.CutOff(client.Live)
		time.Sleep(2 * retention)
		wantCode(t, "while it is behind", errOf(fed.Post(t.Context(), "a", []byte("x"))), client.ErrUnavailable)

		time.AfterFunc(time.Second, func() { old.Store(nil); fed.Heal() })
		if r := must(fed.Post(t.Context(), "a", []byte("x"))); time.Until(r.ExpiresAt.Std()) <= 0 {
			t.Errorf("having caught up, it gave a receipt that ran out %v ago", time.Since(r.ExpiresAt.Std()))
		}
	})
}

func TestANodeWhoseClockIsFarAheadStillGivesReceipts(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		node.SetClock(24*time.Hour, 0)
		if r := must(node.Post(t.Context(), "a", []byte("x"))); r != must(n.Add().Receipt(t.Context(), r.Commitment)) {
			t.Error("the post took a second slot")
		}
	})
}

// The node believes that it is live, but gets each block three seconds late.
// Its wall clock is off from its time by step when the read arrives, and by later after that.
func TestNoWrongClockLetsALaggingNodeDenyABlob(t *testing.T) {
	const lag = 3
	for name, c := range map[string]struct{ skew, step, later time.Duration }{
		"its clock is an hour slow":                     {-time.Hour, 0, 0},
		"its slow clock is corrected during the read":   {-time.Hour, 0, time.Hour},
		"its wall clock has stepped back by the lag":    {0, -lag * time.Second, -lag * time.Second},
		"its wall clock was slow, and is now corrected": {-lag * time.Second, lag * time.Second, lag * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, n *apitest.Network) {
				prompt, late := n.Add(), n.Add()
				late.CutOff(client.Live)
				late.SetClock(c.skew, c.step)
				time.Sleep(2 * lag * time.Second)
				receipt := must(prompt.Post(t.Context(), "a", []byte("new")))
				blocks := n.Blocks()
				must(0, late.Store.Commit(blocks[:len(blocks)-lag-1]...))
				fed := make(chan struct{})
				go func() {
					defer close(fed)
					for _, b := range blocks[len(blocks)-lag-1:] {
						time.Sleep(time.Second / 2)
						late.SetClock(c.skew, c.later)
						late.Deliver(b)
						time.Sleep(time.Second / 2)
					}
				}()
				if _, err := late.Blob(t.Context(), receipt.Commitment); err != nil {
					t.Error(err)
				}
				<-fed
			})
		})
	}
}

func TestOnlyAQuorumLetsANodeWithASlowClockRuleABlobOut(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		node.SetClock(-time.Hour, 0)
		wantCode(t, "in touch with the validators", errOf(node.Blob(t.Context(), unknown)), client.ErrNotFound)
		node.CutOff(client.Live)
		wantCode(t, "cut off", errOf(node.Blob(t.Context(), unknown)), client.ErrUnavailable)
	})
}

func TestAFastClockAloneDoesNotMakeANodeRefuseABlob(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		node := n.Add()
		receipt := must(node.Post(t.Context(), "a", []byte("kept")))
		node.CutOff(client.Stalled)
		node.SetClock(1000*time.Hour, 0)
		time.Sleep(retention * 8 / 10)
		if data, err := node.Blob(t.Context(), receipt.Commitment); err != nil || chain.Sum(data) != receipt.Commitment {
			t.Errorf("after eight tenths of the window: %v", err)
		}
		time.Sleep(retention * 2 / 10)
		wantCode(t, "after the window", errOf(node.Blob(t.Context(), receipt.Commitment)), client.ErrUnavailable)
	})
}

// A read by hash finds the newest copy, whose own date has passed.
func TestASyncingNodeServesABlobWhileAnOlderReceiptForItHolds(t *testing.T) {
	retain := func(d time.Duration) func(*apitest.Network) {
		return func(n *apitest.Network) { n.Amend(func(m *chain.Motion) { m.Retention.Duration = d }) }
	}
	ahead := func(d time.Duration) func(*apitest.Network) {
		return func(n *apitest.Network) { n.SetClocks(d) }
	}
	for name, c := range map[string]struct{ before, after func(*apitest.Network) }{
		"wrong clocks dated it":    {ahead(35 * time.Minute), ahead(0)},
		"its retention was longer": {retain(time.Hour), retain(retention)},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, func(t *testing.T, n *apitest.Network) {
				node := n.Add()
				c.before(n)
				time.Sleep(retention)
				old := must(node.Post(t.Context(), "a", []byte("x")))
				c.after(n)
				time.Sleep(retention)
				again := must(node.Post(t.Context(), "b", []byte("x")))
				time.Sleep(5 * retention)
				if now := chain.TimeOf(time.Now()); again.ExpiresAt >= now || old.ExpiresAt <= now {
					t.Fatalf("at %v the receipts are %+v and %+v", now, old, again)
				}
				node.CutOff(client.Syncing)
				node.Restart()
				if _, err := node.Blob(t.Context(), old.Commitment); err != nil {
					t.Errorf("while the older receipt holds: %v", err)
				}
				time.Sleep(time.Until(old.ExpiresAt.Std()) + 10*time.Minute)
				wantCode(t, "afterwards", errOf(node.Blob(t.Context(), old.Commitment)), client.ErrUnavailable)
			})
		})
	}
}

func (onlyAClock) IsOnChosenBranch() bool { return true }

func (onlyAClock) FirstInWindow() uint64 { return 0 }

func (onlyAClock) Status() client.Status { return client.Status{} }

// counting counts posts as a node does for its metrics.
type counting struct {
	api.Backend
	posts *atomic.Int32
}

func (c counting) CountPost(string, time.Duration) { c.posts.Add(1) }

func TestAPostThatIsHandedInAgainIsCountedOnce(t *testing.T) {
	run(t, func(t *testing.T, n *apitest.Network) {
		var posts atomic.Int32
		node := n.Add(func(c *api.Config) { c.Backend = counting{c.Backend, &posts} })
		node.SetClock(24*time.Hour, 0)
		if must(node.Post(t.Context(), "a", []byte("x"))); posts.Load() != 1 {
			t.Errorf("it was counted %d times", posts.Load())
		}
	})
}

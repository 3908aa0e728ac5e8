package api_test

import (
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/api"
	"github.com/barge-chain/barge/internal/node/api/apitest"
	"github.com/barge-chain/barge/internal/protocol/clock"
)

// onlyAClock is all the backend that serving a stored blob needs.
type onlyAClock struct{ api.Backend }

func (onlyAClock) Clock() clock.Reading { return clock.Reading{Time: chain.TimeOf(time.Now())} }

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

func (onlyAClock) IsOnChosenBranch() bool { return true }

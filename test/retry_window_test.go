//go:build long

package test

import (
	"bytes"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

func TestRetriesAreSafeForLongerOnceTheRetentionIsRaised(t *testing.T) {
	t.Parallel()
	const short = 3 * time.Second
	n := harness.Start(t, harness.Size(1, 1), quickly, func(o *devnet.Options) { o.Retention, o.Version = short, 1 })
	a, v, follower := convene(t, n), n.Validators[0], n.Followers[0]
	a.approve(a.propose(v, "--set", "retention=18d"), v)
	a.awaitCharter(1, n.All...)
	post := func(p *devnet.Process) chain.PayloadReceipt {
		receipt, err := harness.Client(p).PostPayload(n.Context(), "a", bytes.Repeat([]byte("frame"), 40_000))
		n.Must(err)
		return receipt
	}
	first := post(v)
	n.Kill(follower)
	time.Sleep(2 * short)
	n.Start(follower)
	n.WaitReady(follower)
	for _, p := range n.All {
		if again := post(p); again != first {
			t.Errorf("a payload got %+v, and then from %s %+v", first, p.Name, again)
		}
	}
}

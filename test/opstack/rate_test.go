package opstack

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/test/harness"
)

// This is a measurement, and runs only if OP_RATE gives the load in kB a second. It is a test because the harness needs one.
func TestRateOfDerivedTransactions(t *testing.T) {
	const warmUp, length = 20 * time.Second, 40 * time.Second
	load, err := strconv.Atoi(os.Getenv("OP_RATE"))
	if err != nil {
		t.Skip("set OP_RATE")
	}
	n := harness.Start(t, harness.Size(4, 1), func(o *devnet.Options) { o.BlockInterval, o.Pace = time.Second, chain.Eager })
	proxy := n.Proxy("proxy", n.Followers, "--namespace", namespace, "--key", register(t, n))
	n.Start(proxy)
	n.WaitReady(proxy)
	c := startChain(t, n, proxy, "--throttle.unsafe-da-bytes-lower-threshold=0", "--target-num-frames=4")
	verifier, _ := c.startNode("verifier", proxy)

	type sample struct {
		at      time.Duration
		derived uint64
	}
	var steps []sample // at which the verifier's count has risen
	tick := time.Tick(time.Duration(transactionBytes/float64(load)) * time.Millisecond)
	for began := time.Now(); time.Since(began) < warmUp+length; <-tick {
		c.Must(c.send(1))
		derived, err := verifier.NonceAt(t.Context(), user, nil)
		if c.Must(err); time.Since(began) > warmUp && (len(steps) == 0 || derived > steps[len(steps)-1].derived) {
			steps = append(steps, sample{time.Since(began), derived})
		}
	}
	if len(steps) < 3 {
		t.Fatal("the verifier has stopped")
	}
	first, last := steps[1], steps[len(steps)-1]
	kilobytes := func(transactions uint64) float64 { return float64(transactions) * transactionBytes / 1000 }
	t.Logf("Of %.0f kB/s, the verifier derives %.0f, and ends %.0f kB behind", kilobytes(c.sent.Load())/(warmUp+length).Seconds(),
		kilobytes(last.derived-first.derived)/(last.at-first.at).Seconds(), kilobytes(c.sent.Load()-last.derived))
}

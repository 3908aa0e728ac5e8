package bench

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/barge-chain/barge/internal/lab/traffic"
)

// Harbor is the part of a plan that plays Harbor's traffic in place of Tidewater's. The zero value does not.
type Harbor struct {
	Load float64 `json:"load"` // MB a second
	// Warmup is for how long the load runs before the start. Those posts are reported apart.
	Warmup Seconds `json:"warmup"`
	// Burst names some of [traffic.Bursts], with commas between. The first begins at BurstAt, and each other [burstPeriod] later.
	Burst   string  `json:"burst"`
	BurstAt Seconds `json:"burst_at"`
	// Scanners is how many readers go through the old blocks. Together they read Scan times the load.
	Scanners int     `json:"scanners"`
	Scan     float64 `json:"scan"`
	// LargestPayload, in MiB, and SmallFactor are those of [traffic.Mix].
	LargestPayload int     `json:"largest_payload_mib,omitzero"`
	SmallFactor    float64 `json:"small_factor,omitzero"`
	// Overload says that the load is twice what the network is meant for, which has limits of its own.
	Overload bool `json:"overload,omitzero"`
	// Ordered makes every rollup an ordered stream, and each of its batches and payloads a record. The applications' small posts stay plain.
	Ordered bool `json:"ordered,omitzero"`
}

const (
	// BurstAftermath is for how long after a burst the waits may still be a burst's.
	BurstAftermath Seconds = 5
	// burstPeriod leaves at least five calm seconds between two bursts.
	burstPeriod Seconds = 20
	// maxLoad keeps the schedule of a mistyped load from filling the memory.
	maxLoad = 10_000
)

// IsHarbor reports whether the plan plays Harbor's traffic.
func (p Plan) IsHarbor() bool { return p.Harbor != Harbor{} }

func (p Plan) validateHarbor() error {
	h := p.Harbor
	switch {
	case !p.IsHarbor():
		return nil
	case !(h.Load > 0 && h.Load <= maxLoad):
		return fmt.Errorf("--load must be above 0 and at most %d, in MB a second", maxLoad)
	case p.Saturate || p.Posts > 0:
		return errors.New("--traffic harbor runs for a --duration, at a --load")
	case h.Warmup < 0 || h.Scanners < 0 || !(h.Scan >= 0):
		return errors.New("--warmup, --scanners and --scan must not be negative")
	case h.LargestPayload != 0 && !traffic.ValidLargestPayload(h.LargestPayload<<20):
		return errors.New("--largest-payload must be from 1 to 16, in MiB")
	case !(h.SmallFactor >= 0 && h.SmallFactor*h.Load <= maxLoad):
		return fmt.Errorf("--small-factor must not be negative, and times the --load at most %d", maxLoad)
	case h.Burst != "" && (p.repeatedFault() != "" || p.kills() || p.Outage > 0):
		return errors.New("--burst does not go with faults: each has limits of its own")
	}
	for _, b := range h.Bursts() {
		if b.Factor == 0 {
			return fmt.Errorf("--burst takes double, small and spike, not %q", b.Name)
		}
		if calm := secondsOf(b.At+b.Length) + BurstAftermath; b.At < 0 || calm >= p.Duration {
			return fmt.Errorf("--burst %s needs a --burst-at that is not negative, and a --duration of more than %v", b.Name, calm.Duration())
		}
	}
	return nil
}

// Bursts returns the bursts in order. One of an unknown name has no factor.
func (h Harbor) Bursts() (bursts []traffic.Burst) {
	for i, name := range strings.FieldsFunc(h.Burst, func(r rune) bool { return r == ',' }) {
		burst := traffic.Burst{Name: name}
		if known := slices.IndexFunc(traffic.Bursts, func(b traffic.Burst) bool { return b.Name == name }); known >= 0 {
			burst = traffic.Bursts[known]
		}
		burst.At = (h.BurstAt + Seconds(i)*burstPeriod).Duration().Round(time.Millisecond)
		bursts = append(bursts, burst)
	}
	return bursts
}

// Senders lists those who post, in the order of [traffic.Post.Sequencer].
func (p Plan) Senders() []traffic.Sender {
	if !p.IsHarbor() {
		return traffic.TidewaterSenders()
	}
	senders := traffic.HarborSenders()
	for i, sender := range senders {
		senders[i].Ordered = p.Harbor.Ordered && sender.Class != traffic.Small
	}
	return senders
}

package report

import (
	"fmt"
	"strings"
	"testing"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// Follower i commits (i+1)/10 s after each seal, and has i% of its machine stolen.
func TestPhasesShowTheLongTailAndWhoIsInIt(t *testing.T) {
	record := steady(nil)
	for _, block := range record.Blocks {
		record.Nodes[0].Trace = append(record.Nodes[0].Trace, bench.Event{At: block.Slot, Kind: replica.Sealed, Height: block.Height})
	}
	for i := range 21 {
		node := &bench.Log{
			Name: fmt.Sprintf("f%03d", i), Role: home.Follower, Region: "tokyo", Queued: 6,
			Samples: []bench.Sample{{At: 0, CPU: 5, Loop: 1}, {At: 50, CPU: 30, Loop: 11, Sent: 50e6}},
			Machine: bench.Machine{Cores: 200, Busy: 100, Stolen: 2 * float64(i), Disk: 15},
		}
		for _, block := range record.Blocks {
			node.Commits = append(node.Commits, bench.Event{At: block.Slot + Seconds(i+1)/10, Height: block.Height})
		}
		record.Nodes = append(record.Nodes, node)
	}
	record.Faults = []bench.Fault{{Kind: bench.Freeze, Node: "f020"}}
	r := mustReport(t, record)
	if len(r.Phases) != 1 || len(r.Activities) != 4 {
		t.Fatalf("the phases are %+v, and the activities %+v", r.Phases, r.Activities)
	}
	phase, most, last := r.Phases[0], r.Activities[0], r.Activities[1]
	expect(t, "when half had committed", phase.Half.P50, 1)
	expect(t, "when nine tenths had", phase.Ninety.P50, 1.8)
	expect(t, "when the last had that was not frozen", phase.Last.P99, 2)
	for i, want := range []float64{0.95, 0.5, 0.1, 0.2, 8, 0, 0.5, 0.085, 0.25} {
		expect(t, fmt.Sprint("figure ", i, " of the first 90%"), *most.figures()[i], want)
	}
	expect(t, "what was stolen from the last tenth", last.Stolen, 0.185)
	if text := r.Text(); !strings.Contains(text, "f019 in tokyo") {
		t.Errorf("the text does not name the last follower:\n%s", text)
	}
}

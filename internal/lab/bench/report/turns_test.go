package report

import (
	"fmt"
	"testing"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// The proposer fetches three blobs for each block, 0.1 s apart, and deals each 0.4 s later. A fourth is never named.
func TestLeadsShowWhenAProposerHadAndDealtItsBlobs(t *testing.T) {
	record := steady(nil)
	trace := &record.Nodes[0].Trace
	for _, block := range record.Blocks {
		note := func(before Seconds, kind replica.EventKind, height uint64, blob bench.ID) {
			*trace = append(*trace, bench.Event{At: block.Slot - before, Kind: kind, Height: height, Hash: blob})
		}
		note(0.9, replica.Fetched, block.Height-1, "unnamed")
		for i := range 3 {
			blob := bench.ID(fmt.Sprint(block.Height, i))
			note(0.8-Seconds(i)/10, replica.Fetched, block.Height-1, blob)
			note(0.4-Seconds(i)/10, replica.Spread, block.Height-1, blob)
			note(0.01, replica.PartSigned, block.Height, blob)
		}
		note(0.05, replica.Committed, block.Height-1, "")
		note(0, replica.Sealed, block.Height, "")
	}
	want := map[string]Seconds{
		"its parent is sealed": 1, "it has committed the parent": 0.05,
		"it has the first blob": 0.8, "it has half of the blobs": 0.7, "it has the last blob": 0.6,
		"it has dealt the first blob": 0.4, "it has dealt half of the blobs": 0.3, "it has dealt the last blob": 0.2,
	}
	leads := mustReport(t, record).Leads
	if len(leads) != len(want) {
		t.Fatalf("the leads are %+v", leads)
	}
	for _, lead := range leads {
		expect(t, lead.Name, lead.P50, want[lead.Name])
	}
}

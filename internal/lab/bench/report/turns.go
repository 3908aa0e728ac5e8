package report

import (
	"cmp"
	"slices"

	"github.com/barge-chain/barge/internal/lab/bench"
	"github.com/barge-chain/barge/internal/protocol/replica"
)

// Lead says how long before its seal a proposer had taken one step. The spread is over the heights.
type Lead struct {
	Name string `json:"name"`
	Spread
}

// leads shows whether a proposer waits for posts, for its time to deal them, or for the votes on the block before.
func (r *run) leads() (leads []Lead) {
	seals, times := r.seals(), map[string][]Seconds{}
	for _, node := range r.Nodes {
		commits := delays(node, replica.Committed, seals)
		for height, blobs := range blobsOfTurns(node, seals) {
			note := func(name string, at Seconds) { times[name] = append(times[name], seals[height]-at) }
			if delay, ok := commits[height-1]; ok {
				note("its parent is sealed", seals[height-1])
				note("it has committed the parent", seals[height-1]+delay)
			}
			for _, step := range []struct {
				verb string
				kind replica.EventKind
			}{{"has", replica.Fetched}, {"has dealt", replica.Spread}} {
				if all := slices.Sorted(slices.Values(blobs[step.kind])); len(all) > 0 {
					note("it "+step.verb+" the first blob", all[0])
					note("it "+step.verb+" half of the blobs", all[len(all)/2])
					note("it "+step.verb+" the last blob", all[len(all)-1])
				}
			}
		}
	}
	for name, all := range times {
		leads = append(leads, Lead{name, spreadOf(all)})
	}
	slices.SortFunc(leads, func(a, b Lead) int { return cmp.Or(cmp.Compare(b.P50, a.P50), cmp.Compare(a.Name, b.Name)) })
	return leads
}

// blobsOfTurns returns, for each block that a node has sealed, when it had last fetched and dealt each blob that it named there.
func blobsOfTurns(node *bench.Log, seals map[uint64]Seconds) map[uint64]map[replica.EventKind][]Seconds {
	turns, last := map[uint64]map[replica.EventKind][]Seconds{}, map[replica.EventKind]map[bench.ID]Seconds{replica.Fetched: {}, replica.Spread: {}}
	named := map[uint64][]bench.ID{}
	for _, e := range node.Trace {
		switch seal, ok := seals[e.Height]; {
		case last[e.Kind] != nil:
			last[e.Kind][e.Hash] = e.At
		case e.Kind == replica.PartSigned:
			named[e.Height] = append(named[e.Height], e.Hash)
		case e.Kind == replica.Sealed && ok && seal == e.At:
			turns[e.Height] = map[replica.EventKind][]Seconds{}
			for _, blob := range named[e.Height] {
				for kind, times := range last {
					if at, ok := times[blob]; ok {
						turns[e.Height][kind] = append(turns[e.Height][kind], at)
					}
				}
			}
		}
	}
	return turns
}

func (r *Report) leadTable() table {
	t := table{{"the proposer, before its seal", "heights", "p50", "p90", "p99"}}
	for _, lead := range r.Leads {
		t.add(lead.Name, lead.Count, lead.P50, lead.P90, lead.P99)
	}
	return t
}

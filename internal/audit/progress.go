package audit

import (
	"maps"
	"slices"
)

// newBlocks is how far each node must get past the highest block seen when the
// faults healed. One more block may have been decided already, so that is no proof.
const newBlocks = 2

// progress checks that a healed network commits again, and then serves its clients.
func (j *judge) progress() {
	for _, h := range j.healings {
		goal := uint64(newBlocks)
		if seen := j.ledger.seenBy(h.began); seen > 0 {
			goal += j.ledger.ordered[seen-1].height
		}
		deadline := moment{h.ended.nanos, j.observed + 1}
		for _, name := range h.what.Nodes {
			n := j.node(name)
			if got := n.shown(span{deadline, deadline}).height; !n.byzantine && !j.holds(Progress, got >= goal) {
				j.breach(Progress, "faults healed at %s, but by %s %s had reached only block %d, not %d", h.began, h.ended, name, got, goal)
			}
		}
		if !h.what.Until.IsZero() {
			j.service(h.what.Nodes, span{h.ended, moment{nanos: h.what.Until.UnixNano()}})
		}
	}
}

// service checks that whatever was asked of some nodes during a calm was answered, then or later.
func (j *judge) service(nodes []string, calm span) {
	asked, answered := map[string]bool{}, map[string]bool{}
	note := func(s span, node, request string, answer Answer) {
		if s.began.before(calm.began) || j.nodes[node].byzantine || !slices.Contains(nodes, node) {
			return
		}
		request = node + " " + request
		if s.ended.before(calm.ended) {
			asked[request] = true
		}
		if answer != Silent && answer != Unavailable {
			answered[request] = true
		}
	}
	for _, p := range j.posts {
		if len(p.what.Blobs) > 0 {
			note(p.span, p.what.Node, "never saved blob "+p.what.Blobs[0].Commitment.String(), p.what.Answer)
		}
	}
	for _, r := range j.reads {
		note(r.span, r.what.Node, "never answered for blob "+r.what.subject(), r.what.Answer)
	}
	for _, request := range slices.Sorted(maps.Keys(asked)) {
		if !j.holds(Progress, answered[request]) {
			j.breach(Progress, "after %s, with no faults, %s", calm.began, request)
		}
	}
}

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
	served := map[string]bool{}
	var requests map[string][]request
	for _, h := range j.healings {
		goal := j.ledger.heightBy(h.began) + newBlocks
		deadline := moment{h.ended.nanos, j.observed + 1}
		for _, name := range h.what.Nodes {
			n := j.node(name)
			if got := n.shown(span{deadline, deadline}).height; !n.byzantine && !j.holds(Progress, got >= goal) {
				j.breach(Progress, "faults healed at %s, but by %s %s had reached only block %d, not %d", h.began, h.ended, name, got, goal)
			}
		}
		if h.what.Until.IsZero() {
			continue
		}
		if requests == nil {
			requests = j.requests()
		}
		for _, name := range h.what.Nodes {
			served[name] = true
			j.service(j.nodes[name], requests[name], j.calm(h))
		}
	}
	for _, name := range j.Expected {
		if !j.node(name).byzantine && !j.holds(Progress, served[name]) {
			j.breach(Progress, "no record follows %s to the end", name)
		}
	}
}

// calm is when a healed node owes answers. One observer timed it and the requests, so
// it is widened just as they were, or the skew would excuse those near its ends.
func (j *judge) calm(h timed[Healed]) span {
	return span{moment{h.what.Deadline.Add(-j.Skew / 2).UnixNano(), h.ended.order}, moment{nanos: h.what.Until.Add(j.Skew / 2).UnixNano()}}
}

// request is a post or a read.
type request struct {
	*span
	answer  Answer
	failure func() string // the same for a retry
}

// requests sorts the posts and reads by node. It leaves out the posts that are not retried.
func (j *judge) requests() map[string][]request {
	all := map[string][]request{}
	for i := range j.posts {
		if p := &j.posts[i]; len(p.what.Blobs) > 0 && !p.what.Once {
			failure := func() string { return "never saved blob " + p.what.Blobs[0].Commitment.String() }
			all[p.what.Node] = append(all[p.what.Node], request{&p.span, p.what.Answer, failure})
		}
	}
	for i := range j.reads {
		r := &j.reads[i]
		failure := func() string { return "never answered for blob " + r.what.subject() }
		all[r.what.Node] = append(all[r.what.Node], request{&r.span, r.what.Answer, failure})
	}
	for i := range j.payloadReads {
		r := &j.payloadReads[i]
		failure := func() string { return "never answered for payload " + r.what.Commitment.String() }
		all[r.what.Node] = append(all[r.what.Node], request{&r.span, r.what.Answer, failure})
	}
	return all
}

// service checks that whatever was asked of a node during a calm was answered, then or later.
func (j *judge) service(n *node, requests []request, calm span) {
	asked, answered := map[string]bool{}, map[string]bool{}
	for _, r := range requests {
		if n.byzantine || r.began.before(calm.began) {
			continue
		}
		if r.ended.before(calm.ended) {
			asked[r.failure()] = true
		}
		if r.answer != Silent && r.answer != Unavailable && r.answer != Refused {
			answered[r.failure()] = true
		}
	}
	for _, failure := range slices.Sorted(maps.Keys(asked)) {
		if !j.holds(Progress, answered[failure]) {
			j.breach(Progress, "after %s, with no faults, %s %s", calm.began, n.name, failure)
		}
	}
}

package readindex

import (
	"cmp"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// passed is what the peers that a read-index request is for have been told.
type passed struct {
	all   bool      // of its heads, whether or not they are reached
	until time.Time // the longest patience
}

// AskPatience has a follower's read-index requests go on, or not, whether or not a client waits. While they do, they move [Requester.PatientUntil].
func (in *Requester) AskPatience(ask bool) { in.asksPatience = ask }

// PatientUntil returns until when the validators have said that they will wait for the block that this follower was waiting for.
func (in *Requester) PatientUntil() time.Time { return in.patientUntil }

// patienceOf returns that time by some heads of a read-index request. They were signed after it began, so no peer gains by holding them back.
//
// A failed round counts if a third of the power names it, which Byzantine nodes alone cannot. That they still wait for any other reason,
// such as their own start, counts only from a quorum and until the next answer. One late start would otherwise be enough beside Byzantine nodes.
func (in *Requester) patienceOf(q *readIndexRequest, heads []wire.Head) time.Time {
	var patient, waiting chain.Set
	var left time.Duration
	charter := in.env.Charter
	tip, _, _ := in.node.Patience() // It may have moved since the request began.
	for _, h := range slices.SortedFunc(slices.Values(heads), func(a, b wire.Head) int { return cmp.Compare(b.Patience, a.Patience) }) {
		if h.Tip != tip {
			continue
		}
		if patient.Add(h.Signer); charter.IncludesHonest(charter.Power(patient)) {
			left = max(left, h.Patience)
		}
		if h.Waits {
			waiting.Add(h.Signer)
		}
	}
	if charter.IsQuorum(charter.Power(waiting)) {
		left = max(left, timing.NextAnswer)
	}
	return q.began.Add(left)
}

// notePatienceOfParts counts the heads of all parts together, since patience needs no quorum.
func (in *Requester) notePatienceOfParts(q *readIndexRequest) {
	var heads []wire.Head
	for _, part := range q.parts.held {
		heads = append(heads, part.Heads...)
	}
	if until := in.patienceOf(q, heads); q.asksPatience && until.After(in.patientUntil) {
		in.patientUntil = until
	}
}

// passOnAll gives those whom a read-index request is for all its heads, if the height is long. The first quorum to answer may
// hide the others' patience, and may not be reached in time. It reports whether that is done or needless.
func (in *Requester) passOnAll(q *readIndexRequest) bool {
	t := q.byProxy
	if in.env.Charter.AreQuorum(q.direct) {
		t = chain.Testimony{Heads: slices.Clone(q.direct)}
	}
	isLong := !q.settled || slices.ContainsFunc(t.Heads, func(h wire.Head) bool { return h.Waits || h.Patience > 0 })
	if tip, _, _ := in.node.Patience(); tip != q.tip || len(q.covers) == 0 || t.Heads == nil || !isLong {
		return true
	}
	if !q.passed.all && (q.settled && len(q.signers) == 0 || in.env.DueOrWake(q.began.Add(timing.ReadIndexEvery))) {
		if q.passed.all = true; !q.settled || in.patienceOf(q, t.Heads).After(q.passed.until) {
			in.passOn(q, t.Path, t.Heads)
		}
	}
	return q.passed.all && len(q.proxies) == 0
}

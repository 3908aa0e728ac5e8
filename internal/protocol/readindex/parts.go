package readindex

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// A chain can run though no validator has sessions with a quorum. A node that lacks them, or whose requests are overdue, therefore
// also takes parts: the heads that each of its proxies has gathered, or has been passed. Each part has its own path, and several can make a quorum.
//
// That is the last resort, since release 1.0.0 knows only testimonies of one part.

// parts is what a read-index request has of those.
type parts struct {
	from     []chain.PublicKey // once for each that a peer may send; nil if none was asked for
	held     []chain.Testimony // verified, and no two have a signer in common
	signers  chain.Set         // of those
	shared   int               // how many it has passed on: its own, and then those that it holds
	isJoined bool              // They have made a quorum.
}

// take keeps the heads that are new. An error means that one is forged.
func (p *parts) take(charter *chain.Charter, m *wire.Testimony) error {
	known := slices.Clone(p.signers)
	part := chain.Testimony{Path: m.Path, Heads: newHeads(&known, m.Heads)}
	err := charter.VerifyHeads(m.Digest, part)
	if err == nil && len(part.Heads) > 0 {
		p.held, p.signers = append(p.held, part), known
	}
	return err
}

// newHeads returns one head of each signer that is not known, and adds those.
func newHeads(known *chain.Set, heads []wire.Head) (fresh []wire.Head) {
	for _, h := range heads {
		if !known.Has(h.Signer) {
			known.Add(h.Signer)
			fresh = append(fresh, h)
		}
	}
	return fresh
}

// settleByParts serves those who take parts, for a request that no single set of heads has settled. That goes on for the others.
func (in *Requester) settleByParts(q *readIndexRequest) {
	isWanted := slices.ContainsFunc(q.covers, func(covered question) bool { return covered.takesParts })
	mayJoin := !q.parts.isJoined && len(q.parts.held) > 0 && len(in.clients) > 0
	if !isWanted && !mayJoin {
		return
	}
	all := append([]chain.Testimony{{Heads: slices.Clip(q.direct)}}, q.parts.held...)
	if isWanted && in.env.DueOrWake(q.began.Add(timing.ReadIndexEvery)) {
		for ; q.parts.shared < min(len(all), wire.MaxTestimonyParts); q.parts.shared++ {
			in.share(q, all[q.parts.shared])
		}
	}
	if mayJoin && in.env.DueOrWake(q.began.Add(2*timing.ReadIndexEvery)) {
		q.parts.isJoined = in.join(q, all)
	}
}

// share leaves a quorum's heads to [Requester.passOnAll].
func (in *Requester) share(q *readIndexRequest, part chain.Testimony) {
	if len(part.Heads) == 0 || in.env.Charter.AreQuorum(part.Heads) {
		return
	}
	for _, covered := range q.covers {
		if covered.takesParts {
			in.answer(covered, part.Path, part.Heads)
		}
	}
}

// join answers the clients if the tip has reached a quorum's heads among some parts, and reports whether it has.
func (in *Requester) join(q *readIndexRequest, all []chain.Testimony) bool {
	heard := slices.Clone(q.parts.signers)
	for _, h := range q.direct {
		heard.Add(h.Signer)
	}
	if !in.env.Charter.IsQuorum(in.env.Charter.Power(heard)) { // as at every step of an outage
		return false
	}
	var signers chain.Set
	var reached []chain.Testimony
	for _, part := range all {
		if part.Heads = newHeads(&signers, in.reachedOf(part.Heads)); len(part.Heads) > 0 {
			reached = append(reached, part)
		}
	}
	isQuorum := in.env.Charter.IsQuorum(in.env.Charter.Power(signers))
	if isQuorum {
		in.answerClients(q, chain.Testimony{Path: reached[0].Path, Heads: reached[0].Heads, More: reached[1:]})
	}
	return isQuorum
}

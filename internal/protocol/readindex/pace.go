package readindex

import (
	"maps"
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/limit"
	"github.com/barge-chain/barge/internal/protocol/timing"
)

// burst is how many read-index requests a node may begin in a row after a rest. A command that has just started needs up to three.
const burst = 5

// spacing is the least mean time between a node's read-index requests. A peer's budget shrinks with the number of validators that
// may lie, and this grows with it. So on a network of any size, requests take the part of that budget that one a second takes among 120.
func spacing(charter *chain.Charter) time.Duration { return costOf((len(charter.Validators) - 1) / 3) }

func costOf(peers int) time.Duration {
	return min(time.Duration(max(1, peers))*timing.ReadIndexPerPeer, timing.ReadIndexEvery)
}

// pace says when a node may begin its next read-index request. That is [timing.ReadIndexEvery] after the last. It is earlier only
// if the last has ended and the bucket allows it, so a network in trouble gets no more requests than one a second from each node.
type pace struct {
	dueAt  time.Time
	bucket limit.Bucket
	owing  map[chain.PublicKey]time.Time // when a follower asked each source that has not answered since
}

func (p *pace) nextAt(charter *chain.Charter, hasLastEnded bool) time.Time {
	if early := p.bucket.ReadyAt(spacing(charter), burst*spacing(charter)); hasLastEnded && early.Before(p.dueAt) {
		return early
	}
	return p.dueAt
}

// charge counts a request that is also for some peers. It costs more the more they are, and each waits
// for its answer before it asks again. So all of a gateway's followers together ask as often as one may, or once a second each.
func (p *pace) charge(now time.Time, charter *chain.Charter, peers int) {
	p.dueAt = now.Add(timing.ReadIndexEvery)
	p.bucket.Charge(now, max(spacing(charter), costOf(peers)))
}

// choose returns those of a follower's sources that it asks now: each one that has answered, or was last asked [timing.ReadIndexEvery] ago.
// So a quick gateway cannot make the follower flood a busy one.
func (p *pace) choose(now time.Time, sources []chain.PublicKey) []chain.PublicKey {
	maps.DeleteFunc(p.owing, func(_ chain.PublicKey, asked time.Time) bool { return now.Sub(asked) >= timing.ReadIndexEvery })
	sources = slices.DeleteFunc(sources, func(key chain.PublicKey) bool { _, owes := p.owing[key]; return owes })
	for _, key := range sources {
		p.owing[key] = now
	}
	return sources
}

package consensus

import "github.com/barge-chain/barge/chain"

// Next applies the first rule whose condition holds and returns its action, or
// nil when none does. After the decision none ever does.
func (m *Machine) Next(w World) Action {
	m.observe()
	switch {
	case m.decision != nil:
		return nil
	case !m.current.entered:
		m.current.entered = true
		return Enter{m.round}
	case !m.voting:
		return nil
	}
	for _, rule := range inOrder {
		if action := rule(rules{m, w}); action != nil {
			return action
		}
	}
	return nil
}

// rules decide what a voting Machine signs or waits for next. Each returns nil unless its condition holds.
type rules struct {
	m *Machine
	w World
}

var inOrder = [...]func(rules) Action{
	rules.open,
	rules.prevoteProposal,
	rules.voteForPolka,
	rules.voteNil,
	rules.startTimers,
}

// observe draws the conclusions that need no signature of ours.
func (m *Machine) observe() {
	for m.decision == nil && m.roundIsOver() {
		m.enter(max(m.round+1, m.votes.honestRound))
	}
	for m.votes.nilQuorum(chain.Position{Height: m.height, Round: m.nilRounds, Step: chain.Prevote}) {
		m.nilRounds++
	}
	if m.current.polka.IsZero() {
		m.current.polka = m.polkaOfRound()
	}
}

// roundIsOver is lines 55 (an honest validator is in a later round) and 65 (the
// wait for precommits ran out). There is no need to wait once no block can get a quorum.
// No honest validator ever votes in a round before a quorum has finished the one before, which is how one that starts learns where it may have signed.
func (m *Machine) roundIsOver() bool {
	return m.votes.honestRound > m.round || m.current.expired[Precommits] ||
		m.votes.failed(m.at(chain.Precommit)) && m.votes.quorumReached(chain.Precommit, nobody)
}

// Skip is the one way to leave a round that is not over. It leaves out the usual rounds so many times, up to a skip round.
func (m *Machine) Skip(spans int) { m.SkipTo(spans*UsualRounds(m.charter) - 1) }

// SkipTo is Skip to any round in which every honest validator only passes.
func (m *Machine) SkipTo(round int) {
	if m.round < round && m.decision == nil {
		m.enter(round)
	}
}

// polkaOfRound returns the current round's polka, if there is one and its header is known.
func (m *Machine) polkaOfRound() chain.Polka {
	if digest, ok := m.votes.winner(m.at(chain.Prevote)); ok {
		if certified, err := m.charter.Assemble(m.Header(digest), m.votes.quorum(m.at(chain.Prevote))); err == nil {
			polka, _ := certified.Polka()
			return polka
		}
	}
	polka, _ := m.Known(m.round)
	return polka
}

// open tells the others that we are in this round. In round 0 only the proposer does so at once.
func (r rules) open() Action {
	m, w := r.m, r.w
	if m.current.signed != 0 || m.round == 0 && w.Proposer(0) != m.self && !m.current.expired[Overdue] {
		return nil
	}
	return r.sign(chain.Open, chain.Hash{})
}

// prevoteProposal is lines 22 to 33. A fresh proposal has no polka round, so
// one condition covers both: a lock yields only to a polka at least as recent.
func (r rules) prevoteProposal() Action {
	m, w := r.m, r.w
	p := m.current.proposal
	switch {
	case m.current.signed >= chain.Prevote || p.IsZero() || m.current.verdict == Early:
		return nil
	case m.current.verdict == Invalid:
		return r.sign(chain.Prevote, chain.Hash{})
	case m.lock.Round > p.Polka().Round() && m.lock.Digest != p.Hash():
		if m.lock.IsBare() {
			return nil // The lock may yet be released, and our nil could fail the round.
		}
		return r.sign(chain.Prevote, chain.Hash{})
	case w.Holds(p.Header()):
		return r.sign(chain.Prevote, p.Hash())
	}
	return nil
}

// voteForPolka is lines 36 to 41: lock a held block that has a polka in this
// round. We prevote for it first if we have not prevoted, because the polka may
// include Byzantine nodes' votes, and the others then need ours to see one too.
func (r rules) voteForPolka() Action {
	m, w := r.m, r.w
	polka := m.current.polka
	switch {
	case m.current.signed >= chain.Precommit || polka.IsZero() || !w.Holds(polka.Header()):
		return nil
	case m.current.signed < chain.Prevote:
		return r.sign(chain.Prevote, polka.Hash())
	}
	m.current.signed, m.lock = chain.Precommit, LockOn(polka)
	return Precommit{polka}
}

// voteNil is lines 44, 57 and 61: no proposal came in time, no polka did, or none can.
// A bare lock holds the nil back, but not in its own round, which must end before it can be released.
// If a quorum has come this far and we have no proposal, both nils go at once. If the others make a polka without us, they are a quorum without us too.
func (r rules) voteNil() Action {
	m := r.m
	failed := m.votes.failed(m.at(chain.Prevote))
	switch {
	case m.current.signed < chain.Prevote && (failed || m.current.expired[Proposal] && (!m.lock.IsBare() || m.lock.Round == m.round)):
		m.current.givenUp = failed || m.current.proposal.IsZero() && (m.round > 0 || m.current.waiting[Proposal])
		return r.sign(chain.Prevote, chain.Hash{})
	case m.current.signed == chain.Prevote && (failed || m.current.expired[Prevotes] || m.current.givenUp):
		return r.sign(chain.Precommit, chain.Hash{})
	}
	return nil
}

// startTimers is lines 21, 34 and 47. The paper counts the votes of one step. We
// also count validators seen past it, because one that restarted keeps only its
// latest round and could never supply the older vote.
func (r rules) startTimers() Action {
	m := r.m
	for t := range Timers {
		if !m.current.waiting[t] && r.shouldStart(t) {
			m.current.waiting[t] = true
			return Wait{t}
		}
	}
	return nil
}

func (r rules) shouldStart(t Timer) bool {
	m, w := r.m, r.w
	switch t {
	case Overdue:
		return m.current.signed == 0
	case Reports:
		return m.needsReports(w) && m.votes.quorumReached(chain.Open, nobody)
	case Proposal:
		// If the quorum cannot do without the proposer, no later round could end before it
		// acts either, so we wait for its seal or its vote instead of failing this round.
		proposer := w.Proposer(m.round)
		if proposer == m.self || m.votes.hasReached(proposer, m.at(chain.Seal)) {
			proposer = nobody
		}
		return m.current.signed < chain.Prevote && m.votes.quorumReached(chain.Open, proposer)
	case Prevotes:
		return m.current.signed == chain.Prevote && m.votes.quorumReached(chain.Prevote, nobody)
	}
	return m.votes.quorumReached(chain.Precommit, nobody)
}

func (r rules) sign(step chain.Step, digest chain.Hash) Action {
	r.m.current.signed = step
	return Sign{r.m.at(step), digest, r.unlockingPolka(digest)}
}

// needsReports holds for the proposer of a later round, and for a validator
// with a bare lock from an earlier one. Both must learn of the others' locks.
func (m *Machine) needsReports(w World) bool {
	return m.round > 0 && w.Proposer(m.round) == m.self || m.lock.IsBare() && m.lock.Round < m.round
}

// HasAllReports reports whether every honest validator that is in time has left
// the earlier rounds, so that it can lock in none of them any more.
func (m *Machine) HasAllReports() bool { return m.current.expired[Reports] }

// Turn is lines 14 to 19. It reports whether we are the proposer and may now
// seal, and returns the polka of the block to propose again, or zero for a fresh one.
//
// That is the latest polka whose blobs we hold, not merely the latest: a Byzantine node
// can report one whose blobs nobody has kept. An honest validator keeps those of its lock.
// There is nothing to wait for while every round has had a quorum of nil prevotes,
// since then nobody can have locked. Nor is there with a polka of the last round, since no lock is later.
func (m *Machine) Turn(w World) (again chain.Polka, ok bool) {
	if !m.voting || w.Proposer(m.round) != m.self || m.current.signed == 0 || m.current.signed >= chain.Seal {
		return chain.Polka{}, false
	}
	again, _ = m.find(func(p chain.Polka) bool { return p.Round() < m.round && w.Holds(p.Header()) })
	if m.nilRounds < m.round && again.Round() < m.round-1 && !m.HasAllReports() {
		return chain.Polka{}, false
	}
	return again, true
}

// Needs returns the polkas whose blobs matter. Those to keep are this round's and,
// while we need reports, the best that is held. Those to fetch are better than that one.
func (m *Machine) Needs(w World) (keep, fetch []chain.Polka) {
	if !m.current.polka.IsZero() {
		keep = append(keep, m.current.polka)
	}
	if !m.voting || !m.needsReports(w) {
		return keep, nil
	}
	for _, p := range m.reports.Distinct() {
		switch {
		case p.Round() <= m.lock.Polka.Round():
		case !w.Holds(p.Header()):
			fetch = append(fetch, p)
		case !m.lock.IsBare() || p.Hash() == m.lock.Digest:
			return append(keep, p), fetch
		}
	}
	return keep, fetch
}

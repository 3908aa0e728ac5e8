package consensus

import "github.com/barge-chain/barge/chain"

// Next applies the first rule whose condition holds and returns its action, or
// nil when none does. After the decision none ever does.
func (m *Machine) Next() Action {
	for m.roundIsOver() {
		m.enter(max(m.round+1, m.votes.honestRound()))
	}
	switch {
	case m.decision != nil:
		return nil
	case !m.now.entered:
		m.now.entered = true
		return Enter{m.round}
	case !m.voting:
		return nil
	}
	for _, rule := range rules {
		if action := rule(m); action != nil {
			return action
		}
	}
	return nil
}

var rules = [...]func(*Machine) Action{
	(*Machine).prevoteProposal,
	(*Machine).prevoteNil,
	(*Machine).precommitPolka,
	(*Machine).precommitNil,
	(*Machine).waitForStragglers,
}

// roundIsOver is lines 55 (an honest validator is in a later round) and 65
// (the wait for precommits ran out). Quorums for nil in both steps need no wait:
// nobody can have locked. After split prevotes somebody may have, and the wait
// is the next proposer's time to hear of it.
func (m *Machine) roundIsOver() bool {
	failed := m.votes.nilQuorum(m.at(chain.Prevote)) && m.votes.nilQuorum(m.at(chain.Precommit))
	return m.decision == nil && (m.votes.honestRound() > m.round || m.now.expired[chain.Precommit] || failed)
}

// prevoteProposal is lines 22 to 33. A fresh proposal has no polka round, so
// one condition covers both: a lock yields only to a polka at least as recent.
func (m *Machine) prevoteProposal() Action {
	p := m.now.proposal
	if m.now.cast != 0 || p == nil {
		return nil
	}
	polkaRound := p.PolkaRound
	if m.polka != nil && m.polka.Digest == p.Digest {
		polkaRound = max(polkaRound, m.polka.Round) // Whoever passed the seal on may have swapped its polka.
	}
	if p.Acceptable && (m.lock.Round <= polkaRound || m.lock.Digest == p.Digest) {
		return m.cast(chain.Prevote, p.Digest)
	}
	return m.cast(chain.Prevote, chain.Hash{})
}

// prevoteNil is line 57: no proposal came in time.
func (m *Machine) prevoteNil() Action {
	if m.now.cast != 0 || !m.now.expired[chain.Seal] {
		return nil
	}
	return m.cast(chain.Prevote, chain.Hash{})
}

// precommitPolka is lines 36 to 41: lock a held block that has a polka in this
// round. Our own prevote adds nothing to a polka, so it is not required.
// Once a third has precommitted nil, a lock could decide nothing, and might come
// too late for the next proposer to hear of it.
func (m *Machine) precommitPolka() Action {
	if m.now.cast == chain.Precommit || m.valid == nil || m.valid.Round != m.round {
		return nil
	}
	if m.votes.nilThird(m.at(chain.Precommit)) {
		return m.cast(chain.Precommit, chain.Hash{})
	}
	m.lock = Lock{m.round, m.valid.Digest}
	return m.cast(chain.Precommit, m.valid.Digest)
}

// precommitNil is lines 44 and 61: the prevotes were for nil, or stayed split.
func (m *Machine) precommitNil() Action {
	if m.now.cast == chain.Precommit || !m.now.expired[chain.Prevote] && !m.votes.nilQuorum(m.at(chain.Prevote)) {
		return nil
	}
	return m.cast(chain.Precommit, chain.Hash{})
}

// waitForStragglers is lines 34 and 47. The paper counts the votes of this
// step. We also count validators seen past it, because one that restarted
// keeps only its latest round and could never supply the older vote.
func (m *Machine) waitForStragglers() Action {
	for _, step := range [...]chain.Step{chain.Prevote, chain.Precommit} {
		relevant := step == chain.Precommit || m.now.cast == chain.Prevote
		if relevant && !m.now.waiting[step] && m.votes.quorumReached(m.at(step)) {
			m.now.waiting[step] = true
			return Wait{step}
		}
	}
	return nil
}

func (m *Machine) cast(step chain.Step, digest chain.Hash) Action {
	m.now.cast = step
	return Cast{m.at(step), digest}
}

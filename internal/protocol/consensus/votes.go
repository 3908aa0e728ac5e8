package consensus

import (
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Votes says which statements a [Machine] holds, and so which are worth verifying or sending.
type Votes struct {
	tally  *tally
	height uint64
}

// Votes returns a view of what m has counted.
func (m *Machine) Votes() Votes { return Votes{m.votes, m.height} }

// Wants reports whether a statement would tell the Machine anything, so that
// repeats cost no signature check.
func (v Votes) Wants(s chain.Statement) bool { return s.Height == v.height && v.tally.wants(s) }

// WouldHeed reports whether some votes for blocks, if they are genuine, could bring about a step: they
// are of another round, or may complete a quorum. Until then there is no hurry to verify and add them.
func (v Votes) WouldHeed(votes []chain.Statement) bool {
	return slices.ContainsFunc(votes, func(s chain.Statement) bool {
		return s.Height == v.height && (s.Round != v.tally.round || v.tally.wouldWin(s, votes))
	}) || v.tally.wouldReachQuorum(v.height, votes)
}

// Voters returns whose vote is held for a step of the current round.
func (v Votes) Voters(step chain.Step) chain.Set { return v.tally.voters(v.at(step)) }

// Present returns who is known to be in the current round or beyond it.
func (v Votes) Present() chain.Set { return v.tally.reached(v.at(chain.Open)) }

// Missing returns the statements that would help a peer that holds the given
// ones of a round: the rest of that round's, and the signs that others have left it.
func (v Votes) Missing(round int, present, prevotes, precommits chain.Set) []chain.Statement {
	missing := v.tally.except(chain.Position{Height: v.height, Round: round, Step: chain.Prevote}, prevotes)
	missing = append(missing, v.tally.except(chain.Position{Height: v.height, Round: round, Step: chain.Precommit}, precommits)...)
	for _, latest := range v.tally.latest {
		s := latest.Statement()
		news := s.Step == chain.Pass && !precommits.Has(s.Signer) || s.Step != 0 && !s.Step.IsVote() && !present.Has(s.Signer)
		if round <= v.tally.round && (s.Round > round || s.Round == round && news) {
			missing = append(missing, s)
		}
	}
	return missing[:min(len(missing), 2*chain.MaxValidators)]
}

func (v Votes) at(step chain.Step) chain.Position {
	return chain.Position{Height: v.height, Round: v.tally.round, Step: step}
}

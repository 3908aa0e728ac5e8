package validator

import (
	"slices"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/peers"
)

// spares are the prevotes that have come after their polka, which a third do. All that such a vote can tell is how far its signer has
// come, and the signer's precommit soon tells more. So it is verified only if that stays away. The oldest is first, and no signer has two.
type spares []spare

type spare struct {
	from *peers.Peer
	vote chain.Statement
	came time.Time
}

// isSpare reports whether a vote is its signer's first prevote, and like those of the polka on which a machine has locked in its current round.
func isSpare(m *consensus.Machine, vote chain.Statement) bool {
	lock := m.Lock()
	return vote.Step == chain.Prevote && vote.Height == m.Height() && vote.Round == m.Round() && vote.Round == lock.Polka.Round() && vote.Digest == lock.Digest &&
		!m.Votes().Voters(chain.Prevote).Has(vote.Signer)
}

// supersedes reports whether a statement is the precommit that follows from a spare prevote.
func supersedes(s, prevote chain.Statement) bool {
	return s.Step == chain.Precommit && s.Height == prevote.Height && s.Round == prevote.Round && s.Digest == prevote.Digest
}

// add reports whether the signer had none yet.
func (s *spares) add(next spare) bool {
	if s.indexOf(next.vote.Signer) >= 0 {
		return false
	}
	*s = append(*s, next)
	return true
}

func (s *spares) remove(signer int) (removed spare, found bool) {
	i := s.indexOf(signer)
	if i >= 0 {
		removed = (*s)[i]
		*s = slices.Delete(*s, i, i+1)
	}
	return removed, i >= 0
}

func (s spares) indexOf(signer int) int {
	return slices.IndexFunc(s, func(other spare) bool { return other.vote.Signer == signer })
}

func (s spares) endWith(vote chain.Statement) bool { return len(s) > 0 && s[len(s)-1].vote == vote }

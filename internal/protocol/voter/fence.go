package voter

import (
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// fence is the rounds in which a validator may have signed before it started. No disk can show that it is not an
// old one, and what was signed may have reached nobody who answers. So it passes in those rounds, whatever its record says.
// journal/fence.md has the argument.
type fence struct {
	told   chain.Set // who has answered since the start; the validator itself has
	claims []claim   // from the first answer of each
	// askedBefore is those who say that they may have answered an earlier run of ours.
	askedBefore chain.Set
	// forgetful is those whose latest answer says that they have lost their records, so that their claims may fall short.
	forgetful   []int
	lossNotices lossNotices

	placed bool
	// opening is the first height that was not known to be committed when voting began, until it is behind us.
	opening uint64
	// adopted is how far its own recovered statements reach. The answers cannot say, since their senders may have lost their records too.
	adopted []wire.Reach
}

// claim is how far one validator says that it has helped the rounds on.
type claim struct {
	from int
	wire.Reach
	andBelow bool // all the heights below are over
}

// reachOf returns the latest rounds that a validator's signatures may have helped to begin. A round begins only
// after a quorum has finished the one before, and a height after a quorum has precommitted a block.
// The first names the lowest height that the record still speaks of, even if nothing was signed there.
func reachOf(record *signer.Signer) (reach []wire.Reach) {
	for height := max(record.Height(), 2) - 1; height <= record.Height(); height++ {
		reach = append(reach, wire.Reach{Height: height, Round: roundReached(record.Last(height))})
		if record.Lock(height) != nil {
			reach = append(reach, wire.Reach{Height: height + 1})
		}
	}
	return reach
}

// roundReached returns the first round that a validator has not finished, given its last signature at a height.
func roundReached(last chain.Position) int {
	if last.Step >= chain.Precommit {
		return min(last.Round+1, chain.MaxRound)
	}
	return last.Round
}

func (f *fence) hear(from int, answer *wire.RecoveryResponse) {
	if f.forgetful = slices.DeleteFunc(f.forgetful, func(v int) bool { return v == from }); answer.Forgetful {
		f.forgetful = append(f.forgetful, from)
	}
	if f.told.Has(from) {
		return
	}
	f.told.Add(from)
	for i, r := range answer.Reach {
		// Its sender may have helped any round on below the first height. Its commit need not say so, since its store may be new.
		f.claims = append(f.claims, claim{from, r, i == 0})
	}
	if answer.Tip != nil {
		f.claims = append(f.claims, claim{from, wire.Reach{Height: answer.Tip.Header.Height + 1}, true})
	}
}

// adopt fences off the rounds that a recovered record reaches, and round 0 of the last height that it was recovered for.
func (f *fence) adopt(record *signer.Signer, through uint64) {
	f.adopted = append(reachOf(record), wire.Reach{Height: through})
}

// mayHaveSigned reports whether an earlier run may have signed anything, given the highest commit that is known.
// Only a validator that starts with the launch, or before its charter, has nothing to fear.
func mayHaveSigned(s *seat, highest uint64) bool {
	return !s.fresh && (s.Launched || highest > 0 || s.signer.Height() > 0)
}

// noteAskedBefore takes a validator's word that this start may not be the launch, whatever our clock shows. An earlier run needed a quorum
// of answers to sign anything. So the word holds unless another quorum denies it, and a Byzantine node's counts for no more than its silence.
func (f *fence) noteAskedBefore(s *seat, from int) {
	f.askedBefore.Add(from)
	s.Launched = s.Launched || s.charter.IncludesHonest(s.charter.Power(f.askedBefore))
}

// isLaunchInDoubt reports whether somebody says that an earlier run has asked, and no quorum has denied it.
func (f *fence) isLaunchInDoubt(s *seat) bool {
	deniers := slices.Clone(f.told)
	for validator := range f.askedBefore.All() {
		deniers.Remove(validator)
	}
	return f.askedBefore != nil && !s.charter.IsQuorum(s.charter.Power(deniers))
}

// place is called whenever voting begins, with the highest commit that is known.
func (f *fence) place(s *seat, highest uint64) {
	s.Launched = s.Launched || !f.placed && f.isLaunchInDoubt(s)
	if !f.placed && mayHaveSigned(s, highest) {
		f.opening = highest + 1
	}
	if through := s.signer.Loss().Recovered; f.adopted == nil && through > highest { // The recovery was before this start.
		f.adopt(s.signer, through)
	}
	f.placed = true
}

// mustPass reports whether the round that has just begun is fenced off, and has steps left that we would sign.
func (f *fence) mustPass(s *seat) bool {
	if !s.current.Voting() {
		return false
	}
	height, round := s.current.Height(), s.current.Round()
	opens := height < f.opening || height == f.opening && round == 0
	opens = opens || height == 1 && round == 0 && f.askedBefore != nil // The quorum that denies it may have lost disks too.
	opens = opens || slices.ContainsFunc(f.adopted, func(r wire.Reach) bool { return r.Height == height && r.Round >= round })
	if height >= f.opening {
		f.opening = 0
	}
	opens = opens || consensus.IsSkipRound(s.charter, round) || s.Carried.isAheadOf(s.current)
	return (opens || f.mayHaveBegun(s)) && s.signer.Allows(chain.Position{Height: height, Round: round, Step: chain.Precommit})
}

// mayHaveBegun reports whether the current round may have begun before we started: no quorum has told us that it
// had no part in that. Any quorum will do, so a Byzantine node that claims too much is no worse than one that is silent.
func (f *fence) mayHaveBegun(s *seat) bool {
	height, round := s.current.Height(), s.current.Round()
	var claimers chain.Set
	for _, c := range f.claims {
		if c.Height == height && c.Round >= round || c.andBelow && c.Height > height {
			claimers.Add(c.from)
		}
	}
	for validator := range f.lossNotices.trailing(s).All() {
		if f.told.Has(validator) {
			claimers.Add(validator)
		}
	}
	claimed := claimers != nil && !s.fresh && (height > 1 || round > 0) && !s.charter.IsQuorum(s.charter.Power(f.told)-s.charter.Power(claimers))
	return claimed || f.isForgottenByAll(s, claimers)
}

// isForgottenByAll reports whether a quorum may have come to the current round, and left nobody who can tell us. That takes
// a third of the power that has lost its records with us. It is ruled out once another third has kept them and does not claim the round.
// Until then we take every round that a height can be expected to reach for used. This covers those whose [lossNotices] we lack, as when they are still catching up.
func (f *fence) isForgottenByAll(s *seat, claimers chain.Set) bool {
	if s.signer.Loss().Recovered < s.current.Height() || s.current.Round() >= consensus.UsualRounds(s.charter) {
		return false
	}
	var lost chain.Set
	lost.Add(s.signer.Self())
	for _, validator := range f.forgetful {
		lost.Add(validator)
	}
	claimers.Join(lost)
	return s.charter.IncludesHonest(s.charter.Power(lost)) && !s.charter.IncludesHonest(s.charter.Power(f.told)-s.charter.Power(claimers))
}

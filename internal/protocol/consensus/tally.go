package consensus

import (
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// The rounds whose votes are counted in full. Of any other round only each
// validator's latest statement is kept, so no flood of votes can take more memory.
const (
	roundsBehind = 4
	roundsAhead  = 1
)

// tally counts the votes of one height, and notes how far each validator has come.
type tally struct {
	charter *chain.Charter
	round   int
	ballots map[chain.Position]*ballot
	latest  []chain.Verified // by signer
	// reachedBy is, by step, the power of those whose latest statement is at that step of the current round or past it.
	reachedBy [chain.Precommit + 1]uint64
	// passed is the power of those whose latest statement is a pass in the current round or a later one.
	passed uint64
	// honestRound is the latest round that an honest validator has surely entered.
	honestRound int
}

// ballot is the votes of one step of one round.
type ballot struct {
	votes  []chain.Verified // by signer
	voters chain.Set
	caught chain.Set // signers already seen to equivocate here

	power map[chain.Hash]uint64
	cast  uint64     // the power of all voters
	best  chain.Hash // the block with the most power, or zero if all votes are nil
}

func newTally(charter *chain.Charter) *tally {
	return &tally{charter: charter, ballots: map[chain.Position]*ballot{}, latest: make([]chain.Verified, len(charter.Validators))}
}

func (t *tally) counts(at chain.Position) bool {
	return at.Step.IsVote() && at.Round >= t.round-roundsBehind && at.Round <= t.round+roundsAhead
}

func (t *tally) moveTo(round int) {
	t.round = round
	clear(t.reachedBy[:])
	t.passed = 0
	maps.DeleteFunc(t.ballots, func(at chain.Position, _ *ballot) bool { return !t.counts(at) })
	for _, v := range t.latest {
		t.noteReached(chain.Statement{}, v.Statement())
		t.add(v)
	}
}

func (t *tally) wants(s chain.Statement) bool {
	if !t.counts(s.Position) {
		return s.Compare(t.latest[s.Signer].Statement().Position) > 0
	}
	b := t.ballots[s.Position]
	return b == nil || !b.voters.Has(s.Signer) || b.votes[s.Signer].Statement().Conflicts(s) && !b.caught.Has(s.Signer)
}

func (t *tally) add(v chain.Verified) (conflict *chain.Statement) {
	t.advance(v)
	vote := v.Statement()
	if !t.counts(vote.Position) {
		return nil
	}
	b := t.ballots[vote.Position]
	if b == nil {
		b = &ballot{votes: make([]chain.Verified, len(t.latest)), power: map[chain.Hash]uint64{}}
		t.ballots[vote.Position] = b
	}
	if b.voters.Has(vote.Signer) {
		if first := b.votes[vote.Signer].Statement(); first.Conflicts(vote) {
			b.caught.Add(vote.Signer)
			return &first
		}
		return nil
	}
	power := t.charter.Validators[vote.Signer].Power
	b.votes[vote.Signer] = v
	b.voters.Add(vote.Signer)
	b.power[vote.Digest] += power
	b.cast += power
	if !vote.Digest.IsZero() && b.power[vote.Digest] > b.bestPower() {
		b.best = vote.Digest
	}
	return nil
}

func (b *ballot) bestPower() uint64 {
	if b.best.IsZero() {
		return 0
	}
	return b.power[b.best]
}

// advance notes how far a validator has come.
func (t *tally) advance(v chain.Verified) {
	s := v.Statement()
	if s.Compare(t.latest[s.Signer].Statement().Position) <= 0 {
		return
	}
	t.noteReached(t.latest[s.Signer].Statement(), s)
	t.latest[s.Signer] = v
	if s.Round > t.honestRound {
		t.honestRound = t.findHonestRound()
	}
}

// findHonestRound returns the latest round that a third of the power has reached.
// One who is in a skip round counts for no earlier round of another kind, which no quorum may have come to.
func (t *tally) findHonestRound() int {
	var ahead []chain.Statement
	for _, v := range t.latest {
		if s := v.Statement(); s.Round > t.honestRound {
			ahead = append(ahead, s)
		}
	}
	slices.SortFunc(ahead, func(a, b chain.Statement) int { return b.Round - a.Round })
	var all, walking uint64
	for _, s := range ahead {
		skips := IsSkipRound(t.charter, s.Round)
		if all += t.charter.Validators[s.Signer].Power; !skips {
			walking += t.charter.Validators[s.Signer].Power
		}
		if t.charter.IncludesHonest(walking) || skips && t.charter.IncludesHonest(all) {
			return s.Round
		}
	}
	return t.honestRound
}

// hasReached reports whether a validator has signed at a position or past it.
func (t *tally) hasReached(validator int, at chain.Position) bool {
	return isAtOrPast(t.latest[validator].Statement(), at)
}

func isAtOrPast(s chain.Statement, at chain.Position) bool {
	return s.Round > at.Round || s.Round == at.Round && s.Step >= at.Step
}

func (t *tally) reached(at chain.Position) (validators chain.Set) {
	for validator := range t.latest {
		if t.hasReached(validator, at) {
			validators.Add(validator)
		}
	}
	return validators
}

// nobody is the index of no validator.
const nobody = -1

// noteReached adds a validator's power to the steps of the current round that it has passed from one statement to the next.
func (t *tally) noteReached(from, to chain.Statement) {
	for step := chain.Open; step <= chain.Precommit; step++ {
		if at := (chain.Position{Round: t.round, Step: step}); isAtOrPast(to, at) && !isAtOrPast(from, at) {
			t.reachedBy[step] += t.charter.Validators[to.Signer].Power
		}
	}
	if from.Step == chain.Pass && from.Round >= t.round {
		t.passed -= t.charter.Validators[to.Signer].Power
	}
	if to.Step == chain.Pass && to.Round >= t.round {
		t.passed += t.charter.Validators[to.Signer].Power
	}
}

// quorumReached reports whether a quorum has signed at a step of the current round or past it, not counting one validator.
func (t *tally) quorumReached(step chain.Step, except int) bool {
	power := t.reachedBy[step]
	if except != nobody && t.hasReached(except, chain.Position{Round: t.round, Step: step}) {
		power -= t.charter.Validators[except].Power
	}
	return t.charter.IsQuorum(power)
}

// wouldReachQuorum reports whether the further votes of a height may take a quorum to a step that none has reached.
func (t *tally) wouldReachQuorum(height uint64, further []chain.Statement) bool {
	for step := chain.Open; step <= chain.Precommit; step++ {
		power := t.reachedBy[step]
		if t.charter.IsQuorum(power) {
			continue
		}
		for i := range further {
			if s := &further[i]; s.Height == height && s.Step >= step {
				power += t.charter.Validators[s.Signer].Power
			}
		}
		if t.charter.IsQuorum(power) {
			return true
		}
	}
	return false
}

// winner returns the block that has a quorum at a position, if one has.
func (t *tally) winner(at chain.Position) (chain.Hash, bool) {
	if b := t.ballots[at]; b != nil && t.charter.IsQuorum(b.bestPower()) {
		return b.best, true
	}
	return chain.Hash{}, false
}

// wouldWin reports whether a vote's block would become the winner at its position, with those of some further votes that are alike.
func (t *tally) wouldWin(vote chain.Statement, further []chain.Statement) bool {
	var power uint64
	if b := t.ballots[vote.Position]; b != nil {
		if power = b.power[vote.Digest]; t.charter.IsQuorum(power) {
			return false
		}
	}
	for i := range further {
		if s := &further[i]; s.Position == vote.Position && s.Digest == vote.Digest {
			power += t.charter.Validators[s.Signer].Power
		}
	}
	return t.charter.IsQuorum(power)
}

// quorum returns the votes for the winner, in the order of their signers, or nil.
func (t *tally) quorum(at chain.Position) (votes []chain.Verified) {
	if digest, ok := t.winner(at); ok {
		for _, v := range t.ballots[at].votes {
			if v.Statement().Digest == digest {
				votes = append(votes, v)
			}
		}
	}
	return votes
}

// failed reports whether no block could get a quorum at a position, even with
// all the votes that are still to come. That takes a third of the power, so Byzantine nodes cannot do it alone.
func (t *tally) failed(at chain.Position) bool {
	b := t.ballots[at]
	return b != nil && t.charter.IncludesHonest(b.cast-b.bestPower()) || t.isPassed()
}

// UsualRounds is how many rounds a height is taken never to need: a turn for every validator, and many minutes of timeouts more.
// Validators that have lost their records together pass in all of them.
func UsualRounds(charter *chain.Charter) int { return len(charter.Validators) + SpareRounds }

// SpareRounds is how many more usual rounds there are than validators.
const SpareRounds = 64

// IsSkipRound reports whether a round is the last of the usual ones, or of a multiple of them.
// Everybody passes in such a round, so it alone may be entered before a quorum has finished the one before.
func IsSkipRound(charter *chain.Charter, round int) bool { return (round+1)%UsualRounds(charter) == 0 }

// SinceSkip returns how many rounds lie between a round and the last skip round, or the height's start. Only those can have failed.
func SinceSkip(charter *chain.Charter, round int) int { return round % UsualRounds(charter) }

// freshRounds is how many rounds after a skip round wait as if that had been round 0.
const freshRounds = 16

// Grade returns the number by which a round's waits grow. A skip is no sign of a slow network, so the first rounds after
// a skip round count from it. The rest keep their own number, so that some round is long enough for any network.
func Grade(charter *chain.Charter, round int) int {
	if since := SinceSkip(charter, round); since < min(round, freshRounds) {
		return since + 1
	}
	return round
}

// isPassed reports whether a third of the power has passed in the current round, or in a later one.
// Beyond the usual rounds it counts only in a skip round and the first after it, so that passes cannot drive the rounds on at the network's speed for ever.
func (t *tally) isPassed() bool {
	return t.charter.IncludesHonest(t.passed) && (Grade(t.charter, t.round) < UsualRounds(t.charter) || IsSkipRound(t.charter, t.round))
}

func (t *tally) nilQuorum(at chain.Position) bool {
	b := t.ballots[at]
	return b != nil && t.charter.IsQuorum(b.power[chain.Hash{}])
}

func (t *tally) voters(at chain.Position) chain.Set {
	if b := t.ballots[at]; b != nil {
		return slices.Clone(b.voters)
	}
	return nil
}

// except returns the votes at a position of all signers outside a set.
func (t *tally) except(at chain.Position, have chain.Set) (votes []chain.Statement) {
	for signer := range t.voters(at).All() {
		if !have.Has(signer) {
			votes = append(votes, t.ballots[at].votes[signer].Statement())
		}
	}
	return votes
}

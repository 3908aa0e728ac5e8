package consensus

import (
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// The rounds whose votes are counted in full. Of any other round only each
// validator's latest vote is kept, so no flood of votes can take more memory.
const (
	roundsBehind = 4
	roundsAhead  = 1
)

// tally counts the votes of one height.
type tally struct {
	genesis *chain.Genesis
	round   int
	ballots map[chain.Position]*ballot
	latest  []chain.Statement // by signer; its Step is zero if there is none
	honest  int               // see honestRound
}

// ballot is the votes of one step of one round.
type ballot struct {
	votes       []chain.Statement // by signer
	voters      chain.Set
	caught      chain.Set // signers already seen to equivocate here
	power       map[chain.Hash]uint64
	certificate *chain.Certificate
}

func newTally(g *chain.Genesis) *tally {
	return &tally{genesis: g, ballots: map[chain.Position]*ballot{}, latest: make([]chain.Statement, len(g.Validators))}
}

func (t *tally) counts(round int) bool {
	return round >= t.round-roundsBehind && round <= t.round+roundsAhead
}

func (t *tally) moveTo(round int) {
	t.round = round
	maps.DeleteFunc(t.ballots, func(at chain.Position, _ *ballot) bool { return !t.counts(at.Round) })
	for _, vote := range t.latest {
		if vote.Step != 0 {
			t.add(vote)
		}
	}
}

func (t *tally) wants(vote chain.Statement) bool {
	if !t.counts(vote.Round) {
		return vote.Compare(t.latest[vote.Signer].Position) > 0
	}
	b := t.ballots[vote.Position]
	return b == nil || !b.voters.Has(vote.Signer) || b.votes[vote.Signer].Conflicts(vote) && !b.caught.Has(vote.Signer)
}

func (t *tally) add(vote chain.Statement) (conflict *chain.Statement) {
	t.advance(vote)
	if !t.counts(vote.Round) {
		return nil
	}
	b := t.ballots[vote.Position]
	if b == nil {
		b = &ballot{votes: make([]chain.Statement, len(t.latest)), power: map[chain.Hash]uint64{}}
		t.ballots[vote.Position] = b
	}
	if b.voters.Has(vote.Signer) {
		if first := b.votes[vote.Signer]; first.Conflicts(vote) {
			b.caught.Add(vote.Signer)
			return &first
		}
		return nil
	}
	b.votes[vote.Signer] = vote
	b.voters.Add(vote.Signer)
	b.power[vote.Digest] += t.genesis.Validators[vote.Signer].Power
	if b.certificate == nil && !vote.Digest.IsZero() && t.genesis.IsQuorum(b.power[vote.Digest]) {
		b.certificate = b.certify(vote.Position, vote.Digest)
	}
	return nil
}

func (b *ballot) certify(at chain.Position, digest chain.Hash) *chain.Certificate {
	c := &chain.Certificate{Position: at, Digest: digest}
	for signer := range b.voters.All() {
		if b.votes[signer].Digest == digest {
			c.Signers.Add(signer)
			c.Signatures = append(c.Signatures, b.votes[signer].Signature)
		}
	}
	return c
}

// reach notes how far the signers of a certificate have come.
func (t *tally) reach(c *chain.Certificate) {
	for _, vote := range c.Votes() {
		t.advance(vote)
	}
}

func (t *tally) advance(vote chain.Statement) {
	if vote.Compare(t.latest[vote.Signer].Position) <= 0 {
		return
	}
	t.latest[vote.Signer] = vote
	if vote.Round > t.honest {
		t.honest = t.findHonestRound()
	}
}

// honestRound returns the latest round that an honest validator has surely voted in.
func (t *tally) honestRound() int { return t.honest }

func (t *tally) findHonestRound() int {
	ahead := t.beyond(t.honest)
	slices.SortFunc(ahead, func(a, b chain.Statement) int { return b.Round - a.Round })
	var power uint64
	for _, vote := range ahead {
		if power += t.genesis.Validators[vote.Signer].Power; t.genesis.IncludesHonest(power) {
			return vote.Round
		}
	}
	return t.honest
}

// quorumReached reports whether a quorum has voted at a position or past it.
func (t *tally) quorumReached(at chain.Position) bool {
	var power uint64
	for signer := range t.latest {
		if vote := &t.latest[signer]; vote.Round > at.Round || vote.Round == at.Round && vote.Step >= at.Step {
			power += t.genesis.Validators[signer].Power
		}
	}
	return t.genesis.IsQuorum(power)
}

func (t *tally) nilQuorum(at chain.Position) bool {
	b := t.ballots[at]
	return b != nil && t.genesis.IsQuorum(b.power[chain.Hash{}])
}

func (t *tally) nilThird(at chain.Position) bool {
	b := t.ballots[at]
	return b != nil && t.genesis.IncludesHonest(b.power[chain.Hash{}])
}

func (t *tally) certificate(at chain.Position) *chain.Certificate {
	if b := t.ballots[at]; b != nil {
		return b.certificate
	}
	return nil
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
			votes = append(votes, t.ballots[at].votes[signer])
		}
	}
	return votes
}

// beyond returns the latest vote of each validator that has left a round.
func (t *tally) beyond(round int) (votes []chain.Statement) {
	for _, vote := range t.latest {
		if vote.Round > round {
			votes = append(votes, vote)
		}
	}
	return votes
}

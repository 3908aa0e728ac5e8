// Package consensus decides one height by the Tendermint algorithm of
// arXiv 1807.04938. It answers one question: given these votes, what next?
//
// A [Machine] has no I/O, clock or goroutine, and never sees a header or a
// blob, only digests and its caller's verdicts on them. Tell it what happened,
// then call [Machine.Next] until it has nothing more to say. The rules are in
// rules.go, beside the paper's line numbers.
package consensus

import "github.com/barge-chain/barge/chain"

// NoRound stands for the paper's -1: no lock, or no polka.
const NoRound = -1

// Action is something that the caller must do: one of the types below.
type Action interface{ isAction() }

type (
	// Enter says that a round has begun. Call [Machine.Expire] with [chain.Seal]
	// if its proposal does not come in time.
	Enter struct{ Round int }

	// Cast asks for a vote to be signed, sent, and given to [Machine.AddVote].
	// A precommit for a block is a lock, which must be made durable with it.
	Cast struct {
		At     chain.Position
		Digest chain.Hash
	}

	// Wait asks for [Machine.Expire] with this step after timing.VoteTimeout.
	Wait struct{ Step chain.Step }
)

func (Enter) isAction() {}
func (Cast) isAction()  {}
func (Wait) isAction()  {}

// Lock is the block that a validator last precommitted at this height.
type Lock struct {
	Round  int
	Digest chain.Hash
}

// Unlocked is the Lock of a validator that has precommitted no block.
var Unlocked = Lock{Round: NoRound}

// Proposal is the caller's verdict on the current round's sealed header.
type Proposal struct {
	Digest chain.Hash
	// PolkaRound is the round of the verified polka that came with it, or NoRound.
	PolkaRound int
	// Acceptable means valid, timely if fresh, and held with every blob.
	Acceptable bool
}

// Machine is one validator's view of one height. Until [Machine.Start] it only
// watches: it follows rounds and finds the decision, but casts no vote.
type Machine struct {
	height uint64
	votes  *tally
	voting bool

	lock     Lock
	polka    *chain.Certificate // the latest that is known
	valid    *chain.Certificate // the latest whose block was held
	decision *chain.Certificate

	round int
	now   roundState
}

// roundState is forgotten when the round ends.
type roundState struct {
	entered  bool
	cast     chain.Step // the last vote cast in this round, or zero
	proposal *Proposal
	waiting  [chain.Precommit + 1]bool
	expired  [chain.Precommit + 1]bool
}

// New returns a Machine that watches a height.
func New(g *chain.Genesis, height uint64) *Machine {
	return &Machine{height: height, votes: newTally(g), lock: Unlocked}
}

// Start lets the Machine vote, going on from the last thing that this
// validator signed, at any height, and from its lock at this one.
func (m *Machine) Start(last chain.Position, lock Lock) {
	m.voting, m.lock = true, lock
	round := max(m.round, lock.Round)
	if last.Height == m.height {
		round = max(round, last.Round)
	}
	m.enter(round)
	if last.Height == m.height && last.Round == round && last.Step.IsVote() {
		m.now.cast = last.Step
	}
}

// Stop returns the Machine to watching.
func (m *Machine) Stop() { m.voting = false }

// Wants reports whether a vote would tell the Machine anything, so that
// repeats cost no signature check.
func (m *Machine) Wants(vote chain.Statement) bool {
	return vote.Height == m.height && m.votes.wants(vote)
}

// AddVote counts a verified vote of this height. If its signer has already
// voted otherwise, the first vote stands and is returned as evidence.
func (m *Machine) AddVote(vote chain.Statement) (conflict *chain.Statement) {
	conflict = m.votes.add(vote)
	m.noteQuorum(m.votes.certificate(vote.Position))
	return conflict
}

// AddCertificate takes a verified quorum of this height. It counts even where
// its signers voted otherwise to us: equivocation cannot hide a polka.
func (m *Machine) AddCertificate(c *chain.Certificate) {
	m.noteQuorum(c)
	m.votes.reach(c)
}

func (m *Machine) noteQuorum(c *chain.Certificate) {
	switch {
	case c == nil:
	case c.Step == chain.Precommit:
		m.decision = c // Line 49, in any round.
	case m.polka == nil || c.Round > m.polka.Round:
		m.polka = c
	}
}

// Propose gives the verdict on the current round's proposal.
func (m *Machine) Propose(p Proposal) { m.now.proposal = &p }

// Hold says that the block of a known polka is held with every blob. The latest
// such block is the paper's validValue (lines 42 and 43).
func (m *Machine) Hold(polka *chain.Certificate) {
	if m.valid == nil || polka.Round > m.valid.Round {
		m.valid = polka
	}
}

// Expire says that the wait for a step of the current round is over.
func (m *Machine) Expire(step chain.Step) { m.now.expired[step] = true }

// Round returns the current round.
func (m *Machine) Round() int { return m.round }

// Voting reports whether the Machine has been started.
func (m *Machine) Voting() bool { return m.voting }

// Awaits returns what the current round is waiting for: the seal, prevotes or precommits.
func (m *Machine) Awaits() chain.Step { return max(chain.Seal, m.now.cast) }

// Polka returns the latest known quorum of prevotes for a block, or nil.
func (m *Machine) Polka() *chain.Certificate { return m.polka }

// Valid returns the polka of the block that this validator would propose again, or nil.
func (m *Machine) Valid() *chain.Certificate { return m.valid }

// Decision returns the quorum of precommits that ends this height, or nil.
func (m *Machine) Decision() *chain.Certificate { return m.decision }

// Voters returns whose vote is held for a step of the current round.
func (m *Machine) Voters(step chain.Step) chain.Set { return m.votes.voters(m.at(step)) }

// Missing returns the votes that would help a peer that holds the given votes
// of a round: the rest of that round's, and the signs that others have left it.
func (m *Machine) Missing(round int, prevotes, precommits chain.Set) []chain.Statement {
	votes := m.votes.except(chain.Position{Height: m.height, Round: round, Step: chain.Prevote}, prevotes)
	votes = append(votes, m.votes.except(chain.Position{Height: m.height, Round: round, Step: chain.Precommit}, precommits)...)
	if m.round > round {
		votes = append(votes, m.votes.beyond(round)...)
	}
	return votes[:min(len(votes), 2*chain.MaxValidators)]
}

func (m *Machine) at(step chain.Step) chain.Position {
	return chain.Position{Height: m.height, Round: m.round, Step: step}
}

func (m *Machine) enter(round int) {
	m.round, m.now = round, roundState{}
	m.votes.moveTo(round)
	for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
		m.noteQuorum(m.votes.certificate(m.at(step)))
	}
}

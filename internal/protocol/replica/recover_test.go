package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// recovery is a validator that lost its disk in round 0 of the first height. The
// proposer of that round is dead, so the other two need it.
type recovery struct {
	*scene
	self, dead int
	alive      []int // the proposer of round 1 first
	block      *chain.Header
	blobs      []chain.Blob
	supplied   bool // the second of those two has the blobs
	answered   int  // how many of the messages to the others have been looked at for questions
}

func newRecovery(t *testing.T) *recovery {
	order := proposers.New(wideNetwork.Charter).Order(1)
	r := &recovery{scene: newScene(t, order[3]), self: order[3], dead: order[0], alive: order[1:3]}
	r.block, r.blobs, _ = propose(wideNetwork.Anchor(), 1)
	r.Disconnected(r.g.Validators[r.dead].Key)
	return r
}

func (r *recovery) sign(signer, round int, step chain.Step, digest chain.Hash) chain.Statement {
	return r.g.SignStatement(r.g.Keys[signer], chain.Position{Height: 1, Round: round, Step: step}, digest)
}

func (r *recovery) polka(round int) *chain.Proof {
	return &chain.Proof{Header: r.block, Certificate: r.g.Certificate(r.block, round, chain.Prevote)}
}

// answerFor lets time pass, in which the two others answer each question. Only the second shows the polka.
func (r *recovery) answerFor(d time.Duration, own []chain.Statement, polka *chain.Proof) {
	for end := r.at.Add(d); r.at < end; r.wait(100 * time.Millisecond) {
		sent := r.sent[r.g.Validators[r.alive[0]].Key]
		for _, m := range sent[r.answered:] {
			if question, ok := m.(*wire.RecoveryRequest); ok {
				r.hear(r.alive[0], &wire.RecoveryResponse{Nonce: question.Nonce, Own: own})
				r.hear(r.alive[1], &wire.RecoveryResponse{Nonce: question.Nonce, Own: own, Polka: polka})
			}
		}
		r.answered = len(sent)
		if r.supplied && takeAll[*wire.WantRow](r.scene, r.alive[1]) > 0 {
			r.hear(r.alive[1], rowOf(r.blobs[0]))
		}
	}
}

// prevotesAFreshBlock recovers, has another block proposed in the first round in which the validator may vote, and reports whether that got its prevote.
// That is round 1, unless it had precommitted in round 0. It may then have voted in round 1 as well, and must not do so again.
func (r *recovery) prevotesAFreshBlock(own []chain.Statement, polka *chain.Proof) bool {
	r.answerFor(time.Second, own, polka)
	var lost chain.Set
	lost.Add(r.dead)
	r.Recover(lost, true)
	r.answerFor(3*time.Second, own, polka)

	round := 1
	if own[0].Step == chain.Precommit {
		round = 2
	}
	proposer := r.alive[round-1]
	draft := *r.g.Header(r.g.Anchor(), "demo")
	draft.Time, draft.Round, draft.Proposer = r.at, round, proposer
	for _, missed := range []int{r.dead, r.alive[0]}[:round] {
		draft.Missed.Add(missed)
	}
	fresh := r.g.Extend(r.g.Anchor(), draft)
	for _, other := range r.alive {
		r.hear(other, &wire.Votes{Votes: []chain.Statement{r.sign(other, round, chain.Prevote, fresh.Hash())}})
	}
	r.hear(proposer, &wire.Seal{Statement: r.sign(proposer, round, chain.Seal, fresh.Hash()), Header: fresh})
	r.answerFor(5*time.Second, own, polka)
	if !r.Status().Voting {
		r.t.Fatalf("it did not recover: %+v", r.Status())
	}
	if round > 1 && r.hasSent(r.sign(r.self, 1, chain.Prevote, chain.Hash{})) {
		r.t.Fatal("it voted in a round that its adopted statements reach")
	}
	return r.hasSent(r.sign(r.self, round, chain.Prevote, fresh.Hash()))
}

func (r *recovery) hasSent(s chain.Statement) bool {
	return slices.ContainsFunc(r.sent[r.g.Validators[r.alive[0]].Key], func(m wire.Message) bool { return slices.Contains(wire.Statements(m), s) })
}

// The validator alone saw a polka, and locked. The peers remember its precommit, but nobody could ever propose that block again.
func TestARecoveredLockWhosePolkaNobodyHasIsReleased(t *testing.T) {
	r := newRecovery(t)
	if !r.prevotesAFreshBlock([]chain.Statement{r.sign(r.self, 0, chain.Precommit, r.block.Hash())}, nil) {
		t.Fatal("it refuses every block that can be proposed")
	}
}

func TestARecoveredLockWhoseBlobsNobodyHasIsReleased(t *testing.T) {
	r := newRecovery(t)
	if !r.prevotesAFreshBlock([]chain.Statement{r.sign(r.self, 0, chain.Precommit, r.block.Hash())}, r.polka(0)) {
		t.Fatal("it refuses every block that can be proposed")
	}
}

// A liar answers with a polka that the validator never saw, and whose blobs it then keeps to itself.
func TestALiarCannotChooseARecoveredLock(t *testing.T) {
	r := newRecovery(t)
	if !r.prevotesAFreshBlock([]chain.Statement{r.sign(r.self, 0, chain.Prevote, chain.Hash{})}, r.polka(0)) {
		t.Fatal("it is locked on the liar's block")
	}
}

// The block may have been decided, so the lock must hold if anyone can still supply it.
func TestARecoveredLockHoldsIfAPeerHasItsPolkaAndBlobs(t *testing.T) {
	r := newRecovery(t)
	r.supplied = true
	own := []chain.Statement{r.sign(r.self, 0, chain.Precommit, r.block.Hash()), r.sign(r.self, 1, chain.Open, chain.Hash{})}
	if r.prevotesAFreshBlock(own, r.polka(0)) || !r.hasSent(r.sign(r.self, 2, chain.Prevote, chain.Hash{})) {
		t.Fatal("it did not refuse another block")
	}
}

// The validator alone committed the first height, and signed in the second. The others need it in the first again.
func TestARecoveryVotesAgainInAHeightThatOnlyItsLostDiskHadCommitted(t *testing.T) {
	r := newRecovery(t)
	ahead := r.g.SignStatement(r.g.Keys[r.self], chain.Position{Height: 2, Step: chain.Open}, chain.Hash{})
	if !r.prevotesAFreshBlock([]chain.Statement{r.sign(r.self, 0, chain.Precommit, r.block.Hash()), ahead}, nil) {
		t.Fatal("it waits for a height that cannot end without it")
	}
}

func TestAStatementThatALiarKeptBackDoesNotUndoARecovery(t *testing.T) {
	r := newRecovery(t)
	r.prevotesAFreshBlock([]chain.Statement{r.sign(r.self, 0, chain.Prevote, chain.Hash{})}, nil)
	r.hear(r.alive[1], &wire.Votes{Votes: []chain.Statement{r.sign(r.self, 2, chain.Prevote, chain.Hash{1})}})
	if s := r.Status(); !s.Voting || s.Round != 2 || r.hasSent(r.sign(r.self, 2, chain.Prevote, chain.Hash{})) {
		t.Fatalf("it did not go on from that statement: %+v", s)
	}
}

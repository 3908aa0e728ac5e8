package replica

import (
	"errors"
	"maps"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/stream"
)

// round is what a validator forgets when a round ends.
type round struct {
	began    time.Time
	partSeen time.Time // the latest
	sealSeen time.Time
	lingered time.Time // since when, as the proposer
	// proposerLost is when our session with the proposer ended, unless there is a new one.
	proposerLost time.Time
	secondHand   bool                           // the stream has reached us through others
	fault        error                          // what is wrong with the sealed header
	judged       bool                           // the machine has our verdict on it
	waits        [chain.Precommit + 1]time.Time // for stragglers, by step
	polkaShown   bool                           // to the next proposer
	asking       asking
	pulls        map[chain.Hash]*pull
	wanters      map[chain.Hash]chain.Set // who has asked us for a blob of our own stream
}

func newRound(now time.Time) round {
	return round{began: now, pulls: map[chain.Hash]*pull{}, wanters: map[chain.Hash]chain.Set{}}
}

// votesPerSigner is the most that [consensus.Machine.Missing] gives of one
// validator. More could only be meant to keep us checking signatures.
const votesPerSigner = 3

func (v *validator) onVotes(p *peer, m *wire.Votes) error {
	var seen [chain.MaxValidators]uint8
	for _, vote := range m.Votes {
		if !vote.Step.IsVote() || vote.Signer >= len(v.genesis.Validators) {
			return errors.New("a vote is not a validator's prevote or precommit")
		}
		if seen[vote.Signer]++; seen[vote.Signer] > votesPerSigner {
			return errors.New("a message has too many votes of one validator")
		}
		v.hintBy(p, vote)
		if len(m.Votes) == 1 {
			v.postpone(p, vote.Height, m)
		}
		b, known := v.ballotAt(vote.Height), v.signer.Witnessed(vote.Signer)
		counts := b != nil && b.Wants(vote)
		if !counts && vote.Compare(known.Position) <= 0 && !v.isNewEvidence(known, vote) {
			continue
		}
		if err := v.genesis.VerifyStatement(vote); err != nil {
			return err
		}
		v.witness(vote)
		if !counts {
			continue
		}
		if first := b.AddVote(vote); first != nil {
			v.accuse(*first, vote)
		}
	}
	return nil
}

// onPolka takes a polka of the current height, unless we have as late a one with its header.
func (v *validator) onPolka(proof chain.Proof) error {
	if proof.Header.Height != v.now.number || proof.Certificate.Round <= v.polkaRound() {
		return nil
	}
	_, err := v.genesis.Certify(proof)
	if err == nil {
		v.addPolka(proof)
	}
	return err
}

func (v *validator) addPolka(verified chain.Proof) {
	v.ballot.AddCertificate(verified.Certificate)
	if digest := verified.Certificate.Digest; v.ballot.Polka().Digest == digest {
		v.ballot.headers[digest] = verified.Header
	}
}

// polka returns the latest polka whose header we have, or nil.
func (v *validator) polka() *chain.Proof {
	for _, c := range []*chain.Certificate{v.ballot.Polka(), v.ballot.Valid()} {
		if header := v.headerOf(c); header != nil {
			return &chain.Proof{Header: header, Certificate: c}
		}
	}
	return nil
}

func (v *validator) polkaRound() int {
	if p := v.polka(); p != nil {
		return p.Certificate.Round
	}
	return consensus.NoRound
}

// headerOf returns the header that a certificate is about, and keeps it beyond
// its stream's life. It returns nil if either is missing.
func (v *validator) headerOf(c *chain.Certificate) *chain.Header {
	if c == nil {
		return nil
	}
	header := v.ballot.headers[c.Digest]
	if header == nil {
		if header = v.now.streams.Header(c.Digest); header != nil {
			v.ballot.headers[c.Digest] = header
		}
	}
	return header
}

// decide runs the consensus machine until it has nothing more to do.
func (v *validator) decide() {
	v.settleRecall()
	for v.err == nil && v.now.decision == nil {
		if v.takeDecision() {
			return
		}
		// Our observations are about the round that we have entered, so the
		// machine's news comes first.
		action := v.ballot.Next()
		if action == nil {
			v.observe()
			action = v.ballot.Next()
		}
		if action == nil || v.err != nil {
			return
		}
		v.act(action)
	}
}

func (v *validator) takeDecision() bool {
	c := v.ballot.Decision()
	header := v.headerOf(c)
	if header == nil {
		return false
	}
	certified, err := v.genesis.CertifyCommit(chain.Proof{Header: header, Certificate: c})
	if v.ok(err) {
		v.now.decide(certified)
		v.notify(Decided, c.Digest)
		v.showLife()
	}
	return true
}

// quietHeights is how many heights in a row a validator may decide without having signed.
const quietHeights = 8

// showLife prevotes nil, which is always safe, if every decision comes before
// we can vote. Otherwise we would count as silent, and get no turn, for good.
func (v *validator) showLife() {
	at := v.at(chain.Prevote)
	if v.ballot.Voting() && v.signer.Last().Height+quietHeights < at.Height && v.signer.Allows(at) {
		v.cast(consensus.Cast{At: at})
	}
}

// observe tells the machine what has become true of the stream, the blobs and the time.
func (v *validator) observe() {
	if v.ballot.Decision() != nil {
		return
	}
	v.holdIfComplete(v.polka())
	if lock := v.signer.Lock(v.now.number); lock != nil && v.ballot.Voting() {
		v.holdIfComplete(lock.Polka)
	}
	if !v.ballot.Voting() {
		return
	}
	v.propose()
	v.judge()
	if v.ballot.Awaits() == chain.Seal && v.givesUpOnProposal() {
		v.ballot.Expire(chain.Seal)
	}
	for step, deadline := range v.round.waits {
		if !deadline.IsZero() && v.reached(deadline) {
			v.ballot.Expire(chain.Step(step))
		}
	}
}

// holdIfComplete need not judge the header: a polka includes honest prevotes.
func (v *validator) holdIfComplete(polka *chain.Proof) {
	if valid := v.ballot.Valid(); polka == nil || valid != nil && valid.Round >= polka.Certificate.Round {
		return
	}
	if _, complete := v.gather(polka.Header.Blobs); complete {
		v.ballot.headers[polka.Certificate.Digest] = polka.Header
		v.ballot.Hold(polka.Certificate)
	}
}

func (v *validator) act(action consensus.Action) {
	switch action := action.(type) {
	case consensus.Enter:
		v.enter(action.Round)
	case consensus.Wait:
		v.round.waits[action.Step] = v.host.Now().Add(consensus.VoteTimeout(v.ballot.Round()))
	case consensus.Cast:
		v.cast(action)
	}
}

func (v *validator) enter(number int) {
	if number > v.now.streams.Round()+1 {
		v.notify(RoundSkipped, chain.Hash{})
	}
	v.round = newRound(v.host.Now())
	if number > v.now.streams.Round() {
		v.moveToRound(number, append(v.votedFor(), v.ownRefs()...)...)
		maps.DeleteFunc(v.ballot.headers, func(digest chain.Hash, _ *chain.Header) bool {
			return !isAbout(digest, v.ballot.Polka()) && !isAbout(digest, v.ballot.Valid())
		})
	}
	v.notify(RoundEntered, chain.Hash{})
	// After a restart this is the very stream and votes that were sent before.
	if signed := v.signer.Signed(v.now.number, number); len(signed) > 0 && v.ballot.Voting() {
		v.publish(signed...)
		v.notify(Resumed, chain.Hash{})
	}
}

func isAbout(digest chain.Hash, c *chain.Certificate) bool { return c != nil && c.Digest == digest }

// ownRefs returns the blobs of the last stream that we signed, if it is of this height.
func (v *validator) ownRefs() (refs []chain.BlobRef) {
	for _, m := range v.signer.Signed(v.now.number, v.signer.Last().Round) {
		if part, ok := m.(*wire.Part); ok {
			refs = append(refs, part.Ref)
		}
	}
	return refs
}

func (v *validator) cast(vote consensus.Cast) {
	var signed *wire.Votes
	var err error
	if vote.At.Step == chain.Precommit && !vote.Digest.IsZero() {
		signed, err = v.lock()
	} else {
		signed, err = v.signer.Vote(vote.At, vote.Digest)
	}
	if !v.ok(err) {
		return
	}
	v.publish(signed)
	if vote.At.Step == chain.Prevote {
		v.notify(Prevoted, vote.Digest)
	} else {
		v.notify(Precommitted, vote.Digest)
	}
}

// lock precommits the valid block once its blobs are durable, so that a
// certificate means that they would survive a power cut of the whole network.
func (v *validator) lock() (*wire.Votes, error) {
	polka := chain.Proof{Header: v.headerOf(v.ballot.Valid()), Certificate: v.ballot.Valid()}
	blobs, complete := v.gather(polka.Header.Blobs)
	if !complete {
		panic("the valid block's blobs left the hold")
	}
	if !v.makeDurable(blobs) {
		return nil, v.err
	}
	return v.signer.Precommit(polka)
}

// publish sends what the signer has made durable to the others, and to ourselves.
func (v *validator) publish(signed ...wire.Message) {
	for _, m := range signed {
		v.broadcast(m)
		if votes, ok := m.(*wire.Votes); ok {
			v.ballot.AddVote(votes.Votes[0])
		} else if s, err := stream.Statement(v.genesis, m); v.ok(err) {
			v.now.streams.Add(s.Position, m)
		}
	}
}

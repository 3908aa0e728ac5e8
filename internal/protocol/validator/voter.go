package validator

import (
	"errors"
	"maps"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs"
	"github.com/barge-chain/barge/internal/protocol/consensus"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/pending/stream"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// voter feeds verified votes to the consensus machines of the two open heights,
// keeps the headers that their polkas are about, and signs the votes that they ask for.
type voter struct {
	env        *host.Env
	heights    *pending.Heights
	inventory  *blobs.Inventory
	validators *peers.Validators
	signer     *signer.Signer
	remember   func(chain.Statement) // is given every verified vote

	ballot, nextBallot *ballot // of the current height, and of the next
}

// ballot is the voting at one height.
type ballot struct {
	*consensus.Machine
	number  uint64
	headers map[chain.Hash]*chain.Header // that a quorum has voted for
}

func (v *voter) beginHeight() {
	open := func(h *pending.Height) *ballot {
		return &ballot{consensus.New(v.env.Genesis, h.Number()), h.Number(), map[chain.Hash]*chain.Header{}}
	}
	if v.ballot = v.nextBallot; v.ballot == nil || v.ballot.number != v.heights.Current().Number() {
		v.ballot = open(v.heights.Current())
	}
	v.nextBallot = open(v.heights.Next())
}

func (v *voter) ballotAt(number uint64) *ballot {
	switch number {
	case v.ballot.number:
		return v.ballot
	case v.nextBallot.number:
		return v.nextBallot
	}
	return nil
}

// at returns the position of a step in the current round.
func (v *voter) at(step chain.Step) chain.Position {
	return chain.Position{Height: v.ballot.number, Round: v.ballot.Round(), Step: step}
}

// signedInRound returns what this validator has signed in the current round.
func (v *voter) signedInRound() []wire.Message {
	return v.signer.Signed(v.ballot.number, v.ballot.Round())
}

// start lets the machine vote, from the position and the lock in the signing record.
func (v *voter) start() {
	lock := consensus.Unlocked
	if held := v.signer.Lock(v.ballot.number); held != nil {
		lock = consensus.Lock{Round: held.At.Round, Digest: held.Digest}
		if held.Polka != nil {
			v.addPolka(*held.Polka)
		}
	}
	v.ballot.Start(v.signer.Last(), lock)
}

// votesPerSigner is the most that [consensus.Machine.Missing] gives of one
// validator. More could only be meant to keep us checking signatures.
const votesPerSigner = 3

func (v *voter) onVotes(p *peers.Peer, m *wire.Votes) error {
	var seen [chain.MaxValidators]uint8
	for _, vote := range m.Votes {
		if !vote.Step.IsVote() || vote.Signer >= len(v.env.Genesis.Validators) {
			return errors.New("a vote is not a validator's prevote or precommit")
		}
		if seen[vote.Signer]++; seen[vote.Signer] > votesPerSigner {
			return errors.New("a message has too many votes of one validator")
		}
		v.heights.HintBy(p, vote)
		if len(m.Votes) == 1 {
			p.Postpone(m, vote.Height, v.nextBallot.number)
		}
		b, known := v.ballotAt(vote.Height), v.signer.Witnessed(vote.Signer)
		counts := b != nil && b.Wants(vote)
		if !counts && vote.Compare(known.Position) <= 0 && !v.heights.IsNewEvidence(known, vote) {
			continue
		}
		if err := v.env.Genesis.VerifyStatement(vote); err != nil {
			return err
		}
		v.remember(vote)
		if !counts {
			continue
		}
		if first := b.AddVote(vote); first != nil {
			v.heights.Accuse(*first, vote)
		}
	}
	return nil
}

// onPolka takes a polka of the current height, unless we have as late a one with its header.
func (v *voter) onPolka(proof chain.Proof) error {
	if proof.Header.Height != v.ballot.number || proof.Certificate.Round <= v.polkaRound() {
		return nil
	}
	_, err := v.env.Genesis.Certify(proof)
	if err == nil {
		v.addPolka(proof)
	}
	return err
}

func (v *voter) addPolka(verified chain.Proof) {
	v.ballot.AddCertificate(verified.Certificate)
	if digest := verified.Certificate.Digest; v.ballot.Polka().Digest == digest {
		v.ballot.headers[digest] = verified.Header
	}
}

// polka returns the latest polka whose header we have, or nil.
func (v *voter) polka() *chain.Proof {
	for _, c := range []*chain.Certificate{v.ballot.Polka(), v.ballot.Valid()} {
		if header := v.keepHeader(c); header != nil {
			return &chain.Proof{Header: header, Certificate: c}
		}
	}
	return nil
}

func (v *voter) polkaRound() int {
	if p := v.polka(); p != nil {
		return p.Certificate.Round
	}
	return consensus.NoRound
}

// keepHeader returns the header that a certificate is about, and keeps it beyond
// its stream's life. It returns nil if either is missing.
func (v *voter) keepHeader(c *chain.Certificate) *chain.Header {
	if c == nil {
		return nil
	}
	header := v.ballot.headers[c.Digest]
	if header == nil {
		if header = v.heights.Current().Streams().Header(c.Digest); header != nil {
			v.ballot.headers[c.Digest] = header
		}
	}
	return header
}

// dropOldHeaders keeps only the headers of the latest polka and of the valid block.
func (v *voter) dropOldHeaders() {
	maps.DeleteFunc(v.ballot.headers, func(digest chain.Hash, _ *chain.Header) bool {
		return !isAbout(digest, v.ballot.Polka()) && !isAbout(digest, v.ballot.Valid())
	})
}

func isAbout(digest chain.Hash, c *chain.Certificate) bool { return c != nil && c.Digest == digest }

// votedFor returns the blobs of the latest polka, the valid block and the lock.
func (v *voter) votedFor() (refs []chain.BlobRef) {
	for _, c := range []*chain.Certificate{v.ballot.Polka(), v.ballot.Valid()} {
		if header := v.keepHeader(c); header != nil {
			refs = append(refs, header.Blobs...)
		}
	}
	if lock := v.signer.Lock(v.heights.Current().Number()); lock != nil && lock.Polka != nil {
		refs = append(refs, lock.Polka.Header.Blobs...)
	}
	return refs
}

// updateValid tells the machine if the block of the latest polka, or of our lock, is now here with every blob.
func (v *voter) updateValid() {
	v.makeValidIfComplete(v.polka())
	if lock := v.signer.Lock(v.ballot.number); lock != nil && v.ballot.Voting() {
		v.makeValidIfComplete(lock.Polka)
	}
}

// makeValidIfComplete need not judge the header: a polka includes honest prevotes.
func (v *voter) makeValidIfComplete(polka *chain.Proof) {
	if valid := v.ballot.Valid(); polka == nil || valid != nil && valid.Round >= polka.Certificate.Round {
		return
	}
	if _, complete := v.inventory.Gather(polka.Header.Blobs); complete {
		v.ballot.headers[polka.Certificate.Digest] = polka.Header
		v.ballot.Hold(polka.Certificate)
	}
}

// takeDecision ends the height if a quorum has precommitted a header that we have, and reports whether it did.
func (v *voter) takeDecision() bool {
	c := v.ballot.Decision()
	header := v.keepHeader(c)
	if header == nil {
		return false
	}
	certified, err := v.env.Genesis.CertifyCommit(chain.Proof{Header: header, Certificate: c})
	if v.env.Check(err) {
		v.heights.Current().Decide(certified)
		v.heights.Notify(host.Decided, c.Digest)
		v.showLife()
	}
	return true
}

// quietHeights is how many heights in a row a validator may decide without having signed.
const quietHeights = 8

// showLife prevotes nil, which is always safe, if every decision comes before
// we can vote. Otherwise we would count as silent, and get no turn, for good.
func (v *voter) showLife() {
	at := v.at(chain.Prevote)
	if v.ballot.Voting() && v.signer.Last().Height+quietHeights < at.Height && v.signer.Allows(at) {
		v.cast(consensus.Cast{At: at})
	}
}

func (v *voter) cast(vote consensus.Cast) {
	var signed *wire.Votes
	var err error
	if vote.At.Step == chain.Precommit && !vote.Digest.IsZero() {
		signed, err = v.lock()
	} else {
		signed, err = v.signer.Vote(vote.At, vote.Digest)
	}
	if !v.env.Check(err) {
		return
	}
	v.publish(signed)
	if vote.At.Step == chain.Prevote {
		v.heights.Notify(host.Prevoted, vote.Digest)
	} else {
		v.heights.Notify(host.Precommitted, vote.Digest)
	}
}

// lock precommits the valid block once its blobs are durable, so that a
// certificate means that they would survive a power cut of the whole network.
func (v *voter) lock() (*wire.Votes, error) {
	polka := chain.Proof{Header: v.keepHeader(v.ballot.Valid()), Certificate: v.ballot.Valid()}
	found, complete := v.inventory.Gather(polka.Header.Blobs)
	if !complete {
		panic("the valid block's blobs left the cache")
	}
	if !v.inventory.MakeDurable(found) {
		return nil, v.env.Err()
	}
	return v.signer.Precommit(polka)
}

// publish sends what the signer has made durable to the others, and to ourselves.
func (v *voter) publish(signed ...wire.Message) {
	for _, m := range signed {
		v.validators.Broadcast(m)
		if votes, ok := m.(*wire.Votes); ok {
			v.ballot.AddVote(votes.Votes[0])
		} else if s, err := stream.Statement(v.env.Genesis, m); v.env.Check(err) {
			v.heights.Current().Streams().Add(s.Position, m)
		}
	}
}

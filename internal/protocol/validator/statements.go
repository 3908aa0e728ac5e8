package validator

import (
	"errors"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/forks"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/peers"
	"github.com/barge-chain/barge/internal/protocol/pending"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// statements gives the voter what the other validators have signed, once it is checked.
type statements struct {
	env      *host.Env
	guard    *forks.Guard
	heights  *pending.Heights
	voter    *voter.Voter
	verifier *verifier
	repair   *repair
}

// statementsPerSigner is the most that [consensus.Machine.Missing] gives of one
// validator. More could only be meant to keep us checking signatures.
const statementsPerSigner = 3

func (in *statements) onVotes(p *peers.Peer, m *wire.Votes) error {
	var seen [chain.MaxValidators]uint8
	wanted := make([]chain.Statement, 0, 1)
	for _, s := range m.Votes {
		if s.Signer >= len(in.env.Charter.Validators) {
			return errors.New("a statement is not a validator's")
		}
		if seen[s.Signer]++; seen[s.Signer] > statementsPerSigner {
			return errors.New("a message has too many statements of one validator")
		}
		if !in.guard.Counts(s.Era) {
			continue
		}
		if s.Signer == p.Index() {
			in.voter.Handshake().NoteVoting(s.Signer, s.Height)
		}
		in.heights.HintBy(p, s)
		if len(m.Votes) == 1 {
			p.Postpone(m, s.Height, in.heights.Next().Number())
		}
		if !in.voter.Wants(s) && !in.heights.IsNewEvidence(in.voter.Observed(s.Signer), s) {
			continue
		}
		wanted = append(wanted, s)
	}
	in.verifier.take(p, m, wanted)
	return nil
}

func (in *statements) receive(from *peers.Peer, verified chain.Verified) {
	in.add(verified)
	if s := verified.Statement(); s.Signer == from.Index() {
		in.repair.noteOpen(from, s)
	} else if s.Step.IsVote() {
		in.repair.noteHelp(from)
	}
}

func (in *statements) add(verified chain.Verified) {
	if first := in.voter.Add(verified); first != nil {
		in.heights.Accuse(*first, verified.Statement())
	}
}

package signer

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// lockRule holds one frame of a node that is not trusted to Tendermint's lock: after a precommit for a block,
// the key votes for another at that height only if that one has a polka of a later round.
//
// A precommit that takes the first lock, or keeps it, needs no polka. Two blocks can be committed at one height only if
// somebody who precommitted the first helps to make a later polka for the second. So a healthy chain costs the signer no check.
type lockRule struct {
	server *Server
	trial  *Signer
	shown  *chain.Certificate // the frame's last polka so far, not yet verified
}

var errLocked = errors.New("it is locked")

// admit returns what must be recorded for an entry: the entry, after the lock that it takes if the node has left that out.
func (r *lockRule) admit(e entry) ([]entry, error) {
	switch vote := statementIn(e.message); {
	case e.polka != nil:
		r.shown = e.polka
	case e.lock != nil:
		if e.lock.Polka != nil {
			r.shown = e.lock.Polka.Certificate
		}
		if err := r.check(e.lock.At, e.lock.Digest); err != nil && !r.server.isRecovering(e.lock.At.Height) {
			return nil, fmt.Errorf("%w: to give that up, %s", err, askTheOperator)
		}
	case vote != nil && vote.Signature == chain.Signature{} && vote.Step.IsVote() && !vote.Digest.IsZero():
		if err := r.check(vote.Position, vote.Digest); err != nil {
			return nil, err
		}
		if held := r.trial.Lock(vote.Height); isLock(*vote) && (held == nil || held.Digest != vote.Digest || held.At.Round < vote.Round) {
			return []entry{{lock: &Lock{At: vote.Position, Digest: vote.Digest}}, e}, nil
		}
	}
	return []entry{e}, nil
}

// check fails unless the lock allows a vote for a digest, or a lock on it, at a position.
func (r *lockRule) check(at chain.Position, digest chain.Hash) error {
	held, polka := r.trial.Lock(at.Height), r.shown
	hasPolkaSince := func(round int) bool {
		return polka != nil && polka.Height == at.Height && polka.Step == chain.Prevote && polka.Era == r.trial.era && polka.Digest == digest && !digest.IsZero() &&
			round <= polka.Round && polka.Round <= at.Round && r.trial.charter.VerifyCertificate(polka) == nil
	}
	if marked := r.server.start.Locked; marked.Height == at.Height && marked.Round <= at.Round && r.server.lacksMarkedLock(r.trial) && !hasPolkaSince(marked.Round) {
		return fmt.Errorf("%w since %s, from before its home was put back, and has been shown no polka as late", errLocked, marked)
	}
	if held == nil || held.Digest == digest && held.At.Round <= at.Round || hasPolkaSince(held.At.Round+1) {
		return nil
	}
	return fmt.Errorf("%w on block %s since %s, and has been shown no later polka", errLocked, held.Digest, held.At)
}

package signer

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
)

// custody is whoever has the voting key and the log. An error that wraps [ErrMute] ends the signing. Any other must stop the node.
type custody interface {
	// sign adds the signature to a statement, or leaves that to keep.
	sign(chain.Statement) chain.Statement
	// keep applies entries to a record, and returns once they are signed and durable.
	keep(*record, []entry) error
	// noteCommit has the mark show the position of a commit.
	noteCommit(*record, chain.Position) error
	// damaged reports whether the log has lost entries, and has not been written since.
	damaged() bool

	// These two fail only with ErrMute.
	signLossNotice(wire.LossNotice) (chain.Signature, error)
	signHeads(chain.Head, []chain.Hash) ([]chain.Signature, error)
}

// Log is where a Signer keeps its record. *wal.Mirror is one.
type Log interface {
	Append(frame []byte) error
	Rewrite(frame []byte) error
	Size() int64
	Damaged() bool
}

// rewriteAt is the size at which the log is replaced by a summary, so that a restart takes no longer in round 1,000 than
// in round 0. Four times the last summary is added, since the locks on large blocks alone can be larger than this.
const rewriteAt = 1 << 20

// local is custody in this process.
type local struct {
	charter *chain.Charter
	key     chain.PrivateKey
	log     Log
	mark    *mark // nil if the log has none

	summarised int64 // the size of the last summary
}

func (l *local) sign(s chain.Statement) chain.Statement {
	return l.charter.SignInEra(l.key, s.Position, s.Era, s.Digest)
}

func (l *local) keep(r *record, entries []entry) error {
	for _, e := range entries {
		r.apply(e)
	}
	if l.mark != nil {
		l.mark.note(r)
	}
	if r.replacesLog || l.log.Damaged() || l.log.Size() > rewriteAt+4*l.summarised {
		summary := encodeFrame(r.summary())
		r.replacesLog, l.summarised = false, int64(len(summary))
		return l.log.Rewrite(summary)
	}
	frame := padFrame(packFrame(entries), l.log.Size())
	return l.log.Append(frame)
}

func (l *local) noteCommit(r *record, at chain.Position) error {
	if l.mark == nil {
		return nil
	}
	return l.mark.noteCommit(r, at)
}

func (l *local) damaged() bool { return l.log.Damaged() }

func (l *local) signLossNotice(lossNotice wire.LossNotice) (chain.Signature, error) {
	return l.charter.Sign(l.key, lossNoticePurpose, claimOf(lossNotice)), nil
}

func (l *local) signHeads(head chain.Head, digests []chain.Hash) (signatures []chain.Signature, _ error) {
	for _, digest := range digests {
		signatures = append(signatures, l.charter.SignHead(l.key, digest, head).Signature)
	}
	return signatures, nil
}

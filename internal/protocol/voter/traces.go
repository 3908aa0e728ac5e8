package voter

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/signer"
)

// Lack is something that the chain has had, by what a validator itself holds, and that nobody has shown it. The zero value is none.
type Lack struct {
	Order          chain.Era // under which it has run, by its mark
	Block          uint64    // that it has committed or precommitted, by its mark
	MayBeUndecided bool      // The mark shows only a precommit of that block.
	Announces      uint64    // the block that announces a charter which it knows
}

// IsCertain reports whether the chain is known to have had something, so that to go on without it would be a fork.
func (l Lack) IsCertain() bool { return l != Lack{} && !l.MayBeUndecided }

// traces is what outlasts a restore, and shows that the chain went further than the store and the record.
// It holds an unproved validator back whatever the others answer.
type traces struct {
	era       chain.Era      // of an order that the validator lacks, or zero
	committed uint64         // it has signed at the height above
	locked    chain.Position // a block that it precommitted there may have been decided
	decided   chain.Position // of its last commit
	excused   bool           // The operator has given that lock up. Only an order gives up a block that is known to be committed.
}

func tracesOf(start Start, record *signer.Signer) traces {
	t := traces{era: start.LaterEra, locked: start.Locked, decided: start.Committed}
	for _, at := range start.Marked {
		if at.Height > record.Height() { // Otherwise the record itself guards the heights below.
			t.committed = max(t.committed, at.Height-1)
		}
	}
	return t
}

// lack returns what is still missing, given the highest commit that is known.
func (t traces) lack(s *seat, highest uint64) Lack {
	isUndone := t.decided.Height > max(highest, s.current.Height()-1) && !s.knowsPolkaSince(t.decided)
	// Through the heights of a recovery the operator has chosen the peers' memory, and that outlasts a restart.
	highest = max(highest, s.current.Height()-1, s.signer.Loss().Recovered)
	isMissing := func(at chain.Position) bool { return at.Height > highest && !s.knowsPolkaSince(at) }
	switch next := s.charter.Successor(); {
	case t.era > 0:
		return Lack{Order: t.era}
	case isUndone || t.committed > highest:
		return Lack{Block: max(t.committed, t.decided.Height)}
	case next != nil && isMissing(next.Link().Certificate.Position):
		return Lack{Announces: next.Link().Header.Height}
	case isMissing(t.locked) && !t.excused:
		return Lack{Block: t.locked.Height, MayBeUndecided: true}
	}
	return Lack{}
}

// isBeyondRecovery reports whether the traces show a committed block or an order that a recovery would give up, or an absent node may have one.
// The current block is not given up if a polka is known with which it will be decided again.
func (h *handshake) isBeyondRecovery(s *seat, w World) bool {
	if h.hasLostACommit(s) && s.LacksLockedBlobs(w) || h.wait.unwitnessed(s, h) != nil || s.backup.needsOthers(s, h) {
		return true
	}
	t, since := h.wait.traces, chain.Position{Height: s.current.Height()}
	if t.locked.Height == since.Height {
		since = t.locked
	}
	if t.committed == since.Height && s.knowsPolkaSince(since) {
		t.committed = 0
	}
	return h.lack(s) != Lack{} && t.lack(s, h.tip).IsCertain() // To give up a lock that nobody remembers is what a recovery is for.
}

// hasLostACommit reports whether the validator has committed a block that it lacks now, and that nobody shows.
func (h *handshake) hasLostACommit(s *seat) bool {
	return h.marked.committed > max(h.tip, s.current.Height()-1)
}

// knowsPolkaSince reports whether the record has a lock of a position's height, from its round or a later one, or the end
// of the wait will take one. If a block was decided in that round, every such lock is on that block.
func (s *seat) knowsPolkaSince(at chain.Position) bool {
	if lock := s.signer.Lock(at.Height); lock != nil && lock.At.Round >= at.Round {
		return true
	}
	shown := s.current.Reports().Distinct()
	return at.Height == s.current.Height() && len(shown) > 0 && shown[0].Round() >= at.Round
}

package signer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/restorenote"
)

// ServerConfig is what a [Server] is made from.
type ServerConfig struct {
	Genesis *chain.Genesis
	Name    string // of the validator
	Keeper  *Keeper
	// Order is the one in the signer's own home, if any. The Genesis may have a later one. Any other needs the operator's signature.
	Order chain.Order
	// KeepHistory, if not nil, makes the orders and charters of the Genesis durable. An error stops the signer.
	KeepHistory func() error
	// Certified, if not nil, is shown each commit that has been checked, once its charters are durable.
	Certified func(*chain.Header)
	// TakeRecovery, if not nil, uses up an order to recover that the operator has given at the signer, and reports whether there was one.
	TakeRecovery func() bool
	// Note, if not nil, says whether the signer's home was restored. Its node is told until the start is proved, and keeps the note from then on.
	Note *restorenote.Kept
}

// Server signs for a node that it does not trust. Whatever it is asked, it signs no two statements for one position,
// no vote against its lock, nothing at a height that no commit shows to have been reached, nothing against the blocks that an order keeps,
// nothing with a retired key, and no head below a block that it has precommitted or seen committed.
// It serves one session at a time, and is not safe for concurrent use.
type Server struct {
	config     ServerConfig
	certified  uint64
	signer     *Signer // nil until the session has opened the record
	start      Start
	recovering uint64 // see [Server.isRecovering]
}

// NewServer returns a Server that has no session yet.
func NewServer(c ServerConfig) *Server {
	c.Genesis.Obey(c.Order)
	c.Order, _ = c.Genesis.Obeyed()
	return &Server{config: c}
}

// refusal is an error that the node is told. Any other is a failure of the disk.
type refusal struct{ error }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// EndSession makes the next node ask for the record before it has anything signed, and so gives it the lock.
func (v *Server) EndSession() { v.signer = nil }

// Serve answers a request. An error means that the disk has failed, and the signer must stop.
func (v *Server) Serve(r *Request) (*Reply, error) {
	reply := &Reply{}
	err := v.learn(r, reply)
	if err == nil && r.Enrol > 0 {
		err = v.enrol(r.Enrol)
	}
	if err == nil && r.Open != nil {
		err = v.open(r.Open, reply)
	}
	if err == nil && (r.Frame != nil || r.LossNotice != nil || r.Digests != nil || r.Prove > 0 || r.Committed != nil) {
		reply.Signatures, err = v.sign(r)
	}
	if err == nil && r.Readiness != nil {
		err = v.signReadiness(*r.Readiness, reply)
	}
	if refused, ok := errors.AsType[refusal](err); ok {
		reply, err = &Reply{Refusal: refused.Error(), IsBehind: errors.Is(refused.error, errBehind)}, nil
	}
	if v.signer != nil {
		reply.Floor = v.signer.floor
	}
	reply.Certified, reply.Newest = v.certified, v.config.Genesis.NewestCharter().Number
	return reply, err
}

func (v *Server) open(r *OpenRequest, reply *Reply) error {
	v.signer = nil
	charter := v.config.Genesis.CharterNumbered(r.Number)
	if charter == nil || charter.ID != r.ID {
		return refuse("it does not know the node's charter %d: check that both have the same genesis", r.Number)
	}
	if err := charter.CheckVersion(); err != nil {
		return refusal{err}
	}
	if err := v.checkInForce(charter); err != nil {
		return err
	}
	member := charter.IndexOfName(v.config.Name)
	if member < 0 {
		return refuse("it signs for %s, who is no validator under charter %d", v.config.Name, r.Number)
	}
	s, start, err := v.config.Keeper.Open(charter, member, v.config.Order)
	if errors.Is(err, ErrLacksOrder) {
		return refusal{err}
	} else if err != nil {
		return err
	}
	if s.mute != nil {
		return refusal{s.mute}
	}
	s.dropForgeries()
	v.signer, v.start = s, v.config.Keeper.start()
	if err := v.endNoteIfProved(); err != nil {
		return err
	} else if note := v.config.Note; note != nil && (!note.StoreOnly || s.Height() == 0) { // A record that has survived makes up for the restore, unless it is blank.
		start.RestoredSince = note.Since
	}
	reply.Record, reply.Damaged, reply.Start = encodeFrame(s.summary()), s.Damaged(), start
	return nil
}

func (v *Server) sign(r *Request) ([]chain.Signature, error) {
	s := v.signer
	if s == nil {
		return nil, refuse("the record has not been opened in this session")
	}
	if err := v.checkInForce(s.charter); err != nil {
		return nil, err
	}
	switch {
	case r.Frame != nil:
		return v.keep(r.Frame)
	case r.LossNotice != nil:
		return []chain.Signature{s.SignLossNotice(r.LossNotice.Height, r.LossNotice.Spans).Signature}, nil
	case r.Prove > 0:
		return nil, v.prove(r.Prove)
	case r.Committed != nil:
		if !reaches(r.Committed.Height, s.Height(), v.certified) {
			return nil, refuse("it has seen no commit that leads to height %d", r.Committed.Height)
		}
		return nil, s.NoteCommit(*r.Committed)
	}
	return v.signHeads(r.Head, r.Digests)
}

func (v *Server) signHeads(head chain.Head, digests []chain.Hash) ([]chain.Signature, error) {
	s := v.signer
	switch least := max(s.Head(), s.floor, v.certified, v.config.Order.Height, v.forgotten(s, head.Height+1)); {
	case s.Damaged() || s.loss.Unbounded:
		return nil, refuse("it signs no head while its record is lost")
	case head.Era != s.era || head.Height < least:
		return nil, refuse("it signs no head at height %d of era %d, since the chain may have block %d of era %d", head.Height, head.Era, least, s.era)
	}
	return s.custody.signHeads(head, digests)
}

func (v *Server) signReadiness(r chain.Readiness, reply *Reply) error {
	if r.Member.Name != v.config.Name {
		return refuse("it signs for %s, and not for %q", v.config.Name, r.Member.Name)
	}
	r, err := v.config.Keeper.SignReadiness(v.config.Genesis, r)
	if err != nil {
		return refusal{err}
	}
	reply.Signatures, reply.ByBLSKey = []chain.Signature{r.ByVotingKey}, r.ByBLSKey
	return nil
}

// keep signs the new statements of a frame and makes it durable, or else does nothing.
func (v *Server) keep(frame []byte) (signatures []chain.Signature, _ error) {
	entries, err := decodeFrame(frame)
	if err != nil {
		return nil, refuse("%w: run the same release as the node", err)
	}
	// Each entry is judged by the record as those before it would leave it.
	s := v.signer
	trial := &Signer{charter: s.charter, self: s.self, custody: s.custody, record: record{own: s.own, floor: s.floor, loss: s.loss, era: s.era}}
	locks, kept := lockRule{server: v, trial: trial}, make([]entry, 0, len(entries))
	for _, e := range entries {
		if err := v.checkBounds(&trial.record, e); err != nil {
			return nil, err
		}
		admitted, errLock := locks.admit(e)
		if statement := statementIn(e.message); statement != nil && statement.Signature == (chain.Signature{}) {
			if *statement, err = v.countersign(trial, *statement); err != nil {
				return nil, refusal{err}
			}
			signatures = append(signatures, statement.Signature)
		} else if statement != nil && (statement.Signer != s.self || statement.Era != s.era || s.charter.VerifyStatement(*statement) != nil) {
			return nil, refuse("it was told of a statement of its own that it has not signed")
		}
		if errLock != nil {
			return nil, refusal{errLock}
		}
		for _, e := range admitted {
			trial.apply(e)
		}
		kept = append(kept, admitted...)
	}
	hasRecovered := trial.floor < s.floor
	if err := s.save(kept...); err != nil || !hasRecovered || !v.start.Proved {
		return signatures, err
	}
	return signatures, v.proveMark(v.recovering)
}

func (v *Server) countersign(trial *Signer, asked chain.Statement) (chain.Statement, error) {
	isUsed := func(at chain.Position) bool { return at.Height == asked.Height && at.Compare(asked.Position) >= 0 }
	switch {
	case asked.Era != trial.era || asked.Signer != trial.self:
		return asked, fmt.Errorf("it is validator %d in era %d, and not %d in era %d", trial.self, trial.era, asked.Signer, asked.Era)
	case !asked.Digest.IsZero() && (asked.Step == chain.Open || asked.Step == chain.Pass):
		return asked, errors.New("an open or a pass has no digest")
	case asked.Height <= v.config.Order.Height:
		return asked, fmt.Errorf("order %d keeps the blocks through %d", v.config.Order.Era, v.config.Order.Height)
	case asked.Step == chain.Open || asked.Step == chain.Pass || !trial.Allows(asked.Position):
	case slices.ContainsFunc(v.start.Marked, isUsed) || asked.Height <= v.forgotten(trial, asked.Height):
		return asked, fmt.Errorf("it had signed as far as %s before its home was put back", asked.Position)
	}
	return trial.sign(asked.Position, asked.Digest)
}

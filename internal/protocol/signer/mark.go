package signer

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// MarkedLog is a log with a mark, which no backup holds. *wal.Mirror is one.
type MarkedLog interface {
	Log
	// Created reports whether this run is the first on its disk.
	Created() bool
	// Proved reports whether it is the record that this machine last wrote. Prove has that known at later starts.
	Proved() bool
	Prove() error
	// WasPutBack reports whether it is known not to be that record.
	WasPutBack() bool
	// Note returns what SetNote was given before the last write on this machine, even if the record has been put back since.
	Note() []byte
	SetNote([]byte)
	// KeepNote has the note kept without a write.
	KeepNote() error
}

// mark keeps how far the validator has signed in the note of a log's mark, where that outlasts a restore of the whole home.
// The note is a run of statements without signatures, each after its length: the last positions, and then the
// latest lock, which alone has a digest. That one is there even if nothing is locked or signed, so the note always shows the era.
// The last commit may follow, after its length: height u64 | round u32.
type mark struct {
	log MarkedLog

	// These are from the note that the log was opened with.
	era    chain.Era
	last   []chain.Position
	locked chain.Position

	committed chain.Position // of the last commit of that era
}

const commitBytes = 12

var (
	lockDigest = chain.Hash{1}
	noLock     = chain.Position{Height: 1, Step: chain.Open}
)

func readMark(log MarkedLog) *mark {
	m := decodeNote(log.Note())
	m.log = log
	return m
}

// IsFurther reports whether the note of one mark shows a later era than another, or a later position in the same.
func IsFurther(a, b []byte) bool {
	x, y := decodeNote(a), decodeNote(b)
	return cmp.Or(cmp.Compare(x.era, y.era), x.furthest().Compare(y.furthest()), x.committed.Compare(y.committed)) > 0
}

func (m *mark) furthest() chain.Position {
	if len(m.last) == 0 {
		return chain.Position{}
	}
	return slices.MaxFunc(m.last, chain.Position.Compare)
}

func decodeNote(note []byte) *mark {
	m := &mark{}
	for ; len(note) > 0 && int(note[0]) < len(note); note = note[1+int(note[0]):] {
		item := note[1:][:note[0]]
		if len(item) == commitBytes {
			m.committed = chain.Position{Height: binary.BigEndian.Uint64(item), Round: int(binary.BigEndian.Uint32(item[8:])), Step: chain.Precommit}
		}
		s, err := chain.DecodeStatement(item)
		if err != nil {
			continue
		}
		switch m.era = s.Era; {
		case s.Digest.IsZero():
			// Earlier releases name no lock, so any precommit may have been for a block.
			if m.last = append(m.last, s.Position); s.Step == chain.Precommit && s.Compare(m.locked) > 0 {
				m.locked = s.Position
			}
		case s.Position == noLock:
			m.locked = chain.Position{}
		default:
			m.locked = s.Position
		}
	}
	return m
}

// found returns what the note shows to a record of an era. What was signed in an earlier one binds nobody.
func (m *mark) found(era chain.Era) Start {
	switch {
	case m.era > era:
		return Start{LaterEra: m.era}
	case m.era < era:
		return Start{}
	}
	return Start{Marked: slices.Clone(m.last), Locked: m.locked, Committed: m.committed}
}

// note has the next write mark the last position at each of the two latest heights, the latest lock and the last commit.
// The note of a later era stays as it is.
func (m *mark) note(r *record) {
	if m.era > r.era {
		return
	} else if m.era < r.era {
		*m = mark{log: m.log, era: r.era}
	}
	found := m.found(r.era)
	all, locked := found.Marked, cmp.Or(found.Locked, noLock)
	for _, own := range r.own {
		if own.last.Step != 0 {
			all = append(all, own.last.Position)
		}
		if own.lock != nil && own.lock.At.Compare(locked) > 0 {
			locked = own.lock.At
		}
	}
	slices.SortFunc(all, func(a, b chain.Position) int { return cmp.Or(cmp.Compare(b.Height, a.Height), b.Compare(a)) })
	all = slices.CompactFunc(all, func(a, b chain.Position) bool { return a.Height == b.Height })
	var note []byte
	add := func(at chain.Position, digest chain.Hash) {
		statement := chain.Statement{Position: at, Era: r.era, Digest: digest}.Append(nil)
		note = append(append(note, byte(len(statement))), statement...)
	}
	for _, at := range all[:min(len(all), 2)] {
		add(at, chain.Hash{})
	}
	add(locked, lockDigest)
	if at := m.committed; at.Height > 0 {
		note = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(note, commitBytes), at.Height), uint32(at.Round))
	}
	m.log.SetNote(note)
}

// noteCommit marks the position of a commit of the record's era.
func (m *mark) noteCommit(r *record, at chain.Position) error {
	if m.note(r); m.era > r.era || at.Height <= m.committed.Height {
		return nil
	}
	m.committed = at
	m.note(r)
	return m.log.KeepNote()
}

// prove ends the wait of a start at a height. The record now has any lock that counts.
// Positions beyond the next height, or of a later era, are of blocks that the operator has given up.
// So is a commit that the chain lacks, unless the record has the lock with which it is decided again.
func (m *mark) prove(r *record, height uint64) error {
	m.last = slices.DeleteFunc(m.found(r.era).Marked, func(at chain.Position) bool { return at.Height > height+1 })
	if lock := r.at(m.committed.Height).lock; m.era != r.era || m.committed.Height >= height && (lock == nil || lock.At.Round < m.committed.Round) {
		m.committed = chain.Position{}
	}
	m.era, m.locked = r.era, chain.Position{}
	m.note(r)
	return m.log.Prove()
}

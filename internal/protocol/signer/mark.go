package signer

import (
	"cmp"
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
}

// mark keeps the last signed positions in the note of a log's mark, where they outlast a restore of the whole home.
// The note is a run of statements without signatures, each after its length.
type mark struct {
	log   MarkedLog
	found []chain.Statement // in the note that the log was opened with
}

func readMark(log MarkedLog) *mark {
	m := &mark{log: log}
	for note := log.Note(); len(note) > 0 && int(note[0]) < len(note); note = note[1+int(note[0]):] {
		if s, err := chain.DecodeStatement(note[1:][:note[0]]); err == nil {
			m.found = append(m.found, s)
		}
	}
	return m
}

// positions returns those that were found. Those of another era bind nobody.
func (m *mark) positions(era chain.Era) (positions []chain.Position) {
	for _, s := range m.found {
		if s.Era == era {
			positions = append(positions, s.Position)
		}
	}
	return positions
}

// note has the next write mark the last position at each of the two latest heights.
func (m *mark) note(r *record) {
	all := append(m.positions(r.era), r.own[0].last.Position, r.own[1].last.Position)
	all = slices.DeleteFunc(all, func(at chain.Position) bool { return at.Step == 0 })
	slices.SortFunc(all, func(a, b chain.Position) int { return cmp.Or(cmp.Compare(b.Height, a.Height), b.Compare(a)) })
	all = slices.CompactFunc(all, func(a, b chain.Position) bool { return a.Height == b.Height })
	var note []byte
	for _, at := range all[:min(len(all), 2)] {
		statement := chain.Statement{Position: at, Era: r.era}.Append(nil)
		note = append(append(note, byte(len(statement))), statement...)
	}
	m.log.SetNote(note)
}

// prove ends the wait of a start at a height. Positions beyond the next are of blocks that the operator has given up.
func (m *mark) prove(height uint64) error {
	m.found = slices.DeleteFunc(m.found, func(s chain.Statement) bool { return s.Height > height+1 })
	return m.log.Prove()
}

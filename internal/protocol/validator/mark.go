package validator

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/voter"
)

// notingLog keeps the last signed positions in the note of a log's mark, where they outlast a restore of the whole home.
// The note is a run of statements without signatures.
type notingLog struct {
	Log
	era   chain.Era
	voter *voter.Voter // nil until the record is open
}

func (l *notingLog) Append(frame []byte) error {
	l.note()
	return l.Log.Append(frame)
}

func (l *notingLog) Rewrite(frame []byte) error {
	l.note()
	return l.Log.Rewrite(frame)
}

func (l *notingLog) note() {
	if l.voter == nil {
		return
	}
	var note []byte
	for _, at := range voter.Furthest(l.voter) {
		statement := chain.Statement{Position: at, Era: l.era}.Append(nil)
		note = append(append(note, byte(len(statement))), statement...)
	}
	l.SetNote(note)
}

// noted returns the positions in the note that the log was opened with. Those of another era bind nobody.
func (l *notingLog) noted() (positions []chain.Position) {
	for note := l.Note(); len(note) > 0 && int(note[0]) < len(note); note = note[1+int(note[0]):] {
		if s, err := chain.DecodeStatement(note[1:][:note[0]]); err == nil && s.Era == l.era {
			positions = append(positions, s.Position)
		}
	}
	return positions
}

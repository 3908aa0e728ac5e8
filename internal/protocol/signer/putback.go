package signer

import (
	"math"
	"slices"
)

// This file holds a [Server] whose home was put back to its mark, whatever the node says of its wait.

const askTheOperator = "run 'barge recover' on the signer's home, and then on the node's"

// isRecovering reports whether the signer's own operator lets a height be signed again, and its lock be given up. One order serves for one height.
func (v *Server) isRecovering(height uint64) bool {
	if height > 0 && v.recovering != height && v.config.TakeRecovery != nil && v.config.TakeRecovery() {
		v.recovering = height
	}
	return height > 0 && v.recovering == height
}

// lacksMarkedLock reports whether a record that was put back has no lock as late as the mark's.
func (v *Server) lacksMarkedLock(s *Signer) bool {
	at := v.start.Locked
	held := s.Lock(at.Height)
	return v.start.PutBack && !v.start.Proved && at.Height > 0 && (held == nil || held.At.Round < at.Round)
}

// forgotten returns the height through which the record may lack a vote or a lock, for a node that wants to vote at some height.
func (v *Server) forgotten(s *Signer, height uint64) (through uint64) {
	if v.start.Proved || !v.start.PutBack {
		return 0
	}
	for _, at := range append(slices.Clip(v.start.Marked), v.start.Locked) {
		through = max(through+1, at.Height) - 1
	}
	if v.lacksMarkedLock(s) {
		through = max(through, v.start.Locked.Height)
	}
	if v.start.LaterEra > 0 {
		through = math.MaxUint64
	}
	if through >= height && v.isRecovering(height) {
		return height - 1
	}
	return through
}

// prove ends the wait of a start. A floor takes the place of what only the mark has shown until then.
func (v *Server) prove(height uint64) error {
	s := v.signer
	floor := v.forgotten(s, height)
	if floor == math.MaxUint64 {
		return refuse("it had run under order %d before its home was put back: give the node that order, or else run 'barge recover' on the signer's home", v.start.LaterEra)
	}
	rises := floor > s.floor
	if rises {
		loss := s.loss
		loss.Unbounded = loss.Unbounded || s.Damaged() // The new log must not hide damage.
		if err := s.save(entry{floor: &floor}, entry{loss: &loss}); err != nil {
			return err
		}
	}
	if err := v.proveMark(height); err != nil {
		return err
	}
	if rises && floor >= height {
		return refuse("it had signed through height %d before its home was put back: to go on without those blocks, %s", floor, askTheOperator)
	}
	return nil
}

// proveMark has the mark prove the record. It forgets what lies beyond a height only if the operator has given that up.
func (v *Server) proveMark(height uint64) (err error) {
	k := v.config.Keeper
	if v.recovering == height {
		err = k.Prove(height)
	} else if err = k.nameCharter(); err == nil {
		err = k.mark.log.Prove()
	}
	if v.start = k.start(); err != nil {
		return err
	}
	return v.endNoteIfProved()
}

func (v *Server) endNoteIfProved() error {
	if note := v.config.Note; note != nil && note.Since > 0 && v.start.Proved {
		return note.End()
	}
	return nil
}

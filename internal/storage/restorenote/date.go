package restorenote

import "github.com/barge-chain/barge/chain"

// Moment is a time since the machine's boot. It is zero where boots have no names.
type Moment struct {
	Boot    string `json:"boot"`
	Seconds uint64 `json:"seconds"`
}

const (
	// driftSlack is how many seconds the two clocks of one machine may differ by rounding and drift.
	driftSlack = 5
	// skewSlack is how many seconds two machines' clocks may differ.
	skewSlack = 60
)

// Redate corrects a note for the wrong clocks that show at a start under the order of an era, and reports whether it has.
// Only dates tell an order from before the loss from one that was made since. In doubt the note holds, and the next order ends it.
func (k *Kept) Redate(era chain.Era) (bool, error) {
	note, present, now := k.Note, k.Present(), k.Now()
	if note.Since == 0 {
		return false, nil
	}
	if note.Written.Boot != "" && note.Written.Boot == now.Boot && now.Seconds >= note.Written.Seconds {
		if age := chain.Era(now.Seconds - note.Written.Seconds); present > note.Since+age+driftSlack { // The clock was behind.
			note.Since = present - age
		}
	}
	if latest := max(present, era+1); note.Since > latest+skewSlack { // It was ahead, and no order could end the note.
		note.Since, note.Written = latest, now
	}
	if !note.HoldsIn(era) && era > present+skewSlack && !note.IsRaised { // The order's date says nothing. A later order's is further ahead still, so this counts once.
		note.Since, note.IsRaised = era+1, true
	}
	if note == k.Note {
		return false, nil
	}
	k.Note = note
	return true, k.Copies.Write(note)
}

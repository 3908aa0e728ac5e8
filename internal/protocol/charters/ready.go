package charters

import (
	"errors"
	"iter"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// A note takes a slot from the posts, and a block has room for one note. So a newcomer does not post its readiness,
// but sends it to the validators, and now and then a proposer posts what it has heard.
const (
	// readyPerHeight is how many newcomers send theirs at each height. Each costs every node 2 ms.
	readyPerHeight = 2
	// noteEvery is the least number of heights between two such notes, unless one is full or completes its proposal.
	noteEvery = 4
	// readyPerNote lets the notes catch up after Byzantine nodes' turns.
	readyPerNote = 2 * readyPerHeight * noteEvery
	// RepeatAfter is after how many heights a newcomer that is still not on record sends a new one.
	RepeatAfter = 4 * noteEvery
)

// approved returns the notes of the proposals that lack no approval.
func (d *Desk) approved() iter.Seq[*chain.Change] {
	return func(yield func(*chain.Change) bool) {
		for _, note := range d.Agenda() {
			if note.Proposal != nil && d.env.Charter.NewestCharter().IsApproved(note.Proposal, Approvers(note)) && !yield(note) {
				return
			}
		}
	}
}

// Owed returns the members as which this node has yet to show its readiness, and for how many heights it first leaves that to other newcomers.
func (d *Desk) Owed() (members []chain.Member, wait uint64) {
	for note := range d.approved() {
		for i, member := range note.Proposal.Newcomers() {
			if member.Key == d.env.Self.Key && IsDue(note, member, d.tip.Height) {
				members, wait = append(members, member), uint64(i/readyPerHeight)
			}
		}
	}
	return members, wait
}

// Hear keeps a newcomer's readiness, and reports whether it is news. It returns an error only for what no honest peer sends.
func (d *Desk) Hear(ready chain.Readiness) (isNews bool, _ error) {
	if last, known := d.heard[ready.Member]; known && ready.Height < last.Height+RepeatAfter {
		return false, nil
	}
	for note := range d.approved() {
		if !IsDue(note, ready.Member, ready.Height) || !slices.Contains(note.Proposal.Newcomers(), ready.Member) {
			continue
		}
		at := OccasionAbove(d.env.Charter.Genesis, d.env.Store, d.tip, d.era(), nil, func(error) {}) // A block that cannot be read makes it stale.
		err := d.env.Charter.VerifyReadiness(ready, at, note.Proposal.ReadyFor())
		if err == nil {
			d.heard[ready.Member] = ready
		}
		if !errors.Is(err, chain.ErrStaleChange) {
			return err == nil, err
		}
	}
	return false, nil
}

// Gathered returns a note with the readiness that has been heard and is not on record, or nil if none is due.
func (d *Desk) Gathered() *chain.Change {
	for note := range d.approved() {
		gathered, completes := &chain.Change{Era: note.Era, Proposal: note.Proposal, Approvals: note.Approvals}, true
		for _, member := range note.Proposal.Newcomers() {
			ready, known := d.heard[member]
			if known && IsDue(note, member, ready.Height) && d.tip.Height+RepeatAfter < ready.Height+note.Proposal.ReadyFor() && len(gathered.Ready) < readyPerNote {
				gathered.Ready = append(gathered.Ready, ready)
			} else if IsDue(note, member, 0) {
				completes = false
			}
		}
		if len(gathered.Ready) == readyPerNote || len(gathered.Ready) > 0 && (completes || d.tip.Height+1 >= d.notedAt+noteEvery) {
			return gathered
		}
	}
	return nil
}

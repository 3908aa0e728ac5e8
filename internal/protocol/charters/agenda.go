// Package charters answers what may become the next charter, and whether a block may announce it.
//
// Proposals, approvals, the readiness of newcomers and rotations are committed as notes: see [chain.Change].
// Every node gathers them into an [Agenda]. Validators need not agree on that, since an announcement carries all that it is judged by.
//
//	agenda.go    plain data: what the notes add up to
//	occasion.go  what the committed blocks say of a height
//	desk.go      a replica's agenda, its verdicts, and its announcement
//	ready.go     how the readiness of newcomers gets on record
package charters

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// ErrRecorded is the refusal of a note that says nothing new.
var ErrRecorded = errors.New("all of it is on record")

// maxSigned is how many of the operator's proposals are open at most. The one with the fewest approvals gives way.
const maxSigned = 16

// Agenda has one note for each open proposal, and one for all rotations. It is never changed: its methods return a copy.
type Agenda []*chain.Change

// Find returns the note of a proposal, or nil.
func (a Agenda) Find(id chain.Hash) *chain.Change {
	if i := slices.IndexFunc(a, func(n *chain.Change) bool { return n.Proposal != nil && n.Proposal.ID() == id }); i >= 0 {
		return a[i]
	}
	return nil
}

// Proposals returns a note for each, with its approvals and nothing else. Those with the most come first.
func (a Agenda) Proposals() (notes []*chain.Change) {
	for _, n := range a {
		if n.Proposal != nil {
			notes = append(notes, &chain.Change{Era: n.Era, Proposal: n.Proposal, Approvals: n.Approvals})
		}
	}
	slices.SortStableFunc(notes, func(x, y *chain.Change) int { return len(y.Approvals) - len(x.Approvals) })
	return notes
}

// Weight counts the proposals and their approvals.
func (a Agenda) Weight() (weight uint64) {
	for _, n := range a {
		if n.Proposal != nil {
			weight += 1 + uint64(len(n.Approvals))
		}
	}
	return weight
}

// Rotations returns the note of the rotations, or nil.
func (a Agenda) Rotations() *chain.Change {
	if i := slices.IndexFunc(a, func(n *chain.Change) bool { return n.Proposal == nil }); i >= 0 {
		return a[i]
	}
	return nil
}

// With returns the agenda with what a note adds to it, or why the note is of no use. ch is the newest charter.
// Documents go before all posts, so it takes only so much from one validator that a Byzantine node cannot crowd others out.
func (a Agenda) With(ch *chain.Charter, note *chain.Change, at chain.Occasion) (Agenda, error) {
	var old, merged *chain.Change
	var err error
	switch {
	case note.Era != at.Era:
		return a, fmt.Errorf("%w: it was made in era %d, and the chain is in era %d", chain.ErrStaleChange, note.Era, at.Era)
	case note.Proposal != nil && len(note.Rotations) == 0:
		old = a.Find(note.Proposal.ID())
		merged, err = a.mergeProposal(ch, old, note, at)
	case note.Proposal == nil && len(note.Approvals)+len(note.Ready) == 0:
		old = a.Rotations()
		merged, err = mergeRotations(ch, old, note, at)
	default:
		err = errors.New("a note is about either a proposal or rotations")
	}
	if err != nil {
		return a, err
	}
	if i := slices.Index(a, old); i >= 0 {
		return slices.Replace(slices.Clone(a), i, i+1, merged), nil
	}
	signed := slices.DeleteFunc(slices.Clone(a), func(n *chain.Change) bool { return n.Proposal == nil || !n.Proposal.IsSigned() })
	if len(signed) >= maxSigned && note.Proposal != nil && note.Proposal.IsSigned() {
		weakest := slices.MinFunc(signed, func(x, y *chain.Change) int { return cmp.Compare(len(x.Approvals), len(y.Approvals)) })
		a = slices.DeleteFunc(slices.Clone(a), func(n *chain.Change) bool { return n == weakest })
	}
	return append(slices.Clip(a), merged), nil
}

func (a Agenda) mergeProposal(ch *chain.Charter, old, note *chain.Change, at chain.Occasion) (*chain.Change, error) {
	merged, isNews := &chain.Change{Era: note.Era, Proposal: note.Proposal}, old == nil
	if old != nil {
		merged.Proposal, merged.Approvals, merged.Ready = old.Proposal, slices.Clone(old.Approvals), slices.Clone(old.Ready)
	}
	m, id := merged.Proposal, merged.Proposal.ID()
	if _, err := ch.Preview(m, at); err != nil {
		return nil, err
	}
	trusting := at // A node that lacks the consent's header keeps the note, and checks it at a later review.
	trusting.HashAt = func(height uint64) chain.Hash { return cmp.Or(at.HashAt(height), m.Consent.Hash) }
	if err := ch.CheckConsentIsRecent(m, trusting); err != nil {
		return nil, err
	}
	for _, approval := range note.Approvals {
		i, known := slices.BinarySearchFunc(merged.Approvals, approval, func(x, y chain.Approval) int { return cmp.Compare(x.Validator, y.Validator) })
		if known && merged.Approvals[i] == approval {
			continue
		} else if err := ch.VerifyApproval(m, id, approval); err != nil {
			return nil, err
		} else if !known {
			merged.Approvals, isNews = slices.Insert(merged.Approvals, i, approval), true
		}
	}
	if old == nil && !m.IsSigned() && !slices.ContainsFunc(merged.Approvals, a.isFirstUnsignedOf) {
		return nil, errors.New("without the operator's signature it needs the approval of a validator that has approved no other such proposal")
	}
	newcomers := m.Newcomers()
	for _, ready := range note.Ready {
		if !slices.Contains(newcomers, ready.Member) {
			return nil, fmt.Errorf("the proposal does not add %s with those keys", ready.Member.Name)
		}
		if !IsDue(merged, ready.Member, ready.Height) {
			continue
		}
		if err := ch.VerifyReadiness(ready, at, m.ReadyFor()); err != nil {
			return nil, err
		}
		merged.Ready = append(slices.DeleteFunc(merged.Ready, func(r chain.Readiness) bool { return r.Member == ready.Member }), ready)
		isNews = true
	}
	if !isNews {
		return nil, ErrRecorded
	}
	slices.SortFunc(merged.Ready, func(x, y chain.Readiness) int {
		return slices.Index(newcomers, x.Member) - slices.Index(newcomers, y.Member)
	})
	return merged, nil
}

func (a Agenda) isFirstUnsignedOf(approval chain.Approval) bool {
	return !slices.ContainsFunc(a, func(n *chain.Change) bool {
		return n.Proposal != nil && !n.Proposal.IsSigned() && Approvers(n).Has(approval.Validator)
	})
}

// Approvers returns the validators that a note has the approvals of.
func Approvers(note *chain.Change) (validators chain.Set) {
	for _, approval := range note.Approvals {
		validators.Add(approval.Validator)
	}
	return validators
}

// IsDue reports whether a newcomer's readiness at a height would be news. It is renewed once half of its time is over.
func IsDue(note *chain.Change, newcomer chain.Member, height uint64) bool {
	return !slices.ContainsFunc(note.Ready, func(r chain.Readiness) bool {
		return r.Member == newcomer && height < r.Height+note.Proposal.ReadyFor()/2
	})
}

func mergeRotations(ch *chain.Charter, old, note *chain.Change, at chain.Occasion) (*chain.Change, error) {
	merged := &chain.Change{Era: note.Era}
	if old != nil {
		merged.Rotations = slices.Clone(old.Rotations)
	}
	before := len(merged.Rotations)
	for _, r := range note.Rotations {
		i := slices.IndexFunc(merged.Rotations, func(other chain.Rotation) bool { return other.Member.Name == r.Member.Name })
		if i >= 0 && merged.Rotations[i].Member == r.Member {
			continue
		} else if err := ch.VerifyRotation(r, at); err != nil {
			return nil, err
		} else if i >= 0 {
			return nil, fmt.Errorf("%s has another rotation waiting", r.Member.Name)
		}
		merged.Rotations = append(merged.Rotations, r)
	}
	if len(merged.Rotations) == before {
		return nil, ErrRecorded
	}
	slices.SortFunc(merged.Rotations, func(x, y chain.Rotation) int { return ch.IndexOfName(x.Member.Name) - ch.IndexOfName(y.Member.Name) })
	return merged, ch.CheckRotations(merged.Rotations, at)
}

// Under returns what is left of the agenda under the newest charter at an occasion. It checks every signature again.
func (a Agenda) Under(ch *chain.Charter, at chain.Occasion) (left Agenda) {
	for _, note := range a {
		if m := note.Proposal; m != nil {
			if _, err := ch.Preview(m, at); err != nil { // As at each boundary, where every node has the proposal that has just come into force.
				continue
			}
		}
		fresh := *note // A part that has run out must cost no other.
		fresh.Ready = slices.DeleteFunc(slices.Clone(note.Ready), func(r chain.Readiness) bool {
			return note.Proposal == nil || ch.VerifyReadiness(r, at, note.Proposal.ReadyFor()) != nil
		})
		fresh.Rotations = slices.DeleteFunc(slices.Clone(note.Rotations), func(r chain.Rotation) bool { return ch.VerifyRotation(r, at) != nil })
		left, _ = left.With(ch, &fresh, at)
	}
	return left
}

// Announce returns the announcement of one of an agenda's notes, or why the block of an occasion could not carry it.
func Announce(ch *chain.Charter, note *chain.Change, at chain.Occasion) (*chain.Change, error) {
	if m := note.Proposal; m != nil && !ch.IsApproved(m, Approvers(note)) {
		return nil, chain.ErrLacksApprovals // This is the usual state, and must cost no signature.
	}
	announcement := *note
	announcement.Announces = true
	_, err := ch.Judge(&announcement, at)
	return &announcement, err
}

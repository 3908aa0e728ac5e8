package charters

import (
	"errors"
	"fmt"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/protocol/host"
	"github.com/barge-chain/barge/internal/protocol/registry"
	"github.com/barge-chain/barge/internal/storage/store"
)

// refusal is final, as that of a registry is. Whoever has posted the change posts another.
type refusal struct{ error }

func (r refusal) Error() string   { return "the change to the charter is refused: " + r.error.Error() }
func (r refusal) Unwrap() []error { return []error{r.error, registry.ErrRefused} }

// Desk is a replica's agenda, and its verdict on the changes that the current height could carry.
type Desk struct {
	// IsIncomplete is set while a peer that claims more proposals is being asked for them.
	IsIncomplete bool

	env        *host.Env
	registries *registry.Keeper
	era        func() chain.Era

	tip      chain.Anchor
	agenda   Agenda
	reviewed *chain.Charter // the newest when the agenda was last checked; nil before that
	reviewAt uint64         // the height at which that is due again
	verdicts map[chain.Hash]error

	heard   map[chain.Member]chain.Readiness // the latest of each newcomer, whether on record or not
	notedAt uint64                           // the height of the last note that had any
}

// NewDesk returns a Desk that must be given the tip before any other use.
func NewDesk(env *host.Env, registries *registry.Keeper, era func() chain.Era) *Desk {
	return &Desk{env: env, registries: registries, era: era, agenda: env.Charters.Notes(), verdicts: map[chain.Hash]error{}, heard: map[chain.Member]chain.Readiness{}}
}

// Follow turns to the height above a new tip.
func (d *Desk) Follow(tip chain.Anchor) {
	d.tip = tip
	clear(d.verdicts)
}

func (d *Desk) occasion(ledger Ledger, tip chain.Anchor) chain.Occasion {
	return OccasionAbove(d.env.Charter.Genesis, ledger, tip, d.era(), d.registries.Held(), func(err error) {
		if !errors.Is(err, store.ErrUnlinked) { // A consent may name a header that is still to come. It then votes for no announcement of that.
			d.env.Check(err)
		}
	})
}

// Agenda returns what is on record, less what the chain has passed by.
func (d *Desk) Agenda() Agenda {
	newest := d.env.Charter.NewestCharter()
	if len(d.agenda) > 0 && d.tip.Height+chain.CharterDelay < newest.Approved().From {
		return nil // The notes may be of blocks that this node has yet to fetch again.
	}
	if len(d.agenda) > 0 && (newest != d.reviewed || d.tip.Height >= d.reviewAt) {
		d.agenda = d.agenda.Under(newest, d.occasion(d.env.Store, d.tip))
		d.reviewed, d.reviewAt = newest, d.tip.Height+chain.CharterDelay
		d.warnOfVersions()
	}
	return d.agenda
}

func (d *Desk) warnOfVersions() {
	for _, note := range d.agenda {
		if m := note.Proposal; m != nil && m.Version > chain.CurrentVersion {
			d.env.Logger.Warn("a proposed charter needs a newer release, and this node will stop once that is announced", "release", m.Release, "approvals", len(note.Approvals))
		}
	}
}

// State is what a [Desk] shows to other goroutines.
type State struct {
	Charter    *chain.Charter // of the replica
	Agenda     Agenda
	Registries []*chain.Registry // that a new charter must fit
	Era        chain.Era

	IsIncomplete bool // as in the Desk
}

// State returns that as of now.
func (d *Desk) State() State {
	return State{d.env.Charter, d.Agenda(), d.registries.Held(), d.era(), d.IsIncomplete}
}

// Check returns nil if a blob is worth a place in the block of the current height, and otherwise an error that wraps [registry.ErrRefused].
func (d *Desk) Check(blob chain.Blob) error {
	const mostVerdicts = 64
	err, known := d.verdicts[blob.Commitment()]
	if !known {
		var change *chain.Change
		if change, err = chain.DecodeChange(blob.Bytes()); err == nil && change.Announces {
			err = d.judge(change)
		} else if err == nil {
			_, err = d.Agenda().With(d.env.Charter.NewestCharter(), change, d.occasion(d.env.Store, d.tip))
		}
		if len(d.verdicts) < mostVerdicts && d.registries.HoldsAll() {
			d.verdicts[blob.Commitment()] = err
		}
	}
	if err != nil {
		return refusal{err}
	}
	return nil
}

func (d *Desk) judge(announcement *chain.Change) error {
	if !d.registries.HoldsAll() {
		return errors.New("this node lacks a registry that the charter must fit")
	}
	_, err := d.env.Charter.Judge(announcement, d.occasion(d.env.Store, d.tip))
	return err
}

// Announces reports whether a blob of [chain.CharterNamespace] is meant to announce a charter. Validators
// judge only those. A note changes nothing, and each node takes from it what it can use.
func Announces(blob chain.Blob) bool {
	change, err := chain.DecodeChange(blob.Bytes())
	return err == nil && change.Announces
}

// Commit durably takes the charters and notes of blocks that the store is about to commit. So no crash leaves a tip without its charter.
func (d *Desk) Commit(blocks []chain.Block) error {
	g, agenda := d.env.Charter.Genesis, d.Agenda()
	before := agenda
	for _, b := range blocks {
		h := b.Header()
		g.NoteCommit(b.Certified)
		if link, announces := b.Link(); announces {
			if _, err := g.Learn(link); err != nil {
				return fmt.Errorf("a quorum has announced a charter in block %d that no honest validator would: %w", h.Height, err)
			}
		} else if ref, ok := h.Document(); ok && ref.Namespace == chain.CharterNamespace && h.Height+chain.CharterDelay >= g.NewestCharter().Approved().From {
			note, err := chain.DecodeChange(b.Blobs()[slices.Index(h.Blobs, ref)].Bytes())
			if err == nil && blocks[0].Header().Parent == d.tip.Hash { // After a jump the blocks below are not here to check it by.
				agenda, err = agenda.With(g.NewestCharter(), note, d.occasion(extended{d.env.Store, blocks}, chain.Anchor{Height: h.Height - 1, Uptime: h.Uptime}))
				if err == nil && len(note.Ready) > 0 {
					d.notedAt = h.Height
				}
			}
		}
	}
	if err := d.env.Charters.Keep(g); err != nil || slices.Equal(agenda, before) {
		return err
	}
	d.agenda = agenda
	return d.env.Charters.KeepNotes(agenda)
}

// Learn durably takes what is genuine and still open of a peer's proposals, and reports whether any of it was news.
func (d *Desk) Learn(notes Agenda) bool {
	before := d.Agenda()
	agenda, at := before, OccasionAbove(d.env.Charter.Genesis, d.env.Store, d.tip, d.era(), d.registries.Held(), func(error) {})
	for _, note := range notes.Proposals() {
		agenda, _ = agenda.With(d.env.Charter.NewestCharter(), note, at)
	}
	if slices.Equal(agenda, before) {
		return false
	}
	d.agenda = agenda
	return d.env.Check(d.env.Charters.KeepNotes(agenda))
}

// extended is a ledger with the blocks that it is about to commit.
type extended struct {
	Ledger
	blocks []chain.Block
}

func (e extended) Brief(height uint64) (*chain.Brief, error) {
	if first := e.blocks[0].Header().Height; height >= first {
		return e.blocks[height-first].Header().Brief(), nil
	}
	return e.Ledger.Brief(height)
}

// Announcement returns one that the block of the current height could carry, or nil. A proposal goes before rotations.
func (d *Desk) Announcement() *chain.Change {
	agenda := d.Agenda()
	if len(agenda) == 0 || d.env.Charter.Successor() != nil || !d.registries.HoldsAll() {
		return nil
	}
	var rotations *chain.Change
	at := d.occasion(d.env.Store, d.tip)
	for _, note := range agenda {
		if announcement, err := Announce(d.env.Charter, note, at); err == nil && note.Proposal != nil {
			return announcement
		} else if err == nil {
			rotations = announcement
		}
	}
	return rotations
}

package store

import "slices"

// Wholeness says whether a node has its whole window, which is what an operator goes by before destroying another copy.
// It follows from what is on the disk, and no part of it passes with time.
type Wholeness struct {
	// Debt is the blocks and headers below a base that are still to come.
	Debt
	// Unsurveyed says that the store has yet to look for missing files since it was opened: see [Store.Survey].
	Unsurveyed bool
	// Damaged counts the blocks of the window that lack a blob or their certificate, and that a peer may have.
	Damaged uint64
	// Lost counts those that every peer has said it lacks too. They do not count against the node, or one lost blob would take all nodes out of service.
	Lost uint64
	// SilentCold is [Store.HasSilentCold].
	SilentCold bool
	// NoPositions says that those of the ordered namespaces are not known at the tip.
	NoPositions bool
	// Uncopied says that the node has yet to copy attestations that nobody could sign again. They are not in the store, so its caller sets this.
	Uncopied bool
	// From is the first height from which no block is owed or damaged.
	From uint64
}

// IsWhole reports whether nothing counts against the node.
func (w Wholeness) IsWhole() bool { return w.Reason() == "" }

// Reason returns the first thing that counts against the node, or nothing.
func (w Wholeness) Reason() string {
	switch {
	case w.Lacks > 0:
		return "fetching the older blocks of its window"
	case w.IsFilling():
		return "fetching older headers"
	case w.SilentCold:
		return "it cannot read the blobs of a cold folder"
	case w.Damaged > 0:
		return "fetching again the blocks that it lacks a part of"
	case w.Unsurveyed:
		return "looking for blocks that its disk has lost"
	case w.NoPositions:
		return "fetching the positions of the ordered namespaces"
	case w.Uncopied:
		return "copying the attestations of retired validators"
	}
	return ""
}

// Wholeness does not touch the disk.
func (s *Store) Wholeness() Wholeness {
	// A block goes on record as damaged before any of the other facts stops counting it, so the record is read last.
	w := Wholeness{SilentCold: s.HasSilentCold(), Unsurveyed: s.rebuild.Load() != nil || s.unsurveyed.Load() > 0}
	bounds, damage := s.Bounds(), s.Damage()
	w.Debt, w.From, w.NoPositions = bounds.Debt, bounds.Whole(), s.positions.areLacking()
	w.Lost, w.Damaged = damage.Count(bounds.Oldest())
	if last := len(damage.Runs) - 1; last >= 0 {
		w.From = max(w.From, damage.Runs[last].High+1)
	}
	return w
}

// WholenessOnDisk is [Store.Wholeness] for a report. It counts an owed block of which only a part has come as owed, and not as damaged.
func (s *Store) WholenessOnDisk() (Wholeness, error) {
	w := s.Wholeness()
	owed, err := read(s, func() ([]uint64, error) { return s.index.Owed(s.Bounds().Oldest()) })
	if len(owed) > 0 {
		w.Damaged, w.Lacks = w.Damaged-min(w.Damaged, uint64(len(owed))), max(w.Lacks, slices.Max(owed))
	}
	return w, err
}

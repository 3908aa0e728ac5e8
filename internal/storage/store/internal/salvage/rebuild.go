package salvage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/catfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/hdrfile"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

// A store that finds a catalog and no index rebuilds the index. It first copies
// the catalog into it, then the older headers, of which its caller fetches any
// that have no copy here, and then finds the blobs of any block whose entry was damaged.
//
// Until the last step the store shows the bounds of an empty chain, refuses
// new blocks and changes no segment that has not expired. Every step is one synced batch that also
// records how far the rebuild has come, so a crash repeats one step at most.

// Stage is what a rebuild is doing.
type Stage string

// The stages of a rebuild, in order.
const (
	ReadingCatalog  Stage = "catalog" // copying the entries of the blocks that are held
	FetchingHeaders Stage = "headers" // copying the older headers, or waiting for [store.Store.Backfill]
	LocatingBlobs   Stage = "blobs"   // looking for blocks that had no entry, and for their blobs
)

// Rebuild says how far a rebuild has come. The zero value means that none is under way.
type Rebuild struct {
	Stage  Stage
	Height uint64 // the tip that the store will have
	Left   uint64 // heights that this stage still has to pass
	// Missing is the highest header that is needed from a peer, if any is, while FetchingHeaders.
	Missing indexdb.Link
}

const (
	// With [hdrfile.BlobsPerStep], this bounds the memory of a step: 1.5 MB with six blobs a block and 120 validators, and 25 MB at most.
	entriesPerStep = 256
	usualRefSize   = 48
	// MaxUndescribed is how many bytes of segments may follow the catalog's last
	// entry. They are taken for staged blobs, which are soon forgotten. A power cut
	// leaves a segment and a batch at most, so more means that catalog files are lost,
	// unless failed rounds can leave that much.
	MaxUndescribed = segfile.UsualSegmentBytes * 3 / 2
)

// Claim gives a new index its first state, which begins a rebuild if the catalog has any entry.
// Failed rounds can leave mostStaged bytes.
func (s *Salvager) Claim(mostStaged int64) error {
	next, changes := *s.Ledger.State(), s.Index.NewBatch()
	top, err := s.Catalog.Last(0)
	if err != nil {
		return err
	}
	var described segfile.Location
	if top != nil {
		// Without its charter the entry's checksum must do, as an index's does. An order may have voided that charter, so it may never come.
		if _, err := s.Genesis.CertifyCommit(top.Proof); err != nil && !errors.Is(err, chain.ErrUnknownCharter) {
			return fmt.Errorf("cannot rebuild the index from the catalog in %s: %w", s.Catalog.Dir, err)
		}
		changes.SetBlock(top.Proof, top.Layout)
		described, next.Staging = top.Layout.End, pastReserved(next.Staging, top.Layout)
		next.Rebuild = indexdb.RebuildState{Goal: top.Bounds(), Copied: top.Kept - 1, Located: top.Kept - 1}
	}
	if err := s.SetAside(described, next.Rebuild.Goal.Tip.Height, mostStaged); err != nil {
		return err
	}
	return s.Ledger.Apply(changes, next)
}

// Rebuilder takes a store through a rebuild. Its methods need the store's writing lock.
type Rebuilder struct {
	store    *Salvager
	progress atomic.Pointer[Rebuild]
	linked   atomic.Pointer[indexdb.Span] // the headers to which the hash chain leads from the certified top; nil until it has been followed
	Locator  locator
}

// HasLinked needs no lock.
func (r *Rebuilder) HasLinked(height uint64) bool {
	linked := r.linked.Load()
	return linked != nil && linked.Low <= height && height <= linked.High
}

// Progress needs no lock.
func (r *Rebuilder) Progress() Rebuild { return *r.progress.Load() }

// ResumeRebuild goes on with the rebuild that the state records.
func (s *Salvager) ResumeRebuild() *Rebuilder {
	r, st := &Rebuilder{store: s, Locator: locator{store: s}}, s.Ledger.State().Rebuild
	r.report(ReadingCatalog, st.Goal.Tip.Height-1-st.Copied, indexdb.Link{})
	return r
}

func (r *Rebuilder) report(stage Stage, left uint64, missing indexdb.Link) {
	r.progress.Store(&Rebuild{stage, r.store.Ledger.State().Rebuild.Goal.Tip.Height, left, missing})
}

// Step does a bounded part of the work. The last step leaves its batch and its state to finish.
func (r *Rebuilder) Step(finish func(*indexdb.Batch, indexdb.State) error) error {
	next := *r.store.Ledger.State()
	switch top := next.Rebuild.Goal.Tip.Height; {
	case next.Rebuild.Copied < top-1:
		return r.copyEntries(next)
	case r.progress.Load().Stage != LocatingBlobs:
		return r.Link(next)
	case next.Rebuild.Located < top-1:
		err := r.Locator.step(next)
		r.report(LocatingBlobs, top-1-r.store.Ledger.State().Rebuild.Located, indexdb.Link{})
		return err
	}
	return r.finish(next, finish)
}

// copyEntries moves the next run of linked entries into the index. They are
// stored like backfilled headers, so that [store.Store.Missing] finds the gaps between runs.
func (r *Rebuilder) copyEntries(next indexdb.State) (err error) {
	s, st := r.store, &next.Rebuild
	var first, last *chain.Brief
	changes, end := s.Index.NewBatch(), min(st.Copied+entriesPerStep, st.Goal.Tip.Height-1)
	var entries []*catfile.Entry
	for blobs := 0; st.Copied < end && blobs < hdrfile.BlobsPerStep; st.Copied++ {
		if len(entries) == 0 {
			if entries, err = s.Catalog.ReadFrom(st.Copied+1, end, (hdrfile.BlobsPerStep-blobs)*usualRefSize); err != nil {
				return err
			}
		}
		e := entries[0]
		if entries = entries[1:]; last != nil && (e == nil || e.Header.Parent != last.Hash()) {
			break
		}
		if e != nil {
			if e.IsSkipped() {
				changes.SetOutline(e.Header.Outline())
			} else {
				changes.SetBlock(e.Proof, e.Layout)
			}
			last, blobs = e.Header.Brief(), blobs+len(e.Header.Blobs)
			first = cmp.Or(first, last)
			next.Staging = pastReserved(next.Staging, e.Layout)
		}
	}
	if first != nil {
		if next.Backfilled, err = s.Ledger.SpansWith(&next, first, last); err != nil {
			return err
		}
	} else if st.Copied < st.Goal.Older.High { // Years may have been skipped.
		e, err := s.Catalog.First(st.Copied + 1)
		if err != nil {
			return err
		} else if e != nil {
			st.Copied = min(e.Header.Height, st.Goal.Tip.Height) - 1
		}
	}
	if err := s.Ledger.Apply(changes, next); err != nil {
		return err
	}
	r.report(ReadingCatalog, st.Goal.Tip.Height-1-st.Copied, indexdb.Link{})
	return nil
}

// pastReserved moves staging past any segment that a rebuild by an earlier version
// reserved for the blobs of a layout. They would otherwise be taken for staged ones.
func pastReserved(staging segfile.Location, l segfile.Layout) segfile.Location {
	for _, r := range l.Runs {
		if at := r.At; at.Segment < segfile.FirstShelf && !at.Before(l.End) && !at.Before(staging) {
			staging = segfile.Location{Segment: at.Segment + 1}
		}
	}
	return staging
}

// Link looks whether the hash chain leads from the certified top down to the genesis, and extends it with the store's own copies.
func (r *Rebuilder) Link(next indexdb.State) error {
	top, err := r.store.Index.Brief(next.Rebuild.Goal.Tip.Height)
	if err != nil {
		return err
	}
	link, missing, err := r.store.Ledger.Missing(top)
	if err != nil {
		return err
	}
	r.linked.Store(&indexdb.Span{Low: link.Height + 1, High: top.Height})
	if !missing || next.Rebuild.Goal.Unlinked.Has(link.Height) {
		r.report(LocatingBlobs, top.Height-1-next.Rebuild.Located, indexdb.Link{})
		return nil
	}
	if link.Height >= next.Rebuild.Goal.Earliest && r.store.mayHaveOnlyCopies() { // The store holds that block, so its entry is lost.
		if err := r.store.saveDiscardedIndex(); err != nil {
			return err
		}
	}
	own, err := r.store.HeaderFiles.Linked(link)
	if err != nil {
		return err
	}
	if canWait, err := r.canWait(next.Rebuild.Goal, link.Height, len(own) > 0); err != nil {
		return err
	} else if canWait {
		return r.owe(next, link.Height)
	}
	if len(own) == 0 {
		r.report(FetchingHeaders, link.Height, link)
		return nil
	}
	slices.Reverse(own)
	r.report(FetchingHeaders, own[0].Height-1, indexdb.Link{})
	return r.store.Ledger.Backfill(own)
}

// LongPast is how many expired heights are not worth putting off.
const LongPast = 16 << 10

// canWait reports whether the node can run without the headers up to a height, and get them meanwhile.
// That is for a long past of which the store has copies, and for what lies far enough below a base, of which it may never have had any.
func (r *Rebuilder) canWait(goal indexdb.Bounds, height uint64, hasCopy bool) (bool, error) {
	s, unplaced := r.store, indexdb.Debt{Unlinked: indexdb.Span{Low: 1, High: height}}.Unplaced()
	isLongPast := hasCopy && unplaced.High < goal.Kept && height > LongPast
	isBelowBase := !hasCopy && unplaced.High <= goal.Older.High && !s.mayHaveOnlyCopies()
	if !isLongPast && !isBelowBase {
		return false, nil
	}
	if suffices, err := s.Ledger.Suffices(height, goal.Tip); !suffices {
		return false, err
	}
	if isBelowBase {
		if wasLinked, err := s.HeaderFiles.HasAnyFrom(height); wasLinked || err != nil { // Those are written only once no header below them is missing.
			return false, err
		}
	}
	needsAll, err := s.HasSetAside()
	return !needsAll && err == nil, err
}

// owe goes on without the headers up to a height.
func (r *Rebuilder) owe(next indexdb.State, height uint64) error {
	st := &next.Rebuild
	st.Goal.Unlinked = indexdb.Span{Low: 1, High: height}
	st.Located = max(st.Located, st.Goal.Unplaced().High)
	if err := r.store.Ledger.Apply(r.store.Index.NewBatch(), next); err != nil {
		return err
	}
	r.report(LocatingBlobs, st.Goal.Tip.Height-1-st.Located, indexdb.Link{})
	return nil
}

// finish gives the store the bounds that it had at the catalog's last entry.
func (r *Rebuilder) finish(next indexdb.State, write func(*indexdb.Batch, indexdb.State) error) error {
	s, goal := r.store, next.Rebuild.Goal
	top, err := indexdb.Get(s.Index, indexdb.Key(indexdb.TagLayout, goal.Tip.Height), segfile.DecodeLayout, nil)
	if err != nil {
		return err
	}
	// Headers that came from a peer have no other copy here.
	if err := s.HeaderFiles.WriteBelow(goal.Tip.Height, (goal.Tip.Height+1)/catfile.EntriesPerFile, hdrfile.DraftSuffix); err != nil {
		return err
	}
	if next.Staging.Before(top.End) { // See pastReserved for when it is not.
		next.Staging = top.End
	}
	goal.Lacks = goal.Older.High
	if err := s.Ledger.SettleLacks(&goal); err != nil {
		return err
	}
	next.Bounds, next.Swept, next.Cataloged = goal, goal.Kept, goal.Tip.Height-min(goal.Tip.Height, catfile.EntriesPerFile)
	next.Rebuild, next.Backfilled = indexdb.RebuildState{}, [indexdb.MaxSpans]indexdb.Span{}
	changes := s.Index.NewBatch()
	changes.DeleteTag(indexdb.TagRecord)
	top.End = next.Staging // Until there is a later entry, this one must describe the reserved segments to the next rebuild.
	changes.Set(indexdb.Key(indexdb.TagLayout, goal.Tip.Height), top.Encode())
	return write(changes, next)
}

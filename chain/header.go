package chain

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Header is everything that validators agree on about a block. Once built it
// is shared freely and never changed.
type Header struct {
	Version    Version
	ChainID    string
	Validators Hash       // of the validator set
	Charter    Succession // the one that governs this block, and any that is pending
	Height     uint64
	Parent     Hash
	Landmarks  Landmarks
	Time       Time
	Slot       Time          // where the schedule stands; see [Pace]
	Elapsed    time.Duration // since the genesis; see [Genesis.ElapsedAt]
	Uptime     time.Duration // the part of that in which blocks were being made; see [Genesis.Expired]
	Pause      time.Duration // for how much longer the uptime stands still, because block time was set back
	Doubt      Doubt         // of Time, after a leap
	Registry   Succession    // the one that governs this block, and any that is pending
	Round      int           // in which it was built; it may commit in a later one
	Proposer   int
	Echo       uint64 // the nonce of a validator that has lost its record, or zero; it shows that one that the block is newer than its start
	Heard      Set    // validators that the proposer had lately heard from
	Missed     Set    // proposers of this height's earlier rounds, and the parent's if its round failed
	Complaints Set    // validators that the proposer has seen waste their turns; nobody checks it
	Slowest    Set    // the third whose turns it has seen take longest, in the last headers of a lap; nor this

	Rows     []RowRef
	Skips    Set  // the positions, counted through all the rows, of the blobs that are not in the block
	Sections Hash // the [SectionsRoot] of Blobs
	Traces   Hash // the SHA-256 of the [Trace] of each of Blobs

	// These are zero before [Version3].
	Tails Hash // the SHA-256 of the [Tail] of each of Blobs
	// Outlived is the proposer's own word that the blocks below this height have had their whole window, by its monotonic
	// clock. Nobody checks it, so it costs no round, and it counts only once a quorum of proposers has said as much.
	Outlived uint64
	// Positions is the hash of the ordered namespaces' [Positions] after this block. Validators check it, since it takes the parent's.
	// It is zero before [Version4].
	Positions Hash
	// ShardRoots is reserved for the root of each row's shards. Only an empty list is valid.
	ShardRoots []Hash

	// The hash covers these two lists by way of the rows' roots. See [Brief].
	Blobs   []BlobRef // that the block commits
	Skipped []BlobRef // that it does not, for any purpose; they are needed only to compute the roots, and have no [Mark]
}

// Anchor is what a new block builds on: the last header, or at height 0 the genesis.
type Anchor struct {
	Version    Version
	Height     uint64
	Hash       Hash
	Time, Slot Time
	Elapsed    time.Duration
	Uptime     time.Duration
	Pause      time.Duration
	Doubt      Doubt
	Registry   Succession
	Landmarks  Landmarks
}

// Anchor returns what the first block builds on.
func (g *Genesis) Anchor() Anchor {
	return Anchor{Hash: g.hash, Time: g.Time, Slot: g.Time, Registry: Succession{InForce: g.FirstRegistry.Hash()}}
}

// Anchor returns what the block after h builds on.
func (h *Header) Anchor() Anchor {
	return Anchor{h.Version, h.Height, h.Hash(), h.Time, h.Slot, h.Elapsed, h.Uptime, h.Pause, h.Doubt, h.Registry, h.Landmarks}
}

// Hash is the digest that votes sign.
func (h *Header) Hash() Hash { return (*Brief)(h).Hash() }

// Extend completes a draft, which holds the proposer's own choices (Time, Round,
// Proposer, Echo, Heard, Missed, Complaints, Slowest, Outlived, Positions and [Header.SetRows]), with the fields that follow from its parent.
// A draft whose Blobs are not those of its rows gets rows without posts for them.
func (ch *Charter) Extend(parent Anchor, draft Header) *Header {
	if !draft.matchesRows() {
		draft.Rows, draft.Skips, draft.Skipped = ch.bareRows(draft.Blobs), nil, nil
	}
	draft.Version, draft.ChainID, draft.Validators = ch.Version, ch.ChainID, ch.validatorsHash
	draft.summarise()
	draft.Outlived, draft.ShardRoots = min(draft.Outlived, parent.Height), nil
	if ch.Version < Version3 {
		draft.Outlived = 0
	}
	if ch.Version < Version4 {
		draft.Positions = Hash{}
	}
	draft.Charter = ch.successionAt(parent.Height + 1)
	draft.Height, draft.Parent, draft.Landmarks = parent.Height+1, parent.Hash, landmarksAfter(parent)
	draft.Slot = ch.slot(parent, draft.Time, ch.WeightOf(draft.Blobs))
	draft.Elapsed = ch.ElapsedAt(parent, draft.Time)
	credited := ch.credited(parent, draft.Time, draft.Round)
	draft.Doubt = ch.doubtAt(parent, draft.Time, credited, len(draft.Blobs) > 0)
	draft.Uptime, draft.Pause = uptimeAt(parent, draft.ReceiptDate(), credited)
	draft.Registry = registryAfter(parent, &draft)
	return &draft
}

// ValidateHeader applies the rules that need only the parent. The rules that need more history (whose turn it was,
// repeated blobs) are the validators'. A header of an earlier version is valid only if a quorum has voted for it.
func (g *Genesis) ValidateHeader(parent Anchor, h *Header) error {
	ch := g.CharterAt(parent.Height + 1)
	if err := ch.validateLink(parent, h); err != nil {
		return err
	}
	switch {
	case h.Proposer >= len(ch.Validators):
		return errors.New("the header's proposer is not a validator")
	case !ch.IsQuorum(ch.Power(h.Heard)):
		return errors.New("the header shows less than a quorum as heard")
	case h.Height == ch.From && ch.Power(h.Heard) != ch.totalPower:
		return errors.New("the first header of a charter does not show everybody as heard")
	}
	if ref, found := firstRepeat(h.Blobs); found {
		return fmt.Errorf("the header lists blob %s twice", ref.Commitment)
	}
	return validateChanges(parent, h)
}

// validateLink checks the fields that follow from the parent.
func (ch *Charter) validateLink(parent Anchor, h *Header) error {
	switch listed := h.Listed(); {
	case len(listed) > ch.MaxBlobs:
		return fmt.Errorf("the header lists %d blobs; the limit is %d", len(listed), ch.MaxBlobs)
	case SizeOf(listed) > ch.BlockBytes:
		return fmt.Errorf("the header lists %d bytes; the limit is %d", SizeOf(listed), ch.BlockBytes)
	case !ch.AllowsRows(h.Rows...):
		return errors.New("the header's rows are too many or too large")
	case h.Version < Version4 && slices.ContainsFunc(listed, BlobRef.IsMarked):
		return fmt.Errorf("the header has version %d, and a blob of an ordered namespace", h.Version)
	case h.Version < parent.Version:
		return fmt.Errorf("the header has version %d, and its parent %d", h.Version, parent.Version)
	case h.Version == 0 && ch.Number == 0 && ch.Version == unstatedVersion:
		return ch.validateUnversioned(parent, h)
	case h.Time < ch.Earliest(parent, ch.WeightOf(h.Blobs)) && !ch.SetsBack(parent, h.Time):
		return errors.New("the header's time is ahead of the schedule")
	case h.Hash() != ch.expected(parent, h).Hash():
		return fmt.Errorf("the header does not follow from block %d", parent.Height)
	}
	return nil
}

// Append adds h's encoding to b: that of its [Brief], and then the references of all its rows.
func (h *Header) Append(b []byte) []byte {
	if b = appendBrief(b, h); h.Version > 0 {
		b = appendBlobRefs(b, h.Listed())
	}
	return b
}

// DecodeHeader is the inverse of [Header.Append]. It checks the references against the roots. The result does not refer to data.
func DecodeHeader(data []byte) (*Header, error) {
	return decodeVersion(data, func(r *reader) *Header {
		brief := readBrief(r)
		_, count := SizeOfRows(brief.Rows)
		listed := readList(r, count, readBlobRef)
		h, err := brief.Complete(listed)
		r.require(err == nil && slices.Equal(h.Listed(), listed))
		return h
	})
}

// decodeVersion decodes a header of any version. The function reads all but version 0.
func decodeVersion(data []byte, read func(*reader) *Header) (*Header, error) {
	switch {
	case isUnversioned(data):
		return decode(data, "header", readUnversioned)
	case len(data) >= 2 && Version(data[1]) > CurrentVersion:
		return nil, fmt.Errorf("%w header: %w", ErrMalformed, ErrNewerVersion)
	}
	return decode(data, "header", read)
}

func (r *reader) doubt() Doubt {
	d := Doubt{Date: Time(r.uint64()), Left: r.duration()}
	r.require(d.Left > 0 || d == Doubt{})
	return d
}

func appendBlobRefs(b []byte, refs []BlobRef) []byte {
	for _, ref := range refs {
		b = ref.Append(b)
	}
	return b
}

package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Version names a header's layout and rules. It never falls along a chain.
type Version uint8

// CurrentVersion is that of every header that this release builds. Version 0 is in unversioned.go.
const CurrentVersion Version = 1

// ErrNewerVersion means that a header was made by a later release.
var ErrNewerVersion = errors.New("the header's version needs a newer release of Barge")

// Header is everything that validators agree on about a block. Once built it
// is shared freely and never changed.
type Header struct {
	Version    Version
	ChainID    string
	Validators Hash       // of the validator set
	Charter    Succession // the one that governs this block, and any that is pending
	Height     uint64
	Parent     Hash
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
	Blobs      []BlobRef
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
}

// Anchor returns what the first block builds on.
func (g *Genesis) Anchor() Anchor {
	return Anchor{Hash: g.hash, Time: g.Time, Slot: g.Time, Registry: Succession{InForce: g.FirstRegistry.Hash()}}
}

// Anchor returns what the block after h builds on.
func (h *Header) Anchor() Anchor {
	return Anchor{h.Version, h.Height, h.Hash(), h.Time, h.Slot, h.Elapsed, h.Uptime, h.Pause, h.Doubt, h.Registry}
}

// Hash is the digest that votes sign.
func (h *Header) Hash() Hash {
	return Sum(h.Append(append(make([]byte, 0, 1024), "barge/1/header\x00"...)))
}

// Extend completes a draft, which holds the proposer's own choices (Time, Round,
// Proposer, Echo, Heard, Missed and Blobs), with the fields that follow from its parent.
func (ch *Charter) Extend(parent Anchor, draft Header) *Header {
	draft.Version, draft.ChainID, draft.Validators = CurrentVersion, ch.ChainID, ch.validatorsHash
	draft.Charter = Succession{InForce: ch.ID}
	draft.Height, draft.Parent = parent.Height+1, parent.Hash
	draft.Slot = ch.slot(parent, draft.Time, len(draft.Blobs))
	draft.Elapsed = ch.ElapsedAt(parent, draft.Time)
	credited := ch.credited(parent, draft.Time, draft.Round)
	draft.Doubt = ch.doubtAt(parent, draft.Time, credited)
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
	}
	for i, ref := range h.Blobs {
		if slices.ContainsFunc(h.Blobs[:i], ref.Repeats) {
			return fmt.Errorf("the header lists blob %s twice", ref.Commitment)
		}
	}
	return validateChanges(parent, h)
}

// validateLink checks the fields that follow from the parent.
func (ch *Charter) validateLink(parent Anchor, h *Header) error {
	switch {
	case len(h.Blobs) > ch.MaxBlobs:
		return fmt.Errorf("the header lists %d blobs; the limit is %d", len(h.Blobs), ch.MaxBlobs)
	case h.Version < parent.Version:
		return fmt.Errorf("the header has version %d, and its parent %d", h.Version, parent.Version)
	case h.Version == 0:
		return ch.validateUnversioned(parent, h)
	case h.Time < ch.Earliest(parent, len(h.Blobs)) && !ch.SetsBack(parent, h.Time):
		return errors.New("the header's time is ahead of the schedule")
	case !bytes.Equal(h.Append(nil), ch.expected(parent, h).Append(nil)):
		return fmt.Errorf("the header does not follow from block %d", parent.Height)
	}
	return nil
}

// Append adds h's encoding to b. That of the current version is:
//
//	0 u8 | version u8 | length u8 | chain id | validators 32 | charter | height u64 | parent 32 |
//	time i64 | slot i64 | elapsed i64 | uptime i64 | pause i64 | doubt's date i64 | doubt's left i64 |
//	registry | round u32 | proposer u16 | echo u64 | length u8 | heard | length u8 | missed | count u8 | blob references
func (h *Header) Append(b []byte) []byte {
	if h.Version == 0 {
		return h.appendUnversioned(b)
	}
	b = append(b, 0, byte(h.Version))
	b = h.Charter.append(append(appendName(b, h.ChainID), h.Validators[:]...))
	b = append(binary.BigEndian.AppendUint64(b, h.Height), h.Parent[:]...)
	b = appendInt64s(b, int64(h.Time), int64(h.Slot), int64(h.Elapsed), int64(h.Uptime), int64(h.Pause), int64(h.Doubt.Date), int64(h.Doubt.Left))
	b = h.Registry.append(b)
	b = binary.BigEndian.AppendUint32(b, uint32(h.Round))
	b = binary.BigEndian.AppendUint16(b, uint16(h.Proposer))
	b = binary.BigEndian.AppendUint64(b, h.Echo)
	return appendBlobRefs(h.Missed.append(h.Heard.append(b)), h.Blobs)
}

func readHeader(r *reader) *Header {
	r.require(r.uint8() == 0 && Version(r.uint8()) == CurrentVersion)
	return &Header{
		Version: CurrentVersion, ChainID: r.name(), Validators: r.hash(), Charter: r.succession(), Height: r.uint64(), Parent: r.hash(),
		Time: Time(r.uint64()), Slot: Time(r.uint64()), Elapsed: r.duration(), Uptime: r.duration(), Pause: r.duration(),
		Doubt: r.doubt(), Registry: r.succession(), Round: r.round(), Proposer: r.validator(), Echo: r.uint64(),
		Heard: r.set(), Missed: r.set(), Blobs: r.blobRefs(),
	}
}

// DecodeHeader is the inverse of [Header.Append]. The result does not refer to data.
func DecodeHeader(data []byte) (*Header, error) {
	switch {
	case isUnversioned(data):
		return decode(data, "header", readUnversioned)
	case len(data) >= 2 && Version(data[1]) > CurrentVersion:
		return nil, fmt.Errorf("%w header: %w", ErrMalformed, ErrNewerVersion)
	}
	return decode(data, "header", readHeader)
}

func (r *reader) doubt() Doubt {
	d := Doubt{Date: Time(r.uint64()), Left: r.duration()}
	r.require(d.Left > 0 || d == Doubt{})
	return d
}

func appendBlobRefs(b []byte, refs []BlobRef) []byte {
	b = append(b, byte(len(refs)))
	for _, ref := range refs {
		b = ref.Append(b)
	}
	return b
}

func (r *reader) blobRefs() []BlobRef { return readList(r, int(r.uint8()), readBlobRef) }

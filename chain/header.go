package chain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Header is everything that validators agree on about a block. Once built it
// is shared freely and never changed.
type Header struct {
	ChainID    string
	Validators Hash // of the validator set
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
	return Anchor{h.Height, h.Hash(), h.Time, h.Slot, h.Elapsed, h.Uptime, h.Pause, h.Doubt, h.Registry}
}

// Hash is the digest that votes sign.
func (h *Header) Hash() Hash {
	return Sum(h.Append(append(make([]byte, 0, 1024), "barge/1/header\x00"...)))
}

// Extend completes a draft, which holds the proposer's own choices (Time, Round,
// Proposer, Echo, Heard, Missed and Blobs), with the fields that follow from its parent.
func (g *Genesis) Extend(parent Anchor, draft Header) *Header {
	draft.ChainID, draft.Validators = g.ChainID, g.validatorsHash
	draft.Height, draft.Parent = parent.Height+1, parent.Hash
	draft.Slot = g.slot(parent, draft.Time, len(draft.Blobs))
	draft.Elapsed = g.ElapsedAt(parent, draft.Time)
	draft.Uptime, draft.Pause = g.uptimeAt(parent, draft.Time, draft.Round)
	draft.Doubt = g.doubtAt(parent, draft.Time, draft.Uptime)
	draft.Registry = registryAfter(parent, &draft)
	return &draft
}

// ValidateHeader applies the rules that need only the parent. The rules that
// need more history (whose turn it was, repeated blobs) are the validators'.
func (g *Genesis) ValidateHeader(parent Anchor, h *Header) error {
	switch {
	case len(h.Blobs) > g.MaxBlobs:
		return fmt.Errorf("the header lists %d blobs; the limit is %d", len(h.Blobs), g.MaxBlobs)
	case h.Time < g.Earliest(parent, len(h.Blobs)) && !g.SetsBack(parent, h.Time):
		return errors.New("the header's time is ahead of the schedule")
	case !bytes.Equal(h.Append(nil), g.Extend(parent, *h).Append(nil)):
		return fmt.Errorf("the header does not follow from block %d", parent.Height)
	case h.Proposer >= len(g.Validators):
		return errors.New("the header's proposer is not a validator")
	case !g.IsQuorum(g.Power(h.Heard)):
		return errors.New("the header shows less than a quorum as heard")
	}
	for i, ref := range h.Blobs {
		if slices.ContainsFunc(h.Blobs[:i], ref.Repeats) {
			return fmt.Errorf("the header lists blob %s twice", ref.Commitment)
		}
	}
	return validateChanges(parent, h)
}

// Append adds h's encoding to b:
//
//	length u8 | chain id | validators 32 | height u64 | parent 32 | time i64 | slot i64 | elapsed |
//	uptime | registry | round u32 | proposer | length u8 | heard | length u8 | missed | count u8 | blob references
//
// elapsed is an i64. If there is a doubt, its top bit is set, and the doubt's date and what is left of it follow as two more.
// uptime is an i64. If there is a pause, its top bit is set, and the pause follows as another i64.
// proposer is a u16. If there is an echo, its top bit is set, and the echo follows as a u64.
func (h *Header) Append(b []byte) []byte {
	b = append(appendName(b, h.ChainID), h.Validators[:]...)
	b = append(binary.BigEndian.AppendUint64(b, h.Height), h.Parent[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(h.Time))
	b = binary.BigEndian.AppendUint64(b, uint64(h.Slot))
	b = h.appendElapsed(b)
	b = h.Registry.append(h.appendUptime(b))
	b = binary.BigEndian.AppendUint32(b, uint32(h.Round))
	b = h.appendProposer(b)
	b = h.Missed.append(h.Heard.append(b))
	b = append(b, byte(len(h.Blobs)))
	for _, ref := range h.Blobs {
		b = ref.Append(b)
	}
	return b
}

// doubted is the bit of an encoded elapsed time that announces a doubt.
const doubted = 1 << 63

func (h *Header) appendElapsed(b []byte) []byte {
	if h.Doubt == (Doubt{}) {
		return binary.BigEndian.AppendUint64(b, uint64(h.Elapsed))
	}
	b = binary.BigEndian.AppendUint64(b, uint64(h.Elapsed)|doubted)
	b = binary.BigEndian.AppendUint64(b, uint64(h.Doubt.Date))
	return binary.BigEndian.AppendUint64(b, uint64(h.Doubt.Left))
}

func (r *reader) elapsed() (elapsed time.Duration, d Doubt) {
	field := r.uint64()
	if field&doubted != 0 {
		d = Doubt{Time(r.uint64()), time.Duration(r.uint64())}
		r.require(d.Left > 0)
	}
	return time.Duration(field &^ doubted), d
}

// paused is the bit of an encoded uptime that announces a pause. Headers are kept for good, and hardly any has one.
const paused = 1 << 63

func (h *Header) appendUptime(b []byte) []byte {
	if h.Pause == 0 {
		return binary.BigEndian.AppendUint64(b, uint64(h.Uptime))
	}
	b = binary.BigEndian.AppendUint64(b, uint64(h.Uptime)|paused)
	return binary.BigEndian.AppendUint64(b, uint64(h.Pause))
}

func (r *reader) uptime() (uptime, pause time.Duration) {
	field := r.uint64()
	if field&paused != 0 {
		pause = time.Duration(r.uint64())
		r.require(pause > 0)
	}
	return time.Duration(field &^ paused), pause
}

// echoed is the bit of an encoded proposer that announces an echo, which is as rare.
const echoed = 1 << 15

func (h *Header) appendProposer(b []byte) []byte {
	if h.Echo == 0 {
		return binary.BigEndian.AppendUint16(b, uint16(h.Proposer))
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(b, uint16(h.Proposer)|echoed), h.Echo)
}

func (r *reader) proposer() (proposer int, echo uint64) {
	field := r.uint16()
	if field&echoed != 0 {
		echo = r.uint64()
		r.require(echo != 0)
	}
	r.require(field&^echoed < MaxValidators)
	return int(field &^ echoed), echo
}

// DecodeHeader is the inverse of [Header.Append]. The result does not refer to data.
func DecodeHeader(data []byte) (*Header, error) {
	return decode(data, "header", func(r *reader) *Header {
		h := &Header{
			ChainID: r.name(), Validators: r.hash(), Height: r.uint64(), Parent: r.hash(),
			Time: Time(r.uint64()), Slot: Time(r.uint64()),
		}
		h.Elapsed, h.Doubt = r.elapsed()
		h.Uptime, h.Pause = r.uptime()
		h.Registry, h.Round = r.succession(), r.round()
		h.Proposer, h.Echo = r.proposer()
		h.Heard, h.Missed, h.Blobs = r.set(), r.set(), readList(r, int(r.uint8()), readBlobRef)
		return h
	})
}

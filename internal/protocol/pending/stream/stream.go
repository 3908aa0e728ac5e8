// Package stream keeps the proposal streams that a node has been sent: for
// each round an open, some ordered parts and a seal.
//
// A stream is identified by its height and round, which fix its proposer, so
// streams cannot collide. It holds signed names of rows, not their bytes, and
// only a few rounds around the current one are kept, so a [Buffer] is small
// whatever is sent to it. It is a cache: what it drops is asked for again.
package stream

import (
	"errors"
	"maps"
	"slices"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/proposers"
)

// window is how many rounds are kept on each side of the current one.
const window = 2

// Stream is what has arrived of one round's proposal.
type Stream struct {
	Open  *wire.Open
	Parts []*wire.Part // by index; nil where one is missing
	Seal  *wire.Seal
	// Proposal is the seal as it was verified.
	Proposal chain.Proposal

	named []chain.RowRef // by the parts
	added int

	unfolded map[chain.RowRef]bool
	listed   []chain.BlobRef
}

// Added counts the messages that have arrived.
func (s *Stream) Added() int { return s.added }

// Messages returns what has arrived, in the order in which it was signed.
func (s *Stream) Messages() (messages []wire.Message) {
	if s.Open != nil {
		messages = append(messages, s.Open)
	}
	for _, part := range s.Parts {
		if part != nil {
			messages = append(messages, part)
		}
	}
	if s.Seal != nil {
		messages = append(messages, s.Seal)
	}
	return messages
}

// Opened reports whether the proposer has shown any sign of life.
func (s *Stream) Opened() bool { return s.Open != nil || s.Parts != nil || s.Seal != nil }

// Rows returns the rows that the stream names. Parts only announce them
// early: once there is a seal, its header alone counts.
func (s *Stream) Rows() []chain.RowRef {
	if s.Seal != nil {
		return s.Seal.Header.Rows
	}
	return s.named
}

// Named returns the rows that the parts name, in the order of their arrival and as far as one block can have them.
func (s *Stream) Named() []chain.RowRef { return s.named }

// Unfold takes a row that a part names, once that has arrived.
func (s *Stream) Unfold(row *chain.Row) {
	if s.unfolded == nil {
		s.unfolded = map[chain.RowRef]bool{}
	}
	if !s.unfolded[row.Ref()] {
		s.unfolded[row.Ref()], s.listed = true, append(s.listed, row.Refs()...)
	}
}

// IsListed reports whether [Stream.Refs] has all the blobs that have been named.
func (s *Stream) IsListed() bool {
	return s.Seal != nil || !slices.ContainsFunc(s.named, func(row chain.RowRef) bool { return !s.unfolded[row] })
}

// Refs returns the blobs that the seal commits, or before that those of the rows that have arrived.
func (s *Stream) Refs() []chain.BlobRef {
	if s.Seal != nil {
		return s.Seal.Header.Blobs
	}
	return s.listed
}

// At returns the statement that is held for a position of this stream, or nil.
func (s *Stream) At(at chain.Position) *chain.Statement {
	switch {
	case at.Step == chain.Open && s.Open != nil:
		return &s.Open.Statement
	case at.Step == chain.Part && at.Index < len(s.Parts) && s.Parts[at.Index] != nil:
		return &s.Parts[at.Index].Statement
	case at.Step == chain.Seal && s.Seal != nil:
		return &s.Seal.Statement
	}
	return nil
}

// Claim returns the statement of a stream's message, unverified, after checking
// that the message is of its kind and of a size that can be kept.
func Claim(charter *chain.Charter, m wire.Message) (s chain.Statement, err error) {
	var ok bool
	switch m := m.(type) {
	case *wire.Open:
		s = m.Statement
		ok = s.Step == chain.Open && s.Digest.IsZero()
	case *wire.Part:
		s = m.Statement
		ok = s.Step == chain.Part && s.Index < charter.MaxRows() && s.Digest == m.Row.Hash() && charter.AllowsRows(m.Row)
	case *wire.Seal:
		s = m.Statement
		ok = s.Step == chain.Seal && charter.AllowsRows(m.Header.Rows...) && (m.Polka == nil || m.Polka.Step == chain.Prevote)
	}
	if !ok || s.Signer >= len(charter.Validators) {
		return s, errors.New("a stream message does not match its statement")
	}
	return s, nil
}

// Verified is an open, a part or a seal that its round's proposer has signed. Only [Verify] makes one.
type Verified struct {
	message  wire.Message
	signed   chain.Verified
	proposal chain.Proposal
	charter  *chain.Charter
}

// Verify checks a stream's message against the proposers of its height, a seal's certificate included.
func Verify(charter *chain.Charter, order proposers.Order, m wire.Message) (Verified, error) {
	s, err := Claim(charter, m)
	if err != nil {
		return Verified{}, err
	}
	v := Verified{message: m, charter: charter}
	if seal, ok := m.(*wire.Seal); ok {
		v.proposal, err = charter.VerifyProposal(order.Proposer(s.Round), s, seal.Header, seal.Attached())
		v.signed = v.proposal.Seal()
	} else if s.Signer != order.Proposer(s.Round) {
		err = errors.New("a stream message is not from its round's proposer")
	} else {
		v.signed, err = charter.Authenticate(s)
	}
	if err != nil {
		return Verified{}, err
	}
	return v, nil
}

// Signed returns the message's statement.
func (v Verified) Signed() chain.Verified { return v.signed }

// Polka returns that of a seal which proposes a block again, and otherwise zero.
func (v Verified) Polka() chain.Polka { return v.proposal.Polka() }

// Buffer holds the streams of one height. The zero Buffer is empty, at round 0.
type Buffer struct {
	round   int
	streams map[int]*Stream
}

// MoveTo makes a round the current one, and drops the streams far from it.
func (b *Buffer) MoveTo(round int) {
	b.round = round
	maps.DeleteFunc(b.streams, func(round int, _ *Stream) bool { return !b.Covers(round) })
}

// Round returns the current round.
func (b *Buffer) Round() int { return b.round }

// Covers reports whether a round's stream would be kept.
func (b *Buffer) Covers(round int) bool { return round >= b.round-window && round <= b.round+window }

// Len returns the number of streams held.
func (b *Buffer) Len() int { return len(b.streams) }

// Current returns the current round's stream.
func (b *Buffer) Current() *Stream { return b.Stream(b.round) }

// Stream returns a round's stream, which is empty if nothing of it is held.
func (b *Buffer) Stream(round int) *Stream {
	if s := b.streams[round]; s != nil {
		return s
	}
	return &Stream{}
}

// Header returns a sealed header by its hash, or nil.
func (b *Buffer) Header(digest chain.Hash) *chain.Header {
	for _, s := range b.streams {
		if s.Seal != nil && s.Proposal.Hash() == digest {
			return s.Seal.Header
		}
	}
	return nil
}

// Add keeps a message, if its round is covered.
func (b *Buffer) Add(v Verified) {
	at := v.signed.Statement().Position
	if !b.Covers(at.Round) {
		return
	}
	if b.streams == nil {
		b.streams = map[int]*Stream{}
	}
	s := b.Stream(at.Round)
	b.streams[at.Round] = s
	s.added++
	switch m := v.message.(type) {
	case *wire.Open:
		s.Open = m
	case *wire.Part:
		for len(s.Parts) <= at.Index {
			s.Parts = append(s.Parts, nil)
		}
		// A Byzantine node's parts could otherwise have every node keep, and write, as many blocks' worth as there are parts.
		if named := append(s.named, m.Row); s.Parts[at.Index] == nil && v.charter.AllowsRows(named...) {
			s.named = named
		}
		s.Parts[at.Index] = m
	case *wire.Seal:
		s.Seal, s.Proposal = m, v.proposal
	}
}

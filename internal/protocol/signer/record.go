package signer

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

// Lock is the latest precommit for a block.
type Lock struct {
	At     chain.Position
	Digest chain.Hash   // zero in the entry that releases a lock
	Polka  *chain.Proof // nil in a bare lock, which was adopted from a precommit
}

// record is the state that the log's entries add up to.
type record struct {
	// own has our two latest heights, by their parity. The older one matters if its
	// commit was lost with our store and nobody else has it: it must then be decided again.
	own       [2]standing
	floor     uint64
	loss      Loss
	era       chain.Era    // of the operator's last order; see [Signer.Enter]
	witnessed []Memory     // by signer
	third     []wire.Lapse // see [Signer.KeepThird]
	Vouched   Vouched
}

// Loss is what is known of the last time that the record was found to have forgotten something.
type Loss struct {
	Unbounded bool   // no floor is known to be high enough yet, so nothing is signed
	Recovered uint64 // the height through which the operator has chosen the peers' memory over a floor
}

// standing is how far we have come at one height.
type standing struct {
	height uint64
	last   chain.Statement
	round  []wire.Message // all that was signed in last's round
	lock   *Lock
	locked chain.Position // of the latest lock that it has held, even if that was released
}

// known returns the latest statement that says what was signed before it. A pass does not, since it is made for want of knowing.
func (s standing) known() chain.Statement {
	if s.last.Step != chain.Pass {
		return s.last
	}
	known := chain.Statement{Position: chain.Position{Height: s.height, Round: s.last.Round}}
	for _, m := range s.round {
		if signed, _ := statementOf(m); signed.Step != chain.Pass {
			known = signed
		}
	}
	return known
}

// at returns the standing at a height, which is empty if nothing is recorded of it.
func (r *record) at(height uint64) standing {
	if s := r.own[height%2]; s.height == height {
		return s
	}
	return standing{height: height}
}

// edit returns the standing at a height for a change. It replaces that of an older height.
func (r *record) edit(height uint64) *standing {
	r.own[height%2] = r.at(height)
	return &r.own[height%2]
}

// Height returns the highest height at which anything was signed.
func (r *record) Height() uint64 { return max(r.own[0].height, r.own[1].height) }

// entry is one change to the record. Exactly one field is set.
type entry struct {
	message   wire.Message // signed with our key
	lock      *Lock
	floor     *uint64
	loss      *Loss
	era       *chain.Era
	witnessed *chain.Statement
	third     []wire.Lapse
	vouched   *Vouched
}

func (r *record) apply(e entry) {
	switch {
	case e.message != nil:
		signed, _ := statementOf(e.message)
		s := r.edit(signed.Height)
		if signed.Round != s.last.Round {
			s.round = nil
		}
		if s.round = append(s.round, e.message); signed.Compare(s.last.Position) > 0 { // What is adopted may come before a pass.
			s.last = signed
		}
	case e.lock != nil:
		s := r.edit(e.lock.At.Height)
		if s.lock = e.lock; e.lock.Digest.IsZero() {
			s.lock = nil
		}
		if e.lock.At.Compare(s.locked) > 0 {
			s.locked = e.lock.At
		}
	case e.floor != nil:
		r.floor = *e.floor
	case e.loss != nil:
		r.loss = *e.loss
	case e.era != nil:
		r.era = *e.era
	case e.third != nil:
		r.third = e.third
	case e.vouched != nil:
		r.Vouched = Vouched{height: e.vouched.height, commitments: e.vouched.commitments}
	case e.witnessed.Signer < len(r.witnessed):
		r.witnessed[e.witnessed.Signer].add(*e.witnessed)
	}
}

// summary returns entries that add up to the whole record.
func (r *record) summary() []entry {
	entries := []entry{{floor: &r.floor}, {loss: &r.loss}, {era: &r.era}}
	if r.third != nil {
		entries = append(entries, entry{third: r.third})
	}
	if r.Vouched.commitments != nil {
		entries = append(entries, entry{vouched: &r.Vouched})
	}
	for _, s := range r.own {
		for _, m := range s.round {
			entries = append(entries, entry{message: m})
		}
		if s.locked.Step != 0 && (s.lock == nil || s.lock.At != s.locked) {
			entries = append(entries, entry{lock: &Lock{At: s.locked}})
		}
		if s.lock != nil {
			entries = append(entries, entry{lock: s.lock})
		}
	}
	for i := range r.witnessed {
		for _, statement := range r.witnessed[i].Statements() {
			entries = append(entries, entry{witnessed: &statement})
		}
	}
	return entries
}

func statementOf(m wire.Message) (chain.Statement, bool) {
	if statements := wire.Statements(m); len(statements) == 1 {
		return statements[0], true
	}
	return chain.Statement{}, false
}

// A frame of the log is a run of entries, each
//
//	kind u8 | length u32 | body
const (
	kindMessage   = iota + 1 // a message as on the wire
	kindLock                 // a Quorum message with the polka
	kindBareLock             // a statement, unsigned; one for nil releases the lock
	kindFloor                // u64
	kindWitnessed            // a statement
	kindLoss                 // recovered u64 | unbounded u8
	kindEra                  // u64
	_                        // Logs from before there were eras have this kind wherever they have an order, and so are refused.
	kindThird                // a Lapses message
	kindVouched              // height u64 | commitments
)

var errEntry = errors.New("an entry of a kind or shape that this version does not know")

func encodeFrame(entries []entry) (frame []byte) {
	for _, e := range entries {
		kind, body := e.encode()
		frame = append(binary.BigEndian.AppendUint32(append(frame, kind), uint32(len(body))), body...)
	}
	return frame
}

func (e entry) encode() (kind byte, body []byte) {
	switch {
	case e.message != nil:
		return kindMessage, wire.Encode(e.message)
	case e.lock != nil && e.lock.Polka != nil:
		return kindLock, wire.Encode(&wire.Quorum{Proof: *e.lock.Polka})
	case e.lock != nil:
		return kindBareLock, chain.Statement{Position: e.lock.At, Digest: e.lock.Digest}.Append(nil)
	case e.third != nil:
		return kindThird, wire.Encode(&wire.Lapses{Lapses: e.third})
	case e.vouched != nil:
		return kindVouched, e.vouched.encode()
	case e.floor != nil:
		return kindFloor, binary.BigEndian.AppendUint64(nil, *e.floor)
	case e.era != nil:
		return kindEra, binary.BigEndian.AppendUint64(nil, uint64(*e.era))
	case e.loss != nil:
		body = append(binary.BigEndian.AppendUint64(nil, e.loss.Recovered), 0)
		if e.loss.Unbounded {
			body[8] = 1
		}
		return kindLoss, body
	}
	return kindWitnessed, e.witnessed.Append(nil)
}

func decodeFrames(frames [][]byte) (all []entry, err error) {
	for _, frame := range frames {
		entries, err := decodeFrame(frame)
		if err != nil {
			// The log has checked the frame, so these are the bytes that were written.
			return nil, diskerr.Explain(fmt.Errorf("%w of the signing record: %w", diskerr.ErrFormat, err))
		}
		all = append(all, entries...)
	}
	return all, nil
}

func decodeFrame(frame []byte) (entries []entry, err error) {
	for len(frame) > 0 {
		if len(frame) < 5 || uint64(binary.BigEndian.Uint32(frame[1:])) > uint64(len(frame)-5) {
			return nil, errEntry
		}
		end := 5 + int(binary.BigEndian.Uint32(frame[1:]))
		e, err := decodeEntry(frame[0], frame[5:end])
		if err != nil {
			return nil, err
		}
		entries, frame = append(entries, e), frame[end:]
	}
	return entries, nil
}

func decodeEntry(kind byte, body []byte) (entry, error) {
	switch kind {
	case kindMessage:
		m, _ := wire.Decode(body)
		if _, ok := statementOf(m); ok {
			return entry{message: m}, nil
		}
	case kindLock:
		m, _ := wire.Decode(body)
		if q, ok := m.(*wire.Quorum); ok {
			return entry{lock: lockOn(q.Proof)}, nil
		}
	case kindThird:
		m, _ := wire.Decode(body)
		if l, ok := m.(*wire.Lapses); ok {
			return entry{third: l.Lapses}, nil
		}
	case kindVouched:
		if v, ok := decodeVouched(body); ok {
			return entry{vouched: v}, nil
		}
	case kindFloor:
		if len(body) == 8 {
			return entry{floor: new(binary.BigEndian.Uint64(body))}, nil
		}
	case kindEra:
		if len(body) == 8 {
			return entry{era: new(chain.Era(binary.BigEndian.Uint64(body)))}, nil
		}
	case kindLoss:
		if len(body) == 9 && body[8] <= 1 {
			return entry{loss: &Loss{Recovered: binary.BigEndian.Uint64(body), Unbounded: body[8] == 1}}, nil
		}
	case kindBareLock:
		s, err := chain.DecodeStatement(body)
		return entry{lock: &Lock{At: s.Position, Digest: s.Digest}}, err
	case kindWitnessed:
		s, err := chain.DecodeStatement(body)
		return entry{witnessed: &s}, err
	}
	return entry{}, errEntry
}

// lockOn returns the lock that precommitting in a polka's round takes.
func lockOn(polka chain.Proof) *Lock {
	at := polka.Certificate.Position
	at.Step = chain.Precommit
	return &Lock{at, polka.Certificate.Digest, &polka}
}

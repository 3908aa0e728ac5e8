package signer

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

// A frame of the log is a run of entries, each
//
//	kind u8 | length u32 | body
const (
	kindMessage  = iota + 1 // a message as on the wire
	kindLock                // a Quorum message with the polka
	kindBareLock            // a statement, unsigned; one for nil releases the lock
	kindFloor               // u64
	kindObserved            // a statement
	kindLoss                // recovered u64 | unbounded u8
	kindEra                 // u64
	_                       // Logs from before there were eras have this kind wherever they have an order, and so are refused.
	kindThird               // a LossNotices message
	kindVouched             // height u64 | commitments
	kindCharter             // number u64 | ID
	kindPolka               // a certificate

	// Only the log has these. See [packFrame].
	kindGroup   // a certificate of observed statements, which need not be a quorum
	kindShown   // the set of those whose votes in the frame's polka are observed
	kindPadding // zeros
)

const entryHead = 5

var errEntry = errors.New("an entry of a kind or shape that this version does not know")

func encodeFrame(entries []entry) (frame []byte) {
	for _, e := range entries {
		kind, body := e.encode()
		frame = appendEntry(frame, kind, body)
	}
	return frame
}

func appendEntry(frame []byte, kind byte, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(frame, kind), uint32(len(body))), body...)
}

func (e entry) encode() (kind byte, body []byte) {
	switch {
	case e.message != nil:
		return kindMessage, wire.Encode(e.message)
	case e.lock != nil && e.lock.Polka != nil:
		return kindLock, wire.Encode(&wire.Quorum{Proof: *e.lock.Polka})
	case e.lock != nil:
		return kindBareLock, chain.Statement{Position: e.lock.At, Digest: e.lock.Digest}.Append(nil)
	case e.polka != nil:
		return kindPolka, e.polka.Append(nil)
	case e.third != nil:
		return kindThird, wire.Encode(&wire.LossNotices{LossNotices: e.third})
	case e.vouched != nil:
		return kindVouched, e.vouched.encode()
	case e.floor != nil:
		return kindFloor, binary.BigEndian.AppendUint64(nil, *e.floor)
	case e.era != nil:
		return kindEra, binary.BigEndian.AppendUint64(nil, uint64(*e.era))
	case e.under != nil:
		return kindCharter, append(binary.BigEndian.AppendUint64(nil, e.under.number), e.under.id[:]...)
	case e.loss != nil:
		body = append(binary.BigEndian.AppendUint64(nil, e.loss.Recovered), 0)
		if e.loss.Unbounded {
			body[8] = 1
		}
		return kindLoss, body
	}
	return kindObserved, e.observed.Append(nil)
}

func decodeFrames(frames [][]byte) (all []entry, err error) {
	for _, frame := range frames {
		entries, err := unpackFrame(frame)
		if err != nil {
			// The log has checked the frame, so these are the bytes that were written.
			return nil, diskerr.Explain(fmt.Errorf("%w of the signing record: %w", diskerr.ErrFormat, err))
		}
		all = append(all, entries...)
	}
	return all, nil
}

func decodeFrame(frame []byte) ([]entry, error) { return readEntries(frame, plainEntry) }

func plainEntry(entries []entry, kind byte, body []byte) ([]entry, error) {
	e, err := decodeEntry(kind, body)
	return append(entries, e), err
}

func readEntries(frame []byte, add func(_ []entry, kind byte, body []byte) ([]entry, error)) (entries []entry, err error) {
	for len(frame) > 0 {
		if len(frame) < entryHead || uint64(binary.BigEndian.Uint32(frame[1:])) > uint64(len(frame)-entryHead) {
			return nil, errEntry
		}
		end := entryHead + int(binary.BigEndian.Uint32(frame[1:]))
		if entries, err = add(entries, frame[0], frame[entryHead:end]); err != nil {
			return nil, err
		}
		frame = frame[end:]
	}
	return entries, nil
}

func decodeEntry(kind byte, body []byte) (entry, error) {
	switch kind {
	case kindMessage:
		if s, ok := olderStream(body); ok {
			return bare(s), nil
		}
		m, _ := wire.Decode(body)
		if statementIn(m) != nil {
			return entry{message: m}, nil
		}
	case kindLock:
		m, _ := wire.Decode(body)
		if q, ok := m.(*wire.Quorum); ok {
			return entry{lock: lockOn(q.Proof)}, nil
		}
	case kindThird:
		m, _ := wire.Decode(body)
		if l, ok := m.(*wire.LossNotices); ok {
			return entry{third: l.LossNotices}, nil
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
	case kindCharter:
		if len(body) == 8+len(chain.Hash{}) {
			return entry{under: &charterName{binary.BigEndian.Uint64(body), chain.Hash(body[8:])}}, nil
		}
	case kindLoss:
		if len(body) == 9 && body[8] <= 1 {
			return entry{loss: &Loss{Recovered: binary.BigEndian.Uint64(body), Unbounded: body[8] == 1}}, nil
		}
	case kindBareLock:
		s, err := chain.DecodeStatement(body)
		return entry{lock: &Lock{At: s.Position, Digest: s.Digest}}, err
	case kindPolka:
		polka, err := chain.DecodeCertificate(body)
		return entry{polka: polka}, err
	case kindObserved:
		s, err := chain.DecodeStatement(body)
		return entry{observed: &s}, err
	}
	return entry{}, errEntry
}

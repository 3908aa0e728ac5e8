package chain

import "encoding/binary"

// NewRecordPayload is [NewPayload] for the record with a number. Its mask is the SHA-256 of the payload's SHA-256 and the number, as a u64.
// So equal bytes under two numbers share no piece, and the later record does not expire with the earlier.
func NewRecordPayload(number uint64, pieces [][]byte) Payload {
	p := newPayload(pieces, func(sum Hash) Hash { return Sum(binary.BigEndian.AppendUint64(sum[:], number)) })
	for i, piece := range p.Pieces {
		p.Pieces[i] = piece.AsPiece()
	}
	return p
}

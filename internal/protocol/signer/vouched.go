package signer

import (
	"encoding/binary"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Vouched is the list of the rows, by the hashes of their references, that a validator keeps at one height because it has signed for them.
// A change is written with the next signature. So no vote leaves before its rows are on the list for good, and that takes no fsync of its own.
type Vouched struct {
	height  uint64
	rows    []chain.Hash
	unsaved bool
}

// Keep replaces the list.
func (v *Vouched) Keep(height uint64, rows []chain.Hash) {
	if !slices.Equal(rows, v.At(height)) {
		*v = Vouched{height, slices.Clone(rows), true}
	}
}

// At returns the list if it is of this height. The caller must not change it.
func (v *Vouched) At(height uint64) []chain.Hash {
	if v.height != height {
		return nil
	}
	return v.rows
}

func (v *Vouched) encode() []byte {
	body := binary.BigEndian.AppendUint64(nil, v.height)
	for _, row := range v.rows {
		body = append(body, row[:]...)
	}
	return body
}

func decodeVouched(body []byte) (*Vouched, bool) {
	const size = len(chain.Hash{})
	if len(body)%size != 8 {
		return nil, false
	}
	v := &Vouched{height: binary.BigEndian.Uint64(body)}
	for row := range slices.Chunk(body[8:], size) {
		v.rows = append(v.rows, chain.Hash(row))
	}
	return v, true
}

package salvage

import (
	"encoding/binary"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/indexdb"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

func recordKey(c chain.Hash, taken bool) []byte {
	b, _ := binary.Append(append([]byte{indexdb.TagRecord}, c[:]...), binary.BigEndian, taken) // It fails only for types of no fixed size.
	return b
}

func tableKey(key chain.Hash) []byte {
	return append(append([]byte{indexdb.TagRecord}, key[:]...), 2)
}

// note says where a rebuild has seen a record, and the last height of the gap that it was filling.
type note struct {
	Gap uint64
	At  segfile.Location
}

func (n note) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, n) // It fails only for types of no fixed size.
	return b
}

func decodeNote(data []byte) (n note, err error) {
	if size, err := binary.Decode(data, binary.BigEndian, &n); err != nil || size != len(data) {
		return note{}, fmt.Errorf("%w note", chain.ErrMalformed)
	}
	return n, nil
}

package indexdb

import (
	"encoding/binary"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/store/internal/segfile"
)

type bounds9 struct {
	Tip            Link
	_              [7*8 + 65]byte // the rest of the anchor
	Earliest, Kept uint64
	Older          Span
}

type state9 struct {
	Sequence        uint64
	Genesis         chain.Hash
	Bounds          bounds9
	Swept           uint64
	Staging         segfile.Location
	Backfilled      [8]Span
	Cataloged       uint64
	Goal            bounds9
	Copied, Located uint64
	Filed           uint64
}

func (b bounds9) bounds() Bounds {
	return Bounds{Tip: chain.Anchor{Height: b.Tip.Height, Hash: b.Tip.Hash}, Earliest: b.Earliest, Kept: b.Kept, Older: b.Older}
}

// decodeState9 gives each tip only its height and hash. See [ledger.Ledger.CompleteTips].
func decodeState9(data []byte) (*State, error) {
	var old state9
	if n, err := binary.Decode(data, binary.BigEndian, &old); err != nil || n != len(data) {
		return nil, fmt.Errorf("%w state", chain.ErrMalformed)
	}
	return &State{
		Sequence: old.Sequence, Genesis: old.Genesis, Bounds: old.Bounds.bounds(), Swept: old.Swept, Staging: old.Staging,
		Backfilled: old.Backfilled, Cataloged: old.Cataloged, Filed: old.Filed,
		Rebuild: RebuildState{Goal: old.Goal.bounds(), Copied: old.Copied, Located: old.Located},
	}, nil
}

// PostTopic9 is that of a blob in a header of version 0.
func PostTopic9(ref chain.BlobRef) Topic {
	sum := chain.Sum(append(ref.Commitment[:], ref.Namespace...))
	return Topic{TagPost, binary.BigEndian.Uint64(sum[:])}
}

package blobs

import (
	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/net/wire"
	"github.com/barge-chain/barge/internal/protocol/blobs/shard"
)

// pieces rebuilds one blob from the stripes that were asked for.
//
// Nobody signs a piece's root. Honest senders all have the same one, so pieces are sorted by
// root and a Byzantine node's cannot spoil the others'. What is rebuilt must match the blob's commitment.
type pieces struct {
	ref    chain.BlobRef
	code   shard.Code
	owed   map[int]int // by validator, how many more pieces it may send
	byRoot map[chain.Hash]*shard.Assembly
}

func newPieces(ref chain.BlobRef, code shard.Code) *pieces {
	return &pieces{ref: ref, code: code, owed: map[int]int{}, byRoot: map[chain.Hash]*shard.Assembly{}}
}

func (p *pieces) bytes() (bytes int) {
	for _, assembly := range p.byRoot {
		bytes += assembly.Bytes()
	}
	return bytes
}

// add returns the blob if a piece completes it. A bad piece is only dropped, since a relay passes stripes on unchecked.
func (p *pieces) add(from int, m *wire.Piece) (chain.Blob, bool) {
	if m.Commitment != p.ref.Commitment || p.owed[from] == 0 {
		return chain.Blob{}, false
	}
	if p.owed[from]--; p.byRoot[m.Root] == nil {
		p.byRoot[m.Root] = p.code.Assemble(m.Root, p.ref.Size)
	}
	rebuild, _ := p.byRoot[m.Root].Add(m.Fragment)
	if rebuild == nil {
		return chain.Blob{}, false
	}
	blob, err := chain.NewBlob(rebuild())
	return blob, err == nil && p.ref.Matches(blob)
}

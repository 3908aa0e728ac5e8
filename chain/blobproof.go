package chain

import (
	"encoding/binary"

	"github.com/barge-chain/barge/chain/bls"
)

// BlobPath leads from a blob's reference to the Rows of a [Claim]: first to the root of its row, and then from that row's leaf:
//
//	0 u8 | root 32 | blobs u16 | the row's skip bits
type BlobPath struct {
	Offset, Blobs int    // the blob's place in its row, and how many that has
	Row, Rows     int    // likewise for the row in its block
	Skips         Set    // of the row, by offset
	InRow, Above  []Hash // the neighbours in the two trees, from the leaf upwards
}

// BlobProof shows a contract that a block commits some blob.
type BlobProof struct {
	Attested
	Path BlobPath
}

func rowLeaf(root Hash, blobs int, skips Set) Hash {
	return Sum(append(binary.BigEndian.AppendUint16(append([]byte{leafPrefix}, root[:]...), uint16(blobs)), skips...))
}

// skipsOf returns the skip bits of the row that has so many blobs from a position on.
func (b *Brief) skipsOf(start, blobs int) (skips Set) {
	for offset := range min(blobs, 8*len(b.Skips)-start) {
		if b.Skips.Has(start + offset) {
			skips.Add(offset)
		}
	}
	return skips
}

func (b *Brief) treeOfRows() merkleTree {
	leaves, start := make([]Hash, len(b.Rows)), 0
	for i, row := range b.Rows {
		leaves[i] = rowLeaf(row.Root, row.Blobs, b.skipsOf(start, row.Blobs))
		start += row.Blobs
	}
	return newMerkleTree(leaves)
}

// BlobPath continues a path that ends at one of b's rows. It checks nothing: see [BlobProof.Shows].
func (b *Brief) BlobPath(path Path) BlobPath {
	start := 0
	for i, row := range b.Rows {
		if offset := path.Position - start; offset >= 0 && offset < row.Blobs {
			return BlobPath{offset, row.Blobs, i, len(b.Rows), b.skipsOf(start, row.Blobs), path.Hashes, b.treeOfRows().path(i)}
		}
		start += row.Blobs
	}
	return BlobPath{}
}

// Shows checks that the claim's block commits a blob. It fails with [ErrFalsePath] or [ErrSkipped], and leaves the signature to [Genesis.VerifyAttested].
func (p BlobProof) Shows(ref BlobRef) error {
	path := p.Path
	row, inRow := climb(ref.leaf(), path.Offset, path.Blobs, path.InRow)
	root, above := climb(rowLeaf(row, path.Blobs, path.Skips), path.Row, path.Rows, path.Above)
	switch {
	case !ref.isWellFormed() || path.Offset >= path.Blobs || path.Row >= path.Rows || !inRow || !above || root != p.Rows:
		return ErrFalsePath
	case path.Skips.Has(path.Offset):
		return ErrSkipped
	}
	return nil
}

const (
	claimSize   = 4*8 + 4*len(Hash{})
	longestPath = 16 // hashes, since the counts have so many bits

	// MaxBlobProofSize bounds the encoding of a proof that shows anything.
	MaxBlobProofSize = claimSize + bls.SignaturePointSize + 1 + MaxValidators/8 + 5*2 + MaxBlobsPerBlock/8 + 2*(1+longestPath*len(Hash{}))
)

// Append adds the encoding that the contract takes to b:
//
//	attested | offset u16 | blobs u16 | row u16 | rows u16 | length u16 | skips | count u8 | hashes in the row | count u8 | hashes above
func (p BlobProof) Append(b []byte) []byte {
	path := p.Path
	b = p.Attested.Append(b)
	for _, number := range []int{path.Offset, path.Blobs, path.Row, path.Rows, len(path.Skips)} {
		b = binary.BigEndian.AppendUint16(b, uint16(number))
	}
	b = append(b, path.Skips...)
	for _, hashes := range [][]Hash{path.InRow, path.Above} {
		b = append(b, byte(len(hashes)))
		for _, hash := range hashes {
			b = append(b, hash[:]...)
		}
	}
	return b
}

// DecodeBlobProof is the inverse of [BlobProof.Append]. The result does not refer to data.
func DecodeBlobProof(data []byte) (BlobProof, error) {
	return decode(data, "blob proof", func(r *reader) BlobProof {
		number := func() int { return int(r.uint16()) }
		hashes := func() []Hash { return readList(r, int(r.uint8()), (*reader).hash) }
		return BlobProof{readAttested(r), BlobPath{number(), number(), number(), number(), append(Set(nil), r.bytes(number())...), hashes(), hashes()}}
	})
}

package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/barge-chain/barge/chain"
)

const (
	// segmentHeights is how many heights share an object, and so a certificate. The object is rewritten as it fills.
	segmentHeights = 32
	// maxSegment bounds what is read of a damaged object.
	maxSegment = 64 << 20
)

// segmentOf returns the heights that are stored with one.
func segmentOf(height uint64) Range {
	from := height - height%segmentHeights
	return Range{from, from + segmentHeights - 1}
}

// segment is the blocks that were committed at some heights, on any branch, by their hashes.
//
// It is stored as records, each of which is a header or a certificate:
//
//	kind u8 | length u32 | the encoding of package chain
//
// Only a block that has no child in the segment keeps its certificate. That proves its ancestors through their hashes.
type segment map[chain.Hash]chain.Certified

const (
	headerRecord      = 'h'
	certificateRecord = 'c'
)

// decodeSegment returns the blocks that data proves. It leaves out whatever is damaged.
func decodeSegment(g *chain.Genesis, data []byte) segment {
	headers, certificates := map[chain.Hash]*chain.Header{}, []*chain.Certificate{}
	for len(data) >= 5 && uint64(binary.BigEndian.Uint32(data[1:])) <= uint64(len(data)-5) {
		end := 5 + int(binary.BigEndian.Uint32(data[1:]))
		switch body := data[5:end]; data[0] {
		case headerRecord:
			if h, err := chain.DecodeHeader(body); err == nil {
				headers[h.Hash()] = h
			}
		case certificateRecord:
			if c, err := chain.DecodeCertificate(body); err == nil {
				certificates = append(certificates, c)
			}
		}
		data = data[end:]
	}
	// A common ancestor of two branches gets the later era's certificate, which shows that it was kept.
	slices.SortFunc(certificates, func(a, b *chain.Certificate) int { return cmp.Compare(a.Era, b.Era) })
	s := segment{}
	for _, c := range certificates {
		block, err := g.CertifyCommit(chain.Proof{Header: headers[c.Digest], Certificate: c})
		for hash := c.Digest; err == nil; block, err = block.Parent(headers[hash]) {
			if s[hash], hash = block, block.Header().Parent; headers[hash] == nil {
				break
			}
		}
	}
	return s
}

// encode needs each block that has no child in s to have its own certificate.
func (s segment) encode() (data []byte) {
	record := func(kind byte, body []byte) {
		data = append(binary.BigEndian.AppendUint32(append(data, kind), uint32(len(body))), body...)
	}
	hashes, hasChild := []chain.Hash{}, map[chain.Hash]bool{}
	for hash, block := range s {
		hashes, hasChild[block.Header().Parent] = append(hashes, hash), true
	}
	slices.SortFunc(hashes, func(a, b chain.Hash) int {
		return cmp.Or(cmp.Compare(s[a].Header().Height, s[b].Header().Height), bytes.Compare(a[:], b[:]))
	})
	for _, hash := range hashes {
		record(headerRecord, s[hash].Header().Append(nil))
		if !hasChild[hash] {
			record(certificateRecord, s[hash].Certificate().Append(nil))
		}
	}
	return data
}

// add reports whether any of the blocks was new.
func (s segment) add(blocks []chain.Certified) (grew bool) {
	for _, block := range blocks {
		if hash := block.Hash(); s[hash].IsZero() {
			s[hash], grew = block, true
		}
	}
	return grew
}

// at returns the blocks at a height, the latest era's first.
func (s segment) at(height uint64) (blocks []chain.Certified) {
	for _, block := range s {
		if block.Header().Height == height {
			blocks = append(blocks, block)
		}
	}
	slices.SortFunc(blocks, func(a, b chain.Certified) int { return cmp.Compare(b.Certificate().Era, a.Certificate().Era) })
	return blocks
}

// lostAround returns a height that s lacks, with the neighbours that it lacks too.
func (s segment) lostAround(height uint64) Range {
	lost, all := Range{height, height}, segmentOf(height)
	for lost.From > all.From && len(s.at(lost.From-1)) == 0 {
		lost.From--
	}
	for lost.To < all.To && len(s.at(lost.To+1)) == 0 {
		lost.To++
	}
	return lost
}

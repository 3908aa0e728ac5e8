package celestia

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/barge-chain/barge/chain"
)

// Celestia cuts a blob into shares, the last of which is filled with zeros:
//
//	namespace 29 | version << 1 | 1 u8 | size u32 | signer 20, in version 1 | data    for the first
//	namespace 29 | version << 1 u8 | data                                             for the others
//
// Runs of them are the leaves of subtrees, whose nodes are the namespace twice and a hash. The commitment is
// the root of a tree of RFC 6962 over the roots of those.
const (
	shareSize = 512
	// subtreeThreshold is how many subtrees of the full width a blob may have, unless that would be wider than its square.
	subtreeThreshold = 64

	leafPrefix, nodePrefix = 0, 1
	// The commitment is the SHA-256 of so many bytes, for a blob of one subtree or of more.
	topLeafSize, topNodeSize = 1 + 2*namespaceSize + commitmentSize, 1 + 2*commitmentSize
)

// committer computes Celestia's commitment of a blob that comes in writes of any size. It holds one share of it.
type committer struct {
	share    []byte
	width    int // in shares, of a full subtree
	subtrees []subtree
}

type subtree struct {
	shares int
	root   []byte
}

func newCommitter(l label, size int) *committer {
	c := &committer{share: append(make([]byte, 0, shareSize), l.Namespace...), width: 1}
	c.share = append(binary.BigEndian.AppendUint32(append(c.share, l.ShareVersion<<1|1), uint32(size)), l.Signer...)
	const room = shareSize - namespaceSize - 1
	shares := (len(c.share) - namespaceSize - 1 + size + room - 1) / room
	for c.width*subtreeThreshold < shares && c.width*c.width < shares {
		c.width *= 2
	}
	return c
}

func (c *committer) write(data []byte) {
	for len(data) > 0 {
		n := min(len(data), shareSize-len(c.share))
		if c.share, data = append(c.share, data[:n]...), data[n:]; len(c.share) == shareSize {
			c.endShare()
		}
	}
}

// endShare joins subtrees of one size, so the last ones are falling powers of two.
func (c *committer) endShare() {
	ns := c.share[:namespaceSize]
	node := func(prefix byte, left, right []byte) []byte {
		sum := chain.Sum(slices.Concat([]byte{prefix}, left, right))
		return slices.Concat(ns, ns, sum[:])
	}
	last := subtree{1, node(leafPrefix, ns, c.share)}
	for i := len(c.subtrees) - 1; i >= 0 && c.subtrees[i].shares == last.shares && last.shares < c.width; i-- {
		last, c.subtrees = subtree{2 * last.shares, node(nodePrefix, c.subtrees[i].root, last.root)}, c.subtrees[:i]
	}
	c.subtrees = append(c.subtrees, last)
	c.share = c.share[:namespaceSize+1]
	c.share[namespaceSize] &^= 1
}

// sum follows the last write.
func (c *committer) sum() chain.Hash {
	if len(c.share) > namespaceSize+1 {
		c.write(make([]byte, shareSize-len(c.share)))
	}
	return rootOf(c.subtrees)
}

func rootOf(leaves []subtree) chain.Hash {
	if len(leaves) == 1 {
		return chain.Sum(append([]byte{leafPrefix}, leaves[0].root...))
	}
	half := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := rootOf(leaves[:half]), rootOf(leaves[half:])
	return chain.Sum(slices.Concat([]byte{nodePrefix}, left[:], right[:]))
}

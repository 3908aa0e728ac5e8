package celestia

import (
	"bytes"
	"crypto/sha256"
	"hash"
)

// standing is how well a blob's data bears out the commitment in its label, which any writer can copy.
type standing int

const (
	absent standing = iota
	unproved
	disputed // Several are unproved, and their data differ.
	bySHA256
	byCelestia
)

// claimants is a sink that finds the first of the best blobs with a namespace and a commitment.
type claimants struct {
	namespace, commitment []byte

	best         standing
	seen, chosen int // how many there are so far, and which of those it is, from 1 on
	chosenSum    []byte

	size     int // of the one that is open
	plain    hash.Hash
	celestia *committer
}

func (c *claimants) claims(l label) bool {
	return bytes.Equal(l.Namespace, c.namespace) && bytes.Equal(l.Commitment, c.commitment)
}

func (c *claimants) open(l label, size int) bool {
	if c.best == byCelestia || !c.claims(l) {
		return false
	}
	c.seen, c.size, c.plain, c.celestia = c.seen+1, size, sha256.New(), newCommitter(l, size)
	return true
}

func (c *claimants) Write(data []byte) (int, error) {
	c.celestia.write(data)
	return c.plain.Write(data)
}

func (c *claimants) close() {
	s, plain := unproved, c.plain.Sum(nil)
	switch sum := c.celestia.sum(); {
	case bytes.Equal(sum[:], c.commitment):
		s = byCelestia
	// Anybody can compute data of those sizes from another's blob and its Merkle root.
	case bytes.Equal(plain, c.commitment) && c.size != topLeafSize && c.size != topNodeSize:
		s = bySHA256
	case c.best == unproved && !bytes.Equal(plain, c.chosenSum):
		s = disputed
	}
	if s > c.best {
		c.best, c.chosen, c.chosenSum = s, c.seen, plain
	}
}

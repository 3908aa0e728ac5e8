package celestia

import (
	"bytes"
	"crypto/sha256"
	"hash"

	"github.com/barge-chain/barge/client"
	"github.com/barge-chain/barge/internal/node/reply"
)

// claimants is a [sink] that compares the blobs with one commitment. Any writer can give that to any data, and only a SHA-256 can be checked.
type claimants struct {
	namespace, commitment []byte
	hash.Hash             // of the current one

	count  int
	first  []byte // its SHA-256
	differ bool
	proved int // the count at the first whose SHA-256 is the commitment
}

func (c *claimants) claims(l label) bool {
	return bytes.Equal(l.Namespace, c.namespace) && bytes.Equal(l.Commitment, c.commitment)
}

func (c *claimants) open(l label) bool {
	if !c.claims(l) {
		return false
	}
	c.Hash = sha256.New()
	return true
}

func (c *claimants) close() {
	sum := c.Sum(nil)
	if c.count++; c.count == 1 {
		c.first = sum
	}
	if c.proved == 0 && bytes.Equal(sum, c.commitment) {
		c.proved = c.count
	}
	c.differ = c.differ || !bytes.Equal(sum, c.first)
}

// choose returns the index among them of the one that the commitment means.
func (c *claimants) choose() (int, error) {
	switch {
	case c.count == 0:
		return 0, errNoSuchBlob
	case c.proved > 0:
		return c.proved - 1, nil
	case c.differ:
		return 0, reply.Refuse(client.ErrInvalid, "Writers have given that commitment to different blobs at that height. Read them all with blob.GetAll.")
	}
	return 0, nil
}

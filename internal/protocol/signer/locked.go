package signer

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/barge-chain/barge/chain"
)

// LockedBlock names a block on which a validator is locked.
type LockedBlock struct {
	Height uint64     `json:"height"`
	Hash   chain.Hash `json:"hash"`
}

func (b LockedBlock) String() string { return fmt.Sprintf("block %d (%s)", b.Height, b.Hash) }

// Compare orders blocks by height, and then by hash.
func (b LockedBlock) Compare(other LockedBlock) int {
	return cmp.Or(cmp.Compare(b.Height, other.Height), bytes.Compare(b.Hash[:], other.Hash[:]))
}

// Block names the block of a lock.
func (l Lock) Block() LockedBlock { return LockedBlock{l.At.Height, l.Digest} }

// Locks returns those of the frames of a signing record, as far as the frames can be read.
func Locks(frames [][]byte) (locks []Lock) {
	entries, _ := decodeFrames(frames)
	var r record
	for _, e := range entries {
		r.apply(e)
	}
	for _, own := range r.own {
		if own.lock != nil {
			locks = append(locks, *own.lock)
		}
	}
	return locks
}

package main

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// locksOf returns the blocks on which a home's signing record is locked. Such a block may have been decided, and have receipts, although the store lacks it.
func locksOf(h *home.Home) ([]signer.LockedBlock, error) {
	locks, err := h.Dir.SignerLocks()
	if err != nil {
		return nil, fmt.Errorf("cannot tell which blocks its signer has locked: %w", err)
	}
	for _, path := range h.SigningLogs() {
		frames, err := wal.Read(vfs.Default, path)
		if err != nil {
			return nil, fmt.Errorf("cannot tell which blocks it has locked: %w", err)
		}
		locks = append(locks, signer.LockedBlocks(frames)...)
	}
	return locksAbove(0, locks), nil
}

// locksAbove returns each of those above a height once, in order.
func locksAbove(height uint64, locks []signer.LockedBlock) []signer.LockedBlock {
	locks = slices.DeleteFunc(slices.Clone(locks), func(l signer.LockedBlock) bool { return l.Height <= height })
	slices.SortFunc(locks, signer.LockedBlock.Compare)
	return slices.Compact(locks)
}

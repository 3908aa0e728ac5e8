package main

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/protocol/signer"
	"github.com/barge-chain/barge/internal/storage/wal"
)

// locksOf returns those of a home's signing record, the highest last. Such a block may have been decided, and have receipts, although the store lacks it.
func locksOf(h *home.Home) ([]signer.Lock, error) {
	locks, err := h.Dir.SignerLocks()
	if err != nil {
		return nil, fmt.Errorf("cannot tell which blocks its signer has locked: %w", err)
	}
	for _, path := range h.SigningLogs() {
		frames, err := wal.Read(vfs.Default, path)
		if err != nil {
			return nil, fmt.Errorf("cannot tell which blocks it has locked: %w", err)
		}
		locks = append(locks, signer.Locks(frames)...)
	}
	slices.SortStableFunc(locks, func(a, b signer.Lock) int { return a.Block().Compare(b.Block()) })
	return locks, nil
}

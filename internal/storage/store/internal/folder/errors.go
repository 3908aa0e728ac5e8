package folder

import (
	"errors"
	"fmt"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/storage/diskerr"
)

// Package store exports these, and says what each means.
var (
	ErrNotFound   = errors.New("not in this node's chain")
	ErrPruned     = errors.New("pruned after its retention window")
	ErrSkipped    = errors.New("skipped in a jump, and not fetched since")
	ErrUnlinked   = errors.New("its header or its hints are still to come")
	ErrDamaged    = errors.New("damaged on disk")
	ErrOffline    = errors.New("a cold folder cannot be used now")
	ErrRebuilding = errors.New("the store's index is being rebuilt")
	ErrCorrupt    = errors.New("the store's index is corrupt")
	ErrWrite      = errors.New("cannot write to the store")
	ErrOtherChain = errors.New("the store belongs to another chain")
)

// Repairable reports whether writing a blob anew may cure a failed read.
func Repairable(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, diskerr.ErrDevice)
}

// IsUnfetched reports whether a read has failed for a block that may yet come.
func IsUnfetched(err error) bool { return errors.Is(err, ErrSkipped) || errors.Is(err, ErrUnlinked) }

// IsAbsent reports whether it has failed for a committed block that is not held, whether or not that may yet come.
func IsAbsent(err error) bool { return errors.Is(err, ErrPruned) || IsUnfetched(err) }

// SkippedError is [ErrSkipped] with its block.
type SkippedError struct{ Height uint64 }

func (e *SkippedError) Error() string { return fmt.Sprintf("block %d: %v", e.Height, ErrSkipped) }

func (*SkippedError) Unwrap() error { return ErrSkipped }

// OtherChain refuses a store that was made for another genesis.
func (f *Fuse) OtherChain(its, ours chain.Hash) error {
	return fmt.Errorf("%w: %s was made for genesis %s, not %s; use that genesis file, or another home", ErrOtherChain, f.Dir, its, ours)
}

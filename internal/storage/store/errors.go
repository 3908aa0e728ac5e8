package store

import (
	"errors"

	"github.com/barge-chain/barge/internal/storage/store/internal/folder"
	"github.com/barge-chain/barge/internal/storage/store/internal/ledger"
)

// Why a read has no answer. None of these is a kind of another, and only ErrPruned says that a block has expired.
var (
	ErrNotFound = folder.ErrNotFound
	ErrPruned   = folder.ErrPruned
	// ErrSkipped is about an older block that has not been filled in.
	ErrSkipped = folder.ErrSkipped
	// ErrUnlinked is about a block whose header is missing too, or a lookup whose answer may be in such a block, or in one without hints.
	ErrUnlinked = folder.ErrUnlinked
	// ErrDamaged is about one blob. [Store.Put] repairs it.
	ErrDamaged = folder.ErrDamaged
	// ErrOffline says that a cold folder is slow, full, failing or not mounted. It says nothing of the blobs, and the store goes on.
	ErrOffline = folder.ErrOffline
	// ErrRebuilding is the answer to a call that needs the whole index while it is being rebuilt.
	ErrRebuilding = folder.ErrRebuilding
)

// SkippedError is [ErrSkipped] with its block.
type SkippedError = folder.SkippedError

// IsUnfetched reports whether a read has failed for a block that may yet come: with [ErrSkipped] or [ErrUnlinked].
func IsUnfetched(err error) bool { return folder.IsUnfetched(err) }

// IsAbsent reports whether it has failed so, or with [ErrPruned]. That is for a caller who only passes over the block.
func IsAbsent(err error) bool { return folder.IsAbsent(err) }

// Repairable reports whether [Store.Put] may cure a failed read: the blob is
// damaged, or the disk cannot read it, and may once it has been written anew.
func Repairable(err error) bool { return folder.Repairable(err) }

// Why a store is of no further use. A call that the system refused, and a format
// that this release does not know, have the errors of package diskerr instead.
// [ErrWrite] wraps one of those.
var (
	// ErrCorrupt means that bytes of the index were read and are wrong, or that it has lost a file.
	ErrCorrupt    = folder.ErrCorrupt
	ErrWrite      = folder.ErrWrite
	ErrOtherChain = folder.ErrOtherChain
	ErrClosed     = errors.New("the store is closed")
)

// UnlinkedError says that the backfilled headers lead down to a block other than the tip.
type UnlinkedError = ledger.UnlinkedError

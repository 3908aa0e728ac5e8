// Package salvage gets a store's blocks back once its index is lost.
//
//	discard.go    setting a corrupt index aside
//	rebuild.go    a new index, from the catalog and the files of headers
//	locate.go     the blobs of blocks whose entries are damaged too
//	later.go      leaving some of those until a cold disk is back
//	unclaimed.go  saving the blobs that no entry describes
//	adopt.go      giving those to their blocks, once the headers are here
//	loose.go      serving those whose blocks cannot be placed
//	expired.go    the blocks that must not get any
//
// A rebuild copies the unexpired blocks' entries from the catalog, and then the older headers, whose hash links it checks. Over
// 16,384 expired ones wait until the node runs. It finds the blobs of a damaged entry by scanning the segments, and waits for any
// cold folder that it must scan. A node that keeps no blobs past the window sets unclaimed ones aside only if there are more than
// failed rounds can leave.
package salvage

import (
	"sync"
	"sync/atomic"

	"github.com/barge-chain/barge/internal/storage/store/internal/parts"
)

// Salvager saves what it can of one store. Its methods need that store's lock for writing.
type Salvager struct {
	*parts.Set
	// mayHaveOnlyCopies is false if, under any charters, the store's peers keep all that it does.
	mayHaveOnlyCopies func() bool
	expired           expiredNote
	hasLeftAny        bool // A rebuild has left something for later.

	loose    sync.Map // from a [looseKey] to a [loosePlace]
	hasLoose atomic.Bool
}

// New does not touch the disk.
func New(p *parts.Set, mayHaveOnlyCopies func() bool) *Salvager {
	return &Salvager{Set: p, mayHaveOnlyCopies: mayHaveOnlyCopies}
}

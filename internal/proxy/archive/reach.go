package archive

import (
	"context"
	"encoding/binary"
	"os"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// reachWithin is how long a post waits for the file of the [reach]. Its disk may be the store's, and hang.
const reachWithin = 250 * time.Millisecond

// reach is the highest block that this proxy has stored, or has answered a post with. A file beside the checkpoint keeps it.
// So a store that ends below it is known to lack heights, also after a restart and while no node says how far the chain is.
//
//	era u64 | height u64 | the first 16 bytes of the SHA-256 of those and the archive's root
type reach struct {
	path string // empty if there is no checkpoint
	root string

	mu      sync.Mutex
	highest mark
	overdue uint64 // The store should have had this height by now.

	turn            chan struct{} // has a value while the file is written, and guards the rest
	written, synced mark
}

type mark struct {
	era    chain.Era
	height uint64
}

func (m mark) isBefore(other mark) bool {
	return m.era < other.era || m.era == other.era && m.height < other.height
}

func (r *reach) encode(m mark) []byte {
	data := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(m.era)), m.height)
	sum := chain.Sum([]byte(string(data) + r.root))
	return append(data, sum[:16]...)
}

// KeepReachIn names the file, and reads it. It must come before any other call.
func (a *Archive) KeepReachIn(path string) {
	r := &a.reach
	r.path = path
	if data, _ := os.ReadFile(path); len(data) >= 16 { // Without it the nodes tell how far the chain is.
		if m := (mark{chain.Era(binary.BigEndian.Uint64(data)), binary.BigEndian.Uint64(data[8:])}); string(data) == string(r.encode(m)) {
			r.highest, r.overdue, r.written = m, m.height, m
		}
	}
}

// extend takes a block of the chain. If the store has failed to take it, the file is all that tells, and is made durable.
func (r *reach) extend(to mark, isUnsaved bool) {
	r.mu.Lock()
	if r.highest.isBefore(to) {
		r.highest, r.overdue = to, min(r.overdue, to.height) // An order may have given the rest up.
	}
	if isUnsaved {
		r.overdue = max(r.overdue, min(to.height, r.highest.height))
	}
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), reachWithin)
	defer cancel()
	if r.path == "" || takeTurn(ctx, r.turn) != nil {
		return
	}
	go func() {
		defer func() { <-r.turn; cancel() }()
		r.write(isUnsaved)
	}()
	<-ctx.Done()
}

// write needs the turn. If it fails, the next call tries again.
func (r *reach) write(isDurable bool) {
	r.mu.Lock()
	m := r.highest
	r.mu.Unlock()
	if m == r.written && (m == r.synced || !isDurable) {
		return
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return
	}
	defer file.Close()
	if _, err := file.WriteAt(r.encode(m), 0); err == nil {
		if r.written = m; isDurable && file.Sync() == nil {
			r.synced = m
		}
	}
}

// Due returns a height that the archive should have reached by its own knowledge. While the chain moves, that leaves out
// the latest posts which have saved their own blocks, since the heights below those are about to come.
func (a *Archive) Due(isMoving bool) uint64 {
	order, _ := a.client.Genesis().Obeyed() // Earlier blocks are proved by a path from its kept one.
	a.reach.mu.Lock()
	defer a.reach.mu.Unlock()
	if isMoving {
		return max(order.Height, a.reach.overdue)
	}
	return max(order.Height, a.reach.highest.height)
}

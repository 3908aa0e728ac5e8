package api

import (
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/api/fair"
)

// knownAddresses remembers the addresses from which a token or a writer's signature has lately been shown.
//
// A new connection can show neither until its handshake is over, so it waits in line with all else from its address.
// As one stranger among many, an address gets too little even for a sequencer's own readers, and its posts would wait behind them.
type knownAddresses struct {
	places *fair.Pool // so that a holder with many addresses crowds out only its own

	mu      sync.Mutex
	entries map[string]*knownAddress
}

type knownAddress struct {
	seen  time.Time
	place *fair.Claim
}

func newKnownAddresses() *knownAddresses {
	return &knownAddresses{places: fair.NewPool(maxKnownAddresses), entries: map[string]*knownAddress{}}
}

// note records that a request from an address was charged to a token holder.
func (k *knownAddresses) note(from, holder caller) {
	holder.address = ""
	k.mu.Lock()
	defer k.mu.Unlock()
	entry := k.entries[from.address]
	if entry == nil {
		forget := func() { delete(k.entries, from.address) } // Only Displace calls it, so the lock is held.
		entry = &knownAddress{place: k.places.Displace(holder.client(connecting), 1, forget)}
		k.entries[from.address] = entry
	}
	entry.seen = monotonic.Now()
	entry.place.Renew(holder.client(connecting))
}

// classify says of a stranger whether its address is known.
func (k *knownAddresses) classify(stranger caller) caller {
	k.mu.Lock()
	defer k.mu.Unlock()
	if entry := k.entries[stranger.address]; entry != nil && time.Since(entry.seen) <= knownFor {
		stranger.standing = "at known addresses"
	}
	return stranger
}

// Package trace remembers when a node last did what, so that an operator can
// follow one blob or one height from machine to machine.
package trace

import (
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/barge-chain/barge/chain"
)

// capacity is a few minutes of a validator's events, in 600 KiB.
const capacity = 8192

// Event is one thing that happened at a node.
type Event struct {
	At     int64      `json:"at"` // nanoseconds since the Unix epoch, by the node's clock
	Kind   string     `json:"kind"`
	Height uint64     `json:"height,omitzero"`
	Round  int        `json:"round,omitzero"`
	Hash   chain.Hash `json:"hash,omitzero"` // of a blob or of a header, by the kind
}

// Ring holds the latest events. Its zero value is ready, and safe for concurrent use.
type Ring struct {
	mu     sync.Mutex
	events []Event
	oldest int
}

// Add notes that something has just happened, and forgets the oldest event if the ring is full.
func (r *Ring) Add(kind string, height uint64, round int, hash chain.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	event := Event{time.Now().UTC().UnixNano(), kind, height, round, hash}
	if len(r.events) < capacity {
		r.events = append(r.events, event)
		return
	}
	r.events[r.oldest] = event
	r.oldest = (r.oldest + 1) % capacity
}

func (r *Ring) after(at int64) []Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	events := []Event{}
	for i := range r.events {
		if event := r.events[(r.oldest+i)%len(r.events)]; event.At > at {
			events = append(events, event)
		}
	}
	return events
}

// ServeHTTP answers with the events as a JSON list, oldest first. A caller that
// polls passes the last [Event.At] that it saw as the query parameter "after".
func (r *Ring) ServeHTTP(w http.ResponseWriter, req *http.Request) {
	var at int64
	if query := req.URL.Query(); query.Has("after") {
		var err error
		if at, err = strconv.ParseInt(query.Get("after"), 10, 64); err != nil {
			http.Error(w, "after must be nanoseconds since the Unix epoch, as in an event's at", http.StatusBadRequest)
			return
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(r.after(at)) // The caller has gone.
}

package node

import (
	"os"
	"runtime/debug"

	"github.com/barge-chain/barge/internal/node/home"
)

// tuneCollector lets garbage grow to a fixed allowance plus half the live heap.
// Go's default, as much again as is live, collects about once a block while the
// heap is small, and doubles the heap when a flood or a catch-up has filled it.
//
// The allowance is half of the ballast, which the caller keeps alive. It is
// never touched, so it takes no memory. A memory limit could do the same, but
// makes the collector spin once a node outgrows it.
func tuneCollector(role home.Role) (ballast []byte) {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(50)
	if role == home.Validator {
		return make([]byte, 64<<20)
	}
	return make([]byte, 32<<20)
}

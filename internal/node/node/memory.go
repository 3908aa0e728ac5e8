package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/barge-chain/barge/internal/node/home"
)

// tuneCollector lets garbage grow to a fixed allowance plus a fifth of the live heap.
// Go's default, as much again as is live, collects about once a block while the
// heap is small, and doubles the heap when a flood or a catch-up has filled it.
// A large heap is mostly blobs, which hold no pointers, so it is cheap to collect often.
//
// The allowance is a fifth of the ballast, which the caller keeps alive. It is
// never touched, so it takes no memory. A memory limit could do the same, but
// makes the collector spin once a node outgrows it.
func tuneCollector(role home.Role) (ballast []byte) {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(20)
	if role == home.Validator {
		return make([]byte, 5*24<<20)
	}
	return make([]byte, 5*8<<20)
}

// maxThreads is twice the cores that the largest blocks need. Each further thread
// holds memory of its own, and is woken for work that another has already taken.
const maxThreads = 8

// limitThreads applies maxThreads, unless GOMAXPROCS says otherwise.
func limitThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
}

package node

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// maxThreads is twice the cores that the largest blocks need. Each further thread
// holds memory of its own, and is woken for work that another has already taken.
const maxThreads = 8

// limitThreads applies maxThreads, unless GOMAXPROCS says otherwise.
func limitThreads() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
}

// timerSlack is for Go's monitor thread, which otherwise wakes every 70 µs after each system call for as long as the node is busy.
// It is less than the millisecond to which Go rounds the waits of timers.
const timerSlack = 500 * time.Microsecond

// hasOneThread reports whether the node has a single core, or a part of one. It then works in batches: see journal/cpu-by-the-block.md.
var hasOneThread = sync.OnceValue(func() bool { return runtime.GOMAXPROCS(0) == 1 })

// tuneThreads must be called once, at the start.
func tuneThreads() {
	limitThreads()
	setTimerSlack(timerSlack)
	if hasOneThread() {
		scheduleInBatches()
	}
}

// letReadersFinish has the messages that have arrived together reach the replica together.
// With one thread, Go runs a goroutine that is woken before all others, so the replica would act after each of them.
func letReadersFinish() {
	if hasOneThread() {
		runtime.Gosched()
	}
}

package node

import (
	"os"
	"runtime"
	"runtime/debug"
	gometrics "runtime/metrics"

	"github.com/barge-chain/barge/internal/node/home"
)

// The heap may grow to the usual size of the node's role, and beyond that to a quarter more than is live.
const (
	validatorHeap = 64 << 20
	followerHeap  = 28 << 20
	leastPercent  = 25

	// Go lets the heap grow to this many bytes for each hundred percent, however little is live.
	leastLive = 4 << 20
)

// tuneCollector sets the collector's pace for the rest of the process, unless GOGC does.
//
// Go's default, as much garbage again as is live, collects about once a block while the heap is small,
// and doubles the heap when a flood or a catch-up has filled it. A large heap is mostly blobs, which hold
// no pointers, so it is cheap to collect often. A memory limit would make the collector spin once a node outgrew it.
func tuneCollector(role home.Role) {
	switch {
	case os.Getenv("GOGC") != "":
	case role == home.Validator:
		paceCollector(validatorHeap)
	default:
		paceCollector(followerHeap)
	}
}

// paceCollector sets the pace from the last collection, and has itself called after the next.
func paceCollector(usualHeap uint64) {
	live := []gometrics.Sample{{Name: "/gc/heap/live:bytes"}}
	gometrics.Read(live)
	debug.SetGCPercent(garbagePercent(live[0].Value.Uint64(), usualHeap))
	runtime.AddCleanup(new(*byte), paceCollector, usualHeap)
}

func garbagePercent(live, usualHeap uint64) int {
	return max(leastPercent, int(100*usualHeap/max(live, leastLive))-100)
}

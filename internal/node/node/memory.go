package node

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync/atomic"

	"github.com/barge-chain/barge/internal/node/home"
)

// TuneCollector lets garbage grow to a fixed allowance plus a fifth of the live heap, unless GOGC or GOMEMLIMIT says otherwise.
// Go's default, as much again as is live, collects about once a block while the
// heap is small, and doubles the heap when a flood or a catch-up has filled it.
// A large heap is mostly blobs, which hold no pointers, so it is cheap to collect often.
//
// A fixed memory limit would make the collector spin once a node outgrows it, so the limit is set again after each collection.
// With large blocks the allowance is a few of them, since each block makes several times its size in garbage.
func TuneCollector(role home.Role, blockBytes int) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	allowance := min(max(8<<20, 2*blockBytes), 96<<20)
	if role == home.Validator {
		allowance *= 3
	}
	if garbageAllowance.Swap(uint64(allowance)) == 0 {
		followLiveHeap(struct{}{})
	}
	debug.SetGCPercent(-1)
}

// garbageAllowance changes with the charter.
var garbageAllowance atomic.Uint64

// followLiveHeap sets the memory limit, now and after every collection.
func followLiveHeap(struct{}) {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	runtimemetrics.Read(samples)
	bytes := func(i int) uint64 { return samples[i].Value.Uint64() }
	overhead, live := bytes(0)-bytes(1)-bytes(2)-bytes(3), bytes(4) // The limit also counts stacks and the runtime's own tables.
	debug.SetMemoryLimit(int64(overhead + live + live/5 + garbageAllowance.Load()))
	runtime.AddCleanup(new(*byte), followLiveHeap, struct{}{}) // The next collection finds this object unreachable.
}

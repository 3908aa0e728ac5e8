package node

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setTimerSlack lets the kernel end each timed sleep so much later. New threads inherit that.
// A refusal, which a build with cgo gets, only makes the node slower.
func setTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

// scheduleInBatches keeps the node's threads from taking a core at each wake-up, unless the operator has chosen a policy.
// Nodes that share a core would otherwise interrupt each other at every message of a broadcast.
func scheduleInBatches() {
	if now, err := unix.SchedGetAttr(0, 0); err == nil && now.Policy == unix.SCHED_NORMAL {
		var priority int32
		_, _, _ = syscall.AllThreadsSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, unix.SCHED_BATCH, uintptr(unsafe.Pointer(&priority)))
	}
}

package node

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A kernel that refuses any of this only makes the node slower.

// inHeap marks where the heap is. Go grows it at consecutive addresses.
var inHeap = make([]byte, os.Getpagesize())

// useHugePages puts a heap of at most so many bytes into pages of 2 MiB, for which Go has no setting.
func useHugePages(bytes uint64) {
	const hugePage = 2 << 20
	within, reach := uintptr(unsafe.Pointer(&inHeap[0]))&^(hugePage-1), uintptr(bytes)&^(hugePage-1)+hugePage
	for page := within - reach; page < within+reach; page += hugePage {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, hugePage, unix.MADV_COLLAPSE)
	}
}

// setTimerSlack lets the kernel end each timed sleep so much later. New threads inherit that.
func setTimerSlack(slack time.Duration) {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

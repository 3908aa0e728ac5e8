package segfile

import (
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// openDirect opens a file a second time, for writes that pass the page cache by. It returns nil if it cannot.
func openDirect(file vfs.File) *os.File {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	direct, _ := os.OpenFile(fmt.Sprint("/proc/self/fd/", file.Fd()), os.O_WRONLY|syscall.O_DIRECT, 0) // Its name may be another file's by now.
	return direct
}

// punchHole frees a range of a file, if the file system can.
func punchHole(file vfs.File, offset, size int64) {
	if file.Fd() != vfs.InvalidFd {
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
	}
}

package sectors

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// openUncached opens a file a second time, for reads that pass the page cache by. It returns nil, and no error, if the file system has no such reads.
func openUncached(file vfs.File) (*os.File, error) {
	if file.Fd() == vfs.InvalidFd {
		return nil, nil
	}
	direct, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", file.Fd()), os.O_RDONLY|syscall.O_DIRECT, 0)
	if errors.Is(err, syscall.EINVAL) {
		return nil, nil
	}
	return direct, err
}

// truncate cuts off zeros, which do little harm if they stay.
func truncate(file vfs.File, size int64) {
	if file.Fd() != vfs.InvalidFd {
		_ = unix.Ftruncate(int(file.Fd()), size)
	}
}

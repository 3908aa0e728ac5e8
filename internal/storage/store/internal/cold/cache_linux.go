package cold

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCache makes the next read of a file that is synced come from its disk.
func dropCache(file vfs.File) {
	if file.Fd() != vfs.InvalidFd {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // A file system that refuses has no such cache.
	}
}

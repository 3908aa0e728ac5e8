package cold

import (
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// identityOf returns a file's inode and the time of its last change, which no copy can keep.
func identityOf(info vfs.FileInfo) string {
	stat, isReal := info.Sys().(*syscall.Stat_t)
	if !isReal {
		return ""
	}
	return fmt.Sprintln(stat.Ino, stat.Ctim.Nano())
}

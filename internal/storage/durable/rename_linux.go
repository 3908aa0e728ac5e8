package durable

import "golang.org/x/sys/unix"

// renameToFree never replaces a file. If the call fails, perhaps because the file system lacks it, the other way says why.
func renameToFree(from, to string) error {
	if unix.Renameat2(unix.AT_FDCWD, from, unix.AT_FDCWD, to, unix.RENAME_NOREPLACE) == nil {
		return nil
	}
	return renameOverOwn(from, to)
}

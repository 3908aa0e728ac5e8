package home

import (
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/internal/storage/followerfile"
)

// Followers returns the copies of a validator's list of followers, so placed that every backup has one: in the store, in the
// home, in [Home.StateDir], and in data/ for the backup of a home that is read-only. Such a home's own is only read.
func (h *Home) Followers() (read, written followerfile.Copies) {
	folders := []string{h.Dir.Store(), filepath.Clean(string(h.Dir))}
	isWritable := unix.Access(string(h.Dir), unix.W_OK) == nil
	for _, folder := range []string{h.Dir.Data(), filepath.Clean(h.StateDir())} {
		if !slices.Contains(folders, folder) {
			folders = append(folders, folder)
		}
	}
	read = followerfile.Copies{FS: vfs.Default, Folders: folders}
	if written = read; !isWritable {
		written.Folders = slices.Delete(slices.Clone(folders), 1, 2)
	}
	return read, written
}

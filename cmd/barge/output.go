package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/barge-chain/barge/internal/storage/durable"
)

// writeOutput leaves the file that the user has named whole, or as it was. A device or a pipe cannot be replaced, and is written to.
func writeOutput(path string, data []byte) error { return writeOutputOn(vfs.Default, path, data) }

// writeOutputOn syncs the folder on a disk.
func writeOutputOn(disk vfs.FS, path string, data []byte) error {
	old, err := os.Stat(path)
	if err == nil && (!old.Mode().IsRegular() || filepath.Dir(path) == "/dev" || filepath.Dir(path) == "/dev/fd") {
		return os.WriteFile(path, data, 0o644)
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	folder, _ := filepath.Split(path)
	if target, err := os.Readlink(path); err == nil && filepath.IsAbs(target) {
		return writeOutputOn(disk, target, data)
	} else if err == nil {
		return writeOutputOn(disk, folder+target, data)
	}
	real, err := filepath.EvalSymlinks(folder + ".")
	if err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(real), renameio.WithPermissions(0o644), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer file.Cleanup()
	if old != nil {
		owner := old.Sys().(*syscall.Stat_t)
		_ = file.Chown(int(owner.Uid), int(owner.Gid)) // Only root may give a file away.
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	if err := durable.SyncDir(disk, real); !errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EINVAL) { // Not every folder can be read, or synced.
		return err
	}
	return nil
}

package home

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/wal"
)

// MarkPath returns the file whose content proves a validator's signing record current until the machine is rebooted.
// It is in the folder that systemd names, or else in /dev/shm. A home and its copies share it, so one
// that was left behind does not match if the other has run with the same folder. If that ran elsewhere, it still does.
func (h *Home) MarkPath() string {
	first, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	dir := cmp.Or(first, fmt.Sprint("/dev/shm/barge-", os.Geteuid()))
	return filepath.Join(dir, fmt.Sprintf("%s-%.16s.mark", h.Config.Name, h.Genesis.Hash()))
}

// Mark prepares the folder of [Home.MarkPath]. If that cannot be trusted, it returns the zero Mark and the reason.
func (h *Home) Mark() (wal.Mark, error) {
	path := h.MarkPath()
	dir := filepath.Dir(path)
	if err := os.Mkdir(dir, 0o700); err != nil && !os.IsExist(err) {
		return wal.Mark{}, err
	}
	info, err := os.Stat(dir)
	if err != nil {
		return wal.Mark{}, err
	}
	if owner, ok := info.Sys().(*syscall.Stat_t); !ok || int(owner.Uid) != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return wal.Mark{}, fmt.Errorf("another user owns %s, or can write there", dir)
	}
	if !isInMemory(dir) {
		return wal.Mark{}, fmt.Errorf("%s is not in memory, so a backup could hold it", dir)
	}
	return wal.Mark{FS: vfs.Default, Path: path}, nil
}

package home

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/barge-chain/barge/internal/storage/wal"
)

// unitMarkDir is the RuntimeDirectory of deploy/barge.service.
const unitMarkDir = "/run/barge"

// markDirs returns the folders in which this machine may have a mark. The first is this process's: the one that systemd names, or else in /dev/shm.
func markDirs() []string {
	named, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	byHand := fmt.Sprint("/dev/shm/barge-", os.Geteuid())
	return []string{cmp.Or(named, byHand), byHand, unitMarkDir}
}

// markName differs for a signer, which may share a machine with its node.
func (h *Home) markName(ofSigner bool) string {
	name := fmt.Sprintf("%s-%.16s", h.Config.Name, h.Genesis.Hash())
	if ofSigner {
		name += ".signer"
	}
	return name + ".mark"
}

// MarkPath returns the file whose content proves a validator's signing record current until the machine is rebooted.
// A home and its copies share it, so one that was left behind does not match if the other has run on this machine. If that ran elsewhere, it still does.
func (h *Home) MarkPath() string {
	return filepath.Join(markDirs()[0], h.markName(h.Config.Signer.Listen != ""))
}

// Mark prepares the folder of [Home.MarkPath]. If that cannot be trusted, it returns the zero Mark and the reason.
func (h *Home) Mark() (wal.Mark, error) {
	path := h.MarkPath()
	dir := filepath.Dir(path)
	if err := os.Mkdir(dir, 0o700); err != nil && !os.IsExist(err) {
		return wal.Mark{}, err
	}
	if err := checkMarkDir(dir); err != nil {
		return wal.Mark{}, err
	}
	if _, err := os.Stat(path); os.IsNotExist(err) && h.Config.Signer.Listen != "" {
		_ = os.Rename(filepath.Join(dir, h.markName(false)), path) // An earlier release's signer used that name. Without it the start is not proved.
	}
	return wal.Mark{FS: vfs.Default, Path: path}, nil
}

func checkMarkDir(dir string) error {
	info, err := os.Stat(dir)
	if err != nil {
		return err
	}
	if owner, ok := info.Sys().(*syscall.Stat_t); !ok || int(owner.Uid) != os.Geteuid() || info.Mode().Perm()&0o022 != 0 {
		return fmt.Errorf("another user owns %s, or can write there", dir)
	}
	if !isInMemory(dir) {
		return fmt.Errorf("%s is not in memory, so a backup could hold it", dir)
	}
	return nil
}

// otherMarks returns the validator's marks on this machine, but for that of [Home.MarkPath].
func (h *Home) otherMarks() []wal.Mark {
	own, _ := os.Stat(h.MarkPath())
	return append(findMarks(h.markName(false), own), findMarks(h.markName(true), own)...)
}

// VoidNodeMarks must precede any signing by a node's signer. A mark that is not kept up would prove a backup of the node's record current.
func (h *Home) VoidNodeMarks() error {
	for _, mark := range findMarks(h.markName(false), nil) {
		if err := mark.Void(); err != nil {
			return err
		}
	}
	return nil
}

// findMarks returns those of a name, except one, which may be nil. It leaves out the folders that this process cannot write.
func findMarks(name string, except os.FileInfo) (marks []wal.Mark) {
	for _, dir := range markDirs() {
		path := filepath.Join(dir, name)
		if found, err := os.Stat(path); err == nil && !os.SameFile(found, except) && checkMarkDir(dir) == nil && unix.Access(dir, unix.W_OK) == nil {
			marks = append(marks, wal.Mark{FS: vfs.Default, Path: path})
		}
	}
	return marks
}

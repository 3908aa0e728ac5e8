package home

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/store"
)

// MountsFile lists the mount points on which the node had data at its last start, apart from the home's own. Most homes have none.
const MountsFile = "mounts.txt"

// deviceOf returns the file system of a path that exists. Tests replace it, since only root can mount one.
type deviceOf func(path string) (device uint64, err error)

func realDevice(path string) (uint64, error) {
	var stat syscall.Stat_t
	err := syscall.Stat(path, &stat)
	return uint64(stat.Dev), err
}

// dataFolders returns where the node's data really lies. Each of these has files once the node has run for a while.
func (h *Home) dataFolders() (folders []string) {
	for _, folder := range append(store.Folders(vfs.Default, h.Dir.Store())[1:], h.StateDir()) {
		folders = append(folders, Resolve(folder))
	}
	return folders
}

// CheckMounts fails if a disk that had some of the node's data is not mounted, and that data has not been put in its place.
// The node would take the data for lost, and fill the disk beneath.
func (h *Home) CheckMounts() error {
	return cmp.Or(h.checkMounts(realDevice), h.checkUnused(fstab, realDevice))
}

// checkUnused is for a first start, and for a home that cannot keep its list.
func (h *Home) checkUnused(table string, device deviceOf) (err error) {
	for _, folder := range slices.DeleteFunc(h.dataFolders(), hasFiles) {
		err = cmp.Or(err, h.checkListed(folder, table, device))
	}
	return err
}

func (h *Home) checkMounts(device deviceOf) error {
	for _, point := range h.notedMounts() {
		folders := slices.DeleteFunc(h.dataFolders(), func(folder string) bool { return !isWithin(folder, point) })
		if len(folders) > 0 && !slices.ContainsFunc(folders, hasFiles) && mountOf(point, device) != point {
			return fmt.Errorf("the disk at %s is not mounted, and this node has data there: mount that or a new disk, or delete %s to go on without one", point, h.Dir.Path(MountsFile))
		}
	}
	return nil
}

// notedMounts returns none if the file cannot be read. It only guards against a mistake, and must not keep a node down.
func (h *Home) notedMounts() []string {
	text, _ := os.ReadFile(h.Dir.Path(MountsFile))
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return !filepath.IsAbs(line) })
}

// NoteMounts writes [MountsFile], if it has changed. It must follow [Home.CheckMounts].
func (h *Home) NoteMounts() error { return h.noteMounts(realDevice) }

func (h *Home) noteMounts(device deviceOf) error {
	var points []string
	for _, folder := range append(h.dataFolders(), Resolve(h.Dir.Data())) {
		if point := mountOf(folder, device); !isWithin(Resolve(string(h.Dir)), point) && point != "/" {
			points = append(points, point)
		}
	}
	slices.Sort(points)
	if points = slices.Compact(points); slices.Equal(points, h.notedMounts()) {
		return nil
	} else if len(points) == 0 {
		return os.Remove(h.Dir.Path(MountsFile))
	}
	return writeWhole(h.Dir.Path(MountsFile), []byte(strings.Join(points, "\n")+"\n"))
}

// mountOf returns the mount point under which a path without links lies, or would be made.
func mountOf(path string, device deviceOf) string {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		own, errOwn := device(path)
		above, errAbove := device(filepath.Dir(path))
		if errOwn == nil && errAbove == nil && own != above {
			break
		}
	}
	return path
}

// Resolve returns an absolute path, and follows its links, also those that lead nowhere, as to a disk that is not mounted.
func Resolve(path string) string {
	path, _ = filepath.Abs(path) // It fails only without a working folder, and the home has been read.
	linksLeft := 40              // Links may form a loop.
	return resolve(path, &linksLeft)
}

func resolve(path string, linksLeft *int) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	} else if filepath.Dir(path) == path {
		return path
	}
	parent := resolve(filepath.Dir(path), linksLeft)
	path = filepath.Join(parent, filepath.Base(path))
	target, err := os.Readlink(path)
	if err != nil || *linksLeft == 0 {
		return path
	}
	*linksLeft--
	return resolve(filepath.Clean(Dir(parent).Path(target)), linksLeft)
}

func isWithin(path, folder string) bool { return strings.HasPrefix(path+"/", folder+"/") }

// hasFiles is true of a folder that cannot be read, which fails the start by itself.
func hasFiles(folder string) bool {
	entries, err := os.ReadDir(folder)
	return err != nil && !errors.Is(err, os.ErrNotExist) || slices.ContainsFunc(entries, func(e os.DirEntry) bool { return !e.IsDir() })
}

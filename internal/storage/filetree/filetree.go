// Package filetree lists the files below a folder that another process may be changing.
package filetree

import (
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxDepth is more than any home has. It ends a loop of symbolic links.
const maxDepth = 16

// List returns the names of the plain files below dir, relative to it and in order. It follows symbolic links.
// It leaves out whatever vanishes meanwhile, a volume's lost+found, and each file or folder for which skip, if not nil, holds.
// Any other link that leads nowhere is an error, since its volume may only be away.
func List(fs vfs.FS, dir string, skip func(name string, isFolder bool) bool) (names []string, _ error) {
	var visit func(folder string) error
	visit = func(folder string) error {
		if strings.Count(folder, "/") >= maxDepth {
			return fmt.Errorf("%s is too deep: look for a symbolic link that leads in a circle", fs.PathJoin(dir, folder))
		}
		entries, err := fs.List(fs.PathJoin(dir, folder))
		if err != nil {
			return unlessGone(err)
		}
		slices.Sort(entries)
		for _, entry := range entries {
			name := path.Join(folder, entry)
			info, err := fs.Stat(fs.PathJoin(dir, name))
			switch {
			case errors.Is(err, os.ErrNotExist) && leadsNowhere(fs.PathJoin(dir, name)) && (skip == nil || !skip(name, false)):
				err = fmt.Errorf("%s is a link that leads nowhere: mount its volume, or remove the link", fs.PathJoin(dir, name))
			case err != nil, entry == "lost+found", skip != nil && skip(name, info.IsDir()):
			case info.IsDir():
				err = visit(name)
			case info.Mode().IsRegular():
				names = append(names, name)
			}
			if err = unlessGone(err); err != nil {
				return err
			}
		}
		return nil
	}
	err := visit("")
	return names, err
}

func leadsNowhere(path string) bool {
	_, err := os.Readlink(path)
	return err == nil
}

func unlessGone(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

package attestdir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/barge-chain/barge/internal/storage/sectors"
)

// Damaged returns the files in a folder of slots that have a bad sector, or a slot that is neither empty nor intact.
// A crash or a full disk may have cut the last slot of all short, so that one does not count.
func Damaged(fs vfs.FS, folder string) (paths []string, _ error) {
	names, err := fs.List(folder)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var torn []string // the last file that has any bytes, if it ends within a slot
	for _, name := range slices.Sorted(slices.Values(names)) {
		var height uint64
		if _, other := fmt.Sscanf(name, fileName, &height); other != nil {
			continue
		}
		path := fs.PathJoin(folder, name)
		data, damaged, err := sectors.ReadFile(fs, path)
		if err != nil {
			return paths, err
		}
		if len(data) > 0 {
			paths, torn = append(paths, torn...), nil
		}
		for ; len(data) >= slotSize && !damaged; data, height = data[slotSize:], height+1 {
			_, intact := decode(data[:slotSize], height)
			damaged = !intact && len(bytes.Trim(data[:slotSize], "\x00")) > 0
		}
		if damaged {
			paths = append(paths, path)
		} else if len(data) > 0 {
			torn = []string{path}
		}
	}
	return paths, nil
}

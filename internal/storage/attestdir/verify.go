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
func Damaged(fs vfs.FS, folder string) (paths []string, _ error) {
	names, err := fs.List(folder)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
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
		for ; len(data) >= slotSize && !damaged; data, height = data[slotSize:], height+1 { // A crash or a full disk may have cut the last short.
			_, intact := decode(data[:slotSize], height)
			damaged = !intact && len(bytes.Trim(data[:slotSize], "\x00")) > 0
		}
		if damaged {
			paths = append(paths, path)
		}
	}
	return paths, nil
}

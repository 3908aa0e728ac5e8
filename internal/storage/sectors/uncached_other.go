//go:build !linux

package sectors

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openUncached fails for a real file: a cache that answers does not show that its device does.
func openUncached(file vfs.File) (*os.File, error) {
	if file.Fd() == vfs.InvalidFd {
		return nil, nil
	}
	return nil, errors.ErrUnsupported
}

func truncate(vfs.File, int64) {}

//go:build !linux

package store

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openDirect(vfs.File) *os.File { return nil }

func punchHole(vfs.File, int64, int64) {}

// openUncached fails for a real file: a cache that answers does not show that its device does.
func openUncached(file vfs.File) (*os.File, error) {
	if file.Fd() == vfs.InvalidFd {
		return nil, nil
	}
	return nil, errors.ErrUnsupported
}

func truncate(vfs.File, int64) {}

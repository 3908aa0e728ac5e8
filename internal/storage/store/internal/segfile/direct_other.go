//go:build !linux

package segfile

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openDirect(vfs.File) *os.File { return nil }

func punchHole(vfs.File, int64, int64) {}

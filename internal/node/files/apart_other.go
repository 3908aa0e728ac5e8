//go:build !linux

package files

import "os"

// Apart returns nil, since only Linux gives a thread descriptors of its own.
func Apart(*os.File) func(task func()) { return nil }
